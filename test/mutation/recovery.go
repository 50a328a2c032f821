package main

func init() { mutations = append(mutations, recoveryMutations...) }

// recoveryMutations each let recover discard newer data, or leave a lost node in use.
var recoveryMutations = []mutation{
	{
		name:         "recover_ignores_fenced_stores",
		replacements: []replacement{{"internal/backup/fenced.go", "!status.IsFenced && (", "("}},
		tests:        []testName{nameSimulationTest("TestRecover_KeepsTheWritesOfFencedStoresAfterAnInterruption/with_a_new_store")},
	},
	{
		name:         "unused_copy_outranks_its_source",
		replacements: []replacement{{"internal/cluster/planner/history.go", "replica.Membership != nil && replica.IsUnmodifiedCopy {", "false {"}},
		tests:        []testName{nameSimulationTest("TestRecover_KeepsTheWritesOfFencedStoresAfterAnInterruption/during_the_installations")},
	},
	{
		name:         "fenced_store_with_unique_writes_erased",
		replacements: []replacement{{"internal/cluster/planner/damage.go", "!node.omitsReplicas && !p.mayHaveUniqueWrites(node)", "true"}},
		tests:        []testName{nameSimulationTest("TestRecover_KeepsFencedStoresWithTheOnlyCopyOfAWrite/after_the_recovery")},
	},
	{
		name:         "applied_write_is_not_reported",
		replacements: []replacement{{"internal/shard/shard.go", "s.state.GetEffectCount() != effectCount {", "s.state.GetEffectCount() < effectCount {"}},
		tests:        []testName{{"internal/shard", "TestGetStatus_ReportsTheLastWriteBeforeAndAfterItIsApplied"}},
	},
	{
		name:         "log_erased_before_the_discard_marker",
		replacements: []replacement{{"internal/node/join.go", "err := n.directory.writeDiscardMarker(storeIDs...)", "err := consensus.ErrRefused"}},
		tests:        []testName{nameSimulationTest("TestRecover_RebuildsAFencedStoreAfterAnInterruptedErasure")},
	},
	{
		name:         "checksum_of_replaced_replica_returned",
		replacements: []replacement{{"internal/node/checksum.go", "result.position != position", "result.position.index != position.index"}},
		tests:        []testName{nameSimulationTest("TestRecover_LeavesNoChecksumOfTheReplacedReplica")},
	},
	{
		name:         "fenced_stores_need_a_survivor",
		replacements: []replacement{{"internal/backup/recover.go", "survey.adoptEmptyNodes(options.LostNodeIDs)", ""}},
		tests:        []testName{nameSimulationTest("TestRecover_CopiesFencedStoresToEmptyNodesIfNoOtherStoreRemains/uninterrupted")},
	},
	{
		name:         "simultaneous_recoveries_share_a_history",
		replacements: []replacement{{"internal/backup/version.go", " + slot*planner.RecoveryGap", ""}},
		tests:        []testName{{"internal/backup", "TestRaiseVersion_SeparatesSimultaneousRecoveriesOnDifferentNodes"}},
	},
	{
		name:         "fenced_source_overwrites_running_history",
		replacements: []replacement{{"internal/backup/history.go", " && !kept.isFenced", ""}},
		tests:        []testName{{"internal/backup", "TestPlanFromSurvey_KeepsTheWritesOfEachHistory"}},
	},
	{
		name:         "running_history_with_writes_erased",
		replacements: []replacement{{"internal/cluster/planner/action.go", " || shard.hasTwoHistories()", ""}},
		tests:        []testName{namePlannerTest("TestPlanner_ErasesNoReplicaWithWritesAfterTheFork")},
	},
	{
		name:         "recovered_counter_omits_the_time",
		replacements: []replacement{{"internal/backup/version.go", "uint64(max(now.UnixMicro(), 0))", "0"}},
		tests:        []testName{{"internal/backup", "TestComputeRecoveredCounter_ExceedsTheVersionsAfterAnEarlierRecovery"}},
	},
	{
		name:         "replica_of_running_lost_store_erased",
		replacements: []replacement{{"internal/cluster/planner/planner.go", " && !n.hasMissedRecovery", ""}},
		tests:        []testName{namePlannerTest("TestPlanner_SendsOnlyTheTopologyToANodeThatHasMissedARecovery")},
	},
	{
		name:         "store_of_superseded_recovery_runs",
		replacements: []replacement{{"internal/node/join.go", "if followsOtherRecovery(previous, topology) &&", "if false &&"}},
		tests:        []testName{nameSimulationTest("TestRecover_FencesAnUnnamedNodeOfAnEarlierRecovery")},
	},
	{
		name:         "restores_of_future_backup_share_versions",
		replacements: []replacement{{"internal/backup/manifest.go", " + uint64(ageMicros)%VersionGap", ""}},
		tests:        []testName{{"internal/backup", "TestComputeVersionGap_SeparatesTwoRestoresOfABackupOfAnyAge"}},
	},
	{
		name:         "damaged_manifest_opens_without_its_copy",
		replacements: []replacement{{"internal/storage/engine/manifest.go", " && validSize == len(data)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestOpen_ReplacesAnUnreadableCopyOnlyOfAnIntactManifest"}},
	},
	{
		name:         "unreadable_lost_store_erased",
		replacements: []replacement{{"internal/cluster/planner/history.go", " || isUnreadableLostStore(topology, descriptor, status)", ""}},
		tests:        []testName{nameSimulationTest("TestRecover_KeepsLostStoresThatReturnUnreadable/control")},
	},
	{
		name:         "lost_store_without_identity_adopted",
		replacements: []replacement{{"internal/cluster/planner/store.go", "isUnreadableLostStore(p.plan.Topology, next, node.status)", "false"}},
		tests:        []testName{nameSimulationTest("TestRecover_KeepsLostStoresThatReturnUnreadable/identity")},
	},
	{
		name:         "last_intact_replica_erased",
		replacements: []replacement{{"internal/cluster/planner/history.go", "report.HasOnlyDamagedVoters()", "false"}},
		tests:        []testName{namePlannerTest("TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease")},
	},
	{
		name:         "lost_node_of_earlier_release_rebuilt",
		replacements: []replacement{{"internal/cluster/planner/history.go", "status.OmitsLastWrites()", "false"}},
		tests:        []testName{namePlannerTest("TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease")},
	},
	{
		name:         "replaced_voters_keep_a_majority",
		replacements: []replacement{{"internal/backup/history.go", "[:len(nodeIDs)/2+1]", ""}},
		tests:        []testName{{"internal/backup", "TestPlanFromSurvey_KeepsTheWritesOfEachHistory"}},
	},
	{
		name:         "running_store_asks_no_node",
		replacements: []replacement{{"internal/node/store.go", "s.startJob(s.pollTopologies)", ""}},
		tests:        []testName{nameSimulationTest("TestRecover_FencesRunningNodesThroughASingleLink")},
	},
	{
		name:         "lost_node_in_routing",
		replacements: []replacement{{"internal/server/view.go", "slices.Contains(topology.LostStoreIds, descriptor.StoreId)", "false"}},
		tests:        []testName{nameSimulationTest("TestRecover_RoutesNoClientToLostNodes")},
	},
	{
		name:         "survivor_outranks_newer_backup",
		replacements: []replacement{{"internal/backup/source.go", "!chosen.isBackup {", "chosen.Status != nil {"}},
		tests:        []testName{nameSimulationTest("TestRecover_UsesTheMoreRecentOfBackupAndSurvivors/backup")},
	},
	{
		name:         "unloaded_log_is_not_reported",
		replacements: []replacement{{"internal/node/damage.go", "LastIndex: stored.LastIndex, LastTerm: lastTerm", "LastTerm: 0 * lastTerm"}},
		tests:        []testName{nameSimulationTest("TestRecover_LeavesOnlyTheShardWhoseMostRecentLogIsDamaged/unloaded")},
	},
	{
		name:         "discovery_takes_first_routing",
		replacements: []replacement{{"internal/discovery/discovery.go", "answer.GetVersion() > routing.Version", "false"}},
		tests:        []testName{nameSimulationTest("TestRecover_RoutesNoClientToLostNodes")},
	},
	{
		name:         "fence_before_scratch_check",
		replacements: []replacement{{"internal/backup/scratch.go", "shard.source.sizeBytes > usage.AvailBytes {", "false {"}, {"internal/backup/scratch.go", "size := int64(shard.source.sizeBytes)", "size := int64(0)"}},
		tests:        []testName{nameSimulationTest("TestRecover_FencesNothingIfAShardExceedsTheScratchDirectory")},
	},
	{
		name:         "fence_without_check",
		replacements: []replacement{{"internal/backup/fence.go", "return node.CheckRecoveryTopology(ctx, newRequest(descriptor))", "return nil, nil"}},
		tests:        []testName{nameSimulationTest("TestRecover_FencesNothingUnlessEverySurvivorAgrees")},
	},
}
