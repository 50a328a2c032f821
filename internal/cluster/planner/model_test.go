package planner

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/format"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	modelReplacementDelay = 20 * time.Second
	// A node's directory is at mountPointLocation while its volume is not mounted.
	volumeLocation, mountPointLocation = "volume", "mount point"
)

type modelNode struct {
	descriptor *nodev1.NodeDescriptor
	state      nodev1.NodeStatus_State
	clusterID  uint64
	isDown     bool
	// maxFormatVersion is 0 unless the release is newer than the cluster's format version.
	maxFormatVersion uint32
	refusesSnapshots bool
	isCatchingUp     bool
	hasFullDisk      bool
	slowReason       string
	topologyVersion  uint64
	replicas         map[uint32]*modelReplica
	load             *nodev1.Load
	// unmounted is the node with the directory that exchangeDirectory has replaced.
	unmounted *modelNode
}

type modelReplica struct {
	id, term   uint64
	writeCount uint64
	isLeader   bool
	membership *nodev1.Membership
}

type modelShard struct {
	membership *nodev1.Membership
	term       uint64
	leaderID   uint32
	// copiedReplicaIDs have received a snapshot.
	copiedReplicaIDs []uint64
}

// model is a cluster that follows the contract of the Node service, and fails
// the test if an action breaks a safety rule.
type model struct {
	// hasIdleMachines is false for machines that are 70% busy under load.
	hasIdleMachines bool
	// hasSeparateMachines gives each node its own machine ID under load.
	hasSeparateMachines bool
	t                   require.TestingT
	now                 time.Time
	plan                *adminv1.Plan
	nodes               map[uint32]*modelNode
	shards              []modelShard
	// locations is indexed by store ID.
	locations   map[uint64]string
	lastStoreID uint64
	// hasFailedPoll is true for the IDs of nodes that some poll has found not serving.
	hasFailedPoll map[uint32]bool
	// holdsSnapshots keeps learners empty.
	holdsChanges, holdsSnapshots bool
	actionCounts                 map[Kind]int
	pollBytes                    int
}

func newModel(t require.TestingT, nodeCount, shardCount, replicaCount int) *model {
	m := &model{t: t, now: time.Unix(1, 0), nodes: make(map[uint32]*modelNode), actionCounts: make(map[Kind]int), locations: make(map[uint64]string)}
	m.hasFailedPoll = make(map[uint32]bool)
	m.plan = &adminv1.Plan{Topology: &nodev1.Topology{ClusterId: 7, ClusterName: "model", Version: BootstrapVersion, ReplicaCount: uint32(replicaCount), NextNodeId: 1}}
	topology := m.plan.Topology
	topology.FormatVersion = format.CurrentVersion
	for range nodeCount {
		m.appendNode(topology)
	}
	var err error
	topology.Shards, err = placement.Create(topology.Nodes, placement.Options{ShardCount: shardCount, ReplicaCount: replicaCount, Concentrate: true})
	require.NoError(t, err)
	for _, placed := range topology.Shards {
		membership := &nodev1.Membership{Version: 1, NextReplicaId: uint64(len(placed.NodeIds)) + 1}
		for index, nodeID := range placed.NodeIds {
			membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(index) + 1, NodeId: nodeID, StoreId: m.nodes[nodeID].descriptor.StoreId})
		}
		m.shards = append(m.shards, modelShard{membership: membership})
	}
	for _, descriptor := range topology.Nodes {
		m.joinNode(m.nodes[descriptor.Id], topology)
	}
	m.advanceShards()
	return m
}

func (m *model) appendNode(topology *nodev1.Topology) {
	id := topology.NextNodeId
	topology.NextNodeId++
	host := fmt.Sprintf("node%03d.onelog.example.com", id)
	m.nodes[id] = &modelNode{descriptor: &nodev1.NodeDescriptor{
		Id: id, Zone: fmt.Sprint("zone", id%5), ClientAddress: host + ":7401", HttpAddress: host + ":7402", PeerAddress: host + ":7403",
		Location: volumeLocation,
	}}
	m.wipeNode(id)
	topology.Nodes = append(topology.Nodes, m.nodes[id].descriptor)
}

