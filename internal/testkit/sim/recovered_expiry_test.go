package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// loseMajorityWithClocks gives the machines that replace lost ones a survivor's clock, so that no node keeps the lost time.
func (s *simulation) loseMajorityWithClocks(lost ...*simNode) {
	s.loseMajority(lost...)
	survivors := s.getOtherNodes(lost...)
	setClocks(time.Duration(survivors[len(survivors)-1].clockOffset.Load()), lost...)
}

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
				s.requireFullTTL(func() {
					setClocks(8*time.Second, s.nodes...)
					setClocks(0, voters[:3]...)
					s.acceptWallClocks()
					time.Sleep(2 * time.Second)
					lost := voters[:3]
					if time.Sleep(time.Second); drains {
						s.drainAndWait(voters[0])
						lost = voters[1:4]
					}
					s.loseMajorityWithClocks(lost...)
					time.Sleep(5 * time.Second)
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
			s.loseMajorityWithClocks(lost...)
			time.Sleep(5 * time.Second)
			require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		})
	})
}

func TestTTL_IsNotShortenedByARecoveryWithoutAMeasurementOfTheLostClocks(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		lost, survivors := s.nodes[:3], s.nodes[3:]
		s.requireFullTTL(func() {
			setClocks(8*time.Second, survivors...)
			s.acceptWallClocks()
			time.Sleep(2 * time.Second)
			time.Sleep(time.Second)
			s.loseMajorityWithClocks(lost...)
			for _, machine := range survivors {
				machine.crashProcess(simdisk.ProcessCrash)
				removePath("/clock-leads")(s.t, machine, "")
				machine.startProcess()
				time.Sleep(3 * time.Second)
			}
			require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		})
	})
}

// The delay sets the time of the new voters before the logged time. If their clocks are late too, it causes a rewind.
func TestRecover_RevivesNoRecordAndDelaysExpiriesOnlyUntilTheEarlierTTLsEnd(t *testing.T) {
	for name, lostLead := range map[string]time.Duration{"equal clocks": 0, "lost clocks are ahead": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The workload's long TTLs would keep the delay in effect.
			runBubble(t, newOptions(), func(s *simulation) {
				s.startNodes()
				require.NoError(s.t, s.initializeCluster())
				s.waitUntilHealthy()
				s.createWorkload()
				lost := s.nodes[:3]
				setClocks(lostLead, lost...)
				s.acceptWallClocks()
				time.Sleep(2 * time.Second)
				var requireReplay func()
				s.requireFullTTL(func() {
					expiredKey := s.putToken(time.Second)
					time.Sleep(2 * time.Second)
					require.Empty(s.t, s.readValue(expiredKey))
					requireReplay = s.applyPayment()
					time.Sleep(time.Second)
					s.loseMajorityWithClocks(lost...)
					time.Sleep(5 * time.Second)
					require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
					require.Empty(s.t, s.readValue(expiredKey))
					s.startNodes()
					for range 20 {
						require.Empty(s.t, s.readValue(expiredKey))
						time.Sleep(time.Second)
					}
				})
				s.waitUntilHealthy()
				time.Sleep(time.Second)
				requireReplay()
				s.requireExactTTL()
			})
		})
	}
}

func TestRecover_RevivesNoRecordWhoseExpiryTheSurvivorsHaveMissed(t *testing.T) {
	for name, lostLead := range map[string]time.Duration{"equal clocks": 0, "lost clocks are ahead": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBubble(t, newOptions(), func(s *simulation) {
				s.startNodes()
				require.NoError(s.t, s.initializeCluster())
				s.waitUntilHealthy()
				s.createWorkload()
				lost, survivors := s.nodes[:3], s.nodes[3:]
				setClocks(lostLead, lost...)
				s.acceptWallClocks()
				time.Sleep(2 * time.Second)
				key := s.putToken(6 * time.Second)
				time.Sleep(time.Second)
				for _, machine := range survivors {
					machine.crashProcess(simdisk.ProcessCrash)
				}
				time.Sleep(6 * time.Second)
				require.Empty(s.t, s.readValue(key))
				s.loseMajorityWithClocks(lost...)
				for _, machine := range survivors {
					machine.startProcess()
				}
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				require.Empty(s.t, s.readValue(key))
			})
		})
	}
}
