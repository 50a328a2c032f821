package main

func init() {
	mutations = append(mutations, mutation{
		name:         "learner_of_old_store_without_evidence",
		replacements: []replacement{{"internal/node/replace.go", "boot.BootID == w.store.log.GetPosition().BootID", "boot.BootID != 0"}},
		tests:        []testName{{"internal/testkit/sim", "TestLearner_OnARestartedNodeNeedsEvidenceAndStatusSaysSo"}},
	}, mutation{
		name:         "learner_of_prepared_store_without_evidence",
		replacements: []replacement{{"internal/node/recovery.go", "n.createdStoreID.Store(identity.StoreId)\n\t}", "}\n\tn.createdStoreID.Store(identity.StoreId)"}},
		tests:        []testName{{"internal/testkit/sim", "TestLearner_InTheStoreOfAPreparedJoinNeedsEvidence"}},
	}, mutation{
		name:         "marker_without_first_boot",
		replacements: []replacement{{"internal/consensus/activation.go", "found && !g.host.ContainsPosition(boot)", "found && false && g.host.ContainsPosition(boot)"}},
		tests:        []testName{{"internal/consensus", "TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers"}},
	}, mutation{
		name:         "learner_without_first_boot",
		replacements: []replacement{{"internal/cluster/reconciler.go", "FirstBoot: action.FirstBoot,", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestLearner_OnARestartedNodeBecomesAVoterWhileOneLinkIsCut"}},
	})
}
