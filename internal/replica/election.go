package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// TickInterval is the time between calls of Tick.
	TickInterval = 50 * time.Millisecond
	// AuditInterval is the time between calls of Audit.
	AuditInterval = transport.RequirementDuration / 4

	maxSilentAudits = 2
	// voteTicks is the time that an election gets before another starts. It
	// doubles with each failure, so that slow syncs cannot prevent all elections.
	voteTicks       = 4
	maxVoteTicks    = 40
	maxPreVoteTicks = 10
	// unfitDelayTicks lets the other replicas campaign first.
	unfitDelayTicks = 20
)

// electionTimer replaces the library's. A follower with a leader runs no timer:
// node liveness tells it when the leader is gone.
type electionTimer struct {
	ticksLeft int
	// The counts are since the last known leader.
	preVoteCount, termCount int
	silentAudits            int
	// transferTerm is the term that a leadership transfer asked this replica to win.
	transferTerm uint64
}

// refreshRole reads the role, the term and the leader from the library, and
// reacts to their changes.
func (r *Replica) refreshRole() {
	status := r.loadLibrary().BasicStatus()
	termChanged, leaderChanged := status.GetTerm() != r.term, status.Lead != r.leaderID
	r.role, r.term, r.leaderID = status.RaftState, status.GetTerm(), status.Lead
	r.needsReady = true
	if r.leader != nil && (termChanged || r.role != raft.StateLeader) {
		r.endLeadership()
	}
	if r.leader == nil && r.role == raft.StateLeader {
		r.beginLeadership()
	}
	switch {
	case r.leaderID != 0 && (leaderChanged || termChanged):
		r.election.preVoteCount, r.election.termCount = 0, 0
		r.follower.needsRequest = true
	case r.leaderID == 0 && termChanged:
		ticks := min(voteTicks<<min(r.election.termCount, 8), maxVoteTicks)
		r.election.ticksLeft = ticks + rand.IntN(ticks)
		r.election.termCount++
	case leaderChanged:
		r.scheduleCampaign()
	}
}

// scheduleCampaign staggers the live voters by rank, so that they do not split the vote.
func (r *Replica) scheduleCampaign() {
	rank, ownPriority := 0, r.getPriority(r.id, r.nodeID)
	for index := range r.members {
		other := &r.members[index]
		if !other.isLearner && other.link != nil && other.isLive() && !other.link.IsSuspect() && r.getPriority(other.id, other.nodeID) < ownPriority {
			rank++
		}
	}
	r.election.preVoteCount, r.election.ticksLeft = 0, 0
	if rank > 0 {
		r.election.ticksLeft = rank + 1
	}
	if r.host.IsUnfit() {
		r.election.ticksLeft += unfitDelayTicks
	}
	if r.election.ticksLeft == 0 && r.leaderID == 0 {
		r.startCampaign()
	}
}

// getPriority is lowest for the preferred node. The order of the others varies
// by shard, which spreads a failed node's leaderships.
func (r *Replica) getPriority(replicaID uint64, nodeID uint32) uint64 {
	if nodeID == r.preferredNodeID {
		return 0
	}
	mixed := (uint64(r.shard)<<32 | replicaID) * 0x9E3779B97F4A7C15
	return (mixed^mixed>>32)*0x9E3779B97F4A7C15 | 1
}

func (r *Replica) startCampaign() {
	r.election.preVoteCount++
	ticks := min(1+r.election.preVoteCount, maxPreVoteTicks)
	r.election.ticksLeft = ticks + rand.IntN(ticks)
	if r.isVoter() {
		_ = r.loadLibrary().Campaign()
		r.refreshRole()
	}
}

func (r *Replica) tickElection() (busy bool) {
	if r.leaderID != 0 {
		// A message can be processed after the loss of its connection was.
		if link := r.findLink(r.leaderID); link != nil && link.GetLiveStoreID() != 0 {
			return false
		}
		r.forgetLeader()
	} else if r.election.ticksLeft--; r.election.ticksLeft <= 0 {
		r.startCampaign()
	}
	return true
}

func (r *Replica) forgetLeader() {
	if r.role == raft.StateFollower && r.leaderID != 0 {
		_ = r.loadLibrary().ForgetLeader()
		r.refreshRole()
	}
}

// handlePreVote first drops the leader if the request shows it to be gone. The
// library ignores votes while it knows a leader.
func (r *Replica) handlePreVote(sender *member, m *wire.Message) {
	if r.leader != nil && sender != nil {
		// The sender does not know this leader, so it needs a heartbeat.
		sender.commitIndex = 0
	} else if link := r.findLink(r.leaderID); m.From == r.leaderID || (link != nil && link.IsSuspect()) {
		r.forgetLeader()
	}
	r.stepMessage(sender, m, false)
}

// HandlePeerChange reacts to a new connection to a node (up), or the loss of one.
func (r *Replica) HandlePeerChange(link Link, up bool) {
	if !r.active {
		return
	}
	peer := r.findMemberOnNode(link.GetNodeID())
	switch {
	case r.leader != nil && peer != nil:
		// Messages may be lost, and the follower may have restarted.
		peer.commitIndex, peer.stableTicks = 0, 0
		r.reportAcknowledgement(peer)
		r.library.ReportUnreachable(peer.id)
		if up {
			r.broadcastHeartbeat()
		}
	case !up && r.findLink(r.leaderID) == link:
		r.forgetLeader()
	case up && peer != nil && r.role == raft.StatePreCandidate:
		r.scheduleCampaign()
	}
}
