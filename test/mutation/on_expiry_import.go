package main

func init() { mutations = append(mutations, onExpiryImportMutations...) }

// onExpiryImportMutations each break one rule of the versions that an import gives beside records with on_expiry.
var onExpiryImportMutations = []mutation{
	{
		name:         "on_expiry_removes_import_fence",
		replacements: []replacement{{"internal/kv/expiry.go", "Task{isExpiry: true}", "Task{}"}},
		tests:        []testName{{"internal/kv", "TestImportedPut_KeepsVersionsWhileItsOwnRecordsRunOnExpiry"}},
	},
	{
		name:         "on_expiry_put_keeps_import_fence",
		replacements: []replacement{{"internal/kv/evaluator.go", " || len(change.record.Extension) > 0", ""}},
		tests:        []testName{{"internal/kv", "TestImportedPut_ReusesNoVersionOfAnExpiredPutWithOnExpiry"}},
	},
	{
		name:         "on_expiry_of_earlier_record_keeps_import_fence",
		replacements: []replacement{{"internal/kv/imported.go", " && record.Version > e.importFence.Version", ""}},
		tests:        []testName{{"internal/kv", "TestImportedPut_ReusesNoVersionThatAnEarlierRecordDeletesAtItsExpiry"}},
	},
	{
		name:         "dependent_on_expiry_is_exported",
		replacements: []replacement{{"internal/backup/bulk/expiry_dependency.go", "if len(r.onExpiry) == 0 {", "if len(r.key) > 0 {"}},
		tests:        []testName{{"internal/backup/bulk", "TestExport_RefusesOnExpiryThatChangesAnotherRecordWithOnExpiry"}},
	},
	{
		name:         "on_expiry_line_counts_as_repeated",
		replacements: []replacement{{"internal/backup/bulk/expiring.go", "r.lineNumber >= e.exportEndLineNumber", "true"}},
		tests:        []testName{{"internal/backup/bulk", "TestImport_KeepsTheVersionOfARecordWithOnExpiry"}},
	},
	{
		name:         "on_expiry_line_never_counts_as_repeated",
		replacements: []replacement{{"internal/backup/bulk/expiring.go", "r.lineNumber >= e.exportEndLineNumber", "false"}},
		tests:        []testName{{"internal/backup/bulk", "TestImport_ReusesNoVersionOfAnEarlierExportInItsInput"}},
	},
}
