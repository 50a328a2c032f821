package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// modelLoad is the load of a node that leads a data shard. Other nodes are idle, and all share one machine by default.
type modelLoad struct {
	worker, readers, cores    float64
	requestRate, callRate     uint64
	refusedRate, waitingCount uint64
	isSaturated               bool
}

var saturatingLoad = modelLoad{worker: 0.9, requestRate: 100_000, isSaturated: true}

// countLeaders returns the number of nodes that lead data shards.
func (m *model) countLeaders() int {
	leaderIDs := map[uint32]bool{}
	for _, shard := range m.shards[1:] {
		leaderIDs[shard.leaderID] = true
	}
	return len(leaderIDs)
}

// runUnderLoad runs one round per second, in which leaders yield to preferred nodes.
func (m *model) runUnderLoad(planner *Planner, duration time.Duration, getLoad func(nodeID uint32) modelLoad) {
	for range duration / time.Second {
		isLeader := map[uint32]bool{}
		for id := 1; id < len(m.shards); id++ {
			isLeader[m.shards[id].leaderID] = true
		}
		for id, node := range m.nodes {
			var load modelLoad
			if isLeader[id] {
				load = getLoad(id)
			}
			if node.load = node.load.CloneVT(); node.load == nil {
				node.load = &nodev1.Load{WorkerBusyNs: make([]uint64, 2)}
			}
			if node.load.ElapsedNs += 1e9; !m.hasIdleMachines {
				node.load.MachineBusyNs += 7e8
			}
			node.load.WorkerBusyNs[1] += uint64(load.worker * 1e9)
			node.load.ReaderBusyNs += uint64(load.readers * 1e9)
			node.load.CoreBusyNs += uint64(load.cores * 1e9)
			node.load.RequestCount += load.requestRate
			node.load.CallCount += load.callRate
			if node.load.SaturationRate = 0; load.isSaturated {
				node.load.SaturationRate = load.requestRate
			}
			node.load.RefusedCount += load.refusedRate
			if node.load.WaitingCount, node.load.MachineId = load.waitingCount, 1; m.hasSeparateMachines {
				node.load.MachineId = uint64(id)
			}
		}
		m.runRound(planner, 1)
		m.transferLeaders()
	}
}

// transferLeaders gives each shard to its preferred node, or to a successor while that is slow. It returns the number of transfers.
func (m *model) transferLeaders() (transferCount int) {
	for id := range m.shards {
		shard, nodeIDs := &m.shards[id], m.plan.Topology.Shards[id].NodeIds
		targetID := nodeIDs[0]
		if m.nodes[targetID].slowReason != "" {
			targetID = nodeIDs[1+id%(len(nodeIDs)-1)]
		}
		if shard.leaderID != targetID && m.nodes[targetID].slowReason == "" && m.findLiveReplica(uint32(id), FindMember(shard.membership, targetID)) != nil {
			shard.leaderID, shard.term = targetID, shard.term+1
			transferCount++
		}
	}
	return transferCount
}

func applyToAll(load modelLoad) func(uint32) modelLoad { return func(uint32) modelLoad { return load } }

// newLoadedModel returns a cluster whose planner has one reading of each node's counters.
func newLoadedModel(t *testing.T, nodeCount int) (*model, *Planner) {
	m := newModel(t, nodeCount, 10*nodeCount, 5)
	planner := m.startPlanner()
	m.runUnderLoad(planner, time.Second, applyToAll(modelLoad{}))
	require.Equal(t, nodeCount/5, m.countLeaders())
	return m, planner
}

func newSpreadModel(t *testing.T) (*model, *Planner) {
	m, planner := newLoadedModel(t, 5)
	m.runUnderLoad(planner, time.Second, applyToAll(saturatingLoad))
	require.Equal(t, 5, m.countLeaders())
	return m, planner
}

// measureConcentrationDelay returns the time under load until one node leads, or limit.
func (m *model) measureConcentrationDelay(planner *Planner, load modelLoad, limit time.Duration) (delay time.Duration) {
	for ; delay < limit; delay += time.Second {
		if m.runUnderLoad(planner, time.Second, applyToAll(load)); m.countLeaders() == 1 {
			break
		}
	}
	return delay
}

func TestPlanner_SpreadsOnlyTheCopysetOfASaturatedLeader(t *testing.T) {
	m, planner := newLoadedModel(t, 45)
	hottestID := m.shards[1].leaderID
	m.runUnderLoad(planner, time.Second, func(nodeID uint32) modelLoad {
		return modelLoad{worker: 0.9, requestRate: 100_000, isSaturated: nodeID == hottestID}
	})
	require.Equal(t, 8+5, m.countLeaders())
}

func TestPlanner_ConcentratesNoCopysetWhileAnotherIsSaturated(t *testing.T) {
	m, planner := newLoadedModel(t, 10)
	m.runUnderLoad(planner, time.Second, applyToAll(saturatingLoad))
	m.runUnderLoad(planner, time.Minute, func(nodeID uint32) modelLoad {
		if nodeID == m.shards[1].leaderID {
			return saturatingLoad
		}
		return modelLoad{}
	})
	require.Equal(t, 10, m.countLeaders())
	m.runUnderLoad(planner, 2*minConcentrationDelay, applyToAll(modelLoad{}))
	require.Equal(t, 2, m.countLeaders())
}

