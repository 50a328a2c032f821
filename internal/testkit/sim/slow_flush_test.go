package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// interceptLargeTables runs action at each write of a staged table but its first. Only a table above 256 KiB has those.
func (n *simNode) interceptLargeTables(action func() error) {
	var writtenPaths sync.Map
	n.setInterceptor(func(operation simdisk.Operation) error {
		if operation.Kind == simdisk.KindWrite && isStagedFile(operation.Path) {
			if _, isWritten := writtenPaths.LoadOrStore(operation.Path, true); isWritten {
				return action()
			}
		}
		return nil
	})
}

// The fault is inside the flush, which Config.HoldFlush would never start.
func TestFaultyFlush_OfOneShardStopsNoOtherShardOfItsWorker(t *testing.T) {
	for name, isFailing := range map[string]bool{"slow": false, "failing": true} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount, options.workerCount = 3, 3, 1
			options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 256<<10, 2<<20, 4<<20
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				fault, endFault := context.WithCancel(s.ctx)
				defer endFault()
				for _, machine := range s.nodes {
					machine.interceptLargeTables(func() error {
						if isFailing && fault.Err() == nil {
							return syscall.EFBIG
						}
						<-fault.Done()
						return nil
					})
				}
				value := make([]byte, 300<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value)
				s.applyRequest(newPut(s.getKey(testedShard, "large"), string(value)))

				const fillerSize = 16 << 10
				for index := range uint32(3 * options.replayBudget / fillerSize) {
					response := s.sendThroughClient(newPut(s.getKey(testedShard+1+index%2, "filler"), strings.Repeat("v", fillerSize)), 2*time.Second)
					require.Equal(s.t, outcomeApplied, response.Outcome, "write %d: %v", index, response)
					time.Sleep(20 * time.Millisecond)
				}
				for _, machine := range s.nodes {
					status := machine.requireStatus()
					require.Equal(s.t, []uint32{testedShard}, status.PinningShardIds, machine.host)
					require.Equal(s.t, isFailing, strings.Contains(status.Problem, "flush failed"), "%s has problem %q", machine.host, status.Problem)
				}

				endFault()
				s.startWorkload()
				s.waitUntilFlushed(testedShard)
				for _, machine := range s.nodes {
					require.NotContains(s.t, machine.requireStatus().Problem, "flush failed", machine.host)
				}
			})
		})
	}
}

func TestFaultyFlushes_OfSeveralShardsThrottleNoOtherShardOfTheirWorker(t *testing.T) {
	const stalledCount, valueSize, putCount = 6, 64 << 10, 200
	for name, isFailing := range map[string]bool{"slow": false, "failing": true} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount, options.workerCount, options.shardCount = 3, 3, 1, stalledCount+1
			options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 8<<20, 256<<10, 64<<20, 64<<20
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				fault, endFault := context.WithCancel(s.ctx)
				defer endFault()
				for _, machine := range s.nodes {
					machine.interceptLargeTables(func() error {
						if isFailing && fault.Err() == nil {
							return syscall.EFBIG
						}
						<-fault.Done()
						return nil
					})
				}
				value, random := make([]byte, valueSize), rand.NewChaCha8([32]byte{})
				for shard := range uint32(stalledCount) {
					for index := range options.memtableBudget / valueSize {
						_, _ = random.Read(value)
						if s.sendThroughClient(newPut(s.getKey(shard+1, fmt.Sprint("large", index)), string(value)), 2*time.Second).Outcome != outcomeApplied {
							break
						}
						time.Sleep(200 * time.Millisecond)
					}
				}

				flushCount := s.nodes[0].requireStatus().Counters["flushes"]
				for index := range putCount {
					response := s.sendThroughClient(newPut(s.getKey(stalledCount+1, fmt.Sprint("small", index)), "v"), 2*time.Second)
					require.Equal(s.t, outcomeApplied, response.Outcome, "write %d: %v", index, response)
				}
				require.Less(s.t, s.nodes[0].requireStatus().Counters["flushes"]-flushCount, uint64(putCount/10))

				endFault()
				for shard := range uint32(stalledCount) {
					s.applyRequest(newPut(s.getKey(shard+1, "last"), "v"))
				}
			})
		})
	}
}

// More than eight shards with old entries would otherwise count as a lag of all flushes.
func TestFailedFlushes_OfNineShardsStopNoOtherShard(t *testing.T) {
	const failedCount, valueSize = 9, 32 << 10
	options := newOptions()
	options.nodeCount, options.replicaCount, options.workerCount, options.shardCount = 1, 1, 1, failedCount+1
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 32<<20, 1<<20, 16<<20, 16<<20
	options.checksLogBudgets = true
	runScenario(t, options, func(s *simulation, machine *simNode, _ []*simNode) {
		s.stopWorkload()
		machine.interceptLargeTables(func() error { return syscall.EFBIG })
		defer machine.setInterceptor(nil)
		value, random := make([]byte, valueSize), rand.NewChaCha8([32]byte{})
		putValue := func(shard, index uint32) {
			_, _ = random.Read(value)
			response := s.sendThroughClient(newPut(s.getKey(shard, fmt.Sprint("key", index)), string(value)), 2*time.Second)
			require.Equal(s.t, outcomeApplied, response.Outcome, "shard %d: %v", shard, response)
		}
		for index := range uint32(12 * failedCount) {
			putValue(1+index%failedCount, index)
		}
		for range 2 * options.replayBudget / valueSize {
			putValue(failedCount+1, 0)
		}
		require.Subset(s.t, machine.requireStatus().PinningShardIds, []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9})
	})
}

func TestHangingFlushes_OfManyShardsStopNoOtherShard(t *testing.T) {
	for _, workerCount := range []int{1, 2} {
		t.Run(fmt.Sprint(workerCount), func(t *testing.T) {
			const hangingCount, valueSize = 12, 32 << 10
			options := newOptions()
			options.nodeCount, options.replicaCount, options.workerCount, options.shardCount = 1, 1, workerCount, hangingCount+1
			options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 32<<20, 1<<20, 16<<20, 16<<20
			options.checksLogBudgets = true
			runScenario(t, options, func(s *simulation, machine *simNode, _ []*simNode) {
				s.stopWorkload()
				fault, endFault := context.WithCancel(s.ctx)
				defer endFault()
				machine.interceptLargeTables(func() error {
					<-fault.Done()
					return nil
				})
				random := rand.NewChaCha8([32]byte{})
				putValue := func(shard uint32, size int) {
					value := make([]byte, size)
					_, _ = random.Read(value)
					// A job waits 500 ms for each of these tables, once.
					response := s.sendThroughClient(newPut(s.getKey(shard, "key"), string(value)), 10*time.Second)
					require.Equal(s.t, outcomeApplied, response.Outcome, "shard %d: %v", shard, response)
				}
				for shard := range uint32(hangingCount) {
					putValue(1+shard, 300<<10)
				}
				for range 2 * options.replayBudget / valueSize {
					putValue(hangingCount+1, valueSize)
				}
				require.GreaterOrEqual(s.t, len(machine.requireStatus().PinningShardIds), hangingCount)
			})
		})
	}
}
