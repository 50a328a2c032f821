package main

func init() { mutations = append(mutations, removalMutations...) }

const removalFile = "internal/consensus/removal.go"

// removalMutations each break one condition under which a replica may count a removal that it has missed.
var removalMutations = []mutation{
	{
		name:         "removal_despite_unknown_boot",
		replacements: []replacement{{removalFile, " && !slices.ContainsFunc(sightings, isUnknownBoot)", " && isUnknownBoot != nil"}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedRemoval_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	},
	{
		name:         "removal_for_its_reporter",
		replacements: []replacement{{removalFile, "hasWitness && len(sightings) > 0", "hasWitness"}},
		tests:        []testName{{"internal/consensus", "TestRemoval_IsNoEvidenceForAnOldCopyOfAReporter"}},
	},
	{
		name:         "removal_of_a_later_version",
		replacements: []replacement{{removalFile, "removal.Version == max(", "removal.Version >= max("}},
		tests:        []testName{{"internal/consensus", "TestRemoval_IsEvidenceOnlyForTheNextVersionAndWithEnoughReporters"}},
	},
	{
		name:         "removal_with_too_few_reporters",
		replacements: []replacement{{removalFile, "slices.Contains(removal.ReporterIds, voter.id)", "true"}},
		tests:        []testName{{"internal/consensus", "TestRemoval_IsEvidenceOnlyForTheNextVersionAndWithEnoughReporters"}},
	},
	{
		name:         "removal_reported_before_its_sync",
		replacements: []replacement{{removalFile, " || voter.Match < l.changeEndIndex", ""}},
		tests:        []testName{{"internal/consensus", "TestRemoval_TakesNoReportOfAVoterThatHasNotStoredIt"}},
	},
}
