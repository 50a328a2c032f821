package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxChecksumCount bounds the views that wait to be checksummed. A replica
	// skips a request beyond it, and reports that.
	maxChecksumCount = 64
	// checksumSlotCount of them are read at a time.
	checksumSlotCount = 4
	// defaultChecksumRate, in bytes per second, is apart from the snapshot rate, so that a scrub never slows a repair.
	defaultChecksumRate = 256 << 20
)

// checksumPosition includes the replica, because a recovery replaces it with one whose log reuses the indexes.
type checksumPosition struct{ replicaID, index uint64 }

type checksumResult struct {
	position checksumPosition
	done     chan struct{}
	checksum *nodev1.Checksum
	err      error

	// ctx ends when the result is no longer the latest and has no waiter, so
	// that abandoned checksums do not use up the rate.
	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount int
}

// checksumRegistry holds each shard's latest checksum.
type checksumRegistry struct {
	slots *semaphore.Weighted
	rate  *rate.Limiter

	mutex        sync.Mutex
	latest       map[uint32]*checksumResult
	runningCount int
}

func (c *checksumRegistry) initialize(bytesPerSecond int64) {
	c.slots, c.rate = semaphore.NewWeighted(checksumSlotCount), snapshot.NewLimiter(bytesPerSecond)
}

// beginChecksum returns nil if too many checksums are running.
func (c *checksumRegistry) beginChecksum(ctx context.Context, shard uint32, position checksumPosition) *checksumResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.runningCount == maxChecksumCount {
		return nil
	}
	if c.latest == nil {
		c.latest = map[uint32]*checksumResult{}
	}
	if previous := c.latest[shard]; previous != nil && previous.waiterCount == 0 {
		previous.cancel()
	}
	result := &checksumResult{position: position, done: make(chan struct{})}
	result.ctx, result.cancel = context.WithCancel(ctx)
	c.runningCount++
	c.latest[shard] = result
	return result
}

func (c *checksumRegistry) endChecksum(result *checksumResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
	result.cancel()
	close(result.done)
}

// addWaiter returns the shard's latest result if it is at position, or else nil.
func (c *checksumRegistry) addWaiter(shard uint32, position checksumPosition) *checksumResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := c.latest[shard]
	if result == nil || result.position != position {
		return nil
	}
	result.waiterCount++
	return result
}

func (c *checksumRegistry) removeWaiter(shard uint32, result *checksumResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result.waiterCount--; result.waiterCount == 0 && c.latest[shard] != result {
		result.cancel()
	}
}

func (w *worker) ComputeChecksum(r *shard.Shard) {
	s := w.store
	result := s.checksums.beginChecksum(s.ctx, r.GetShard(), checksumPosition{r.GetID(), r.GetAppliedIndex()})
	if result == nil {
		return
	}
	source, err := s.transfers.CaptureApplied(r)
	if result.err = err; err != nil {
		s.checksums.endChecksum(result)
		return
	}
	compute := func() {
		defer s.checksums.endChecksum(result)
		defer source.View.Close()
		// The wait for a slot and the rate limit must not keep the obsolete tables of other shards.
		if result.err = source.View.Detach(); result.err != nil {
			return
		}
		source.View.TolerateSharedDamage()
		if result.err = s.checksums.slots.Acquire(result.ctx, 1); result.err == nil {
			defer s.checksums.slots.Release(1)
			result.checksum, err = snapshot.ComputeChecksum(result.ctx, source.State, source.View, s.checksums.rate)
			result.err = s.checkReadError(err)
		}
	}
	if !s.startJob(compute) {
		// The context has ended, so this only releases the view.
		compute()
	}
}

// waitForChecksum returns the local replica's checksum at an index.
func (s *store) waitForChecksum(ctx context.Context, shard uint32, index uint64) (*nodev1.Checksum, error) {
	deadline := time.Now().Add(progressTimeout)
	for {
		applied, err := callReplica(ctx, s, shard, func(hosted *hostedReplica) (checksumPosition, error) {
			return checksumPosition{hosted.GetID(), hosted.GetAppliedIndex()}, nil
		})
		if err != nil {
			return nil, err
		}
		if result := s.checksums.addWaiter(shard, checksumPosition{applied.replicaID, index}); result != nil {
			defer s.checksums.removeWaiter(shard, result)
			select {
			case <-result.done:
				return result.checksum, result.err
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
		if applied.index >= index || time.Now().After(deadline) {
			return nil, fmt.Errorf("%w: shard %d is at index %d and has no checksum at index %d", consensus.ErrRefused, shard, applied.index, index)
		}
		time.Sleep(consensus.TickInterval / 2)
	}
}

// verifyFiles reads from the device what a restart needs to reach an applied index, for which a checksum uses
// the memtables and the caches. Damage starts a flush or a repair, so a later call can succeed.
func (s *store) verifyFiles(ctx context.Context, shard uint32, index uint64) error {
	for nextIndex := uint64(0); nextIndex <= index; {
		flushedIndex, err := callReplica(ctx, s, shard, func(hosted *hostedReplica) (uint64, error) { return hosted.flush.flushedIndex, nil })
		if err != nil {
			return err
		}
		if nextIndex = max(nextIndex, flushedIndex+1); nextIndex <= index {
			entries, err := s.log.ReadUncachedEntries(shard, nextIndex, index+1, loadBytes)
			if errors.Is(err, logstore.ErrUnavailable) {
				// The remaining entries have yet to be written.
				break
			} else if err != nil {
				return s.checkAppliedEntryError(shard, err)
			}
			nextIndex += uint64(len(entries))
		}
	}
	if err := s.verifySharedTables(ctx); err != nil {
		return err
	}
	if err := s.verifyTables(ctx, shard); err != nil {
		return err
	}
	return s.engine.CheckIntact(shard)
}

func (s *store) limitChecksumRate(ctx context.Context) func(size int) error {
	return func(size int) error { return snapshot.WaitForBytes(ctx, s.checksums.rate, size) }
}

// verifyTables reads a shard's own tables from the device, and starts a repair if one is damaged.
func (s *store) verifyTables(ctx context.Context, shard uint32) error {
	return s.engine.VerifyTables(keyspace.GetSpan(shard, s.shardCount), s.limitChecksumRate(ctx))
}

// verifySharedTables reads those of all shards, because damage to one costs every replica of the store.
// The store keeps running: its memberships can lag behind a removal that makes a shard depend on it.
func (s *store) verifySharedTables(ctx context.Context) error {
	err := s.engine.VerifySharedTables(s.limitChecksumRate(ctx))
	if errors.Is(err, disk.ErrCorrupt) {
		s.logger.Error("a table of several shards is damaged; if that lasts, restore the replica count, and then start this node with an empty data directory", "error", err)
	}
	return err
}
