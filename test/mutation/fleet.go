package main

// These mutations concern the removal of voters, the replacement of stores and the health reports.
func init() {
	mutations = append(mutations, []mutation{
		{
			name:         "removal_counts_full_disk",
			replacements: []replacement{{"internal/consensus/membership.go", "return !m.exclusion.isActive && !isLowMinority", "return isLowMinority || true"}},
			tests:        []testName{nameSimulationTest("TestReplicaCount_ThatFallsKeepsAMajorityThatTakesWrites/full_disks")},
		},
		{
			name:         "removal_counts_pending_snapshot",
			replacements: []replacement{{"internal/consensus/membership.go", "(m.link == nil || m.Match >= g.log.truncatedIndex) && g.hasSpace(m)", "g.hasSpace(m)"}},
			tests:        []testName{nameSimulationTest("TestReplicaCount_ThatFallsKeepsAMajorityThatTakesWrites/pending_snapshots")},
		},
		{
			name:         "refused_removal_is_repeated",
			replacements: []replacement{{"internal/cluster/planner/move.go", "runningIDs[shard.failureCount%len(runningIDs)]", "runningIDs[0]"}},
			tests:        []testName{nameSimulationTest("TestReplicaCount_ThatFallsKeepsAMajorityThatTakesWrites/full_disk_leaves")},
		},
		{
			name:         "removal_counts_full_leader",
			replacements: []replacement{{"internal/consensus/membership.go", "!g.space.isLocalNodeLow || g.space.lacksSpace", "true"}},
			tests:        []testName{nameSimulationTest("TestReplicaCount_ThatFallsBesideAFullLeaderKeepsWritesAndAllowsADrain")},
		},
		{
			name:         "restart_permits_removal",
			replacements: []replacement{{"internal/cluster/reconciler.go", "if action.Refusal != nil {", "if false {"}},
			tests:        []testName{nameSimulationTest("TestReplicaCount_ThatFallsBesideFullDisksKeepsWritesAfterRestarts")},
		},
		{
			name:         "refused_removal_blocks_move",
			replacements: []replacement{{"internal/cluster/planner/shard.go", "if p.isMoveBlockedByFullDisk(id) {", "if false {"}},
			tests:        []testName{namePlannerTest("TestPlanner_DrainsFullNodesWhileTheLeaderRefusesEachRemoval")},
		},
		{
			name:         "add_ignores_unadopted_store",
			replacements: []replacement{{"internal/cluster/fleet.go", "nodeStatus.Node.GetStoreId() != descriptor.StoreId", "false"}},
			tests:        []testName{nameSimulationTest("TestAdd_WaitsForTheNewStoreOfADrainedNode")},
		},
		{
			name:         "late_poll_replaces_store",
			replacements: []replacement{{"internal/cluster/reconciler.go", "update == nil && planner.NeedsRebuild(poll.Status)", "false"}},
			tests:        []testName{nameSimulationTest("TestAdoption_UsesNoAnswerFromBeforeTheStoreReturned")},
		},
		{
			name:         "heartbeat_omits_rejoin_index",
			replacements: []replacement{{"internal/consensus/replication.go", "max(to.rejoinIndex, g.log.truncatedIndex)", "g.log.truncatedIndex"}},
			tests:        []testName{nameSimulationTest("TestHealth_FailsWhileAReconnectedVoterLags/log")},
		},
		{
			name:         "lagging_voter_counts_as_live",
			replacements: []replacement{{"internal/cluster/status.go", "replica.GetCaughtUp() && !replica.IsLagging", "replica.GetCaughtUp()"}},
			tests:        []testName{nameSimulationTest("TestHealth_FailsWhileAReconnectedVoterLags/log")},
		},
		{
			name:         "full_disks_count_as_writable",
			replacements: []replacement{{"internal/cluster/health.go", "s == ShardDiskFull || ", ""}},
			tests:        []testName{nameSimulationTest("TestSampler_IsCriticalWhileWritesAreRefused/full_disks")},
		},
		{
			name:         "election_counts_as_outage",
			replacements: []replacement{{"internal/cluster/sampler.go", "if !isWaiting || ", "if !isWaiting || true || "}},
			tests:        []testName{nameSimulationTest("TestSampler_IsNeverCriticalWhileALeaderRestarts")},
		},
		{
			name:         "lagging_node_counts_as_ready",
			replacements: []replacement{{"internal/cluster/status.go", "node.Ready = node.Ready && (!replica.IsLagging || !s.isPlaced(replica.ShardId, node.ID))", ""}},
			tests:        []testName{nameSimulationTest("TestHealth_FailsWhileAReconnectedVoterLags/log")},
		},
	}...)
}