func (m *model) joinNode(node *modelNode, topology *nodev1.Topology) {
	node.state, node.clusterID, node.topologyVersion = nodev1.NodeStatus_STATE_ACTIVE, topology.ClusterId, topology.Version
	for id, placed := range topology.Shards {
		if index := slices.Index(placed.NodeIds, node.descriptor.Id); index >= 0 && topology.Version == BootstrapVersion {
			node.replicas[uint32(id)] = &modelReplica{id: uint64(index) + 1}
		}
	}
}

func (m *model) wipeNode(id uint32) { m.startEmptyNode(id, m.nodes[id].descriptor.Location) }

func (m *model) startEmptyNode(id uint32, location string) {
	m.lastStoreID++
	descriptor := m.nodes[id].descriptor.CloneVT()
	descriptor.StoreId, descriptor.Location, m.locations[m.lastStoreID] = m.lastStoreID, location, location
	descriptor.AdoptionToken = &nodev1.AdoptionToken{ClusterId: m.plan.Topology.ClusterId, ProcessId: m.lastStoreID}
	m.nodes[id] = &modelNode{descriptor: descriptor, isDown: m.nodes[id].isDown, replicas: make(map[uint32]*modelReplica)}
}

// swapDirectory exchanges the volume of a node, which looks like the replacement of its disk.
func (m *model) swapDirectory(id uint32) { m.exchangeDirectory(id, volumeLocation) }

// exchangeDirectory restarts a node with the directory that the last call replaced, or else with an empty one at location.
func (m *model) exchangeDirectory(id uint32, location string) {
	previous := m.nodes[id]
	if m.startEmptyNode(id, location); previous.unmounted != nil {
		m.nodes[id], previous.unmounted.isDown = previous.unmounted, previous.isDown
	}
	if previous.descriptor.Location == volumeLocation {
		m.nodes[id].unmounted = previous
	} else {
		m.nodes[id].unmounted = nil
	}
	for _, replica := range previous.replicas {
		replica.isLeader = false
	}
}

// editNodes changes the plan as the Admin service does.
func (m *model) editNodes(edit func(*nodev1.Topology)) {
	m.plan = m.plan.CloneVT()
	m.plan.Topology.Version++
	edit(m.plan.Topology)
	Retarget(m.plan)
}

func (m *model) isRunning(member *nodev1.Member) bool {
	node := m.nodes[member.NodeId]
	return node != nil && !node.isDown && node.state == nodev1.NodeStatus_STATE_ACTIVE && node.descriptor.StoreId == member.StoreId && node.clusterID == m.plan.Topology.ClusterId
}

// findLiveReplica returns the replica of a member that takes part in Raft, or nil.
func (m *model) findLiveReplica(shardID uint32, member *nodev1.Member) *modelReplica {
	if member != nil && m.isRunning(member) {
		if replica := m.nodes[member.NodeId].replicas[shardID]; replica != nil && replica.id == member.ReplicaId {
			return replica
		}
	}
	return nil
}

func (m *model) hasLiveMajority(shardID uint32, membership *nodev1.Membership) bool {
	return HasMajority(membership, func(member *nodev1.Member) bool { return m.findLiveReplica(shardID, member) != nil })
}

func (m *model) advanceShards() {
	for id := range m.shards {
		m.advanceShard(uint32(id))
	}
}

// advanceShard elects a leader, sends snapshots and replicates the membership.
func (m *model) advanceShard(id uint32) {
	shard := &m.shards[id]
	if !m.hasLiveMajority(id, shard.membership) {
		shard.leaderID = 0
		return
	}
	for _, nodeID := range m.plan.Topology.Shards[id].NodeIds {
		m.electIfLeaderless(id, FindMember(shard.membership, nodeID))
	}
	for _, member := range shard.membership.Members {
		m.electIfLeaderless(id, member)
	}
	for _, member := range shard.membership.Members {
		if member.Learner && m.isRunning(member) && m.nodes[member.NodeId].replicas[id] == nil && !m.holdsSnapshots && !m.nodes[member.NodeId].refusesSnapshots {
			m.nodes[member.NodeId].replicas[id] = &modelReplica{id: member.ReplicaId}
			shard.copiedReplicaIDs = append(shard.copiedReplicaIDs, member.ReplicaId)
		}
		if replica := m.findLiveReplica(id, member); replica != nil {
			replica.term, replica.membership, replica.isLeader = shard.term, shard.membership, member.NodeId == shard.leaderID
		}
	}
}

