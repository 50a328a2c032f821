package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "unlabeled_volume_opened",
			replacements: []replacement{{"internal/node/store_label.go", "d.checkUnlabeledVolumes(identity.StoreId); err != nil", "d.checkUnlabeledVolumes(identity.StoreId); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsAVolumeOfAnEarlierRelease/tables")},
		},
		{
			name:         "unlabeled_volume_erased",
			replacements: []replacement{{"internal/node/store_label.go", "d.checkUnlabeledVolumes(storeIDs[0]); err != nil", "d.checkUnlabeledVolumes(storeIDs[0]); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsAVolumeOfAnEarlierRelease/log")},
		},
	}...)
}
