package node

import (
	"bytes"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
)

// For a follower that lags, a leader holds the entries that it has loaded from the log, and retains its newest ones.
// Each kind has a budget per worker, whatever the number of its leaderships.

const (
	// loadBytes is the size of one read of a shard's entries for a snapshot's log tail or a checksum.
	loadBytes = 512 << 10
	// maxSharedLoadBytes bounds one read for all lagging shards, and so the time in which the worker sends its result.
	maxSharedLoadBytes = 512 << 10
	// separateLoadBytes is the size of the read for the oldest request, if the shared read has omitted it.
	separateLoadBytes = 16 << 10
	// catchUpBudgetDivisor gives the share of the memory budget for each kind.
	catchUpBudgetDivisor = 64
	// loadHoldMs is the time for which loaded entries that a follower needs can delay the next load.
	loadHoldMs = 1000
)

// entryLoad is a request for the entries [low, high), or its result.
type entryLoad struct {
	group     *consensus.Group
	low, high uint64
	// A result has a size, and a time after which it can be dropped.
	size     int
	dropTime int64
}

// loader runs one read at a time. Each takes a core, and more would leave none to the workers.
// A shard's records are scattered, so a read serves all waiting requests together, in the order of the log's files.
// The shards that are furthest behind come first, and thus join the others. See journal/catch-up-in-file-order.md.
//
// Invariants:
//   - Each read ends the oldest request, so a follower that is far behind cannot starve another.
//   - Only the error of a read for one shard causes a snapshot.
//   - No read starts while the results exceed the budget.
type loader struct {
	// waiting and held have at most one element per group.
	waiting   []entryLoad
	held      []entryLoad
	heldBytes int
	isRunning bool
}

func (w *worker) getCatchUpBudget() int {
	return int(w.store.config.MemoryBudget/catchUpBudgetDivisor) / len(w.store.workers)
}

func (w *worker) LoadEntries(r *consensus.Group, low, high uint64) {
	w.loader.waiting = append(w.loader.waiting, entryLoad{group: r, low: low, high: high})
}

// dropLoads frees the results that match.
func (l *loader) dropLoads(matches func(entryLoad) bool) {
	l.held = slices.DeleteFunc(l.held, func(load entryLoad) bool {
		isDropped := matches(load)
		if isDropped {
			load.group.DropLoadedEntries()
			l.heldBytes -= load.size
		}
		return isDropped
	})
}

// startLoad starts a read for all requests that a follower still needs, once the earlier results are within the budget.
func (w *worker) startLoad() {
	l, budget := &w.loader, w.getCatchUpBudget()
	if l.isRunning || len(l.waiting) == 0 {
		return
	}
	if l.heldBytes >= budget {
		l.dropLoads(func(load entryLoad) bool {
			return w.now >= load.dropTime || !load.group.NeedsEntries(load.low, load.high)
		})
		if l.heldBytes >= budget {
			return
		}
	}
	var loads []entryLoad
	var ranges []logstore.Range
	for _, load := range l.waiting {
		if g := load.group; g.NeedsEntries(load.low, load.low+1) {
			loads = append(loads, load)
			ranges = append(ranges, logstore.Range{Shard: g.GetShard(), ReplicaID: g.GetID(), FirstIndex: load.low, LastIndex: load.high - 1})
		} else {
			g.CancelLoad()
		}
	}
	l.waiting = nil
	l.isRunning = len(loads) > 0 && w.store.startJob(func() {
		results := w.store.readLaggingRanges(ranges, min(budget/4, maxSharedLoadBytes))
		w.post(func() { w.finishLoads(loads, results) })
	})
}

// readLaggingRanges returns the entries of each range. If the first has none, the log cannot provide them.
func (s *store) readLaggingRanges(ranges []logstore.Range, maxBytes int) [][]*raftpb.Entry {
	s.log.ReadRanges(ranges, maxBytes)
	results := make([][]*raftpb.Entry, len(ranges))
	for index, read := range ranges {
		// The ranges share a buffer, which one result must not retain. ReadRanges has decoded these entries once.
		results[index], _ = wire.DecodeEntries(bytes.Clone(read.Entries), read.FirstIndex)
	}
	if first := ranges[0]; len(results[0]) == 0 {
		var err error
		results[0], err = s.log.ReadEntries(first.Shard, first.FirstIndex, first.LastIndex+1, separateLoadBytes)
		if err = s.checkAppliedEntryError(first.Shard, err); err != nil && !errors.Is(err, logstore.ErrTruncated) {
			s.logger.Warn("cannot read entries; the follower gets a snapshot", "shard", first.Shard, "index", first.FirstIndex, "error", err)
		}
	}
	return results
}

func (w *worker) finishLoads(loads []entryLoad, results [][]*raftpb.Entry) {
	l := &w.loader
	var unserved []entryLoad
	for index, load := range loads {
		entries := results[index]
		if index > 0 && len(entries) == 0 {
			unserved = append(unserved, load)
			continue
		}
		l.dropLoads(func(other entryLoad) bool { return other.group == load.group })
		load.high, load.size, load.dropTime = load.low+uint64(len(entries)), consensus.GetEntriesSize(entries), w.now+loadHoldMs
		l.held, l.heldBytes = append(l.held, load), l.heldBytes+load.size
		load.group.FinishLoad(load.low, entries)
		w.markShardDirty(load.group.GetShard())
	}
	l.waiting, l.isRunning = append(unserved, l.waiting...), false
}

// limitCatchUpCaches runs at each tick, and divides the budget among the replicas that retain entries.
func (w *worker) limitCatchUpCaches(retainingCount int) {
	// The list must not keep a removed replica in memory.
	w.loader.dropLoads(func(load entryLoad) bool { return !load.group.RetainsEntries() || !load.group.IsActive() })
	if retainingCount == 0 {
		return
	}
	for _, hosted := range w.replicas {
		if hosted.RetainsEntries() {
			hosted.LimitRetainedEntries(w.getCatchUpBudget() / retainingCount)
		}
	}
}
