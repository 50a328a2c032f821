package sim

import (
	"testing"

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
