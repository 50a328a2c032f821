// Package logreader follows the committed entries of a cluster's shards from outside, for the change feed and the archive.
package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

var (
	// ErrTruncated means that the replicas no longer have a shard's next entry.
	ErrTruncated = errors.New("the nodes no longer have the next log entry")
	// ErrHistoryChanged means that the shard's log is not the one of the position.
	ErrHistoryChanged = errors.New("recover, restore or trust-disks has replaced the shard's log")
	// ErrUnavailable follows Options.OutageTimeout.
	ErrUnavailable = errors.New("no replica with a leader has answered")
)

// ShardError ends the reading of one shard. Err is one of this package's errors.
type ShardError struct {
	ShardID uint32
	// Index is that of the last entry that was returned.
	Index uint64
	Err   error
}

func (e *ShardError) Error() string {
	return fmt.Sprintf("shard %d after index %d: %v", e.ShardID, e.Index, e.Err)
}

func (e *ShardError) Unwrap() error { return e.Err }

// ShardEntries are the next committed entries of one shard. There is at least one.
type ShardEntries struct {
	ShardID       uint32
	HistoryNumber uint64
	Entries       []*raftpb.Entry
}

// Batch has either entries or a cut.
type Batch struct {
	Shards []ShardEntries
	// Cut has the positions of all shards. For those that the reader follows, the earlier batches end exactly there.
	Cut *cluster.Cut
}

// Options are the parameters of Open.
type Options struct {
	// RetainsEntries makes the nodes keep the entries that the caller has not released. The caller keeps the client's
	// topology current, because a replica can move without a failed read.
	RetainsEntries bool
	// DelaysMoves also makes a move of a shard's replicas wait for those entries.
	DelaysMoves bool
	// Positions has the last entry that the caller has of each shard to follow. Nil elements are skipped.
	Positions []*nodev1.CutPosition
	// PrefersLeaders moves a shard from a follower to its leader once the reader has caught up. A follower of a
	// quiet shard learns of a commit up to 100 ms later.
	PrefersLeaders bool
	// NeedsWholeTransactions makes the reader return no cut with HasPartialTransactions.
	NeedsWholeTransactions bool
	// TakesOwnCuts makes the reader take cuts itself while no publisher delivers one, as in a partition between the
	// nodes. It returns those also with HasPartialTransactions, because no decision may reach its parts then.
	TakesOwnCuts bool
	// OutageTimeout, unless 0, ends a shard whose replicas have all failed for that long.
	OutageTimeout time.Duration
	// OmitsCuts makes a reader that takes and returns no cuts.
	OmitsCuts bool
}

// Reader returns each committed entry of its shards once, in order per shard, and the cuts between them.
//
// It polls one replica per shard, and each node once for all its shards. A call names the reader's positions, and
// the node keeps no state for it. So a change of the replica is only a call to another node.
//
// Invariants:
//   - A replica sends only entries that it has applied, under the history number of the position. A response counts only
//     if its checksum shows that it continues the position. So no replica can cause a gap, a repeat or an uncommitted entry.
//   - A cut is returned only if every position equals it. To get there, the reader returns nothing while an attempt is
//     running, and nothing beyond the oldest cut. If an announcement comes too late, it discards that cut.
//   - It holds at most one response per node, and the nodes retain entries for it only within their budgets.
//
// One goroutine calls Read and then Close. The other methods may be called concurrently.
type Reader struct {
	client  *cluster.Client
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	group   sync.WaitGroup
	// id is random, and spreads readers over the replicas.
	id uint64
	// hasChanged wakes Read. staleShards asks for a newer topology.
	hasChanged  chan struct{}
	staleShards chan uint32
	// retainsNewShard wakes renewRetention.
	retainsNewShard chan struct{}

	mutex  sync.Mutex
	shards map[uint32]*followedShard
	// sources is indexed by node ID.
	sources   map[uint32]*source
	responses []*response
	failures  []error
	cuts      []pendingCut
	// The reader pauses during the attempt of a publisher, and during its own.
	publishedAttempt, ownAttempt runningAttempt
	// publishedTime is when the last cut of a publisher arrived, or the reader was opened.
	publishedTime time.Time
	// retainedIndexes has, by shard ID, the last entry that the caller does not need again.
	retainedIndexes map[uint32]uint64
}

// Open returns a reader, which the caller closes before client.
func Open(ctx context.Context, client *cluster.Client, options Options) *Reader {
	r := &Reader{
		client: client, options: options, hasChanged: make(chan struct{}, 1), staleShards: make(chan uint32, 1),
		retainsNewShard: make(chan struct{}, 1),
		shards:          map[uint32]*followedShard{}, sources: map[uint32]*source{}, retainedIndexes: map[uint32]uint64{},
	}
	r.id = rand.Uint64()
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.publishedTime = time.Now()
	for _, position := range options.Positions {
		if position != nil {
			r.AddShard(position)
		}
	}
	r.group.Go(func() { r.refreshTopology(r.ctx) })
	if !options.OmitsCuts {
		r.group.Go(func() { r.receiveCuts(r.ctx) })
	}
	if options.TakesOwnCuts {
		r.group.Go(func() { r.takeOwnCuts(r.ctx) })
	}
	if options.RetainsEntries {
		r.group.Go(func() { r.renewRetention(r.ctx) })
	}
	return r
}

// Close ends all calls. The nodes retain the unreleased entries for five more minutes, so that a restart can continue.
func (r *Reader) Close() {
	r.cancel()
	r.group.Wait()
}

// AddShard follows a data shard after position, in place of any earlier position.
func (r *Reader) AddShard(position *nodev1.CutPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shard := &followedShard{id: position.ShardId, historyNumber: position.HistoryNumber, index: position.Index, term: position.Term}
	r.shards[shard.id] = shard
	r.setRetainedIndex(position)
	r.chooseSource(shard)
	r.signalChange()
}

func (r *Reader) signalChange() { wakeup.Signal(r.hasChanged) }

// Read waits for the next batch. After a *ShardError, the reader continues
// without that shard, and after the end of ctx it has lost nothing. Any other error is permanent.
func (r *Reader) Read(ctx context.Context) (*Batch, error) {
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	for {
		batch, err := r.advance()
		if batch != nil || err != nil {
			return batch, err
		}
		select {
		case <-r.hasChanged:
		case <-timer.C:
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
		if err := cmp.Or(context.Cause(ctx), context.Cause(r.ctx)); err != nil {
			return nil, err
		}
		timer.Reset(pollInterval)
	}
}

// advance returns nil and no error if Read must wait.
func (r *Reader) advance() (*Batch, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The next responses arrive while the caller works on this one.
	defer r.startCalls()
	for {
		if len(r.failures) > 0 {
			failure := r.failures[0]
			r.failures = r.failures[1:]
			return nil, failure
		}
		if cut := r.popReachedCut(); cut != nil {
			return &Batch{Cut: cut}, nil
		}
		isPaused := len(r.cuts) == 0 && (r.publishedAttempt.isRunning() || r.ownAttempt.isRunning())
		if isPaused || len(r.responses) == 0 {
			return nil, nil
		}
		next := r.responses[0]
		r.responses = r.responses[1:]
		if shards := r.acceptResponse(next); len(shards) > 0 {
			return &Batch{Shards: shards}, nil
		}
	}
}
