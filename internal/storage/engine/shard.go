package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// shard is what the engine remembers about one span.
type shard struct {
	span keyspace.Span
	// filter is nil or has every stored key. It is replaced under lock.
	filter atomic.Pointer[keyFilter]
	// unreadableKeys is replaced under Engine.mutex, never modified.
	unreadableKeys atomic.Pointer[unreadableKeys]
	// missBudget counts failed lookups down to the next considerFilter, and
	// missCount, which only that function uses, sums them since the last scan.
	missBudget atomic.Int64
	missCount  int64
	// missMemory is the number of successful lookups after which the last failed one is forgotten: see isKeyLikely.
	missMemory atomic.Int32
	// flushedTime is nil, or a time at which only records have expired that also have
	// at the time in the state key.
	flushedTime atomic.Pointer[shardtime.Time]
	// lastExpiry is the result of Engine.GetLastExpiry.
	lastExpiry atomic.Uint64
	// discardedBytes counts the expired values that compactions have discarded,
	// and that histogram still includes.
	discardedBytes atomic.Uint64
	// discardableHitCount counts the lookups of discardable records since the last flush.
	discardableHitCount atomic.Uint64

	// mayLackState is set from a finding of damage until a flush or an installation has written the state key.
	mayLackState atomic.Bool

	// unmergedBytes counts what flushes have written since the last rewrite or installation, or since Open.
	unmergedBytes atomic.Uint64

	// deadRange is nil, or awaits rewriteDeadRange. rangeGeneration is Engine.generation after the last one.
	deadRange       atomic.Pointer[pebble.KeyRange]
	rangeGeneration atomic.Uint64
	// lastChunk is nil, or the range that an unfinished rewrite is replacing or has replaced last: see rewriteProgress.
	lastChunk atomic.Pointer[pebble.KeyRange]
	// overwrittenBytes is the finding of a walk, until the next check for a rewrite.
	overwrittenBytes atomic.Uint64

	// lock serializes the flushes, installations and rewrite chunks of the
	// span, and guards the fields below.
	lock chan struct{}
	// histogram is the one in the state key, less the bytes discarded since. It
	// is nil until that is read.
	histogram *expiryHistogram
	// No deadline bucket of histogram is wider than it would be if filled at refinedTime: see refineDeadlines.
	refinedTime uint64
	// hasMainResults is set from a search that has found an idempotency record under a main key, until the tables are replaced.
	hasMainResults bool
	// isIdle lowers the threshold of the next check for a rewrite.
	isIdle bool
	// flushCount counts the flushes since the last rewrite, and hasTurn asks the next check for one: see countFlush.
	flushCount int
	hasTurn    bool
	// rewrite is the rewrite in progress, if any.
	rewrite *rewriteProgress
	// flushedHashes is not nil during the scan for a filter. It collects the
	// keys that the scan does not see. An installation cancels the scan with nil.
	flushedHashes []uint64
}

// LoadState returns the flushed state of a shard, or nil if the shard was never
// stored. It also registers the shard for expiry, and must precede its reads and flushes.
func (e *Engine) LoadState(span keyspace.Span) (*nodev1.AppliedState, error) {
	if err := e.beginCall(); err != nil {
		return nil, err
	}
	defer e.calls.Done()
	shard, err := e.lockShard(context.Background(), span)
	if err != nil {
		return nil, err
	}
	defer shard.unlock()
	stored, err := e.readState(span)
	if len(stored.lostRanges) > 0 {
		e.setLostRanges(span.Shard, stored.lostRanges)
		e.refreshDamage()
	}
	if err != nil {
		return nil, err
	}
	if stored.lacksMainResults {
		e.markLackOfMainResults(shard)
	}
	e.restoreHiddenSizes(shard, stored.hiddenSizes)
	e.setExpiryState(shard, stored.histogram, stored.applied)
	e.setPosition(span.Shard, stored.applied)
	return stored.applied, nil
}

// shardDirectory lists the registered shards in key order. It is replaced, never modified.
type shardDirectory struct {
	shards []*shard
	// ends has getPrefixNumber of the end of each span, so that a search reads no shard.
	ends []uint32
}

// getPrefixNumber returns the slot and the kind of key, padded with zeros.
func getPrefixNumber(key []byte) uint32 {
	var padded [4]byte
	copy(padded[:keyspace.PrefixSize], key)
	return binary.BigEndian.Uint32(padded[:])
}

func (e *Engine) listShards() []*shard { return e.directory.Load().shards }

// searchShards returns the shards and the index of the first that ends above key.
func (e *Engine) searchShards(key []byte) ([]*shard, int) {
	directory := e.directory.Load()
	index, _ := slices.BinarySearch(directory.ends, getPrefixNumber(key)+1)
	return directory.shards, index
}

// findShard returns the registered shard whose span has key, or nil.
func (e *Engine) findShard(key []byte) *shard {
	if shards, index := e.searchShards(key); index < len(shards) && bytes.Compare(key, shards[index].span.StateKey) >= 0 {
		return shards[index]
	}
	return nil
}

