package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// inspectTables reads a copy of the node's disk.
func (n *simNode) inspectTables() *engine.Report {
	report, err := engine.Inspect(n.getDisk().Clone().Mount(), dataDirectory+"/tables")
	require.NoError(n.simulation.t, err)
	return report
}

// No checksum reads the table of a shard that has never had a record.
func TestScrub_RepairsATableWithOnlyAnAppliedState(t *testing.T) {
	options := newDamageOptions().keepMarkers()
	options.nodeCount, options.replicaCount, options.scrubInterval = 3, 3, 5*time.Second
	runIdleCluster(t, options, func(s *simulation) {
		machine := s.nodes[0]
		machine.flipBitInStates(testedShard)
		require.NotEmpty(s.t, machine.inspectTables().Problems)
		s.waitUntil(recoveryTimeout, "intact tables", func() error {
			if problems := machine.inspectTables().Problems; len(problems) > 0 {
				return fmt.Errorf("the problems are %v", problems)
			}
			return nil
		})
	})
}

// verifyFiles makes the check that precedes an erasure of testedShard's other replicas.
func (n *simNode) verifyFiles() error {
	s := n.simulation
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	var started *nodev1.Checksum
	s.waitUntil(recoveryTimeout, "the start of a checksum", func() (err error) {
		for _, machine := range s.nodes[:2] {
			if started, err = machine.getService().StartChecksum(ctx, &nodev1.ShardRequest{ShardId: testedShard}); err == nil {
				break
			}
		}
		return err
	})
	_, err := n.getService().GetChecksum(ctx, &nodev1.GetChecksumRequest{ShardId: testedShard, Index: started.Index, VerifiesFiles: true})
	return err
}

// The first applied states of two shards share each table. The damaged one lacks testedShard.
func TestFileVerification_FailsForADamagedSharedTableAndKeepsTheStore(t *testing.T) {
	options := newDamageOptions().keepMarkers()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 5
	options.engineTuning.MaxCreatedTableCount = 3
	runIdleCluster(t, options, func(s *simulation) {
		machine, storeID := s.nodes[0], s.nodes[0].requireStatus().Node.StoreId
		require.NoError(s.t, machine.verifyFiles())
		tables := machine.inspectTables().Tables
		table := tables[len(tables)/2]
		require.Less(s.t, table.FirstSlot, table.LastSlot)
		require.NoError(s.t, machine.getDisk().FlipBit(dataDirectory+"/tables/"+table.File, 8*20))

		require.ErrorContains(s.t, machine.verifyFiles(), table.File)
		time.Sleep(10 * time.Second)
		status := machine.requireStatus()
		require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, status.State)
		require.Equal(s.t, storeID, status.Node.StoreId)
	})
}
