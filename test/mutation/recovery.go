package main

func init() { mutations = append(mutations, recoveryMutations...) }

// recoveryMutations each let recover discard newer data, or leave a lost node in use.
var recoveryMutations = []mutation{
	{
		name:         "backup_omits_starting_survivor",
		replacements: []replacement{{"internal/recovery/survivors.go", "== nodev1.NodeStatus_STATE_STARTING", "== nodev1.NodeStatus_STATE_DAMAGED"}},
		tests:        []testName{nameSimulationTest("TestBackUpSurvivors_WaitsForANodeThatIsStarting")},
	},
	{
		name:         "empty_node_takes_address_of_silent_store",
		replacements: []replacement{{"internal/cluster/admin.go", "if isAffected && !report.HasConfirmedLeader() {", "if isAffected && false {"}},
		tests:        []testName{{"internal/cluster", "TestSetAddress_RefusesAnEmptyNodeWhileAShardHasNoLeader"}},
	},
	{
		name:         "former_stores_block_recovery",
		replacements: []replacement{{"internal/recovery/fence.go", "len(descriptor.FormerStoreIds) >= planner.MaxFormerStoreCount", "false"}},
		tests:        []testName{nameSimulationTest("TestRecover_ServesAfterMoreEmptyStartsThanANodeHasFormerStores")},
	},
	{
		name:         "returning_node_condemns_trusted_store",
		replacements: []replacement{{"internal/node/trust.go", "case err != nil, isWitness && proof.IsAnswer:", "case err != nil, !isWitness, proof.IsAnswer:"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_BeginsAHistoryAsARecoveryDoes")},
	},
	{
		name:         "abandoned_disk_of_witness_condemns_trusted_store",
		replacements: []replacement{{"internal/node/trust.go", "isWitness && proof.IsAnswer:", "isWitness:"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_TakesNoProofFromTheAbandonedDiskOfAWitness")},
	},
	{
		name:         "unverified_peer_becomes_witness",
		replacements: []replacement{{"internal/node/trust.go", "GetPeer(descriptor.Id).GetVerifiedStoreID()", "GetPeer(descriptor.Id).GetLiveStoreID()"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_KeepsFormerStoresWhenTheMissingNodeReturns")},
	},
	{
		name:         "incomparable_history_erased",
		replacements: []replacement{{"internal/cluster/planner/history_conflict.go", "len(historyNumbers) == 1", "len(historyNumbers) >= 1"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_StopsAShardWithIncomparableHistoriesUntilOneIsKept")},
	},
	{
		name:         "epoch_skips_no_replica_ids",
		replacements: []replacement{{"internal/consensus/history.go", "membership.NextReplicaId = max(", "_ = max("}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_KeepsServingFromReplacedStores")},
	},
	{
		name:         "trust_ignores_later_witness",
		replacements: []replacement{{"internal/node/trust.go", "if len(added) == 0 {", "if true {"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_ExcusesNoLaterRollback")},
	},
	{
		name:         "silent_voter_counts_as_lost",
		replacements: []replacement{{"internal/recovery/plan.go", "r.checkNodeAnswers(nodeID); err != nil", "r.checkNodeAnswers(nodeID); err != nil && r.survey.Statuses[nodeID] != nil"}},
		tests:        []testName{nameSimulationTest("TestRecover_RefusesWhileOneVoterIsSilent")},
	},
	{
		name:         "recovery_from_outdated_topology",
		replacements: []replacement{{"internal/cluster/survey.go", "len(silentIDs) <= int(s.Topology.ReplicaCount)/2", "len(silentIDs) >= 0"}},
		tests:        []testName{nameSimulationTest("TestRecover_RebuildsTheMetadataGroupOnlyIfTheSilentNodesAreNoMajorityOfAShard")},
	},
	{
		name:         "serving_shard_recovered",
		replacements: []replacement{{"internal/recovery/plan.go", "(shardID != keyspace.MetadataShard || !isPlanSuperseded)", "shardID == keyspace.MetadataShard && !isPlanSuperseded"}},
		tests:        []testName{nameSimulationTest("TestRecover_ReplacesNoServingShardByAMoreRecentBackup")},
	},
	{
		name:         "recovery_installs_two_voters",
		replacements: []replacement{{"internal/recovery/plan.go", "len(shard.NodeIDs) < nodev1.MinReplicaCount", "len(shard.NodeIDs) == 0"}},
		tests:        []testName{nameSimulationTest("TestRecover_NeedsThreeVotersAndTakesNoWriteUntilTheQuorumIsThree")},
	},
	{
		name:         "replaced_voters_keep_a_majority",
		replacements: []replacement{{"internal/recovery/plan.go", "(mayRevive || !status.IsDiskFull())", "!status.IsDiskFull()"}},
		tests:        []testName{{"internal/recovery", "TestPlanFromSurvey_OmitsFullNodesUnlessARepairCouldReviveTheFormerMajority"}},
	},
	{
		name:         "skipped_shard_blocks_others",
		replacements: []replacement{{"internal/recovery/plan.go", "if shardID == keyspace.MetadataShard {\n\t\t\tmetadataError", "if true {\n\t\t\tmetadataError"}},
		tests:        []testName{nameSimulationTest("TestRecover_SkipsOrRecreatesOnlyTheShardWithoutASource")},
	},
	{
		name:         "shard_recreated_empty_without_flag",
		replacements: []replacement{{"internal/recovery/source.go", "SourceEmpty && !s.options.RecreatesEmpty", "SourceEmpty && false"}},
		tests:        []testName{nameSimulationTest("TestRecover_SkipsOrRecreatesOnlyTheShardWithoutASource")},
	},
	{
		name:         "survivor_outranks_newer_backup",
		replacements: []replacement{{"internal/recovery/source.go", "file.position.compareTo(survivor.position) <= 0", "true"}},
		tests:        []testName{nameSimulationTest("TestRecover_UsesTheMoreRecentOfBackupAndSurvivors/backup")},
	},
	{
		name:         "unused_copy_outranks_its_source",
		replacements: []replacement{{"internal/recovery/history.go", "position.membershipVersion = origin.MembershipVersion", ""}},
		tests:        []testName{nameSimulationTest("TestRecover_PrefersAMoreRecentBackupToTheCopiesOfAnInterruptedCommand")},
	},
	{
		name:         "history_number_follows_the_clock",
		replacements: []replacement{{"internal/recovery/history.go", "highest := r.survey.Topology.Version", "highest := uint64(0)"}},
		tests:        []testName{{"internal/recovery", "TestChooseHistoryNumber_ExceedsThatOfAnEarlierRecovery"}},
	},
	{
		name:         "recovered_counter_omits_the_time",
		replacements: []replacement{{"internal/kv/history.go", "SkipLostVersions(lastVersion) + microseconds", "SkipLostVersions(lastVersion)"}},
		tests:        []testName{{"internal/kv", "TestSkipIssuedVersions_ExceedsTheVersionsAfterAnEarlierRecovery"}},
	},
	{
		name:         "history_counts_from_its_copy",
		replacements: []replacement{{"internal/kv/history.go", "counter >= lastVersion+minVersionLead", "counter < minVersionLead"}},
		tests:        []testName{{"internal/kv", "TestSkipIssuedVersions_ExceedsTheVersionsOfAllEarlierHistories"}},
	},
	{
		name:         "trusted_disk_continues_history",
		replacements: []replacement{{"internal/consensus/activation.go", "if !epochTime.IsZero() {", "if false {"}},
		tests:        []testName{nameSimulationTest("TestTrustDisks_BeginsAHistoryAsARecoveryDoes")},
	},
	{
		name:         "recover_applied_entries_only",
		replacements: []replacement{{"internal/node/service.go", "s.transfers.CaptureWholeLog(replica)", "s.transfers.CaptureApplied(replica)"}},
		tests:        []testName{{"internal/recovery", "TestRecover_KeepsUnappliedEntriesOfBestLog"}},
	},
	{
		name:         "fence_before_scratch_check",
		replacements: []replacement{{"internal/recovery/scratch.go", "shard.source.sizeBytes > usage.AvailBytes {", "false {"}},
		tests:        []testName{nameSimulationTest("TestRecover_FencesNothingIfAShardExceedsTheScratchDirectory")},
	},
	{
		name:         "lost_store_not_fenced",
		replacements: []replacement{{"internal/recovery/fence.go", "storeID != 0 && !isInUse", "storeID == 0 && !isInUse"}},
		tests:        []testName{nameSimulationTest("TestRecover_NeitherRunsNorReadsFencedStores")},
	},
	{
		name:         "fenced_store_erased",
		replacements: []replacement{{"internal/cluster/planner/damage.go", "return !p.isKept(node)", "return true"}},
		tests:        []testName{nameSimulationTest("TestRecover_ErasesNoStoreThatItFoundDamaged/control")},
	},
	{
		name:         "lost_store_without_identity_adopted",
		replacements: []replacement{{"internal/cluster/planner/store.go", "case p.isKept(node):", "case false:"}},
		tests:        []testName{nameSimulationTest("TestRecover_ErasesNoStoreThatItFoundDamaged/identity")},
	},
	{
		name:         "subdirectory_of_lost_store_erased",
		replacements: []replacement{{"internal/cluster/planner/recovery.go", "return slices.Contains(topology.LostStoreIds, storeID)", "return false"}},
		tests:        []testName{namePlannerTest("TestListErasableStores_OmitsFencedFormerStores")},
	},
	{
		name:         "checksum_of_replaced_replica_returned",
		replacements: []replacement{{"internal/node/checksum.go", "result.position != position", "result.position.index != position.index"}},
		tests:        []testName{nameSimulationTest("TestRecover_LeavesNoChecksumOfTheReplacedReplica")},
	},
	{
		name:         "restores_of_future_backup_share_versions",
		replacements: []replacement{{"internal/backup/manifest.go", " + uint64(ageMicros)%kv.VersionGap", ""}},
		tests:        []testName{{"internal/backup", "TestComputeVersionGap_SeparatesTwoRestoresOfABackupOfAnyAge"}},
	},
	{
		name:         "damaged_manifest_opens_without_its_copy",
		replacements: []replacement{{"internal/storage/engine/manifest.go", " && validSize == len(data)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestOpen_ReplacesAnUnreadableCopyOnlyOfAnIntactManifest"}},
	},
	{
		name:         "unloaded_log_is_not_reported",
		replacements: []replacement{{"internal/node/damage.go", "LastIndex: stored.LastIndex, LastTerm: lastTerm", "LastTerm: 0 * lastTerm"}},
		tests:        []testName{nameSimulationTest("TestRecover_LeavesOnlyTheShardWhoseMostRecentLogIsDamaged/unloaded")},
	},
}
