// Package logstore persists the Raft entries and hard states of every local
// shard in one ring of segment files. docs/internals/log-format.md describes the files.
//
// The writer turns all pending submissions into one frame, with one write and one
// sync. An event loop runs it if it can, and otherwise a goroutine. The maintainer goroutine does all other writes: it seals
// full segments, moves old unflushed entries aside, drops the oldest segments
// and prepares spare ones. The index reflects durable frames only.
//
// Invariant, per shard: truncated index <= flushed index. The node replays the
// entries after the flushed index, so a later truncation would lose writes.
package logstore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

var (
	// ErrTruncated reports a read of an entry that the log no longer holds.
	ErrTruncated = errors.New("log entry is truncated")
	// ErrUnavailable reports a read of an entry that is not durable yet.
	ErrUnavailable = errors.New("log entry is not durable")
	// ErrClosed reports a wait for a ticket that was not durable at Close.
	ErrClosed = errors.New("log store is closed")
)

// Store is the log of one node. It is safe for concurrent use.
type Store struct {
	flushLag, tailLoss atomic.Uint32
	// headroom is the unused replay budget: see room.go.
	headroom  atomic.Int64
	options   Options
	directory directory
	// These hold the state at Open and never change.
	initialShards    map[uint32]ShardLog
	initialNodeState []byte
	boots            []Position

	queue queue
	// offset is the Offset of the current Position.
	offset atomic.Uint64

	recentFrames recentFrames

	// endedSequence is a segment that takes no further frame: see leaveSegment.
	endedSequence atomic.Uint64

	// mutex guards the fields below it. It is never held during I/O.
	mutex sync.Mutex
	index logIndex
	// counters holds the cumulative fields of Stats.
	counters Stats
	// Segments are moved or dropped only after isTruncationEnabled, and not during Replay.
	isTruncationEnabled, isReplaying bool
	// meanFrameSize is a moving average of the padded frames.
	meanFrameSize int64
	// spareBytes is the size of the segments in spares.
	spareBytes int64
	// currentShards have no replica that lags.
	currentShards map[uint32]bool
	// retention is ordered by time.
	retention []retentionInterval
	// hasChangedReaders is set while the control file may lack the start of a retention.
	hasChangedReaders atomic.Bool
	// purgeSequence is the last segment that Purge has to delete.
	purgeSequence uint64
	purgeMoves    purgeMoves
	// appendLimit bounds the headroom: see LimitAppends.
	appendLimit int64

	// spares carries prepared segments from the maintainer to the writer.
	spares     chan *segment
	writer     *writer
	maintainer *maintainer
	// Close closes closing. failed is closed after failure is set.
	closing, failed, writerDone chan struct{}
	failure                     error
	failOnce                    sync.Once
	closeOnce                   func() error
}

// Open recovers the log and starts a new boot. All that it recovers is durable
// on return. Its errors include disk.ErrCorrupt and disk.ErrNewerFormat, and
// with those it has changed nothing.
func Open(options Options) (*Store, error) {
	store, err := openStore(options)
	if err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	return store, nil
}

func openStore(options Options) (*Store, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	d := directory{fs: options.FS, path: options.Directory, bufferedWrites: options.BufferedWrites}
	if options.Create {
		if err := createLogIfMissing(d); err != nil {
			return nil, err
		}
	}
	r, err := recoverLog(d)
	if err != nil {
		return nil, err
	}
	if err := r.recordTailLoss(options); err != nil {
		return nil, err
	}
	if r.control.copyError != nil {
		options.Logger.Warn("restoring control block from its copy", "error", r.control.copyError)
	}
	for _, restored := range r.restoredFrames {
		options.Logger.Warn("restoring a damaged or torn log frame from its parity", "frame", restored.number, "segment", restored.segment.sequence)
	}
	for _, path := range r.damagedSummaryPaths {
		options.Logger.Warn("reading the damaged summary of a log file from its copy", "path", path)
	}
	if err := r.repairTail(); err != nil {
		return nil, errors.Join(err, closeSegments(r.getUnsealedSegments()))
	}
	r.control.startBoot(r.shardFrameNumber)
	s := &Store{
		options: options, directory: d, index: r.logIndex, currentShards: map[uint32]bool{}, appendLimit: math.MaxInt64,
		retention:     restoreRetention(r.control.readerKind),
		initialShards: r.copyShardLogs(), initialNodeState: r.nodeState, boots: r.control.boots,
		spares:  make(chan *segment, max(spareSegmentCount, len(r.spares))),
		closing: make(chan struct{}), failed: make(chan struct{}), writerDone: make(chan struct{}),
	}
	s.queue.wake = make(chan struct{}, 1)
	s.offset.Store(r.shardFrameNumber)
	s.tailLoss.Store(uint32(r.control.tailLoss))
	s.closeOnce = sync.OnceValue(s.shutDown)
	s.maintainer = newMaintainer(s, r)
	if err := s.maintainer.initialize(); err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	s.updateHeadroom()
	s.writer = newWriter(s)
	go s.writer.run()
	go s.maintainer.run()
	return s, nil
}

