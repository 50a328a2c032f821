package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// nominalCapacity is the request rate that a machine with speed 1 could lead, without a follower's work.
const nominalCapacity = 50_000

type modelMachine struct {
	// stolenShare is the part of the CPU time that the host withholds.
	speed, stolenShare float64
	// latencyFactor is a delay that no utilization shows.
	latencyFactor float64
	// foreignUtilization is that of other processes, which delay no request.
	foreignUtilization   float64
	hasPreviousRelease   bool
	ledRate, utilization float64
}

// fleetModel gives each node of a model a machine of its own, whose counters follow from the shards that it leads.
type fleetModel struct {
	*model
	planner  *Planner
	random   *rand.Rand
	machines map[uint32]*modelMachine
	// followerCost is the true value, which the planner does not know. requestCost is 1 for few connections.
	followerCost, requestCost float64
	shardWeights              []float64
	// offeredRate is that of one copyset, or 0 for a closed loop.
	offeredRate float64
	// These describe the latest run. servedRate is a mean per copyset.
	servedRate, refusedCount float64
	transferCount            int
}

func runFleetModels(t *testing.T, nodeCount int, run func(t *testing.T, f *fleetModel)) {
	for seed, followerCost := range []float64{0.3, 0.7, 2} {
		t.Run(fmt.Sprint("follower cost ", followerCost), func(t *testing.T) {
			m := newModel(t, nodeCount, 33*nodeCount, 5)
			f := &fleetModel{model: m, planner: m.startPlanner(), followerCost: followerCost, requestCost: 1, machines: map[uint32]*modelMachine{}}
			f.random = rand.New(rand.NewPCG(uint64(seed), 0))
			for id, node := range m.nodes {
				f.machines[id] = &modelMachine{speed: 1, stolenShare: 0.1, latencyFactor: 1}
				node.load = &nodev1.Load{WorkerBusyNs: make([]uint64, 1)}
			}
			for range m.shards {
				f.shardWeights = append(f.shardWeights, f.drawNoise(0.3))
			}
			run(t, f)
		})
	}
}

func (f *fleetModel) drawNoise(deviation float64) float64 {
	return math.Exp(deviation*f.random.NormFloat64() - deviation*deviation/2)
}

func (m *modelMachine) getCapacity() float64 { return nominalCapacity * m.speed * (1 - m.stolenShare) }

// computeIdealRate returns the rate of a closed loop with the best shares of the leaders.
func (f *fleetModel) computeIdealRate() float64 {
	rate := math.Inf(1)
	for _, copyset := range f.listCopysets() {
		var capacity float64
		for _, id := range copyset.NodeIDs {
			capacity += f.machines[id].getCapacity()
		}
		rate = min(rate, capacity/(1+f.followerCost))
	}
	return rate
}

// runSecond returns the served rate per copyset. A closed loop has the rate at which the busiest leader is at its limit.
func (f *fleetModel) runSecond() (servedRate float64) {
	ledShares := map[uint32]float64{}
	for id := 1; id < len(f.shards); id++ {
		ledShares[f.shards[id].leaderID] += f.shardWeights[id] / (33 * 5)
	}
	getCost := func(id uint32) float64 {
		return (f.requestCost*ledShares[id] + f.followerCost/5) / f.machines[id].getCapacity()
	}
	rate := f.offeredRate
	for id := range ledShares {
		if f.offeredRate == 0 && (rate == 0 || rate*getCost(id) > 1) {
			rate = 1 / getCost(id)
		}
	}
	for id := range uint32(len(f.machines)) {
		machine := f.machines[id+1]
		demand := rate * getCost(id+1)
		machine.ledRate, machine.utilization = rate*ledShares[id+1]/max(demand, 1), min(demand, 1)
		f.addCounters(id+1, rate*ledShares[id+1]-machine.ledRate)
		servedRate += machine.ledRate / float64(len(f.machines)/5)
	}
	for id := 1; id < len(f.shards); id++ {
		leaderID := f.shards[id].leaderID
		f.nodes[leaderID].replicas[uint32(id)].writeCount += uint64(f.machines[leaderID].ledRate * f.shardWeights[id] / (33 * 5) / ledShares[leaderID])
	}
	f.runRound(f.planner, 1)
	f.transferCount += f.transferLeaders()
	return servedRate
}

