// Package repair replaces the tables of a damaged replica with its peers' records, and serves the repairs of peers.
//
// A repair needs no leader, no controller and no membership change. It streams the records from an intact replica,
// or else from each damaged one in turn, and merges pages where the damage of all overlaps. See
// journal/damaged-replicas.md.
//
// Invariants:
//   - The replica keeps its ID, its log and its votes, so a repair revokes no acknowledgement and no vote.
//   - Each source is at or after the replica's flushed index, and has the replica among its members. It is therefore
//     of the same history.
//   - Records of index i are installed only if the replica has all later changes that it has acknowledged: a running
//     one in its memtables, with i applied and durably committed, and one that is not loaded in its log.
//   - The tables change in one step, after every key is decided. Until then a damaged table stays in place, so
//     a read fails rather than returns an older version.
//   - The marker of a current disk is cleared before tables that may skip a membership are installed.
//   - A store repairs one replica at a time, because that holds the replica's flushes.
package repair

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// The delay after a failed repair doubles between these bounds.
	minRepairDelay, maxRepairDelay = 2 * consensus.TickInterval, 4 * transport.ResponseTimeout
	// failedRepairRate, in bytes per second, bounds the mean traffic of a shard's failed repairs.
	failedRepairRate = 16 << 20
	// entryBatchSize is the size in bytes of one read of the log.
	entryBatchSize = 512 << 10
)

// UnloadedReplica is a replica whose applied state or unflushed entries were unreadable at the start.
// It takes no part in Raft, and its log stays as it was, until a repair loads it or it is erased.
type UnloadedReplica struct {
	// FlushedIndex is the index up to which the log may be truncated. Its entry is committed, and has FlushedTerm.
	FlushedIndex, FlushedTerm uint64
	// MinMembershipVersion is a lower bound of the version that the replica has applied.
	MinMembershipVersion uint64
	// HasState is set if only the log is damaged.
	HasState bool
	Cause    error
}

// RunningReplica is a damaged replica that goes on applying entries.
type RunningReplica struct {
	AppliedIndex uint64
	Members      []*nodev1.Member
	// WaitForIndex returns nil once the replica has applied index, a restart would too, and no flush is running.
	// It fails if the replica has been replaced.
	WaitForIndex func(ctx context.Context, index uint64) error
}

// DamagedReplica has either Running or Unloaded.
type DamagedReplica struct {
	ID       uint64
	Running  *RunningReplica
	Unloaded *UnloadedReplica
}

// Host is the store that has the replicas. Its methods may block.
type Host interface {
	// ListDamagedShards returns the shards in the order in which they should be repaired.
	ListDamagedShards(ctx context.Context) []uint32
	// FindDamagedReplica fails if shard has none. With holdsFlushes, a running one starts no flush until ReleaseFlushes.
	FindDamagedReplica(ctx context.Context, shard uint32, holdsFlushes bool) (DamagedReplica, error)
	ReleaseFlushes(shard uint32)
	// FindUnloadedReplica returns nil if shard has none.
	FindUnloadedReplica(ctx context.Context, shard uint32) (*UnloadedReplica, error)
	// LoadReplica starts replica from state, which the tables have, and the entries after it. damagedIndex is 0, or
	// the last index whose record in the log is damaged. It fails if the replica has been replaced.
	LoadReplica(
		ctx context.Context, shard uint32, replica *UnloadedReplica, state *nodev1.AppliedState, entries []*raftpb.Entry, damagedIndex uint64,
	) error
	// RunReplacement refuses to run replace beside a snapshot's installation or an erasure.
	RunReplacement(shard uint32, replace func() error) error
	// CheckReadError returns err, after it has acted on any damage that err shows.
	CheckReadError(err error) error
}

// Config configures a Service.
type Config struct {
	Host      Host
	Peers     *transfer.Peers
	Transfers *transfer.Service
	Engine    *engine.Engine
	Log       *logstore.Store
	Marker    *marker.Marker
	Logger    *slog.Logger
	Identity  *nodev1.Identity
	// RepairedCount outlives the service.
	RepairedCount *atomic.Uint64
	ShardCount    uint32
}

// Service repairs the replicas of one store, and is a source for the repairs of its peers.
type Service struct {
	config Config
	wakeup chan struct{}
}

// NewService returns a service that repairs nothing before Run.
func NewService(config Config) *Service {
	return &Service{config: config, wakeup: make(chan struct{}, 1)}
}

// ReportDamage makes Run list the damaged shards again. It does not block.
func (s *Service) ReportDamage() { wakeup.Signal(s.wakeup) }

// Run repairs replicas until ctx ends. It lowers the priority of the goroutine.
func (s *Service) Run(ctx context.Context) {
	priority.LowerPermanently()
	for retries := map[uint32]repairRetry{}; ctx.Err() == nil; {
		nextRetries := map[uint32]repairRetry{}
		for _, shard := range s.config.Host.ListDamagedShards(ctx) {
			retry, isRepaired := s.attemptRepair(ctx, shard, retries[shard])
			if !isRepaired {
				nextRetries[shard] = retry
			}
		}
		var timeout <-chan time.Time
		if retries = nextRetries; len(retries) > 0 {
			timeout = time.After(minRepairDelay)
		}
		select {
		case <-timeout:
		case <-s.wakeup:
		case <-ctx.Done():
		}
	}
}

// repairRetry is the schedule of a shard whose repair has failed.
type repairRetry struct {
	dueTime  time.Time
	delay    time.Duration
	blockage *repairBlockage
}

func (s *Service) attemptRepair(ctx context.Context, shard uint32, retry repairRetry) (_ repairRetry, isRepaired bool) {
	startTime := time.Now()
	if startTime.Before(retry.dueTime) {
		return retry, false
	}
	a := &attempt{service: s, shard: shard, blockage: retry.blockage, installer: s.config.Engine.NewInstaller(keyspace.GetSpan(shard, s.config.ShardCount))}
	defer a.installer.Abort()
	err := a.replaceTables(ctx)
	if target, isUnloaded := a.target.(*unloadedTarget); err != nil && isUnloaded && target.replica.HasState {
		if loadError := target.loadOwnState(ctx); loadError == nil {
			err = nil
		}
	}
	if err == nil {
		s.config.RepairedCount.Add(1)
		s.config.Logger.Info("repaired a replica", "shard", shard, "received_bytes", a.receivedBytes, "duration", time.Since(startTime))
		return repairRetry{}, true
	}
	// A repair that waits for a source fails many times, so only the attempt that reaches the longest delay is logged.
	delay := min(max(2*retry.delay, minRepairDelay), maxRepairDelay)
	if delay == maxRepairDelay && retry.delay < delay && ctx.Err() == nil {
		s.config.Logger.Warn("the repair of a replica failed and will be retried", "shard", shard, "error", err)
	}
	wait := delay - rand.N(delay/2) + time.Duration(a.receivedBytes/failedRepairRate)*time.Second
	return repairRetry{dueTime: time.Now().Add(wait), delay: delay, blockage: a.blockage}, false
}
