package main

func init() { mutations = append(mutations, storageMutations...) }

var salvageTests = []testName{{"internal/storage/engine", "TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks"}}

// storageMutations each break one rule that limits or reports the cost of damage.
var storageMutations = []mutation{
	{
		name:         "tables_lack_salts",
		replacements: []replacement{{"internal/storage/engine/salt.go", "fs.getFormatVersion() < saltFormatVersion", "true"}},
		tests:        []testName{nameSimulationTest("TestLostWrite_OverAFreedTableChangesNoAnswer")},
	},
	{
		name:         "tables_with_tombstones_stay_queued",
		replacements: []replacement{{"internal/storage/engine/stats.go", "dropPendingTableStats(e.db)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestFlush_OfTombstonesQueuesNoTableForStatistics"}},
	},
	{
		name:         "loaded_tables_lack_statistics",
		replacements: []replacement{{"internal/storage/engine/engine.go", "markLoadedTableStats(e.db)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestStats_AreCacheableForEveryTable"}},
	},
	{
		name:         "replaced_table_counts_as_damaged",
		replacements: []replacement{{"internal/storage/engine/verify.go", "else if liveNames[name] {", "else if true {"}},
		tests:        []testName{{"internal/storage/engine", "TestVerifyTables_SkipsReplacedTables"}},
	},
	{
		name:         "table_reads_exceed_their_descriptors",
		replacements: []replacement{{"internal/storage/engine/engine.go", "newDescriptorCache(options.MaxOpenTableCount)", "newDescriptorCache(maxOpenTableCount)"}},
		tests:        []testName{{"internal/storage/engine", "TestReads_StayWithinMaxOpenTableCount"}},
	},
	{
		name:         "stall_sends_no_heartbeat_between_quorum_checks",
		replacements: []replacement{{"internal/consensus/leader.go", "l.overdueTicks%(stableTicks/2) == 1", "false"}},
		tests:        []testName{{"internal/consensus", "TestLeader_SendsFewHeartbeatsForAStalledFollowerAndKeepsItsQuorum"}},
	},
	{
		name:         "detached_view_loses_its_files",
		replacements: []replacement{{"internal/storage/engine/fs.go", "fs.retained.postponeRemoval(name)", "false"}},
		tests:        []testName{{"internal/storage/engine", "TestDetach_KeepsOnlyTheFilesOfItsRange"}},
	},
	{
		name:         "detached_view_skips_damage",
		replacements: []replacement{{"internal/storage/engine/detach.go", "lower, stopAtDamage)", "lower, skipDamagedBlocks)"}},
		tests:        []testName{{"internal/storage/engine", "TestDetach_StopsAtADamagedBlockAndReportsItsShard"}},
	},
	{
		name:         "read_error_fails_the_next_request",
		replacements: []replacement{{"internal/node/reader.go", "if items[index].err != nil {", "if items[index].err != nil {\nitems[len(items)-1].err = items[index].err\nitems = items[:len(items)-1]"}},
		tests:        []testName{{"internal/testkit/sim", "TestReadError_BelongsOnlyToItsOwnRequest"}},
	},
	{
		name:         "salvage_drops_rest_of_table",
		replacements: []replacement{{"internal/storage/engine/salvage_cursor.go", "skipped.last = end", "_ = end"}},
		tests:        salvageTests,
	},
	{
		name:         "salvage_keeps_older_version",
		replacements: []replacement{{"internal/storage/engine/salvage_merger.go", "return newer.mayHideKey(m.key)", "return false"}},
		tests:        salvageTests,
	},
	{
		name:         "excise_ignores_failed_read",
		replacements: []replacement{{"internal/storage/engine/excise.go", "v2.determineRightTableBounds", "v2.unknown"}},
		tests:        []testName{{"internal/storage/engine", "TestRewrite_LosesNoRecordWhenAnyReadFails"}},
	},
	{
		name:         "idempotency_records_take_the_reserve",
		replacements: []replacement{{"internal/consensus/space.go", "lacksSpace && !canExclude", "false"}},
		tests:        []testName{nameSimulationTest("TestFullDisks_KeepTheReserveFromIdempotencyRecords")},
	},
	{
		name:         "new_replicas_take_the_reserve",
		replacements: []replacement{{"internal/node/reserve.go", "case isNew && ", "case isNew && false && "}},
		tests:        []testName{nameSimulationTest("TestFullDisks_KeepTheReserveFromNewReplicas")},
	},
	{
		name:         "restored_sector_is_not_written",
		replacements: []replacement{{"internal/storage/logstore/recovery.go", "blocks = append(blocks, restored.blockWrite)", "_ = restored"}},
		tests:        []testName{{"internal/storage/logstore", "TestOpen_RestoresAnySectorOfAnyFrame"}},
	},
	{
		name:         "trailer_reveals_no_lost_frame",
		replacements: []replacement{{"internal/storage/logstore/recovery.go", "damaged.classifyLoss(), ", ""}},
		tests:        []testName{{"internal/storage/logstore", "TestOpen_ClassifiesLastFrameWithSeveralDamagedSectors"}},
	},
	{
		name:         "overlapping_damage_is_not_merged",
		replacements: []replacement{{"internal/node/repair/pages.go", "a.mergePages(ctx, pages, position)", "a.mergePages(ctx, pages[:0], position)"}},
		tests:        []testName{nameSimulationTest("TestBitFlips_InOverlappingBlocksOfAllReplicasAreRepaired")},
	},
	{
		name:         "merge_passes_shared_gap",
		replacements: []replacement{{"internal/snapshot/pages.go", "end := findSharedGap(pages, position)", "var end []byte"}},
		tests:        []testName{{"internal/snapshot", "TestMergePages_NeverOmitsOrRevivesARecord"}},
	},
	{
		name:         "merge_takes_outdated_record",
		replacements: []replacement{{"internal/snapshot/pages.go", "found && !entry.MayBeOutdated ||", "found ||"}},
		tests:        []testName{{"internal/snapshot", "TestMergePages_NeverOmitsOrRevivesARecord"}},
	},
	{
		name:         "gap_omits_log_indexes",
		replacements: []replacement{{"internal/storage/engine/repair_page.go", "indexRange{min(firstIndex, lastIndex), lastIndex}", "indexRange{max(firstIndex, lastIndex), lastIndex}"}},
		tests:        []testName{{"internal/snapshot", "TestMergePages_NeverOmitsOrRevivesARecord"}},
	},
	{
		name:         "later_trailer_is_ignored",
		replacements: []replacement{{"internal/storage/logstore/recovery.go", "r.frameNumber+1, end); found {", "r.frameNumber+1, end); found && false {"}},
		tests:        []testName{{"internal/storage/logstore", "TestOpen_ReportsErasedFramesThatATrailerFollows"}},
	},
	{
		name:         "torn_padding_is_a_certain_loss",
		replacements: []replacement{{"internal/storage/logstore/parity.go", " && !f.hasUniformSector()", ""}},
		tests:        []testName{{"internal/storage/logstore", "TestOpen_TakesATornPaddedValueForNoCertainLoss"}},
	},
	{
		name:         "segments_end_half_empty",
		replacements: []replacement{{"internal/storage/logstore/writer.go", "sizeLimit = min(sizeLimit, int(room))", "_ = room"}},
		tests:        []testName{{"internal/storage/logstore", "TestGetRoom_CoversWhatOneLargeAppendTakesOfTheSegments"}},
	},
	{
		name:         "room_omits_segment_overhead",
		replacements: []replacement{{"internal/storage/logstore/room.go", "min(segmentOverhead, reserve)", "0"}},
		tests:        []testName{{"internal/storage/logstore", "TestGetRoom_CoversWhatOneLargeAppendTakesOfTheSegments"}},
	},
	{
		name:         "log_has_no_election_margin",
		replacements: []replacement{{"internal/storage/logstore/room.go", "min(16*disk.BlockSize, s.options.ReplayBudget/8)", "0"}},
		tests:        []testName{{"internal/storage/logstore", "TestGetRoom_LeavesBlocksForTheEntriesThatStartTerms"}},
	},
	{
		name:         "term_start_takes_unbounded_entries",
		replacements: []replacement{{"internal/consensus/message.go", "missedBytes <= g.host.GetTermStartRoom(g)", "missedBytes >= 0"}},
		tests:        []testName{nameSimulationTest("TestElections_LetNoFullReplicaTakeTheReplayBudget")},
	},
	{
		name:         "term_start_takes_no_committed_entry",
		replacements: []replacement{{"internal/consensus/message.go", "missedBytes <= g.host.GetTermStartRoom(g)", "missedBytes == 0"}},
		tests:        []testName{nameSimulationTest("TestFullReplica_TakesTheEntriesThatANewLeaderNeedsForReads")},
	},
	{
		name:         "membership_change_ignores_log_room",
		replacements: []replacement{{"internal/node/service.go", "isLogThrottled() && hosted.CanHandOver()", "isLogThrottled() && false"}},
		tests:        []testName{nameSimulationTest("TestChangeMembership_PassesToASuccessorWhileTheLeadersLogHasNoRoom")},
	},
	{
		name:         "failed_flushes_count_as_lag",
		replacements: []replacement{{"internal/storage/logstore/lag.go", "state.hasFailedFlush = true", "state.hasFailedFlush = false"}},
		tests:        []testName{{"internal/storage/logstore", "TestRecordFlushFailure_EndsTheLagAndKeepsTheEntries"}, nameSimulationTest("TestFailedFlushes_OfNineShardsStopNoOtherShard")},
	},
	{
		name:         "move_ignores_extended_segment",
		replacements: []replacement{{"internal/storage/logstore/truncation.go", "max(s.getCapacity(active), active.dataSize)", "s.options.SegmentSize"}},
		tests:        []testName{{"internal/storage/logstore", "TestGetRoom_ReturnsWithAMoveWhileAnExtendedSegmentIsActive"}},
	},
	{
		name:         "idle_replica_keeps_damaged_state",
		replacements: []replacement{{"internal/node/flush.go", " || s.engine.MayLackState(hosted.span)", ""}},
		tests:        []testName{nameSimulationTest("TestDamagedState_OfAnIdleShardIsWrittenAgainBeforeARestart")},
	},
	{
		name:         "unloaded_replica_is_no_source",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "AllowsDamage: true", "AllowsDamage: false"}},
		tests:        []testName{nameSimulationTest("TestUnloadedReplicas_AreSourcesOfARepair")},
	},
	{
		name:         "unloaded_page_omits_the_log",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "snapshot.SetPageRecord(page, position, change.Key, change.Record)", ""}},
		tests:        []testName{nameSimulationTest("TestUnloadedReplicas_AreSourcesOfARepair")},
	},
	{
		name:         "unloaded_page_keeps_the_gaps_of_its_last_flush",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "rewound != nil && replayLog", "false && replayLog"}},
		tests:        []testName{nameSimulationTest("TestUnloadedReplicas_ReplaceTheDamagedBlocksOfTheirLastFlushFromTheLog")},
	},
	{
		name:         "unloaded_page_drops_gaps_without_their_entries",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "gap.FirstIndex-1)", "gap.LastIndex)"}},
		tests:        []testName{nameSimulationTest("TestUnloadedReplicas_ReplaceTheDamagedBlocksOfTheirLastFlushFromTheLog")},
	},
	{
		name:         "damaged_log_needs_a_loaded_source",
		replacements: []replacement{{"internal/node/recovery.go", ".HasState = true", ".HasState = false"}},
		tests:        []testName{nameSimulationTest("TestLogRecords_OfOneShardThatDifferOnAllNodesAreCopiedFromEachOther")},
	},
	{
		name:         "position_outlives_its_tables",
		replacements: []replacement{{"internal/storage/engine/install.go", "e.setPosition(shard.span.Shard, nil)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestPositions_DescribeOnlyCompleteTablesOfTheirReplica"}},
	},
	{
		name:         "position_outlives_an_earlier_release",
		replacements: []replacement{{"internal/storage/engine/positions.go", "binary.LittleEndian.Uint64(stored) != bootID", "false"}},
		tests:        []testName{{"internal/storage/engine", "TestPositions_DescribeOnlyCompleteTablesOfTheirReplica"}},
	},
	{
		name:         "unloaded_page_is_ahead_of_the_target",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "page.Index <= a.unloadedLog.HardState.Commit && ", ""}},
		tests:        []testName{{"internal/node/repair", "TestUnloadedPage_MustBeOfTheHistoryThatTheTargetApplies"}},
	},
	{
		name:         "outage_delays_reclaim",
		replacements: []replacement{{"internal/storage/engine/histogram.go", "expiresAt%2 == 0", "false"}},
		tests:        []testName{{"internal/storage/engine", "TestExpiry_AfterAnOutageReclaimsEachKindOfRecordByItsOwnClock"}},
	},
	{
		name:         "lagging_replica_is_no_source",
		replacements: []replacement{{"internal/node/repair/unloaded_pages.go", "case consensus.ContradictsHistory", "case page.Membership != nil || consensus.ContradictsHistory"}},
		tests:        []testName{nameSimulationTest("TestLaggingReplica_IsASourceOfARepairWithoutALeader")},
	},
	{
		name:         "salvage_needs_the_state",
		replacements: []replacement{{"internal/storage/engine/salvage.go", "isStateLost := errors.Is(err, ErrDamaged)", "isStateLost := false"}},
		tests:        []testName{{"internal/storage/engine", "TestSalvage_WithoutAReadableStateKeepsTheRecordsAndTheDamage"}},
	},
	{
		name:         "lost_state_reads_as_never_stored",
		replacements: []replacement{{"internal/storage/engine/shard.go", "bytes.Equal(lost.first, span.StateKey)", "false"}},
		tests:        []testName{{"internal/storage/engine", "TestSalvage_WithoutAReadableStateKeepsTheRecordsAndTheDamage"}},
	},
	{
		name:         "outdated_copy_restores_file",
		replacements: []replacement{{"internal/storage/disk/copy.go", "!hasContent(fs, path+TemporarySuffix, encodeStamp(copied))", "false"}},
		tests:        []testName{{"internal/storage/disk", "TestRestoreFromCopy_UsesOnlyACopyOfTheSameContent"}},
	},
	{
		name:         "damaged_log_is_a_witness",
		replacements: []replacement{{"internal/consensus/comparison.go", "RejectHint: uint64(tailLoss),", "RejectHint: uint64(tailLoss) * 0,"}},
		tests:        []testName{nameSimulationTest("TestDamagedLastFrames_OfTwoHoldersLoseNoWrite")},
	},
	{
		name:         "tail_loss_ends_with_restart",
		replacements: []replacement{{"internal/storage/logstore/control.go", "byte(c.tailLoss)", "0"}},
		tests:        []testName{nameSimulationTest("TestDamagedLastFrames_OfTwoHoldersLoseNoWrite")},
	},
	{
		name:         "marker_reveals_no_lost_frame",
		replacements: []replacement{{"internal/node/store.go", "logOptions.SyncedPosition = s.config.Marker.GetPosition()", ""}},
		tests:        []testName{nameSimulationTest("TestDamagedLastFrame_OfTheOnlyReplicaNeedsAnOperator")},
	},
}
