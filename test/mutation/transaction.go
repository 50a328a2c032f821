package main

func init() { mutations = append(mutations, transactionMutations...) }

var (
	contentionTest     = nameSimulationTest("TestTransactions_AreStrictlySerializableAndNeverDeadlockUnderContention")
	stepFaultTest      = nameSimulationTest("TestTransactions_AreStrictlySerializableWithLostLateAndRepeatedSteps")
	stepCrashTest      = nameSimulationTest("TestTransaction_AppliesOnceAfterACrashOfEitherShardAtEveryStep")
	repeatedStepTest   = nameSimulationTest("TestTransaction_CreditsOnceIfItsPrepareAndCommitAreRepeated")
	visibilityTest     = nameSimulationTest("TestTransaction_IsVisibleToEveryLinearizableReadBeforeItsCommitArrives")
	escrowTest         = nameSimulationTest("TestTransaction_SharesACounterInEscrowUntilItsFloorIsInDoubt")
	expiringReadTest   = nameSimulationTest("TestTransaction_PrecedesTheExpiryOfARecordThatItHasRead")
	escrowModelTest    = testName{"internal/txn/lock", "TestEscrow_AgreesWithEverySubsetOfThePendingIncrements"}
	deposedLeaderTest  = testName{"internal/shard", "TestStep_IsNotAnsweredByALeaderThatMayHaveASuccessor"}
	holdCaptureTest    = nameSimulationTest("TestTransaction_DelaysTheExpiryOfAHoldUntilItsOutcome")
	transactionAPITest = testName{"test/api", "TestTransactionAcrossShards"}
)