func (m *model) electIfLeaderless(id uint32, candidate *nodev1.Member) {
	shard := &m.shards[id]
	if m.findLiveReplica(id, FindMember(shard.membership, shard.leaderID)) == nil && m.findLiveReplica(id, candidate) != nil && !candidate.Learner {
		shard.leaderID = candidate.NodeId
		shard.term++
	}
}

func (m *model) getStatus(poll Poll) *nodev1.NodeStatus {
	node := m.nodes[poll.Node.Id]
	if node.isDown {
		return nil
	}
	status := &nodev1.NodeStatus{State: node.state, Node: node.descriptor, ClusterName: "model", ClusterId: node.clusterID, TopologyVersion: node.topologyVersion}
	status.MaxFormatVersion, status.Load = m.plan.Topology.FormatVersion, node.load
	status.MaxFormatVersion = max(status.MaxFormatVersion, node.maxFormatVersion)
	status.SlowReason = node.slowReason
	if node.hasFullDisk {
		status.ReserveBytes = 1
	}
	status.Ready = node.state == nodev1.NodeStatus_STATE_ACTIVE && !node.isCatchingUp
	if !poll.OmitReplicas && node.state == nodev1.NodeStatus_STATE_ACTIVE {
		for _, id := range slices.Sorted(maps.Keys(node.replicas)) {
			replica := node.replicas[id]
			status.Replicas = append(status.Replicas, &nodev1.ReplicaStatus{
				ShardId: id, ReplicaId: replica.id, Term: replica.term, IsLeader: replica.isLeader, Membership: replica.membership,
				LastIndex: 1 << 30, AppliedIndex: 1 << 30, FlushedIndex: 1 << 30, CaughtUp: true, WriteCount: replica.writeCount,
				IsChangingMembership: replica.isLeader && m.holdsChanges,
			})
		}
	}
	m.pollBytes += status.SizeVT()
	return status
}

// executeAction returns the reply of a membership change, and whether the call succeeded.
func (m *model) executeAction(action Action) (membership *nodev1.Membership, succeeded bool) {
	node := m.nodes[action.Recipient.Id]
	if node.isDown {
		return nil, false
	}
	require.Contains(m.t, []uint64{0, m.plan.Topology.ClusterId}, node.clusterID, "%s was sent to another cluster", action.Kind)
	if action.Kind.IsNodeAction() {
		succeeded = m.executeNodeAction(node, action)
	} else {
		succeeded = node.state == nodev1.NodeStatus_STATE_ACTIVE && m.executeShardAction(node, action)
		m.advanceShard(action.ShardID)
		membership = m.shards[action.ShardID].membership
	}
	if succeeded {
		m.actionCounts[action.Kind]++
	}
	return membership, succeeded
}

func (m *model) executeNodeAction(node *modelNode, action Action) bool {
	require.LessOrEqual(m.t, action.Topology.Version, m.plan.Topology.Version, "uncommitted topology")
	switch {
	case action.Kind == Join && node.state == nodev1.NodeStatus_STATE_EMPTY && FindNode(action.Topology, action.NodeID).StoreId == node.descriptor.StoreId:
		m.joinNode(node, action.Topology)
	case action.Kind == SetTopology && node.state == nodev1.NodeStatus_STATE_ACTIVE:
		if action.Topology.Version > node.topologyVersion && !FindNode(action.Topology, action.NodeID).HasStore(node.descriptor.StoreId) {
			for id, shard := range m.shards {
				member := FindMember(shard.membership, action.NodeID)
				require.False(m.t, member.GetStoreId() == node.descriptor.StoreId && !member.Learner, "store of node %d was excluded while it is a voter of shard %d", action.NodeID, id)
			}
			node.state = nodev1.NodeStatus_STATE_DAMAGED
		}
		node.topologyVersion = max(node.topologyVersion, action.Topology.Version)
	case action.Kind == EraseStore && node.state == nodev1.NodeStatus_STATE_DAMAGED && action.StoreID == node.descriptor.StoreId:
		for id, shard := range m.shards {
			member := FindMember(shard.membership, action.NodeID)
			require.False(m.t, member != nil && !member.Learner, "store of node %d was erased while it is a voter of shard %d", action.NodeID, id)
		}
		m.wipeNode(action.NodeID)
	default:
		return false
	}
	return true
}

