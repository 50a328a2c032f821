package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxHeadlineCauses is the number of problems, all of the worst severity, that a headline names.
const maxHeadlineCauses = 3

// Severity ranks a problem, and a cluster by its worst one.
type Severity string

// The severities, from the least urgent one.
const (
	// SeverityOK has no fault. A problem with it is a weakness of the configuration.
	SeverityOK Severity = "ok"
	// SeverityWarning is a fault that costs neither a replica nor a write.
	SeverityWarning Severity = "warning"
	// SeverityDegraded leaves every data shard writable, but clears Status.Healthy.
	SeverityDegraded Severity = "degraded"
	// SeverityCritical means that some data shard refuses writes.
	SeverityCritical Severity = "critical"
)

func (s Severity) getRank() int {
	return slices.Index([]Severity{SeverityOK, SeverityWarning, SeverityDegraded, SeverityCritical}, s)
}

// ShardState is the most urgent condition of a shard.
type ShardState string

// The states of a shard.
const (
	ShardHealthy         ShardState = "healthy"
	ShardMoving          ShardState = "moving"
	ShardPinning         ShardState = "pinning"
	ShardThrottled       ShardState = "throttled"
	ShardUnderReplicated ShardState = "under-replicated"
	ShardDamaged         ShardState = "damaged"
	ShardDiskFull        ShardState = "disk-full"
	// ShardStalled has a leader that refuses writes.
	ShardStalled    ShardState = "stalled"
	ShardLeaderless ShardState = "leaderless"
)

// ListShardStates returns all states, from the least urgent one.
func ListShardStates() []ShardState {
	return []ShardState{ShardHealthy, ShardMoving, ShardPinning, ShardThrottled, ShardUnderReplicated, ShardDamaged,
		ShardDiskFull, ShardStalled, ShardLeaderless}
}

// RefusesWrites reports whether a shard in this state refuses puts and increments.
func (s ShardState) RefusesWrites() bool {
	return s == ShardDiskFull || s == ShardStalled || s == ShardLeaderless
}

// Health is the only verdict on a cluster. The status command and the status page show it, and judge nothing
// themselves. It is a function of the other fields of a Status, with these invariants:
//
//   - Severity is critical exactly if RefusingShardCount is above 0, and otherwise that of the worst problem.
//   - Status.Healthy holds exactly if Severity is below degraded.
//   - SurvivableFailureCount holds for any choice of nodes, so it is that of the weakest writable data shard.
type Health struct {
	Severity Severity `json:"severity"`
	// Headline is a sentence that says whether writes work, which nodes are at fault, and how many failures are survivable.
	Headline               string `json:"headline"`
	RefusingShardCount     int    `json:"refusing_shard_count"`
	SurvivableFailureCount int    `json:"survivable_failure_count"`
	// Problems has the most severe first.
	Problems []Problem `json:"problems"`
}

// Problem is one kind of fault, with all nodes or shards that have it. Its texts may contain those of nodes.
type Problem struct {
	Severity Severity `json:"severity"`
	// Summary is a clause in lower case, such as "nodes 3 and 4 are down".
	Summary string `json:"summary"`
	// Details and Advice are lines to show as they are.
	Details []string `json:"details,omitempty"`
	Advice  string   `json:"advice,omitempty"`
}

// AssessHealth sets Health and Healthy from the other fields.
func (s *Status) AssessHealth() {
	health := Health{Severity: SeverityOK, Problems: s.listProblems()}
	var spareCounts []int
	for _, shard := range s.Shards {
		switch {
		case shard.ID == keyspace.MetadataShard:
		case shard.State.RefusesWrites():
			health.RefusingShardCount++
		default:
			spareCounts = append(spareCounts, shard.SpareVoterCount)
		}
	}
	if len(spareCounts) > 0 {
		health.SurvivableFailureCount = max(slices.Min(spareCounts), 0)
	}
	if health.RefusingShardCount > 0 {
		health.Severity = SeverityCritical
	} else if len(health.Problems) > 0 {
		health.Severity = health.Problems[0].Severity
	}
	health.Headline = health.buildHeadline(s.ShardCount)
	answering := slices.DeleteFunc(slices.Clone(s.Nodes), NodeStatus.isDown)
	if len(answering) == 1 && len(s.Nodes) > 1 && health.RefusingShardCount == s.ShardCount {
		// From one side of a partition, nodes that serve on the other side look the same as stopped ones.
		health.Headline = fmt.Sprintf("Writes are refused here: %s; the others are down, or serve without it.",
			describeNodes(answering, "reaches no other node", ""))
	}
	s.Health, s.Healthy = health, health.Severity.getRank() < SeverityDegraded.getRank()
}

