package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	maxGuestCount = 8
	// maxLagEntries is how far behind a follower may be and count as caught up.
	maxLagEntries = 128
)

var (
	// ErrNotLeader reports that the replica does not lead its shard.
	ErrNotLeader = errors.New("the replica does not lead the shard")
	// ErrRefused reports a change that the shard's current state does not allow.
	ErrRefused = errors.New("refused")
)

// member is a replica of the shard.
type member struct {
	// These copy the membership, so that a pass over the members stays in one array.
	id, storeID uint64
	nodeID      uint32
	isLearner   bool
	// voterHint is that of the member's last pre-vote on the current connection, or 0.
	voterHint uint8
	// link is nil for the local replica.
	link Link
	progress
	// receivesSnapshot outlives a term, as the transfer does.
	receivesSnapshot bool
}

// isLive reports whether the member's store is connected. The local one always is.
func (m *member) isLive() bool { return m.link == nil || m.link.GetLiveStoreID() == m.storeID }

// isFitVoter reports whether the member is another voter whose node is responsive and may lead.
func (m *member) isFitVoter() bool {
	return m.link != nil && !m.isLearner && m.isLive() && m.link.GetFlags()&transport.FlagUnfit == 0 && !m.link.IsSuspect()
}

type guest struct {
	replicaID uint64
	link      Link
}

func (g *Group) setMembership(membership *nodev1.Membership) {
	members := make([]member, len(membership.Members))
	for index, descriptor := range membership.Members {
		if previous := g.findMember(descriptor.ReplicaId); previous != nil && previous.nodeID == descriptor.NodeId {
			members[index] = *previous
		} else if descriptor.ReplicaId != g.id {
			// A placeholder's link never connects, because no node has its ID.
			members[index] = member{link: g.host.GetLink(descriptor.NodeId), progress: newProgress(g.log.lastIndex)}
		}
		m := &members[index]
		m.id, m.storeID, m.nodeID, m.isLearner = descriptor.ReplicaId, descriptor.StoreId, descriptor.NodeId, descriptor.Learner
	}
	g.membership, g.members = membership, members
	g.SetReplicaCount(g.replicaCount)
	g.requireLinks()
}

// SetReplicaCount sets the replica count that LacksWriteQuorum refers to.
func (g *Group) SetReplicaCount(replicaCount int) {
	g.replicaCount, g.lacksWriteQuorum = replicaCount, !g.membership.HasWriteQuorum(replicaCount)
}

// LacksWriteQuorum reports whether an entry would commit on fewer disks than a majority of the replica
// count, as after a recovery. Such a shard serves reads and changes its membership, but takes no writes.
func (g *Group) LacksWriteQuorum() bool { return g.lacksWriteQuorum }

// MayBeOldOnlyVoter reports an only voter whose shard has more replicas in the topology, although no recovery has removed them.
// Its disk is then from before an earlier release has raised the replica count.
func (g *Group) MayBeOldOnlyVoter() bool {
	return g.lacksWriteQuorum && !g.membership.IsRecovered() && !g.hasOtherVoter(g.membership)
}

func (g *Group) hasOtherVoter(membership *nodev1.Membership) bool {
	return slices.ContainsFunc(membership.Members, func(m *nodev1.Member) bool { return !m.Learner && m.ReplicaId != g.id })
}

func (g *Group) requireLinks() {
	for index := range g.members {
		if link := g.members[index].link; link != nil {
			link.Require()
		}
	}
}

// GetMembership returns the applied membership, which is immutable.
func (g *Group) GetMembership() *nodev1.Membership { return g.membership }

func (g *Group) findMember(replicaID uint64) *member {
	for index := range g.members {
		if g.members[index].id == replicaID {
			return &g.members[index]
		}
	}
	return nil
}

// hasMember is slices.ContainsFunc without a copy of each member, which spans three cache lines.
func (g *Group) hasMember(predicate func(*member) bool) bool {
	for index := range g.members {
		if predicate(&g.members[index]) {
			return true
		}
	}
	return false
}

func (g *Group) findMemberOnNode(nodeID uint32) *member {
	for index := range g.members {
		if g.members[index].nodeID == nodeID {
			return &g.members[index]
		}
	}
	return nil
}

