package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/transport"
)

func TestMeasureWorkspace_LeavesAnExcludedNodeRoomForItsLargestShard(t *testing.T) {
	var monitor spaceMonitor
	stats, shardSize, callCount := engine.Stats{TableBytes: 100 << 30}, int64(4<<30), 0
	getShardSize := func() int64 {
		callCount++
		return shardSize
	}
	sample := spaceSample{freeBytes: 60 << 30, baseBytes: 1 << 30}
	for sample.buildReport(0).flags&transport.FlagOutOfSpace == 0 {
		const flushSize = 64 << 20
		sample.freeBytes, shardSize = sample.freeBytes-flushSize, shardSize+flushSize/8
		stats.TableBytes, stats.FlushBytes = stats.TableBytes+flushSize, stats.FlushBytes+flushSize
		sample.workspace, _ = monitor.measureWorkspace(sample.freeBytes-sample.baseBytes, stats, getShardSize)
		if sample.freeBytes == 55<<30 {
			require.Equal(t, 1, callCount, "a node with space measures its shards once")
		}
	}
	require.Greater(t, sample.freeBytes, shardSize)
}
