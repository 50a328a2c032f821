package main

func nameConsensusTest(name string) testName { return testName{"internal/consensus", name} }

var consensusSimulatorTest = nameConsensusTest("TestSimulator_KeepsSafetyUnderFaultsAndProgressesAfterHealing")

// replicationMutations each break one rule of the streams or of the leader's counting.
var replicationMutations = []mutation{
	{
		name:         "record_of_another_term_accepted",
		replacements: []replacement{{"internal/consensus/stream.go", " || record.Term != g.term", ""}},
		tests:        []testName{nameConsensusTest("TestStream_RefusesARecordOfAnEarlierTerm")},
	},
	{
		name:         "record_after_gap_accepted",
		replacements: []replacement{{"internal/consensus/stream.go", " || !g.log.endsAt(record.Index, record.Term)", ""}},
		tests:        []testName{nameConsensusTest("TestStream_RefusesARecordAfterAGapUntilAnAppendFillsIt"), consensusSimulatorTest},
	},
	{
		name:         "refused_record_acknowledged",
		replacements: []replacement{{"internal/consensus/stream.go", "if isRefused {", "if false {"}},
		tests:        []testName{nameConsensusTest("TestStream_RefusesARecordAfterAGapUntilAnAppendFillsIt"), consensusSimulatorTest},
	},
	{
		name:         "acknowledgement_covers_lost_batch",
		replacements: []replacement{{"internal/consensus/stream.go", "batch.position == m.Index && ", ""}},
		tests:        []testName{consensusSimulatorTest},
	},
	{
		name:         "batch_acknowledged_before_sync",
		replacements: []replacement{{"internal/consensus/stream.go", "s.host.HoldAcknowledgement()", "s.ReleaseAcknowledgement()"}},
		tests:        []testName{nameConsensusTest("TestStream_AcknowledgesOnlyAfterTheSync"), consensusSimulatorTest},
	},
	{
		name:         "acknowledgement_of_earlier_stream",
		replacements: []replacement{{"internal/consensus/stream.go", "m.From != s.id", "false"}},
		tests:        []testName{nameConsensusTest("TestStream_IgnoresAnAcknowledgementOfAnEarlierStream")},
	},
	{
		name:         "acknowledgement_of_earlier_term",
		replacements: []replacement{{"internal/consensus/stream.go", " || g.term != record.term", ""}},
		tests:        []testName{nameConsensusTest("TestStream_IgnoresAnAcknowledgementOfAnEarlierTerm")},
	},
	{
		name:         "commit_without_entry_of_own_term",
		replacements: []replacement{{"internal/consensus/replication.go", "max(g.hardState.Commit, g.leader.firstIndex-1)", "g.hardState.Commit"}},
		tests:        []testName{nameConsensusTest("TestLeader_CommitsNoEntryOfAnEarlierTermByCounting")},
	},
	{
		name:         "learner_counted",
		replacements: []replacement{{"internal/consensus/membership.go", "case voter.isLearner:", "case false:"}},
		tests:        []testName{nameConsensusTest("TestLeader_CountsNoLearner"), consensusSimulatorTest},
	},
	{
		name:         "placeholder_counted",
		replacements: []replacement{{"internal/consensus/replication.go", "from.nodeID == nodev1.PlaceholderNodeID", "false"}},
		tests:        []testName{nameConsensusTest("TestLeader_CountsNoAcknowledgementOfAReplicaThatBecameAPlaceholder")},
	},
	{
		name:         "round_confirms_later_read",
		replacements: []replacement{{"internal/consensus/stream.go", "g.recordConfirmation(from, record.round)", "g.recordConfirmation(from, g.leader.round)"}},
		tests:        []testName{nameConsensusTest("TestStream_ConfirmsNoReadThatArrivedAfterTheRecord")},
	},
	{
		name:         "stream_waits_for_lost_batches",
		replacements: []replacement{{"internal/consensus/stream.go", "s.set.now-s.sealTime > batchTimeout", "false"}},
		tests:        []testName{nameConsensusTest("TestStream_ResumesAfterEveryOutstandingBatchIsLost/window"), nameConsensusTest("TestStream_ResumesAfterEveryOutstandingBatchIsLost/size")},
	},
	{
		name:         "removed_replica_deposes_leader",
		replacements: []replacement{{"internal/consensus/replication.go", "g.findMember(m.From) == nil", "false"}},
		tests:        []testName{nameConsensusTest("TestLeader_IsNotDeposedByTheResponseOfARemovedReplica")},
	},
	{
		name:         "pre_vote_granted_while_leader_is_connected",
		replacements: []replacement{{"internal/consensus/prevote.go", "m.From == g.leaderID || g.hasLostLeader()", "true"}},
		tests:        []testName{nameConsensusTest("TestElection_StartsWhenAMajorityHasLostTheLeader")},
	},
	{
		name:         "campaign_continues_after_delegation",
		replacements: []replacement{{"internal/consensus/prevote.go", "e.isDelegated && !m.Reject", "false"}},
		tests:        []testName{nameConsensusTest("TestElection_SplitsNoVoteIfALateGrantFollowsTheDelegation")},
	},
	{
		name:         "every_round_delegates",
		replacements: []replacement{{"internal/consensus/prevote.go", " || e.preVoteCount > 1", ""}},
		tests:        []testName{nameConsensusTest("TestElection_IsWonInTheNextRoundIfTheDelegationIsLost")},
	},
	{
		name:         "own_stall_counts_as_silence",
		replacements: []replacement{{"internal/transport/peer.go", "c.silentSince+stall", "c.silentSince"}},
		tests:        []testName{{"internal/transport", "TestSilence_ExcludesAStallOfTheObserver"}},
	},
	{
		name:         "placeholder_takes_transfer",
		replacements: []replacement{{"internal/consensus/message.go", "g.ApplyCommitted(); g.isVoter()", "true"}},
		tests:        []testName{nameConsensusTest("TestPlaceholder_IgnoresALateTransfer")},
	},
}
