package main

func init() { mutations = append(mutations, absenceMutations...) }

const absenceFile = "internal/consensus/absence.go"

// absenceMutations each break one condition under which a marker counts after membership changes that its replica has missed.
var absenceMutations = []mutation{
	{
		name:         "handshake_of_another_store",
		replacements: []replacement{{"internal/consensus/activation.go", "g.host.GetLink(voter.NodeId).GetLiveStoreID() == voter.StoreId && ", ""}},
		tests:        []testName{{"internal/consensus", "TestMarker_CountsNoHandshakeOfAnotherStore"}},
	},
	{
		name:         "absence_despite_unknown_boot",
		replacements: []replacement{{absenceFile, " && !hasUnknownBoot(absence, containsPosition)", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedRemoval_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	},
	{
		name:         "absence_of_later_versions",
		replacements: []replacement{{absenceFile, "return absence.FirstVersion", "return 0"}},
		tests:        []testName{{"internal/consensus", "TestAbsence_IsNoEvidenceForAnOldCopyOfAReporter"}},
	},
	{
		name:         "absence_across_unpolled_change",
		replacements: []replacement{{absenceFile, " && polled.PolledVersion >= previousVersion", ""}},
		tests:        []testName{{"internal/consensus", "TestAbsence_IsNoEvidenceAcrossAChangeWithoutAPoll"}},
	},
	{
		name:         "absence_before_its_poll",
		replacements: []replacement{{absenceFile, "membership.PolledVersion == membership.Version && ", ""}},
		tests:        []testName{{"internal/consensus", "TestAbsence_IsNoEvidenceAcrossAChangeWithoutAPoll"}},
	},
	{
		name:         "sightings_before_their_sync",
		replacements: []replacement{{absenceFile, " || !g.hasStoredChange(voter)", ""}},
		tests:        []testName{{"internal/consensus", "TestAbsence_TakesNoReportOfAVoterThatHasNotStoredTheChange"}},
	},
	{
		name:         "absence_with_too_few_reporters",
		replacements: []replacement{{absenceFile, "!hasMajority(g.members, g.leader.poll.hasReport)", "len(g.leader.poll.reports) < len(g.members)/2"}},
		tests:        []testName{{"internal/consensus", "TestAbsence_RequiresReportsFromAMajority"}},
	},
	{
		name:         "absence_despite_stored_change",
		replacements: []replacement{{absenceFile, "!g.hasStoredChange(other) && ", ""}},
		tests:        []testName{{"internal/consensus", "TestAbsence_IsNotRecordedIfAllVotersHaveStoredTheChange"}},
	},
	{
		name:         "change_commits_without_poll",
		replacements: []replacement{{"internal/consensus/membership.go", "g.startPendingPoll()", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedPromotion_BlocksNoMajorityAtItsCommit"}},
	},
	{
		name:         "successor_commits_without_poll",
		replacements: []replacement{{"internal/consensus/leader.go", "g.startPendingPoll()", ""}},
		tests:        []testName{{"internal/consensus", "TestPendingPoll_IsMadeByTheNextLeader"}},
	},
	{
		name:         "pending_poll_before_its_sync",
		replacements: []replacement{{absenceFile, "max(g.leader.changeEndIndex, g.leader.getHeldIndex())", "g.leader.changeEndIndex"}},
		tests:        []testName{{"internal/consensus", "TestPendingPoll_NeedsAMajorityOfThePreviousVotersThatHasStoredTheChange"}},
	},
	{
		name:         "pending_poll_takes_earlier_report",
		replacements: []replacement{{absenceFile, " && m.Commit == g.leader.getHeldIndex()", ""}},
		tests:        []testName{{"internal/consensus", "TestPendingPoll_TakesNoReportOfAnEarlierPoll"}},
	},
	{
		name:         "pending_poll_omits_sightings",
		replacements: []replacement{{absenceFile, "seen.ReplicaId == replicaID && ", "seen.ReplicaId == replicaID && p.pending == nil && "}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedPromotion_GivesNoVoteWithTheMarkerOfAnEarlierMachineAtItsCommit"}},
	},
	{
		name:         "trust_disk_before_handshake_timeout",
		replacements: []replacement{{"internal/consensus/activation.go", "a.handshakeTicks < stableTicks", "a.handshakeTicks < stableTicks-1"}},
		tests:        []testName{{"internal/consensus", "TestMarker_WithoutEvidenceIsAWaitThatTrustDiskEnds"}},
	},
	{
		name:         "marker_across_unknown_memberships",
		replacements: []replacement{{"internal/consensus/activation.go", " && a.comparison.memberships[0].Version <= first.Version+1", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedPromotions_GiveNoVoteWithTheMarkerOfAnEarlierMachine"}},
	},
	{
		name:         "marker_without_earlier_majority",
		replacements: []replacement{{"internal/consensus/activation.go", " && !lacksMajority(first)", ""}},
		tests:        []testName{{"internal/consensus", "TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers"}},
	},
	{
		name:         "marker_without_later_majority",
		replacements: []replacement{{"internal/consensus/activation.go", " && !slices.ContainsFunc(a.comparison.memberships, lacksMajority)", ""}},
		tests:        []testName{{"internal/consensus", "TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers"}},
	},
	{
		name:         "marker_despite_own_absence",
		replacements: []replacement{{"internal/consensus/activation.go", " || hasUnknownBoot(findAbsence(g.membership, g.id), g.host.ContainsPosition)", ""}},
		tests:        []testName{{"internal/consensus", "TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers"}},
	},
	{
		name:         "marker_without_answers",
		replacements: []replacement{{"internal/consensus/comparison.go", "if g.canConfirmMarker() {", "if g.activation.isCurrent {"}},
		tests:        []testName{{"internal/testkit/sim", "TestMissedRebuild_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	},
	{
		name:         "marker_outlives_repair",
		replacements: []replacement{{"internal/node/repair/target.go", "s.config.Marker.ClearCurrent(t.shard)", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestRepairedReplica_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	},
	{
		name:         "marker_outlives_comparison",
		replacements: []replacement{{"internal/consensus/comparison.go", "= nil, true, false, nil", "= nil, true, a.isCurrent, nil"}},
		tests:        []testName{{"internal/consensus", "TestMarker_WithoutHandshakesIsReplacedByAComparison"}},
	},
}
