package main

func init() { mutations = append(mutations, timeMutations...) }

var ignoreReportedTimes = replacement{"internal/clock/cluster.go", "case len(c.reportedOffsets) > 0:", "case false:"}

// timeMutations each break one rule that keeps a record from expiring early or returning.
var timeMutations = []mutation{
	{
		name:         "running_node_is_not_asked",
		replacements: []replacement{ignoreReportedTimes},
		tests:        []testName{nameSimulationTest("TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning")},
	},
}
