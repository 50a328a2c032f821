package backup

import (
	"slices"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// computeExpiryDelays returns one delay that covers those of source and the change to the new voters, or none.
func (i installation) computeExpiryDelays(source *nodev1.AppliedState) []*nodev1.ExpiryDelay {
	result := &nodev1.ExpiryDelay{}
	for _, delay := range source.Membership.GetExpiryDelays() {
		if delay.EndTimeMs > source.ShardTimeMs {
			result.DelayMs, result.EndTimeMs = max(result.DelayMs, delay.DelayMs), max(result.EndTimeMs, delay.EndTimeMs)
		}
	}
	if advanceMs := i.computeAdvance(source.Membership); advanceMs > 0 {
		result.DelayMs = min(result.DelayMs+advanceMs, clock.MaxDeviationMs)
		result.EndTimeMs = max(result.EndTimeMs, source.LastExpiryMs, source.LastInheritedExpiryMs)
	}
	if result.EndTimeMs <= source.ShardTimeMs {
		return nil
	}
	return []*nodev1.ExpiryDelay{result}
}

// computeAdvance returns how far the latest new voter is ahead of the time that a majority of the former voters has reached.
func (i installation) computeAdvance(former *nodev1.Membership) (advanceMs uint32) {
	if i.statuses == nil {
		return 0
	}
	for _, member := range i.membership.Members {
		var lagsMs []uint32
		for _, formerMember := range former.GetMembers() {
			if !formerMember.Learner {
				lagsMs = append(lagsMs, getMaxClockLag(i.statuses[member.NodeId], formerMember))
			}
		}
		if slices.Sort(lagsMs); len(lagsMs) > 0 {
			advanceMs = max(advanceMs, lagsMs[len(lagsMs)/2])
		}
	}
	return advanceMs
}

// getMaxClockLag bounds how far voter was behind the node of status, if that has measured it. A placeholder may have been on any peer.
func getMaxClockLag(status *nodev1.NodeStatus, voter *nodev1.Member) uint32 {
	maxLagMs := uint32(clock.MaxUnstoredLagMs)
	for nodeID, lagMs := range status.GetPeerClockLagsMs() {
		if nodeID == voter.NodeId || voter.IsPlaceholder() {
			maxLagMs = max(maxLagMs, lagMs)
		}
	}
	return maxLagMs
}
