package sim

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// etcd 3.5 saved its applied index before the data, so a restart skipped entries.
func TestCounters_AreEqualOnEveryLeaderAfter100CrashesDuringApplyAndFlush(t *testing.T) {
	options := newOptions()
	options.memtableBudget = 16 << 10
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		random := rand.New(rand.NewPCG(options.seed, 0))
		stopProbes := s.startProbes(testedShard)
		for round := range 100 {
			target := pickOne(random, s.nodes...)
			if round%2 == 0 {
				s.waitForEvent(target.crashAtOperation(1+random.IntN(12), isTableFile, simdisk.ProcessCrash), "a flush")
			} else {
				target.crashProcess(simdisk.ProcessCrash)
			}
			target.startProcess()
			time.Sleep(drawDuration(random, 300*time.Millisecond))
		}
		counter := stopProbes()[0]
		for _, machine := range s.nodes {
			response := s.applyAsLeader(machine, newGet(counter.key, linearizable))
			require.Equal(s.t, strconv.Itoa(len(counter.latencies)), string(response.Results[0].Value), machine.host)
		}
	})
}

// NATS 2.12.1 acknowledged writes before their sync.
func TestAcknowledgedWrite_SurvivesPowerLossOnAllNodes(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		for round := range 6 {
			s.applyRequest(newPut(key, strconv.Itoa(round)))
			s.crashNodes([]simdisk.CrashMode{simdisk.PowerLoss, simdisk.TornPowerLoss}[round%2], s.nodes...)
			s.startNodes()
			require.Equal(s.t, strconv.Itoa(round), s.readValue(key))
		}
	})
}

// Three replicas commit a write. One of them, with slow syncs, loses power at the
// acknowledgement and then forms a majority with the two that lack the write.
func TestAcknowledgedWrite_SurvivesPowerLossOnItsOnlyReachableReplica(t *testing.T) {
	runScenario(t, newOptions().keepMarkers(), func(s *simulation, leader *simNode, followers []*simNode) {
		key, survivor := s.getKey(testedShard, "key"), followers[1]
		s.isolateNodes(followers[2:]...)
		time.Sleep(2 * time.Second)
		survivor.stallDisk(50*time.Millisecond, isAnyFile)
		s.applyOnAny(newPut(key, "acknowledged"), leader, followers[0], survivor)
		survivor.crashProcess(simdisk.PowerLoss)
		s.healNetwork()
		s.isolateNodes(leader, followers[0])
		survivor.startProcess()
		require.Equal(s.t, "acknowledged", string(s.applyOnAny(newGet(key, linearizable), followers[1:]...).Results[0].Value))
	})
}

// etcd #5230: a partial final record prevented the start. Every node tears an
// append, so no intact replica can hide a lost record.
func TestRestart_DiscardsOnlyUnsyncedRecordsAfterTornAppends(t *testing.T) {
	options := newOptions()
	options.workload.MaxValueSize = 12 << 10
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		for round := range 10 {
			require.EqualValues(s.t, round+1, s.applyRequest(newIncrement(key)).Results[0].Counter)
			crashes := make(chan struct{}, len(s.nodes))
			for _, machine := range s.nodes {
				machine.interceptNth(1, isLogSync, func(simdisk.Operation) error {
					machine.crashProcess(simdisk.TornPowerLoss)
					crashes <- struct{}{}
					return nil
				})
			}
			// The others may crash before they have sent a given node an entry, but a majority appends.
			for range len(s.nodes)/2 + 1 {
				s.waitForEvent(crashes, "an append")
			}
			time.Sleep(50 * time.Millisecond)
			for _, machine := range s.nodes {
				machine.setInterceptor(nil)
				machine.crashProcess(simdisk.TornPowerLoss)
			}
			s.startNodes()
		}
	})
}

// CockroachDB #37102: a later successful sync acknowledged entries that a failed
// one had lost. The failing node is the third of three connected replicas.
func TestFailedSync_StopsAcknowledgementsAndIsReported(t *testing.T) {
	for name, keepsPagesCached := range map[string]bool{"pages_discarded": false, "pages_cached": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions().keepMarkers(), func(s *simulation, leader *simNode, followers []*simNode) {
				key, target := s.getKey(testedShard, "key"), followers[0]
				s.isolateNodes(followers[2:]...)
				s.applyOnAny(newPut(key, "before"), leader, followers[0], followers[1])
				if keepsPagesCached {
					target.getDisk().CacheFailedSyncs()
				}
				s.waitForEvent(target.interceptNth(1, isLogSync, func(simdisk.Operation) error { return syscall.EIO }), "a log sync")
				require.NotEqual(s.t, outcomeApplied, leader.sendRequest(newPut(s.getKey(testedShard, "other"), "value"), restartDelay/2).Outcome)

				s.applyOnAny(newPut(key, "after"), leader, followers[0], followers[1])
				require.Contains(s.t, target.getExitErrors(), syscall.EIO.Error())
				target.crashProcess(simdisk.PowerLoss)
				s.healNetwork()
				s.isolateNodes(leader, followers[1])
				target.startProcess()
				require.Equal(s.t, "after", string(s.applyOnAny(newGet(key, linearizable), target, followers[2], followers[3]).Results[0].Value))
			})
		})
	}
}

