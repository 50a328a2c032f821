package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTTL_IsNotShortenedByARecoveryAmongLaterClocks(t *testing.T) {
	for name, drains := range map[string]bool{"late majority is lost": false, "late majority was drained": true} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount = 6
			t.Parallel()
			runBubble(t, options, func(s *simulation) {
				s.startNodes()
				require.NoError(s.t, s.initializeCluster())
				s.waitUntilHealthy()
				s.createWorkload()
				voters := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return findReplica(machine.requireStatus(), testedShard) == nil })
				setClocks(8*time.Second, s.nodes...)
				setClocks(0, voters[:3]...)
				s.acceptWallClocks()
				time.Sleep(2 * time.Second)
				s.requireFullTTL(func() {
					lost := voters[:3]
					if time.Sleep(time.Second); drains {
						s.drainAndWait(voters[0])
						lost = voters[1:4]
					}
					s.loseMajority(lost...)
					// The monitor must forget a surviving leader after that has stepped down, because the metadata group's terms begin again.
					time.Sleep(5 * time.Second)
					s.monitor.allowRecovery()
					require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				})
			})
		})
	}
}

func TestTTL_IsNotShortenedByARecoveryWithAnUnstoredClockLead(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		lost := s.nodes[:3]
		setClocks(time.Second+90*time.Millisecond, s.nodes...)
		setClocks(time.Second, lost...)
		s.acceptWallClocks()
		time.Sleep(2 * time.Second)
		s.requireFullTTL(func() {
			time.Sleep(time.Second)
			s.loseMajority(lost...)
			time.Sleep(5 * time.Second)
			s.monitor.allowRecovery()
			require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		})
	})
}
