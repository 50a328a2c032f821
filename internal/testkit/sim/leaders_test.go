package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// simCores is a machine's CPU, which is idle or saturated.
type simCores struct {
	mutex    sync.Mutex
	busyTime time.Duration
	// saturatedSince is zero while the cores are idle.
	saturatedSince time.Time
}

func (c *simCores) getBusyTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.saturatedSince.IsZero() {
		c.busyTime, c.saturatedSince = c.busyTime+time.Since(c.saturatedSince), time.Now()
	}
	return c.busyTime
}

func (c *simCores) setSaturated(isSaturated bool) {
	c.getBusyTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.saturatedSince = (time.Time{}); isSaturated {
		c.saturatedSince = time.Now()
	}
}

func (s *simulation) setSaturated(isSaturated bool) {
	s.logEvent("all cores are saturated: %t", isSaturated)
	for _, machine := range s.nodes {
		machine.cores.setSaturated(isSaturated)
	}
}

// waitUntilArranged waits until every data shard has the arrangement and its preferred leader.
func (s *simulation) waitUntilArranged(isConcentrated bool) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, fmt.Sprint("is_concentrated to be ", isConcentrated), func() error {
		healthy, err := s.surveyHealthyNodes(s.nodes)
		for shard := 1; err == nil && shard <= s.options.shardCount; shard++ {
			if placed := healthy.topology.Shards[shard]; placed.IsConcentrated != isConcentrated {
				err = fmt.Errorf("shard %d has placement %v", shard, placed)
			}
		}
		return err
	})
	s.waitUntilBalanced()
}

// startLoadSchedule precedes the faults. Of each 12 seeds, 8 leave the leaders concentrated, one
// spreads them during the faults, two keep them spread, and one concentrates them during the faults.
func (s *simulation) startLoadSchedule() (stop func()) {
	random := rand.New(rand.NewPCG(s.options.seed, 1))
	switch s.options.seed % 12 {
	case 9:
		return runInBackground(s.ctx, func(ctx context.Context) {
			if clock.Sleep(ctx, drawDuration(random, faultDuration/2)) == nil {
				s.setSaturated(true)
			}
		})
	case 10, 11:
		s.setSaturated(true)
		s.waitUntilArranged(false)
	case 0:
		s.setSaturated(true)
		s.waitUntilArranged(false)
		s.setSaturated(false)
		time.Sleep(drawDuration(random, 6*time.Second))
	}
	return func() {}
}

// countLeaderships returns the number of data shards that each of machines leads, if that is not 0.
func (s *simulation) countLeaderships(machines ...*simNode) map[*simNode]int {
	counts := map[*simNode]int{}
	for _, machine := range machines {
		for _, replica := range machine.requireStatus().Replicas {
			if replica.IsLeader && replica.ShardId > 0 {
				counts[machine]++
			}
		}
	}
	return counts
}

// requireOneLeader returns the one of machines that leads all data shards, after the transfers that follow a fault.
func (s *simulation) requireOneLeader(machines ...*simNode) *simNode {
	s.t.Helper()
	time.Sleep(5 * time.Second)
	for leader, count := range s.countLeaderships(machines...) {
		require.Equal(s.t, s.options.shardCount, count, "shards that %s leads", leader.host)
		return leader
	}
	require.FailNow(s.t, "no data shard has a leader")
	return nil
}

// findSuccessor returns the node that leads while preferred is absent, and restores preferred.
func (s *simulation) findSuccessor(preferred *simNode) *simNode {
	s.isolateNodes(preferred)
	successor := s.requireOneLeader(s.getOtherNodes(preferred)...)
	s.healNetwork()
	s.waitUntilBalanced()
	return successor
}

func newLeaderOptions() options {
	options := newOptions()
	options.shardCount = 20
	return options
}

