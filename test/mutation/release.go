package main

func init() { mutations = append(mutations, releaseMutations...) }

// releaseMutations each let a release before the previous one into a cluster.
var releaseMutations = []mutation{
	{
		name:         "older_release_connects",
		replacements: []replacement{{"internal/transport/release.go", "if remote.version == previousProtocolVersion &&", "if false &&"}},
		tests:        []testName{{"internal/transport", "TestHello_ExcludesEarlierReleasesOnlyBelowThePreviousFormatVersion"}},
	},
	{
		name:         "old_format_passes_through_previous_version",
		replacements: []replacement{{"internal/cluster/planner/format.go", "\t\t\treturn topology.FormatVersion,", "\t\t\treturn format.GetVersion(topology),"}},
		tests:        []testName{{"internal/cluster/planner", "TestPlanner_KeepsAnOldStoredFormatVersionUntilEveryNodeRunsThisRelease"}},
	},
}
