package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

const (
	kindAppend            = wire.MessageKind(raftpb.MsgApp)
	kindAppendResponse    = wire.MessageKind(raftpb.MsgAppResp)
	kindHeartbeat         = wire.MessageKind(raftpb.MsgHeartbeat)
	kindHeartbeatResponse = wire.MessageKind(raftpb.MsgHeartbeatResp)
	kindPreVote           = wire.MessageKind(raftpb.MsgPreVote)
	kindPreVoteResponse   = wire.MessageKind(raftpb.MsgPreVoteResp)
	kindVote              = wire.MessageKind(raftpb.MsgVote)
	kindVoteResponse      = wire.MessageKind(raftpb.MsgVoteResp)
	kindTimeoutNow        = wire.MessageKind(raftpb.MsgTimeoutNow)
)

// IsFromLeader reports whether only a leader sends messages of this kind.
func IsFromLeader(kind wire.MessageKind) bool { return kind == kindAppend || kind == kindHeartbeat }

// libraryMessage holds a raftpb.Message and the targets of its pointer fields.
type libraryMessage struct {
	message     raftpb.Message
	messageType raftpb.MessageType
	fields      wire.Message
}

func (l *libraryMessage) convertMessage(source *wire.Message) *raftpb.Message {
	l.messageType, l.fields = raftpb.MessageType(source.Kind), *source
	m, f := &l.message, &l.fields
	if m.Type == nil {
		m.Type, m.To, m.Term, m.Index, m.LogTerm = &l.messageType, &f.To, &f.Term, &f.Index, &f.LogTerm
		m.Commit, m.Reject, m.RejectHint = &f.Commit, &f.Reject, &f.RejectHint
	}
	// The library keeps the slice, which the decoder reuses.
	m.From, m.Context, m.Entries = &f.From, f.Context, slices.Clone(f.Entries)
	return m
}

// HandleMessage processes a message that arrived over link.
func (g *Group) HandleMessage(link Link, m *wire.Message) {
	if !g.active {
		g.handleActivationMessage(link, m)
	}
	if !g.active || m.Term == 0 {
		return
	}
	sender := g.findMember(m.From)
	if sender == nil {
		g.addGuest(m.From, link)
	}
	fromFollower := g.leader != nil && sender != nil && m.Term == g.term
	switch m.Kind {
	case kindAppend, kindHeartbeat:
		g.handleLeaderMessage(sender, m)
	case kindAppendResponse, kindHeartbeatResponse:
		if fromFollower {
			g.handleFollowerResponse(sender, m)
		} else {
			g.stepMessage(sender, m, m.Term == g.term)
		}
	case kindPreVote:
		if sender != nil {
			sender.voterHint = uint8(m.RejectHint)
		}
		g.handlePreVote(sender, m)
	case kindVote:
		g.handleVoteRequest(sender, m)
	case kindPreVoteResponse:
		g.handlePreVoteResponse(sender, m)
	case kindVoteResponse:
		g.handleVoteResponse(sender, m)
	case wire.KindCampaign:
		g.handleCampaignRequest(m)
	case kindTimeoutNow:
		// For the library, a placeholder is a voter.
		if g.ApplyCommitted(); g.isVoter() {
			g.election.transferTerm = m.Term + 1
			g.stepMessage(sender, m, false)
		}
	case wire.KindConfirm:
		if g.term <= m.Term {
			g.sendMessage(link, wire.Message{Kind: wire.KindConfirmResponse, To: m.From, Term: m.Term, Index: m.Index})
		}
	case wire.KindConfirmResponse:
		if fromFollower {
			g.recordConfirmation(sender, m.Index)
		}
	case wire.KindReadIndex:
		if sender != nil && g.IsReadyLeader() {
			g.awaitConfirmation(confirmation{follower: sender.id, sequence: m.Index})
		}
	case wire.KindReadIndexResponse:
		g.handleReadIndex(sender, m)
	case wire.KindReplicaMissing:
		if fromFollower {
			g.startSnapshot(sender)
		}
	case wire.KindSightings:
		g.reportSightings(link, m)
	case wire.KindSightingsResponse:
		if fromFollower {
			g.recordSightings(sender, m)
		}
	case wire.KindCompare, wire.KindCompareResponse, wire.KindDiverged:
		g.handleActivationMessage(link, m)
	}
}