// needsSpaceOf reports whether a majority without removed would need a full disk.
func (m *model) needsSpaceOf(membership *nodev1.Membership, removed *nodev1.Member) bool {
	isFull := func(member *nodev1.Member) bool {
		node := m.nodes[member.NodeId]
		return !member.Learner && node != nil && node.hasFullDisk
	}
	fullCount := 0
	for _, member := range membership.Members {
		fullCount += countIf(isFull(member))
	}
	return fullCount > 0 && !removed.Learner && !isFull(removed) && 2*fullCount >= countVoters(membership)-1
}

func (m *model) executeShardAction(node *modelNode, action Action) bool {
	id, shard := action.ShardID, &m.shards[action.ShardID]
	member := FindMember(shard.membership, action.NodeID)
	if action.Kind == EraseReplica {
		replica := node.replicas[id]
		if replica != nil && replica.id < action.Membership.NextReplicaId && FindMember(action.Membership, action.NodeID).GetReplicaId() != replica.id {
			require.NotEqual(m.t, replica.id, member.GetReplicaId(), "member of shard %d was erased", id)
			delete(node.replicas, id)
		}
		return true
	}
	if m.advanceShard(id); shard.leaderID != action.Recipient.Id {
		return false
	}
	if action.Kind == VerifyShard {
		return m.findLiveReplica(id, member) != nil
	}
	if action.Kind == TransferLeadership {
		if m.findLiveReplica(id, member) == nil || member.Learner {
			return false
		}
		shard.leaderID = action.NodeID
		shard.term++
		return true
	}
	if action.Membership.Version != shard.membership.Version || (member == nil) != (action.Kind == AddLearner) {
		return false
	}
	if action.Kind == RemoveMember && m.needsSpaceOf(shard.membership, member) {
		return false
	}
	next := shard.membership.CloneVT()
	next.Version++
	switch action.Kind {
	case AddLearner:
		next.Members = append(next.Members, &nodev1.Member{ReplicaId: next.NextReplicaId, NodeId: action.NodeID, StoreId: action.StoreID, Learner: true})
		next.NextReplicaId++
	case Promote:
		if m.findLiveReplica(id, member) == nil {
			return false
		}
		FindMember(next, action.NodeID).Learner = false
		for replicaID := uint64(1); replicaID < next.NextReplicaId && hasFormerStores(action.Topology.Nodes); replicaID++ {
			isMember := slices.ContainsFunc(next.Members, func(other *nodev1.Member) bool { return other.ReplicaId == replicaID && !other.IsPlaceholder() })
			require.Equal(m.t, !isMember, action.Topology.IsRevoked(id, replicaID, nil), "revocation of replica %d of shard %d", replicaID, id)
		}
	default:
		replicaCount := len(m.plan.Topology.Shards[id].NodeIds)
		switch {
		case member.Learner || next.CanDropVoter(replicaCount):
			next.Members = slices.DeleteFunc(next.Members, func(other *nodev1.Member) bool { return other.ReplicaId == member.ReplicaId })
		case member.IsPlaceholder():
			return false
		default:
			FindMember(next, action.NodeID).NodeId = nodev1.PlaceholderNodeID
		}
		if action.NodeID == shard.leaderID || !m.hasLiveMajority(id, next) {
			return false
		}
		m.checkRemoval(action, member, next)
	}
	shard.membership = next
	return true
}

func countVoters(membership *nodev1.Membership) int {
	return len(slices.DeleteFunc(slices.Clone(membership.Members), func(member *nodev1.Member) bool { return member.Learner }))
}

