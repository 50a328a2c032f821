package main

func init() { mutations = append(mutations, fixedMemberMutations...) }

// fixedMemberMutations each let the membership of an only voter get a successor.
var fixedMemberMutations = []mutation{
	{
		name:         "small_cluster_grows",
		replacements: []replacement{{"internal/cluster/replica_count.go", "if !topology.HasFixedMembers() {", "if true {"}},
		tests:        []testName{{"internal/cluster", "TestOnlyNode_GrowsOnlyByBackupAndRestore"}},
	},
	{
		name:         "replica_count_falls_below_three",
		replacements: []replacement{{"internal/cluster/replica_count.go", "request.ReplicaCount < nodev1.MinReplicaCount", "request.ReplicaCount < 1"}},
		tests:        []testName{{"internal/cluster", "TestSetReplicas_RefusesFewerThanThree"}},
	},
	{
		name:         "fixed_members_move",
		replacements: []replacement{{"internal/cluster/planner/plan.go", "case plan.Topology.HasFixedMembers():", ""}},
		tests:        []testName{{"internal/cluster/planner", "TestPlanner_MovesNoFixedMemberOfADeadNode"}},
	},
	{
		name:         "fixed_members_swap",
		replacements: []replacement{{"internal/cluster/planner/swap.go", " || p.plan.Topology.HasFixedMembers()", ""}},
		tests:        []testName{{"internal/cluster/planner", "TestPlanner_SwapsNoFixedMember"}},
	},
	{
		name:         "old_only_voter_answers",
		replacements: []replacement{{"internal/shard/start.go", "s.MayBeOldOnlyVoter()", "false"}},
		tests:        []testName{{"internal/shard", "TestOnlyVoter_AnswersBelowItsReplicaCountOnlyAfterARecovery"}},
	},
}
