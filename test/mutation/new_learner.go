package main

func init() {
	mutations = append(mutations, mutation{
		name:         "learner_of_old_store_without_evidence",
		replacements: []replacement{{"internal/node/replace.go", "if w.store.isNew {", "if true {"}},
		tests:        []testName{{"internal/testkit/sim", "TestLearner_OnARestartedNodeNeedsEvidenceAndStatusSaysSo"}},
	}, mutation{
		name:         "learner_of_prepared_store_without_evidence",
		replacements: []replacement{{"internal/node/recovery.go", "n.createdStoreID.Store(identity.StoreId)\n\t}", "}\n\tn.createdStoreID.Store(identity.StoreId)"}},
		tests:        []testName{{"internal/testkit/sim", "TestLearner_InTheStoreOfAPreparedJoinNeedsEvidence"}},
	})
}
