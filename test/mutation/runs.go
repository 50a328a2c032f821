package main

func init() { mutations = append(mutations, runMutations...) }

func nameEngineTests(name string) []testName { return []testName{{"internal/storage/engine", name}} }

// runMutations each break one invariant of the runs or of a purge.
var runMutations = []mutation{
	{
		name:         "lookup_takes_the_first_run",
		replacements: []replacement{{"internal/storage/engine/run_read.go", "(newest == nil || getRank(value) > getRank(newest))", "newest == nil"}},
		tests:        nameEngineTests("TestDamagedRun_FailsOnlyItsOwnLookupsAndIsAGapOfTheRepair"),
	},
	{
		name:         "upgraded_shard_skips_its_main_results",
		replacements: []replacement{{"internal/storage/engine/run_maintenance.go", "err == nil && !owner.hasMainResults", "err == nil"}},
		tests:        nameEngineTests("TestRuns_AreNotWrittenBeforeTheUpgradeAndHideNoEarlierRecord"),
	},
	{
		name:         "damaged_run_hides_no_key",
		replacements: []replacement{{"internal/storage/engine/salvage_merger.go", "dependsOnRuns && m.runs.mayHideKey(m.key)", "dependsOnRuns && false"}},
		tests:        nameEngineTests("TestDamagedRun_FailsOnlyItsOwnLookupsAndIsAGapOfTheRepair"),
	},
	{
		name:         "unreadable_value_is_a_deletion",
		replacements: []replacement{{"internal/storage/engine/repair_page.go", "key, value = tables.key, tables.value", "key, value = tables.key, tables.getRecord()"}},
		tests:        nameEngineTests("TestDamage_LeavesEachKeyRightOrFailing"),
	},
	{
		name:         "unreadable_values_agree",
		replacements: []replacement{{"internal/snapshot/pages.go", "!isUnreadable(entry) &&", ""}},
		tests:        nameEngineTests("TestDamage_LeavesEachKeyRightOrFailing"),
	},
	{
		name: "summary_shares_a_block_with_records",
		replacements: []replacement{
			{"internal/storage/engine/run_writer.go", "make([]byte, w.tables.engine.tuning.BlockSize)", "[]byte{0}"},
			{"internal/storage/engine/run_writer.go", "err == nil && w.run.getKind() == keyspace.KindIdempotency", "false"},
		},
		tests: nameEngineTests("TestDamagedRun_RefusesNoNewKeyAfterARestartAndExpires"),
	},
	{
		name:         "compaction_joins_runs",
		replacements: []replacement{{"internal/storage/engine/tuning.go", "end = getRunEnd(key)", "end = nil"}},
		tests:        nameEngineTests("TestRuns_SurviveACompaction"),
	},
	{
		name:         "purge_keeps_old_results",
		replacements: []replacement{{"internal/storage/engine/run_maintenance.go", "dropsOldVersions: true", "dropsOldVersions: false"}},
		tests:        nameEngineTests("TestPurge_LeavesNoOldVersionInAnyFile"),
	},
	{
		name:         "reader_races_with_a_trim",
		replacements: []replacement{{"internal/storage/logstore/read.go", "s.purgeMoves.waitForReplacement()", ""}},
		tests:        []testName{{"internal/storage/logstore", "TestPurge_TakesNoReadDuringATrimForDamage"}},
	},
	{
		name:         "seal_keeps_old_bytes",
		replacements: []replacement{{"internal/storage/logstore/purge.go", "&& !full.isNewFile", "&& false"}},
		tests:        []testName{{"internal/storage/logstore", "TestPurge_RemovesEveryByteOfEarlierEntriesAndKeepsLaterOnes"}},
	},
}
