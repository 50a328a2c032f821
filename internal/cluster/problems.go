package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
		describeReplicas(s.ConflictingReplicas, "replicas have conflicting histories",
			`Their shards have stopped. Run "onelog trust-disks SHARD --keep-history NUMBER --accept-data-loss", which erases the other histories.`),
		s.listClockProblems(),
		s.listElectionProblems(),
		s.listNodeProblems(),
		s.listWriteProblems(),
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
		s.listPaymentProblems(),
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
	// A node whose wall clock agrees may only await the start of more nodes.
	waiting := slices.DeleteFunc(slices.Clone(s.Nodes), func(node NodeStatus) bool {
		return !node.AwaitsAcceptClock || clock.IsAgreement(node.WallClockAheadMs, 0)
	})
	if len(waiting) == 0 {
		return nil
	}
	slices.SortFunc(waiting, func(a, b NodeStatus) int { return cmp.Compare(a.WallClockAheadMs, b.WallClockAheadMs) })
	return []Problem{{Severity: SeverityWarning, Summary: "cluster time awaits accept-clock",
		Details: []string{fmt.Sprintf("Cluster time has continued from before the stop of all nodes, and the wall clocks differ from it by %s",
			waiting[len(waiting)/2].getWallClockAhead())},
		Advice: `If the wall clocks are right, run "onelog accept-clock". Otherwise correct them first. Until then, records can expire late.`}}
}

// listElectionProblems covers the leaderless data shards that no fault of a node or a replica explains. Without
// it, the headline would blame an unrelated node.
func (s *Status) listElectionProblems() []Problem {
	isFaulty, isExplained := map[uint32]bool{}, map[uint32]bool{keyspace.MetadataShard: true}
	for _, node := range s.Nodes {
		isFaulty[node.ID] = node.getProblemKind() != kindNone
	}
	for _, replica := range slices.Concat(s.WaitingReplicas, s.ReplacedVoters, s.DivergedReplicas, s.ConflictingReplicas, s.DamagedReplicas) {
		isExplained[replica.ShardID] = true
	}
	var shardIDs []uint32
	for _, shard := range s.Shards {
		if shard.State != ShardLeaderless || isExplained[shard.ID] {
			continue
		}
		if len(slices.DeleteFunc(slices.Clone(shard.Voters), func(id uint32) bool { return isFaulty[id] })) >= shard.majoritySize {
			shardIDs = append(shardIDs, shard.ID)
		}
	}
	problems := describeShards(SeverityDegraded, shardIDs, "no leader is elected on %s")
	for index := range problems {
		problems[index].Advice = "A majority of their nodes runs. If this lasts, restore the links between the peer addresses of those nodes."
	}
	return problems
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
