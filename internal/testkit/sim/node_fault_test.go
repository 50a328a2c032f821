package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// faultLimit exceeds the time in which a node finds any of its faults.
const faultLimit = 20 * time.Second

// waitForFault requires that every signal of health reports the fault.
func (n *simNode) waitForFault(expected string) {
	s := n.simulation
	s.t.Helper()
	s.waitUntil(faultLimit, "a fault of "+n.host, func() error {
		status, err := n.getStatus()
		if err == nil && (status.Ready || !strings.Contains(status.Problem, expected)) {
			err = fmt.Errorf("ready is %v, and the problem is %q", status.Ready, status.Problem)
		}
		return err
	})
	require.False(s.t, s.requireClusterStatus().Healthy)
}

func (s *simulation) waitUntilLeadsNothing(machine *simNode) {
	s.t.Helper()
	s.waitUntil(faultLimit, "the leaderships of "+machine.host, func() error {
		if len(s.countLeaderships(machine)) > 0 {
			return errors.New("the node still leads")
		}
		return nil
	})
}

// refuseNewConnections keeps the open ones, as an expired certificate does.
func (s *simulation) refuseNewConnections(machines ...*simNode) (stop func()) {
	for _, machine := range machines {
		s.fabric.ResolveName(getHosts(s.nodes...), machine.host, "absent")
	}
	return func() {
		for _, machine := range machines {
			s.fabric.ResolveName(getHosts(s.nodes...), machine.host, machine.host)
		}
	}
}

func TestLeader_ThatTakesNoNewConnectionYieldsUntilItDoes(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		stop := s.refuseNewConnections(leader)
		leader.waitForFault("client address")
		s.waitUntilLeadsNothing(leader)
		for _, follower := range followers {
			require.Empty(s.t, follower.requireStatus().Problem)
		}
		stop()
		require.Equal(s.t, leader, s.waitUntilBalanced().leaders[testedShard])
		s.waitUntilHealthy()
	})
}

func TestLeader_ThatReceivesNoRequestsYieldsWithinFiveSeconds(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *simNode){
		"client port is closed": func(s *simulation, leader *simNode) { s.refuseNewConnections(leader) },
		"large packets are lost": func(s *simulation, leader *simNode) {
			s.fabric.SetHostFaults(leader.host, simnet.HostFaults{MaxInboundSize: 9000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				for range 100 {
					s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
					time.Sleep(20 * time.Millisecond)
				}
				injectFault(s, leader)
				time.Sleep(5 * time.Second)
				require.Contains(s.t, leader.requireStatus().Problem, "client address")
				require.Empty(s.t, s.countLeaderships(leader))
				for _, follower := range followers {
					require.Empty(s.t, follower.requireStatus().Problem)
				}
				s.fabric.SetHostFaults(leader.host, simnet.HostFaults{})
				s.fabric.ResolveName(getHosts(s.nodes...), leader.host, leader.host)
				s.waitUntilHealthy()
			})
		})
	}
}

func TestLeaders_StayWhenEveryNodeHasAFault(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		stop := s.refuseNewConnections(s.nodes...)
		for _, machine := range s.nodes {
			machine.waitForFault("client address")
		}
		time.Sleep(time.Second)
		transferCount, electionCount := s.sumCounter("leadership_transfers"), s.sumCounter("elections")
		time.Sleep(10 * time.Second)
		s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
		require.Equal(s.t, transferCount, s.sumCounter("leadership_transfers"))
		require.Equal(s.t, electionCount, s.sumCounter("elections"))

		stop()
		require.Equal(s.t, leader, s.waitUntilBalanced().leaders[testedShard])
	})
}

func TestLeader_WhoseTableReadsHangYields(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		key := s.getKey(testedShard, "cold")
		s.applyRequest(newPut(key, "value"))
		for index := range 100 {
			s.applyRequest(newPut(s.getKey(testedShard, fmt.Sprint("filler", index)), strings.Repeat("x", 4<<10)))
		}
		// The restart empties the caches.
		leader.crashProcess(simdisk.ProcessCrash)
		leader.startProcess()
		require.Equal(s.t, leader, s.waitUntilBalanced().leaders[testedShard])
		endTime := time.Now().Add(faultLimit)
		leader.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRead && isTableFile(operation.Path) && isCalledFrom("fetchRecords") && canBlock(operation) {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
		leader.sendRequest(newGet(key, linearizable), time.Second)
		leader.waitForFault("table read")
		s.waitUntilLeadsNothing(leader)
		require.Equal(s.t, "value", s.readValue(key))
		require.True(s.t, time.Now().Before(endTime))
		time.Sleep(time.Until(endTime))
	})
}

