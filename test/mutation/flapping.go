package main

func init() {
	const electionFile = "internal/consensus/election.go"
	mutations = append(mutations, mutation{
		name:         "peer_change_postpones_campaign",
		replacements: []replacement{{electionFile, "previousTicks > 0 && ", "previousTicks < 0 && "}},
		tests:        []testName{{"internal/consensus", "TestElection_IsNotPostponedByAFlappingPeer"}},
	}, mutation{
		name:         "peer_change_restarts_campaign",
		replacements: []replacement{{electionFile, "!hasMajority(g.members, mayGrant)", "mayGrant != nil"}},
		tests:        []testName{{"internal/consensus", "TestCandidate_KeepsItsVotesWhenAnotherConnectionChanges"}},
	}, mutation{
		name:         "counted_vote_outlives_connection",
		replacements: []replacement{{electionFile, "slices.Contains(e.grantedIDs, peer.id) || ", ""}},
		tests:        []testName{{"internal/consensus", "TestCandidate_DiscardsItsVotesWhenAConnectionChanges"}},
	}, mutation{
		name:         "late_vote_outlives_connection",
		replacements: []replacement{{electionFile, "if slices.Contains(e.disconnectedIDs, m.From) {", "if false {"}},
		tests:        []testName{{"internal/consensus", "TestCandidate_CountsNoVoteFromAConnectionThatHasChanged"}},
	}, mutation{
		name:         "slow_link_keeps_leader",
		replacements: []replacement{{"internal/consensus/transfer.go", "link.Disconnect()", "_ = link"}},
		tests:        []testName{{"internal/testkit/sim", "TestSlowLink_OfTheLeaderStopsWritesOnlyBriefly"}},
	})
}
