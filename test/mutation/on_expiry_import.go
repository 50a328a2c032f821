package main

func init() { mutations = append(mutations, suspensionMutations...) }

// suspensionMutations each break one rule of the on_expiry of imported, restored and recovered records.
var suspensionMutations = []mutation{
	{
		name:         "on_expiry_runs_during_its_import",
		replacements: []replacement{{"internal/kv/timer.go", "e.suspendImport(extension.ImportId)", ""}},
		tests:        []testName{{"internal/kv", "TestImportedPut_KeepsVersionsAndRunsNoOnExpiryBeforeItsResume"}},
	},
	{
		name:         "import_suspends_resumed_records",
		replacements: []replacement{{"internal/kv/suspension.go", "return max(rand.Uint64()&^1, 2)", "return max(rand.Uint64()&1, 2)"}},
		tests:        []testName{{"internal/kv", "TestImportedPut_DoesNotSuspendAResumedRecordAgain"}},
	},
	{
		name:         "resume_leaves_passed_timers",
		replacements: []replacement{{"internal/kv/suspension.go", "s.coverTimer(1)", ""}},
		tests:        []testName{{"internal/kv", "TestImportedPut_KeepsVersionsAndRunsNoOnExpiryBeforeItsResume"}},
	},
	{
		name:         "restored_on_expiry_runs_before_resume",
		replacements: []replacement{{"internal/kv/suspension.go", "cmp.Or(extension.PutVersion, record.Version) <= e.suspension.MaxVersion", "false"}},
		tests:        []testName{{"internal/backup/bulk", "TestOnExpiry_WaitsForTheOperatorAfterARecovery"}},
	},
	{
		name:         "increment_lifts_suspension",
		replacements: []replacement{{"internal/kv/expiry.go", "cmp.Or(extension.PutVersion, current.Version)", "cmp.Or(extension.PutVersion, 0)"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_StaysSuspendedAfterAnIncrementOfItsRecord"}},
	},
	{
		name:         "erasure_ignores_read_locks",
		replacements: []replacement{{"internal/kv/erasure_step.go", "if holder.HasKey(isInPartition) {", "if holder.IsLogged && holder.HasKey(isInPartition) {"}},
		tests:        []testName{{"internal/kv", "TestErasure_WaitsForTheReadLocksOfItsPartition"}},
	},
	{
		name:         "on_expiry_keeps_import_fence",
		replacements: []replacement{{"internal/kv/evaluator.go", "if change.record.Version == 0 || change.record.ExpiresAt != 0 {", "if !task.isExpiry && (change.record.Version == 0 || change.record.ExpiresAt != 0) {"}},
		tests:        []testName{{"internal/kv", "TestImportedPut_ReusesNoVersionThatAnEarlierRecordDeletesAtItsExpiry"}},
	},
}