// transactionMutations each break one rule of the transactions across shards.
var transactionMutations = []mutation{
	{
		name:         "decision_commits_any_intent_of_its_attempt",
		replacements: []replacement{{"internal/txn/coordinator.go", "current != nil && current.listsIntent(query)", "current != nil"}},
		tests:        []testName{repeatedStepTest},
	},
	{
		name:         "commit_applies_any_intent_of_its_attempt",
		replacements: []replacement{{"internal/kv/commit.go", "	switch {\n	case holder == nil ||", "	if holder != nil {\n step.IntentId = holder.IntentID\n}\nswitch {\n	case holder == nil ||"}},
		tests:        []testName{repeatedStepTest, stepFaultTest},
	},
	{
		name: "waiting_read_only_excludes_later_intents",
		replacements: []replacement{
			{"internal/txn/lock/waiter.go", "lock.conflictsWith(claim) || waiter.Acquires && lock.hasWaiterBefore(waiter.Priority) && !joinsBatch",
				"lock.conflictsWith(claim) && (waiter.Acquires || slices.ContainsFunc(lock.claims, " +
					"func(c *Claim) bool { return c.holder.Priority < waiter.Priority || waiter.table == nil })) || joinsBatch && false"},
			{"internal/txn/lock/table.go", "if lastIndex == 0 {", "if true {"},
		},
		tests: []testName{nameSimulationTest("TestTransaction_DoesNotPassAWaitingRead")},
	},
	{
		name:         "transaction_holds_other_keys_while_it_waits_for_its_own",
		replacements: []replacement{{"internal/kv/conflict.go", "e.locks.NeedsReservation(claim) {", "false {"}},
		tests:        []testName{nameSimulationTest("TestTransaction_WaitsForItsBusyKeyBeforeItHoldsAnother")},
	},
	{
		name:         "reservation_outlasts_a_silent_participant",
		replacements: []replacement{{"internal/shard/transaction.go", "t.voteTickCount == longWaitTicks {", "false {"}},
		tests:        []testName{nameSimulationTest("TestTransaction_LosesItsReservationWhileItsParticipantIsSilent")},
	},
	{
		name:         "running_attempt_is_presumed_aborted",
		replacements: []replacement{{"internal/txn/coordinator.go", "t := c.attempts.GetValue(query.AttemptId); t != nil", "t := c.attempts.GetValue(query.AttemptId); false"}},
		tests:        []testName{contentionTest, stepFaultTest},
	},
	{
		name:         "deposed_home_presumes_abort",
		replacements: []replacement{{"internal/txn/coordinator.go", "return response, current == nil", "return response, false"}},
		tests:        []testName{deposedLeaderTest},
	},
	{
		name:         "new_home_forgets_decisions",
		replacements: []replacement{{"internal/shard/transaction.go", "l.coordinator.InheritDecision(decision)", "_ = decision"}},
		tests:        []testName{stepCrashTest},
	},
	{
		name:         "new_participant_forgets_locks",
		replacements: []replacement{{"internal/kv/evaluator.go", "	e.inheritIntents()\n", ""}},
		tests:        []testName{escrowTest, stepCrashTest},
	},
	{
		name:         "decision_is_forgotten_without_acknowledgement",
		replacements: []replacement{{"internal/txn/decision.go", "if response.Outcome != request.Applied {", "if false {"}},
		tests:        []testName{stepCrashTest, stepFaultTest},
	},
	{
		name:         "commit_precedes_the_commit_of_its_decision",
		replacements: []replacement{{"internal/txn/coordinator.go", "t.decision, entryNumber)\n", "t.decision, entryNumber)\nc.RetireEntry(entryNumber)\n"}},
		tests:        []testName{stepCrashTest},
	},
	{
		name:         "failed_part_holds_no_lock",
		replacements: []replacement{{"internal/kv/intent.go", "		task.keepReadClaims(response, scratch)\n", "return\n"}},
		tests:        []testName{nameSimulationTest("TestDecline_ReportsOneInstantIfItsFailedPartIsOverwritten")},
	},
	{
		name:         "abort_precedes_the_commit_of_its_decline",
		replacements: []replacement{{"internal/txn/coordinator.go", "case response.Outcome == request.Applied || c.keepReportedParts(t, response) == 0:", "case true:"}},
		tests:        []testName{nameSimulationTest("TestDecline_KeepsItsPartsLockedUntilItsEntryCommits")},
	},
	{
		name:         "declined_read_ignores_lost_lock",
		replacements: []replacement{{"internal/txn/coordinator.go", "!t.isRead || response.Error != nil", "!t.isRead || response.Outcome != request.Applied"}},
		tests:        []testName{nameSimulationTest("TestDecline_OfAReadIsRepeatedIfAnEarlierPartHasLostItsLock")},
	},
	{
		name:         "waiter_for_stuck_holder_keeps_its_positions",
		replacements: []replacement{{"internal/txn/participant.go", "p.Locks.MarkStuck(holder)", ""}},
		tests:        []testName{nameSimulationTest("TestRequest_ThatWaitsForAShardWithoutAMajorityDelaysNoOther")},
	},
	{
		name:         "read_ignores_intents",
		replacements: []replacement{{"internal/shard/task.go", "if s.meetsIntent(task) {", "if false {"}},
		tests:        []testName{visibilityTest, contentionTest},
	},
	{
		name:         "follower_read_ignores_intents",
		replacements: []replacement{{"internal/shard/transaction.go", "return s.state.MeetsIntent(&task.Task)", "return false"}},
		tests:        []testName{visibilityTest, contentionTest},
	},
	{
		name:         "stale_read_ignores_old_intents",
		replacements: []replacement{{"internal/shard/transaction.go", "return s.state.MeetsOldIntent(&task.Task, s.freshness.maxOldIntentID)", "return false"}},
		tests:        []testName{{"internal/shard", "TestStaleRead_IgnoresAnIntentOnlyWithinItsBound"}},
	},
	{
		name:         "scan_ignores_intents",
		replacements: []replacement{{"internal/shard/task.go", " && l.evaluator.AdmitScan(&task.Task, now)", ""}},
		tests:        []testName{visibilityTest, contentionTest},
	},
	{
		name:         "read_ignores_proposed_commit",
		replacements: []replacement{{"internal/txn/lock/table.go", "return l.releaseCount > 0 || ", "return "}},
		tests:        []testName{{"internal/shard", "TestRead_FindsAnIntentWhoseCommitIsOnlyProposed"}, contentionTest},
	},
	{
		name:         "read_lock_ignores_proposed_write",
		replacements: []replacement{{"internal/kv/conflict.go", "; isProposed {", "; isProposed && false {"}},
		tests:        []testName{{"internal/shard", "TestLock_ReturnsAWriteThatIsProposedBeforeIt"}},
	},
	{
		name:         "read_of_several_shards_ignores_lost_lock",
		replacements: []replacement{{"internal/txn/coordinator.go", "case unlocked.Outcome != request.Applied:", "case false:"}},
		tests:        []testName{nameSimulationTest("TestReadOfSeveralShards_WritesNoLogAndIsRepeatedIfItsLockIsLost")},
	},
	{
		name:         "read_lock_outlasts_expiry",
		replacements: []replacement{{"internal/kv/intent.go", "return holder.ValidUntil == 0 ||", "return true ||"}},
		tests:        []testName{expiringReadTest},
	},
	{
		name:         "record_expires_under_shared_intent",
		replacements: []replacement{{"internal/kv/conflict.go", "return canExpire(record) && t.Request", "return false && t.Request"}},
		tests:        []testName{expiringReadTest},
	},
	{
		name:         "on_expiry_ignores_intents",
		replacements: []replacement{{"internal/kv/expiry.go", "if !e.admitTask(&task.Task, owner, now, scratch) {", "if task.isAdmitted = true; false {"}},
		tests:        []testName{holdCaptureTest},
	},
	{
		name:         "locked_record_loses_its_timer",
		replacements: []replacement{{"internal/kv/timer.go", "e.endTimer(timerKey, lockedRetryIntervalMs, isStuck, now, scratch)", "e.endTimer(timerKey, 0, isStuck, now, scratch)\nsweep.lockedKeys = nil"}},
		tests:        []testName{holdCaptureTest},
	},
	{
		name:         "escrow_ignores_floors_of_pending_increments",
		replacements: []replacement{{"internal/txn/lock/escrow.go", " && lowest >= e.floor", ""}},
		tests:        []testName{escrowModelTest, escrowTest},
	},
	{
		name:         "escrow_declines_without_pending_credits",
		replacements: []replacement{{"internal/txn/lock/escrow.go", "if highestResult < minimum ||", "if lowestResult < minimum ||"}},
		tests:        []testName{escrowModelTest},
	},
	{
		name:         "escrow_floor_is_not_logged",
		replacements: []replacement{{"internal/kv/intent.go", "operation.Delta, operation.Min, operation.Max", "operation.Delta, nil, operation.Max"}},
		tests:        []testName{escrowTest},
	},
	{
		name:         "escrow_reveals_its_counter",
		replacements: []replacement{{"internal/kv/conflict.go", " || !t.lookups[index].omitsResult", ""}},
		tests:        []testName{contentionTest},
	},
	{
		name:         "wound_aborts_nothing",
		replacements: []replacement{{"internal/txn/coordinator.go", "if query.Type == request.Wound {", "if false {"}},
		tests:        []testName{contentionTest},
	},
	{
		name:         "wait_for_another_shard_counts_as_load",
		replacements: []replacement{{"internal/shard/transaction.go", "observer.ObserveLongWait()", "_ = observer"}},
		tests:        []testName{{"internal/shard", "TestRead_OfALockedKeyIsReportedOnceAsNoLoadAndThenRefused"}},
	},
	{
		name:         "silent_connection_keeps_its_direct_calls",
		replacements: []replacement{{"internal/node/call_channel.go", "channel.silentTicks == silenceTicks", "false"}},
		tests:        []testName{nameSimulationTest("TestTransaction_FindsTheNextLeaderAfterADirectCallBeforeItsTimeout")},
	},
	{
		name:         "client_may_send_direct_calls",
		replacements: []replacement{{"internal/server/shard_call.go", " || !principal.MayBeNode()", ""}},
		tests:        []testName{{"test/api", "TestSecurity"}},
	},
	{
		name:         "client_may_send_steps",
		replacements: []replacement{{"internal/server/admission.go", "if e.message.Step != nil &&", "if false &&"}},
		tests:        []testName{transactionAPITest},
	},
}
