package main

func init() { mutations = append(mutations, feedMutations...) }

func listFeedTest(name string) []testName {
	return []testName{{"internal/testkit/sim", "TestFeed_" + name}}
}

var feedPermissionTest = []testName{{"test/api", "TestFeed_ShowsOnlyWhatTheCertificateMayRead"}}

// feedMutations each break one promise of the change feed.
var feedMutations = []mutation{
	{
		name:         "feed_has_uncommitted_entries",
		replacements: []replacement{{"internal/node/read_log.go", "	if lastIndex <= position.Index &&", "	if lastIndex = hosted.GetLastIndex(); lastIndex <= position.Index &&"}},
		tests:        listFeedTest("OmitsTheUncommittedEntriesOfAMinority"),
	},
	{
		name:         "feed_ignores_history",
		replacements: []replacement{{"internal/logreader/source.go", "if failure == nodev1.ShardLog_FAILURE_OTHER_HISTORY {", "if false {"}, {"internal/logreader/cuts.go", "shard.term != 0 &&", "false &&"}},
		tests:        listFeedTest("RefusesACursorFromBeforeARecovery"),
	},
	{
		name:         "feed_drops_truncated_shard",
		replacements: []replacement{{"internal/logreader/source.go", "r.endShard(shard, ErrTruncated)", "delete(r.shards, shard.id)"}},
		tests:        listFeedTest("FailsBehindTheRetentionBudgetAndPinsNoLog"),
	},
	{
		name:         "feed_releases_position_of_another",
		replacements: []replacement{{"internal/storage/logstore/readers.go", "(firstIndex == 0 || index < firstIndex)", "true"}},
		tests:        listFeedTest("RetainsACursorWhileOtherFeedsComeAndAdvance"),
	},
	{
		name:         "move_removes_retained_entries",
		replacements: []replacement{{"internal/cluster/planner/retention.go", "now.Sub(shard.readerWaitTime) < maxReaderWait", "false"}},
		tests:        listFeedTest("KeepsItsCursorWhileAllReplicasMove"),
	},
	{
		name:         "rebuild_omits_retained_entries",
		replacements: []replacement{{"internal/node/transfer/retained_log.go", "2*completeCount > replicaCount", "2*completeCount >= replicaCount-1"}},
		tests:        listFeedTest("KeepsItsCursorWhileAllReplicasAreRebuilt/3"),
	},
	{
		name:         "copied_log_awaits_round",
		replacements: []replacement{{"internal/node/transfer/retained_log.go", "if first.PurgeDelayMs != 0 {", "if false {"}},
		tests:        []testName{{"internal/testkit/sim", "TestPurge_KeepsItsBoundForCopiedLog"}},
	},
	{
		name:         "purge_progress_covers_new_replica",
		replacements: []replacement{{"internal/node/purge/purge.go", " && position.ReplicaID == purged.ReplicaID", ""}},
		tests:        []testName{{"internal/node/purge", "TestPurger_RepeatsAPurgedErasureOnlyForANewReplica"}},
	},
	{
		name:         "reader_abandons_retaining_node",
		replacements: []replacement{{"internal/logreader/source.go", "mayBeRetained = true", "mayBeRetained = false"}},
		tests:        listFeedTest("KeepsItsCursorWhileTheLastReplicaFromBeforeAMoveIsDown/reader"),
	},
	{
		name:         "feed_omits_key_of_erasure",
		replacements: []replacement{{"internal/kv/erasure_step.go", "e.state.findErasureKey(position.partitionKey)", "nil"}},
		tests:        listFeedTest("HasTheIdempotencyKeyOfAnErasureAcrossCrashesOfItsLeader"),
	},
	{
		name:         "feed_passes_its_cuts",
		replacements: []replacement{{"internal/feed/feed.go", " && s.cursor.isAtCut(batch.Cut.Positions)", ""}, {"internal/logreader/cuts.go", "if isReachable && !isReached {", "if false {"}},
		tests:        listFeedTest("SharesTheShardsAndTheCutsBetweenConsumers"),
	},
	{
		name:         "feed_cut_has_half_a_transaction",
		replacements: []replacement{{"internal/shard/cut.go", "HasPartialTransactions: s.hasPartialRequests(), ", ""}},
		tests:        listFeedTest("HasNoHalfTransactionAtACutWhileAParticipantStalls"),
	},
	{
		name:         "feed_snapshot_resumes_with_a_gap",
		replacements: []replacement{{"internal/feed/snapshot.go", "missingCount > 0; {", "false; {"}},
		tests:        listFeedTest("ContinuesAnInterruptedSnapshotWithoutAGap"),
	},
	{
		name:         "feed_client_repeats_its_first_cursor",
		replacements: []replacement{{"client/feed.go", "request.Cursor, batchCount = batch.Cursor, batchCount+1", "batchCount++"}},
		tests:        listFeedTest("ContinuesOnAnotherNodeAfterACrash"),
	},
	{
		name:         "feed_reveals_shared_idempotency_key",
		replacements: []replacement{{"internal/feed/decode.go", " && !current.hasHiddenKeys", ""}},
		tests:        feedPermissionTest,
	},
	{
		name:         "feed_needs_no_permission_for_prefix",
		replacements: []replacement{{"internal/server/feed.go", "}}); refusal != nil {", "}}); false {"}},
		tests:        feedPermissionTest,
	},
}
