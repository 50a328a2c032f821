package cluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
)

// ReplacedVoterAdvice is the remedy for Status.ReplacedVoters.
const ReplacedVoterAdvice = `restart their nodes with the data directories that hold the voters, or see "onelog recover"`

// listProblems returns every line that the status command and the status page show about faults. Within one severity,
// the order here is that of the headline. No problem is critical, because only the states of the shards decide that.
func (s *Status) listProblems() []Problem {
	problems := slices.Concat(
		describeReplicas(s.DivergedReplicas, "replicas have diverged", ""),
		s.listClockProblems(),
		s.listNodeProblems(),
		describeReplicas(s.WaitingReplicas, "replicas wait for more voters or for trust-disks",
			`Start the nodes that have not answered. If they are lost, see "onelog trust-disks".`),
		describeReplicas(s.ReplacedVoters, "voters are missing from their data directories",
			"These shards have no majority: "+ReplacedVoterAdvice+"."),
		describeReplicas(s.DamagedReplicas, "replicas are damaged", "Keep the other nodes of these shards running, which repair them."),
		describeReplicas(s.WaitingLearners, "new replicas cannot become voters",
			"Start the nodes that have not answered, or restore the links to them."),
		describeReplicas(s.DisconnectedVoters, "voters have no contact with their leaders",
			"These voters receive no entries. If that lasts, restore the links between the peer addresses of those nodes."),
		describeShards(SeverityDegraded, getShardIDs(s.TimeAheadShards), "shard time is ahead of the clocks on %s"),
		s.Repair.listProblems(),
	)
	if slices.Contains(s.LeaderlessShards, keyspace.MetadataShard) && len(s.LeaderlessShards) == 1 {
		problems = append(problems, Problem{Severity: SeverityDegraded, Summary: "the metadata group has no leader",
			Advice: "Repairs and changes of the fleet wait for a majority of the nodes of shard 0."})
	}
	// These follow from almost every fault above, so they appear only without one.
	if !slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Severity == SeverityDegraded }) {
		problems = slices.Concat(problems,
			describeShards(SeverityDegraded, s.LeaderlessShards, "no leader is elected on %s"),
			describeShards(SeverityDegraded, s.DiskFullShards, "no majority has disk space on %s"),
			describeShards(SeverityDegraded, s.UnderReplicatedShards, "replicas are missing on %s"),
			describeShards(SeverityDegraded, s.MovingShards, "members are changing on %s"))
	}
	problems = slices.Concat(problems,
		describeShards(SeverityWarning, s.ThrottledShards, "writes wait for flushes on %s"), s.listZoneProblems())
	slices.SortStableFunc(problems, func(a, b Problem) int { return b.Severity.getRank() - a.Severity.getRank() })
	return problems
}

func (s *Status) listClockProblems() []Problem {
	index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.AwaitsAcceptClock })
	if index < 0 {
		return nil
	}
	return []Problem{{Severity: SeverityWarning, Summary: "cluster time awaits accept-clock",
		Details: []string{fmt.Sprintf("Cluster time has continued from before the stop of all nodes, and the wall clocks differ from it by %s",
			s.Nodes[index].getWallClockAhead())},
		Advice: `If the wall clocks are right, run "onelog accept-clock". Otherwise correct them first. Until then, records can expire late.`}}
}

// problemKind classifies NodeStatus.Problem.
type problemKind int

const (
	kindNone problemKind = iota
	kindDown
	kindDiskFull
	kindNoClusterTime
	kindNoMajority
	kindNotServing
	kindOther
)

func (n NodeStatus) getProblemKind() problemKind {
	switch {
	case n.isDown():
		return kindDown
	case n.IsDiskFull:
		return kindDiskFull
	case n.LacksClusterTime:
		return kindNoClusterTime
	case n.State != "active":
		return kindNotServing
	case n.isStalled() && n.PlacedCount > 0 && n.minorityCount == n.PlacedCount:
		return kindNoMajority
	case n.isStalled():
		return kindNotServing
	case n.Problem != "":
		return kindOther
	default:
		return kindNone
	}
}

// nodeFault describes a kind of problem that single nodes have.
type nodeFault struct {
	// getDetail returns "" for a node without the fault.
	getDetail func(NodeStatus) string
	// singular and plural follow the names of the nodes.
	singular, plural, advice string
	// isHarmless is set if the fault itself costs no replica, even on a node that has some.
	isHarmless bool
}

func listNodeFaults() []nodeFault {
	describeProblemOf := func(kind problemKind) func(NodeStatus) string {
		return func(node NodeStatus) string {
			if node.getProblemKind() != kind {
				return ""
			}
			return node.describeProblem()
		}
	}
	return []nodeFault{{
		getDetail: describeProblemOf(kindDown), singular: "is down", plural: "are down",
		advice: "Start these nodes, or restore the network to them.",
	}, {
		getDetail: describeProblemOf(kindDiskFull), singular: "has a full disk", plural: "have full disks",
	}, {
		getDetail: describeProblemOf(kindNoClusterTime), singular: "does not know cluster time", plural: "do not know cluster time",
	}, {
		getDetail: describeProblemOf(kindNotServing), singular: "cannot serve", plural: "cannot serve",
	}, {
		getDetail: describeProblemOf(kindOther), singular: "reports a problem", plural: "report problems",
	}, {
		getDetail: describeProblemOf(kindNoMajority), singular: "waits for other nodes", plural: "wait for other nodes", isHarmless: true,
	}, {
		getDetail: describeSlowness, singular: "is slow", plural: "are slow", isHarmless: true,
	}, {
		getDetail: describeWallClock, singular: "has a wrong wall clock", plural: "have wrong wall clocks", isHarmless: true,
	}, {
		getDetail: describePinning, singular: "cannot truncate its log", plural: "cannot truncate their logs", isHarmless: true,
	}}
}

