package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

// divergence is the knowledge that two replicas have committed different entries
// at one index, which takes a failure outside the fault model. Each history may
// hold acknowledged writes, so all replicas stop until an operator has chosen one.
type divergence struct {
	// cause is set if this replica's committed entries contradict its leader's.
	// It then stays stopped, and tells the other members at every tick.
	cause string
	// memberIDs are the connected members whose committed entries contradict a leader's.
	memberIDs []uint64
}

func (g *Group) hasDiverged() bool {
	return g.divergence.cause != "" || len(g.divergence.memberIDs) > 0
}

// detectDivergence checks an append of a current leader that starts within the committed entries.
func (g *Group) detectDivergence(m *wire.Message) bool {
	conflicts := func(index, term uint64) bool {
		if index < g.log.truncatedIndex {
			return term > g.log.getTerm(g.log.truncatedIndex)
		}
		return index <= g.hardState.Commit && term != g.log.getTerm(index)
	}
	overlap := m.Entries[:min(uint64(len(m.Entries)), g.hardState.Commit-m.Index)]
	if !conflicts(m.Index, m.LogTerm) && !slices.ContainsFunc(overlap, func(entry *raftpb.Entry) bool { return conflicts(entry.GetIndex(), entry.GetTerm()) }) {
		return false
	}
	g.declareDivergence(m.Term)
	return true
}

func (g *Group) declareDivergence(leaderTerm uint64) {
	g.divergence.cause = fmt.Sprintf("its committed entries up to index %d contradict the log of the leader of term %d", g.hardState.Commit, leaderTerm)
	g.logger.Error("the replicas have diverged; stopping the shard", "shard", g.shard, "cause", g.divergence.cause)
	g.Deactivate()
	g.tickDivergence()
}

// rejectAcknowledgement handles one beyond the leader's log. A follower answers
// an append before its commit index with that index, so it has other entries.
func (g *Group) rejectAcknowledgement(follower *member) {
	g.sendMessage(follower.link, wire.Message{Kind: wire.KindDiverged, To: follower.id, Term: g.term, Reject: true})
	g.recordDivergence(follower.id)
}

// recordDivergence stops this replica while a diverged member is connected.
func (g *Group) recordDivergence(replicaID uint64) {
	if g.findMember(replicaID) != nil && !slices.Contains(g.divergence.memberIDs, replicaID) {
		g.divergence.memberIDs = append(g.divergence.memberIDs, replicaID)
		g.Deactivate()
	}
}

func (g *Group) tickDivergence() {
	g.divergence.memberIDs = slices.DeleteFunc(g.divergence.memberIDs, func(replicaID uint64) bool {
		diverged := g.findMember(replicaID)
		return diverged == nil || !diverged.isLive()
	})
	if g.divergence.cause == "" {
		return
	}
	for index := range g.members {
		if other := &g.members[index]; other.link != nil && other.isLive() {
			g.sendMessage(other.link, wire.Message{Kind: wire.KindDiverged, To: other.id, Term: g.term})
		}
	}
}

func (g *Group) describeDivergence() string {
	if len(g.divergence.memberIDs) == 0 || g.divergence.cause != "" {
		return g.divergence.cause
	}
	var nodeIDs []uint32
	for _, replicaID := range g.divergence.memberIDs {
		if diverged := g.findMember(replicaID); diverged != nil {
			nodeIDs = append(nodeIDs, diverged.nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return fmt.Sprintf("nodes %v have committed other entries than a leader", nodeIDs)
}
