package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const sentBytesCounter = "snapshot_sent_bytes"

func TestRebuild_ReadsFromEveryFollowerAndNotFromTheLeader(t *testing.T) {
	const valueSize = 32 << 10
	options := newOptions()
	options.shardCount, options.memtableBudget = 24, 16<<20
	// A throttled follower is no source, so the log must hold all values.
	options.segmentSize, options.replayBudget, options.retentionBudget = 1<<20, 128<<20, 128<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		for _, shard := range s.listDataShards() {
			s.applyRequest(newPut(s.getKey(shard, "large"), strings.Repeat("x", valueSize)))
		}
		storeID := followers[0].reserveDamage()
		followers[0].replaceDisk(simdisk.New(1))
		followers[0].startProcess()
		followers[0].waitUntilRebuilt(storeID)
		require.Less(s.t, leader.requireStatus().Counters[sentBytesCounter], uint64(valueSize))
		for _, source := range followers[1:] {
			source.requireCounterAtLeast(sentBytesCounter, valueSize)
		}
	})
}

func TestRebuild_ReadsFromTheLeaderIfNoFollowerIsReachable(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 1
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		target := followers[0]
		target.crashProcess(simdisk.ProcessCrash)
		for range 12 {
			s.applyRequest(newPut(s.getKey(testedShard, "large"), string(make([]byte, options.retentionBudget/4))))
		}
		s.fabric.Partition(getHosts(target), getHosts(followers[1]))
		target.startProcess()
		s.waitUntil(recoveryTimeout, "the replica to catch up", func() error {
			if replica := findReplica(target.requireStatus(), testedShard); !replica.CaughtUp {
				return fmt.Errorf("%s has %v", target.host, replica)
			}
			return nil
		})
		leader.requireCounterAtLeast(sentBytesCounter, int(options.retentionBudget/4))
	})
}

// storeSnapshotData stops the workload, and gives each shard a state of 3 MiB that the crashed nodes can get only as a snapshot.
func (s *simulation) storeSnapshotData(crashed ...*simNode) {
	s.stopWorkload()
	s.crashNodes(simdisk.ProcessCrash, crashed...)
	for index := range 48 {
		for _, shard := range s.listDataShards() {
			s.applyRequest(newPut(s.getKey(shard, fmt.Sprint("large", index, "-")), strings.Repeat("x", 64<<10)))
		}
	}
}

func (n *simNode) waitForSnapshotBytes(timeout time.Duration, minimum uint64) {
	const name = "snapshot_received_bytes"
	n.simulation.waitUntil(timeout, name, func() error {
		status, err := n.getStatus()
		if err == nil && status.Counters[name] < minimum {
			return fmt.Errorf("%s has %d, expected at least %d", n.host, status.Counters[name], minimum)
		}
		return err
	})
}

func TestSnapshot_LeavesASilentSourceBeforeTheKeepalive(t *testing.T) {
	options := newOptions()
	options.shardCount, options.snapshotRate = 1, 512<<10
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		target := followers[0]
		s.storeSnapshotData(target)
		target.startProcess()
		target.waitForSnapshotBytes(recoveryTimeout, 64<<10)
		for _, source := range followers[1:] {
			if source.requireStatus().Counters[sentBytesCounter] >= 64<<10 {
				s.isolateNodes(source)
			}
		}
		target.waitForSnapshotBytes(15*time.Second, 3<<20)
	})
}

func TestSnapshot_ReleasesTheSlotsOfASilentReceiver(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.snapshotRate = 3, 3, 4, 1<<20
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		target, source := followers[0], followers[1]
		s.storeSnapshotData(target)
		target.startProcess()
		target.waitForSnapshotBytes(recoveryTimeout, 3<<20)
		s.isolateNodes(target)
		ctx, cancel := context.WithTimeout(s.ctx, 15*time.Second)
		defer cancel()
		status := source.requireStatus()
		chunks, err := source.getService().ReadReplica(ctx, &nodev1.ReplicaRequest{
			ClusterId: status.ClusterId, ShardId: testedShard, ReplicaId: findReplica(status, testedShard).ReplicaId,
		})
		require.NoError(s.t, err)
		_, err = chunks.Recv()
		require.NoError(s.t, err)
	})
}