func (g *Group) findLink(replicaID uint64) Link {
	if found := g.findMember(replicaID); found != nil {
		return found.link
	}
	for _, known := range g.guests {
		if known.replicaID == replicaID {
			return known.link
		}
	}
	return nil
}

// addGuest remembers where to answer a sender that joined after the local applied index.
func (g *Group) addGuest(replicaID uint64, link Link) {
	if g.findLink(replicaID) == nil {
		g.guests = append(g.guests[max(len(g.guests)-maxGuestCount+1, 0):], guest{replicaID, link})
	}
}

// GetLeaderNodeID returns 0 while the leader is unknown or disconnected. An inactive replica does not forget a lost one.
func (g *Group) GetLeaderNodeID() uint32 {
	if g.leader != nil {
		return g.nodeID
	}
	if link := g.findLink(g.leaderID); link != nil && !g.hasLostLeader() {
		return link.GetNodeID()
	}
	return 0
}

func (g *Group) isVoter() bool {
	self := g.findMember(g.id)
	return self != nil && !self.isLearner && self.nodeID != nodev1.PlaceholderNodeID
}

// hasMajority reports whether a majority of the voters satisfy a predicate.
func hasMajority(members []member, predicate func(*member) bool) bool {
	balance := 0
	for index := range members {
		switch voter := &members[index]; {
		case voter.isLearner:
		case predicate(voter):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// HasLiveMajority reports whether a majority of the voters are connected.
func (g *Group) HasLiveMajority() bool { return hasMajority(g.members, (*member).isLive) }

// isCurrent reports whether a member is live and keeps up with this leader's log.
func (g *Group) isCurrent(m *member) bool {
	return m.link == nil || (m.isLive() && m.Match > 0 && m.Match+maxLagEntries >= g.hardState.Commit)
}

// takesWrites reports whether a member needs no snapshot, and has space if the shard has. Its lag may be small in either case.
func (g *Group) takesWrites(m *member) bool {
	return (m.link == nil || m.Match >= g.log.truncatedIndex) && g.hasSpace(m)
}

func (g *Group) hasSpace(m *member) bool {
	if m.link == nil {
		return !g.space.isLocalNodeLow || g.space.lacksSpace
	}
	isLowMinority := g.space.hasLowMember && !g.space.lacksSpace && m.link.GetFlags()&transport.FlagLowOnSpace != 0
	return !m.exclusion.isActive && !isLowMinority
}

func buildConfState(membership *nodev1.Membership) *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, descriptor := range membership.Members {
		if descriptor.Learner {
			state.Learners = append(state.Learners, descriptor.ReplicaId)
		} else {
			state.Voters = append(state.Voters, descriptor.ReplicaId)
		}
	}
	return state
}

// ChangeMembership proposes one change. No change takes the quorum below a
// majority of replicaCount. Unless it returns an error, it calls finish when the
// change is applied or its outcome is unknown.
func (g *Group) ChangeMembership(request *nodev1.ChangeMembershipRequest, replicaCount int, finish func(error)) error {
	if !g.IsReadyLeader() || g.leader.transfer.nodeID != 0 {
		return ErrNotLeader
	}
	if g.leader.finishChange != nil || request.ExpectedVersion != g.membership.Version {
		return fmt.Errorf("%w: shard %d has membership version %d or a change in progress, expected version %d",
			ErrRefused, g.shard, g.membership.Version, request.ExpectedVersion)
	}
	change, err := g.buildChange(request, replicaCount)
	if err != nil {
		return fmt.Errorf("%w: %s of node %d in shard %d: %w", ErrRefused, request.Action, request.NodeId, g.shard, err)
	}
	data, err := proto.Marshal(change)
	if err != nil {
		return err
	}
	g.leader.finishChange = finish
	g.appendEntry(raftpb.EntryConfChange, data)
	g.startPendingPoll()
	return nil
}

// buildChange puts the whole resulting membership into the change's context.
func (g *Group) buildChange(request *nodev1.ChangeMembershipRequest, replicaCount int) (change *raftpb.ConfChange, err error) {
	next := g.membership.CloneVT()
	next.Version, next.NeedsPoll = next.Version+1, true
	index := slices.IndexFunc(next.Members, func(m *nodev1.Member) bool { return m.NodeId == request.NodeId })
	adds := request.Action == nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER
	if adds != (index < 0) {
		return nil, fmt.Errorf("the node has a member: %t, expected %t", index >= 0, !adds)
	}
	switch request.Action {
	case nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER:
		if request.NodeId == nodev1.PlaceholderNodeID {
			return nil, errors.New("a learner needs a node ID")
		}
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(next.NextReplicaId)}
		next.Members = append(next.Members, &nodev1.Member{
			ReplicaId: next.NextReplicaId, NodeId: request.NodeId, StoreId: request.StoreId, Learner: true, FirstBoot: request.FirstBoot,
		})
		next.NextReplicaId++
	case nodev1.ChangeMembershipRequest_ACTION_PROMOTE:
		if learner := &g.members[index]; !g.isCurrent(learner) {
			return nil, fmt.Errorf("the learner is down or at index %d, the commit index is %d", learner.Match, g.hardState.Commit)
		}
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(next.Members[index].ReplicaId)}
		next.Members[index].Learner = false
	case nodev1.ChangeMembershipRequest_ACTION_REMOVE:
		if change, err = g.buildRemoval(next, index, replicaCount); err != nil {
			return nil, err
		}
	default:
		return nil, errors.New("unknown action")
	}
	if err = g.machine.PrepareMembership(next); err != nil {
		return nil, err
	}
	change.Context, err = next.MarshalVT()
	return change, err
}