// CockroachDB #32631 lost entries on a full disk, and in Raft Engine #344
// recovery itself needed space. Another writer takes all space that the node frees.
func TestFullDisk_IsReportedAndRecoversWhenSpaceReturns(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, target *simNode, _ []*simNode) {
		stopProbes := s.startProbes(s.listDataShards()...)
		target.fillDisk(0)
		target.setInterceptor(func(simdisk.Operation) error {
			device := target.getDisk()
			device.SetCapacity(device.GetUsedBytes())
			return nil
		})
		s.waitUntil(15*time.Second, "an error that names the full disk", func() error {
			status, _ := target.getStatus()
			if report := status.GetProblem() + target.getExitErrors(); !strings.Contains(report, syscall.ENOSPC.Error()) {
				return fmt.Errorf("the node reports %q", report)
			}
			return nil
		})
		time.Sleep(10 * time.Second)
		target.crashProcess(simdisk.TornPowerLoss)
		target.startProcess()
		time.Sleep(20 * time.Second)
		s.healAll()
		target.waitUntilReady()
		s.requireLatency(stopProbes(), 2*time.Second)
	})
}

// TiKV #14478: recovery time grew with uptime. Most shards get one write, which
// must not pin the log.
func TestRestart_ReplaysABoundedLogWhateverTheUptime(t *testing.T) {
	options := newOptions()
	options.shardCount, options.memtableBudget, options.workload.GroupCount = 16, 16<<20, 2
	runScenario(t, options, func(s *simulation, target *simNode, _ []*simNode) {
		for _, uptime := range []time.Duration{4 * time.Second, 40 * time.Second} {
			s.waitUntil(rejoinLimit, "a write to every shard", s.writeToAllShards)
			time.Sleep(uptime)
			s.requireBoundedLog(s.nodes...)
			target.crashProcess(simdisk.ProcessCrash)
			target.startProcess()
			var replayedCount uint64
			for _, replica := range target.waitUntilReady().Replicas {
				replayedCount += replica.ReplayedEntryCount
			}
			s.logEvent("replayed %d entries after %v", replayedCount, uptime)
			require.Positive(s.t, replayedCount)
		}
	})
}

func TestRestart_ReplaysExactlyTheEntriesAfterTheFlushedIndex(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		time.Sleep(3 * time.Second)
		target := followers[0]
		target.heldShard.Store(int64(testedShard))
		s.applyRequest(newIncrement(s.getKey(testedShard, "key")))
		s.stopWorkload()
		time.Sleep(2 * time.Second)
		before := target.requireStatus()
		require.Positive(s.t, findReplica(before, testedShard).FlushedIndex)
		require.Less(s.t, findReplica(before, testedShard).FlushedIndex, findReplica(before, testedShard).LastIndex)

		target.crashProcess(simdisk.PowerLoss)
		target.startProcess()
		for _, replica := range target.waitUntilReady().Replicas {
			expected := findReplica(before, replica.ShardId)
			require.Equal(s.t, expected.FlushedIndex, replica.RecoveredFlushedIndex, "shard %d", replica.ShardId)
			require.Equal(s.t, expected.LastIndex-expected.FlushedIndex, replica.ReplayedEntryCount, "shard %d", replica.ShardId)
		}
	})
}

func TestEngine_WritesOnlyTablesAndItsManifest(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, target *simNode, _ []*simNode) {
		target.setInterceptor(func(operation simdisk.Operation) error {
			isExpected := strings.HasSuffix(operation.Path, ".sst") || strings.Contains(operation.Path, "MANIFEST") || strings.Contains(operation.Path, "FORMAT") ||
				strings.Contains(operation.Path, "POSITIONS")
			if operation.Kind == simdisk.KindWrite && isTableFile(operation.Path) && !isExpected {
				s.reportViolation("the engine wrote to %s", operation.Path)
			}
			return nil
		})
		target.crashProcess(simdisk.ProcessCrash)
		target.startProcess()
		time.Sleep(5 * time.Second)
		target.requireCounterAtLeast(flushCounter, 1)
	})
}

// One shard cannot flush on any node, and one follower is down.
func TestHeldFlush_BoundsTheLogAndDelaysNoOtherShard(t *testing.T) {
	options := newOptions()
	options.shardCount, options.memtableBudget = 8, 1<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		followers[0].crashProcess(simdisk.ProcessCrash)
		liveNodes := s.getOtherNodes(followers[0])
		for _, machine := range liveNodes {
			machine.heldShard.Store(int64(testedShard))
		}
		s.applyRequest(newIncrement(s.getKey(testedShard, "key")))
		time.Sleep(2 * time.Second)
		stopProbes := s.startProbes(2, 3)
		var status *nodev1.NodeStatus
		for range 6 {
			time.Sleep(5 * time.Second)
			s.requireBoundedLog(liveNodes...)
			status = leader.requireStatus()
		}
		require.Equal(s.t, []uint32{testedShard}, status.PinningShardIds)
		leader.requireCounterAtLeast("log_moved_bytes", 1)
		s.requireLatency(stopProbes(), normalLatencyLimit)

		s.crashNodes(simdisk.PowerLoss, liveNodes...)
		s.startNodes()
		require.Equal(s.t, "1", s.readValue(s.getKey(testedShard, "key")))
	})
}
