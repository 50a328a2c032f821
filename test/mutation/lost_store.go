package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "fence_readable_by_earlier_controller",
			replacements: []replacement{{"internal/cluster/metadata.go", "planner.RaisePlanFormat(plan)", ""}},
			tests:        []testName{{"internal/cluster", "TestLoadPlan_SeedsAFenceWithAFormatThatEarlierReleasesRefuse"}},
		},
	}...)
}