// buildRemoval removes the member at index from next. A voter that the quorum
// needs becomes a placeholder, which leaves Raft's configuration as it is.
func (g *Group) buildRemoval(next *nodev1.Membership, index, replicaCount int) (*raftpb.ConfChange, error) {
	removed, remaining := next.Members[index], slices.Clone(g.members)
	change := &raftpb.ConfChange{NodeId: new(removed.ReplicaId)}
	switch {
	case removed.ReplicaId == g.id:
		return nil, errors.New("the replica is the leader")
	case removed.Learner || next.CanDropVoter(replicaCount):
		change.Type = raftpb.ConfChangeRemoveNode.Enum()
		next.Members, remaining = slices.Delete(next.Members, index, index+1), slices.Delete(remaining, index, index+1)
	case removed.IsPlaceholder():
		return nil, fmt.Errorf("the quorum would be less than a majority of %d replicas", replicaCount)
	default:
		change.Type, removed.NodeId = raftpb.ConfChangeUpdateNode.Enum(), nodev1.PlaceholderNodeID
	}
	if !hasMajority(remaining, func(voter *member) bool {
		return voter.id != removed.ReplicaId && g.isCurrent(voter) && g.takesWrites(voter)
	}) {
		return nil, errors.New("the remaining voters that are live, have disk space and have caught up would not be a majority")
	}
	return change, nil
}

// DecodeMembershipChange returns the change in an entry's data, and the resulting membership.
func DecodeMembershipChange(data []byte) (*raftpb.ConfChange, *nodev1.Membership, error) {
	change, membership := &raftpb.ConfChange{}, &nodev1.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, err
	}
	return change, membership, membership.UnmarshalVT(change.Context)
}

func (g *Group) applyMembershipChange(data []byte) error {
	change, membership, err := DecodeMembershipChange(data)
	if err != nil {
		return err
	}
	g.setMembership(membership)
	g.membershipStarts = appendMembershipStart(g.membershipStarts, membership, g.appliedIndex)
	switch {
	case g.library != nil:
		g.library.ApplyConfChange(change)
		g.refreshRole()
	case g.leader != nil && !g.isVoter():
		g.resignLeadership()
	case g.leader != nil:
		// The majority has changed.
		g.leader.mayCommit = true
	}
	return nil
}

// resignLeadership follows a leader's own removal, which its predecessor proposed.
// The followers run no timer while its node is live, so it must tell them: a
// pre-vote from their leader makes them campaign. That request names an empty
// log, so nobody grants it, and it is held so that it follows the last appends.
func (g *Group) resignLeadership() {
	g.stepDown()
	for index := range g.members {
		if follower := &g.members[index]; follower.link != nil {
			g.host.HoldResponse(g, wire.Message{Kind: kindPreVote, To: follower.id, Term: g.term + 1})
		}
	}
}
