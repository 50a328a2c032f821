package main

func init() { mutations = append(mutations, timeMutations...) }

var ignoreReportedTimes = replacement{"internal/clock/cluster.go", "case len(c.reportedOffsets) > 0:", "case false:"}

// timeMutations each break one rule that keeps a record from expiring early or returning.
var timeMutations = []mutation{
	{
		name:         "restore_drops_expiry_delays",
		replacements: []replacement{{"internal/archive/history.go", "delay.EndTimeMs > source.ShardTimeMs", "false"}},
		tests:        []testName{{"internal/archive", "TestComputeExpiryDelays_OfARestoreAreOnlyThoseOfItsSource"}},
	},
	{
		name:         "recover_ignores_lost_clocks",
		replacements: []replacement{{"internal/recovery/expiry_delay.go", "return expiries.lastMs, err", "return 0, err"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByARecoveryWithoutAMeasurementOfTheLostClocks")},
	},
	{
		name:         "recover_revives_expired_record",
		replacements: []replacement{{"internal/recovery/expiry_delay.go", "wait > 0 {", "false {"}},
		tests:        []testName{nameSimulationTest("TestRecover_RevivesNoRecordWhoseExpiryTheSurvivorsHaveMissed")},
	},
	{
		name:         "first_deadline_ignores_suspension",
		replacements: []replacement{{"internal/server/retry_deadline.go", "min(elapsed, d.getMaxAge(s))", "min(elapsed, 0)"}},
		tests:        []testName{{"internal/server", "TestFirstDeadline_CountsASuspensionThatClusterTimeHasMadeUpFor"}},
	},
	{
		name:         "late_sample_sets_expiry_delay",
		replacements: []replacement{{"internal/shard/expiry_delay.go", "advanceMs > maxProvisionalDelayMs", "false"}},
		tests:        []testName{{"internal/shard", "TestPrepareMembership_AwaitsOnlyAProvisionalReadingThatCausesADelay"}},
	},
	{
		name:         "expiry_delay_omits_earlier_format",
		replacements: []replacement{{"internal/node/replicas.go", "s.engine.GetLastExpiry(hosted.span)", "0"}},
		tests:        []testName{nameSimulationTest("TestTTL_OfAnEarlierFormatIsNotShortenedByAChangeOfVoters")},
	},
	{
		name:         "voters_change_without_cluster_time",
		replacements: []replacement{{"internal/shard/expiry_delay.go", "if canAdvance {", "if false {"}},
		tests:        []testName{{"internal/shard", "TestPrepareMembership_WithoutClusterTimeAllowsOnlyChangesThatAdvanceNoTime"}},
	},
	{
		name:         "expiry_delay_follows_fastest_clock",
		replacements: []replacement{{"internal/shard/expiry_delay.go", "slices.Min(bases)", "slices.Max(bases)"}},
		tests:        []testName{{"internal/shard", "TestExpiryDelay_IsNotLoweredByTheStepOfAMinority"}},
	},
	{
		name:         "expiry_delay_accumulates",
		replacements: []replacement{{"internal/shard/expiry_delay.go", "max(bounds.Expiry, s.getDelayBase(readings))", "bounds.Expiry"}},
		tests:        []testName{{"internal/shard", "TestExpiryDelay_CoversEveryTTLAndStaysWithinTheDifferenceOfTheClocks"}},
	},
	{
		name:         "later_clock_ends_retention",
		replacements: []replacement{{"internal/kv/idempotency.go", "callStart - datingErrorMs", "callStart - 0*datingErrorMs"}},
		tests:        []testName{{"internal/kv", "TestRepeat_DatedByALaterClockGetsItsDeclineWithinTheRetention"}},
	},
	{
		name:         "session_epoch_ignores_suspension",
		replacements: []replacement{{"internal/router/session.go", "c.retryDurationMs != 0 || c.expiresAt != 0", "c.retryDurationMs != 0"}},
		tests:        []testName{{"internal/router", "TestRenewEpoch_CountsASuspensionOfASessionCall"}},
	},
	{
		name:         "call_age_omits_suspension",
		replacements: []replacement{{"internal/router/session.go", "age = max(age, c.getWallAge(wallMs))", ""}},
		tests:        []testName{{"internal/router", "TestEncodeBatch_SendsTheCallAge"}},
	},
	{
		name:         "call_age_omits_delay",
		replacements: []replacement{{"internal/server/retry_deadline.go", "now-d.arrivedAt)\n\t}", "0)\n\t}"}},
		tests:        []testName{{"internal/server", "TestHTTP_CountsTheCallAgeFromTheHeaders"}},
	},
	{
		name:         "ttl_ignores_latest_clock",
		replacements: []replacement{{"internal/clock/bounds.go", "max(upper[rank-1], r.getLatestOffset(voters))", "max(upper[rank-1], r.Offset)"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByTheStepOfLateVoters")},
	},
	{
		name:         "ttl_ignores_missing_clocks",
		replacements: []replacement{{"internal/clock/cluster.go", "latest += MaxDeviationMs", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByTheStepOfLateVoters/without_a_later_clock")},
	},
	{
		name:         "ttl_ignores_peers_of_voters",
		replacements: []replacement{{"internal/clock/bounds.go", "latest = max(latest, peer.latest)", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_StartsAtAClockThatOnlyAnotherVoterMeasures")},
	},
	{
		name:         "ttl_ignores_unaccepted_wall_clock",
		replacements: []replacement{{"internal/clock/bounds.go", "latest = max(latest, r.awaitedWall)", ""}},
		tests:        []testName{nameSimulationTest("TestStoredTime_ServesExactlyOnceAndShortensNoTTLAfterALongOutage")},
	},
	{
		name:         "start_goes_behind_stored_time",
		replacements: []replacement{{"internal/clock/stored.go", "wall < t.Offset ||", ""}},
		tests:        []testName{nameSimulationTest("TestStoredTime_LetsNoHeldCallApplyAgainAfterAStartWithEarlierClocks")},
	},
	{
		name:         "one_wall_clock_confirms_stored_time",
		replacements: []replacement{{"internal/clock/report.go", "2*agreeingCount >", "agreeingCount > 0 || 0 >"}},
		tests:        []testName{nameSimulationTest("TestStoredTime_ShortensNoTTLBesideLateWallClocks")},
	},
	{
		name:         "late_minority_records_no_early_ttls",
		replacements: []replacement{{"internal/clock/report.go", "s.hasEarlyTTLs = true", ""}},
		tests:        []testName{nameSimulationTest("TestOutage_OfAnyNodesInAnyOrderEndsNoRecordEarly")},
	},
	{
		name:         "confirmation_outlasts_a_step",
		replacements: []replacement{{"internal/clock/report.go", "state.isConfirmed = false", ""}},
		tests:        []testName{{"internal/clock", "TestAwaitsAcceptance_ReturnsAfterAStepUnlessThatIsAccepted"}},
	},
	{
		name:         "ttl_starts_at_late_wall_clock_of_leader",
		replacements: []replacement{{"internal/clock/report.go", "max(walls[min(nodeCount/2, len(walls)-1)], samples.Wall)", "samples.Wall"}},
		tests:        []testName{{"internal/clock", "TestAwaitsAcceptance_OutlastsAMinorityOfAgreeingWallClocks"}},
	},
	{
		name:         "start_believes_any_later_wall_clock",
		replacements: []replacement{{"internal/clock/stored.go", "|| wall > t.Offset+MaxBelievedOutage.Milliseconds()", ""}},
		tests:        []testName{nameSimulationTest("TestStoredTime_LimitsTheWallClocksOfAStartOfAllNodes")},
	},
	{
		name:         "stored_time_outlives_step_back",
		replacements: []replacement{{"internal/clock/stored.go", "s.latest.Generation++", ""}},
		tests:        []testName{nameSimulationTest("TestStoredTime_OfNodesThatMissedAStepDecidesNoStart")},
	},
	{
		name:         "step_precedes_its_save",
		replacements: []replacement{{"internal/clock/cluster.go", "!isUsable {", "!isUsable && false {"}},
		tests:        []testName{{"internal/clock", "TestStoredTime_IsSavedBeforeAStepTakesEffect"}},
	},
	{
		name:         "clock_lead_is_unlimited",
		replacements: []replacement{{"internal/clock/cluster.go", "steady = c.limitLead(steady, median, isDecided, samples.PeerSteady)", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByClocksOnBothSidesOfClusterTime")},
	},
	{
		name:         "voter_change_delays_no_expiry",
		replacements: []replacement{{"internal/shard/expiry_delay.go", "delayMs <= 0", "true"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByAChangeOfVoters")},
	},
	{
		name:         "voter_has_clock_of_another_store",
		replacements: []replacement{{"internal/clock/bounds.go", " && peer.StoreID == voter.StoreID", ""}},
		tests:        []testName{{"internal/clock", "TestBounds_IgnoreTheClockOfAnotherStore"}},
	},
	{
		name:         "call_age_is_ignored",
		replacements: []replacement{{"internal/kv/idempotency.go", "checkCallAge(task.Request, graceMs); refusal != nil", "checkCallAge(task.Request, graceMs); false"}},
		tests:        []testName{{"internal/kv", "TestCall_DatedBeforeAnUnloggedStepBackAppliesOnceAfterAnyDelay"}},
	},
	{
		name:         "call_age_is_not_sent",
		replacements: []replacement{{"internal/router/stream.go", "ageMs >= minSentAgeMs", "false"}},
		tests:        []testName{{"internal/router", "TestEncodeBatch_SendsTheCallAge"}},
	},
	{
		name:         "running_node_is_not_asked",
		replacements: []replacement{ignoreReportedTimes},
		tests:        []testName{nameSimulationTest("TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning")},
	},
	{
		name:         "expiry_by_median",
		replacements: []replacement{{"internal/clock/bounds.go", "lower[len(lower)-rank]", "lower[(len(lower)-1)/2]"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedWhenTheMedianOfTheClocksChanges")},
	},
	{
		name:         "restart_advances_steady_clock",
		replacements: []replacement{{"internal/clock/cluster.go", "slices.Min(candidates)", "decided"}},
		tests:        []testName{{"internal/clock", "TestCluster_StartsFromTheEarliestPeerThatAgreesAndNotFromItsWallClock"}},
	},
	{
		name:         "marker_keeps_no_steady_clock",
		replacements: []replacement{{"internal/clock/cluster.go", "c.store.SaveSteadyOffset(offset)", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedWhenACopysetStartsAmongLaterClocks")},
	},
	{
		name:         "reboot_ignores_clock_leads",
		replacements: []replacement{{"internal/node/store.go", "s.keepClockLeads()", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedWhenAMajorityRebootsAmongLaterClocks")},
	},
	{
		name:         "reboot_subtracts_unconfirmed_lead",
		replacements: []replacement{{"internal/transport/clock_lead.go", "return peerOffset", "return min(former, peerOffset)"}},
		tests:        []testName{nameSimulationTest("TestReboots_SetClusterTimeNoEarlierThanTheEarliestClock")},
	},
	{
		name:         "aborted_start_invalidates_clock_leads",
		replacements: []replacement{{"internal/node/store.go", "s.renewClockLeads(boots[len(boots)-1].BootNumber)", "s.renewClockLeads(0)"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByAnAbortedStartAfterAReboot")},
	},
	{
		name:         "clock_leads_need_free_space",
		replacements: []replacement{{"internal/storage/disk/in_place.go", "&& len(data) >= 2*slotSize {", "&& false {"}},
		tests:        []testName{nameSimulationTest("TestReboot_KeepsClusterTimeIfTheClocksHaveDivergedOnFullDisks")},
	},
	{
		name:         "boot_follows_failed_renewal_of_clock_leads",
		replacements: []replacement{{"internal/node/clock_leads.go", "return s.storeClockLeads(renewed)", "_ = s.storeClockLeads(renewed)"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByARunWhoseDiskRefusesWrites/io_error")},
	},
	{
		name:         "only_valid_slot_overwritten_first",
		replacements: []replacement{{"internal/storage/disk/in_place.go", "slices.Reverse(offsets)", ""}},
		tests:        []testName{{"internal/storage/disk", "TestWriteInPlace_KeepsAPayloadThroughConsecutiveCrashes"}},
	},
	{
		name:         "copyset_takes_later_time",
		replacements: []replacement{{"internal/node/clock.go", "peer.MarkTimeSource()", ""}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedWhenACopysetStartsAmongLaterClocks")},
	},
	{
		name:         "starting_wall_clock_expires_records",
		replacements: []replacement{{"internal/transport/clock.go", "estimate.isKnown && estimate.isSteady {", "estimate.isKnown {"}},
		tests:        []testName{nameSimulationTest("TestTTL_IsNotShortenedByTheWallClockOfAStartingNode")},
	},
	{
		name:         "result_expires_before_later_clocks_deadline",
		replacements: []replacement{{"internal/kv/idempotency.go", "= 2 * clock.MaxDeviationMs", "= 0 * clock.MaxDeviationMs"}},
		tests:        []testName{{"internal/kv", "TestRepeat_DatedByALaterClockIsNotAppliedAgain"}},
	},
	{
		name:         "reboot_joins_late_minority",
		replacements: []replacement{{"internal/clock/cluster.go", "return min(steady, median)", "return min(steady, median, decided)"}},
		tests:        []testName{nameSimulationTest("TestReboot_KeepsAStepThatAMinorityHasMissed")},
	},
	{
		name:         "ttl_ignores_later_slew",
		replacements: []replacement{{"internal/clock/bounds.go", "(ttlMs+slewDivisor-1)/slewDivisor", "0"}},
		tests:        []testName{{"internal/clock", "TestTTLMargin_CoversASlewThatBeginsLater"}},
	},
	{
		name:         "stale_read_expires_by_clock",
		replacements: []replacement{{"internal/kv/read.go", "readTime := s.time.Deadline", "readTime := s.time.Deadline\nif task.GetConsistency() == onelogv1.Consistency_CONSISTENCY_STALE { readTime = max(readTime, now) }"}},
		tests:        []testName{nameSimulationTest("TestStepBack_RevivesNoRecordThatAStaleReadFoundExpired")},
	},
	{
		name:         "delay_lowers_peer_clock",
		replacements: []replacement{{"internal/transport/clock.go", "max(c.offset, offset), max(c.highestOffset, offset)", "offset, offset"}},
		tests:        []testName{{"internal/transport", "TestPeerClock_IsLoweredByDelayOnlyAtTheRateOfASlew"}},
	},
	{
		name:         "late_frame_starts_peer_clock",
		replacements: []replacement{{"internal/transport/clock.go", "maxDelay > clock.MaxSampleDelayMs", "false"}},
		tests:        []testName{{"internal/transport", "TestPeerClock_StartsFromNoFrameThatMayHaveWaited"}},
	},
	{
		name:         "idle_shard_logs_no_expiry",
		replacements: []replacement{{"internal/kv/unlogged_time.go", "s.expiries.last != 0", "false"}},
		tests:        []testName{nameSimulationTest("TestStepBack_RevivesNoRecordOfAnIdleShard")},
	},
	{
		name:         "epoch_for_older_call",
		replacements: []replacement{{"internal/request/epoch.go", "epoch.GetAgeMs() < uint64(minAge.Milliseconds())", "minAge < 0"}},
		tests:        []testName{{"internal/request", "TestGetCallEpoch_IsOnlyForACallThatIsYoungerThanTheEpoch"}},
	},
	{
		name:         "node_with_fault_stays_fit",
		replacements: []replacement{{"internal/node/health/faults.go", `return accessFault != "" || d.probationReason.Load() != nil`, "return false"}},
		tests:        []testName{nameSimulationTest("TestLeader_WhoseTableReadsHangYields")},
	},
	{
		name:         "lost_packets_are_no_fault",
		replacements: []replacement{{"internal/transport/stability.go", "unstableCount > max(stableCount, 1)", "false"}},
		tests:        []testName{nameSimulationTest("TestLeader_WhoseLargePacketsAreLostYields")},
	},
	{
		name:         "unreadable_table_is_no_damage",
		replacements: []replacement{{"internal/storage/engine/errors.go", "e.recordFailedRead(err)", ""}},
		tests:        []testName{{"internal/storage/engine", "TestReadError_DamagesAShardOnlyWhileItPersists"}},
	},
	{
		name:         "rewind_from_last_entry",
		replacements: []replacement{{"internal/kv/unlogged_time.go", "last.time != 0", "false"}},
		tests:        []testName{{"internal/kv", "TestObserveClusterTime_ReturnsTheTimeThatWasReachedBeforeAStepBack"}, nameSimulationTest("TestStepBack_RevivesNoRecordOfAnIdleShard")},
	},
}