func TestConcentratedCopyset_MovesAllShardsToOneSuccessor(t *testing.T) {
	for name, inject := range map[string]func(s *simulation, leader, successor *simNode){
		"crash":       func(_ *simulation, leader, _ *simNode) { leader.crashProcess(simdisk.PowerLoss) },
		"stop":        func(_ *simulation, leader, _ *simNode) { leader.stopProcess() },
		"stalled log": func(_ *simulation, leader, _ *simNode) { leader.stallDisk(8*time.Second, isLogFile) },
		"lagging successor": func(s *simulation, leader, successor *simNode) {
			s.fabric.Block(getHosts(leader), getHosts(successor))
			s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
			leader.crashProcess(simdisk.ProcessCrash)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newLeaderOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				successor := s.findSuccessor(leader)
				require.Equal(s.t, s.options.shardCount, s.countLeaderships(leader)[leader])
				inject(s, leader, successor)
				require.Equal(s.t, successor.host, s.requireOneLeader(followers...).host)
			})
		})
	}
}

func TestSaturatedCopyset_IsSpreadAndConcentratedAgainDespiteCrashes(t *testing.T) {
	runScenario(t, newLeaderOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		restartMetadataLeader := func() {
			machine := s.waitUntilBalanced().leaders[0]
			machine.crashProcess(simdisk.PowerLoss)
			time.Sleep(time.Second)
			machine.startProcess()
		}
		s.setSaturated(true)
		restartMetadataLeader()
		s.waitUntilArranged(false)
		for _, machine := range s.nodes {
			require.Equal(s.t, 4, s.countLeaderships(machine)[machine], "shards that %s leads", machine.host)
		}

		leader.crashProcess(simdisk.ProcessCrash)
		time.Sleep(5 * time.Second)
		for successor, count := range s.countLeaderships(followers...) {
			require.Less(s.t, count, 8, "shards that %s leads", successor.host)
		}
		leader.startProcess()

		s.setSaturated(false)
		restartMetadataLeader()
		s.waitUntilArranged(true)
		s.requireOneLeader(s.nodes...)
	})
}

func TestSaturatedCopyset_DividesTheShardsOfANodeThatCannotLead(t *testing.T) {
	options := newLeaderOptions()
	options.shardCount = 60
	runIdleCluster(t, options, func(s *simulation) {
		leader := s.requireOneLeader(s.nodes...)
		others := slices.DeleteFunc(s.getOtherNodes(leader), func(machine *simNode) bool { return machine == s.waitUntilBalanced().leaders[0] })
		others[0].crashProcess(simdisk.ProcessCrash)
		s.setSaturated(true)
		time.Sleep(10 * time.Second)
		for machine, count := range s.countLeaderships(s.getOtherNodes(others[0])...) {
			require.Less(s.t, count, 20, "shards that %s leads", machine.host)
		}
		others[0].startProcess()
	})
}

// The delays cover the phases of the controller's idle poll.
func TestSaturatedCopyset_IsSpreadAsSoonAsItsLeaderDetectsThat(t *testing.T) {
	for delay := range 3 {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runIdleCluster(t, newLeaderOptions(), func(s *simulation) {
				leader := s.requireOneLeader(s.nodes...)
				time.Sleep(time.Duration(delay) * time.Second)
				s.setSaturated(true)
				for leader.requireStatus().Load.SaturationRate == 0 {
					time.Sleep(20 * time.Millisecond)
				}
				time.Sleep(500 * time.Millisecond)
				for _, machine := range s.nodes {
					require.Equal(s.t, 4, s.countLeaderships(machine)[machine], "shards that %s leads", machine.host)
				}
			})
		})
	}
}

func TestSaturatedCopyset_LeavesAHotShardAloneOnItsNode(t *testing.T) {
	runScenario(t, newLeaderOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		var stops []func() []*probe
		for range 30 {
			// A probe's key has its start time.
			time.Sleep(time.Millisecond)
			stops = append(stops, s.startProbes(testedShard))
		}
		s.setSaturated(true)
		s.waitUntil(recoveryTimeout, "a node that leads only the hot shard", func() error {
			leaders := s.waitUntilBalanced().leaders[1:]
			if slices.Contains(leaders[1:], leaders[0]) {
				return fmt.Errorf("the data shards have the leaders %v", getHosts(leaders...))
			}
			return nil
		})
		for _, stop := range stops {
			stop()
		}
	})
}
