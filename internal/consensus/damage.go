package consensus

import "github.com/dorellpay/onelog/internal/wire"

// A damaged replica cannot read some of its records. Its log is intact, so it votes and
// acknowledges as before. It leads only until an intact voter can.

// damagedHint is the RejectHint of a damaged follower's heartbeat responses and acknowledgements.
const damagedHint = 1

// SetDamaged marks the replica as damaged or intact, and tells its leader.
func (g *Group) SetDamaged(isDamaged bool) {
	if g.isDamaged == isDamaged {
		return
	}
	if g.isDamaged = isDamaged; g.active && g.leader == nil && g.leaderID != 0 {
		g.sendToReplica(wire.Message{Kind: kindHeartbeatResponse, To: g.leaderID, Term: g.term})
	}
}

// IsDamaged returns the last argument of SetDamaged.
func (g *Group) IsDamaged() bool { return g.isDamaged }

// StoreCommitIndex appends the commit index to the log, so that a restart applies all that is applied now.
func (g *Group) StoreCommitIndex() {
	g.Process()
	g.host.AppendLog(g.shard, g.hardState, nil)
}

// reportsDamage reports whether m's RejectHint says if its sender is damaged.
func reportsDamage(m *wire.Message) bool {
	return m.Kind == kindHeartbeatResponse || m.Kind == kindAppendResponse && !m.Reject
}
