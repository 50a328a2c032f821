package replica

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
func (r *Replica) HandleMessage(link Link, m *wire.Message) {
	if !r.active {
		r.recordWitness(link.GetNodeID(), m.Kind)
	}
	if !r.active || m.Term == 0 {
		return
	}
	sender := r.findMember(m.From)
	if sender == nil {
		r.addGuest(m.From, link)
	}
	fromFollower := r.leader != nil && sender != nil && m.Term == r.term
	switch m.Kind {
	case kindAppend, kindHeartbeat:
		r.handleLeaderMessage(sender, m)
	case kindAppendResponse, kindHeartbeatResponse:
		if fromFollower {
			r.handleFollowerResponse(sender, m)
		} else {
			r.stepMessage(sender, m, m.Term == r.term)
		}
	case kindPreVote:
		r.handlePreVote(sender, m)
	case kindVote, kindVoteResponse, kindPreVoteResponse:
		r.stepMessage(sender, m, false)
	case kindTimeoutNow:
		r.election.transferTerm = m.Term + 1
		r.stepMessage(sender, m, false)
	case wire.KindConfirm:
		if r.term <= m.Term {
			r.sendMessage(link, wire.Message{Kind: wire.KindConfirmResponse, To: m.From, Term: m.Term, Index: m.Index})
		}
	case wire.KindConfirmResponse:
		if fromFollower {
			sender.confirmedRound = max(sender.confirmedRound, m.Index)
			r.releaseConfirmed()
		}
	case wire.KindReadIndex:
		if sender != nil && r.isReadyLeader() {
			r.awaitConfirmation(confirmation{follower: sender.id, sequence: m.Index})
		}
	case wire.KindReadIndexResponse:
		r.handleReadIndex(sender, m)
	case wire.KindReplicaMissing:
		if fromFollower {
			r.startSnapshot(sender)
		}
	}
}

func (r *Replica) handleLeaderMessage(sender *member, m *wire.Message) {
	if m.Term >= r.term {
		r.election.silentAudits = 0
	}
	if m.Kind == kindHeartbeat && m.Term >= r.term && m.Commit > r.log.lastIndex {
		// A heartbeat's commit index is at most what this replica acknowledged.
		r.host.ReportDamage(fmt.Errorf("old disk: shard %d acknowledged index %d, but its log ends at %d", r.shard, m.Commit, r.log.lastIndex))
		r.active = false
		return
	}
	isThrottled := r.host.IsThrottled(r)
	if !isThrottled || m.Kind != kindAppend || !r.host.IsFull(r) || r.needsTermStart(m) {
		r.stepMessage(sender, m, m.Term == r.term && m.From == r.leaderID)
	}
	if isThrottled || r.throttledTerm != 0 {
		r.reportThrottling()
	}
}

// needsTermStart reports whether the log is about as long as the leader's and
// lacks only the start of its term. Even a full replica takes those few
// entries, because the leader serves no read until they commit.
func (r *Replica) needsTermStart(m *wire.Message) bool {
	return r.log.getTerm(r.log.lastIndex) < m.Term && r.log.lastIndex+maxLagEntries >= m.Commit
}

// stepMessage passes a message to the library. steady promises that it cannot
// change the role, the term or the leader, and is not a vote.
func (r *Replica) stepMessage(sender *member, m *wire.Message, steady bool) {
	if steady && IsFromLeader(m.Kind) && r.followLeader(m) {
		return
	}
	library := r.loadLibrary()
	r.needsReady = true
	// The only error is for a response from a replica that was removed.
	if steady && sender != nil {
		// The response to such a message keeps only the From pointer, so the rest is reusable.
		converted := r.scratch.incoming.convertMessage(m)
		converted.From = &sender.id
		_ = library.Step(converted)
		return
	}
	_ = library.Step(new(libraryMessage).convertMessage(m))
	r.refreshRole()
}

// stepLocal passes one of the library's internal messages to it.
func (r *Replica) stepLocal(messageType raftpb.MessageType) {
	r.needsReady = true
	_ = r.library.Step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

func (r *Replica) sendMessage(link Link, m wire.Message) {
	m.Shard, m.From = r.shard, r.id
	r.scratch.outgoing = m
	link.SendMessage(&r.scratch.outgoing)
}

func convertOutput(m *raftpb.Message) wire.Message {
	return wire.Message{
		Kind: wire.MessageKind(m.GetType()), To: m.GetTo(), Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Entries: m.Entries,
	}
}

// sendToReplica drops a message whose recipient is on no known node.
func (r *Replica) sendToReplica(m wire.Message) {
	link := r.findLink(m.To)
	if link == nil {
		return
	}
	if m.Kind == kindHeartbeatResponse {
		m.Commit, m.Reject = r.hardState.Commit, r.host.IsThrottled(r)
	}
	r.sendMessage(link, m)
}

// IsAcknowledgement reports whether a message confirms an append.
func IsAcknowledgement(m *wire.Message) bool { return m.Kind == kindAppendResponse && !m.Reject }

// ReleaseResponse delivers a response that waited for the log to be durable.
func (r *Replica) ReleaseResponse(m *wire.Message) {
	// Within one term, an acknowledged prefix is never replaced.
	acknowledges := IsAcknowledgement(m) && m.Term == r.term
	if acknowledges {
		r.log.durableIndex = max(r.log.durableIndex, m.Index)
		r.log.evictEntries(r.appliedIndex)
	}
	switch {
	case m.To != r.id:
		r.sendToReplica(*m)
	case !r.active:
	case acknowledges && r.leader != nil:
		r.recordAcknowledgement(r.findMember(r.id), m.Index)
	default:
		m.From = r.id
		r.stepMessage(nil, m, false)
	}
}
