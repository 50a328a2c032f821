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
		name:         "store_of_unnamed_cluster_starts",
		replacements: []replacement{{"internal/node/node.go", "if !n.acceptsCluster(identity.ClusterId, topology.GetRestore()) {", "if false {"}},
		tests:        []testName{{"test/api", "TestServer_StartsOnlyAStoreOfItsClusterIDOrOfThatClustersRestore"}},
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
		name:         "probe_has_only_small_packets",
		replacements: []replacement{{"internal/node/caller.go", "health.PadProbe(ctx)", "ctx"}},
		tests:        []testName{nameSimulationTest("TestLeader_ThatReceivesNoRequestsYieldsWithinFiveSeconds")},
	},
	{
		name:         "rate_drop_starts_no_probe",
		replacements: []replacement{{"internal/node/health/traffic.go", "o.recentRate < o.usualRate/2", "o.recentRate < 0"}},
		tests:        []testName{{"internal/node/health", "TestTrafficObserver_SignalsOnlyADropOfAnActiveRate"}},
	},
	{
		name:         "snapshot_overwrites_diverged_replica",
		replacements: []replacement{{"internal/node/replace.go", "hosted.DetectSnapshotDivergence(state)", "false"}},
		tests:        []testName{nameSimulationTest("TestDivergence_IsNotOverwrittenByASnapshot")},
	},
	{
		name:         "stray_endpoint_selects_cluster",
		replacements: []replacement{{"internal/discovery/cluster_id.go", "if expectedID != 0 ||", "if true ||"}},
		tests: []testName{
			{"internal/discovery", "TestFindCluster_SelectsNoStrayEndpointWhileTheClusterIsSilent"},
			{"client", "TestNew_RequiresAClusterIDWithSeveralEndpoints"},
		},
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
