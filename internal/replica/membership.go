package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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
	// link is nil for the local replica.
	link Link
	progress
	// receivesSnapshot outlives a term, as the transfer does.
	receivesSnapshot bool
}

// progress is what the current leader knows about a member.
type progress struct {
	matchIndex uint64
	// reportedIndex is the acknowledgement that the library has seen, and
	// sentIndex the end of the last append that it sent.
	reportedIndex, sentIndex uint64
	// commitIndex is from the last heartbeat response. 0 asks for a heartbeat.
	commitIndex    uint64
	confirmedRound uint64
	// advanced is set if matchIndex grew since the last tick.
	advanced                   bool
	throttled                  bool
	stableTicks, snapshotDelay int
}

// isLive reports whether the member's store is connected. The local one always is.
func (m *member) isLive() bool { return m.link == nil || m.link.GetLiveStoreID() == m.storeID }

type guest struct {
	replicaID uint64
	link      Link
}

func (r *Replica) setMembership(membership *nodev1.Membership) {
	members := make([]member, len(membership.Members))
	for index, descriptor := range membership.Members {
		if previous := r.findMember(descriptor.ReplicaId); previous != nil {
			members[index] = *previous
		} else if descriptor.NodeId != r.nodeID {
			members[index].link = r.host.GetLink(descriptor.NodeId)
		}
		m := &members[index]
		m.id, m.storeID, m.nodeID, m.isLearner = descriptor.ReplicaId, descriptor.StoreId, descriptor.NodeId, descriptor.Learner
	}
	r.membership, r.members = membership, members
	r.requireLinks()
}

func (r *Replica) requireLinks() {
	for index := range r.members {
		if link := r.members[index].link; link != nil {
			link.Require()
		}
	}
}

// GetMembership returns the applied membership, which is immutable.
func (r *Replica) GetMembership() *nodev1.Membership { return r.membership }

func (r *Replica) findMember(replicaID uint64) *member {
	for index := range r.members {
		if r.members[index].id == replicaID {
			return &r.members[index]
		}
	}
	return nil
}

func (r *Replica) findMemberOnNode(nodeID uint32) *member {
	for index := range r.members {
		if r.members[index].nodeID == nodeID {
			return &r.members[index]
		}
	}
	return nil
}

func (r *Replica) findLink(replicaID uint64) Link {
	if found := r.findMember(replicaID); found != nil {
		return found.link
	}
	for _, known := range r.guests {
		if known.replicaID == replicaID {
			return known.link
		}
	}
	return nil
}

// addGuest remembers where to answer a sender that joined after the local applied index.
func (r *Replica) addGuest(replicaID uint64, link Link) {
	if r.findLink(replicaID) == nil {
		r.guests = append(r.guests[max(len(r.guests)-maxGuestCount+1, 0):], guest{replicaID, link})
	}
}

func (r *Replica) getLeaderNodeID() uint32 {
	if r.leader != nil {
		return r.nodeID
	}
	if link := r.findLink(r.leaderID); link != nil {
		return link.GetNodeID()
	}
	return 0
}