// classifyShards sets the state and the spare voters of each shard.
func (s *Status) classifyShards() {
	nodes := make(map[uint32]NodeStatus, len(s.Nodes))
	for _, node := range s.Nodes {
		nodes[node.ID] = node
	}
	shardIDs := map[ShardState][]uint32{
		ShardMoving: s.MovingShards, ShardPinning: s.PinningShards, ShardThrottled: s.ThrottledShards,
		ShardUnderReplicated: s.UnderReplicatedShards, ShardDiskFull: s.DiskFullShards, ShardLeaderless: s.LeaderlessShards,
	}
	for _, replica := range s.DamagedReplicas {
		shardIDs[ShardDamaged] = append(shardIDs[ShardDamaged], replica.ShardID)
	}
	for index := range s.Shards {
		shard := &s.Shards[index]
		shard.State, shard.SpareVoterCount = ShardHealthy, -shard.majoritySize
		for _, id := range shard.intactVoterIDs {
			if node := nodes[id]; node.State == "active" && !node.isStalled() && (!node.IsDiskFull || shard.ID == keyspace.MetadataShard) {
				shard.SpareVoterCount++
			}
		}
		// A full disk also throttles its node, and is the more useful cause.
		if shard.isRefusedByLeader() && !slices.Contains(s.DiskFullShards, shard.ID) ||
			shard.writeRefusal == nodev1.ReplicaStatus_WRITE_REFUSAL_UNSPECIFIED && !shard.hasServingMajority(nodes) {
			shardIDs[ShardStalled] = append(shardIDs[ShardStalled], shard.ID)
		}
	}
	for _, state := range ListShardStates() {
		for _, id := range shardIDs[state] {
			// A node with a newer topology or of a restored cluster can name any shard.
			if int(id) < len(s.Shards) {
				s.Shards[id].State = state
			}
		}
	}
}

// hasServingMajority stands in for the report of a leader with format version 5.
func (s ShardStatus) hasServingMajority(nodes map[uint32]NodeStatus) bool {
	servingCount := 0
	for _, id := range s.Voters {
		if node := nodes[id]; !node.isDown() && !node.isStalled() {
			servingCount++
		}
	}
	return servingCount >= s.majoritySize
}

// ListWorstShards returns up to limit shards that are not healthy. Those that refuse writes come first, and then
// those with the fewest spare voters.
func (s *Status) ListWorstShards(limit int) []ShardStatus {
	states := ListShardStates()
	getWriteRank := func(shard ShardStatus) int {
		if shard.State.RefusesWrites() {
			return 0
		}
		return 1
	}
	shards := slices.DeleteFunc(slices.Clone(s.Shards), func(shard ShardStatus) bool { return shard.State == ShardHealthy })
	slices.SortStableFunc(shards, func(a, b ShardStatus) int {
		return cmp.Or(getWriteRank(a)-getWriteRank(b), a.SpareVoterCount-b.SpareVoterCount,
			slices.Index(states, b.State)-slices.Index(states, a.State))
	})
	return shards[:min(len(shards), limit)]
}

func (h *Health) buildHeadline(shardCount int) string {
	var causes []string
	for _, problem := range h.Problems {
		if problem.Severity != SeverityOK && problem.Severity == h.Problems[0].Severity && len(causes) < maxHeadlineCauses {
			causes = append(causes, problem.Summary)
		}
	}
	cause, adjective := strings.Join(causes, ", and "), "more "
	if cause == "" {
		adjective = ""
	}
	margin := formatCount(h.SurvivableFailureCount, adjective+"node failure")
	if h.SurvivableFailureCount == 0 {
		margin = "no " + adjective + "node failures"
	}
	switch {
	case h.RefusingShardCount > 0 && h.RefusingShardCount == shardCount:
		return fmt.Sprintf("Writes are refused on all shards: %s.", cause)
	case h.RefusingShardCount > 0:
		return fmt.Sprintf("Writes are refused on %s of %s: %s; the other shards survive %s.",
			humanize.Comma(int64(h.RefusingShardCount)), formatCount(shardCount, "shard"), cause, margin)
	case cause != "":
		return fmt.Sprintf("Writes work, but %s; the cluster survives %s.", cause, margin)
	default:
		return fmt.Sprintf("Writes work, and no node is at fault; the cluster survives %s.", margin)
	}
}
