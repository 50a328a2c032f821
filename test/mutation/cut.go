package main

func init() { mutations = append(mutations, cutMutations...) }

var slowCutTest = []testName{{"internal/testkit/sim", "TestTakeCut_IsAPrefixOfTheHistoryWithASlowLinkToOneLeader"}}

// cutMutations each break one rule of a cut, or of the copy of a cluster at one.
var cutMutations = []mutation{
	{
		name:         "cut_has_later_entries",
		replacements: []replacement{{"internal/shard/cut.go", "case index > cut.lastIndex:", "case false:"}},
		tests:        slowCutTest,
	},
	{
		name:         "cut_holds_no_writes",
		replacements: []replacement{{"internal/shard/waiting.go", "s.leader.holdCount > 0 || ", ""}},
		tests:        slowCutTest,
	},
	{
		name: "cut_steps_overlap",
		replacements: []replacement{{"internal/cluster/cut.go", "{beginCut, finishCut}",
			"{func(nodeID uint32) error { _ = beginCut(nodeID); return finishCut(nodeID) }}"}},
		tests: slowCutTest,
	},
	{
		name:         "cut_is_not_confirmed",
		replacements: []replacement{{"internal/shard/cut.go", "s.leader.unconfirmedCuts.Push(cut)", "onFinish(cut.position, nil)"}},
		tests:        []testName{{"internal/testkit/sim", "TestTakeCut_FailsIfNoMajorityConfirmsALeader"}},
	},
	{
		name:         "cut_hold_is_unbounded",
		replacements: []replacement{{"internal/node/cut.go", "maxHoldTimeout = 500 * time.Millisecond", "maxHoldTimeout = time.Hour"}},
		tests:        []testName{{"internal/testkit/sim", "TestTakeCut_HoldsWritesForABoundedTimeIfItsCoordinatorStalls"}},
	},
	{
		name:         "cut_hold_never_grows",
		replacements: []replacement{{"internal/logreader/series.go", "min(2*s.holdTimeout, maxHoldTimeout)", "minHoldTimeout"}},
		tests:        []testName{{"internal/testkit/sim", "TestBackup_IsAPrefixOfTheHistoryOnASlowNetwork"}},
	},
	{
		name:         "cut_defers_no_transfers",
		replacements: []replacement{{"internal/node/cut.go", "DeferTransfers(maxClaimDuration)", "DeferTransfers(0)"}},
		tests:        []testName{{"internal/testkit/sim", "TestTakeCut_SucceedsAtEachAttemptWhileLeadersReturnToANode"}},
	},
	{
		name:         "reader_keeps_a_failing_publisher",
		replacements: []replacement{{"internal/logreader/watcher.go", "w.failureCount == maxFailureCount", "false"}},
		tests:        []testName{{"internal/testkit/sim", "TestLogReader_LeavesAPublisherThatIsCutOffFromItsPeers"}},
	},
	{
		name:         "reader_keeps_a_later_publisher",
		replacements: []replacement{{"internal/logreader/watcher.go", "if hasEarlierPublisher.Load() {", "if false {"}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_LeavesAPublisherThatIsCutOffFromItsPeersAndReturnsToIt"}},
	},
	{
		name:         "backup_replays_no_log",
		replacements: []replacement{{"internal/archive/replay.go", "Records: mergeRuns(runs)}", "Records: mergeRuns(runs[:0])}"}},
		tests:        splitRecordsTest,
	},
	{
		name: "backup_copies_log_only_at_end",
		replacements: []replacement{{"internal/backup/archiver_log.go", "batch, err := a.reader.Read(ctx)",
			"for a.isRepairing && ctx.Err() == nil {\ntime.Sleep(time.Second)\n}\nbatch, err := a.reader.Read(ctx)"}},
		tests: []testName{{"internal/testkit/sim", "TestCopyAtCut_OutlastsTheRetentionOfTheLogWithOneSnapshot"}},
	},
	{
		name:         "log_ignores_its_readers",
		replacements: []replacement{{"internal/storage/logstore/readers.go", "firstIndex <= lastIndex", "firstIndex <= lastIndex && false"}},
		tests:        []testName{{"internal/testkit/sim", "TestBackup_ResumesAfterADowntimeThatOnlyTheRetentionBudgetCovers"}},
	},
	{
		name:         "backup_keeps_deleted_records",
		replacements: []replacement{{"internal/archive/run.go", "if key != nil {", "if len(record) > 0 {"}},
		tests:        []testName{{"internal/testkit/sim", "TestCopyAtCut_OutlastsTheRetentionOfTheLogWithOneSnapshot"}},
	},
}
