package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func newHotTransactions(count int, state shard.HotState, timeoutMs uint32) (tasks []*shard.Task) {
	for range count {
		task := &shard.Task{HotState: state, TimeoutMs: timeoutMs}
		task.Transaction = new(txn.Transaction)
		tasks = append(tasks, task)
	}
	return tasks
}

func TestHotQueue_DelaysOnlyHotTransactionsAndKeepsTheirOrder(t *testing.T) {
	var queue hotQueue
	hot := newHotTransactions(100, shard.HotWithCredits, 0)
	others := append(newHotTransactions(100, shard.NotHot, 0), &shard.Task{HotState: shard.HotWithCredits})
	started := queue.selectTasks(slices.Concat(hot, others), 0, false, nil)
	require.True(t, slices.Equal(slices.Concat(others, hot[:12]), started))
	require.True(t, slices.Equal(hot[12:24], queue.selectTasks(nil, 60_000, false, nil)))
	require.True(t, slices.Equal(hot[24:], queue.selectTasks(nil, 60_000, true, nil)), "in the last cycle")
}

func TestHotQueue_StartsLargerBatchesWithoutCreditsOrFromALongQueue(t *testing.T) {
	require.Len(t, new(hotQueue).selectTasks(newHotTransactions(100, shard.HotWithoutCredits, 0), 0, false, nil), 64)
	require.Len(t, new(hotQueue).selectTasks(newHotTransactions(6400, shard.HotWithCredits, 0), 0, false, nil), 200)
}

func TestHotQueue_RefusesOnlyWhatItHasKeptForHalfOfItsTimeout(t *testing.T) {
	var queue hotQueue
	refusedCount := 0
	reply := func(_ *shard.Task, response *onelogv1.Response) {
		require.Equal(t, request.NotApplied, response.Outcome)
		require.Equal(t, request.ReasonShardBacklog, response.Error.Reason)
		refusedCount++
	}
	queue.selectTasks(newHotTransactions(100, shard.HotWithCredits, 500), 0, false, reply)
	require.Len(t, queue.selectTasks(nil, 250, false, reply), 12)
	require.Zero(t, refusedCount)

	// These have waited as long, but in the inbox.
	arrived := newHotTransactions(5, shard.HotWithCredits, 500)
	require.True(t, slices.Equal(arrived, queue.selectTasks(slices.Clone(arrived), 251, false, reply)))
	require.Equal(t, 76, refusedCount)
}