func TestPlanner_SpreadsOnlyIfAnotherMachineHasSpareCPU(t *testing.T) {
	for name, test := range map[string]struct {
		hasSeparateMachines                        bool
		followerBusyNs, socketCount, expectedCount int
	}{
		"full separate machines": {true, 9e8, 0, 1},
		"busy separate machines": {true, 7e8, 300, 5},
		"full machine":           {false, 9e8, 0, 1},
		"busy machine":           {false, 7e8, 300, 1},
		"few clients":            {false, 7e8, 1, 5},
		"half a machine":         {false, 5e8, 300, 5},
	} {
		m, planner := newLoadedModel(t, 5)
		leaderID := m.shards[1].leaderID
		m.hasIdleMachines, m.hasSeparateMachines = true, test.hasSeparateMachines
		for range 5 {
			for id, node := range m.nodes {
				node.load = node.load.CloneVT()
				node.load.MachineBusyNs += map[bool]uint64{true: 1e9, false: uint64(test.followerBusyNs)}[id == leaderID]
				node.load.ClientSocketCount = uint32(test.socketCount)
			}
			m.runUnderLoad(planner, time.Second, applyToAll(saturatingLoad))
		}
		require.Equal(t, test.expectedCount, m.countLeaders(), name)
	}
}

func TestPlanner_KeepsOneLeaderThatIsOnlyBusy(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	plan := m.plan
	require.False(t, planner.IsUnderLoad())
	m.runUnderLoad(planner, time.Minute, applyToAll(modelLoad{worker: 1, readers: 0.85, cores: 0.85, requestRate: 100_000}))
	require.True(t, planner.IsUnderLoad())
	// The counters of a restarted node are lower.
	m.nodes[m.shards[1].leaderID].load = &nodev1.Load{ElapsedNs: 1e12, WorkerBusyNs: make([]uint64, 2)}
	m.runUnderLoad(planner, 3*time.Second, applyToAll(modelLoad{}))
	require.Same(t, plan, m.plan)
}

func TestPlanner_SpreadsForASaturatedSuccessorButNotForAFollower(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	preferredID := m.shards[1].leaderID
	follower := m.nodes[m.plan.Topology.Shards[1].NodeIds[4]]
	for range 5 {
		follower.load = follower.load.CloneVT()
		follower.load.ElapsedNs, follower.load.SaturationRate = follower.load.ElapsedNs+1e9, 1
		m.runRound(planner, 1)
	}
	require.Equal(t, 1, m.countLeaders())
	m.nodes[preferredID].isDown = true
	m.runUnderLoad(planner, 4*time.Second, applyToAll(saturatingLoad))
	require.False(t, m.plan.Topology.Shards[1].IsConcentrated)
}

func TestPlanner_ConcentratesOnlyALoadThatFitsOneNode(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		load          modelLoad
		expectedDelay time.Duration
	}{
		"low utilization":          {modelLoad{worker: 0.1, requestRate: 50_000}, minConcentrationDelay},
		"half the request rate":    {modelLoad{worker: 0.4, requestRate: 10_000}, minConcentrationDelay},
		"the same request rate":    {modelLoad{worker: 0.4, requestRate: 20_000}, never},
		"a lower rate, busy nodes": {modelLoad{worker: 0.9, requestRate: 1000}, never},
		"data beyond one cache":    {modelLoad{worker: 0.1, readers: 0.05, requestRate: 1000}, never},
		"a higher request rate":    {modelLoad{cores: 0.3, requestRate: 25_000}, never},
		"cheaper requests":         {modelLoad{worker: 0.2, requestRate: 50_000}, never},
		"refused requests":         {modelLoad{worker: 0.1, requestRate: 1000, refusedRate: 100}, never},
		"waiting requests":         {modelLoad{worker: 0.1, requestRate: 10, waitingCount: 100}, never},
		"few expensive requests":   {modelLoad{readers: 1, requestRate: 100, isSaturated: true}, never},
	} {
		m, planner := newSpreadModel(t)
		require.Equal(t, test.expectedDelay, m.measureConcentrationDelay(planner, test.load, never), name)
		require.Equal(t, test.expectedDelay == never, len(m.plan.SaturationRates) > 0, name)
	}
}

func TestPlanner_ConcentratesAgainAfterALeaderWasSlowedForAMoment(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	m.runUnderLoad(planner, time.Minute, applyToAll(modelLoad{worker: 0.6, requestRate: 50_000}))
	m.runUnderLoad(planner, time.Second, applyToAll(modelLoad{worker: 1, requestRate: 20_000, isSaturated: true}))
	require.Equal(t, 5, m.countLeaders())
	require.Equal(t, minConcentrationDelay, m.measureConcentrationDelay(planner, modelLoad{worker: 0.5, requestRate: 6000}, time.Hour))
}

