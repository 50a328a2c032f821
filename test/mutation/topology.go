package main

func init() { mutations = append(mutations, topologyMutations...) }

// topologyMutations each let a node or a client act on an outdated topology.
var topologyMutations = []mutation{
	{
		name:         "discovery_takes_first_routing",
		replacements: []replacement{{"internal/discovery/discovery.go", "answer.GetVersion() > routing.Version", "false"}},
		tests:        []testName{{"internal/discovery", "TestFindCluster_ReturnsTheHighestRoutingVersion"}},
	},
	{
		name:         "running_store_asks_no_node",
		replacements: []replacement{{"internal/node/store.go", "s.startJob(s.pollTopologies)", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_StartsAtAClockThatOnlyAnotherVoterMeasures")},
	},
	{
		name:         "store_ignores_its_fence",
		replacements: []replacement{{"proto/onelog/node/v1/topology.go", "slices.Contains(x.GetLostStoreIds(), storeID)", "false"}},
		tests:        []testName{nameSimulationTest("TestRecover_NeitherRunsNorReadsFencedStores")},
	},
	{
		name:         "node_of_lost_metadata_group_runs",
		replacements: []replacement{{"proto/onelog/node/v1/topology.go", "nodeID >= x.NextNodeId", "false"}},
		tests:        []testName{{"proto/onelog/node/v1", "TestFencesStore_CoversLostStoresAndNodesOfTheLostMetadataGroup"}},
	},
}
