package main

func init() { mutations = append(mutations, storageMutations...) }

var salvageTests = []testName{{"internal/storage/engine", "TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks"}}

// storageMutations each break one rule that limits or reports the cost of damage.
var storageMutations = []mutation{
	{
		name:         "salvage_drops_rest_of_table",
		replacements: []replacement{{"internal/storage/engine/salvage_cursor.go", "skipped.last = end", "_ = end"}},
		tests:        salvageTests,
	},
	{
		name:         "salvage_keeps_older_version",
		replacements: []replacement{{"internal/storage/engine/salvage.go", "return newer.mayHideKey(key)", "return false"}},
		tests:        salvageTests,
	},
}
