package sim

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// rebuildNodesInTurn replaces the disks of groupSize nodes at a time.
func (s *simulation) rebuildNodesInTurn(machines []*simNode, groupSize int) {
	for group := range slices.Chunk(machines, groupSize) {
		var storeIDs []uint64
		for _, machine := range group {
			storeIDs = append(storeIDs, machine.requireStatus().Node.StoreId)
			s.swapDisks(createEmptyDisks(machine))
		}
		for index, machine := range group {
			machine.waitUntilRebuilt(storeIDs[index])
		}
	}
}

func TestFeed_KeepsItsCursorWhileAllReplicasAreRebuilt(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			options := newFeedOptions()
			options.nodeCount, options.replicaCount, options.shardCount = nodeCount, nodeCount, 2
			runIdleCluster(t, options, func(s *simulation) {
				s.createWorkload()
				replica, startTime := s.readFirstCursor(), time.Now()
				s.writeLargeValues(s.getKey(testedShard, "large"))
				stopTransfers := s.startTransfers()
				s.rebuildNodesInTurn(s.nodes, nodeCount/2)
				stopTransfers()
				// The new replicas would truncate entries that they do not retain.
				s.writeLargeValues(s.getKey(testedShard, "large"))
				s.crashNodes(simdisk.PowerLoss, s.nodes...)
				for _, machine := range s.nodes {
					machine.startProcess()
				}
				require.Less(s.t, time.Since(startTime), 5*time.Minute)
				require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
				require.Greater(s.t, replica.ChangeCount, 2*largeWriteCount)
				require.NoError(s.t, replica.CheckBalances())
			})
		})
	}
}

// The required behavior is that the cursor also outlasts the last rebuild.
func TestExpectedFailure_CursorOutlastsRebuildsIfANodeLosesPowerWhileItCopiesRetainedEntries(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount, options.snapshotRate = 3, 1, 256<<10
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		replica := s.readFirstCursor()
		firstCursor := replica.Cursor
		s.writeLargeValues(s.getKey(testedShard, "large"))
		s.rebuildNodesInTurn(s.nodes[:1], 1)
		storeID := s.nodes[1].requireStatus().Node.StoreId
		s.swapDisks(createEmptyDisks(s.nodes[1]))
		s.waitUntil(recoveryTimeout, "a partial copy", func() error {
			if size := s.nodes[1].requireStatus().Counters["snapshot_received_bytes"]; size < 2<<20 {
				return fmt.Errorf("the node has received %d bytes", size)
			}
			return nil
		})
		s.crashNodes(simdisk.PowerLoss, s.nodes[1])
		s.nodes[1].startProcess()
		s.nodes[1].waitUntilRebuilt(storeID)
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		require.Equal(s.t, largeWriteCount, replica.ChangeCount)
		s.rebuildNodesInTurn(s.nodes[2:], 1)
		replica.Cursor = firstCursor
		require.ErrorIs(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}), client.ErrCursorExpired)
	})
}

func TestArchive_HasNoGapIfAllReplicasAreRebuiltWhileItIsStopped(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 2
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		for index := range 2 {
			run := s.startArchive(directory, backup.ArchiveOptions{})
			run.waitForPoint(recoveryTimeout)
			if run.stop(); index == 0 {
				s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
				s.rebuildNodesInTurn(s.nodes, 1)
			}
		}
		spans, err := backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
		require.Len(s.t, spans, 1, "a gap begins a second span")
	})
}

func TestPurge_KeepsItsBoundForCopiedLog(t *testing.T) {
	const interval = 100 * time.Second
	options := newFeedOptions()
	options.nodeCount, options.shardCount, options.purgeInterval = 3, 2, interval
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		// The tested erasure has to wait for the round of this one.
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: s.getKey(3-testedShard, "other")}))
		time.Sleep(interval / 10)
		replica, key, value := s.readFirstCursor(), s.getKey(testedShard, "customer"), rand.Text()
		s.applyRequest(newPut(key, value))
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))
		erasureTime := time.Now()
		time.Sleep(interval + interval/4)
		// The last node copies from a copy.
		s.rebuildNodesInTurn(s.nodes, 1)
		require.NotEmpty(s.t, s.findValue(value))
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		require.Less(s.t, time.Since(erasureTime), 2*interval)
		time.Sleep(time.Until(erasureTime.Add(2*interval + copyTime)))
		require.Empty(s.t, s.findValue(value))
	})
}
