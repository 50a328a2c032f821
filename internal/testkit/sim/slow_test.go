package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// handoverLimit is the promised time from the start of a slowdown until the node leads nothing.
const handoverLimit = 3 * time.Second

// slowdown makes a machine slow until stop.
type slowdown struct {
	start          func(machine *simNode) (stop func())
	expectedReason string
}

func newNetworkSlowdown(faults simnet.HostFaults) slowdown {
	return slowdown{expectedReason: "round trip time", start: func(machine *simNode) func() {
		machine.simulation.fabric.SetHostFaults(machine.host, faults)
		return func() { machine.simulation.fabric.SetHostFaults(machine.host, simnet.HostFaults{}) }
	}}
}

var slowdowns = map[string]slowdown{
	"delay":       newNetworkSlowdown(simnet.HostFaults{Delay: 40 * time.Millisecond}),
	"packet loss": newNetworkSlowdown(simnet.HostFaults{LossProbability: 0.05}),
	"slow disk": {expectedReason: "log sync time", start: func(machine *simNode) func() {
		machine.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync {
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
		return func() { machine.setInterceptor(nil) }
	}},
	// A simulated pause stops I/O but no timer, so only a real process shows a scheduling delay.
	"paused half of the time": {expectedReason: "log sync time|table read time|round trip time", start: func(machine *simNode) func() {
		return runInBackground(machine.simulation.ctx, func(ctx context.Context) {
			for clock.Sleep(ctx, 100*time.Millisecond) == nil {
				machine.pauseProcess(100 * time.Millisecond)
			}
		})
	}},
}

// sumCounter returns the sum of a status counter over all nodes.
func (s *simulation) sumCounter(name string) (sum uint64) {
	for _, machine := range s.nodes {
		sum += machine.requireStatus().Counters[name]
	}
	return sum
}

func (s *simulation) requireNotSlow(machines ...*simNode) {
	s.t.Helper()
	for _, machine := range machines {
		require.Empty(s.t, machine.requireStatus().SlowReason, "slow_reason of %s", machine.host)
	}
}

// requireStableLeaders runs action, and requires that it moves and spreads nothing.
func (s *simulation) requireStableLeaders(action func()) {
	s.t.Helper()
	before := s.waitUntilBalanced()
	action()
	s.requireNotSlow(s.nodes...)
	after := s.waitUntilBalanced()
	require.Equal(s.t, before.topology.Version, after.topology.Version, "topology version")
	for shard := range uint32(len(before.leaders)) {
		require.Equal(s.t, before.getTerm(shard), after.getTerm(shard), "term of shard %d", shard)
	}
}

func TestSlowNode_YieldsItsLeadershipsOnceAndRegainsThem(t *testing.T) {
	for name, fault := range slowdowns {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				time.Sleep(2 * time.Second)
				transferCount, electionCount := s.sumCounter("leadership_transfers"), s.sumCounter("elections")
				stop := fault.start(leader)
				time.Sleep(handoverLimit)
				require.Empty(s.t, s.countLeaderships(leader))
				time.Sleep(15 * time.Second)
				require.Regexp(s.t, fault.expectedReason, leader.requireStatus().SlowReason)
				s.requireNotSlow(followers...)
				require.Equal(s.t, transferCount+uint64(s.options.shardCount), s.sumCounter("leadership_transfers"))
				require.Equal(s.t, electionCount, s.sumCounter("elections"))
				stop()
				s.waitUntilBalanced()
				s.requireNotSlow(leader)
			})
		})
	}
}

func TestSlowNodes_KeepTheirLeadershipsIfAllAreSlow(t *testing.T) {
	for _, name := range []string{"delay", "slow disk"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.requireStableLeaders(func() {
					for _, machine := range s.nodes {
						defer slowdowns[name].start(machine)()
					}
					time.Sleep(2 * handoverLimit)
				})
			})
		})
	}
}

func TestBriefDiskStall_MovesAndSpreadsNoLeader(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.requireStableLeaders(func() {
			for _, machines := range [][]*simNode{{leader}, s.nodes, {leader}} {
				for _, machine := range machines {
					machine.stallDisk(400*time.Millisecond, isAnyFile)
				}
				time.Sleep(handoverLimit)
			}
		})
	})
}

func TestSharedDiskStalls_MoveAndSpreadNoLeader(t *testing.T) {
	runScenario(t, newFailoverOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		random := rand.New(rand.NewPCG(s.options.seed, 0))
		s.requireStableLeaders(func() {
			// A stall begins on all nodes together, and its length differs by up to a third.
			for range 30 {
				stall := 100*time.Millisecond + drawDuration(random, 600*time.Millisecond)
				for _, machine := range s.nodes {
					machine.stallDisk(stall*2/3+drawDuration(random, stall/3), isAnyFile)
				}
				time.Sleep(stall + drawDuration(random, 500*time.Millisecond))
			}
		})
	})
}

// The other leaders commit without the node, and take the room that each of its flushes frees.
func TestSlowFlushes_OnOneNodeOfASpreadCopysetMoveItsLeaders(t *testing.T) {
	const writerCount, valueSize, maxWriteLatency = 8, 4 << 10, 2 * time.Second
	options := newOptions()
	options.workerCount, options.shardCount = 1, 60
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 2<<20, 256<<10, 4<<20, 32<<20
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		s.setSaturated(true)
		s.waitUntilArranged(false)
		leaders, slowNode := s.waitUntilBalanced().leaders, followers[1]
		slowNode.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync && isStagedFile(operation.Path) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
		defer slowNode.setInterceptor(nil)
		var writers sync.WaitGroup
		endTime := time.Now().Add(8 * time.Second)
		for writer := range writerCount {
			writers.Go(func() {
				value, source := make([]byte, valueSize), rand.NewChaCha8([32]byte{byte(writer)})
				for index := 0; time.Now().Before(endTime); index++ {
					_, _ = source.Read(value)
					// Only the first writer waits for the slow node.
					if shard := 1 + source.Uint64()%uint64(options.shardCount); (leaders[shard] == slowNode) == (writer == 0) {
						result := s.sendThroughClient(newPut(s.getKey(uint32(shard), fmt.Sprint(writer, "-", index)), string(value)), maxWriteLatency)
						assert.Equal(s.t, outcomeApplied, result.Outcome, "write to shard %d", shard)
						time.Sleep(20 * time.Millisecond)
					}
				}
			})
		}
		writers.Wait()
		require.Contains(s.t, slowNode.requireStatus().SlowReason, "throttling")
		require.Empty(s.t, s.countLeaderships(slowNode))
	})
}
