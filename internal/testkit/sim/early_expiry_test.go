package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// requireFullTTL puts a token, calls afterPut, and requires that the token expires, but not before its TTL.
// A TTL starts at the latest clock, so only clocks that diverge in afterPut test the other mechanisms.
func (s *simulation) requireFullTTL(afterPut func()) {
	s.t.Helper()
	// The TTL outlasts the time for which a node keeps the clock of a failed peer.
	const ttl = 40 * time.Second
	startTime := time.Now()
	key := s.putToken(ttl)
	afterPut()
	for s.readValue(key) != "" {
		require.Less(s.t, time.Since(startTime), ttl+20*time.Second)
		time.Sleep(max(ttl-10*time.Second-time.Since(startTime), 20*time.Millisecond))
	}
	require.GreaterOrEqual(s.t, time.Since(startTime), ttl)
}

func TestTTL_IsNotShortenedByTheDelayOfThePeerNetwork(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		setDelay := func(delay time.Duration) {
			for _, machine := range s.nodes {
				s.fabric.SetHostFaults(machine.host, simnet.HostFaults{Delay: delay})
			}
		}
		for step := range 5 {
			setDelay(time.Duration(step) * 50 * time.Millisecond)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(5 * time.Second)
		s.requireFullTTL(func() { setDelay(0) })
	})
}

func TestTTL_LastsLongerByTheLeadOfTheLatestClock(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		s.setSteadyClocks(8*time.Second, s.nodes[0])
		time.Sleep(time.Second)
		s.requireTTLWithMargin(8 * time.Second)
	})
}

func TestTTL_IsNotShortenedWhenTheMedianOfTheClocksChanges(t *testing.T) {
	const offset = 8 * time.Second
	for name, fault := range map[string]func(s *simulation){
		"two right clocks fail": func(s *simulation) { s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...) },
		"the third restarts too": func(s *simulation) {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[2:]...)
			s.nodes[2].startProcess()
		},
		"the third restarts between them": func(s *simulation) {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[2:4]...)
			s.nodes[2].startProcess()
			s.nodes[2].waitUntilReady()
			s.nodes[4].crashProcess(simdisk.ProcessCrash)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions().keepMarkers(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				s.requireFullTTL(func() {
					// The step stands in for 8,000 s of slew.
					setClocks(offset, s.nodes[:2]...)
					s.acceptWallClocks()
					time.Sleep(time.Second)
					fault(s)
				})
			})
		})
	}
}

func TestTTL_IsNotShortenedAfterRestartsWithLateWallClocks(t *testing.T) {
	runScenario(t, newOptions().keepMarkers(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		for _, machine := range s.nodes[:3] {
			machine.crashProcess(simdisk.ProcessCrash)
			setClocks(-8*time.Second, machine)
			machine.startProcess()
			s.waitUntilHealthy()
			setClocks(0, machine)
		}
		s.requireFullTTL(func() {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[1:3]...)
			s.startNodes()
		})
	})
}

// No other node measures the clock of a shard's only replica.
func TestTTL_IsNotShortenedWhenAllReplicasRestartAmongLaterClocks(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 1
	runScenario(t, options, func(s *simulation, leader *simNode, others []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		setClocks(8*time.Second, others...)
		s.acceptWallClocks()
		time.Sleep(2 * transport.RequirementDuration)
		s.requireFullTTL(func() {
			leader.crashProcess(simdisk.ProcessCrash)
			leader.startProcess()
		})
	})
}

func TestTTL_IsNotShortenedByTheWallClockOfAStartingNode(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		key := s.putToken(7 * time.Second)
		setClocks(8*time.Second, followers[:2]...)
		s.acceptWallClocks()
		setClocks(8*time.Second, s.nodes...)
		time.Sleep(time.Second)
		for _, machine := range followers[2:] {
			machine.crashProcess(simdisk.ProcessCrash)
			// The node sends its wall clock for as long as it waits for this peer.
			s.fabric.Partition(getHosts(machine), getHosts(followers[0]))
			machine.startProcess()
			for range 100 {
				require.Equal(s.t, "token", s.readValue(key))
				time.Sleep(10 * time.Millisecond)
			}
			s.fabric.Heal()
		}
	})
}

func TestTTL_IsNotShortenedWhenAMajorityRebootsAmongLaterClocks(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		s.requireFullTTL(func() {
			setClocks(8*time.Second, s.nodes[:2]...)
			s.acceptWallClocks()
			time.Sleep(2 * time.Second)
			s.crashNodes(simdisk.PowerLoss, s.nodes[2:]...)
			// No clock is left with the earlier time.
			setClocks(8*time.Second, s.nodes...)
			s.startNodes()
		})
	})
}

func TestTTL_IsNotShortenedByAnAbortedStartAfterAReboot(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		s.requireFullTTL(func() {
			setClocks(8*time.Second, s.nodes[:2]...)
			s.acceptWallClocks()
			time.Sleep(2 * time.Second)
			s.crashNodes(simdisk.PowerLoss, s.nodes[2:]...)
			setClocks(8*time.Second, s.nodes...)
			for range 2 {
				s.startNodes()
				// This is less than the interval at which a running node stores its leads.
				time.Sleep(400 * time.Millisecond)
				s.crashNodes(simdisk.PowerLoss, s.nodes[2:]...)
			}
			s.startNodes()
		})
	})
}