// lockShard registers and locks the shard of span.
func (e *Engine) lockShard(ctx context.Context, span keyspace.Span) (*shard, error) {
	entry := e.registerShard(span)
	return entry, e.acquireLock(ctx, entry.lock)
}

func (e *Engine) registerShard(span keyspace.Span) *shard {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	entry := e.findShard(span.StateKey)
	if entry == nil {
		shards, index := e.searchShards(span.StateKey)
		entry = &shard{span: span, lock: make(chan struct{}, 1), flushCount: len(shards)}
		entry.missBudget.Store(e.tuning.MinMissCount)
		e.directory.Store(&shardDirectory{
			shards: slices.Insert(slices.Clone(shards), index, entry),
			ends:   slices.Insert(slices.Clone(e.directory.Load().ends), index, getPrefixNumber(span.End)),
		})
	}
	return entry
}

func (s *shard) unlock() { <-s.lock }

// setExpiryState records the durable histogram and shard time of a locked shard.
func (e *Engine) setExpiryState(shard *shard, histogram *expiryHistogram, state *nodev1.AppliedState) {
	shard.histogram, shard.refinedTime = histogram, min(shard.refinedTime, state.GetShardTimeMs())
	shard.lastExpiry.Store(histogram.getLastExpiry())
	shard.flushedTime.Store(new(shardtime.FromState(state)))
	if histogram.expiredBytes >= e.getMinRewriteGain() {
		e.scheduler.addExpiryCandidate(shard)
	}
	e.addRunCandidate(shard)
}

// readState returns a nil state and an empty histogram for a shard that was never stored.
// For a state that a salvage could not read, it returns the lost ranges and ErrDamaged.
func (e *Engine) readState(span keyspace.Span) (storedState, error) {
	value, closer, err := e.db.Get(span.StateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return storedState{shard: span.Shard, histogram: newExpiryHistogram()}, nil
	}
	var stored storedState
	if err == nil {
		defer closer.Close()
		stored, err = decodeState(value)
	}
	if err != nil {
		return storedState{}, fmt.Errorf("read state of shard %d: %w", span.Shard, e.checkError(err))
	}
	if stored.shard != span.Shard {
		return storedState{}, fmt.Errorf("read state of shard %d: key %x belongs to shard %d", span.Shard, span.StateKey, stored.shard)
	}
	if slices.ContainsFunc(stored.lostRanges, func(lost keyRange) bool { return bytes.Equal(lost.first, span.StateKey) }) && stored.applied.SizeVT() == 0 {
		return storedState{lostRanges: stored.lostRanges}, fmt.Errorf("read state of shard %d: %w: the state is lost", span.Shard, ErrDamaged)
	}
	// A salvage, or a rewrite by an earlier release, leaves an empty state for a shard that was never stored.
	if stored.applied.SizeVT() == 0 {
		stored.applied = nil
	}
	return stored, nil
}

// storedState is the value of a state key.
type storedState struct {
	shard      uint32
	histogram  *expiryHistogram
	applied    *nodev1.AppliedState
	lostRanges []keyRange
	// lacksMainResults is that of runSet. It exists from format version 5.
	lacksMainResults bool
	// hiddenSizes exists from format version 6.
	hiddenSizes []hiddenSize
}

// lacksMainResultsTag precedes any lost ranges. Like their tag, it starts no protobuf message.
const lacksMainResultsTag = 1

func encodeState(state storedState) ([]byte, error) {
	message, err := state.applied.MarshalVT()
	value := state.histogram.appendEncoding(binary.AppendUvarint(nil, uint64(state.shard)))
	if state.lacksMainResults {
		value = append(value, lacksMainResultsTag)
	}
	return append(appendLostRanges(appendHiddenSizes(value, state.hiddenSizes), state.lostRanges), message...), err
}

func decodeState(value []byte) (storedState, error) {
	decoder := wire.NewDecoder(value)
	state := storedState{shard: uint32(decoder.ReadUvarint()), histogram: decodeExpiryHistogram(&decoder), applied: &nodev1.AppliedState{}}
	rest, lacksMainResults := bytes.CutPrefix(decoder.ReadRaw(decoder.Len()), []byte{lacksMainResultsTag})
	hiddenSizes, rest, hiddenError := cutHiddenSizes(rest)
	lostRanges, message, err := cutLostRanges(rest)
	state.lostRanges, state.lacksMainResults, state.hiddenSizes = lostRanges, lacksMainResults, hiddenSizes
	if err := errors.Join(hiddenError, err, state.applied.UnmarshalVT(message), decoder.Err()); err != nil {
		return storedState{}, fmt.Errorf("%w: decode state: %w", disk.ErrCorrupt, err)
	}
	state.histogram.splitBuckets(state.applied.RetentionLagMs)
	return state, nil
}
