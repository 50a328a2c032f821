package main

// replacement replaces every occurrence of original in a source file.
type replacement struct{ path, original, mutated string }

// testName identifies a test or subtest.
type testName struct{ directory, name string }

// mutation is a deliberate bug, with the tests that are expected to detect it, the quickest first.
type mutation struct {
	name         string
	replacements []replacement
	tests        []testName
}

func nameSimulationTest(name string) testName { return testName{"internal/testkit/sim", name} }
func nameProcessTest(name string) testName    { return testName{"test/process", name} }

var (
	randomFaultsTest = nameSimulationTest("TestSimulation_KeepsPromisesUnderRandomFaults")
	chaosTest        = testName{"internal/chaos", "TestRun_KeepsEveryPromiseUnderEveryKindOfFault"}
	killTest         = nameProcessTest("TestKill_OfTwoNodesAndThenAllKeepsSumsAndFirstResults")
	retryTest        = nameSimulationTest("TestRetry_ReturnsTheFirstResultAfterLeaderChangeRestartAndSnapshot")
	believedStepTest = nameSimulationTest("TestClockStep_ThatIsBelievedRepeatsNoPaymentAndBlocksNoSession")
	pauseFenceTest   = nameSimulationTest("TestPausedWorker_ServesNoReadUntilEveryNodeWasAskedForItsTopology")
	replayTest       = nameSimulationTest("TestRestart_ReplaysExactlyTheEntriesAfterTheFlushedIndex")
)

// shiftFlushedIndex stores tables with an index that differs from that of their data.
func shiftFlushedIndex(statement string) []replacement {
	return []replacement{{"internal/node/flush_job.go", "s.engine.StageFlush(s.ctx, flush.request)", `s.engine.StageFlush(s.ctx, func() engine.FlushRequest {
		request := flush.request
		request.State = request.State.CloneVT()
		request.State.Index` + statement + "\nreturn request\n}())"}}
}

