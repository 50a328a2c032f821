package kv

import (
	"math"
	"time"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// VersionGap exceeds the writes that a shard can have lost.
	VersionGap = 1 << 40
	// versionsPerMicrosecond exceeds the rate of every shard, and lets the time pass the versions that earlier releases have derived from it.
	versionsPerMicrosecond = 1 << 10
	// maxVersionMicroseconds keeps a wrong clock from exhausting the versions.
	maxVersionMicroseconds = 1<<52 - 1
	// minVersionLead is about a second. A counter that is closer to the time may be ahead of it, by a slow clock.
	minVersionLead = 1 << 30

	// AnyLossTime is the Suspension.loss_time_ms from LossFormatVersion on, when every intent without an origin precedes the loss.
	AnyLossTime = math.MaxUint64
)

// SkipLostVersions returns a multiple of VersionGap that exceeds lastVersion by more than VersionGap.
func SkipLostVersions(lastVersion uint64) uint64 { return (lastVersion/VersionGap + 2) * VersionGap }

// SkipIssuedVersions returns the version counter of a shard that continues at now from a copy with lastVersion. It exceeds the
// versions of the lost writes, and those of the imports and other histories that have followed the copy.
func SkipIssuedVersions(lastVersion uint64, now time.Time) uint64 {
	microseconds := uint64(min(max(now.UnixMicro(), 0), maxVersionMicroseconds))
	if counter := microseconds * versionsPerMicrosecond; counter >= lastVersion+minVersionLead {
		return counter
	}
	// The rounding removes the difference between two copies, and a shard assigns fewer than one version per microsecond.
	return SkipLostVersions(lastVersion) + microseconds
}

// GetVersionLead returns the time after now from which SkipIssuedVersions of lastVersion is not ahead of the time. It is negative if that has passed.
func GetVersionLead(lastVersion uint64, now time.Time) time.Duration {
	return time.UnixMicro(int64((lastVersion+minVersionLead)/versionsPerMicrosecond) + 1).Sub(now)
}

// BeginHistory changes the state of a shard that continues after a restore, a recovery or a trusted disk.
// lossTimeMs is 0 if all shards return to one cut, at which presumed abort is right.
func BeginHistory(state *nodev1.AppliedState, lastVersion, lossTimeMs uint64) {
	// Lost writes may have deleted keys, so the fence is no longer valid.
	state.LastVersion, state.ImportFence = lastVersion, nil
	state.Suspension = &nodev1.Suspension{MaxVersion: lastVersion, LossTimeMs: max(lossTimeMs, state.Suspension.GetLossTimeMs())}
}

// BeginEpoch is BeginHistory in a running replica. It precedes the first entry of the epoch of term.
func (s *State) BeginEpoch(term uint64) {
	state := &nodev1.AppliedState{Suspension: s.suspension}
	BeginHistory(state, SkipIssuedVersions(s.lastVersion, format.GetEpochTime(term)), AnyLossTime)
	s.lastVersion, s.importFence, s.suspension = state.LastVersion, state.ImportFence, state.Suspension
	s.effectCount++
}
