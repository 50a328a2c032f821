package shard

import (
	"errors"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The majorities of two memberships need not share a voter, so a change can advance the time by which
// records expire: see clock.Bounds. The new membership carries that advance as a delay, until the earlier TTLs have ended.

// maxExpiryDelayCount bounds the size of a membership.
const maxExpiryDelayCount = 4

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
	advanceMs := readings.GetMaxExpiry(s.GetNodeID(), nextVoters) - bounds.Expiry
	if !canAdvance {
		advanceMs = min(advanceMs, 0)
	}
	next.ExpiryDelays = nil
	for _, delay := range s.GetMembership().ExpiryDelays {
		if s.isActiveDelay(delay, bounds) {
			next.ExpiryDelays = appendExpiryDelay(next.ExpiryDelays, int64(delay.DelayMs)+advanceMs, delay.EndTimeMs)
		}
	}
	next.ExpiryDelays = appendExpiryDelay(next.ExpiryDelays, advanceMs, lastExpiry)
	return nil
}
