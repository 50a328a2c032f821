package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// fillShard writes count values of 512 KiB to one shard.
func fillShard(t *testing.T, node *clustertest.SimulatedNode, count int) (shardID uint32) {
	for index := range count {
		_, err := node.Client.Put(t.Context(), fmt.Sprintf("{large}/%03d", index), bytes.Repeat([]byte{1}, 512<<10))
		require.NoError(t, err)
	}
	return keyspace.GetShard(keyspace.GetSlot([]byte("large")), uint32(len(node.Admin.GetTopology().Shards)-1))
}

// A checksum needs a send slot, as the snapshot for a repair does.
func TestReadShard_LeavesASendSlotOfTheNodeFree(t *testing.T) {
	const streamCount = 6
	synctest.Test(t, func(t *testing.T) {
		node := clustertest.StartSimulatedNode(t, 1)
		shardID := fillShard(t, node, 32)
		var streams sync.WaitGroup
		defer streams.Wait()
		for range streamCount {
			streams.Go(func() {
				assert.NoError(t, clustertest.ReadRecords(t.Context(), node.Admin, shardID, func(keyspace.Kind, []byte, keyspace.Record) error {
					time.Sleep(time.Second)
					return nil
				}))
			})
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Equal(t, cluster.VerdictConsistent, node.Admin.VerifyShard(ctx, shardID).Verdict)
	})
}