func (f *fleetModel) addCounters(nodeID uint32, refusedRate float64) {
	machine, load := f.machines[nodeID], f.nodes[nodeID].load.CloneVT()
	busyNs := 1e9 * min(machine.utilization*f.drawNoise(0.05), 1)
	stolenNs := busyNs * min(machine.stolenShare*f.drawNoise(0.3), 0.9)
	load.ElapsedNs += 1e9
	load.WorkerBusyNs[0] += uint64(0.8 * busyNs)
	load.CoreBusyNs += uint64(0.7 * (busyNs - stolenNs))
	load.MachineBusyNs += uint64(min(busyNs+1e9*machine.foreignUtilization, 1e9))
	load.RequestCount += uint64(machine.ledRate)
	latencyUs := 5000 * machine.latencyFactor * f.drawNoise(0.15) / (1 - machine.stolenShare) / (1.05 - math.Pow(machine.utilization, 4))
	if f.random.IntN(50) == 0 {
		// The host has paused the process.
		latencyUs *= 20
	}
	if load.SaturationRate = 0; machine.utilization > 0.97 {
		load.SaturationRate = uint64(machine.ledRate)
	}
	if traceCount := uint64(machine.ledRate / 64); !machine.hasPreviousRelease {
		load.MachineId = uint64(nodeID)
		load.MachineStolenNs += uint64(stolenNs)
		load.RefusedCount += uint64(refusedRate)
		load.TraceCount += traceCount
		load.LogLatencySum += traceCount * uint64(1000*math.Log(latencyUs))
	}
	f.nodes[nodeID].load, f.refusedCount = load, f.refusedCount+math.Floor(refusedRate)
}

func (f *fleetModel) runFor(duration time.Duration) {
	f.servedRate, f.refusedCount, f.transferCount = 0, 0, 0
	for range duration / time.Second {
		f.servedRate += f.runSecond() / duration.Seconds()
	}
}

// startModerateLoad spreads the leaders. Equal machines are then 70% busy.
func (f *fleetModel) startModerateLoad() {
	f.runFor(3 * time.Second)
	f.offeredRate = 0.7 * f.computeIdealRate()
	f.runFor(10 * time.Second)
	require.Equal(f.t, len(f.nodes), f.countLeaders())
}

func (f *fleetModel) countLedShards(nodeID uint32) (count int) {
	for _, shard := range f.shards[1:] {
		if shard.leaderID == nodeID {
			count++
		}
	}
	return count
}

func TestShares_FollowUnequalCapacitiesInAClosedLoop(t *testing.T) {
	runFleetModels(t, 15, func(t *testing.T, f *fleetModel) {
		for range 3 {
			for id := range uint32(len(f.machines)) {
				f.machines[id+1].speed = 0.6 + 0.6*f.random.Float64()
			}
			f.runFor(25 * time.Second)
			f.runFor(time.Minute)
			t.Logf("%.2f of the ideal rate, with %d transfers", f.servedRate/f.computeIdealRate(), f.transferCount)
			require.Greater(t, f.servedRate, 0.9*f.computeIdealRate())
		}
	})
}

// runHotShard gives shard 1 40% of the requests, and returns the number of shards that its leader then leads.
func (f *fleetModel) runHotShard(loadFactor float64) (ledShardCount int) {
	for id := range f.shardWeights {
		f.shardWeights[id] *= 0.6
	}
	f.shardWeights[1] = 0.4 * 33 * 5
	f.runFor(3 * time.Second)
	f.offeredRate = loadFactor * f.computeIdealRate()
	f.runFor(2 * time.Minute)
	return f.countLedShards(f.shards[1].leaderID)
}

func TestShares_LeaveAHotShardAloneOnItsNode(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) { require.Equal(t, 1, f.runHotShard(0.9)) })
}

func TestShares_LeaveAHotShardAloneWhileAllNodesAreSaturated(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		require.Equal(t, 1, f.runHotShard(2))
		f.runFor(10 * time.Minute)
		require.Zero(t, f.transferCount)
	})
}

