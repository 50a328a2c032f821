package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestHealth_HeadlineNamesWritesFaultAndMargin(t *testing.T) {
	type statuses = map[uint32]*nodev1.NodeStatus
	for _, test := range []struct {
		edit             func(statuses)
		expectedSeverity Severity
		expectedHeadline string
	}{
		{func(statuses) {}, SeverityOK, "Writes work, and no node is at fault; the cluster survives 1 node failure."},
		{
			func(s statuses) { s[2].SlowReason = "slow syncs" },
			SeverityWarning, "Writes work, but node 2 (n2:1) is slow; the cluster survives 1 more node failure.",
		},
		{
			func(s statuses) { delete(s, 3) },
			SeverityDegraded, "Writes work, but node 3 (n3:1) is down; the cluster survives no more node failures.",
		},
		{
			func(s statuses) { s[3].State = nodev1.NodeStatus_STATE_STOPPING },
			SeverityDegraded, "Writes work, but node 3 (n3:1) is stopping; the cluster survives no more node failures.",
		},
		{
			func(s statuses) { delete(s, 3); s[1].Replicas[2].IsLeader = false },
			SeverityCritical, "Writes are refused on 1 of 2 shards: no leader is elected on 1 shard, and node 3 (n3:1) is down; " +
				"the other shards survive no more node failures.",
		},
		{
			func(s statuses) { s[2].ReserveBytes = 1 },
			SeverityDegraded, "Writes work, but node 2 (n2:1) has a full disk; the cluster survives no more node failures.",
		},
		{
			func(s statuses) { s[3].Replicas[1].Damage = "bad block" },
			SeverityDegraded, "Writes work, but replicas are damaged on node 3; the cluster survives no more node failures.",
		},
		{
			func(s statuses) { s[1].Replicas[0].IsLeader = false },
			SeverityDegraded, "Writes work, but the metadata group has no leader; the cluster survives 1 more node failure.",
		},
		{
			func(s statuses) { s[1].Replicas[2].IsLeader = false },
			SeverityCritical, "Writes are refused on 1 of 2 shards: no leader is elected on 1 shard; the other shards survive 1 more node failure.",
		},
		{
			func(s statuses) { s[2].Problem, s[3].Problem = "the log takes no entries", "the log takes no entries" },
			SeverityCritical, "Writes are refused on all shards: nodes 2 and 3 cannot serve.",
		},
		{
			func(s statuses) { delete(s, 2); delete(s, 3); s[1].Problem = "no leader" },
			SeverityCritical, "Writes are refused here: node 1 (n1:1) reaches no other node; the others are down, or serve without it.",
		},
		{
			func(s statuses) {
				delete(s, 3)
				s[2].State = nodev1.NodeStatus_STATE_STOPPING
				s[1].Problem = "no leader"
			},
			SeverityCritical, "Writes are refused on all shards: node 3 (n3:1) is down, and node 2 (n2:1) is stopping, and node 1 (n1:1) cannot serve.",
		},
	} {
		summary := summarizeEditedStatuses(test.edit)
		require.Equal(t, test.expectedHeadline, summary.Health.Headline)
		require.Equal(t, test.expectedSeverity, summary.Health.Severity, test.expectedHeadline)
		require.Equal(t, test.expectedSeverity == SeverityOK || test.expectedSeverity == SeverityWarning, summary.Healthy, test.expectedHeadline)
	}
}

func TestZoneProblems_NameEachZoneWithHalfOfAShard(t *testing.T) {
	for zones, expected := range map[string][]string{
		"abc": nil, "aabbc": nil,
		"aab":  {`The loss of zone "a" stops 1 shard`},
		"aabb": {`The loss of zone "a" stops 1 shard`, `The loss of zone "b" stops 1 shard`},
	} {
		summary := &Status{Shards: make([]ShardStatus, 1)}
		for index, zone := range zones {
			summary.Nodes = append(summary.Nodes, NodeStatus{ID: uint32(index), Zone: string(zone)})
			summary.Shards[0].Placement = append(summary.Shards[0].Placement, uint32(index))
		}
		var details []string
		for _, problem := range summary.listZoneProblems() {
			details = append(details, problem.Details...)
		}
		require.Equal(t, expected, details, zones)
	}
}

func TestEstimateTimeLeft_UsesTheSlowerOfReplicasAndBytes(t *testing.T) {
	// Each replica has 100 bytes, and node 1 is to receive 20.
	buildStatus := func(currentCount int, receivedBytes uint64) *Status {
		nodes := []NodeStatus{{ID: 2, ReplicaCount: 20, TableBytes: 2000}, {
			ID: 1, PlacedCount: 20, CurrentCount: currentCount, RepairingCount: 20 - currentCount, copyCount: 20 - currentCount,
			Counters: map[string]uint64{receivedBytesCounter: receivedBytes},
		}}
		return &Status{Nodes: nodes, Repair: measureRepair(nodes, 0)}
	}
	for _, test := range []struct {
		currentCount    int
		receivedBytes   uint64
		expectedSeconds int
	}{{0, 0, 0}, {0, 50, 400}, {4, 50, 320}, {4, 800, 40}} {
		summary := buildStatus(test.currentCount, test.receivedBytes)
		summary.estimateTimeLeft(buildStatus(0, 0), 10*time.Second)
		require.Equal(t, test.expectedSeconds, summary.Repair.SecondsLeft, "%+v", test)
	}
}

func TestDescribePollFailure_HidesTheTextOfGRPC(t *testing.T) {
	newConnectionError := func(cause string) error {
		return status.Errorf(codes.Unavailable, "connection error: desc = %q", cause)
	}
	for err, expected := range map[error]string{
		newConnectionError("transport: Error while dialing: dial tcp a:1: connect: connection refused"): "a:1 refuses connections",
		newConnectionError("error reading server preface: read tcp: use of closed network connection"):  "a:1 does not answer",
		newConnectionError("transport: authentication handshake failed: x509: certificate has expired"): "the connection to a:1 has failed: auth",
		status.Error(codes.DeadlineExceeded, "timeout after 3s"):                                        "a:1 does not answer",
		status.Error(codes.PermissionDenied, "the role is missing"):                                     "the role is missing",
		errors.New("address belongs to node 2"):                                                         "address belongs to node 2",
	} {
		require.Regexp(t, "^"+expected, describePollFailure("a:1", err))
	}
}
