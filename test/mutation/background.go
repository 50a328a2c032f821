package main

// These mutations concern the pace of bulk writes and sweeps.
func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "bulk_writes_ignore_slow_follower",
			replacements: []replacement{{"internal/shard/start.go", "task.Request.IsBulk &&", "false &&"}},
			tests:        []testName{{"internal/shard", "TestBulkWrite_WaitsUntilTheSlowestFollowerHasCaughtUp"}},
		},
		{
			name:         "hung_follower_stops_bulk_writes",
			replacements: []replacement{{"internal/consensus/pacing.go", " && m.pacing.blockingTicks < maxBlockingTicks", ""}},
			tests:        []testName{{"internal/shard", "TestBulkWrite_WaitsOnlyOnceForAFollowerWithoutProgress"}},
		},
		{
			name:         "sweeps_exceed_their_window",
			replacements: []replacement{{"internal/shard/sweep.go", "window.reservedCount += l.sweeper.reservedCount", ""}},
			tests:        []testName{{"internal/shard", "TestSweeps_OfAWorkerTakeTurnsInItsWindow"}},
		},
		{
			name:         "sweep_checks_behind_stuck_holder",
			replacements: []replacement{{"internal/kv/timer.go", "if !isStuck {", "if true {"}},
			tests:        []testName{{"internal/kv", "TestSweep_ChecksNoRecordWhoseExpiryMeetsAStuckHolder"}},
		},
		{
			name:         "sweep_checks_without_bound",
			replacements: []replacement{{"internal/shard/sweep.go", " || owner.checkCount >= maxShardCheckCount || window.checkCount >= maxWorkerCheckCount", ""}},
			tests:        []testName{{"internal/shard", "TestSweeps_BoundTheChecksOfLockedRecords"}},
		},
		{
			name:         "suspended_timers_precede_recent_ones",
			replacements: []replacement{{"internal/kv/timer.go", "e.suspension != nil && now", "false && now"}},
			tests:        []testName{{"internal/kv", "TestSweep_OfANewTermRunsRecentTimersBeforeItHasPassedTheSuspendedOnes"}},
		},
		{
			name:         "suspended_timers_precede_those_of_an_outage",
			replacements: []replacement{{"internal/kv/timer.go", "if e.timers.isReverseNext &&", "if false &&"}},
			tests:        []testName{{"internal/kv", "TestSweep_OfANewTermRunsAnOverdueTimerBeforeTheSuspendedOnes"}},
		},
		{
			name:         "reverse_sweep_omits_its_next_timer",
			replacements: []replacement{{"internal/kv/timer.go", "isIncluded == s.isReverse", "!isIncluded && !s.isReverse"}},
			tests:        []testName{{"internal/kv", "TestSweeps_FromBothEndsOfTheOldTimersOmitNone"}},
		},
		{
			name:         "erasure_waiters_keep_credits",
			replacements: []replacement{{"internal/shard/leader.go", "s.tickErasureWaiters()", ""}},
			tests:        []testName{{"internal/shard", "TestRequest_ThatWaitsForAnErasureReleasesItsCreditAndItsMemory"}},
		},
		{
			name:         "flushes_count_as_compaction_progress",
			replacements: []replacement{{"internal/storage/engine/table_file.go", "f.category == rewriteCategory", "true"}},
			tests:        []testName{{"internal/storage/engine", "TestCompactionProgress_DoesNotGrowWithFlushesWhileCompactionsAreStuck"}},
		},
		{
			name:         "import_fails_at_unknown_outcome",
			replacements: []replacement{{"internal/backup/bulk/lane.go", " || l.position != nil)", ")"}},
			tests:        []testName{{"internal/backup/bulk", "TestImport_RepeatsWritesThatTimeOutWhileOthersAreAccepted"}},
		},
		{
			name:         "sweep_window_counts_requests",
			replacements: []replacement{{"internal/shard/sweep.go", "*l.operationCount", "*l.taskCount"}},
			tests:        []testName{{"internal/shard", "TestSweepWindow_GrowsWithTheOperationsInProgress"}},
		},
	}...)
}