func TestLeader_WhoseLargePacketsAreLostYields(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		s.fabric.SetHostFaults(leader.host, simnet.HostFaults{MaxWriteSize: 300, LimitedPort: peerPort})
		startTime := time.Now()
		for index := 0; time.Since(startTime) < time.Minute; index++ {
			response := s.sendThroughClient(newPut(s.getKey(testedShard, fmt.Sprint(index)), strings.Repeat("x", 400)), 10*time.Second)
			require.Equal(s.t, onelogv1.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response.Error)
			time.Sleep(100 * time.Millisecond)
		}
		require.Contains(s.t, leader.requireStatus().SlowReason, "MTU")
		require.Empty(s.t, s.countLeaderships(leader))
	})
}

func TestNode_WithoutPeerConnectionsIsNotHealthy(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		s.fabric.Partition(getHosts(followers[0]), getHosts(leader))
		time.Sleep(time.Second)
		require.False(s.t, s.requireClusterStatus().Healthy)
		s.fabric.Partition(getHosts(followers[0]), getHosts(followers[1:]...))
		followers[0].waitForFault("leader")
		s.fabric.Heal()
		s.waitUntilHealthy()
		require.True(s.t, followers[0].waitUntilReady().Ready)
	})
}

func TestNode_HasNoFaultWhenItsOnlyPeerTakesNoNewConnection(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		followers[1].crashProcess(simdisk.ProcessCrash)
		stop := s.refuseNewConnections(leader)
		defer stop()
		leader.waitForFault("client address")
		time.Sleep(faultLimit)
		require.Empty(s.t, followers[0].requireStatus().Problem)
	})
}

func TestNode_LeadsWhenBothOfItsPeersTakeNoNewConnection(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		stop := s.refuseNewConnections(leader, followers[1])
		defer stop()
		leader.waitForFault("client address")
		followers[1].waitForFault("client address")
		time.Sleep(faultLimit)
		require.Empty(s.t, followers[0].requireStatus().Problem)
		s.waitUntilLeadsNothing(leader)
	})
}

func TestNode_ThatCannotForwardIsUnreadyAlthoughAPeerReachesIt(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		entry := followers[0]
		resolvePeers := func(getDestination func(peer *simNode) string) {
			for _, peer := range s.getOtherNodes(entry) {
				s.fabric.ResolveName(getHosts(entry), peer.host, getDestination(peer))
			}
		}
		stop := s.refuseNewConnections(followers[1])
		followers[1].waitForFault("client address")
		resolvePeers(func(*simNode) string { return "absent" })
		entry.waitForFault("cannot forward")
		time.Sleep(faultLimit)
		require.False(s.t, entry.requireStatus().Ready)
		resolvePeers(func(peer *simNode) string { return peer.host })
		stop()
		s.waitUntilHealthy()
	})
}

func TestNode_EndsItsAddressFaultWithoutAPeerThatAnswers(t *testing.T) {
	for name, silencePeer := range map[string]func(*simulation, *simNode){
		"peer takes no new connection": func(s *simulation, peer *simNode) { s.refuseNewConnections(peer) },
		"peer is down":                 func(_ *simulation, peer *simNode) { peer.crashProcess(simdisk.ProcessCrash) },
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
				stop := s.refuseNewConnections(leader)
				leader.waitForFault("client address")
				followers[1].crashProcess(simdisk.ProcessCrash)
				silencePeer(s, followers[0])
				stop()
				time.Sleep(faultLimit)
				require.NotContains(s.t, leader.requireStatus().Problem, "client address")
				s.fabric.ResolveName(getHosts(s.nodes...), followers[0].host, followers[0].host)
			})
		})
	}
}
