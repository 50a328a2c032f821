package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// isStoreCreation matches the first operation of a Join.
func isStoreCreation(operation simdisk.Operation) bool {
	return operation.Kind.IsMutation() && strings.HasPrefix(operation.Path, dataDirectory+"/discard")
}

// interruptInitialization cuts the power of machines when their Join begins, and leaves them down.
func (s *simulation) interruptInitialization(machines ...*simNode) {
	for _, machine := range machines {
		machine.interceptNth(1, isStoreCreation, func(simdisk.Operation) error {
			machine.crashProcess(simdisk.PowerLoss)
			return nil
		})
	}
	s.startNodes()
	require.Error(s.t, s.initializeCluster())
}

// The controller changes the topology while the nodes are down, so a repeated init refuses.
func TestInit_IsCompletedByControllerAfterAShardsMajorityWasDeclaredDead(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.replacementDelay = 6, 3, 2, 2*time.Second
	runBubble(t, options, func(s *simulation) {
		s.interruptInitialization(s.nodes[3], s.nodes[5])
		s.waitUntil(recoveryTimeout, "a dead node", func() error {
			topology, err := s.nodes[0].getService().GetTopology(s.ctx, &nodev1.Empty{})
			if err != nil || topology.Nodes[5].State != nodev1.NodeDescriptor_STATE_DEAD {
				return errors.Join(err, fmt.Errorf("the topology is %v", topology))
			}
			require.True(s.t, slices.ContainsFunc(topology.Shards[1:], func(placed *nodev1.Placement) bool {
				return slices.Contains(placed.NodeIds, 4) && slices.Contains(placed.NodeIds, 6)
			}), "no shard lacks a majority in %v", topology.Shards)
			return nil
		})
		s.startNodes()
		require.ErrorIs(s.t, s.initializeCluster(), cluster.ErrAlreadyInitialized)
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

// The disk could be a copy from before a Join whose store has voted since.
func TestInit_GivesANodeThatRestartedBeforeItsJoinNoVoteWithoutAComparison(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runBubble(t, options, func(s *simulation) {
		restarted := s.nodes[1]
		s.interruptInitialization(restarted, s.nodes[2])
		restarted.startProcess()
		restarted.requireStatus()
		ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
		defer cancel()
		s.waitUntil(rejoinLimit, restarted.host+" to join", func() error {
			topology, err := s.nodes[0].getService().GetTopology(ctx, &nodev1.Empty{})
			if err == nil {
				_, err = restarted.getService().Join(ctx, &nodev1.JoinRequest{Topology: topology, NodeId: restarted.id, Bootstrap: true})
			}
			return err
		})
		time.Sleep(10 * time.Second)
		require.NotEmpty(s.t, findReplica(restarted.requireStatus(), testedShard).WaitReason)

		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.startWorkload()
	})
}