func TestShares_LeaveANodeWithAThirdOfItsCPU(t *testing.T) {
	for _, hasPreviousRelease := range []bool{false, true} {
		runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
			for _, machine := range f.machines {
				machine.hasPreviousRelease = hasPreviousRelease
			}
			f.runFor(10 * time.Second)
			// A commit needs no slow follower.
			f.machines[2].speed = 1.0 / 3
			otherNodesRate := 4 * f.machines[1].getCapacity() / (1 + 0.8*f.followerCost)
			f.runFor(20 * time.Second)
			f.runFor(time.Minute)
			t.Logf("%.2f of the other nodes' rate, with %d transfers", f.servedRate/otherNodesRate, f.transferCount)
			require.Greater(t, f.servedRate, 0.9*otherNodesRate)
		})
	}
}

func TestShares_LeaveANodeThatSlowsDownJustAfterItHasGainedLeaders(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate *= 0.7
		f.machines[4].latencyFactor = 3
		f.runFor(15 * time.Second)
		require.Greater(t, f.countLedShards(2), 35)
		f.machines[4].latencyFactor, f.machines[2].speed = 1, 0.05
		f.runFor(20 * time.Second)
		require.Zero(t, f.countLedShards(2))
	})
}

// The latency of shard 1 follows it to any node.
func TestShares_MoveAShardThatDelaysAnyNodeOncePerMinLeaderTime(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		const intervalCount = 5
		f.startModerateLoad()
		f.offeredRate *= 0.5
		firstTerm := f.shards[1].term
		for range intervalCount * minLeaderTime / time.Second {
			machine := f.machines[f.shards[1].leaderID]
			machine.speed = 0.05
			f.runSecond()
			machine.speed = 1
		}
		require.LessOrEqual(t, int(f.shards[1].term-firstTerm), intervalCount+1)
	})
}

func TestShares_IgnoreOtherProcessesOnIdleNodes(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate = 1
		for id := range uint32(3) {
			f.machines[id+1].foreignUtilization = 0.99
		}
		f.runFor(2 * time.Minute)
		require.Zero(t, f.transferCount)
	})
}

func TestShares_IgnoreNoiseAndPauses(t *testing.T) {
	runFleetModels(t, 15, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.runFor(20 * time.Minute)
		t.Logf("%d transfers", f.transferCount)
		require.Less(t, f.transferCount, len(f.shards)/5)
		require.Zero(t, f.refusedCount)
	})
}

func TestShares_LeaveANodeForAsLongAsItsHostWithholdsCPU(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate *= 0.85
		for _, id := range []uint32{2, 4} {
			f.machines[id].stolenShare = 0.5
			f.runFor(20 * time.Second)
			require.LessOrEqual(t, f.countLedShards(id), 3)
			for range 10 {
				f.runFor(30 * time.Second)
				require.Zero(t, f.countLedShards(id))
			}
			f.machines[id].stolenShare = 0.1
			f.runFor(5 * time.Minute)
			require.Greater(t, f.countLedShards(id), 33/3)
		}
	})
}

func TestShares_LeaveTwoNodesThatLoseAQuarterOfTheirCPU(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate *= 0.7
		f.machines[1].stolenShare, f.machines[5].stolenShare = 0.25, 0.25
		f.runFor(time.Minute)
		require.Less(t, f.countLedShards(1)+f.countLedShards(5), 33/2)
		require.Zero(t, f.refusedCount)
	})
}

func TestShares_IgnoreCPUTimeThatAllHostsWithhold(t *testing.T) {
	for _, stolenShare := range []float64{0.15, 0.3, 0.4, 0.5} {
		runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
			f.startModerateLoad()
			f.offeredRate /= 2
			for _, machine := range f.machines {
				machine.stolenShare = stolenShare
			}
			f.runFor(10 * time.Minute)
			require.Zero(t, f.transferCount, "stolen share %v", stolenShare)
			f.machines[2].stolenShare = 0.8
			f.runFor(time.Minute)
			require.LessOrEqual(t, f.countLedShards(2), 3, "stolen share %v", stolenShare)
		})
	}
}

