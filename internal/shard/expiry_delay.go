package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The majorities of two memberships need not share a voter, so a change can advance the time by which
// records expire: see clock.Bounds. The new membership carries that advance as a delay, until the earlier TTLs have ended.

// maxExpiryDelayCount bounds the size of a membership.
const maxExpiryDelayCount = 4

// maxProvisionalDelayMs is the longest delay that is set from a provisional reading. A delay can last as long as the longest TTL.
const maxProvisionalDelayMs = 100

func listVoters(membership *nodev1.Membership) (voters []clock.Voter) {
	for _, member := range membership.GetMembers() {
		if !member.Learner {
			voters = append(voters, clock.Voter{NodeID: member.NodeId, StoreID: member.StoreId})
		}
	}
	return voters
}

// isActiveDelay reports whether a TTL may still need delay, given the bounds without a delay.
func (s *Shard) isActiveDelay(delay *nodev1.ExpiryDelay, bounds clock.Bounds) bool {
	bounds.DelayExpiry(int64(delay.DelayMs))
	return uint64(max(int64(s.host.GetClusterTime())+bounds.Expiry, 0)) < delay.EndTimeMs
}

func (s *Shard) getExpiryDelay(bounds clock.Bounds) (delayMs int64) {
	for _, delay := range s.GetMembership().GetExpiryDelays() {
		if s.isActiveDelay(delay, bounds) {
			delayMs = max(delayMs, int64(delay.DelayMs))
		}
	}
	return delayMs
}

// appendExpiryDelay omits a delay that is not positive. At maxExpiryDelayCount it extends the last delay instead.
func appendExpiryDelay(delays []*nodev1.ExpiryDelay, delayMs int64, endTimeMs uint64) []*nodev1.ExpiryDelay {
	if delayMs <= 0 {
		return delays
	}
	if len(delays) < maxExpiryDelayCount {
		delays = append(delays, &nodev1.ExpiryDelay{})
	}
	last := delays[len(delays)-1]
	last.DelayMs, last.EndTimeMs = max(last.DelayMs, uint32(min(delayMs, clock.MaxDeviationMs))), max(last.EndTimeMs, endTimeMs)
	return delays
}

// PrepareMembership sets the expiry delays of next.
func (s stateMachine) PrepareMembership(next *nodev1.Membership) error {
	voters, nextVoters, lastExpiry := listVoters(s.GetMembership()), listVoters(next), s.leader.evaluator.GetLastExpiry()
	if lastExpiry <= s.state.GetShardTime().Deadline {
		next.ExpiryDelays = nil
		return nil
	}
	if len(nextVoters) == len(voters) {
		return nil
	}
	// After a change to an even count, every majority contains a majority of the previous voters.
	canAdvance := len(nextVoters)%2 == 1
	readings := s.host.GetClockReadings()
	if readings == nil || s.getTime() == 0 {
		if canAdvance {
			return errors.New("the leader has no cluster time, so the change could shorten TTLs")
		}
		return nil
	}
	bounds := readings.GetBounds(s.GetNodeID(), voters)
	// A voter without a reading counts as the earliest in bounds, and as the latest in nextBase.
	// The earlier delays must not gain that difference at each change, so they count from their own base.
	base, nextBase := max(bounds.Expiry, s.getDelayBase(readings)), readings.GetMaxExpiry(s.GetNodeID(), nextVoters)
	advanceMs := nextBase - bounds.Expiry
	if !canAdvance {
		advanceMs, nextBase = 0, min(nextBase, base)
	}
	if advanceMs > maxProvisionalDelayMs && readings.HasProvisionalReading(voters, bounds.Expiry) {
		return fmt.Errorf("the change would delay expiries by %d ms, so it awaits a prompt sample of each voter's clock", advanceMs)
	}
	next.ExpiryDelays = nil
	for _, delay := range s.GetMembership().ExpiryDelays {
		if s.isActiveDelay(delay, bounds) {
			next.ExpiryDelays = appendExpiryDelay(next.ExpiryDelays, int64(delay.DelayMs)+nextBase-base, delay.EndTimeMs)
		}
	}
	if next.ExpiryDelays = appendExpiryDelay(next.ExpiryDelays, advanceMs, lastExpiry); len(next.ExpiryDelays) > 0 {
		next.ExpiryDelays[0].VoterClocks = s.listVoterClocks(readings, next, nextBase)
	}
	return nil
}

// listVoterClocks returns the leads over base of the voters that have a reading. base is relative to cluster time.
func (s *Shard) listVoterClocks(readings *clock.Readings, membership *nodev1.Membership, base int64) (clocks []*nodev1.VoterClock) {
	for _, member := range membership.Members {
		if offset, isKnown := readings.GetVoterOffset(s.GetNodeID(), clock.Voter{NodeID: member.NodeId, StoreID: member.StoreId}); isKnown && !member.Learner {
			clocks = append(clocks, &nodev1.VoterClock{ReplicaId: member.ReplicaId, LeadMs: offset - base})
		}
	}
	return clocks
}

// getDelayBase returns the time from which the membership's delays count, relative to cluster time, or math.MinInt64 if it is unknown.
// That time has advanced with the slowest clock since they were set.
func (s *Shard) getDelayBase(readings *clock.Readings) int64 {
	var bases []int64
	if delays := s.GetMembership().ExpiryDelays; len(delays) > 0 {
		for _, current := range s.listVoterClocks(readings, s.GetMembership(), 0) {
			for _, stored := range delays[0].VoterClocks {
				if stored.ReplicaId == current.ReplicaId {
					bases = append(bases, current.LeadMs-stored.LeadMs)
				}
			}
		}
	}
	if len(bases) == 0 {
		return math.MinInt64
	}
	return slices.Min(bases)
}
