package main

func init() {
	mutations = append(mutations, mutation{
		name:         "unsurveyed_store_replaces_majority",
		replacements: []replacement{{"internal/cluster/planner/planner.go", " || HasOtherHistory(p.plan.Topology, node.status)", ""}},
		tests:        []testName{namePlannerTest("TestPlanner_FencesAnUnsurveyedStoreOnlyIfItHasAnotherHistory")},
	})
}
