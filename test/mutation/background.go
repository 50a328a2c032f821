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
			name:         "sweep_window_counts_requests",
			replacements: []replacement{{"internal/shard/sweep.go", "*l.operationCount", "*l.taskCount"}},
			tests:        []testName{{"internal/shard", "TestSweepWindow_GrowsWithTheOperationsInProgress"}},
		},
	}...)
}
