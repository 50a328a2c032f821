package cluster

import (
	"maps"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// writeRefusalTexts have a summary that formats the count of the shards.
var writeRefusalTexts = map[nodev1.ReplicaStatus_WriteRefusal]struct{ summary, advice string }{
	nodev1.ReplicaStatus_WRITE_REFUSAL_NO_MAJORITY: {"the leader reaches no majority on %s",
		"Start the nodes that are down, and restore the links between the peer addresses."},
	nodev1.ReplicaStatus_WRITE_REFUSAL_TOO_FEW_VOTERS: {"there are too few voters for the replica count on %s",
		`Replace the lost and damaged nodes, or run "onelog set-replicas".`},
	nodev1.ReplicaStatus_WRITE_REFUSAL_COMMIT_STALLED: {"no majority stores the leader's entries on %s",
		"Check the disks of the voters, and their links to the leader."},
	nodev1.ReplicaStatus_WRITE_REFUSAL_THROTTLED: {"flushes or logs are too far behind on %s",
		"Check the disks of the voters."},
	nodev1.ReplicaStatus_WRITE_REFUSAL_NO_CLUSTER_TIME: {"the leader does not know cluster time on %s",
		"Restore the links between the peer addresses, and check the clocks."},
	nodev1.ReplicaStatus_WRITE_REFUSAL_LEADER_CHANGE: {"a change of the leader or a cut does not end on %s",
		"Check the disks of the voters, and their links to the leader."},
}

// isRefusedByLeader is false without a leader, and for one of format version 5, which reports nothing.
func (s ShardStatus) isRefusedByLeader() bool {
	return s.writeRefusal > nodev1.ReplicaStatus_WRITE_REFUSAL_NONE
}

// listWriteProblems has one problem for each reason that leaders give.
func (s *Status) listWriteProblems() (problems []Problem) {
	shardIDs := map[nodev1.ReplicaStatus_WriteRefusal][]uint32{}
	for _, shard := range s.Shards {
		if shard.State == ShardStalled && shard.isRefusedByLeader() {
			shardIDs[shard.writeRefusal] = append(shardIDs[shard.writeRefusal], shard.ID)
		}
	}
	for _, refusal := range slices.Sorted(maps.Keys(shardIDs)) {
		texts, isKnown := writeRefusalTexts[refusal]
		if !isKnown {
			texts.summary = "the leader refuses writes on %s"
		}
		problem := describeShards(SeverityDegraded, shardIDs[refusal], texts.summary)[0]
		problem.Advice = texts.advice
		problems = append(problems, problem)
	}
	return problems
}
