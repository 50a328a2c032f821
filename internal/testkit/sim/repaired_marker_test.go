package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The second process stores the rebuild of a witness, so no absence names its boot. The old directory
// then returns with an unreadable state, and its repair installs the present membership.
func TestRepairedReplica_GivesNoVoteWithTheMarkerOfAnEarlierMachine(t *testing.T) {
	// In about one schedule of seven, the shard elects no leader even with that vote.
	for delay := time.Duration(0); delay < time.Second; delay += 270 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) { runRepairOnEarlierMachine(t, delay) })
	}
}

func runRepairOnEarlierMachine(t *testing.T, delay time.Duration) {
	options := newDamageOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		time.Sleep(delay)
		s.storeRecords(testedShard)
		s.stopWorkload()
		candidates := s.getOtherNodes(leader, s.waitUntilBalanced().leaders[keyspace.MetadataShard])
		key, moved, rebuilt, unaware := s.getKey(testedShard, "key"), candidates[0], candidates[1], candidates[2]
		returnToFirstMachine := s.runOnSecondMachine(moved, unaware)
		s.fabric.Partition(getHosts(moved), getHosts(unaware, rebuilt))
		moved.startProcess()
		time.Sleep(5 * time.Second)
		s.rebuildNode(rebuilt)
		s.crashNodes(simdisk.ProcessCrash, unaware, rebuilt)
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(unaware, rebuilt)...)
		s.fabric.Heal()

		returnToFirstMachine()
		moved.flipBitInStates(testedShard)
		startProcesses(unaware, rebuilt)
		// The second start finds the repaired tables.
		for _, repairCount := range []uint64{1, 0} {
			moved.startProcess()
			time.Sleep(5 * time.Second)
			require.Equal(s.t, repairCount, moved.requireStatus().Counters[repairCounter])
			s.requireRefusal(key, unaware, rebuilt)
			moved.crashProcess(simdisk.ProcessCrash)
		}
		s.startNodes()
		require.Equal(s.t, "1", s.readValue(key))
	})
}

func TestRepairedReplica_ThatSkipsNoMembershipCompletesABareMajority(t *testing.T) {
	for name, test := range map[string]struct{ hasRebuild, missesWrite bool }{
		"first_membership_and_shorter_log": {false, true},
		"later_membership_and_whole_log":   {true, false},
		"later_membership_and_shorter_log": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			options := newDamageOptions()
			options.shardCount = 1
			runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
				records, damaged := s.storeRecords(testedShard), followers[0]
				if s.stopWorkload(); test.hasRebuild {
					s.rebuildNode(followers[1])
					s.waitUntilBalanced()
				}
				if test.missesWrite {
					damaged.crashProcess(simdisk.ProcessCrash)
					records = append(records, s.putRecord(testedShard, storedKeyCount))
					time.Sleep(time.Second)
				}
				s.crashNodes(simdisk.ProcessCrash, damaged, followers[2], followers[3])
				damaged.flipBitInStates(testedShard)
				damaged.startProcess()
				s.requireRecords(records)
				damaged.requireCounterAtLeast(repairCounter, 1)
			})
		})
	}
}

func TestRepairedReplica_WithAnAbsenceCompletesABareMajority(t *testing.T) {
	for name, hasEarlierRebuild := range map[string]bool{"first_membership": false, "later_membership": true} {
		t.Run(name, func(t *testing.T) {
			options := newDamageOptions()
			options.shardCount = 1
			runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
				records, damaged := s.storeRecords(testedShard), followers[0]
				if s.stopWorkload(); hasEarlierRebuild {
					s.rebuildNode(followers[2])
					s.waitUntilBalanced()
				}
				damaged.crashProcess(simdisk.ProcessCrash)
				s.rebuildNode(followers[1])
				records = append(records, s.putRecord(testedShard, storedKeyCount))
				time.Sleep(time.Second)
				s.crashNodes(simdisk.ProcessCrash, followers[2], followers[3])
				damaged.flipBitInStates(testedShard)
				damaged.startProcess()
				s.requireRecords(records)
				damaged.requireCounterAtLeast(repairCounter, 1)
			})
		})
	}
}

func TestRepairedReplica_BehindTruncatedLogsCompletesABareMajority(t *testing.T) {
	for name, missesRebuild := range map[string]bool{"missed_writes": false, "missed_rebuild": true} {
		t.Run(name, func(t *testing.T) {
			options := newDamageOptions()
			options.shardCount = 1
			runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
				records, damaged := s.storeRecords(testedShard), followers[0]
				s.stopWorkload()
				s.rebuildNode(followers[2])
				s.waitUntilBalanced()
				s.putRecord(testedShard, storedKeyCount)
				time.Sleep(time.Second)
				damaged.crashProcess(simdisk.ProcessCrash)
				if s.writeLogBytes(3*options.retentionBudget, s.getOtherNodes(damaged)...); missesRebuild {
					s.rebuildNode(followers[1])
				}
				s.crashNodes(simdisk.ProcessCrash, followers[2], followers[3])
				damaged.flipBitInStates(testedShard)
				damaged.startProcess()
				s.requireRecords(records)
				damaged.requireCounterAtLeast(repairCounter, 1)
			})
		})
	}
}
