// Package transfer copies the state of a replica to another node: a snapshot, and the entries that commit meanwhile.
//
// The leader offers sources, and the receiver pulls from one of them. A command offers none, and pushes. The package
// streams and builds tables. Its Host decides whether a snapshot may replace a replica, and does that in one step.
//
// Invariants:
//   - A Capture is the state at one applied index, because it is taken on the replica's worker.
//   - A source serves only the replica that the request names, by cluster ID and replica ID, so a transfer never
//     mixes two histories of a shard.
//   - Nothing is installed before the whole stream has been read and verified. A failure of the log tail leaves
//     the replica at an earlier committed index, from which Raft continues.
//   - A transfer pins no log. A node runs at most MaxCount in each direction, each direction shares one rate, and a
//     timeout ends each wait for a chunk.
//   - A replica is the source of at most one repair at a time.
package transfer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// MaxCount bounds a node's concurrent transfers in each direction.
	MaxCount = 4
	// ProgressTimeout ends a wait for work that makes no progress.
	ProgressTimeout = 10 * transport.ResponseTimeout
	// transferTimeout ends a wait of a transfer between nodes: for a slot, or for a chunk that
	// shares the rate with others. The leader then asks again.
	transferTimeout = 6 * ProgressTimeout
)

// Replica is a local replica. Only its worker may use it.
type Replica = shard.Shard

// AdvanceFunc may flush later states on top of an installed one, and returns the last.
type AdvanceFunc = func(installed *nodev1.AppliedState) *nodev1.AppliedState

// Host is the store that has the replicas. Its methods may block.
type Host interface {
	// CallReplica runs action on the replica's worker. If ctx ends first, action may still run.
	CallReplica(ctx context.Context, shard uint32, action func(*Replica) error) error
	// CallForCapture is CallReplica, but refuses a replica that is being replaced, and never runs action after it has returned.
	CallForCapture(shard uint32, action func(*Replica) error) error
	// ReadAppliedEntries reads the start of [low, high).
	ReadAppliedEntries(shard uint32, low, high uint64) ([]*raftpb.Entry, error)
	// CheckTarget refuses a snapshot that InstallSnapshot would, so that it takes no slot from a restore.
	CheckTarget(ctx context.Context, target *nodev1.SnapshotTarget) error
	// LimitSnapshotSize refuses a snapshot for which there is no space, or lets installer do so.
	LimitSnapshotSize(ctx context.Context, shard uint32, installer *engine.Installer) error
	// InstallSnapshot replaces the replica with state and the records of installer, if it needs them. advance may be nil.
	InstallSnapshot(
		ctx context.Context, target *nodev1.SnapshotTarget, state *nodev1.AppliedState, installer *engine.Installer, advance AdvanceFunc,
	) error
	// WriteNewLog makes the records of addRecords durable, during an AdvanceFunc. It returns ErrHasReplica unless the node has no replica of shard.
	WriteNewLog(ctx context.Context, shard uint32, addRecords func(*logstore.Batch)) error
	// GetLogPurgeTime and ScheduleLogPurge are those of purge.Purger.
	GetLogPurgeTime(ctx context.Context, shard uint32) (time.Time, error)
	ScheduleLogPurge(shard uint32, dueTime time.Time)
	// CheckReadError returns err, after it has acted on any damage that err shows.
	CheckReadError(err error) error
}

// Counters outlive a Service.
type Counters struct{ SentBytes, ReceivedBytes atomic.Uint64 }

// Config configures a Service.
type Config struct {
	Host       Host
	Peers      *Peers
	Engine     *engine.Engine
	Log        *logstore.Store
	Logger     *slog.Logger
	Identity   *nodev1.Identity
	Counters   *Counters
	ShardCount uint32
	// Rate is in bytes per second, for each direction.
	Rate int64
	// MaxFlushSize is the size in bytes of the entries of a log tail that are flushed together.
	MaxFlushSize int64
}

// Service sends and receives the snapshots of one store. It is safe for concurrent use.
type Service struct {
	config                                                         Config
	sendSlots, receiveSlots, shardReadSlots, feedSlots, stateSlots *semaphore.Weighted
	sendRate, receiveRate                                          *rate.Limiter
	// repairSources holds the IDs of the shards that a peer's repair is reading.
	repairSources sync.Map
	sources       sourceCounts
}

// NewService returns a service that has no goroutine of its own.
func NewService(config Config) *Service {
	return &Service{
		config: config, sendSlots: semaphore.NewWeighted(MaxCount), receiveSlots: semaphore.NewWeighted(MaxCount),
		shardReadSlots: semaphore.NewWeighted(snapshot.MaxShardReadCount), feedSlots: semaphore.NewWeighted(snapshot.MaxShardReadCount),
		stateSlots: semaphore.NewWeighted(snapshot.MaxShardReadCount), sendRate: snapshot.NewLimiter(config.Rate), receiveRate: snapshot.NewLimiter(config.Rate),
		sources: sourceCounts{counts: map[uint32]int{}},
	}
}

// readIndex returns the result of getIndex, which runs on the replica's worker.
func (s *Service) readIndex(ctx context.Context, shard uint32, getIndex func(*Replica) (uint64, error)) (uint64, error) {
	var index uint64
	err := s.config.Host.CallReplica(ctx, shard, func(replica *Replica) (err error) {
		index, err = getIndex(replica)
		return err
	})
	if err != nil {
		return 0, err
	}
	return index, nil
}

// checkSource refuses a request for another replica. After recover, a newer one may have another history.
func (s *Service) checkSource(request *nodev1.ReplicaRequest, replica *Replica) error {
	if request.ClusterId != s.config.Identity.ClusterId || request.ReplicaId != replica.GetID() {
		return fmt.Errorf("%w: shard %d has replica %d of cluster %016x here, expected replica %d of cluster %016x",
			consensus.ErrRefused, request.ShardId, replica.GetID(), s.config.Identity.ClusterId, request.ReplicaId, request.ClusterId)
	}
	return nil
}
