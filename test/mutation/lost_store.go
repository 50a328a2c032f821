package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "subdirectory_of_unknown_store_erased",
			replacements: []replacement{{"internal/node/datadir/label.go", "d.checkStoreLabels(storeIDs...); err != nil", "d.checkStoreLabels(storeIDs...); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsTheSubdirectoryOfAnotherCluster/no_identity")},
		},
		{
			name:         "subdirectory_of_other_store_discarded",
			replacements: []replacement{{"internal/node/datadir/life_cycle.go", "d.CheckErasure(marker.NodeStoreIds); err != nil", "d.CheckErasure(marker.NodeStoreIds); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsTheSubdirectoryOfAnotherCluster/discard_marker")},
		},
		{
			name:         "erasure_accepted_with_other_subdirectory",
			replacements: []replacement{{"internal/node/join.go", "CheckErasure(storeIDs); err != nil", "CheckErasure(storeIDs); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsTheSubdirectoryOfAnotherCluster/own_identity")},
		},
		{
			name:         "join_uses_subdirectory_with_files",
			replacements: []replacement{{"internal/node/join.go", "CheckSubdirectoriesAreEmpty(); err != nil", "CheckSubdirectoriesAreEmpty(); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsTheSubdirectoryOfAnotherCluster/mount_before_join")},
		},
		{
			name:         "subdirectory_of_other_store_opened",
			replacements: []replacement{{"internal/node/datadir/label.go", "isOtherLabel); index >= 0", "isOtherLabel); index < -1"}},
			tests:        []testName{nameSimulationTest("TestStore_ServesAgainAfterAStartWithTheSubdirectoryOfAnotherStore/tables")},
		},
		{
			name:         "replicas_removed_without_checksum",
			replacements: []replacement{{"internal/cluster/planner/plan.go", " && !p.awaitsVerification(id)", ""}},
			tests:        []testName{nameSimulationTest("TestSetReplicaCount_RepairsARemainingReplicaBeforeItRemovesTheOthers")},
		},
	}...)
}