func (g *Group) handleLeaderMessage(sender *member, m *wire.Message) {
	if m.Term >= g.term {
		g.election.silentAudits = 0
	}
	if m.Kind == kindHeartbeat && m.Term >= g.term {
		g.requiredIndex = m.Index
	}
	if m.Kind == kindHeartbeat && m.Term >= g.term && m.Commit > g.log.lastIndex {
		// A heartbeat's commit index is at most what this replica acknowledged.
		g.host.ReportDamage(fmt.Errorf("old disk: shard %d acknowledged index %d, but its log ends at %d", g.shard, m.Commit, g.log.lastIndex))
		g.active = false
		return
	}
	if m.Kind == kindAppend && m.Term >= g.term && m.Index <= g.hardState.Commit && g.detectDivergence(m) {
		return
	}
	isThrottled := g.host.IsThrottled(g)
	if m.Kind != kindAppend || ((!isThrottled || !g.host.IsFull(g) || g.needsTermStart(m) || g.hasReserveFor(m)) && g.trimEntries(m, isThrottled)) {
		g.stepMessage(sender, m, m.Term == g.term && m.From == g.leaderID)
	}
	if isThrottled || g.throttledTerm != 0 {
		g.reportThrottling()
	}
}

// needsTermStart reports whether the log is about as long as the leader's and
// lacks only the start of its term. Even a full replica takes those few
// entries, because the leader serves no read until they commit. The entries that were
// committed without this replica must fit its room, or each election would add more.
func (g *Group) needsTermStart(m *wire.Message) bool {
	if g.IsExcluded() || g.log.getTerm(g.log.lastIndex) >= m.Term || g.log.lastIndex+maxLagEntries < m.Commit {
		return false
	}
	var missedBytes int64
	for _, entry := range m.Entries {
		if entry.GetIndex() > g.log.lastIndex && entry.GetIndex() <= m.Commit {
			missedBytes += int64(len(entry.Data))
		}
	}
	return missedBytes <= g.host.GetTermStartRoom(g)
}

// stepMessage passes a message to the library. steady promises that it cannot
// change the role, the term or the leader, and is not a vote.
func (g *Group) stepMessage(sender *member, m *wire.Message, steady bool) {
	if g.leader != nil {
		if !g.isDeposedBy(m) {
			return
		}
		// refreshRole ends the leadership, once the library has seen who succeeds it.
		g.role, g.leaderID = raft.StateFollower, 0
	} else if steady && IsFromLeader(m.Kind) && g.handleSteadyMessage(m) {
		return
	}
	library := g.loadLibrary()
	g.needsReady = true
	// The only error is for a response from a replica that was removed.
	if steady && sender != nil {
		// The response to such a message keeps only the From pointer, so the rest is reusable.
		converted := g.scratch.incoming.convertMessage(m)
		converted.From = &sender.id
		_ = library.Step(converted)
		return
	}
	_ = library.Step(new(libraryMessage).convertMessage(m))
	g.refreshRole()
}

func (g *Group) sendMessage(link Link, m wire.Message) {
	if m.Shard, m.From = g.shard, g.id; g.isDamaged && reportsDamage(&m) {
		m.RejectHint = damagedHint
	}
	g.scratch.outgoing = m
	link.SendMessage(&g.scratch.outgoing)
}

func convertOutput(m *raftpb.Message) wire.Message {
	return wire.Message{
		Kind: wire.MessageKind(m.GetType()), To: m.GetTo(), Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Entries: m.Entries,
	}
}

// sendToReplica drops a message whose recipient is on no known node.
func (g *Group) sendToReplica(m wire.Message) {
	link := g.findLink(m.To)
	if link == nil {
		return
	}
	switch {
	case m.Kind == kindHeartbeatResponse:
		g.election.sentReachability = g.measureReachability()
		m.Commit, m.Reject, m.Index, m.LogTerm = g.hardState.Commit, g.host.IsThrottled(g), g.host.GetCompactionProgress(), g.election.sentReachability.encode()
	case m.Kind == kindPreVote:
		m.RejectHint = g.getVoterHint()
	case m.Kind == kindPreVoteResponse && m.Reject:
		m.LogTerm, m.Index = g.log.getTerm(g.log.lastIndex), g.log.lastIndex
	}
	g.sendMessage(link, m)
}

// recordDurability notes that the entries up to index, as they were in term, are durable.
func (g *Group) recordDurability(term, index uint64) {
	// Within one term, an acknowledged prefix is never replaced.
	if term == g.term {
		g.log.durableIndex = max(g.log.durableIndex, index)
		g.log.evictEntries(g.appliedIndex)
	}
}

// ReleaseResponse delivers a response that waited for the log to be durable.
func (g *Group) ReleaseResponse(m *wire.Message) {
	acknowledges := m.Kind == kindAppendResponse && !m.Reject
	if acknowledges {
		g.recordDurability(m.Term, m.Index)
	}
	switch {
	case m.To != g.id:
		g.sendToReplica(*m)
	case !g.active:
	case acknowledges:
		if g.leader != nil && m.Term == g.term {
			g.recordAcknowledgement(g.findMember(g.id), m.Index)
		}
	default:
		m.From = g.id
		g.stepMessage(nil, m, false)
	}
}
