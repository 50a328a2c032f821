package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// unloadedShard gets no entries from the writes to testedShard that flush it.
const unloadedShard = 2

func (s *simulation) flushIdleShards() {
	for index := range int(2 * s.options.replayBudget / storedValueSize) {
		s.putRecord(testedShard, index)
	}
}

// flushUnloadedShard writes no more than the flush of unloadedShard on machines needs.
func (s *simulation) flushUnloadedShard(machines []*simNode) {
	lastIndex := findReplica(s.waitUntilBalanced().leaders[unloadedShard].requireStatus(), unloadedShard).LastIndex
	for _, machine := range machines {
		for index := 0; findReplica(machine.requireStatus(), unloadedShard).FlushedIndex < lastIndex; index++ {
			require.Less(s.t, index, 1000)
			s.putRecord(testedShard, index)
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// putAdjacentRecords writes three records at once, so the second is in neither the first nor the last block of a table.
func (s *simulation) putAdjacentRecords(name string, firstValueIndex int) (records []storedRecord) {
	transaction := &onelogv1.Request{Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, name, firstValueIndex)}}
	for index := range 3 {
		record := storedRecord{fmt.Appendf(nil, "{%s}/%d", s.getKey(unloadedShard, name), index), newRandomValue(unloadedShard, firstValueIndex+index)}
		records, transaction.Operations = append(records, record), append(transaction.Operations, newPut(record.key, record.value).Operations...)
	}
	s.applyRequest(transaction)
	return records
}

// Every loaded replica lacks two records. The tables of the others have an outdated version of one of them.
func TestUnloadedReplicas_AreSourcesOfARepair(t *testing.T) {
	for name, loadedCount := range map[string]int{"loaded_minority": 1, "loaded_majority": 3} {
		t.Run(name, func(t *testing.T) {
			options := newDamageOptions()
			options.engineTuning.Level0Depth = 1000
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				loaded, unloaded := s.nodes[:loadedCount], s.nodes[loadedCount:]
				s.flushIdleShards()
				old := s.putAdjacentRecords("old", 0)
				s.flushIdleShards()
				s.putAdjacentRecords("replaced", 10)
				s.flushIdleShards()
				for _, machine := range unloaded {
					machine.heldShard.Store(unloadedShard)
				}
				replaced := s.putAdjacentRecords("replaced", 20)
				// This append stores the commit index of the previous one.
				last := s.putRecord(unloadedShard, 30)
				// More writes than these flushes need would truncate the entries that the unloaded replicas lack.
				s.flushUnloadedShard(loaded)
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				for _, machine := range loaded {
					machine.flipBitInValue(isTableFile, old[1].value)
					machine.flipBitInValue(isTableFile, replaced[1].value)
				}
				for _, machine := range unloaded {
					machine.flipBitInStates(unloadedShard)
				}
				s.healAll()
				s.scrubUntilRepaired()
				s.requireRecords(append(append(old, replaced...), last))
			})
		})
	}
}

// The loaded replica lacks a compacted record, whose gap covers all indexes. The others lack the block with their state, which spans
// that record's key. No table has a readable copy of another record of the last flush, so only the logs have that.
func TestUnloadedReplicas_ReplaceTheDamagedBlocksOfTheirLastFlushFromTheLog(t *testing.T) {
	options := newDamageOptions()
	options.engineTuning.Level0Depth = 2
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		old := s.putAdjacentRecords("old", 0)
		newRecord := func(index int) storedRecord {
			return storedRecord{fmt.Appendf(nil, "{%s}/%d", s.getKey(unloadedShard, "old"), index), newRandomValue(unloadedShard, index)}
		}
		previous, recent := newRecord(3), []storedRecord{newRecord(4), newRecord(5), newRecord(6)}
		for range 4 {
			s.applyRequest(newPut(previous.key, previous.value))
			s.flushIdleShards()
		}
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.options.engineTuning.Level0Depth = 1000
		s.healAll()
		s.applyRequest(newPut(previous.key, previous.value))
		s.flushIdleShards()
		transaction := &onelogv1.Request{}
		for _, record := range recent {
			transaction.Operations = append(transaction.Operations, newPut(record.key, record.value).Operations...)
		}
		s.applyRequest(transaction)
		s.flushUnloadedShard(s.nodes)
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.nodes[0].flipBitInValue(isTableFile, old[1].value)
		for index, machine := range s.nodes {
			machine.flipBitInValue(isTableFile, recent[1].value)
			if index > 0 {
				machine.flipBitInValue(isTableFile, recent[0].value)
			}
		}
		s.healAll()
		s.scrubUntilRepaired()
		s.requireRecords(slices.Concat(old, recent, []storedRecord{previous}))
	})
}

func TestLogRecords_OfOneShardThatDifferOnAllNodesAreCopiedFromEachOther(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		s.waitUntilBalanced()
		records := s.storeLogRecords([]uint32{unloadedShard, unloadedShard, unloadedShard, unloadedShard, unloadedShard})
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for index, machine := range s.nodes {
			machine.flipBitInValue(isLogFile, records[index].value)
		}
		s.healAll()
		s.requireRecords(records)
		s.scrubUntilRepaired()
	})
}

// Without a leader, the loaded replica that has the only copy of a record never reaches the index of the other one.
func TestLaggingReplica_IsASourceOfARepairWithoutALeader(t *testing.T) {
	options := newDamageOptions()
	options.engineTuning.Level0Depth = 1000
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		current, lagging := s.nodes[0], s.nodes[1]
		s.flushIdleShards()
		first := s.putAdjacentRecords("first", 0)
		s.flushIdleShards()
		second := s.putAdjacentRecords("second", 10)
		s.flushIdleShards()
		lagging.crashProcess(simdisk.ProcessCrash)
		later := []storedRecord{s.putRecord(unloadedShard, 20), s.putRecord(unloadedShard, 21)}
		time.Sleep(100 * time.Millisecond)
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		current.flipBitInValue(isTableFile, first[1].value)
		lagging.flipBitInValue(isTableFile, second[1].value)
		// The repair of this replica makes the first one find its damage.
		s.nodes[2].flipBitInStates(unloadedShard)
		s.nodes[2].flipBitInValue(isTableFile, first[1].value)
		s.nodes[2].flipBitInValue(isTableFile, second[1].value)
		for _, machine := range s.nodes[:3] {
			machine.startProcess()
		}
		s.requireRecords(slices.Concat(first, second, later))
		s.healAll()
		s.scrubUntilRepaired()
	})
}
