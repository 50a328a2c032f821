package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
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
