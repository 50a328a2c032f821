package main

func init() { mutations = append(mutations, admissionMutations...) }

// admissionMutations each break one rule of the node's admission controller.
var admissionMutations = []mutation{
	{
		name:         "node_admits_every_request",
		replacements: []replacement{{"internal/server/overload.go", "b.connection.class != request.ClassClient", "true"}},
		tests:        []testName{{"internal/server", "TestOverload_KeepsGoodputAndLatencyAtThreeTimesTheCapacity"}},
	},
	{
		name:         "network_delay_counts_as_backlog",
		replacements: []replacement{{"internal/server/overload.go", "lag < admission.QueueDelay", "lag < 0"}},
		tests:        []testName{{"internal/server", "TestOverload_IsNotInferredFromASlowerNetwork"}},
	},
	{
		name:         "stalled_shards_count_as_backlog",
		replacements: []replacement{{"internal/admission/controller.go", "} else if hasResults {", "} else if false {"}},
		tests:        []testName{{"internal/admission", "TestController_RefusesNothingBecauseOfStalledShards"}},
	},
}