// checkRemoval requires that the quorum stays a majority of the placement, and that a voter with intact
// data leaves a full set of voters, unless the action was planned while another volume had replaced its own.
func (m *model) checkRemoval(action Action, removed *nodev1.Member, next *nodev1.Membership) {
	id, replicaCount := action.ShardID, min(int(m.plan.Topology.ReplicaCount), placement.MetadataReplicaCount)
	require.Greater(m.t, countVoters(next)/2+1, replicaCount/2, "quorum of shard %d", id)
	node, plannedStoreID := m.nodes[removed.NodeId], FindNode(action.Topology, removed.NodeId).GetStoreId()
	if node != nil && node.descriptor.Location == mountPointLocation {
		node = node.unmounted
	}
	wasReplaced := plannedStoreID != removed.StoreId && m.locations[plannedStoreID] == volumeLocation
	if removed.Learner || node == nil || wasReplaced || node.state != nodev1.NodeStatus_STATE_ACTIVE || node.descriptor.StoreId != removed.StoreId || node.replicas[id] == nil {
		return
	}
	// The voter of a dead or draining node that was down may leave for a learner that has its data.
	hasData := func(member *nodev1.Member) bool {
		return member.Learner && slices.Contains(m.shards[id].copiedReplicaIDs, member.ReplicaId)
	}
	isLeaving := FindNode(action.Topology, removed.NodeId).GetState() != nodev1.NodeDescriptor_STATE_ACTIVE
	if isLeaving && m.hasFailedPoll[removed.NodeId] && slices.ContainsFunc(next.Members, hasData) {
		replicaCount--
	}
	require.GreaterOrEqual(m.t, countVoters(next), replicaCount, "voters of shard %d", id)
}

// startPolls answers a planner's polls with the present state.
func (m *model) startPolls(planner *Planner) []Poll {
	polls := planner.StartRound()
	for index := range polls {
		polls[index].Status = m.getStatus(polls[index])
	}
	return polls
}

// finishPolls reads and commits the plan as the reconciler does.
func (m *model) finishPolls(planner *Planner, polls []Poll) {
	for _, poll := range polls {
		if !IsServing(poll.Node, poll.Status) {
			m.hasFailedPoll[poll.Node.Id] = true
		}
	}
	planner.Update(m.plan, polls, m.now)
	if proposed := planner.RecordDowntimes(planner.ProposePlan(m.now), m.now); proposed != nil {
		m.plan = proposed
		planner.Update(proposed, nil, m.now)
	}
}

// runRound runs one second with at most waveCount sequential steps per shard.
func (m *model) runRound(planner *Planner, waveCount int) {
	m.now = m.now.Add(time.Second)
	m.advanceShards()
	m.finishPolls(planner, m.startPolls(planner))
	for range waveCount {
		actions := planner.StartActions()
		if len(actions) == 0 {
			return
		}
		for _, action := range actions {
			membership, succeeded := m.executeAction(action)
			planner.FinishAction(action, membership, succeeded)
		}
	}
}

// findDifference describes one way in which the cluster differs from its plan.
func (m *model) findDifference() string {
	if len(m.plan.Targets) > 0 {
		return fmt.Sprintf("%d moves are pending", len(m.plan.Targets))
	}
	for id, shard := range m.shards {
		placed := m.plan.Topology.Shards[id].NodeIds
		for _, member := range shard.membership.Members {
			if len(placed) != len(shard.membership.Members) || !slices.Contains(placed, member.NodeId) || member.Learner || m.findLiveReplica(uint32(id), member) == nil {
				return fmt.Sprintf("shard %d has membership %v, expected running voters on %v", id, shard.membership, placed)
			}
		}
	}
	for _, descriptor := range m.plan.Topology.Nodes {
		node := m.nodes[descriptor.Id]
		if node.isDown {
			continue
		}
		if node.state != nodev1.NodeStatus_STATE_ACTIVE || node.topologyVersion != m.plan.Topology.Version || descriptor.State == nodev1.NodeDescriptor_STATE_DEAD {
			return fmt.Sprintf("node %d is %s and %s with topology version %d", descriptor.Id, node.state, descriptor.State, node.topologyVersion)
		}
		for id, replica := range node.replicas {
			if FindMember(m.shards[id].membership, descriptor.Id).GetReplicaId() != replica.id {
				return fmt.Sprintf("node %d keeps a removed replica of shard %d", descriptor.Id, id)
			}
		}
	}
	return ""
}

// runUntilConverged returns the number of rounds until the cluster matches its plan.
func (m *model) runUntilConverged(planner *Planner, maxRoundCount int) int {
	for count := 1; count <= maxRoundCount; count++ {
		if m.runRound(planner, 200); m.findDifference() == "" {
			return count
		}
	}
	require.Empty(m.t, m.findDifference(), "after %d rounds", maxRoundCount)
	return 0
}

// startPlanner returns a planner that has seen the settled cluster.
func (m *model) startPlanner() *Planner {
	planner := New(m.plan, modelReplacementDelay)
	m.runUntilConverged(planner, 1)
	return planner
}