func (r *Replica) isVoter() bool {
	self := r.findMember(r.id)
	return self != nil && !self.isLearner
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

func (r *Replica) hasLiveMajority() bool { return hasMajority(r.members, (*member).isLive) }

// isCurrent reports whether a member is live and keeps up with this leader's log.
func (r *Replica) isCurrent(m *member) bool {
	return m.link == nil || (m.isLive() && m.matchIndex > 0 && m.matchIndex+maxLagEntries >= r.hardState.Commit)
}

// recordWitness notes that a node has written to this inactive replica as a voter.
func (r *Replica) recordWitness(nodeID uint32, kind wire.MessageKind) {
	if (kind == kindPreVote || IsFromLeader(kind)) && len(r.witnessNodeIDs) < maxGuestCount && !slices.Contains(r.witnessNodeIDs, nodeID) {
		r.witnessNodeIDs = append(r.witnessNodeIDs, nodeID)
	}
}

// HasMajorityOn reports whether the voters on this node and on the nodes that
// satisfy a predicate are a majority. A voter that the local membership does not
// know yet replaces a missing one, because only an active replica can learn of it.
func (r *Replica) HasMajorityOn(predicate func(nodeID uint32) bool) bool {
	spareCount := 0
	for _, nodeID := range r.witnessNodeIDs {
		if known := r.findMemberOnNode(nodeID); (known == nil || known.isLearner) && predicate(nodeID) {
			spareCount++
		}
	}
	return hasMajority(r.members, func(voter *member) bool {
		if voter.link == nil || predicate(voter.nodeID) {
			return true
		}
		spareCount--
		return spareCount >= 0
	})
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

// ChangeMembership proposes one change. Unless it returns an error, it calls
// finish when the change is applied or its outcome is unknown.
func (r *Replica) ChangeMembership(request *nodev1.ChangeMembershipRequest, finish func(error)) error {
	if !r.isReadyLeader() || r.leader.transfer.nodeID != 0 {
		return ErrNotLeader
	}
	if r.leader.finishChange != nil || request.ExpectedVersion != r.membership.Version {
		return fmt.Errorf("%w: shard %d has membership version %d or a change in progress, expected version %d",
			ErrRefused, r.shard, r.membership.Version, request.ExpectedVersion)
	}
	change, err := r.buildChange(request)
	if err != nil {
		return fmt.Errorf("%w: %s of node %d in shard %d: %w", ErrRefused, request.Action, request.NodeId, r.shard, err)
	}
	if err := r.library.ProposeConfChange(change); err != nil {
		return err
	}
	r.leader.finishChange, r.needsReady = finish, true
	return nil
}

// buildChange puts the whole resulting membership into the change's context.
func (r *Replica) buildChange(request *nodev1.ChangeMembershipRequest) (change *raftpb.ConfChange, err error) {
	next := r.membership.CloneVT()
	next.Version++
	index := slices.IndexFunc(next.Members, func(m *nodev1.Member) bool { return m.NodeId == request.NodeId })
	adds := request.Action == nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER
	if adds != (index < 0) {
		return nil, fmt.Errorf("the node has a member: %t, expected %t", index >= 0, !adds)
	}
	switch request.Action {
	case nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER:
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(next.NextReplicaId)}
		next.Members = append(next.Members, &nodev1.Member{ReplicaId: next.NextReplicaId, NodeId: request.NodeId, StoreId: request.StoreId, Learner: true})
		next.NextReplicaId++
	case nodev1.ChangeMembershipRequest_ACTION_PROMOTE:
		if learner := &r.members[index]; !r.isCurrent(learner) {
			return nil, fmt.Errorf("the learner is down or at index %d, the commit index is %d", learner.matchIndex, r.hardState.Commit)
		}
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(next.Members[index].ReplicaId)}
		next.Members[index].Learner = false
	case nodev1.ChangeMembershipRequest_ACTION_REMOVE:
		if request.NodeId == r.nodeID {
			return nil, errors.New("the replica is the leader")
		}
		if !hasMajority(slices.Delete(slices.Clone(r.members), index, index+1), r.isCurrent) {
			return nil, errors.New("the remaining voters that are live and have caught up would not be a majority")
		}
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(next.Members[index].ReplicaId)}
		next.Members = slices.Delete(next.Members, index, index+1)
	default:
		return nil, errors.New("unknown action")
	}
	change.Context, err = next.MarshalVT()
	return change, err
}

func (r *Replica) applyMembershipChange(data []byte) error {
	change, membership := &raftpb.ConfChange{}, &nodev1.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return err
	}
	if err := membership.UnmarshalVT(change.Context); err != nil {
		return err
	}
	r.setMembership(membership)
	if r.library != nil {
		r.reportAllAcknowledgements()
		r.library.ApplyConfChange(change)
		r.refreshRole()
	}
	return nil
}
