package consensus

import (
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A replica whose log may have lost its last frames is no witness of what a majority has acknowledged,
// until its own comparison has ended. See journal/damaged-last-frame.md.

// SetTailLoss tells the replica whether the host's log may lack its end, after damage or as an old copy.
func (g *Group) SetTailLoss(loss logstore.TailLoss) { g.activation.tailLoss = loss }

// describeLogEnd returns the answer to another replica's comparison.
func (g *Group) describeLogEnd() (logEnd, logstore.TailLoss) {
	switch a := &g.activation; {
	case a.tailLoss == logstore.TailLossNone || g.IsDiskCurrent():
		return g.getLogEnd(), logstore.TailLossNone
	case a.hasCompared && a.comparison == nil:
		return a.floor, logstore.TailLossNone
	default:
		return g.getLogEnd(), a.tailLoss
	}
}

// listNonWitnesses returns the voters whose answers do not count. A power loss can tear a frame on every
// node, so a possible loss counts as none once all have answered.
func (g *Group) listNonWitnesses(membership *nodev1.Membership, hasAllAnswers bool) (voters []*nodev1.Member) {
	for _, voter := range membership.Members {
		loss := g.activation.comparison.answers[voter.ReplicaId].tailLoss
		if !voter.Learner && (loss == logstore.TailLossCertain || loss == logstore.TailLossPossible && !hasAllAnswers) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// hasLostOnlyCopy reports a certain loss on a shard's only voter, which only an operator can accept.
func (g *Group) hasLostOnlyCopy() bool {
	a := &g.activation
	return a.tailLoss == logstore.TailLossCertain && !a.hasCompared && !g.hasOtherVoter(a.comparison.memberships[0])
}

func describeNonWitnesses(voters []*nodev1.Member) string {
	if len(voters) == 0 {
		return ""
	}
	var nodeIDs []uint32
	for _, voter := range voters {
		nodeIDs = append(nodeIDs, voter.NodeId)
	}
	slices.Sort(nodeIDs)
	return fmt.Sprintf("; nodes %v do not count, because the end of their logs is damaged or their directories were exchanged, so they may lack acknowledged writes", nodeIDs)
}
