package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// runWithSlowCompactions runs test on idle nodes whose compactions need tableTime or somewhat more per table.
func runWithSlowCompactions(t *testing.T, shardCount int, tableTime time.Duration, test func(s *simulation)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.workerCount, options.shardCount = 5, 5, 1, shardCount
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 1<<20, 64<<10, 512<<10, 8<<20
	// The shards are as large as those of a fleet in that no rewrite replaces their compactions.
	options.engineTuning = engine.GetDefaultTuning()
	options.engineTuning.Level0Depth, options.engineTuning.MinTurnSize, options.engineTuning.BaseLevelSize = 4, math.MaxUint64, 1<<30
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		for index, machine := range s.nodes {
			machine.setInterceptor(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindSync && strings.HasSuffix(operation.Path, ".sst") && !isStagedFile(operation.Path) {
					time.Sleep(tableTime + time.Duration(index)*tableTime/7)
				}
				return nil
			})
			defer machine.setInterceptor(nil)
		}
		test(s)
	})
}

// writeRandomValues writes to all shards until about totalSize bytes are applied or endTime has passed, and returns the number of attempts that were not applied within timeout.
func (s *simulation) writeRandomValues(totalSize int64, endTime time.Time, isBulk bool, pause, timeout time.Duration) int64 {
	const writerCount, valueSize = 4, 8 << 10
	var writers sync.WaitGroup
	var appliedCount, failedCount atomic.Int64
	for writer := range writerCount {
		writers.Go(func() {
			value, source := make([]byte, valueSize), rand.NewChaCha8([32]byte{byte(writer)})
			for ; appliedCount.Load()*valueSize < totalSize && time.Now().Before(endTime); time.Sleep(pause) {
				_, _ = source.Read(value)
				request := newPut(s.getKey(1+uint32(source.Uint64()%uint64(s.options.shardCount)), fmt.Sprint(isBulk, source.Uint64())), string(value))
				request.IsBulk = isBulk
				if s.sendThroughClient(request, timeout).Outcome == outcomeApplied {
					appliedCount.Add(1)
				} else {
					failedCount.Add(1)
				}
			}
		})
	}
	writers.Wait()
	return failedCount.Load()
}

func TestBulkLoad_LeavesRoomInLevel0ForThePaymentsThatFollow(t *testing.T) {
	runWithSlowCompactions(t, 8, time.Minute, func(s *simulation) {
		s.writeRandomValues(math.MaxInt64, time.Now().Add(15*time.Second), true, 20*time.Millisecond, time.Second)
		// These add about six tables to each shard before any compaction ends.
		require.Zero(s.t, s.writeRandomValues(1<<20, time.Now().Add(15*time.Second), false, 50*time.Millisecond, time.Second), "refused payments")
	})
}

// The nodes' compactions end at different times, so each is throttled while most others are not.
func TestCompactionDebt_OfAllNodesMovesFewLeaders(t *testing.T) {
	runWithSlowCompactions(t, 20, 5*time.Second, func(s *simulation) {
		s.setSaturated(true)
		s.waitUntilArranged(false)
		s.waitUntilBalanced()
		transferCount := s.sumCounter("leadership_transfers")
		s.writeRandomValues(10<<20, time.Now().Add(5*time.Minute), false, 20*time.Millisecond, time.Minute)
		// The slowest node rightly hands over its fifth of the leaders if the others have caught up, and regains them.
		require.Less(s.t, s.sumCounter("leadership_transfers")-transferCount, uint64(s.options.shardCount), "transfers")
	})
}

// Without the leader's disk its entries do not commit, which is no effect of the load that all nodes share.
func TestCompactionDebt_KeepsNoLeaderWhoseDiskHangs(t *testing.T) {
	runWithSlowCompactions(t, 8, time.Minute, func(s *simulation) {
		leader := s.waitUntilBalanced().leaders[testedShard]
		followers := s.getOtherNodes(leader)
		s.writeRandomValues(math.MaxInt64, time.Now().Add(15*time.Second), true, 20*time.Millisecond, time.Second)
		// The bulk load stops when the first node is behind.
		s.writeRandomValues(512<<10, time.Now().Add(15*time.Second), false, 50*time.Millisecond, time.Second)
		outage := s.measureWriteOutage(func() {
			followers[0].crashProcess(simdisk.ProcessCrash)
			s.fabric.Partition(getHosts(leader), getHosts(followers[1]))
			leader.stallDisk(minorityFaultDuration, isAnyFile)
			time.Sleep(minorityFaultDuration)
		})
		require.LessOrEqual(s.t, outage, writeOutageLimit)
	})
}

// The leader's log works, so its entries commit until its memtables are full.
func TestCompactionDebt_KeepsNoLeaderWhoseFlushesHang(t *testing.T) {
	runWithSlowCompactions(t, 8, time.Minute, func(s *simulation) {
		leader := s.waitUntilBalanced().leaders[testedShard]
		s.writeRandomValues(math.MaxInt64, time.Now().Add(15*time.Second), true, 20*time.Millisecond, time.Second)
		s.writeRandomValues(512<<10, time.Now().Add(15*time.Second), false, 50*time.Millisecond, time.Second)
		endTime := time.Now().Add(30 * time.Second)
		leader.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync && strings.HasSuffix(operation.Path, ".sst") {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
		require.Zero(s.t, s.writeRandomValues(640<<10, endTime, false, 500*time.Millisecond, 10*time.Second), "refused writes")
		require.False(s.t, findReplica(leader.requireStatus(), testedShard).IsLeader)
	})
}

// The followers' compactions are behind, but advance. See docs/reference/known-issues.md.
func TestExpectedFailure_CompactionDebtKeepsNoLeaderWhoseCompactionsHang(t *testing.T) {
	runWithSlowCompactions(t, 8, 1500*time.Millisecond, func(s *simulation) {
		leader := s.waitUntilBalanced().leaders[testedShard]
		writeUntil := func(endTime time.Time) {
			s.writeRandomValues(math.MaxInt64, endTime, false, 100*time.Millisecond, time.Second)
		}
		writeUntil(time.Now().Add(10 * time.Second))
		endTime := time.Now().Add(25 * time.Second)
		leader.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync && strings.HasSuffix(operation.Path, ".sst") && !isStagedFile(operation.Path) {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
		require.Greater(s.t, s.measureWriteOutage(func() { writeUntil(endTime) }), writeOutageLimit)
	})
}
