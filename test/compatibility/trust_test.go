//go:build external

package compatibility_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// getMetadataReplica returns nil if the node does not answer.
func (c releasedCluster) getMetadataReplica(processID uint32) *nodev1.ReplicaStatus {
	status, _ := c.GetNodeStatus(c.t.Context(), processID)
	for _, replica := range status.GetReplicas() {
		if replica.ShardId == keyspace.MetadataShard {
			return replica
		}
	}
	return nil
}

func (c releasedCluster) hasMetadataEpoch(processID uint32) bool {
	return format.GetEpoch(c.getMetadataReplica(processID).GetTerm()) > 0
}

func (c releasedCluster) waitForWaitingReplicas(replicaCount int) {
	devtest.WaitUntil(c.t, "the replicas wait", func() bool {
		var status cluster.Status
		output, _, _ := c.RunCommand("status", "--json")
		return json.Unmarshal([]byte(output), &status) == nil && len(status.WaitingReplicas) == replicaCount
	})
}

// rollBackNodes copies the data directories of processIDs, runs all nodes during beforeLoss, stops them, and restores the copies.
func (c releasedCluster) rollBackNodes(binary string, processIDs []uint32, beforeLoss func()) {
	copies := c.t.TempDir()
	c.stopNodes(c.processIDs...)
	for _, processID := range processIDs {
		require.NoError(c.t, os.CopyFS(filepath.Join(copies, fmt.Sprint(processID)), os.DirFS(c.GetDataDirectory(processID))))
	}
	c.startNodes(binary, c.processIDs...)
	beforeLoss()
	c.stopNodes(c.processIDs...)
	for _, processID := range processIDs {
		require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(processID)))
		require.NoError(c.t, os.Rename(filepath.Join(copies, fmt.Sprint(processID)), c.GetDataDirectory(processID)))
	}
}

// Two nodes start from copies that the previous release has written, which lack a write and the capture of a hold. The third is missing.
func TestExternalTrustDisks_BeginsAHistoryOnDisksOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	c := startReleasedCluster(t, released, 3, 3)
	trusted, missing := c.processIDs[:2], c.processIDs[2]
	putValue := func() uint64 {
		return c.connectStream()(buildRequest(&onelogv1.Operation{Type: request.Put, Key: []byte("name")})).Results[0].Version
	}
	putHold := func(name string) {
		c.RequireSuccess("put", "{account}/"+name, "25", "--ttl", "20s", "--on-expiry",
			fmt.Sprintf(`[{"increment": {"key": "{account}/%s/refund", "delta": 25}}]`, name))
	}
	isRefunded := func(name string) bool {
		get := &onelogv1.Operation{Type: request.Get, Key: []byte("{account}/" + name + "/refund")}
		return c.connectStream()(buildRequest(get)).Results[0].Version != 0
	}
	c.RequireSuccess("verify")
	putHold("captured")
	var lostVersion uint64
	c.rollBackNodes(released, trusted, func() {
		lostVersion = putValue()
		c.RequireSuccess("delete", "{account}/captured")
	})
	readStatus := func() (status cluster.Status) {
		output, _, _ := c.RunCommand("status", "--json")
		_ = json.Unmarshal([]byte(output), &status) // A failed command has an empty status.
		return status
	}

	c.startNodes(released, trusted[1])
	c.startNodes(current, trusted[0])
	c.CommandBinary = current
	c.waitForWaitingReplicas(14)
	c.RequireFailure("nodes [2] run an earlier release", "trust-disks", "--accept-data-loss")
	c.stopNodes(trusted[1])
	c.startNodes(current, trusted[1])
	c.waitForWaitingReplicas(14)
	c.CommandBinary = released
	c.RequireFailure("has no new history", "trust-disks", "--accept-data-loss")
	c.CommandBinary = current
	c.RequireSuccess("trust-disks", "--accept-data-loss")
	require.EqualValues(t, format.EpochVersion, readStatus().FormatVersion)
	// Without an epoch, the revocations of a returning node would stop the metadata group.
	devtest.WaitUntil(t, "an epoch of the metadata group", func() bool { return c.hasMetadataEpoch(trusted[0]) })
	require.Greater(t, putValue(), lostVersion)
	// The shard expires its holds in the order of their deadlines.
	putHold("later")
	devtest.WaitUntil(t, "the refund of the later hold", func() bool { return isRefunded("later") })
	require.False(t, isRefunded("captured"), "a hold whose capture was lost must wait for resume")

	c.WipeNode(missing)
	c.startNodes(current, missing)
	c.RequireSuccess("node", "replace", "3")
	c.waitForStatusCheck()
	c.RequireSuccess("verify")
	c.RequireSuccess("resume")
	devtest.WaitUntil(t, "the refund after resume", func() bool { return isRefunded("captured") })
}

// The required behavior is that the metadata group begins an epoch, without which a returning node's revocations stop it.
func TestExternalExpectedFailure_MetadataGroupBeginsAnEpochAfterARestartDuringTrustDisks(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	c := startReleasedCluster(t, released, 3, 3)
	trusted := c.processIDs[:2]
	c.rollBackNodes(released, trusted, func() { c.waitForStatusCheck() })
	c.startNodes(current, trusted...)
	c.CommandBinary = current
	c.waitForWaitingReplicas(14)
	c.RequireSuccess("trust-disks", "0", "--accept-data-loss")
	// A replica that stops before it has applied an entry of the new leader needs trust-disks again, and then begins an epoch.
	devtest.WaitUntil(t, "both replicas have applied the same log", func() bool {
		first, second := c.getMetadataReplica(trusted[0]), c.getMetadataReplica(trusted[1])
		return first != nil && second != nil && first.LastIndex == second.LastIndex &&
			first.AppliedIndex == first.LastIndex && second.AppliedIndex == second.LastIndex
	})
	// A worker sets the marker only in a later tick, and no status shows it.
	time.Sleep(40 * consensus.TickInterval)

	c.stopNodes(trusted...)
	c.startNodes(current, trusted...)
	c.waitForWaitingReplicas(12)
	c.RequireSuccess("trust-disks", "--accept-data-loss")
	require.False(t, slices.ContainsFunc(trusted, c.hasMetadataEpoch))
}

// The import has no further line to write when it resumes, so only the routing can tell it of the loss.
func TestExternalImport_OfThePreviousReleaseNoticesTrustDisks(t *testing.T) {
	t.Parallel()
	const line = `{"key": "{acct:7}/balance", "value": "100"}` + "\n"
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	c := startReleasedCluster(t, current, 3, 3)
	trusted, inputPath := c.processIDs[:2], filepath.Join(t.TempDir(), "input.jsonl")
	arguments := []string{"import", inputPath, "--checkpoint", inputPath + ".checkpoint"}
	c.rollBackNodes(current, trusted, func() {
		require.NoError(t, os.WriteFile(inputPath, []byte(line+"invalid\n"), 0o600))
		c.CommandBinary = released
		c.RequireFailure("resumes after line 1", arguments...)
	})
	c.startNodes(current, trusted...)
	c.CommandBinary = current
	c.waitForWaitingReplicas(14)
	c.RequireSuccess("trust-disks", "--accept-data-loss")

	require.NoError(t, os.WriteFile(inputPath, []byte(line), 0o600))
	c.CommandBinary = released
	c.RequireFailure("may have lost lines", arguments...)
	c.RequireSuccess(append(arguments, "--restart")...)
	c.CommandBinary = current
	require.Equal(t, "100", c.RequireSuccess("get", "{acct:7}/balance"))
}
