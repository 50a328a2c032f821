package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The writers exceed the rate of the flushes, so every replica is throttled again and again.
func TestSlowFlushes_OnAllNodesMoveNoLeaderAndFailNoWrite(t *testing.T) {
	const writerCount, valueSize, loadDuration = 16, 4 << 10, 20 * time.Second
	options := newOptions()
	options.nodeCount, options.replicaCount, options.workerCount, options.shardCount = 3, 3, 1, 64
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 2<<20, 256<<10, 4<<20, 8<<20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		s.requireStableLeaders(func() {
			for index, machine := range s.nodes {
				machine.setInterceptor(func(operation simdisk.Operation) error {
					if operation.Kind == simdisk.KindSync && isStagedFile(operation.Path) {
						time.Sleep(time.Duration(180+10*index) * time.Millisecond)
					}
					return nil
				})
				defer machine.setInterceptor(nil)
			}
			var writers sync.WaitGroup
			var appliedCount, failedCount atomic.Int64
			endTime := time.Now().Add(loadDuration)
			for writer := range writerCount {
				writers.Go(func() {
					value, source := make([]byte, valueSize), rand.NewChaCha8([32]byte{byte(writer)})
					for index := 0; time.Now().Before(endTime); index++ {
						_, _ = source.Read(value)
						key := s.getKey(1+uint32(source.Uint64()%uint64(options.shardCount)), fmt.Sprint(writer, "-", index))
						if s.sendThroughClient(newPut(key, string(value)), 20*time.Second).Outcome == outcomeApplied {
							appliedCount.Add(1)
						} else {
							failedCount.Add(1)
						}
					}
				})
			}
			writers.Wait()
			require.Greater(s.t, appliedCount.Load()*valueSize, options.memtableBudget, "bytes written, against the memtable budget")
			require.Zero(s.t, failedCount.Load())
		})
	})
}
