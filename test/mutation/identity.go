package main

func namePlannerTest(name string) testName { return testName{"internal/cluster/planner", name} }

func init() { mutations = append(mutations, identityMutations...) }

// identityMutations each let a store or a cluster pass for another.
var identityMutations = []mutation{
	{
		name:         "directory_at_any_location_adopted",
		replacements: []replacement{{"internal/cluster/planner/adoption.go", "case location == descriptor.Location:", "case true:"}},
		tests: []testName{
			namePlannerTest("TestPlanner_KeepsTheStoreOfANodeThatStartsAtAnotherLocation"), namePlannerTest("TestPlanner_IsSafeAndConvergesWithOverlappingControllers"),
		},
	},
	{
		name:         "unnamed_node_adopted",
		replacements: []replacement{{"internal/cluster/planner/adoption.go", "token.ClusterId == topology.ClusterId ||", "true ||"}},
		tests: []testName{
			namePlannerTest("TestPlanner_AdoptsOnlyAnEmptyNodeThatNamesTheClusterOrWasAccepted"),
			nameSimulationTest("TestEmptyNode_WithoutAClusterIDIsAdoptedOnlyOnRequest"),
		},
	},
	{
		name:         "acceptance_covers_later_process",
		replacements: []replacement{{"internal/node/join.go", ", ProcessId: n.adoptionID}", "}"}},
		tests:        []testName{nameSimulationTest("TestEmptyNode_WithoutAClusterIDIsAdoptedOnlyOnRequest")},
	},
	{
		name:         "node_ignores_its_cluster_id",
		replacements: []replacement{{"internal/node/join.go", "case !n.mayJoin(request.Topology):", "case false:"}},
		tests:        []testName{nameSimulationTest("TestEmptyNode_ThatNamesAnotherClusterIsNeverAdopted")},
	},
	{
		name:         "node_without_forwarding_is_ready",
		replacements: []replacement{{"internal/node/health/reachability.go", "unansweredCount >= failedRoundLimit", "unansweredCount < 0"}},
		tests:        []testName{nameSimulationTest("TestNode_ThatCannotForwardIsUnreadyAlthoughAPeerReachesIt")},
	},
	{
		name:         "snapshot_overwrites_diverged_replica",
		replacements: []replacement{{"internal/node/replace.go", "hosted.DetectSnapshotDivergence(state)", "false"}},
		tests:        []testName{nameSimulationTest("TestDivergence_IsNotOverwrittenByASnapshot")},
	},
	{
		name:         "refusing_endpoints_not_counted",
		replacements: []replacement{{"internal/discovery/majority.go", "rpc.IsMalformedAddressError(err) {", "rpc.IsMalformedAddressError(err) || retry.IsPermanent(err) {"}},
		tests:        []testName{{"internal/discovery", "TestFindCluster_CountsEndpointsWithARefusedCertificateAgainstAStrayOne"}},
	},
	{
		name:         "minority_of_endpoints_selects_cluster",
		replacements: []replacement{{"internal/discovery/majority.go", "knownCount > len(unknown)", "knownCount >= len(unknown)"}},
		tests:        []testName{{"internal/discovery", "TestFindCluster_SelectsNoClusterByHalfOfTheEndpoints"}},
	},
	{
		name:         "empty_nodes_yield_to_stray_endpoint",
		replacements: []replacement{{"internal/discovery/majority.go", "knownCount == len(unknown) && knownCount > 1 && ", ""}},
		tests:        []testName{{"internal/discovery", "TestCheckMajority_LetsEmptyNodesYieldOnlyATie"}},
	},
	{
		name:         "returned_store_is_witness",
		replacements: []replacement{{"internal/node/evidence.go", "own.StoreId != storeID || own.HasReturnedStore", "false"}},
		tests:        []testName{nameSimulationTest("TestFormerStores_AreNoWitnessesWhenTheyReturnAsOldCopies/two_recent_copies")},
	},
	{
		name:         "position_of_former_store_ignored",
		replacements: []replacement{{"internal/node/evidence.go", "case recorded != nil && ", "case false && "}},
		tests:        []testName{nameSimulationTest("TestFormerStores_AreNoWitnessesWhenTheyReturnAsOldCopies/three_older_copies")},
	},
}
