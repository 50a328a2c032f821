// Package shardtime defines the two logged clocks of a shard, and which records
// have expired by them.
package shardtime

import (
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Time is a shard's time at one log index. A record that has expired at one index
// has expired at every later one, so each replica may discard it when it likes.
type Time struct {
	// Deadline follows cluster time, in Unix milliseconds. Data records and sessions expire by it.
	Deadline uint64
	// RetentionLag is Deadline minus the retention time.
	RetentionLag int64
	// Rewinds is immutable, and ordered by descending time, all above Deadline.
	Rewinds []*nodev1.Rewind
	// RewindBound is immutable, and nil before the first rewind. It has the highest time and version of any.
	RewindBound *nodev1.Rewind
}

// FromState returns the time of state, which may be nil.
func FromState(state *nodev1.AppliedState) Time {
	return Time{Deadline: state.GetShardTimeMs(), RetentionLag: state.GetRetentionLagMs(), Rewinds: state.GetRewinds(), RewindBound: state.GetRewindBound()}
}

// GetRetention returns the retention time, by which idempotency records
// expire. It never decreases, and advances at most by measured monotonic time.
func (t *Time) GetRetention() uint64 { return t.ToRetention(t.Deadline) }

// ToRetention returns the retention time at deadline, if no clock steps until then.
func (t *Time) ToRetention(deadline uint64) uint64 { return deadline - uint64(t.RetentionLag) }

// ToDeadline is the inverse of ToRetention.
func (t *Time) ToDeadline(retention uint64) uint64 { return retention + uint64(t.RetentionLag) }

// HasExpired reports whether a record of a kind is absent at t.
func (t *Time) HasExpired(kind keyspace.Kind, record keyspace.Record) bool {
	if kind.UsesRetentionTime() {
		return record.IsExpired(t.GetRetention())
	}
	for _, rewind := range t.Rewinds {
		if record.Version <= rewind.LastVersion {
			return record.IsExpired(rewind.TimeMs)
		}
	}
	return record.IsExpired(t.Deadline)
}

// SetDeadline moves Deadline in either direction. lastVersion is the highest
// version of any record so far.
func (t *Time) SetDeadline(deadline, lastVersion uint64) {
	if deadline < t.Deadline {
		t.Rewinds = append(slices.Clip(t.Rewinds), &nodev1.Rewind{TimeMs: t.Deadline, LastVersion: lastVersion})
		t.RewindBound = &nodev1.Rewind{TimeMs: max(t.Deadline, t.RewindBound.GetTimeMs()), LastVersion: lastVersion}
	}
	for len(t.Rewinds) > 0 && t.Rewinds[len(t.Rewinds)-1].TimeMs <= deadline {
		t.Rewinds = t.Rewinds[:len(t.Rewinds)-1]
	}
	t.Deadline = deadline
}
