package sim

import (
	"sync"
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

// Stale reads find the damage without a new entry, and no replica can be repaired.
func TestDamagedState_OfAnIdleShardIsWrittenAgainBeforeARestart(t *testing.T) {
	options := newDamageOptions()
	options.engineTuning.Level0Depth = 1000
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		const idleShard = unloadedShard
		s.stopWorkload()
		s.flushIdleShards()
		intact := s.putRecord(idleShard, 0)
		s.flushIdleShards()
		// The first and the last block of a new table are cached.
		lost := s.putAdjacentRecords("lost", 1)[1]
		s.flushIdleShards()
		var reads sync.WaitGroup
		var flip flippedBit
		for _, machine := range s.nodes {
			flip = machine.flipBitInValue(isTableFile, lost.value)[0]
			require.NoError(s.t, machine.getDisk().FlipBit(flip.path, 8*20))
		}
		for _, machine := range s.nodes {
			reads.Go(func() { machine.sendRequest(newGet(lost.key, stale), time.Second) })
		}
		reads.Wait()
		time.Sleep(5 * time.Second)
		for _, machine := range s.nodes {
			require.NotEmpty(s.t, findReplica(machine.requireStatus(), idleShard).Damage)
		}
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		s.requireRecords([]storedRecord{intact})

		for _, bitIndex := range []int64{flip.bitIndex, 8 * 20} {
			require.NoError(s.t, s.nodes[len(s.nodes)-1].getDisk().FlipBit(flip.path, bitIndex))
		}
		s.scrubUntilRepaired()
	})
}