// No leader should move. About one seed in 20 has such noise within ten minutes. See docs/reference/known-issues.md.
func TestExpectedFailure_SharesIgnoreAnyNoiseOfCPUTimeThatAllHostsWithhold(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.random = rand.New(rand.NewPCG(15, 10))
		f.startModerateLoad()
		f.offeredRate /= 2
		for _, machine := range f.machines {
			machine.stolenShare = 0.5
		}
		f.runFor(10 * time.Minute)
		require.Positive(t, f.transferCount, "the issue is fixed: make this an ordinary test")
	})
}

func TestShares_LeaveANodeWhoseRequestsWaitLonger(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate *= 0.7
		f.machines[3].latencyFactor = 2.5
		f.runFor(40 * time.Second)
		require.LessOrEqual(t, f.countLedShards(3), 3)
		f.planner = New(f.plan, modelReplacementDelay)
		f.runFor(10 * time.Minute)
		require.LessOrEqual(t, f.countLedShards(3), 3)
		require.Less(t, f.transferCount, 33)
	})
}

func TestShares_ReturnInStepsToANodeThatWasSlow(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate *= 0.85
		plan := f.plan
		f.nodes[2].slowReason = "test"
		f.runFor(11 * time.Second)
		require.Same(t, plan, f.plan, "one brief fault")
		f.runFor(9 * time.Second)
		f.nodes[2].slowReason = ""
		f.runFor(20 * time.Second)
		require.Zero(t, f.countLedShards(2))
		f.runFor(5 * time.Minute)
		require.Greater(t, f.countLedShards(2), 33/3)
	})
}

// In a bulk load, the work of a follower hides that of a leader.
func TestShares_BecomeEvenAgainAlthoughTheUtilizationsAreEqual(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.followerCost *= 10
		f.offeredRate = 0.65 * f.computeIdealRate()
		f.machines[2].latencyFactor = 3
		f.runFor(time.Minute)
		require.Less(t, f.countLedShards(2), 33/4)
		f.machines[2].latencyFactor = 1
		f.runFor(5 * time.Minute)
		require.Greater(t, f.countLedShards(2), 33/3)
	})
}

func TestShares_SettleOnUnequalMachinesUnderAModerateLoad(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.machines[2].speed, f.machines[3].speed, f.machines[4].speed = 0.6, 0.8, 1.2
		f.startModerateLoad()
		f.runFor(3 * time.Minute)
		f.runFor(20 * time.Minute)
		t.Logf("unequal machines: %d transfers", f.transferCount)
		require.Less(t, f.transferCount, len(f.shards))
		require.Zero(t, f.refusedCount)
	})
}

func TestSeparateMachines_AreAllSpreadAtOnceByAClosedLoop(t *testing.T) {
	runFleetModels(t, 45, func(t *testing.T, f *fleetModel) {
		for index, copyset := range f.listCopysets() {
			f.machines[copyset.NodeIDs[0]].speed = 1 + float64(index)/20
		}
		f.offeredRate = 1
		f.runFor(2 * time.Second)
		f.offeredRate = 0
		f.runFor(2 * time.Second)
		require.Equal(t, 45, f.countLeaders())
	})
}

func TestSeparateMachines_AreSpreadBeforeALeaderIsSaturated(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		leaderRate := f.machines[1].getCapacity() / (1 + f.followerCost/5)
		for utilization, expectedCount := range []int{6: 1, 9: 5} {
			if f.offeredRate = float64(utilization) / 10 * leaderRate; expectedCount > 0 {
				f.runFor(time.Minute)
				require.Equal(t, expectedCount, f.countLeaders())
				require.Zero(t, f.refusedCount)
			}
		}
	})
}

func TestSeparateMachines_AreConcentratedOnlyForALastingLoadThatFitsWithItsConnections(t *testing.T) {
	runFleetModels(t, 5, func(t *testing.T, f *fleetModel) {
		f.startModerateLoad()
		f.offeredRate = 1
		f.runFor(10 * time.Minute)
		require.Equal(t, 5, f.countLeaders(), "a pause of the load")
		// This is half of the rate that has saturated one leader.
		f.offeredRate, f.requestCost = nominalCapacity*0.4, 3
		f.runFor(2 * maxConcentrationDelay)
		require.True(t, f.planner.copysets[0].concentratedAt.IsZero())
		f.offeredRate /= 10
		f.runFor(maxConcentrationDelay + time.Minute)
		require.Equal(t, 1, f.countLeaders())
	})
}
