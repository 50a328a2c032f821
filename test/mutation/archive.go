package main

func init() { mutations = append(mutations, archiveMutations...) }

var (
	archiveGapTest   = []testName{{"internal/testkit/sim", "TestArchive_ReportsAGapAndContinuesAfterIt"}}
	storageFaultTest = []testName{{"internal/testkit/sim", "TestArchive_ReportsOnlyRestorablePointsAfterEachStorageFault"}}
	splitRecordsTest = []testName{{"internal/testkit/sim", "TestRestore_CarriesEveryKindOfRecordToMoreShards"}}
)

// archiveMutations each break one rule of an archive, or of a restore from one.
var archiveMutations = []mutation{
	{
		name:         "archive_keeps_snapshot_across_gap",
		replacements: []replacement{{"internal/archive/snapshot.go", "return f.FirstSegment > logRange.StartSegment &&", "return f.FirstSegment > 0 ||"}},
		tests:        archiveGapTest,
	},
	{
		name:         "restore_skips_gap",
		replacements: []replacement{{"internal/archive/point.go", "next != nil && next.FollowsGap", "false"}},
		tests:        archiveGapTest,
	},
	{
		name:         "archive_reader_skips_gap",
		replacements: []replacement{{"internal/backup/log_reader.go", "order == 0; order <= 0 {", "order == 0; true {"}},
		tests:        archiveGapTest,
	},
	{
		name:         "restore_skips_missing_segment",
		replacements: []replacement{{"internal/archive/point.go", "high, obstacle = middle-1, err", "high = middle - 1"}},
		tests:        []testName{{"internal/testkit/sim", "TestFindPoint_ReportsAMissingSegmentAndOffersThePointBeforeIt"}},
	},
	{
		name:         "restore_skips_missing_last_segments",
		replacements: []replacement{{"internal/archive/end.go", "end.LastSegment < marker.LastSegment", "false"}},
		tests:        []testName{{"internal/testkit/sim", "TestFindPoint_ReportsMissingLastSegmentsUntilAWriterHasContinued"}},
	},
	{
		name:         "manifest_has_two_successors",
		replacements: []replacement{{"internal/archive/manifest.go", "formatSequence(previous.LastSegment+1)", "formatSequence(manifest.LastSegment)"}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_NamesNoPrunedSnapshotAfterItHasMissedAManifest"}},
	},
	{
		name:         "reader_cancels_first_retention",
		replacements: []replacement{{"internal/logreader/retention.go", "callCtx := context.WithoutCancel(ctx)", "callCtx := ctx"}},
		tests:        []testName{{"internal/testkit/sim", "TestReader_RetainsItsPositionsIfItIsClosedAtOnce"}},
	},
	{
		name:         "archive_waits_for_hung_publisher",
		replacements: []replacement{{"internal/logreader/watcher.go", "= 4 * heartbeatInterval,", "= 40 * heartbeatInterval,"}},
		tests:        []testName{{"internal/testkit/sim", "TestLogReader_HasARecentCutWhileItsPublisherHangsAfterAnEarlierOutage"}},
	},
	{
		name:         "survey_waits_for_hung_node",
		replacements: []replacement{{"internal/logreader/series.go", "for s.failureCount > 1 && ", "for false && "}},
		tests:        []testName{{"internal/testkit/sim", "TestLogReader_HasARecentCutWhileItsPublisherHangsAfterAnEarlierOutage"}},
	},
	{
		name:         "archive_takes_no_own_cuts",
		replacements: []replacement{{"internal/backup/archiver.go", "TakesOwnCuts: true", "TakesOwnCuts: false"}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_HasARecentPointInAPartitionBetweenCopysets"}},
	},
	{
		name:         "archive_confirms_no_segment",
		replacements: []replacement{{"internal/archive/check.go", "	return group.Wait()", "	_ = group.Wait()\n	return nil"}},
		tests:        storageFaultTest,
	},
	{
		name:         "archive_adopts_snapshot_of_lost_log",
		replacements: []replacement{{"internal/archive/check.go", "previous.Ranges[file.ShardID-1].LastIndex > file.Index", "false"}},
		tests:        storageFaultTest,
	},
	{
		name:         "archive_ignores_missing_segment",
		replacements: []replacement{{"internal/archive/check.go", "case file.FirstSegment <= lostSegment:", "case false && lostSegment > 0:"}},
		tests:        storageFaultTest,
	},
	{
		name:         "archive_times_decrease",
		replacements: []replacement{{"internal/backup/archiver.go", " && !segment.cutTime.Before(a.getManifest().AdvancePoint(a.header).CutTime)", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_SelectsPointsByTheirTimeAfterClusterTimeIsSetBack"}},
	},
	{
		name:         "archive_ignores_second_writer",
		replacements: []replacement{{"internal/archive/archive.go", "!bytes.Equal(stored, data)", "!bytes.Equal(stored, stored)"}},
		tests:        []testName{{"internal/archive", "TestSegment_IsReadOnlyWithOneOfItsPrivateKeys"}},
	},
	{
		name:         "replay_prefers_older_run",
		replacements: []replacement{{"internal/archive/run.go", "h[i].runIndex > h[j].runIndex", "h[i].runIndex < h[j].runIndex"}},
		tests:        []testName{{"internal/archive", "TestMergeRuns_ReturnsTheLastRecordOfEachKeyInOrder"}},
	},
	{
		name:         "prune_deletes_backup_within_retention",
		replacements: []replacement{{"internal/archive/prune.go", "!manifests[1].CutTime.After(keepTime)", "!manifests[0].CutTime.After(keepTime.Add(2 * time.Second))"}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_KeepsEveryPointOfItsRetentionAndDeletesTheRest"}},
	},
	{
		name:         "move_ignores_archive",
		replacements: []replacement{{"internal/backup/archiver.go", "DelaysMoves: a.schedule != nil", "DelaysMoves: false"}},
		tests:        []testName{{"internal/testkit/sim", "TestArchive_HasNoGapIfAllReplicasMoveWhileItIsStopped"}},
	},
	{
		name:         "node_writes_outside_backup_location",
		replacements: []replacement{{"internal/node/parts/parts.go", "!objectstore.IsWithin(s.Location, location)", "!objectstore.IsWithin(location, location)"}},
		tests:        []testName{{"internal/testkit/sim", "TestWriteSnapshot_RefusesEveryLocationButAnArchiveOfItsClusterBelowItsSetting"}},
	},
	{
		name:         "restoring_node_reads_offered_snapshots",
		replacements: []replacement{{"internal/node/transfer_host.go", "if isRestoredVoter && ", "if isRestoredVoter && false && "}},
		tests:        []testName{{"internal/testkit/sim", "TestRestore_OfANodeThatIsBehindReadsNoOfferedSnapshot"}},
	},
	{
		name:         "split_keeps_timer_prefix",
		replacements: []replacement{{"internal/kv/split.go", "if len(state.TimerPrefix) > 0 {", "if false {"}},
		tests:        splitRecordsTest,
	},
	{
		name:         "split_drops_timers",
		replacements: []replacement{{"internal/kv/split.go", "if s.hasSlot(keyspace.GetSlot(key[timerKeyOffset:])) {", "if s.hasSlot(binary.BigEndian.Uint16(key)) {"}},
		tests:        splitRecordsTest,
	},
	{
		name:         "split_decision_names_one_slot",
		replacements: []replacement{{"internal/kv/split.go", "LastSlot: uint32(end - 1)", "LastSlot: uint32(min(first, end))"}},
		tests:        []testName{{"internal/kv", "TestSplit_KeepsEachWriteDecisionAndErasureInExactlyOneChild"}},
	},
}
