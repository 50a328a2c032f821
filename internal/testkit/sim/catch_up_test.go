package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// A leader holds each load for a round trip at least, so the loads within less than that are in memory together.
func TestCatchUp_OfManyShardsLoadsEntriesWithinTheMemoryBudget(t *testing.T) {
	const (
		valueSize, delay = 256 << 10, 50 * time.Millisecond
		// The share of the loads holds four values.
		memoryBudget, maxLoadCount = 64 * 4 * valueSize, 4
	)
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.workerCount = 3, 3, 36, 1
	options.memoryBudget, options.memtableBudget = memoryBudget, 16<<20
	options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 32<<20, 32<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		lagging := followers[0]
		lagging.crashProcess(simdisk.ProcessCrash)
		time.Sleep(3 * time.Second)
		for _, shard := range s.listDataShards() {
			s.applyRequest(newPut(s.getKey(shard, "large"), string(make([]byte, valueSize))))
		}
		time.Sleep(3 * time.Second)

		var mutex sync.Mutex
		var loadTimes []time.Time
		leader.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindOpen && isCalledFrom("readLaggingRanges") {
				mutex.Lock()
				defer mutex.Unlock()
				loadTimes = append(loadTimes, time.Now())
			}
			return nil
		})
		s.fabric.SetHostFaults(lagging.host, simnet.HostFaults{Delay: delay})
		lagging.startProcess()
		require.Zero(s.t, lagging.waitUntilReady().Counters[snapshotCounter])
		s.fabric.SetHostFaults(lagging.host, simnet.HostFaults{})
		s.startWorkload()

		mutex.Lock()
		defer mutex.Unlock()
		// A load opens up to three segments, and that of the metadata shard is small.
		const maxOpenCount = 3 * (maxLoadCount + 1)
		require.Greater(s.t, len(loadTimes), maxOpenCount)
		for index, loadTime := range loadTimes[maxOpenCount:] {
			require.GreaterOrEqual(s.t, loadTime.Sub(loadTimes[index]), delay, "file %d", index)
		}
	})
}
