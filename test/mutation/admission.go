package main

func init() { mutations = append(mutations, admissionMutations...) }

// admissionMutations each break one rule of the node's admission controller.
var admissionMutations = []mutation{
	{
		name:         "node_admits_every_request",
		replacements: []replacement{{"internal/server/overload.go", "b.connection.class != request.ClassClient ||", "true ||"}},
		tests:        []testName{{"internal/server", "TestOverload_KeepsGoodputAndLatencyAtThreeTimesTheCapacity"}},
	},
	{
		name:         "hot_slot_shares_the_limit",
		replacements: []replacement{{"internal/server/overload.go", "e.isHot = !e.isRead &&", "e.isHot = false &&"}},
		tests:        []testName{{"internal/router", "TestDo_ServesOtherKeysOfTheShardOfAHotKey"}},
	},
	{
		name:         "prepare_waits_until_its_caller_has_left",
		replacements: []replacement{{"internal/shard/transaction.go", "int64(step.TimeoutMs/2)", "int64(step.TimeoutMs)"}},
		tests:        []testName{{"internal/shard", "TestPrepare_ReportsItsWaitInTheBacklogAndIsRefusedAfterHalfOfItsCallersTimeout"}},
	},
	{
		name:         "wait_for_a_live_participant_is_no_load",
		replacements: []replacement{{"internal/shard/transaction.go", " && t.AwaitsShard(s.hasStoppedVoting)", ""}},
		tests:        []testName{{"internal/shard", "TestTransaction_RemainsLoadWhileItsParticipantAnswersOtherCalls"}},
	},
	{
		name:         "bulk_writes_do_not_yield",
		replacements: []replacement{{"internal/server/overload.go", "s.controllers.bulk.recordForeground(now)", ""}},
		tests:        []testName{{"internal/server", "TestBulkWrites_YieldToOtherRequests"}},
	},
	{
		name:         "leader_stays_behind_a_cut_link",
		replacements: []replacement{{"internal/consensus/transfer.go", "g.tickCutLink() || ", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestCutLink_MovesTheLeadersUntilItIsRestored"}},
	},
	{
		name:         "stalled_leader_stays",
		replacements: []replacement{{"internal/consensus/resign.go", "\t\tg.checkStall()", "\t\t_ = g.checkStall"}},
		tests:        []testName{{"internal/testkit/sim", "TestHealthyMajority_TakesWritesUnderAnyFaultsOfTheOthers"}},
	},
	{
		name:         "compaction_debt_keeps_leader_without_commits",
		replacements: []replacement{{"internal/consensus/resign.go", "g.leader.stall.lacksCommit || ", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestCompactionDebt_KeepsNoLeaderWhoseDiskHangs"}},
	},
	{
		name:         "idle_node_compares_no_stall",
		replacements: []replacement{{"internal/node/health/sampler.go", " || report.means[syncLatency] > MaxLogStall", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestSlowSyncs_OfAllNodesCauseNoElectionInAnIdleCluster"}},
	},
	{
		name:         "compaction_debt_excuses_stalled_flush",
		replacements: []replacement{{"internal/consensus/pacing.go", " && !g.host.HasStalledFlush()", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestCompactionDebt_KeepsNoLeaderWhoseFlushesHang"}},
	},
	{
		name:         "stalled_leader_counts_throttled_voters",
		replacements: []replacement{{"internal/consensus/resign.go", " && !voter.throttled", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestStalledLeader_StaysIfNoOtherCouldCommit"}},
	},
	{
		name:         "network_delay_counts_as_backlog",
		replacements: []replacement{{"internal/server/overload.go", "min(c.getInputLag(), transitDelay)", "transitDelay"}},
		tests:        []testName{{"internal/server", "TestOverload_IsNotInferredFromASlowerNetwork"}},
	},
	{
		name:         "stalled_shards_count_as_backlog",
		replacements: []replacement{{"internal/admission/backlog.go", "} else if hasResults {", "} else if false {"}},
		tests:        []testName{{"internal/admission", "TestController_RefusesNothingBecauseOfStalledShards"}},
	},
}
