// Package kv is the state machine of one shard. It does no I/O.
//
// The leader evaluates a request once (Evaluator) and logs its effects: the
// resulting records and the response. Every replica applies effects to its
// memtable (State), and never reads the engine to do so.
package kv

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// State is the applied state of a shard that is not yet in the engine.
type State struct {
	active *memtable.Table
	// frozen is being flushed, or nil.
	frozen *memtable.Table
	// generation grows when records leave the memtables. A record that was
	// fetched from the engine in an earlier generation may be stale.
	generation uint64
	cacheOwner recordcache.Owner
	// hasDeletions is set if active has a tombstone.
	hasDeletions bool

	time     shardtime.Time
	expiries expiryRange
	// lastInheritedExpiry covers the records that an earlier release has left out of expiries. It is 0 if unknown.
	lastInheritedExpiry uint64
	// effectCount counts the effects that this State has applied.
	effectCount uint64
	// lastVersion is the highest version of any record, deleted ones included.
	lastVersion uint64
	// importFence is immutable, or nil.
	importFence  *nodev1.ImportFence
	sessions     sessionTable
	graceBounds  graceBounds
	transactions transactionTable
	// timerPrefix is immutable, and nil before the first timer.
	timerPrefix []byte
	// firstNewTimerMs is the earliest time of the timers that were applied since the last sweep began, or 0.
	firstNewTimerMs uint64

	erasures       erasureList
	erasureKeys    []*nodev1.ErasureKey
	erasureEndMs   uint64
	foreignResults foreignResults
	// suspension is immutable, or nil.
	suspension *nodev1.Suspension
}

// NewState returns the state that follows a flush or a snapshot.
func NewState(applied *nodev1.AppliedState) (*State, error) {
	sessions, err := decodeSessions(applied.Sessions)
	if err != nil {
		return nil, err
	}
	return &State{
		active:      memtable.New(),
		generation:  1,
		cacheOwner:  recordcache.NewOwner(),
		time:        shardtime.FromState(applied),
		expiries:    expiryRange{first: applied.FirstExpiryMs, last: applied.LastExpiryMs},
		lastVersion: applied.LastVersion,
		importFence: applied.ImportFence,
		sessions:    sessions,
		graceBounds: applied.GraceBounds,

		timerPrefix:  applied.TimerPrefix,
		transactions: newTransactionTable(applied),
		erasures:     applied.Erasures,
		erasureKeys:  applied.ErasureKeys,
		erasureEndMs: applied.ErasureEndMs,
		suspension:   applied.Suspension,

		lastInheritedExpiry: applied.LastInheritedExpiryMs,
		foreignResults:      foreignResults{count: applied.ForeignResultCount, retentionEndMs: applied.ForeignResultEndMs},
	}, nil
}

// ApplyEntry applies a committed entry, and reports whether it asks for a checksum.
func (s *State) ApplyEntry(entry []byte) (checksumRequested bool, err error) {
	reader := newEntryReader(entry)
	s.applyTime(&reader)
	var next effect
	s.expiries.dropExpired(s.time.Deadline)
	for reader.readEffect(&next) {
		s.effectCount++
		switch next.tag {
		case tagResult:
			s.sessions.applyResult(&next, s.time.Deadline)
			continue
		case tagGrace:
			s.graceBounds = s.graceBounds.replaceBound(next.graceBound)
			continue
		case tagFence, tagNoFence:
			s.importFence, s.lastVersion = next.fence, max(s.lastVersion, next.lastVersion)
			continue
		case tagRequest:
			continue
		case tagSuspension:
			if err := s.applySuspension(next.message); err != nil {
				return false, err
			}
			continue
		case tagForeignResult:
			s.applyForeignResult(next.kind, next.expiresAt)
			continue
		case tagErasure, tagNoErasure:
			if err := s.applyErasure(&next); err != nil {
				return false, err
			}
			continue
		case tagIntent, tagResolution, tagDecision, tagNoDecision:
			if err := s.applyTransactionEffect(&next); err != nil {
				return false, err
			}
			continue
		}
		record, err := keyspace.DecodeRecord(next.record)
		if err != nil || len(next.key) <= keyspace.PrefixSize {
			return false, fmt.Errorf("decode effect with a key of %d bytes: %w", len(next.key), wire.ErrMalformed)
		}
		switch kind := keyspace.GetKind(next.key); {
		case kind.IsUserData():
			s.lastVersion = max(s.lastVersion, record.Version)
			if record.ExpiresAt > s.time.Deadline {
				s.expiries.addExpiry(record.ExpiresAt)
			}
		case kind == keyspace.KindTimer && record.Version != 0:
			err := s.applyTimer(next.key)
			if err != nil {
				return false, err
			}
		case kind == keyspace.KindTimer && isMarker(next.key):
			s.advanceErasureEnd(s.time.Deadline)
		}
		s.active.Put(next.key, next.record)
		s.hasDeletions = s.hasDeletions || len(next.record) == 0
	}
	s.sessions.sweepExpired(s.time.Deadline)
	return reader.flags&flagChecksum != 0, reader.getError()
}

