package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
)

// With one replica per shard, a starting node connects to only some of the others.
func TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 12, 1
	// The stored time alone would reject only the larger step.
	for step, ttl := range map[time.Duration]time.Duration{clockStep: 12 * time.Hour, 14 * time.Minute: 13 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			runScenario(t, options, func(s *simulation, leader *simNode, others []*simNode) {
				s.stopWorkload()
				tokenKey := s.putToken(ttl)
				setClocks(step, s.nodes...)
				for _, running := range others {
					s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(running)...)
					leader.startProcess()
					require.Equal(s.t, "token", string(s.applyOnAny(newGet(tokenKey, linearizable), leader).Results[0].Value), "%s keeps running", running.host)
					s.startNodes()
					s.waitUntilHealthy()
				}
			})
		})
	}
}

func TestAcceptClock_IsFollowedByAnUnreachableNodeWithoutReplicas(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.shardCount, options.replicaCount = 9, 1, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		s.acceptClocks(time.Hour)
		spare := s.nodes[slices.IndexFunc(s.nodes, func(machine *simNode) bool { return len(machine.requireStatus().Replicas) == 0 })]
		spare.crashProcess(simdisk.ProcessCrash)
		spare.startProcess()
		time.Sleep(2 * transport.RequirementDuration)

		s.fabric.Partition(getHosts(spare), getHosts(s.getOtherNodes(spare)...))
		s.hideFromAdmin(spare)
		s.acceptClocks(0)
		s.fabric.Heal()
		time.Sleep(10 * time.Second)
		require.InDelta(s.t, time.Now().UnixMilli(), spare.requireStatus().ClusterTimeMs, clock.MaxDeviationMs)
	})
}
