package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "unlabeled_volume_opened",
			replacements: []replacement{{"internal/node/datadir/label.go", "d.checkUnlabeledVolumes(identity.StoreId); err != nil", "d.checkUnlabeledVolumes(identity.StoreId); false"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsAVolumeOfAnEarlierRelease/tables")},
		},
		{
			name:         "unlabeled_volume_erased",
			replacements: []replacement{{"internal/node/datadir/label.go", "	}\n	return d.requireLabels()\n}\n\n// DescribeDamage", "	}\n	return nil\n}\n\n// DescribeDamage"}},
			tests:        []testName{nameSimulationTest("TestRebuild_KeepsAnUnlabeledVolumeWithoutALabeledDirectory")},
		},
		{
			name:         "unconfirmed_volume_labeled",
			replacements: []replacement{{"internal/node/tail_loss.go", " && s.waitForCurrentReplicas()", ""}},
			tests:        []testName{nameSimulationTest("TestStore_IsLabeledOnlyOnceItsReplicasAreCurrent")},
		},
		{
			name:         "label_erased_first",
			replacements: []replacement{{"internal/node/datadir/life_cycle.go", "subdirectory.removeFiles(slices.DeleteFunc(names, isStoreLabel)...)", "errors.Join(d.removeStoreLabels(name), subdirectory.removeFiles(names...))"}},
			tests:        []testName{nameSimulationTest("TestRebuild_ContinuesAfterACrashAtEachStep")},
		},
	}...)
}