// GetShardTime returns the time of the last applied entry.
func (s *State) GetShardTime() shardtime.Time { return s.time }

// GetEffectCount changes with every entry that has more than a time.
func (s *State) GetEffectCount() uint64 { return s.effectCount }

// GetMemtableSize returns the bytes that the memtables hold.
func (s *State) GetMemtableSize() int {
	if s.frozen == nil {
		return s.active.GetSize()
	}
	return s.active.GetSize() + s.frozen.GetSize()
}

// Export returns the fields of the applied state that this package owns.
func (s *State) Export() *nodev1.AppliedState {
	return &nodev1.AppliedState{
		ShardTimeMs:    s.time.Deadline,
		RetentionLagMs: s.time.RetentionLag,
		Rewinds:        s.time.Rewinds,
		RewindBound:    s.time.RewindBound,
		FirstExpiryMs:  s.expiries.first,
		LastExpiryMs:   s.expiries.last,
		LastVersion:    s.lastVersion,
		ImportFence:    s.importFence,
		GraceBounds:    s.graceBounds,
		Sessions:       s.sessions.encodeSessions(s.time.Deadline),
		TimerPrefix:    s.timerPrefix,
		Erasures:       s.erasures,
		ErasureKeys:    s.erasureKeys,
		ErasureEndMs:   s.erasureEndMs,
		Suspension:     s.suspension,
		Intents:        s.ListIntents(),
		Decisions:      s.ListDecisions(),

		LastInheritedExpiryMs: s.lastInheritedExpiry,
		ForeignResultCount:    s.foreignResults.count,
		ForeignResultEndMs:    s.foreignResults.retentionEndMs,
	}
}

// FreezeMemtable starts a new memtable and returns the old one, which stays
// readable until DropFrozen. At most one table is frozen.
func (s *State) FreezeMemtable() *memtable.Table {
	s.frozen, s.active, s.hasDeletions = s.active, memtable.New(), false
	return s.frozen
}

// HasDeletions reports whether a record was deleted since FreezeMemtable.
func (s *State) HasDeletions() bool { return s.hasDeletions }

// GetCacheOwner returns the owner of the shard's cached records.
func (s *State) GetCacheOwner() recordcache.Owner { return s.cacheOwner }

// DropFrozen releases the frozen memtable once the engine and the cache hold its records.
func (s *State) DropFrozen() {
	s.frozen = nil
	s.generation++
}

// GetMemtables returns the memtables, newest first. The second may be nil.
func (s *State) GetMemtables() []*memtable.Table { return []*memtable.Table{s.active, s.frozen} }

func (s *State) findUnflushed(key []byte) ([]byte, bool) {
	record, found := s.active.Get(key)
	if !found && s.frozen != nil {
		return s.frozen.Get(key)
	}
	return record, found
}
