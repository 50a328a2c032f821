package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The only running replica gets a flipped bit that no request reads before the lost nodes return.
func TestRecover_KeepsALostStoreUntilItsShardsHaveReadEveryRecord(t *testing.T) {
	options := newDamageOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		records, survivor, lost := s.storeRecords(testedShard), s.nodes[0], s.nodes[1:]
		s.stopWorkload()
		s.scrubUntilRepaired()
		storeIDs := s.listStoreIDs()
		s.crashNodes(simdisk.ProcessCrash, lost...)
		s.monitor.allowRecovery(lost...)
		_, err := s.recoverWithOptions(newRecoveryOptions(lost...))
		require.NoError(s.t, err)
		survivor.stopProcess()
		flips := survivor.flipBitInValue(isTableFile, records[storedKeyCount/2].value)
		s.startNodes()
		s.requireStoresAreKept(lost...)
		require.Equal(s.t, storeIDs, s.listStoreIDs())

		survivor.stopProcess()
		for _, flip := range flips {
			require.NoError(s.t, survivor.getDisk().FlipBit(flip.path, flip.bitIndex))
		}
		survivor.startProcess()
		lost[0].waitUntilRebuilt(storeIDs[1])
		s.requireRecords(records)
	})
}

// Each replica has another unread flipped bit, so the one that stays needs a repair first.
func TestSetReplicaCount_RepairsTheRemainingReplicaBeforeItRemovesTheOthers(t *testing.T) {
	options := newDamageOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		records := s.storeRecords(testedShard)
		s.stopWorkload()
		for index, machine := range s.nodes {
			machine.restartWithFlippedBits(records[3*index+3])
		}
		s.setReplicaCount(1)
		time.Sleep(unmountedDuration)
		require.Len(s.t, s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[testedShard].NodeIds, 1)
		s.requireRecords(records)
		s.setReplicaCount(3)
	})
}

// Each running replica has another flipped bit, in a record that it reads from a memtable or from the block cache.
func TestSetReplicaCount_FindsDamageThatOnlyARestartReads(t *testing.T) {
	for name, damageRecords := range map[string]func(*simulation) []storedRecord{
		"log": func(s *simulation) []storedRecord {
			records := s.storeLogRecords(slices.Repeat([]uint32{testedShard}, len(s.nodes)))
			for index, machine := range s.nodes {
				machine.flipBitInValue(isLogFile, records[index].value)
			}
			s.setReplicaCount(1)
			time.Sleep(unmountedDuration)
			require.Len(s.t, s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[testedShard].NodeIds, 3, "before a flush")
			for _, machine := range s.nodes {
				machine.heldShard.Store(noShard)
			}
			return records
		},
		"table": func(s *simulation) (records []storedRecord) {
			for index := range s.nodes {
				records = append(records, s.putRecord(testedShard, index))
			}
			for index := range 4 * int(s.options.replayBudget) / storedValueSize {
				s.putRecord(testedShard%uint32(s.options.shardCount)+1, index%2)
			}
			s.waitUntilFlushed(testedShard)
			time.Sleep(unmountedDuration)
			s.scrubUntilRepaired()
			for index, machine := range s.nodes {
				machine.flipBitInValue(isTableFile, records[index].value)
			}
			s.setReplicaCount(1)
			return records
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newDamageOptions().keepMarkers()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				records := damageRecords(s)
				time.Sleep(unmountedDuration)
				require.Len(s.t, s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[testedShard].NodeIds, 1)
				for _, machine := range s.nodes {
					machine.restartWithFlippedBits()
				}
				s.requireRecords(records)
				s.setReplicaCount(3)
			})
		})
	}
}
