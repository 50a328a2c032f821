package sim

import (
	"sync"
	"sync/atomic"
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
			if operation.Kind == simdisk.KindOpen && isCalledFrom("startLoad") {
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
		// A load opens a segment for the shared read and one for the separate read. The load of the metadata shard is small.
		const maxOpenCount = 2 * (maxLoadCount + 1)
		require.Greater(s.t, len(loadTimes), maxOpenCount)
		for index, loadTime := range loadTimes[maxOpenCount:] {
			require.GreaterOrEqual(s.t, loadTime.Sub(loadTimes[index]), delay, "file %d", index)
		}
	})
}

func TestCatchUp_OfManyShardsSharesTheReadsOfTheLog(t *testing.T) {
	// The records of one shard are too far apart to share a read.
	const valueSize, roundCount = 1 << 10, 20
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.workerCount = 3, 3, 24, 1
	options.memoryBudget, options.memtableBudget = 256<<20, 16<<20
	options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 32<<20, 32<<20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		lagging := followers[0]
		lagging.crashProcess(simdisk.ProcessCrash)
		time.Sleep(3 * time.Second)
		shards := s.listDataShards()
		for range roundCount {
			for _, shard := range shards {
				s.applyRequest(newPut(s.getKey(shard, "value"), string(make([]byte, valueSize))))
			}
		}
		time.Sleep(3 * time.Second)

		var readCount atomic.Int64
		leader.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRead && isCalledFrom("startLoad") {
				readCount.Add(1)
			}
			return nil
		})
		lagging.startProcess()
		require.Zero(s.t, lagging.waitUntilReady().Counters[snapshotCounter])
		require.Positive(s.t, readCount.Load())
		require.Less(s.t, int(readCount.Load()), roundCount*len(shards)/2)
		s.startWorkload()
	})
}

// With such a round trip, a connection completes its handshake, and is then closed as silent.
func TestRejoin_WaitsForNoPeerThatKeepsReconnecting(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 5, 5
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		restarted, slow := followers[0], followers[1]
		for _, delay := range []time.Duration{340 * time.Millisecond, 365 * time.Millisecond, 390 * time.Millisecond} {
			s.fabric.SetHostFaults(slow.host, simnet.HostFaults{Delay: delay})
			restarted.crashProcess(simdisk.ProcessCrash)
			time.Sleep(time.Second)
			restarted.startProcess()
			restarted.waitUntilReady()
		}
		s.fabric.SetHostFaults(slow.host, simnet.HostFaults{})
		s.startWorkload()
	})
}
