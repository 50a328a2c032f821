package consensus

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/logstore"
)

const (
	// After a follower needed entries from disk, up to catchUpCacheBytes stay
	// cached for stableTicks. Otherwise it would trail the cache for ever.
	catchUpCacheBytes = 4 << 20
	// entryOverhead approximates the memory of an entry beside its data.
	entryOverhead = 128
)

// logCache is a replica's view of its log, including appends that are not yet durable.
type logCache struct {
	// The log holds (truncatedIndex, lastIndex]. The log store may have
	// truncated further; a failed load tells.
	truncatedIndex, lastIndex uint64
	// terms covers [truncatedIndex, lastIndex].
	terms []logstore.TermRun
	// entries is a suffix of the log. It includes every entry that is not both
	// applied and durable.
	entries      []*raftpb.Entry
	cachedBytes  int
	durableIndex uint64

	// loaded is a range that was read from disk for a follower.
	loaded      []*raftpb.Entry
	loading     bool
	retainTicks int
	// retainBytes is this replica's share of the memory for retained entries, up to catchUpCacheBytes.
	retainBytes int
}

func newLogCache(stored logstore.ShardLog) logCache {
	return logCache{
		truncatedIndex: stored.TruncatedIndex,
		lastIndex:      stored.LastIndex,
		durableIndex:   stored.LastIndex,
		retainBytes:    catchUpCacheBytes,
		terms:          append([]logstore.TermRun{{FirstIndex: stored.TruncatedIndex, Term: stored.TruncatedTerm}}, stored.Terms...),
	}
}

// getTerm returns 0 for an index outside [truncatedIndex, lastIndex].
func (c *logCache) getTerm(index uint64) uint64 {
	if index < c.truncatedIndex || index > c.lastIndex {
		return 0
	}
	if last := c.terms[len(c.terms)-1]; index >= last.FirstIndex {
		return last.Term
	}
	return c.terms[sort.Search(len(c.terms), func(run int) bool { return c.terms[run].FirstIndex > index })-1].Term
}

// endsAt reports whether the last entry has this index and term.
func (c *logCache) endsAt(index, term uint64) bool {
	return index == c.lastIndex && term == c.terms[len(c.terms)-1].Term
}

// findLastIndexUpToTerm returns the last index up to index at which this log can match one
// whose entry there has term. A term of 0 is unknown.
func (c *logCache) findLastIndexUpToTerm(index, term uint64) uint64 {
	if run := slices.IndexFunc(c.terms, func(run logstore.TermRun) bool { return run.Term > term }); term != 0 && run >= 0 {
		return min(index, max(c.terms[run].FirstIndex, c.truncatedIndex, 1)-1)
	}
	return index
}

func (c *logCache) getFirstCachedIndex() uint64 { return c.lastIndex + 1 - uint64(len(c.entries)) }

// getCachedEntries returns [low, high), which must be cached, without a copy.
func (c *logCache) getCachedEntries(low, high uint64) []*raftpb.Entry {
	first := c.getFirstCachedIndex()
	return c.entries[low-first : high-first]
}

// appendEntries replaces the log from entries[0] on.
func (c *logCache) appendEntries(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= c.lastIndex {
		keep := int(first - c.getFirstCachedIndex())
		c.cachedBytes -= sumEntrySizes(c.entries[keep:])
		c.entries = c.entries[:keep]
		c.terms = slices.DeleteFunc(c.terms, func(run logstore.TermRun) bool { return run.FirstIndex >= first })
		c.durableIndex = min(c.durableIndex, first-1)
	}
	for _, entry := range entries {
		if entry.GetTerm() != c.terms[len(c.terms)-1].Term {
			c.terms = append(c.terms, logstore.TermRun{FirstIndex: entry.GetIndex(), Term: entry.GetTerm()})
		}
	}
	c.entries = append(c.entries, entries...)
	c.cachedBytes += sumEntrySizes(entries)
	c.lastIndex = entries[len(entries)-1].GetIndex()
}

// evictEntries drops the cached entries that are applied and durable.
func (c *logCache) evictEntries(appliedIndex uint64) {
	limit, first := min(appliedIndex, c.durableIndex), c.getFirstCachedIndex()
	count := 0
	for ; first+uint64(count) <= limit && (c.retainTicks == 0 || c.cachedBytes > c.retainBytes); count++ {
		c.cachedBytes -= len(c.entries[count].Data) + entryOverhead
	}
	if remaining := len(c.entries) - count; remaining <= 16 {
		c.entries = slices.Delete(c.entries, 0, count)
	} else {
		clear(c.entries[:count])
		c.entries = c.entries[count:]
	}
}

// GetEntriesSize approximates the memory of entries.
func GetEntriesSize(entries []*raftpb.Entry) int { return sumEntrySizes(entries) }

func sumEntrySizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data) + entryOverhead
	}
	return size
}

// copyEntries returns entries from low on, before high and up to about maxSize
// bytes, or nil if source does not contain low.
func copyEntries(source []*raftpb.Entry, low, high, maxSize uint64) []*raftpb.Entry {
	if len(source) == 0 || low < source[0].GetIndex() || low-source[0].GetIndex() >= uint64(len(source)) {
		return nil
	}
	source = source[low-source[0].GetIndex():]
	count, size := 0, uint64(0)
	for ; count < len(source) && uint64(count) < high-low && size < maxSize; count++ {
		size += uint64(len(source[count].Data))
	}
	return slices.Clone(source[:count])
}

// storage adapts a Group to raft.Storage.
type storage Group

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.hardState.Commit)}
	return state, buildConfState(s.membership), nil
}

// Entries serves the entries to apply, which are always cached.
func (s *storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.truncatedIndex {
		return nil, raft.ErrCompacted
	}
	return copyEntries(s.log.entries, low, high, maxSize), nil
}

// readEntries never reads the disk. On a miss it starts a load and returns no entries.
func (g *Group) readEntries(low, high, maxSize uint64) []*raftpb.Entry {
	c := &g.log
	if entries := copyEntries(c.entries, low, high, maxSize); entries != nil {
		return entries
	}
	c.retainTicks = stableTicks
	entries := copyEntries(c.loaded, low, high, maxSize)
	if entries == nil && !c.loading {
		c.loading = true
		g.host.LoadEntries(g, low, c.getFirstCachedIndex())
	}
	return entries
}

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.truncatedIndex:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex:
		return 0, raft.ErrUnavailable
	default:
		return s.log.getTerm(index), nil
	}
}

func (s *storage) LastIndex() (uint64, error)  { return s.log.lastIndex, nil }
func (s *storage) FirstIndex() (uint64, error) { return s.log.truncatedIndex + 1, nil }

// Snapshot returns only a position. The data travels outside the library.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.appliedIndex), Term: new(s.appliedTerm)}}, nil
}

// GetStoredCommitIndex returns the index up to which the log store has only committed entries from firstIndex on.
// Up to a snapshot's index, the store keeps the replaced entries until the reset of the log is durable.
func (g *Group) GetStoredCommitIndex(firstIndex uint64) (uint64, error) {
	if firstIndex <= g.log.truncatedIndex {
		return 0, fmt.Errorf("index %d of shard %d: %w", firstIndex, g.shard, logstore.ErrTruncated)
	}
	return min(g.appliedIndex, g.log.durableIndex), nil
}

// FinishLoad delivers the result of Host.LoadEntries. No entries means that
// the log store has truncated low.
func (g *Group) FinishLoad(low uint64, entries []*raftpb.Entry) {
	c := &g.log
	c.loading, c.loaded, c.retainTicks = false, entries, stableTicks
	if len(entries) == 0 {
		c.truncatedIndex = max(c.truncatedIndex, low)
	}
	g.resumeLaggingFollowers()
}

// resumeLaggingFollowers sends a heartbeat to each follower that needs entries from disk. Its response triggers the
// appends again, and arrives only when the follower has processed the earlier ones.
func (g *Group) resumeLaggingFollowers() {
	for index := range g.members {
		if to := &g.members[index]; g.leader != nil && to.link != nil && to.Next < g.log.getFirstCachedIndex() {
			g.sendHeartbeat(to)
		}
	}
}

// NeedsEntries reports whether the next entry of a live follower is in [low, high).
func (g *Group) NeedsEntries(low, high uint64) bool {
	return g.leader != nil && slices.ContainsFunc(g.members, func(m member) bool { return m.link != nil && m.isLive() && low <= m.Next && m.Next < high })
}

// CancelLoad ends a Host.LoadEntries without a result. A follower that still lags causes another.
func (g *Group) CancelLoad() {
	g.log.loading = false
	g.resumeLaggingFollowers()
}

// DropLoadedEntries frees the entries of the last FinishLoad.
func (g *Group) DropLoadedEntries() { g.log.loaded = nil }

// RetainsEntries reports whether applied entries stay cached for a follower.
func (g *Group) RetainsEntries() bool { return g.log.retainTicks > 0 }

// LimitRetainedEntries bounds the applied entries that stay cached for a follower.
func (g *Group) LimitRetainedEntries(sizeBytes int) {
	g.log.retainBytes = min(sizeBytes, catchUpCacheBytes)
	g.log.evictEntries(g.appliedIndex)
}

// tickCache ends the retention that a load started.
func (g *Group) tickCache() {
	if c := &g.log; c.retainTicks > 0 {
		if c.retainTicks--; c.retainTicks == 0 {
			c.loaded = nil
			c.evictEntries(g.appliedIndex)
		}
	}
}
