package main

func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "replicas_removed_without_reading_log",
			replacements: []replacement{{"internal/node/checksum.go", "nextIndex := uint64(0);", "nextIndex := index + 1;"}},
			tests:        []testName{nameSimulationTest("TestSetReplicaCount_FindsDamageThatOnlyARestartReads/log")},
		},
		{
			name:         "replicas_removed_without_reading_tables",
			replacements: []replacement{{"internal/storage/engine/verify.go", "else if liveNames[name] {", "else if false {"}},
			tests:        []testName{nameProcessTest("TestSetReplicas_FindsDamageThatThePageCacheHides/table")},
		},
		{
			name:         "replicas_removed_after_reading_cached_log",
			replacements: []replacement{{"internal/node/checksum.go", "s.log.ReadUncachedEntries(", "s.log.ReadEntries("}},
			tests:        []testName{nameProcessTest("TestSetReplicas_FindsDamageThatThePageCacheHides/log")},
		},
		{
			name:         "replicas_removed_after_reading_cached_tables",
			replacements: []replacement{{"internal/storage/engine/inspect.go", "disk.BypassPageCache(e.options.FS, deviceReadSize)", "e.options.FS"}},
			tests:        []testName{nameProcessTest("TestSetReplicas_FindsDamageThatThePageCacheHides/table")},
		},
		{
			name:         "scrub_reads_no_table_file",
			replacements: []replacement{{"internal/node/service.go", "err = s.verifyTables(ctx, request.ShardId)", "err = nil"}},
			tests:        []testName{nameSimulationTest("TestScrub_RepairsATableWithOnlyAnAppliedState")},
		},
		{
			name:         "file_verification_omits_shared_tables",
			replacements: []replacement{{"internal/node/checksum.go", "if err := s.verifySharedTables(ctx); err != nil {", "if err := s.verifySharedTables(ctx); err != nil && false {"}},
			tests:        []testName{nameSimulationTest("TestFileVerification_FailsForADamagedSharedTableAndKeepsTheStore")},
		},
	}...)
}
