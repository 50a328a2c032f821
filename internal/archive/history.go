package archive

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// NewHistory describes the first replicas of a shard that restore or recover creates.
type NewHistory struct {
	Membership *nodev1.Membership
	// Source is nil for a shard that starts empty. The metadata group does, and takes its plan from the topology.
	Source ShardReader
	// RaiseCounter maps the source's highest record version to that of the new replicas.
	RaiseCounter func(lastVersion uint64) uint64
	// LastExpiryMs is the last expiry time of the source's data records. It is 0 if the source is from another cluster.
	LastExpiryMs uint64
	// LossTime follows the entries that the shard has lost. It is zero if all shards return to one cut.
	LossTime time.Time
	// FormatVersion is that of the cluster that gets the replicas.
	FormatVersion uint32
}

// NewRestoredHistory returns the history of a shard in the cluster that restores m. It is the same whoever installs it.
func (m *Manifest) NewRestoredHistory(topology *nodev1.Topology, membership *nodev1.Membership, source ShardReader) NewHistory {
	history := NewHistory{Membership: membership, Source: source, FormatVersion: format.GetVersion(topology)}
	history.RaiseCounter = func(lastVersion uint64) uint64 {
		// A node of the previous release may install another replica of the shard.
		if history.FormatVersion < kv.LossFormatVersion {
			return lastVersion + topology.Restore.GetVersionGap()
		}
		return kv.SkipIssuedVersions(lastVersion, time.UnixMicro(topology.Restore.GetTimeUs()))
	}
	if m.CutTime.IsZero() {
		history.LossTime = m.EndTime
	}
	return history
}

// WriteSnapshot sends the snapshot from which each replica starts.
func (h NewHistory) WriteSnapshot(ctx context.Context, shardID uint32, send snapshot.SendFunc) error {
	if h.Source == nil {
		state := &nodev1.AppliedState{Index: 1, Term: 1, Membership: h.Membership}
		if shardID != keyspace.MetadataShard {
			h.beginHistory(state)
		}
		return snapshot.WriteEmpty(state, send)
	}
	return h.Source(ctx, func(receive snapshot.ReceiveFunc) error {
		return snapshot.Rewrite(ctx, receive, func(state *nodev1.AppliedState) {
			membership := h.Membership.CloneVT()
			membership.ExpiryDelays = h.computeExpiryDelays(state)
			state.Membership = membership
			h.beginHistory(state)
		}, send)
	})
}

func (h NewHistory) beginHistory(state *nodev1.AppliedState) {
	lossTimeMs := uint64(max(h.LossTime.UnixMilli(), 0))
	if !h.LossTime.IsZero() && h.FormatVersion >= kv.LossFormatVersion {
		lossTimeMs = kv.AnyLossTime
	}
	kv.BeginHistory(state, h.RaiseCounter(state.LastVersion), lossTimeMs)
}

// computeExpiryDelays returns one delay that covers those of source and the change to the new voters, or none.
func (h NewHistory) computeExpiryDelays(source *nodev1.AppliedState) []*nodev1.ExpiryDelay {
	result := &nodev1.ExpiryDelay{}
	for _, delay := range source.Membership.GetExpiryDelays() {
		if delay.EndTimeMs > source.ShardTimeMs {
			result.DelayMs, result.EndTimeMs = max(result.DelayMs, delay.DelayMs), max(result.EndTimeMs, delay.EndTimeMs)
		}
	}
	if h.LastExpiryMs > source.ShardTimeMs {
		// No survivor may have measured the lost voters' clocks, so they count as late by the most that agreeing clocks can be.
		result.DelayMs, result.EndTimeMs = clock.MaxDeviationMs, max(result.EndTimeMs, h.LastExpiryMs)
	}
	if result.EndTimeMs == 0 {
		return nil
	}
	return []*nodev1.ExpiryDelay{result}
}
