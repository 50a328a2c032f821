package main

func init() { mutations = append(mutations, ledgerMutations...) }

// ledgerMutations each break one rule of erasures, or of transactions in an export or a recovery.
var ledgerMutations = []mutation{
	{
		name:         "export_ignores_decisions",
		replacements: []replacement{{"internal/kv/cut.go", "if c.IsCommitted(intent) {", "if false {"}},
		tests:        []testName{{"internal/kv", "TestCut_CommitsExactlyTheDecidedIntentsAndCompletesErasures"}},
	},
	{
		name:         "export_commits_undecided_intents",
		replacements: []replacement{{"internal/kv/cut.go", "if c.IsCommitted(intent) {", "if true {"}},
		tests:        []testName{{"internal/kv", "TestCut_CommitsExactlyTheDecidedIntentsAndCompletesErasures"}},
	},
	{
		name:         "recovered_participant_presumes_abort",
		replacements: []replacement{{"internal/kv/suspension.go", "suspension.GetLossTimeMs() != 0 && intent.Id", "false && intent.Id"}},
		tests:        []testName{{"internal/testkit/sim", "TestRecover_ReportsTransactionsAndAbortsNoneBeforeAResume"}},
	},
	{
		name:         "recovered_home_presumes_abort",
		replacements: []replacement{{"internal/kv/suspension.go", "origin.HistoryNumber != historyNumber", "origin.HistoryNumber != historyNumber && false"}},
		tests:        []testName{{"internal/testkit/sim", "TestRecover_ReportsTransactionsAndAbortsNoneBeforeAResume"}},
	},
	{
		name:         "stored_result_lacks_decision",
		replacements: []replacement{{"internal/kv/idempotency.go", "task.Transaction.Origin != nil &&", "false &&"}},
		tests:        []testName{{"internal/testkit/sim", "TestQuery_LearnsAForgottenCommitFromTheStoredResult"}},
	},
	{
		name:         "repeated_request_commits_earlier_attempt",
		replacements: []replacement{{"internal/kv/origin.go", "if decoder.ReadUint64() != query.AttemptId {", "if decoder.ReadUint64() == 0 {"}},
		tests:        []testName{{"internal/kv", "TestReviseAbort_DecidesOnlyWhatTheHomeProves"}},
	},
	{
		name:         "resume_overtakes_waiting_part",
		replacements: []replacement{{"internal/kv/suspension.go", "if MayHaveLostResolution(e.suspension, intent) {", "if false {"}},
		tests:        []testName{{"internal/kv", "TestResume_RunsNoOnExpiryWhileAPartWaits"}},
	},
	{
		name:         "cleanup_deletes_timer_of_new_hold",
		replacements: []replacement{{"internal/kv/stale_timer.go", "len(current.Extension) == 0 ||", "true ||"}},
		tests:        []testName{{"internal/kv", "TestTimerCleanup_KeepsTheTimerOfAHoldFromAfterTheErasure"}},
	},
	{
		name:         "cleanup_deletes_new_marker",
		replacements: []replacement{{"internal/kv/stale_timer.go", "delete(e.cleanup.partitionKeys, string(partitionKey))", ""}},
		tests:        []testName{{"internal/kv", "TestTimerCleanup_RunsAgainForAPartitionThatIsErasedAgainMeanwhile"}},
	},
	{
		name:         "erasure_overtakes_intents",
		replacements: []replacement{{"internal/kv/erasure_step.go", " && !e.hasTransactionIn(partitionKey)", ""}},
		tests:        []testName{{"internal/kv", "TestErasure_WaitsForTheIntentsOfItsPartition"}},
	},
	{
		name:         "read_passes_erasure",
		replacements: []replacement{{"internal/shard/task.go", "if s.state.IsErasing(&task.Task) {", "if false {"}},
		tests:        []testName{{"internal/testkit/sim", "TestSimulation_ErasesEachPartitionAtomicallyAndOnceUnderFaults"}},
	},
	{
		name:         "new_leader_forgets_erasure",
		replacements: []replacement{{"internal/kv/evaluator.go", "state.erasures,", "nil,"}},
		tests:        []testName{{"internal/testkit/sim", "TestSimulation_FinishesAnErasureWhoseLeaderCrashes"}},
	},
	{
		name:         "purge_ignores_removed_replicas",
		replacements: []replacement{{"internal/node/purge_host.go", "purge.Position{RemovedReplicaID: replicaID}", "purge.Position{RemovedReplicaID: 0 * replicaID}"}},
		tests:        []testName{{"internal/testkit/sim", "TestPurge_KeepsItsBoundAfterAPowerLossAMoveAndASession"}},
	},
	{
		name:         "purge_ignores_sessions",
		replacements: []replacement{{"internal/kv/erasure.go", ", s.sessions.getLastExpiry())", ")"}},
		tests:        []testName{{"internal/testkit/sim", "TestPurge_KeepsItsBoundAfterAPowerLossAMoveAndASession"}},
	},
	{
		name:         "purge_ignores_foreign_results",
		replacements: []replacement{{"internal/kv/foreign_result.go", "if index > 0 && len(result.Value) > 0", "if false && len(result.Value) > 0"}},
		tests:        []testName{{"internal/kv", "TestForeignResults_AreCountedAndMoveTheErasureEndToTheirLastExpiry"}},
	},
	{
		name:         "purge_keeps_tables",
		replacements: []replacement{{"internal/node/purge_host.go", "h.engine.Purge(ctx, keyspace.GetSpan(shard, h.shardCount))", "h.engine.CheckIntact(keyspace.GetSpan(shard, h.shardCount).Shard)"}},
		tests:        []testName{{"internal/testkit/sim", "TestPurge_KeepsItsBoundAfterAPowerLossAMoveAndASession"}},
	},
	{
		name:         "on_expiry_runs_during_erasure",
		replacements: []replacement{{"internal/kv/expiry.go", " && !e.erasures.containsKey(key)", ""}},
		tests:        []testName{{"internal/kv", "TestErasure_RunsNoOnExpiryAndLeavesNoRecord"}},
	},
}
