package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "old_only_voter_answers",
			replacements: []replacement{{"internal/shard/task.go", "s.MayBeOldOnlyVoter()", "false"}},
			tests:        []testName{{"internal/shard", "TestOnlyVoter_AnswersBelowItsReplicaCountOnlyAfterARecovery"}},
		},
		{
			name:         "only_voter_without_reports",
			replacements: []replacement{{"internal/node/replicas.go", "w.store.updateOnlyVoterWait(hosted)", ""}},
			tests:        []testName{{"internal/testkit/sim", "TestOnlyVoter_OnAnOldDiskAnswersNothingBesideAnOutdatedNode"}},
		},
		{
			name:         "only_voter_ignores_move",
			replacements: []replacement{{"internal/node/only_voter.go", " || slices.Contains(r.plan.Targets[shard].GetNodeIds(), descriptor.Id)", ""}},
			tests:        []testName{{"internal/node", "TestVoterReport_NeedsEveryNodeThatMayHaveAVoter"}},
		},
		{
			name:         "only_voter_ignores_later_membership",
			replacements: []replacement{{"internal/node/only_voter.go", "isOutdatedBy(other)", "false"}},
			tests:        []testName{{"internal/node", "TestVoterReport_NeedsEveryNodeThatMayHaveAVoter"}},
		},
		{
			name:         "only_voter_ignores_newer_topology",
			replacements: []replacement{{"internal/node/only_voter.go", " && status.TopologyVersion <= topology.Version", ""}},
			tests:        []testName{{"internal/node", "TestVoterReport_NeedsEveryNodeThatMayHaveAVoter"}},
		},
		{
			name:         "only_node_serves_at_once",
			replacements: []replacement{{"internal/node/only_voter.go", "clock.Sleep(s.ctx, transport.ResponseTimeout)", "clock.Sleep(s.ctx, 0)"}},
			tests:        []testName{{"internal/testkit/sim", "TestOnlyVoter_OnTheOldDiskOfAnOnlyNodeAnswersNothingBesideItsPeers"}},
		},
	}...)
}
