package node

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

// For a follower that lags, a leader holds the entries that it has loaded from the log, and retains its newest ones.
// Each kind has a budget per worker, whatever the number of its leaderships.

const (
	// loadBytes is the size of one read of entries for a lagging follower.
	loadBytes = 512 << 10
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
type loader struct {
	// waiting and held have at most one element per group.
	waiting   fifo.Queue[entryLoad]
	held      []entryLoad
	heldBytes int
	isRunning bool
}

func (w *worker) getCatchUpBudget() int {
	return int(w.store.config.MemoryBudget/catchUpBudgetDivisor) / len(w.store.workers)
}

func (w *worker) LoadEntries(r *consensus.Group, low, high uint64) {
	w.loader.waiting.Push(entryLoad{group: r, low: low, high: high})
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

// startLoad starts the oldest load that a follower still needs, once the earlier results are within the budget.
func (w *worker) startLoad() {
	l, s := &w.loader, w.store
	for !l.isRunning && l.waiting.GetCount() > 0 {
		if l.heldBytes >= w.getCatchUpBudget() {
			l.dropLoads(func(load entryLoad) bool {
				return w.now >= load.dropTime || !load.group.NeedsEntries(load.low, load.high)
			})
			if l.heldBytes >= w.getCatchUpBudget() {
				return
			}
		}
		load := l.waiting.Pop()
		if !load.group.NeedsEntries(load.low, load.low+1) {
			load.group.CancelLoad()
			continue
		}
		l.isRunning = s.startJob(func() {
			entries, err := s.readAppliedEntries(load.group.GetShard(), load.low, load.high)
			if err != nil && !errors.Is(err, logstore.ErrTruncated) {
				s.logger.Warn("cannot read entries; the follower gets a snapshot", "shard", load.group.GetShard(), "index", load.low, "error", err)
			}
			w.post(func() { w.finishLoad(load, entries) })
		})
	}
}

func (w *worker) finishLoad(load entryLoad, entries []*raftpb.Entry) {
	l := &w.loader
	l.dropLoads(func(other entryLoad) bool { return other.group == load.group })
	load.high, load.size, load.dropTime = load.low+uint64(len(entries)), consensus.GetEntriesSize(entries), w.now+loadHoldMs
	l.held, l.heldBytes, l.isRunning = append(l.held, load), l.heldBytes+load.size, false
	load.group.FinishLoad(load.low, entries)
	w.markShardDirty(load.group.GetShard())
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
