package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// No later append stores the commit index of an idle shard's last entry.
func TestStart_WithUnreadableStateOfAnIdleShardStaysWithinReplayBudget(t *testing.T) {
	options := newDamageOptions()
	options.retentionBudget = 8 * options.replayBudget
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		// The log retains its segments for the absent node.
		absent, target := followers[0], followers[1]
		absent.crashProcess(simdisk.ProcessCrash)
		s.putRecord(testedShard, 0)
		const valueSize = 8 << 10
		for range 3 * options.replayBudget / valueSize {
			s.applyRequest(newPut(s.getKey(testedShard+1, "filler"), strings.Repeat("v", valueSize)))
			time.Sleep(10 * time.Millisecond)
		}
		status := target.requireStatus()
		require.Greater(s.t, int64(status.LogBytes), 3*options.replayBudget)
		require.Equal(s.t, findReplica(status, testedShard).LastIndex, findReplica(status, testedShard).FlushedIndex)

		// Without peers the replica is not repaired.
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		target.flipBitInStates(testedShard)
		target.startProcess()
		target.waitUntilDamaged()
		require.LessOrEqual(s.t, int64(target.requireStatus().ReplayBytes), options.replayBudget)
		s.startNodes()
		s.startWorkload()
	})
}

// Seed 250016: at the start of each term, a full replica took all entries of the previous one.
func TestElections_LetNoFullReplicaTakeTheReplayBudget(t *testing.T) {
	const valueSize, putsPerTerm = 4 << 10, 8
	options := newOptions()
	options.nodeCount, options.replicaCount, options.workerCount, options.checksLogBudgets = 3, 3, 1, true
	// The retention delays the snapshot that would empty the replica.
	options.retentionBudget = 16 * options.replayBudget
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		held, leaders := followers[0], []*simNode{leader, followers[1]}
		held.heldShard.Store(int64(testedShard))
		key, value := s.getKey(testedShard, "key"), strings.Repeat("v", valueSize)
		var maxMovedBytes int64
		for index := range 3 * options.replayBudget / 2 / valueSize {
			s.applyAsLeader(leaders[index/putsPerTerm%2], newPut(key, value))
			var movedBytes int64
			for _, file := range held.listFiles(func(path string) bool { return strings.HasSuffix(path, ".moved") }) {
				movedBytes += file.Size
			}
			maxMovedBytes = max(maxMovedBytes, movedBytes)
		}
		require.Positive(s.t, maxMovedBytes)
		// The segment covers the records' headers, and the entries of other shards.
		require.LessOrEqual(s.t, maxMovedBytes, options.replayBudget/2+options.segmentSize)
	})
}

func TestFullReplica_TakesTheEntriesThatANewLeaderNeedsForReads(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		followers[0].heldShard.Store(int64(testedShard))
		value := strings.Repeat("v", 4<<10)
		var key []byte
		for index := range 32 {
			key = s.getKey(testedShard, fmt.Sprint("key", index))
			s.applyAsLeader(leader, newPut(key, value))
		}
		require.Less(s.t, findReplica(followers[0].requireStatus(), testedShard).LastIndex+8, findReplica(leader.requireStatus(), testedShard).LastIndex)
		leader.crashProcess(simdisk.ProcessCrash)
		require.Equal(s.t, value, s.readValue(key))
	})
}

func TestChangeMembership_PassesToASuccessorWhileTheLeadersLogHasNoRoom(t *testing.T) {
	options := newOptions()
	options.shardCount, options.workerCount, options.memtableBudget, options.checksLogBudgets = 16, 1, 4<<20, true
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		leader.stallFlushes(15 * time.Second)
		isThrottled := func() bool { return findReplica(leader.requireStatus(), testedShard).Throttled }
		for index := uint32(0); !isThrottled(); index++ {
			require.Less(s.t, index, uint32(1000))
			s.sendThroughClient(newPut(s.getKey(testedShard+1+index%15, "filler"), strings.Repeat("v", 3<<10)), normalLatencyLimit)
			// A move ends meanwhile, and so does the throttling that waits for it.
			time.Sleep(50 * time.Millisecond)
		}
		require.ErrorContains(s.t, leader.removeReplica(testedShard, followers[0]), "is throttled until its log has room")
		s.waitUntil(5*time.Second, "a successor to remove the throttled replica", func() (err error) {
			for _, machine := range followers {
				if err = machine.removeReplica(testedShard, leader); err == nil {
					break
				}
			}
			return err
		})
	})
}

// Seed 822090. See journal/interrupted-snapshot-replay-bytes.md.
func TestStart_AfterAnInterruptedSnapshotReplaysNoReplacedEntries(t *testing.T) {
	const valueSize, stallDuration = 16 << 10, 3 * time.Second
	options := newOptions()
	options.shardCount, options.retentionBudget = 1, 4*options.replayBudget
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		writeBytes := func(size int64) {
			for range size / valueSize {
				s.applyRequest(newPut(s.getKey(testedShard, "filler"), strings.Repeat("v", valueSize)))
				time.Sleep(20 * time.Millisecond)
			}
		}
		// The log retains its segments for the absent node.
		absent, target := followers[0], followers[1]
		absent.crashProcess(simdisk.ProcessCrash)
		writeBytes(3 * options.replayBudget)
		lastIndex := findReplica(target.requireStatus(), testedShard).LastIndex
		target.crashProcess(simdisk.ProcessCrash)
		writeBytes(options.retentionBudget + options.replayBudget)

		// An installation stores the positions between its ingestion and the log's reset.
		crashed := target.crashAtOperation(1, func(path string) bool {
			return strings.HasSuffix(path, "POSITIONS") && isCalledFrom("(*Installer).commitTables") && !isCalledFrom("replaceSpan")
		}, simdisk.ProcessCrash)
		target.startProcess()
		s.waitForEvent(crashed, "a crash after the ingestion")

		// The reset of the shard's log stays pending. Opening the log writes a segment too, but before the positions.
		endTime := time.Now().Add(stallDuration)
		var isLogOpen atomic.Bool
		target.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindWrite {
				return nil
			}
			if strings.HasSuffix(operation.Path, "POSITIONS") {
				isLogOpen.Store(true)
			} else if isLogOpen.Load() && strings.HasSuffix(operation.Path, ".segment") {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
		target.startProcess()
		status := target.requireStatus()
		require.Positive(s.t, time.Until(endTime))
		require.Greater(s.t, findReplica(status, testedShard).RecoveredFlushedIndex, lastIndex)
		require.Zero(s.t, findReplica(status, testedShard).ReplayedEntryCount)
		require.NoError(s.t, options.checkLogBudgets(status))
		time.Sleep(stallDuration + time.Second)
		require.NoError(s.t, options.checkLogBudgets(target.waitUntilReady()))
		s.startNodes()
		s.startWorkload()
	})
}
