package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Each transfer holds its replica's flushes, so futile ones on all replicas would throttle the shard.
func TestRepair_RepeatsNoTransferThatEndsAtABlockWhichAllReplicasLack(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		records := s.storeRecords(testedShard)
		s.stopWorkload()
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		var flips []flippedBit
		for _, machine := range s.nodes {
			flips = machine.flipBitInValue(isTableFile, records[len(records)-1].value)
		}
		s.startNodes()
		s.scrubTestedShard()
		sumReceivedBytes := func() (size uint64) {
			for _, machine := range s.nodes {
				machine.waitUntilDamaged()
				size += machine.requireStatus().Counters["snapshot_received_bytes"]
			}
			return size
		}
		time.Sleep(20 * time.Second)
		size := sumReceivedBytes()
		time.Sleep(20 * time.Second)
		require.Less(s.t, sumReceivedBytes()-size, uint64(storedValueSize))

		for _, flip := range flips {
			require.NoError(s.t, s.nodes[len(s.nodes)-1].getDisk().FlipBit(flip.path, flip.bitIndex))
		}
		s.scrubUntilRepaired()
		s.requireRecords(records)
	})
}

func TestRepair_ReadsAnEntryThatItsSourceHasAppendedSinceItsStart(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		record := s.putRecord(testedShard, 0)
		time.Sleep(100 * time.Millisecond)
		status := leader.requireStatus()
		replica := findReplica(status, testedShard)
		stream, err := leader.getService().ReadLogTail(s.ctx, &nodev1.ReplicaRequest{
			ClusterId: status.ClusterId, ShardId: testedShard, ReplicaId: replica.ReplicaId, Index: replica.LastIndex - 1, Repair: &nodev1.Repair{},
		})
		require.NoError(s.t, err)
		batch, err := stream.Recv()
		require.NoError(s.t, err)
		entries, err := snapshot.DecodeEntries(batch, replica.LastIndex)
		require.NoError(s.t, err)
		require.Contains(s.t, string(entries[0].Data), record.value)
	})
}
