package main

func init() { mutations = append(mutations, pushMutations...) }

var pushSimulations = []testName{{"internal/testkit/sim", "TestPush_SendsManyClientsToTheSuccessorWithoutAProbe"}}

// pushMutations each break one rule of pushed leaders.
var pushMutations = []mutation{
	{
		name:         "leader_not_published",
		replacements: []replacement{{"internal/node/worker.go", "if hosted.GetTerm() != hosted.publishedTerm {", "if false {"}},
		tests:        pushSimulations,
	},
	{
		name:         "no_standby_connection",
		replacements: []replacement{{"internal/router/sweep.go", "s.keepStandby(now)", ""}},
		tests:        pushSimulations,
	},
	{
		name:         "stream_routing_hides_a_copy",
		replacements: []replacement{{"internal/server/view.go", "= s.config.Dialer.Caller.ID, topology", `= "", topology`}},
		tests:        []testName{{"internal/testkit/sim", "TestClone_OfTwoMachinesHasNoEffectOnTheOriginalCluster"}},
	},
	{
		name:         "stale_push_adopted",
		replacements: []replacement{{"internal/router/leader.go", "term <= s.pushedTerm ||", ""}},
		tests:        []testName{{"internal/router", "TestPush_OfALowerTermIsIgnored"}},
	},
}