// createLogIfMissing writes the control file before any segment, so segments
// without one are damage and never an interrupted creation.
func createLogIfMissing(d directory) error {
	if err := disk.MakeDirectory(d.fs, d.path); err != nil {
		return err
	}
	files, err := d.listFiles()
	if err != nil || files.hasControl || len(files.segments) > 0 {
		return err
	}
	return createControlFile(d)
}

// Close writes what was submitted and stops the store. It returns the store's
// failure, if any, or ENOSPC if submissions found no space.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) shutDown() error {
	close(s.closing)
	<-s.writerDone
	<-s.maintainer.done
	err := s.getFailure()
	if err == nil {
		// This lets recovery report damage to the last frame as corruption.
		err = s.maintainer.writeControl()
	}
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() error {
	segments := slices.Concat(s.index.segments, s.maintainer.prepared)
	for len(s.spares) > 0 {
		segments = append(segments, <-s.spares)
	}
	err := closeSegments(segments)
	if fill := s.maintainer.fill; fill != nil {
		err = errors.Join(err, fill.file.Close()) // The next Open deletes the file.
	}
	if s.maintainer.controlHandle != nil {
		err = errors.Join(err, s.maintainer.controlHandle.Close())
	}
	return err
}

func (s *Store) fail(err error) {
	s.failOnce.Do(func() {
		s.failure = fmt.Errorf("log store in %s failed: %w", s.directory.path, err)
		s.queue.stop()
		close(s.failed)
		s.options.OnFailure(s.failure)
	})
}

func (s *Store) getFailure() error {
	if isClosed(s.failed) {
		return s.failure
	}
	return nil
}

// GetShards returns the shards' logs as they were at Open.
func (s *Store) GetShards() map[uint32]ShardLog { return s.initialShards }

// GetDurableEnd returns the replica ID and the last index of a shard's log as it is now, or zeros.
func (s *Store) GetDurableEnd(shard uint32) (replicaID, lastIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.index.shards[shard]; state != nil {
		return state.ReplicaID, state.LastIndex
	}
	return 0, 0
}

// GetDurableLog returns a shard's log as it is now, or the zero value.
func (s *Store) GetDurableLog(shard uint32) (log ShardLog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.index.shards[shard]; state != nil {
		log = state.ShardLog
		log.Terms = slices.Clone(log.Terms)
	}
	return log
}

// GetNodeState returns the node state as it was at Open.
func (s *Store) GetNodeState() []byte { return s.initialNodeState }

// SetFlushedIndex allows truncation of a shard's entries up to index. The index
// never decreases, except by Reset. After Open it is TruncatedIndex; set it for
// every shard before the first Submit, or entries are moved aside needlessly.
func (s *Store) SetFlushedIndex(shard uint32, index uint64) {
	s.SetFlushedIndexes(map[uint32]uint64{shard: index})
}

// SetFlushedIndexes is SetFlushedIndex for several shards. Each call of either searches all shards of the log.
func (s *Store) SetFlushedIndexes(indexes map[uint32]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, index := range indexes {
		if state := s.index.shards[shard]; state != nil {
			state.flushedIndex = max(state.flushedIndex, index)
			state.hasFailedFlush = false
		}
	}
	isLagging := s.GetFlushLag() != FlushLagNone
	if isLagging {
		s.updateFlushLag()
	}
	if usesReserve := s.updateHeadroom(); usesReserve || isLagging || len(s.index.movedSegments) > 0 {
		wakeup.Signal(s.maintainer.wake)
	}
}

// Position identifies a durable state of the log.
type Position struct {
	BootNumber uint64 `json:"boot_number"`
	// BootID is random.
	BootID uint64 `json:"boot_id"`
	// Offset grows only with durable frames that hold shard records.
	Offset uint64 `json:"offset"`
}

// GetPosition returns the current position without locking. It covers a
// submission before GetDurableTicket does.
func (s *Store) GetPosition() Position {
	position := s.boots[len(s.boots)-1]
	position.Offset = s.offset.Load()
	return position
}

// ContainsPosition reports whether the log has been at position. If not, this
// disk is older than a state that a peer saw. The zero Position, and boots
// before the bounded history, are contained.
func (s *Store) ContainsPosition(position Position) bool {
	boot := s.GetPosition()
	if oldest := s.boots[0].BootNumber; position.BootNumber < oldest {
		return true
	} else if position.BootNumber < boot.BootNumber {
		boot = s.boots[position.BootNumber-oldest]
	}
	return position.BootNumber == boot.BootNumber && position.BootID == boot.BootID && position.Offset <= boot.Offset
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
