package main

func init() { mutations = append(mutations, floorMutations...) }

// floorMutations each break one condition under which a comparison may discard an answer.
var floorMutations = []mutation{
	{
		name:         "lowest_floor_without_fence",
		replacements: []replacement{{"internal/consensus/floor.go", "g.startComparison(g.term + 1)", "g.startComparison(1)"}},
		tests:        []testName{{"internal/consensus", "TestComparison_LowersAnUnreachableFloorOnlyAfterAFence"}},
	},
	{
		name:         "lowest_floor_of_too_few_answers",
		replacements: []replacement{{"internal/consensus/floor.go", "!g.hasEnoughAnswers() || ", ""}},
		tests:        []testName{{"internal/consensus", "TestComparison_LowersAnUnreachableFloorOnlyPastUncommittedEntries"}},
	},
	{
		name:         "lowest_floor_without_newest_membership",
		replacements: []replacement{{"internal/consensus/floor.go", " || !g.hasNewestMembership()", ""}},
		tests:        []testName{{"internal/consensus", "TestComparison_LowersAnUnreachableFloorNotPastTheOnlyAnswerWithTheNewestMembership"}},
	},
	{
		name:         "floor_trusted_without_majority",
		replacements: []replacement{{"internal/consensus/floor.go", " || !g.HasLiveMajority()", ""}},
		tests:        []testName{{"internal/consensus", "TestComparison_ReportsAFloorThatNoCandidateReaches"}},
	},
}
