package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// topShardCount is the length of the rankings in a Status.
const topShardCount = 5

// Status summarizes a cluster. Its lists of shard IDs include the metadata
// group as shard 0.
type Status struct {
	ClusterName     string `json:"cluster_name"`
	ClusterID       uint64 `json:"cluster_id,string"`
	TopologyVersion uint64 `json:"topology_version"`
	// FormatVersion rises once every node has that MaxFormatVersion.
	FormatVersion uint32       `json:"format_version"`
	ShardCount    int          `json:"shard_count"`
	ReplicaCount  int          `json:"replica_count"`
	Nodes         []NodeStatus `json:"nodes"`
	// AllShardsHaveLeader is true if LeaderlessShards is empty.
	AllShardsHaveLeader bool `json:"all_shards_have_leader"`
	// Healthy is true if, in addition, every shard's members are exactly its placement, running, intact, caught up
	// and know cluster time, no disk is full, and TimeAheadShards is empty. It follows from Health.
	Healthy bool   `json:"healthy"`
	Health  Health `json:"health"`
	// Repair is nil unless running nodes lack replicas, or replicas move.
	Repair *RepairProgress `json:"repair,omitempty"`
	// LeaderlessShards have no leader that a majority follows.
	LeaderlessShards []uint32 `json:"leaderless_shards"`
	// WaitingReplicas are in leaderless shards, and lack evidence that their disk is current.
	WaitingReplicas []ShardProblem `json:"waiting_replicas"`
	// WaitingLearners cannot become voters, because they lack evidence that their disk is current.
	WaitingLearners []ShardProblem `json:"waiting_learners"`
	// DisconnectedVoters run, but have no contact with the leader that a majority follows.
	DisconnectedVoters []ShardProblem `json:"disconnected_voters"`
	// ReplacedVoters leave their shards without a majority, because their nodes run with other data directories.
	ReplacedVoters []ShardProblem `json:"replaced_voters"`
	// ConflictingReplicas have stopped until an operator keeps one of their shard's histories.
	ConflictingReplicas []ShardProblem `json:"conflicting_replicas,omitempty"`
	// DivergedReplicas have stopped, because their shard has committed two histories.
	DivergedReplicas []ShardProblem `json:"diverged_replicas"`
	// DamagedReplicas have failed a checksum, and are not repaired yet.
	DamagedReplicas []ShardProblem `json:"damaged_replicas"`
	// UnderReplicatedShards have fewer running, caught-up voters than placed, or as data shards than the replica count.
	UnderReplicatedShards []uint32 `json:"under_replicated_shards"`
	// MovingShards have a membership that differs from their placement, or a pending move.
	MovingShards []uint32 `json:"moving_shards"`
	// SpreadShards are data shards whose copyset has several preferred leaders. That is no fault.
	SpreadShards []uint32 `json:"spread_shards"`
	// PinningShards hold back log truncation on some node.
	PinningShards []uint32 `json:"pinning_shards"`
	// ThrottledShards refuse writes on some node until they have flushed.
	ThrottledShards []uint32 `json:"throttled_shards"`
	// DiskFullShards refuse writes that add data, because no majority has disk space.
	DiskFullShards []uint32 `json:"disk_full_shards"`
	// TimeAheadShards have a shard time that is more than 10 s ahead of the
	// clocks, and that cannot be set back. The furthest comes first.
	TimeAheadShards []ShardStatus `json:"time_ahead_shards"`
	// HottestShards and LaggingShards are the top of Shards by request count and lag.
	HottestShards []ShardStatus `json:"hottest_shards"`
	LaggingShards []ShardStatus `json:"lagging_shards"`
	// Shards is indexed by shard ID.
	Shards []ShardStatus `json:"shards,omitempty"`
}

