// Package nodev1 holds the control interface of a node, and the messages that it stores.
package nodev1

// PlaceholderNodeID is the node ID of a placeholder: a voter that has been
// removed from its node, and stays in the membership to keep the quorum's size.
const PlaceholderNodeID = 0

// IsPlaceholder reports whether the member is a voter without a node, which never answers.
func (x *Member) IsPlaceholder() bool { return x.NodeId == PlaceholderNodeID }

// CanDropVoter reports whether the quorum of one voter fewer is unchanged, or
// still at least a majority of replicaCount.
func (x *Membership) CanDropVoter(replicaCount int) bool {
	voterCount := 0
	for _, member := range x.GetMembers() {
		if !member.Learner {
			voterCount++
		}
	}
	return (voterCount-1)/2 >= min(voterCount, replicaCount)/2
}
