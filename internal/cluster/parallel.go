package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/retry"
)

// ProgressFunc receives the number of finished shards.
type ProgressFunc = func(doneCount, totalCount int)

// ForEachShard calls task for each shard, with at most perNodeLimit calls at a
// time for any of the nodes that getNodeIDs returns. It stops at the first
// error. onProgress may be nil.
func ForEachShard(ctx context.Context, shardIDs []uint32, getNodeIDs func(shardID uint32) []uint32, perNodeLimit int,
	onProgress ProgressFunc, task func(ctx context.Context, shardID uint32) error,
) error {
	group, groupCtx := errgroup.WithContext(ctx)
	finished := make(chan []uint32, len(shardIDs))
	taskCounts := make(map[uint32]int)
	pending := slices.Clone(shardIDs)
	for doneCount := 1; doneCount <= len(shardIDs) && groupCtx.Err() == nil; doneCount++ {
		pending = slices.DeleteFunc(pending, func(shardID uint32) bool {
			nodeIDs := getNodeIDs(shardID)
			if slices.ContainsFunc(nodeIDs, func(nodeID uint32) bool { return taskCounts[nodeID] >= perNodeLimit }) {
				return false
			}
			for _, nodeID := range nodeIDs {
				taskCounts[nodeID]++
			}
			group.Go(func() error {
				err := task(groupCtx, shardID)
				if err == nil {
					finished <- nodeIDs
				}
				return err
			})
			return true
		})
		select {
		case <-groupCtx.Done():
		case nodeIDs := <-finished:
			for _, nodeID := range nodeIDs {
				taskCounts[nodeID]--
			}
			if onProgress != nil {
				onProgress(doneCount, len(shardIDs))
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// RunAll runs task concurrently for 0 to count-1, and joins the errors.
// The result is permanent if one of them is.
func RunAll(count int, task func(index int) error) error {
	failures := make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { failures[index] = task(index) })
	}
	group.Wait()
	if slices.ContainsFunc(failures, retry.IsPermanent) {
		return retry.MarkPermanent(errors.Join(failures...))
	}
	return errors.Join(failures...)
}
