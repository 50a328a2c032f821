package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
)

// runReductionScenario passes the three nodes, of four, that keep testedShard at a replica count of 3.
// The scenario damages one record on those three, so only the fourth replica can repair it.
func runReductionScenario(t *testing.T, scenario func(s *simulation, kept []*simNode) []storedRecord) {
	options := newDamageOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 4, 4
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		topology := s.waitUntilBalanced().topology.CloneVT()
		topology.ReplicaCount = 3
		keptIDs := placement.Rebalance(topology)[testedShard].NodeIds
		kept := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return !slices.Contains(keptIDs, machine.id) })
		records := scenario(s, kept)
		time.Sleep(unmountedDuration)
		require.ElementsMatch(s.t, keptIDs, s.getPublishedNodes(testedShard))
		// No running replica may repair another one from its cache.
		for _, machine := range kept {
			machine.stopProcess()
		}
		startProcesses(kept...)
		s.requireRecords(records)
		s.setReplicaCount(4)
	})
}

func (s *simulation) getPublishedNodes(shard uint32) []uint32 {
	return s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[shard].NodeIds
}

// No request has read the flipped bits.
func TestSetReplicaCount_RepairsARemainingReplicaBeforeItRemovesTheOthers(t *testing.T) {
	runReductionScenario(t, func(s *simulation, kept []*simNode) []storedRecord {
		records := s.storeRecords(testedShard)
		s.stopWorkload()
		for _, machine := range kept {
			machine.restartWithFlippedBits(records[storedKeyCount/2])
		}
		s.setReplicaCount(3)
		return records
	})
}

// The running replicas read the damaged record from a memtable or from the block cache.
func TestSetReplicaCount_FindsDamageThatOnlyARestartReads(t *testing.T) {
	for name, scenario := range map[string]func(*simulation, []*simNode) []storedRecord{
		"log": func(s *simulation, kept []*simNode) []storedRecord {
			s.stopWorkload()
			records := s.storeLogRecords(slices.Repeat([]uint32{testedShard}, len(s.nodes)))
			for _, machine := range kept {
				machine.flipBitInValue(isLogFile, records[0].value)
			}
			s.setReplicaCount(3)
			time.Sleep(unmountedDuration)
			require.Len(s.t, s.getPublishedNodes(testedShard), 4, "before a flush")
			for _, machine := range s.nodes {
				machine.heldShard.Store(noShard)
			}
			return records
		},
		"table": func(s *simulation, kept []*simNode) []storedRecord {
			s.stopWorkload()
			records := []storedRecord{s.putRecord(testedShard, 0)}
			for index := range 4 * int(s.options.replayBudget) / storedValueSize {
				s.putRecord(testedShard%uint32(s.options.shardCount)+1, index%2)
			}
			s.waitUntilFlushed(testedShard)
			time.Sleep(unmountedDuration)
			s.scrubUntilRepaired()
			for _, machine := range kept {
				machine.flipBitInValue(isTableFile, records[0].value)
			}
			s.setReplicaCount(3)
			return records
		},
	} {
		t.Run(name, func(t *testing.T) { runReductionScenario(t, scenario) })
	}
}
