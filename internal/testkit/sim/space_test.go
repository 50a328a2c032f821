package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// strictSegmentSize leaves a reserve that holds whatever a node cannot refuse: see docs/internals/log-format.md.
const strictSegmentSize = 2 << 20

// checkLogBudgets is for entries that are much smaller than a segment.
func (o options) checkLogBudgets(status *nodev1.NodeStatus) error {
	if int64(status.ReplayBytes) > o.replayBudget {
		return fmt.Errorf("replay_bytes is %d, expected at most %d", status.ReplayBytes, o.replayBudget)
	}
	if limit := max(o.retentionBudget, o.replayBudget+4*o.segmentSize); int64(status.LogBytes) > limit {
		return fmt.Errorf("log_bytes is %d, expected at most %d", status.LogBytes, limit)
	}
	return nil
}

// The monitor checks the budgets. Each round outlasts the replay budget.
func TestLog_StaysWithinBudgetsUnderCombinedFaults(t *testing.T) {
	options := newOptions()
	options.checksLogBudgets = true
	options.nodeCount, options.replicaCount, options.shardCount, options.memtableBudget = 3, 3, 12, 64<<20
	options.segmentSize, options.replayBudget, options.retentionBudget = strictSegmentSize, 8*strictSegmentSize, 12*strictSegmentSize
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		defer runInBackground(s.ctx, func(ctx context.Context) {
			random, value := rand.New(rand.NewPCG(options.seed, 0)), strings.Repeat("v", 48<<10)
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				// Most writes go to so few shards that their entries are moved aside.
				key := s.getKey(1+random.Uint32N(pickOne[uint32](random, 5, 5, 12)), "filler")
				s.goroutines.Go(func() { s.sendThroughClient(newPut(key, value), time.Second) })
			}
		})()
		const duration = 5 * time.Second
		isMovedOrStaged := func(path string) bool {
			return isStagedFile(path) || isLogFile(path) && strings.HasSuffix(path, disk.TemporarySuffix)
		}
		slow := followers[0]
		for _, inject := range []func(){
			func() { slow.heldShard.Store(int64(testedShard)); slow.fillDisk(0) },
			func() { slow.stallDisk(duration, isMovedOrStaged) },
			// The node catches up with new leaders while it cannot flush.
			func() { slow.stallFlushes(2 * duration); leader.crashProcess(simdisk.ProcessCrash) },
		} {
			inject()
			time.Sleep(duration)
			slow.restoreDiskSpace()
		}
	})
}

func (n *simNode) sumFileSizes(matchesPath func(string) bool) (size int64) {
	for _, file := range n.listFiles(matchesPath) {
		size += file.Size
	}
	return size
}

// writeLogBytes overwrites a few keys of testedShard, at 400 KiB/s at most.
func (s *simulation) writeLogBytes(size int64, machines ...*simNode) {
	const valueSize = 16 << 10
	for index := range size / valueSize {
		s.applyOnAny(newPut(s.getKey(testedShard, fmt.Sprint("filler", index%4)), strings.Repeat("v", valueSize)), machines...)
		time.Sleep(40 * time.Millisecond)
	}
}

func TestLog_GrowsBeyondReplayBudgetOnlyForAnAbsentReplica(t *testing.T) {
	options := newOptions()
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 256<<10, 2<<20, 64<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.writeLogBytes(3*options.replayBudget, leader)
		for _, machine := range s.nodes {
			require.Less(s.t, machine.sumFileSizes(isLogFile), 2*options.replayBudget, machine.host)
		}
		// The next leader has to retain the entries as a follower.
		absent := followers[0]
		absent.crashProcess(simdisk.ProcessCrash)
		s.writeLogBytes(2*options.replayBudget, s.getOtherNodes(absent)...)
		leader.crashProcess(simdisk.ProcessCrash)
		absent.startProcess()
		require.Zero(s.t, absent.waitUntilReady().Counters[snapshotCounter])
	})
}

func TestLog_OfAFollowerRetainsEntriesForAnotherThatLags(t *testing.T) {
	options := newOptions()
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 256<<10, 2<<20, 64<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		// This node stays connected and ready, so only the leader can see its lag.
		lagging := followers[0]
		lagging.heldShard.Store(int64(testedShard))
		s.writeLogBytes(3*options.replayBudget, leader)
		leader.crashProcess(simdisk.ProcessCrash)
		commitIndex := findReplica(followers[1].requireStatus(), testedShard).AppliedIndex
		lagging.heldShard.Store(noShard)
		s.waitUntil(recoveryTimeout, "the end of the lag", func() error {
			if index := findReplica(lagging.requireStatus(), testedShard).GetAppliedIndex(); index < commitIndex {
				return fmt.Errorf("applied index %d, expected %d", index, commitIndex)
			}
			return nil
		})
		require.Zero(s.t, lagging.requireStatus().Counters[snapshotCounter])
	})
}

func TestIdleCluster_FreesDeletedAndExpiredRecords(t *testing.T) {
	for name, ttlMs := range map[string]uint64{"deleted": 0, "expired": 60_000} {
		t.Run(name, func(t *testing.T) {
			const recordCount, valueSize = 64, 16 << 10
			options := newOptions()
			options.nodeCount, options.replicaCount, options.memtableBudget = 3, 3, 256<<10
			// No flush follows the log's growth.
			options.segmentSize, options.replayBudget, options.retentionBudget = 1<<20, 64<<20, 64<<20
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				var deletions []*onelogv1.Request
				for index := range recordCount {
					key, value := s.getKey(testedShard, fmt.Sprint("key", index)), make([]byte, valueSize)
					_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
					put := newPut(key, string(value))
					put.Operations[0].TtlMs = ttlMs
					s.applyRequest(put)
					if ttlMs == 0 {
						deletions = append(deletions, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: onelogv1.OperationType_OPERATION_TYPE_DELETE, Key: key}}})
					}
				}
				waitUntilTables := func(description string, isExpected func(size int64) bool) {
					s.waitUntil(recoveryTimeout, description, func() error {
						for _, machine := range s.nodes {
							if size := machine.sumFileSizes(isTableFile); !isExpected(size) {
								return fmt.Errorf("%s has %d bytes of tables", machine.host, size)
							}
						}
						return nil
					})
				}
				waitUntilTables("flushed records", func(size int64) bool { return size > recordCount*valueSize*3/4 })
				for _, deletion := range deletions {
					s.applyRequest(deletion)
				}
				waitUntilTables("freed records", func(size int64) bool { return size < recordCount*valueSize/4 })
				s.startWorkload()
			})
		})
	}
}
