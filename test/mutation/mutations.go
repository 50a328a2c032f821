package main

// replacement replaces every occurrence of original in a source file.
type replacement struct{ path, original, mutated string }

// testName identifies a test or subtest.
type testName struct{ directory, name string }

// mutation is a deliberate bug, with the tests that are expected to detect it.
type mutation struct {
	name         string
	replacements []replacement
	tests        []testName
}

func nameSimulationTest(name string) testName { return testName{"internal/sim", name} }
func nameProcessTest(name string) testName    { return testName{"test/process", name} }

var (
	randomFaultsTest = nameSimulationTest("TestSimulation_KeepsPromisesUnderRandomFaults")
	chaosTest        = testName{"internal/chaos", "TestRun_KeepsEveryPromiseUnderEveryKindOfFault"}
	killTest         = nameProcessTest("TestKill_OfTwoNodesAndThenAllKeepsSumsAndFirstResults")
	retryTest        = nameSimulationTest("TestRetry_ReturnsTheFirstResultAfterLeaderChangeRestartAndSnapshot")
	replayTest       = nameSimulationTest("TestRestart_ReplaysExactlyTheEntriesAfterTheFlushedIndex")
)

// shiftFlushedIndex stores tables with an index that differs from that of their data.
func shiftFlushedIndex(statement string) []replacement {
	const flushCall = "group.Go(func() error { return s.checkReadError(s.engine.Flush(ctx, batch)) })"
	return []replacement{{"internal/node/flush.go", flushCall, `batch = slices.Clone(batch)
		for index := range batch {
			batch[index].State = batch[index].State.CloneVT()
			batch[index].State.Index` + statement + "\n}\n" + flushCall}}
}

var mutations = []mutation{
	{
		name: "acknowledge_before_sync",
		replacements: []replacement{
			// Only WaitDurable, which flushes use, still waits.
			{"internal/logstore/queue.go", "{ return s.queue.durableTicket.Load() }", "{ return ^uint64(0) }"},
			{"internal/logstore/queue.go", "s.GetDurableTicket() >= ticket", "s.queue.durableTicket.Load() >= ticket"},
		},
		tests: []testName{
			nameSimulationTest("TestAcknowledgedWrite_SurvivesPowerLossOnAllNodes"),
			nameSimulationTest("TestAcknowledgedWrite_SurvivesPowerLossOnItsOnlyReachableReplica"), randomFaultsTest, chaosTest,
		},
	},
	{
		name:         "applied_index_ahead_of_data",
		replacements: shiftFlushedIndex("++"),
		tests:        []testName{replayTest, killTest, chaosTest},
	},
	{
		name:         "applied_index_behind_data",
		replacements: shiftFlushedIndex("--"),
		tests:        []testName{replayTest, chaosTest},
	},
	{
		name:         "truncate_past_flushed_index",
		replacements: []replacement{{"internal/logstore/store.go", "max(state.flushedIndex, index)", "max(state.flushedIndex, index+1<<20)"}},
		tests: []testName{
			{"internal/logstore", "TestStore_MatchesModelAcrossCrashes"},
			nameSimulationTest("TestHeldFlush_BoundsTheLogAndDelaysNoOtherShard"), randomFaultsTest, chaosTest,
		},
	},
	{
		name:         "no_session_deduplication",
		replacements: []replacement{{"internal/kv/evaluator.go", "e.checkSession(identity); response != nil", "e.checkSession(identity); false"}},
		tests:        []testName{retryTest, randomFaultsTest, killTest, chaosTest},
	},
	{
		name:         "no_idempotency_deduplication",
		replacements: []replacement{{"internal/kv/evaluator.go", "stored.Version != 0 &&", "false &&"}},
		tests:        []testName{retryTest, randomFaultsTest, killTest, chaosTest},
	},
	{
		name:         "read_without_confirmation",
		replacements: []replacement{{"internal/replica/read.go", "voter.confirmedRound >= round", "true"}},
		tests: []testName{
			nameSimulationTest("TestTwoOfFiveReplicas_AnswerNoWriteAndNoLinearizableRead"),
			nameProcessTest("TestTwoOfFiveReplicas_AnswerNeitherWritesNorLinearizableReads/partition"), randomFaultsTest, chaosTest,
		},
	},
	{
		// An empty node recreates its initial store, with its old replica IDs,
		// as a node does that bootstraps from its configuration.
		name: "vote_from_empty_disk",
		replacements: []replacement{
			{"internal/node/join.go", `n.config.Logger.Info("joining the cluster"`, `bootstraps.LoadOrStore(n.config.PeerListenAddress, func(n *Node) error {
				return n.createStore(context.Background(), identity, request)
			})
			n.config.Logger.Info("joining the cluster"`},
			{"internal/node/node.go", "// phase is the immutable", "var bootstraps sync.Map\n\n// phase is the immutable"},
			{"internal/node/node.go", "n.topology.Store(nil)", `if bootstrap, found := bootstraps.Load(n.config.PeerListenAddress); found {
				return bootstrap.(func(*Node) error)(n)
			}
			n.topology.Store(nil)`},
			acceptEveryPosition,
		},
		tests: []testName{nameSimulationTest("TestLostDisk_GivesNoVoteToReplicasThatLackAWrite/empty")},
	},
	{
		name:         "vote_from_old_disk",
		replacements: []replacement{acceptEveryPosition},
		tests:        []testName{nameSimulationTest("TestLostDisk_GivesNoVoteToReplicasThatLackAWrite/old"), randomFaultsTest, chaosTest},
	},
	{
		name:         "request_votes_before_sync",
		replacements: []replacement{{"internal/replica/ready.go", "case raftpb.MsgVote:", "case raftpb.MsgHup:"}},
		tests:        []testName{{"internal/replica", "TestElection_LosesNoWriteWhenCandidateLosesItsUnsyncedTerm"}, randomFaultsTest},
	},
	{
		name:         "append_without_log_matching",
		replacements: []replacement{{"internal/replica/steady.go", " || m.LogTerm != r.log.getTerm(m.Index)", ""}},
		tests:        []testName{{"internal/replica", "TestFollower_RejectsAppendAfterAnEntryOfAnotherTerm"}},
	},
	{
		name:         "read_before_catch_up",
		replacements: []replacement{{"internal/replica/replica.go", "r.active && r.caughtUp && r.isVoter()", "r.active && r.isVoter()"}},
		tests: []testName{
			nameSimulationTest("TestRestartedReplica_ServesNoReadBeforeItHasCaughtUp"),
			nameProcessTest("TestRestartedReplica_ServesNoReadBeforeCatchingUp"), chaosTest,
		},
	},
}

var acceptEveryPosition = replacement{"internal/transport/connection.go", "!t.config.Log.ContainsPosition(remote.seen.position)", "false"}