func (s *Status) listNodeProblems() (problems []Problem) {
	for _, fault := range listNodeFaults() {
		problem := Problem{Severity: SeverityWarning, Advice: fault.advice}
		var nodes []NodeStatus
		for _, node := range s.Nodes {
			detail := fault.getDetail(node)
			if detail == "" {
				continue
			}
			nodes, problem.Details = append(nodes, node), append(problem.Details, detail)
			if !fault.isHarmless && node.isNeeded() {
				problem.Severity = SeverityDegraded
			}
		}
		if len(nodes) > 0 {
			problem.Summary = describeNodes(nodes, fault.singular, fault.plural)
			problems = append(problems, problem)
		}
	}
	return problems
}

// isNeeded reports whether a fault of the node makes the cluster unhealthy.
func (n NodeStatus) isNeeded() bool {
	return n.PlacedCount > 0 || n.ReplicaCount > 0 || n.IsDiskFull || n.hasUnrecordedLocation
}

func (n NodeStatus) describeProblem() string {
	if n.Problem == "" {
		return fmt.Sprintf("Node %d is %s", n.ID, n.State)
	}
	return fmt.Sprintf("Node %d (%s): %s", n.ID, n.State, n.Problem)
}

func describeSlowness(node NodeStatus) string {
	if node.SlowReason == "" {
		return ""
	}
	return fmt.Sprintf("Node %d is slow and yields its leaderships: %s", node.ID, node.SlowReason)
}

func describeWallClock(node NodeStatus) string {
	if node.AwaitsAcceptClock || clock.IsAgreement(node.WallClockAheadMs, 0) {
		return ""
	}
	return fmt.Sprintf(`Node %d: its wall clock differs from cluster time by %s; correct it, or run "onelog accept-clock"`,
		node.ID, node.getWallClockAhead())
}

func (n NodeStatus) getWallClockAhead() time.Duration {
	return (time.Duration(n.WallClockAheadMs) * time.Millisecond).Round(time.Second)
}

func describePinning(node NodeStatus) string {
	if len(node.PinningShards) == 0 {
		return ""
	}
	return fmt.Sprintf("Node %d: log pinned by shards %s", node.ID, FormatIDs(node.PinningShards))
}

// describeReplicas returns no problem for no replicas.
func describeReplicas(replicas []ShardProblem, summary, advice string) []Problem {
	if len(replicas) == 0 {
		return nil
	}
	var nodeIDs []uint32
	for _, replica := range replicas {
		nodeIDs = append(nodeIDs, replica.NodeID)
	}
	slices.Sort(nodeIDs)
	summary += " on " + formatNodeIDs(slices.Compact(nodeIDs))
	return []Problem{{SeverityDegraded, summary, DescribeShardProblems(replicas), advice}}
}

// describeShards returns no problem for no shardIDs. summaryFormat takes their count.
func describeShards(severity Severity, shardIDs []uint32, summaryFormat string) []Problem {
	if len(shardIDs) == 0 {
		return nil
	}
	return []Problem{{Severity: severity, Summary: fmt.Sprintf(summaryFormat, formatCount(len(shardIDs), "shard")),
		Details: []string{"Shards: " + FormatIDs(shardIDs)}}}
}

func getShardIDs(shards []ShardStatus) (ids []uint32) {
	for _, shard := range shards {
		ids = append(ids, shard.ID)
	}
	return ids
}

// listZoneProblems names the zones that hold half or more of the placement of some shard.
func (s *Status) listZoneProblems() []Problem {
	zones := make(map[uint32]string, len(s.Nodes))
	for _, node := range s.Nodes {
		zones[node.ID] = node.Zone
	}
	stoppedCounts, replicaCounts := map[string]int{}, map[string]int{}
	for _, shard := range s.Shards {
		clear(replicaCounts)
		for _, id := range shard.Placement {
			replicaCounts[zones[id]]++
		}
		for zone, count := range replicaCounts {
			if 2*count >= len(shard.Placement) {
				stoppedCounts[zone]++
			}
		}
	}
	if len(stoppedCounts) == 0 {
		return nil
	}
	problem := Problem{Severity: SeverityOK, Summary: "the cluster does not survive the loss of one zone",
		Advice: "Spread the nodes evenly over three zones or more, and start each with its --zone."}
	for _, zone := range slices.Sorted(maps.Keys(stoppedCounts)) {
		name := fmt.Sprintf("zone %q", zone)
		if zone == "" {
			name = "the nodes without a zone"
		}
		problem.Details = append(problem.Details, fmt.Sprintf("The loss of %s stops %s", name, formatCount(stoppedCounts[zone], "shard")))
	}
	return []Problem{problem}
}