func TestReboots_SetClusterTimeNoEarlierThanTheEarliestClock(t *testing.T) {
	for _, wallOffset := range []time.Duration{8 * time.Second, time.Hour, -time.Hour} {
		t.Run(wallOffset.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				setClocks(8*time.Second, s.nodes[3:]...)
				s.acceptWallClocks()
				setClocks(wallOffset, s.nodes...)
				time.Sleep(2 * time.Second)
				for _, indexes := range [][]int{{3, 0}, {4, 1}, {3, 2}, {4, 0}} {
					s.crashNodes(simdisk.PowerLoss, s.nodes[indexes[0]], s.nodes[indexes[1]])
					for _, index := range indexes {
						s.nodes[index].startProcess()
						s.nodes[index].waitUntilReady()
						time.Sleep(2 * time.Second)
					}
				}
				require.InDelta(s.t, time.Now().UnixMilli(), s.nodes[0].requireStatus().ClusterTimeMs, 500)
			})
		})
	}
}

// The nodes of two copysets do not measure each other's clocks.
func TestTTL_IsNotShortenedWhenACopysetStartsAmongLaterClocks(t *testing.T) {
	for name, fault := range map[string]struct {
		mode       simdisk.CrashMode
		wallOffset time.Duration
	}{"reboot": {simdisk.PowerLoss, 0}, "restart with later wall clocks": {simdisk.ProcessCrash, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 6, 3
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(2 * transport.RequirementDuration)
				listHosts := func(shards ...uint32) []*simNode {
					return slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool {
						return !slices.ContainsFunc(machine.requireStatus().Replicas, func(replica *nodev1.ReplicaStatus) bool { return slices.Contains(shards, replica.ShardId) })
					})
				}
				copyset, peers := listHosts(testedShard), listHosts(testedShard, keyspace.MetadataShard)
				require.Less(s.t, len(peers), len(s.nodes))
				setClocks(8*time.Second, s.nodes...)
				setClocks(0, peers...)
				s.acceptWallClocks()
				time.Sleep(2 * time.Second)
				s.requireFullTTL(func() {
					s.crashNodes(fault.mode, peers...)
					setClocks(fault.wallOffset, peers...)
					for _, machine := range copyset {
						machine.startProcess()
					}
					time.Sleep(5 * time.Second)
					s.startNodes()
				})
			})
		})
	}
}

func TestReboot_KeepsAStepThatAMinorityHasMissed(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...)
		setClocks(8*time.Second, s.nodes...)
		s.acceptWallClocks()
		s.startNodes()
		s.waitUntilHealthy()
		time.Sleep(2 * time.Second)
		s.nodes[0].crashProcess(simdisk.PowerLoss)
		s.startNodes()
		s.waitUntilHealthy()
		require.InDelta(s.t, time.Now().Add(8*time.Second).UnixMilli(), s.nodes[0].requireStatus().ClusterTimeMs, 500)
	})
}

func TestRollingRestart_SpreadsNoLateClock(t *testing.T) {
	for name, mode := range map[string]simdisk.CrashMode{"restart": simdisk.ProcessCrash, "reboot": simdisk.PowerLoss} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				setClocks(-8*time.Second, s.nodes[4])
				s.acceptWallClocks()
				time.Sleep(2 * time.Second)
				for _, machine := range s.nodes {
					machine.crashProcess(mode)
					machine.startProcess()
					s.waitUntilHealthy()
				}
				require.InDelta(s.t, time.Now().UnixMilli(), s.nodes[0].requireStatus().ClusterTimeMs, 500)
			})
		})
	}
}

func TestTTL_IsNotShortenedByAChangeOfVoters(t *testing.T) {
	for name, replaceVoter := range map[string]func(*simulation, *simNode){
		"drain": (*simulation).drainAndWait,
		"lost disk": func(s *simulation, machine *simNode) {
			storeID := machine.requireStatus().Node.StoreId
			s.monitor.allowDamage(machine)
			machine.loseDisk()
			setClocks(8*time.Second, machine)
			machine.startProcess()
			machine.waitUntilRebuilt(storeID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount = 6
			t.Parallel()
			// The workload's long TTLs would keep the delay.
			runBubble(t, options, func(s *simulation) {
				s.startNodes()
				require.NoError(s.t, s.initializeCluster())
				s.waitUntilHealthy()
				s.createWorkload()
				leader := s.waitUntilBalanced().leaders[testedShard]
				voters := slices.DeleteFunc(s.getOtherNodes(leader), func(machine *simNode) bool {
					return !slices.ContainsFunc(machine.requireStatus().Replicas, func(replica *nodev1.ReplicaStatus) bool { return replica.ShardId == testedShard })
				})
				s.requireFullTTL(func() {
					setClocks(8*time.Second, s.nodes...)
					setClocks(0, voters[:3]...)
					s.acceptWallClocks()
					time.Sleep(2 * time.Second)
					replaceVoter(s, voters[0])
					// The next leader must know the delay too.
					leader.crashProcess(simdisk.ProcessCrash)
					leader.startProcess()
				})
				// The delay has ended with that TTL. Equal clocks leave no other margin.
				s.acceptClocks(8 * time.Second)
				time.Sleep(time.Second)
				s.requireExactTTL()
			})
		})
	}
}