var mutations = append([]mutation{
	{
		name:         "tentative_time_dates_call",
		replacements: []replacement{{"internal/router/session.go", "if !isConfirmed &&", "if !isConfirmed && false &&"}},
		tests:        []testName{{"internal/server", "TestNodeWithoutClusterTime_DatesNoCallByItsWallClock"}},
	},
	{
		name:         "wall_clock_dates_call",
		replacements: []replacement{{"internal/server/retry_deadline.go", "if !s.config.Node.HasClusterTime()", "if false"}},
		tests:        []testName{{"internal/server", "TestNodeWithoutClusterTime_DatesNoCallByItsWallClock"}},
	},
	{
		name: "acknowledge_before_sync",
		replacements: []replacement{
			// Only WaitDurable, which flushes use, still waits.
			{"internal/storage/logstore/queue.go", "{ return s.queue.durableTicket.Load() }", "{ return ^uint64(0) }"},
			{"internal/storage/logstore/queue.go", "s.GetDurableTicket() >= ticket", "s.queue.durableTicket.Load() >= ticket"},
		},
		tests: []testName{
			nameSimulationTest("TestAcknowledgedWrite_SurvivesPowerLossOnItsOnlyReachableReplica"),
			nameSimulationTest("TestAcknowledgedWrite_SurvivesPowerLossOnAllNodes"), randomFaultsTest, chaosTest,
		},
	},
	{
		name:         "flush_leaves_cached_records",
		replacements: []replacement{{"internal/node/flush_job.go", "err == nil && index < len(flushes)", "false"}},
		tests:        []testName{randomFaultsTest, chaosTest},
	},
	{
		name:         "snapshot_leaves_cached_records",
		replacements: []replacement{{"internal/storage/recordcache/cache.go", "Owner(lastOwner.Add(1))", "Owner(lastOwner.Load())"}},
		tests:        []testName{nameSimulationTest("TestSnapshot_ReplacesCachedRecords")},
	},
	{
		name:         "flush_during_repair",
		replacements: []replacement{{"internal/node/repair_host.go", "hosted.flush.isHeld = true", "hosted.flush.isHeld = false"}},
		tests:        []testName{nameSimulationTest("TestRepair_KeepsTheWritesDuringItsTransferThroughAPowerLoss")},
	},
	{
		name:         "repair_resets_log",
		replacements: []replacement{{"internal/node/repair_host.go", "w.store.log.GetShards()[shard])", "w.resetLog(shard, state, w.store.log.GetShards()[shard].HardState))\nentries = nil"}},
		tests:        []testName{nameSimulationTest("TestUnreadableState_OfFourReplicasIsRepairedWithoutALeader")},
	},
	{
		name:         "lost_key_is_absent",
		replacements: []replacement{{"internal/storage/engine/read.go", "lost != nil && lost.containsKey(key) &&", "lost != nil && false &&"}},
		tests:        []testName{{"internal/storage/engine", "TestSalvage_KeepsFlushesGoingAndRefusesOnlyTheLostKeys"}},
	},
	{
		name:         "log_tail_without_effects",
		replacements: []replacement{{"internal/node/transfer/logtail.go", "request.State, request.Table = replayer.Export()", "request.State, _ = replayer.Export()"}},
		tests:        []testName{nameSimulationTest("TestSnapshot_ThatOutlastsTheRetentionCatchesUpUnderLoad")},
	},
	{
		name:         "log_tail_from_replaced_log",
		replacements: []replacement{{"internal/consensus/storage.go", "firstIndex <= g.log.truncatedIndex", "firstIndex == 0"}},
		tests:        []testName{nameSimulationTest("TestLogTail_HasNoUncommittedEntryOfASourceThatInstallsASnapshot")},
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
		replacements: []replacement{{"internal/storage/logstore/store.go", "max(state.flushedIndex, index)", "max(state.flushedIndex, index+1<<20)"}},
		tests: []testName{
			{"internal/storage/logstore", "TestStore_MatchesModelAcrossCrashes"},
			nameSimulationTest("TestHeldFlush_BoundsTheLogAndDelaysNoOtherShard"), randomFaultsTest, chaosTest,
		},
	},
	{
		name:         "no_session_deduplication",
		replacements: []replacement{{"internal/kv/evaluator.go", "scratch); response != nil || !isResolved", "scratch); !isResolved"}},
		tests:        []testName{retryTest, randomFaultsTest, killTest, chaosTest},
	},
	{
		name:         "import_progress_ignored",
		replacements: []replacement{{"internal/kv/import_progress.go", "isNew = !p.bitmap.hasIndex(position.Index)", "isNew = true"}},
		tests:        []testName{{"internal/kv", "TestImportPosition_IsWrittenOnceInAnyOrderAndAfterAnyTime"}},
	},
	{
		name:         "import_repeat_hides_failed_condition",
		replacements: []replacement{{"internal/kv/import_progress.go", "progress.failed.addIndex(position.Index)", ""}},
		tests:        []testName{{"internal/kv", "TestImportPosition_RepeatsTheOutcomeOfItsCondition"}},
	},
	{
		name:         "session_records_ignored",
		replacements: []replacement{{"internal/kv/session_record.go", "!isMarker && e.overflowExpiry <= e.time.Deadline", "!isMarker"}},
		tests:        []testName{{"internal/kv", "TestSession_ExecutesOnceWhenTableIsFull"}},
	},
	{
		name:         "io_error_is_corruption",
		replacements: []replacement{{"internal/storage/engine/errors.go", "return found && errno != syscall.ENOENT", "return found && errno == 0"}},
		tests:        []testName{{"internal/storage/engine", "TestEngine_ReportsNoCorruptionAndNoWrongDataWhenAnyReadFailsOnce"}},
	},
	{
		name:         "no_idempotency_deduplication",
		replacements: []replacement{{"internal/kv/idempotency.go", "stored.Version != 0 &&", "false &&"}},
		tests:        []testName{retryTest, randomFaultsTest, killTest, chaosTest},
	},
	{
		name:         "no_lookup_of_alternate_idempotency_key",
		replacements: []replacement{{"internal/kv/idempotency.go", "task.lookups[index].name.isIdempotencyKey()", "task.lookups[index].name == lookupResult"}},
		tests:        []testName{{"test/api", "TestHTTP/QuotedIdempotencyKeys"}},
	},
	{
		name:         "accept_endpoints_of_two_clusters",
		replacements: []replacement{{"internal/discovery/discovery.go", "answer.ClusterId != routing.ClusterId", "false"}},
		tests:        []testName{{"internal/discovery", "TestFindCluster_RefusesSlowEndpointOfAnotherCluster"}},
	},
	{
		name:         "refused_replay_is_not_applied",
		replacements: []replacement{{"internal/server/http_identity.go", "if request.IsTransient(response) {", "if false {"}},
		tests:        []testName{{"internal/server", "TestHTTP_ReportsTransientRefusalOfIdempotentWriteAsUnknown"}},
	},
	{
		name:         "stale_read_without_age_bound",
		replacements: []replacement{{"internal/shard/freshness.go", ") < maxStaleAge\n", ") < 1000*maxStaleAge\n"}},
		tests:        []testName{nameSimulationTest("TestStaleRead_MissesNoWriteOlderThanTheBound")},
	},
	{
		name:         "refresh_before_read_index_is_applied",
		replacements: []replacement{{"internal/shard/freshness.go", " && f.pending.index <= s.GetAppliedIndex()", ""}},
		tests:        []testName{{"internal/shard", "TestStaleRead_IsRefusedByEveryKindOfOldReplica"}},
	},
	{
		name:         "stale_age_counted_from_response",
		replacements: []replacement{{"internal/shard/freshness.go", "pending.index = index", "pending.index, pending.startTime = index, time.Now()"}},
		tests:        []testName{{"internal/shard", "TestStaleRead_IsRefusedAfterPauseDespiteBufferedResponses"}},
	},
	{
		name:         "scan_with_earlier_confirmation",
		replacements: []replacement{{"internal/shard/task.go", "task.readSequence <= s.leader.confirmedRound", "s.leader.confirmedRound > 0"}},
		tests:        []testName{{"internal/shard", "TestScan_IsConfirmedByARoundThatBeganAfterItsView"}},
	},
	{
		name:         "read_without_confirmation",
		replacements: []replacement{{"internal/consensus/read.go", "voter.confirmedRound >= round", "true"}},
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
			acceptEveryPosition, assumeCurrentDisk,
		},
		tests: []testName{nameSimulationTest("TestLostDisk_GivesNoVoteToReplicasThatLackAWrite/empty")},
	},
	{
		name:         "vote_from_old_disk",
		replacements: []replacement{acceptEveryPosition, assumeCurrentDisk},
		tests:        []testName{nameSimulationTest("TestLostDisk_GivesNoVoteToReplicasThatLackAWrite/old"), randomFaultsTest, chaosTest},
	},
	{
		name:         "lower_quorum_during_repair",
		replacements: []replacement{{"proto/onelog/node/v1/membership.go", "(voterCount-1)/2 >= min(voterCount, replicaCount)/2", "voterCount > 0"}},
		tests: []testName{
			nameSimulationTest("TestRepair_OfTwoNodesKeepsAQuorumOfThree"),
			{"internal/cluster", "TestController_KeepsAQuorumOfThreeWhileTwoWipedNodesAreRebuilt"},
		},
	},
	{
		name:         "removal_before_topology",
		replacements: []replacement{{"internal/cluster/planner/shard.go", "leader.topologyVersion < p.plan.Topology.Version", "false"}},
		tests:        []testName{nameSimulationTest("TestDrain_ThatShrinksTheMetadataGroupLeavesNoPlaceholder")},
	},
	{
		name:         "large_append_in_one_frame",
		replacements: []replacement{{"internal/storage/logstore/batch.go", "r.entryCount == 1", "r.entryCount >= 1"}},
		tests:        []testName{{"internal/storage/logstore", "TestAppend_OfSeveralSegmentsStaysWithinRetentionAndLeavesAPrefixAfterACrash"}},
	},
	{
		name:         "resign_silently",
		replacements: []replacement{{"internal/consensus/membership.go", "\t\tg.resignLeadership()", "\t\tg.stepDown()"}},
		tests:        []testName{nameSimulationTest("TestRemoval_ThatTheRemovedReplicaCommitsIsFollowedByAnElection")},
	},
	{
		name:         "vote_without_evidence",
		replacements: []replacement{assumeCurrentDisk},
		tests:        []testName{nameSimulationTest("TestOldDisk_GivesNoVoteWhileNoWitnessRuns/reboot"), nameProcessTest("TestRolledBackDisk_LosesNoWrite")},
	},
	{
		name:         "marker_behind_log",
		replacements: []replacement{{"internal/storage/marker/marker.go", "{ m.offset.Store(offset) }", "{}"}},
		tests:        []testName{nameSimulationTest("TestOldDisk_GivesNoVoteWhileNoWitnessRuns/restart")},
	},
	{
		name:         "comparison_without_witness",
		replacements: []replacement{{"internal/transport/connection.go", "c.peer.transport.persistSightings()", ""}},
		tests:        []testName{nameSimulationTest("TestOldDisk_GivesNoVoteWithTheMarkerOfAnEarlierMachine")},
	},
	{
		name:         "copy_returns_addresses",
		replacements: []replacement{{"internal/rpc/process.go", "registered.ID == process.ID", "registered.ID != \"\""}},
		tests:        []testName{nameSimulationTest("TestClone_OfTwoMachinesHasNoEffectOnTheOriginalCluster")},
	},
	{
		name:         "copy_accepted_as_caller",
		replacements: []replacement{{"internal/daemon/daemon.go", " CheckCaller: local.CheckCaller,", ""}},
		tests:        []testName{nameSimulationTest("TestClone_OfTwoMachinesHasNoEffectOnTheOriginalCluster")},
	},
	{
		name:         "vote_below_floor",
		replacements: []replacement{{"internal/consensus/activation.go", "candidate.compare(g.activation.floor) >= 0", "true"}},
		tests:        []testName{{"internal/consensus", "TestComparison_GivesNoVoteToALogWithoutAnAcknowledgedWrite"}},
	},
	{
		name:         "comparison_without_vote",
		replacements: []replacement{{"internal/consensus/comparison.go", "g.storeInactiveVote(term, g.id)", "g.storeInactiveVote(term, 0)"}},
		tests:        []testName{{"internal/consensus", "TestComparison_RepeatsNoVoteInATerm"}},
	},
	{
		name:         "comparison_without_fence",
		replacements: []replacement{{"internal/consensus/comparison.go", "hasAll || highest.isLeader", "hasAll || true"}},
		tests:        []testName{{"internal/consensus", "TestComparison_KeepsASilentLeaderFromCommittingWithALostAcknowledgement"}},
	},
	{
		name:         "votes_outlive_connection",
		replacements: []replacement{{"internal/consensus/election.go", "peer != nil && g.role == raft.StateCandidate", "false"}},
		tests:        []testName{{"internal/consensus", "TestCandidate_DiscardsItsVotesWhenAConnectionChanges"}},
	},
	{
		name:         "divergence_ignored",
		replacements: []replacement{{"internal/consensus/message.go", "g.detectDivergence(m)", "false"}},
		tests:        []testName{{"internal/consensus", "TestDivergence_StopsEveryReplica/found_by_the_follower"}},
	},
	{
		name:         "copy_accepted_as_peer",
		replacements: []replacement{{"internal/transport/probe.go", `address == "" ||`, "true ||"}},
		tests:        []testName{nameSimulationTest("TestCopiedDisks_HaveNoEffectOnTheOriginalCluster/cloned_configuration")},
	},
	{
		name:         "copy_forwards_requests",
		replacements: []replacement{{"internal/daemon/daemon.go", "n.LoadRoutingTopology()", "n.Node.LoadTopology()"}},
		tests:        []testName{nameSimulationTest("TestCopiedDisks_HaveNoEffectOnTheOriginalCluster/other_addresses")},
	},
	{
		name:         "recover_beside_a_later_recovery",
		replacements: []replacement{{"internal/node/recovery_condition.go", "g.checkRecoveryID(condition.RecoveryId); err != nil", "g.checkRecoveryID(condition.RecoveryId); false"}},
		tests:        []testName{{"internal/testkit/sim", "TestRecover_ThatAnotherOneHasBegunAfterInstallsNothing"}},
	},
	{
		name:         "write_with_a_small_quorum",
		replacements: []replacement{{"internal/shard/start.go", "s.LacksWriteQuorum() && task.IsWrite()", "false"}},
		tests:        []testName{{"internal/testkit/sim", "TestRecover_NeedsThreeVotersAndTakesNoWriteUntilTheQuorumIsThree"}},
	},
	{
		name:         "repair_waits_for_the_commit_index",
		replacements: []replacement{{"internal/node/repair/attempt.go", "position.CommittedTerm = a.committedTerm", "position.CommittedTerm = 0"}},
		tests:        []testName{nameSimulationTest("TestUnreadableState_IsRepairedFromASourceThatLacksTheCommitIndex")},
	},
	{
		name:         "repair_source_ignores_the_term",
		replacements: []replacement{{"internal/shard/tail.go", "GetTerm() == term", "GetTerm() != 0"}},
		tests:        []testName{{"internal/shard", "TestExportCommittedTail_EqualsTheStateAfterTheCommit"}},
	},
	{
		name:         "repair_source_exports_uncommitted_entries",
		replacements: []replacement{{"internal/shard/tail.go", "s.GetUnappliedEntries()[:index-s.GetAppliedIndex()]", "s.GetUnappliedEntries()"}},
		tests:        []testName{{"internal/shard", "TestExportCommittedTail_EqualsTheStateAfterTheCommit"}},
	},
	{
		name:         "revoked_replica_activates",
		replacements: []replacement{{"internal/node/replicas.go", "hosted.suspended || w.isRevoked(hosted)", "hosted.suspended"}},
		tests:        []testName{nameSimulationTest("TestFormerStores_StopServingWhenTheyLearnOfTheirRemoval"), nameSimulationTest("TestFormerStores_GiveNoAnswerFromOldCopiesWithoutRecordedPositions")},
	},
	{
		name:         "revoked_replica_stays_active",
		replacements: []replacement{{"internal/node/replicas.go", "hosted.IsActive() && w.isRevoked(hosted)", "false"}},
		tests:        []testName{nameSimulationTest("TestFormerStores_StopServingWhenTheyLearnOfTheirRemoval")},
	},
	{
		name:         "promotion_before_revocation",
		replacements: []replacement{{"internal/cluster/planner/shard.go", " && !p.awaitsRevocation(id)", ""}},
		tests:        []testName{{"internal/cluster/planner", "TestPlanner_PromotesNoLearnerBeforeTheRevocation"}},
	},
	{
		name:         "no_fence_after_pause",
		replacements: []replacement{{"internal/node/topology_query.go", "if hosted.IsActive() {", "if false {"}},
		tests:        []testName{pauseFenceTest},
	},
	{
		name:         "no_topology_query_after_pause",
		replacements: []replacement{{"internal/node/topology_query.go", "w.store.queryAllTopologies()", ""}},
		tests:        []testName{pauseFenceTest},
	},
	{
		name:         "plan_cached_across_recovery",
		replacements: []replacement{{"internal/cluster/metadata.go", " && bytes.Equal(record.Value, cached.value)", ""}},
		tests:        []testName{{"internal/cluster", "TestLoadPlan_ReplacesACachedPlanWithTheSameRecordVersion"}},
	},
	{
		name:         "prepared_join_is_evidence",
		replacements: []replacement{{"internal/node/recovery.go", "!n.phase.Load().isStoreIDFromDisk", "true"}},
		tests:        []testName{{"internal/testkit/sim", "TestInit_GivesANodeThatRestartedBeforeItsJoinNoVoteWithoutAComparison"}},
	},
	{
		name:         "slow_node_keeps_leading",
		replacements: []replacement{{"internal/node/health/monitor.go", " || m.sampler.slowReason.Load() != nil", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestSlowNode_YieldsItsLeadershipsOnceAndRegainsThem"}},
	},
	{
		name:         "slow_majority",
		replacements: []replacement{{"internal/node/health/slowness.go", "2*slowCount <= len(peers)", "slowCount > 0"}},
		tests:        []testName{{"internal/node/health", "TestSlowness_AffectsOnlyAMinority"}},
	},
	{
		name:         "format_version_before_reservation",
		replacements: []replacement{{"internal/cluster/planner/format.go", " && node.status.TopologyVersion == topology.Version", ""}},
		tests:        []testName{{"internal/cluster/planner", "TestPlanner_RaisesFormatVersionOnlyAfterEveryNodeHasStoredReservation"}},
	},
	{
		name:         "request_votes_before_sync",
		replacements: []replacement{{"internal/consensus/ready.go", "case raftpb.MsgVote:", "case raftpb.MsgHup:"}},
		tests:        []testName{{"internal/consensus", "TestElection_LosesNoWriteWhenCandidateLosesItsUnsyncedTerm"}, randomFaultsTest},
	},
	{
		name: "grant_vote_before_sync",
		replacements: []replacement{{"internal/consensus/ready.go", "_ = g.library.Step(response)", `_ = g.library.Step(response)
			} else if response.GetType() == raftpb.MsgVoteResp && response.GetTo() != g.id {
				g.sendToReplica(convertOutput(response))`}},
		tests: []testName{nameConsensusTest("TestElection_HasOneLeaderPerTermWhenVoterLosesPower/unsynced")},
	},
	{
		name:         "vote_lost_at_start",
		replacements: []replacement{{"internal/consensus/group.go", "g.term = g.hardState.Term", "g.term, g.hardState.Vote = g.hardState.Term, 0"}},
		tests:        []testName{nameConsensusTest("TestElection_HasOneLeaderPerTermWhenVoterLosesPower/synced")},
	},
	{
		name:         "vote_not_logged_in_known_term",
		replacements: []replacement{{"internal/storage/logstore/writer.go", " && tail.vote == r.state.Vote", ""}},
		tests:        []testName{{"internal/storage/logstore", "TestOpen_RecoversAVoteInAnUnchangedTerm"}},
	},
	{
		name:         "append_without_log_matching",
		replacements: []replacement{{"internal/consensus/storage.go", " && term == c.terms[len(c.terms)-1].Term", ""}},
		tests:        []testName{{"internal/consensus", "TestFollower_RejectsAppendAfterAnEntryOfAnotherTerm"}},
	},
	{
		name:         "read_before_catch_up",
		replacements: []replacement{{"internal/consensus/group.go", "g.active && g.caughtUp && g.isVoter()", "g.active && g.isVoter()"}},
		// No client sees this bug alone: a stale read also needs a refresh, and a follower read a read index.
		tests: []testName{nameConsensusTest("TestRestartedReplica_IsNotServingBeforeItHasAppliedAReadIndex")},
	},
	{
		name:         "restart_from_wall_clocks",
		replacements: []replacement{{"internal/clock/cluster.go", "case len(samples.PeerSteady) > 0:", "case false:"}, ignoreReportedTimes},
		tests:        []testName{nameSimulationTest("TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning/14m0s")},
	},
	{
		name:         "retention_follows_clock_steps",
		replacements: []replacement{{"internal/kv/time.go", "rewinds || lag > time.RetentionLag", "rewinds"}},
		tests:        []testName{believedStepTest},
	},
	{
		name:         "retry_outlasts_retention",
		replacements: []replacement{{"internal/kv/time.go", "message.RetryDeadlineMs == 0", "true"}},
		tests:        []testName{nameSimulationTest("TestRetry_AfterTheRetentionAppliesNoWriteAgain")},
	},
	{
		name:         "evaluate_without_result_memory",
		replacements: []replacement{{"internal/kv/fetch.go", " && task.reserveResults(task.estimateResults(scratch.records), 0)", ""}},
		tests:        []testName{{"internal/kv", "TestTask_HasNoEffectWithoutMemoryForItsResults"}},
	},
	{
		name:         "skip_records_after_expired_values",
		replacements: []replacement{{"internal/kv/fetch.go", " && !mayExpire(record, time, now)", ""}},
		tests:        []testName{{"internal/kv", "TestLargeTransaction_ReadsPastValuesThatExpireOrAreReplaced"}},
	},
	{
		name:         "wait_for_memory_forgets_unknown_outcome",
		replacements: []replacement{{"internal/server/exchange.go", "router.KeepUnknown(response)", "_ = router.KeepUnknown"}},
		tests:        []testName{{"internal/server", "TestForwarding_KeepsUnknownAcrossAWaitForMemory"}},
	},
	{
		name:         "rewind_revives_records",
		replacements: []replacement{{"internal/shardtime/shardtime.go", "record.Version <= rewind.LastVersion", "false"}},
		tests:        []testName{{"internal/kv", "TestRewind_RefusesDroppedSessionsAndAcceptsThoseOfTheNewEpoch"}, believedStepTest},
	},
	{
		name:         "session_renewed_after_unknown_outcome",
		replacements: []replacement{{"internal/router/session.go", " || c.isUnknown && !c.isUndated()", ""}},
		tests:        []testName{{"internal/router", "TestSession_IsRenewedOnlyIfNoAttemptMayHaveTakenEffect"}},
	},
	{
		name:         "blocked_worker_keeps_sending_heartbeats",
		replacements: []replacement{{"internal/transport/transport.go", "t.checkLoops()", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestBlockedWorker_LosesItsLeaderships"}},
	},
	{
		name:         "failed_async_write_counts_as_durable",
		replacements: []replacement{{"internal/storage/logstore/async.go", "case err != nil:", "case false:"}},
		tests:        []testName{{"internal/storage/logstore", "TestSubmitAsync_RepeatsOnlyAWriteThatABlockingOneWouldContinue"}},
	},
	{
		name:         "log_closes_during_async_write",
		replacements: []replacement{{"internal/storage/logstore/queue.go", "isEnding && !q.isWriting", "isEnding"}},
		tests:        []testName{{"internal/storage/logstore", "TestClose_WaitsForTheWriteOfALoopAndWritesTheRest"}},
	},
	{
		name:         "appends_ignore_log_room",
		replacements: []replacement{{"internal/storage/logstore/room.go", "room = headroom -", "room = s.options.ReplayBudget -"}},
		tests:        []testName{{"internal/storage/logstore", "TestGetRoom_EndsWithinReplayBudgetAndReturnsWithAFlush"}, nameSimulationTest("TestLog_StaysWithinBudgetsUnderCombinedFaults")},
	},
	{
		name:         "final_frame_precedes_responses",
		replacements: []replacement{{"internal/server/queue.go", "q.hasEndedRequests && q.pendingCount == 0", "q.hasEndedRequests"}},
		tests:        []testName{{"internal/server", "TestFramed_AnswersEarlierRequestsBeforeItReportsABadFrame"}},
	},
	{
		name:         "different_write_joins_pending_one",
		replacements: []replacement{{"internal/shard/join.go", "!isSameWrite(original.Request, task.Request)", "false"}},
		tests:        []testName{{"internal/shard", "TestSubmitTask_GivesRetriesTheResponseOfTheirPendingOriginal"}},
	},
	{
		name:         "table_read_survives_a_flush",
		replacements: []replacement{{"internal/kv/state.go", "s.generation++", ""}},
		tests:        []testName{nameSimulationTest("TestIncrement_IgnoresATableReadThatAFlushHasOvertaken")},
	},
}, replicationMutations...)

var assumeCurrentDisk = replacement{"internal/node/replicas.go", "s.config.Marker.IsCurrent(shardID)", "true"}

var acceptEveryPosition = replacement{"internal/transport/connection.go", "!t.config.Log.ContainsPosition(remote.seen.position)", "false"}
