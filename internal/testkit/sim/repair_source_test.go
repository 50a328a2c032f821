package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The intact replica has not stored the commit of an idle shard's last entry, which the others have flushed and released.
func TestUnreadableState_IsRepairedFromASourceThatLacksTheCommitIndex(t *testing.T) {
	for name, damagedCount := range map[string]int{"four_damaged": 4, "two_damaged_and_two_down": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				const idleShard, busyShard = 2, 1
				records, intact := s.storeRecords(idleShard), s.nodes[0]
				s.stopWorkload()
				intact.heldShard.Store(idleShard)
				time.Sleep(500 * time.Millisecond)
				records = append(records, s.putRecord(idleShard, storedKeyCount))
				for index := range int(2 * s.options.replayBudget / storedValueSize) {
					s.putRecord(busyShard, index)
				}
				require.Less(s.t, findReplica(intact.requireStatus(), idleShard).FlushedIndex, findReplica(s.nodes[1].requireStatus(), idleShard).FlushedIndex)
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				for _, machine := range s.nodes[1:][:damagedCount] {
					machine.flipBitInStates(idleShard)
					machine.startProcess()
				}
				intact.startProcess()
				s.requireRecords(records)
				s.healAll()
				s.scrubUntilRepaired()
			})
		})
	}
}
