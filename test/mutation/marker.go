package main

func init() {
	for _, rule := range []struct{ name, condition string }{
		{"marker_follows_foreign_boot", "last.BootID == m.nextBootID.Load()"},
		{"marker_follows_other_history", "earlier.BootID == marked.BootID"},
		{"marker_follows_old_copy", "earlier.Offset >= marked.Offset"},
		{"marker_follows_lost_frame", "last.Offset == earlier.Offset"},
	} {
		mutations = append(mutations, mutation{
			name:         rule.name,
			replacements: []replacement{{"internal/storage/marker/marker.go", rule.condition, "true"}},
			tests:        []testName{{"internal/storage/marker", "TestPrepareBoot_KeepsEvidenceOnlyThroughItsOwnInterruptedStarts"}},
		})
	}
}