// NodeStatus summarizes one node.
type NodeStatus struct {
	ID            uint32 `json:"id"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	Zone          string `json:"zone"`
	// State is "unreachable", or what the node reports: "active", "empty",
	// "damaged", "starting" or "stopping".
	State string `json:"state"`
	// PlacementState is "active", "draining" or "dead".
	PlacementState string `json:"placement_state"`
	Ready          bool   `json:"ready"`
	// MaxFormatVersion is the highest that the node's release supports, or 0 if it is unreachable.
	MaxFormatVersion uint32            `json:"max_format_version"`
	Problem          string            `json:"problem,omitempty"`
	ReplicaCount     int               `json:"replica_count"`
	LeaderCount      int               `json:"leader_count"`
	MaxLag           uint64            `json:"max_lag_entries"`
	LogBytes         uint64            `json:"log_bytes"`
	ReplayBytes      uint64            `json:"replay_bytes"`
	TableBytes       uint64            `json:"table_bytes"`
	MemtableBytes    uint64            `json:"memtable_bytes"`
	PinningShards    []uint32          `json:"pinning_shards,omitempty"`
	ThrottledShards  []uint32          `json:"throttled_shards,omitempty"`
	Counters         map[string]uint64 `json:"counters,omitempty"`
	// IsDiskFull is set while FreeBytes is below the node's reserve.
	IsDiskFull bool   `json:"is_disk_full,omitempty"`
	FreeBytes  uint64 `json:"free_bytes"`
	// DiskBytes is the size of the file system, or 0 if it is unknown.
	DiskBytes uint64 `json:"disk_bytes"`
	// UsedBytes omits the blocks that the file system reserves, unless the node runs the previous release.
	UsedBytes uint64 `json:"used_bytes"`
	// CurrentCount of the PlacedCount replicas that are placed on the node are voters that have caught up.
	// RepairingCount of the others make progress, because the node can serve and their shards have leaders.
	PlacedCount    int `json:"placed_count"`
	CurrentCount   int `json:"current_count"`
	RepairingCount int `json:"repairing_count"`
	// IncomingCount replicas move to the node, and are no voters yet. ArrivedCount are, but their moves have not ended.
	IncomingCount int `json:"incoming_count"`
	ArrivedCount  int `json:"arrived_count"`
	// WallClockAheadMs is the node's wall clock minus cluster time.
	WallClockAheadMs int64 `json:"wall_clock_ahead_ms"`
	// AwaitsAcceptClock is set while cluster time continues from before a stop of all nodes, until most wall clocks agree with it.
	AwaitsAcceptClock bool `json:"awaits_accept_clock,omitempty"`
	// LacksClusterTime is set while the node's replicas refuse requests for that reason.
	LacksClusterTime bool `json:"lacks_cluster_time,omitempty"`
	// SlowReason is set while the node is much slower than its peers, and therefore yields its leaderships.
	SlowReason string `json:"slow_reason,omitempty"`
	// PurgeProblem is set while the node's files keep erased values for longer than they should.
	PurgeProblem string `json:"purge_problem,omitempty"`

	// copyCount of the repairing replicas are no voters yet.
	copyCount int
	// minorityCount of the placed replicas are in shards of which no majority runs.
	minorityCount         int
	hasUnrecordedLocation bool
}

// ShardStatus summarizes one shard.
type ShardStatus struct {
	ID uint32 `json:"id"`
	// LeaderNodeID is 0 without a leader that a majority follows.
	LeaderNodeID   uint32     `json:"leader_node_id"`
	Placement      []uint32   `json:"placement"`
	Voters         []uint32   `json:"voters"`
	Learners       []uint32   `json:"learners,omitempty"`
	LiveVoterCount int        `json:"live_voter_count"`
	State          ShardState `json:"state"`
	// SpareVoterCount is the number of intact, current voters on nodes that can write, minus a majority.
	SpareVoterCount int `json:"spare_voter_count"`
	// Lag is the number of entries that the slowest voter lacks.
	Lag uint64 `json:"lag_entries"`
	// TimeAheadMs is how far the shard time is ahead of the clocks that the leader knows.
	TimeAheadMs uint64 `json:"time_ahead_ms"`
	// BlockedExpiryKey is the quoted key of a record that stays after its expiry, because its on_expiry cannot apply.
	BlockedExpiryKey string `json:"blocked_expiry_key,omitempty"`
	// SuspendedExpiryKey is the quoted key of a record that stays after its expiry until a resume.
	SuspendedExpiryKey string            `json:"suspended_expiry_key,omitempty"`
	StuckTransaction   *StuckTransaction `json:"stuck_transaction,omitempty"`
	// WriteCount and ReadCount are summed over the running replicas, each since
	// its process started.
	WriteCount uint64 `json:"write_count"`
	ReadCount  uint64 `json:"read_count"`
	// RequestsPerSecond is set by a Sampler only.
	RequestsPerSecond uint64 `json:"requests_per_second"`

	// majoritySize also counts the voters that are placeholders.
	majoritySize int
	// intactVoterIDs are the nodes of the live voters without damage.
	intactVoterIDs []uint32
	writeRefusal   nodev1.ReplicaStatus_WriteRefusal
}

// CollectStatus polls every node of the cluster that the endpoints belong to.
// It does not need the metadata group.
func CollectStatus(ctx context.Context, dial DialFunc, endpoints []string) (*Status, error) {
	connections := NewConnections(dial)
	defer connections.Close()
	topology, err := FetchTopology(ctx, connections, endpoints)
	if err != nil {
		return nil, err
	}
	return TakeSurvey(ctx, connections, topology).GetStatus(), nil
}

func (s ShardStatus) getRequestCount() uint64 { return s.WriteCount + s.ReadCount }

// GetStatus summarizes the survey.
func (s *Survey) GetStatus() *Status {
	result := &Status{
		ClusterName:           s.Topology.ClusterName,
		ClusterID:             s.Topology.ClusterId,
		TopologyVersion:       s.Topology.Version,
		FormatVersion:         format.GetVersion(s.Topology),
		ShardCount:            len(s.Topology.Shards) - 1,
		ReplicaCount:          int(s.Topology.ReplicaCount),
		Nodes:                 make([]NodeStatus, len(s.Topology.Nodes)),
		LeaderlessShards:      []uint32{},
		WaitingReplicas:       s.ListWaitingReplicas(nil),
		WaitingLearners:       s.listWaitingLearners(),
		DisconnectedVoters:    s.listDisconnectedVoters(),
		ReplacedVoters:        s.ListReplacedVoters(nil),
		ConflictingReplicas:   s.ListConflictingReplicas(),
		DivergedReplicas:      s.listProblems((*nodev1.ReplicaStatus).GetDivergence),
		DamagedReplicas:       s.listProblems((*nodev1.ReplicaStatus).GetDamage),
		UnderReplicatedShards: []uint32{},
		MovingShards:          []uint32{},
		SpreadShards:          listSpreadShards(s.Topology),
		PinningShards:         []uint32{},
		ThrottledShards:       []uint32{},
		DiskFullShards:        []uint32{},
		TimeAheadShards:       []ShardStatus{},
	}
	nodes := make(map[uint32]*NodeStatus)
	for index, descriptor := range s.Topology.Nodes {
		node := s.summarizeNode(descriptor)
		result.Nodes[index], nodes[node.ID] = node, &result.Nodes[index]
		result.PinningShards = append(result.PinningShards, node.PinningShards...)
		result.ThrottledShards = append(result.ThrottledShards, node.ThrottledShards...)
	}
	slices.Sort(result.PinningShards)
	slices.Sort(result.ThrottledShards)
	result.PinningShards, result.ThrottledShards = slices.Compact(result.PinningShards), slices.Compact(result.ThrottledShards)
	for id := range s.Shards {
		shard := s.summarizeShard(uint32(id), nodes)
		result.Shards = append(result.Shards, shard)
		if shard.LeaderNodeID == 0 {
			result.LeaderlessShards = append(result.LeaderlessShards, shard.ID)
		}
		if shard.LeaderNodeID != 0 && s.Shards[id].Leader.Status.LacksSpace {
			result.DiskFullShards = append(result.DiskFullShards, shard.ID)
		}
		if shard.LiveVoterCount < len(shard.Placement) || id > 0 && shard.LiveVoterCount < result.ReplicaCount {
			result.UnderReplicatedShards = append(result.UnderReplicatedShards, shard.ID)
		}
		if s.targets[shard.ID] != nil || len(shard.Voters) > 0 && (len(shard.Learners) > 0 || !slices.Equal(shard.Voters, slices.Sorted(slices.Values(shard.Placement)))) {
			result.MovingShards = append(result.MovingShards, shard.ID)
		}
	}
	result.classifyShards()
	for _, shard := range result.Shards {
		if shard.TimeAheadMs > clock.MaxDeviationMs {
			result.TimeAheadShards = append(result.TimeAheadShards, shard)
		}
	}
	slices.SortStableFunc(result.TimeAheadShards, func(a, b ShardStatus) int { return cmp.Compare(b.TimeAheadMs, a.TimeAheadMs) })
	result.AllShardsHaveLeader = len(result.LeaderlessShards) == 0
	result.Repair = measureRepair(result.Nodes, len(s.targets))
	result.AssessHealth()
	result.HottestShards = RankShards(result.Shards[1:], ShardStatus.getRequestCount)
	result.LaggingShards = RankShards(result.Shards, func(shard ShardStatus) uint64 { return shard.Lag })
	return result
}

func (s *Survey) listWaitingLearners() []ShardProblem {
	return slices.DeleteFunc(s.listProblems((*nodev1.ReplicaStatus).GetWaitReason), func(waiting ShardProblem) bool {
		report := &s.Shards[waiting.ShardID]
		return !report.HasConfirmedLeader() || !planner.FindMember(report.Membership, waiting.NodeID).GetLearner()
	})
}

func (s *Survey) listDisconnectedVoters() []ShardProblem {
	problems := []ShardProblem{}
	for id, report := range s.Shards {
		for _, nodeID := range listDisconnectedNodes(&report) {
			problems = append(problems, ShardProblem{uint32(id), nodeID, fmt.Sprintf("the voter has no contact with its leader on node %d", report.Leader.NodeID)})
		}
	}
	return problems
}

// listDisconnectedNodes omits a stopped or damaged voter, which has its own reason.
func listDisconnectedNodes(report *planner.ShardReport) (nodeIDs []uint32) {
	if !report.HasConfirmedLeader() {
		return nil
	}
	for _, member := range report.Membership.GetMembers() {
		if replica := report.FindReplica(member); !member.Learner && replica != nil && replica.LeaderNodeId == 0 && replica.Damage == "" && replica.Divergence == "" {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// CannotServe reports whether a running node with replicas has a problem.
func (n NodeStatus) CannotServe() bool { return n.ReplicaCount > 0 && n.Problem != "" }

func (n NodeStatus) isDown() bool { return n.State == "unreachable" }

// isStalled reports whether the node runs, but refuses requests for another reason than a full disk.
func (n NodeStatus) isStalled() bool {
	return n.LacksClusterTime || n.CannotServe() && !n.Ready && !n.IsDiskFull
}

// DescribeState returns the state of the node with all its qualifiers.
func (n NodeStatus) DescribeState() string {
	state := n.State
	switch {
	case state != "active":
	case n.isStalled():
		state = "not serving"
	case n.copyCount+n.IncomingCount > 0:
		state = fmt.Sprintf("receiving replicas (%d of %d)", n.CurrentCount+n.ArrivedCount, n.PlacedCount+n.ArrivedCount+n.IncomingCount)
	case n.RepairingCount > 0:
		state = fmt.Sprintf("catching up (%d of %d)", n.CurrentCount, n.PlacedCount)
	case !n.Ready:
		state = "catching up"
	}
	if n.SlowReason != "" {
		state += ", slow"
	}
	if n.IsDiskFull {
		state += ", disk full"
	}
	if n.PlacementState != "active" {
		state += ", " + n.PlacementState
	}
	return state
}

// DescribeDiskUse returns the used share of the space that the node can use, as df does, or "-" if that is unknown.
func (n NodeStatus) DescribeDiskUse() string {
	if n.DiskBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100*float64(n.UsedBytes)/float64(n.UsedBytes+n.FreeBytes))
}

func listSpreadShards(topology *nodev1.Topology) []uint32 {
	shardIDs := []uint32{}
	for id, placed := range topology.Shards {
		if id > 0 && !placed.IsConcentrated {
			shardIDs = append(shardIDs, uint32(id))
		}
	}
	return shardIDs
}

func (s *Survey) summarizeNode(descriptor *nodev1.NodeDescriptor) NodeStatus {
	node := NodeStatus{
		ID:             descriptor.Id,
		ClientAddress:  descriptor.ClientAddress,
		HTTPAddress:    descriptor.HttpAddress,
		Zone:           descriptor.Zone,
		PlacementState: formatState(descriptor.State.String()),
	}
	reported := s.Statuses[descriptor.Id]
	if reported == nil {
		node.State, node.Problem = "unreachable", describePollFailure(descriptor.ClientAddress, s.Failures[descriptor.Id])
		return node
	}
	node.WallClockAheadMs, node.MaxFormatVersion = reported.GetWallClockAheadMs(), format.GetSupportedVersion(reported)
	node.AwaitsAcceptClock, node.PurgeProblem = reported.AwaitsAcceptClock, reported.PurgeProblem
	// Format version 1 reports neither clock.
	node.LacksClusterTime = len(reported.Replicas) > 0 && reported.WallClockMs != 0 && reported.ClusterTimeMs == 0
	node.State, node.Ready, node.Problem = formatState(reported.State.String()), reported.Ready, reported.Problem
	// "node replace" rebuilds no fenced store.
	if err := cmp.Or(planner.CheckErasure(s.Topology, descriptor, reported), s.checkReplacement(descriptor)); err != nil {
		node.Problem = strings.TrimPrefix(node.Problem+"; "+err.Error(), "; ")
	}
	node.hasUnrecordedLocation = s.hasUnrecordedLocation(descriptor)
	if node.hasUnrecordedLocation {
		node.Problem = cmp.Or(node.Problem, "the controller has not recorded the new location of the data directory yet")
	}
	node.LogBytes, node.ReplayBytes, node.SlowReason = reported.LogBytes, reported.ReplayBytes, reported.SlowReason
	node.FreeBytes, node.DiskBytes, node.IsDiskFull = reported.FreeBytes, reported.DiskBytes, reported.IsDiskFull()
	node.UsedBytes = cmp.Or(reported.UsedBytes, reported.DiskBytes-min(reported.DiskBytes, reported.FreeBytes))
	node.TableBytes, node.MemtableBytes = reported.TableBytes, reported.MemtableBytes
	node.ReplicaCount, node.PinningShards, node.Counters = len(reported.Replicas), reported.PinningShardIds, reported.Counters
	for _, replica := range reported.Replicas {
		// A replica that moves to or from the node is expected to lag.
		node.Ready = node.Ready && (!replica.IsLagging || !s.isPlaced(replica.ShardId, node.ID))
		if replica.Throttled {
			node.ThrottledShards = append(node.ThrottledShards, replica.ShardId)
		}
	}
	return node
}

func (s *Survey) isPlaced(shardID, nodeID uint32) bool {
	return int(shardID) < len(s.Topology.Shards) && slices.Contains(s.Topology.Shards[shardID].NodeIds, nodeID)
}

// summarizeShard also adds the shard's replicas, leader and lag to nodes.
func (s *Survey) summarizeShard(id uint32, nodes map[uint32]*NodeStatus) ShardStatus {
	report := &s.Shards[id]
	shard := ShardStatus{ID: id, Placement: s.Topology.Shards[id].NodeIds}
	for _, replica := range report.Replicas {
		shard.WriteCount += replica.Status.WriteCount
		shard.ReadCount += replica.Status.ReadCount
	}
	var liveVoterIDs []uint32
	placeholderCount := 0
	for _, member := range report.Membership.GetMembers() {
		if member.IsPlaceholder() {
			placeholderCount++
			continue
		}
		if member.Learner {
			shard.Learners = append(shard.Learners, member.NodeId)
			continue
		}
		shard.Voters = append(shard.Voters, member.NodeId)
		// A replica stays caught up when it is cut off from a leader that the others have.
		if replica := report.FindReplica(member); replica.GetCaughtUp() && !replica.IsLagging && (replica.LeaderNodeId != 0 || !report.HasConfirmedLeader()) {
			liveVoterIDs = append(liveVoterIDs, member.NodeId)
			if replica.Damage == "" {
				shard.intactVoterIDs = append(shard.intactVoterIDs, member.NodeId)
			}
		}
	}
	shard.LiveVoterCount, shard.majoritySize = len(liveVoterIDs), (len(shard.Voters)+placeholderCount)/2+1
	s.countPlacedReplicas(id, liveVoterIDs, nodes)
	s.countMovingReplicas(id, shard.Voters, nodes)
	slices.Sort(shard.Voters)
	if !report.HasConfirmedLeader() {
		return shard
	}
	leader := report.Leader.Status
	shard.LeaderNodeID, shard.TimeAheadMs, shard.writeRefusal = report.Leader.NodeID, leader.TimeAheadMs, leader.WriteRefusal
	shard.addPaymentStatus(leader)
	nodes[shard.LeaderNodeID].LeaderCount++
	for index, member := range leader.Membership.GetMembers() {
		if node := nodes[member.NodeId]; node != nil && !member.Learner && index < len(leader.MatchIndexes) {
			lag := leader.LastIndex - min(leader.LastIndex, leader.MatchIndexes[index])
			shard.Lag, node.MaxLag = max(shard.Lag, lag), max(node.MaxLag, lag)
		}
	}
	return shard
}

// RankShards returns the few shards with the highest scores above 0.
func RankShards(shards []ShardStatus, getScore func(ShardStatus) uint64) []ShardStatus {
	ranked := slices.DeleteFunc(append([]ShardStatus{}, shards...), func(shard ShardStatus) bool { return getScore(shard) == 0 })
	slices.SortStableFunc(ranked, func(a, b ShardStatus) int { return cmp.Compare(getScore(b), getScore(a)) })
	return ranked[:min(len(ranked), topShardCount)]
}

func formatState(enumName string) string {
	return strings.ToLower(strings.TrimPrefix(enumName, "STATE_"))
}
