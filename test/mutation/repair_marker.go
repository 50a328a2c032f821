package main

func init() {
	mutations = append(mutations, mutation{
		name:         "marker_outlives_skipped_membership",
		replacements: []replacement{{"internal/node/repair/marker.go", "e.GetType() != raftpb.EntryNormal", "false"}},
		tests:        []testName{{"internal/testkit/sim", "TestRepairedReplica_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	}, mutation{
		name:         "repair_ignores_absence",
		replacements: []replacement{{"internal/node/repair/marker.go", "state.Membership, stored.ReplicaID,", "state.Membership, 0,"}},
		tests:        []testName{{"internal/testkit/sim", "TestRepairedReplica_WithAnAbsenceCompletesABareMajority"}},
	}, mutation{
		name:         "repair_ignores_membership_starts",
		replacements: []replacement{{"internal/node/repair/marker.go", "GetMinMembershipVersion(state, firstIndex-1)", "GetMinMembershipVersion(state, 0)"}},
		tests:        []testName{{"internal/testkit/sim", "TestRepairedReplica_BehindTruncatedLogsCompletesABareMajority"}},
	}, mutation{
		name:         "marker_outlives_later_membership_start",
		replacements: []replacement{{"internal/node/repair/marker.go", "GetMinMembershipVersion(state, firstIndex-1)", "GetMinMembershipVersion(state, state.Index)"}},
		tests:        []testName{{"internal/testkit/sim", "TestRepairedReplica_GivesNoVoteWithTheMarkerOfAnEarlierMachine"}},
	})
}
