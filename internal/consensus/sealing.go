package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// This file decides when a stream sends its batch, and when a follower applies.
// No choice here affects safety.

const (
	// A stream sends its next batch when the last one is acknowledged, so batches grow with
	// the load. If that takes longer than batchInterval, it sends one per interval, up to
	// maxStreamWindow. See journal/replication-streams.md.
	batchInterval   = 2 * time.Millisecond
	maxStreamWindow = 64
	// lazyInterval separates the batches for a follower that no commit waits for.
	lazyInterval = 4 * time.Millisecond
	// applyDelay lets a follower apply several entries of a shard while its state is in the CPU cache.
	applyDelay = 32 * time.Millisecond
	// maxBatchSize seals a batch whatever the window.
	maxBatchSize = 256 << 10
)

// SealBatches sends the open batches that are due. It returns the time until the next
// one is, unless an acknowledgement comes first.
func (s *StreamSet) SealBatches() (timeout time.Duration) {
	timeout = math.MaxInt64
	s.listed = slices.DeleteFunc(s.listed, func(stream *Stream) bool {
		delay := stream.getSealDelay()
		if delay <= 0 {
			stream.sealBatch()
		} else {
			timeout = min(timeout, delay)
		}
		stream.isListed = stream.open.recordCount > 0 && stream.link.GetStream(stream.shard) == stream
		if !stream.isListed || delay > batchInterval {
			stream.releaseSubmission()
		}
		return !stream.isListed
	})
	return timeout
}

func (s *Stream) getSealDelay() time.Duration {
	switch count := s.batches.GetCount(); {
	case count >= maxStreamWindow:
		return math.MaxInt64
	case !s.open.isUrgent:
		return s.sealTime + lazyInterval - s.set.now
	case count > 0:
		return s.sealTime + batchInterval - s.set.now
	default:
		return 0
	}
}

// rankFollowers marks the followers as lazy without which a majority of faster voters remains.
func (g *Group) rankFollowers() {
	const unusable = time.Duration(math.MaxInt64)
	roundTrips := make([]time.Duration, 0, 16)
	for index := range g.members {
		roundTrip, voter := unusable, &g.members[index]
		if voter.link == nil && !g.host.IsUnfit() {
			roundTrip = 0
		} else if voter.link != nil && voter.State == tracker.StateReplicate && !voter.throttled {
			if stream := voter.link.GetStream(g.shard); stream != nil {
				roundTrip = stream.getRoundTrip()
			}
		}
		roundTrips = append(roundTrips, roundTrip)
	}
	for index := range g.members {
		g.members[index].isLazy = hasMajorityAt(g.members, func(other int) bool { return roundTrips[other] < roundTrips[index] })
	}
}

// getRoundTrip counts a batch that is overdue as if it were acknowledged now.
func (s *Stream) getRoundTrip() time.Duration {
	if s.batches.GetCount() > 0 {
		if age := s.set.now - s.batches.Peek().sealTime; age > s.roundTrip+lazyInterval {
			return age
		}
	}
	return s.roundTrip
}

func hasMajorityAt(members []member, predicate func(index int) bool) bool {
	balance := 0
	for index := range members {
		switch {
		case members[index].isLearner:
		case predicate(index):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// applicableGroup is a follower with committed entries to apply.
type applicableGroup struct {
	group   *Group
	dueTime time.Duration
}

// scheduleApply delays the entries unless they are large, or a read may wait for them.
func (s *StreamSet) scheduleApply(g *Group) {
	if g.log.cachedBytes > maxBatchSize || !g.caughtUp || g.appliedIndex < g.reads.awaitedIndex {
		s.host.ScheduleGroup(g)
	} else if !g.isApplicable {
		g.isApplicable = true
		s.applicable.Push(applicableGroup{g, s.now + applyDelay})
	}
}

// ScheduleApplies schedules the followers whose delay has ended, and reports whether there
// were any. The worker calls it after the output that others wait for.
func (s *StreamSet) ScheduleApplies() (hasScheduled bool) {
	for ; s.applicable.GetCount() > 0 && s.applicable.Peek().dueTime <= s.now; hasScheduled = true {
		g := s.applicable.Pop().group
		g.isApplicable = false
		s.host.ScheduleGroup(g)
	}
	return hasScheduled
}