func TestPlanner_ConcentratesUnderLoadOnceColdReadsHaveEnded(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	m.hasIdleMachines = true
	m.runUnderLoad(planner, time.Second, applyToAll(modelLoad{readers: 1, requestRate: 20_000, isSaturated: true}))
	load := modelLoad{worker: 0.15, readers: 0.1, requestRate: 7000}
	require.Equal(t, time.Minute, m.measureConcentrationDelay(planner, load, time.Minute), "the reads need more than one node")
	load.readers = 0.01
	require.Equal(t, minConcentrationDelay, m.measureConcentrationDelay(planner, load, time.Minute))
}

func TestPlanner_KeepsALoadedCopysetSpreadAfterAChangeOfController(t *testing.T) {
	m, _ := newSpreadModel(t)
	load := modelLoad{worker: 0.5, requestRate: 30_000}
	require.Equal(t, time.Minute, m.measureConcentrationDelay(New(m.plan, modelReplacementDelay), load, time.Minute))
}

func TestPlanner_DoublesTheConcentrationDelayAfterEachReversal(t *testing.T) {
	m, planner := newSpreadModel(t)
	for expected := minConcentrationDelay; expected <= 2*maxConcentrationDelay; expected *= 2 {
		require.Equal(t, min(expected, maxConcentrationDelay), m.measureConcentrationDelay(planner, modelLoad{}, time.Hour))
		m.runUnderLoad(planner, 2*time.Second, applyToAll(saturatingLoad))
	}
	m.measureConcentrationDelay(planner, modelLoad{}, time.Hour)
	m.runUnderLoad(planner, maxConcentrationDelay, applyToAll(modelLoad{}))
	m.runUnderLoad(planner, 2*time.Second, applyToAll(saturatingLoad))
	require.Equal(t, minConcentrationDelay, m.measureConcentrationDelay(planner, modelLoad{}, time.Hour))
}

func TestPlanner_SpreadsDuringMovesAndKeepsThatArrangement(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	m.holdsSnapshots = true
	m.editNodes(func(topology *nodev1.Topology) {
		m.appendNode(topology)
		topology.Nodes[4].State = nodev1.NodeDescriptor_STATE_DRAINING
	})
	m.runUnderLoad(planner, 2*time.Second, applyToAll(saturatingLoad))
	require.Equal(t, 4, m.countLeaders())
	m.holdsSnapshots = false
	m.runUnderLoad(planner, time.Minute, applyToAll(modelLoad{worker: 0.5, requestRate: 30_000}))
	require.Empty(t, m.findDifference())
	require.Equal(t, 5, m.countLeaders())
}

// runWithCalls keeps the shared machine at machineUtilization while all leaders are saturated.
func (m *model) runWithCalls(planner *Planner, duration time.Duration, machineUtilization float64, requestRate uint64) {
	m.hasIdleMachines = true
	for range duration / time.Second {
		for _, node := range m.nodes {
			node.load = node.load.CloneVT()
			node.load.MachineBusyNs += uint64(machineUtilization * 1e9)
		}
		m.runUnderLoad(planner, time.Second, applyToAll(modelLoad{worker: 0.9, requestRate: requestRate, callRate: requestRate / 2, isSaturated: true}))
	}
}

func TestPlanner_ConcentratesALoadOfCallsOnlyIfSpreadLeadersFillTheMachineAndServeLess(t *testing.T) {
	m, planner := newSpreadModel(t)
	m.runWithCalls(planner, time.Minute, 0.6, 15_000)
	m.runWithCalls(planner, time.Minute, 0.95, 30_000)
	require.Equal(t, 5, m.countLeaders())
	require.True(t, planner.copysets[0].concentratedAt.IsZero())
	m.runWithCalls(planner, 2*minConcentrationDelay, 0.95, 15_000)
	require.Equal(t, 1, m.countLeaders())
}

func TestPlanner_KeepsALoadOfCallsSpreadOnSeparateMachines(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	m.hasSeparateMachines = true
	m.runWithCalls(planner, time.Second, 0.7, 100_000)
	require.Equal(t, 5, m.countLeaders())
	m.runWithCalls(planner, maxConcentrationDelay+time.Minute, 0.95, 15_000)
	require.Equal(t, 5, m.countLeaders())
	require.True(t, planner.copysets[0].concentratedAt.IsZero())
}

func TestPlanner_SpreadsNoLoadOfCallsForASampleThatIncludesAnIdleTime(t *testing.T) {
	for machineUtilization, expectedCount := range map[float64]int{0.7: 1, 0.5: 5} {
		m, planner := newLoadedModel(t, 5)
		m.runWithCalls(planner, time.Second, machineUtilization/4, 100_000)
		require.Equal(t, 1, m.countLeaders())
		m.runWithCalls(planner, costlySampleCount*time.Second, machineUtilization, 100_000)
		require.Equal(t, expectedCount, m.countLeaders(), "machine utilization %v", machineUtilization)
	}
}
