package main

func init() { mutations = append(mutations, exactlyOnceMutations...) }

// exactlyOnceMutations each break one rule that keeps a repeat from applying again.
var exactlyOnceMutations = []mutation{
	{
		name:         "session_retried_under_another_name",
		replacements: []replacement{{"internal/router/certificate.go", "a.isCurrent() && c.isUnknown", "false"}},
		tests:        []testName{{"test/api", "TestSessionWrite_IsNotRetriedUnderAnotherCertificateName"}},
	},
	{
		name:         "record_of_later_write_answers",
		replacements: []replacement{{"internal/kv/idempotency.go", "e.checkReplacement(task.Request); refusal != nil", "e.checkReplacement(task.Request); false"}},
		tests:        []testName{{"internal/kv", "TestIdempotency_GivesNoCallTheResultOfALaterWrite"}},
	},
	{
		name:         "decline_expires_before_earlier_transmission",
		replacements: []replacement{{"internal/kv/idempotency.go", "e.extendGrace(task, index, callStart, graceMs, scratch)", ""}},
		tests:        []testName{{"internal/kv", "TestIdempotency_KeepsADeclineUntilEarlierTransmissionsHaveEnded"}},
	},
	{
		name:         "call_gets_response_for_another_deadline",
		replacements: []replacement{{"internal/shard/join.go", " || !s.dropOtherCalls(original, task)", ""}},
		tests:        []testName{{"internal/shard", "TestSubmitTask_GivesNoCallAResponseForAnotherRetryDeadline"}},
	},
	{
		name:         "result_past_retention_is_definite",
		replacements: []replacement{{"internal/router/call.go", "if response.IsPastRetention {", "if false {"}},
		tests:        []testName{{"internal/server", "TestResultPastItsRetention_IsDefiniteOnlyWithoutAnUnknownAttempt"}},
	},
	{
		name:         "request_dated_after_its_body",
		replacements: []replacement{{"internal/server/retry_deadline.go", "nowMs-min(nowMs, ageMs)", "nowMs-min(0, ageMs)"}},
		tests:        []testName{{"internal/server", "TestHTTP_CountsTheRetryDeadlineFromTheHeaders"}},
	},
	{
		name:         "delay_counts_only_with_timeout",
		replacements: []replacement{{"internal/server/admission.go", "e.arrivedAt = min(e.arrivedAt, e.batch.sentAt)", "if e.message.TimeoutMs != 0 {\ne.arrivedAt = min(e.arrivedAt, e.batch.sentAt)\n}"}},
		tests:        []testName{{"internal/server", "TestStream_RefusesADelayedCallWithoutTimeoutAndDrains"}},
	},
	{
		name:         "ping_is_not_measured",
		replacements: []replacement{{"internal/server/stream.go", "r.transit.measureDelay(batch.SentAtMs, r.server.getUptime())", ""}},
		tests:        []testName{{"internal/router", "TestDo_LetsTheNodeMeasureTheDelayOfTheFirstBatch"}},
	},
	{
		name:         "first_chunk_resumes_after_recovery",
		replacements: []replacement{{"internal/backup/bulk/checkpoint.go", " || len(c.Pending) > 0", ""}},
		tests:        []testName{{"internal/backup/bulk", "TestImport_RefusesToResumeItsFirstChunkAfterARecovery"}},
	},
	{
		name:         "router_ignores_local_attempt",
		replacements: []replacement{{"internal/router/call.go", "if !found {", "if !found || true {"}},
		tests:        []testName{{"internal/server", "TestForwarding_RetriesThroughAnOverloadAfterAnUnknownLocalAttempt"}},
	},
	{
		name:         "repeat_outlasts_shorter_grace_period",
		replacements: []replacement{{"internal/kv/grace.go", "bound.GraceMs < graceMs &&", "false &&"}},
		tests:        []testName{{"internal/kv", "TestRepeat_WithALongerRetentionIsRefusedOnceTheRecordMayHaveExpired"}},
	},
	{
		name:         "retention_counts_outages",
		replacements: []replacement{{"internal/shard/service_time.go", "c.GetElapsedMilli(), s.canAnswerRepeats()", "c.GetElapsedMilli(), true"}},
		tests:        []testName{{"internal/shard", "TestRetentionTime_AdvancesOnlyWhileTheLeaderCanAnswer"}},
	},
	{
		name:         "export_counts_unlogged_time",
		replacements: []replacement{{"internal/backup/stream.go", "clusterTime: uint64(max(source.Point.CutTime.UnixMilli(), 0)), ", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestExport_KeepsTheRetentionOfAShardThatTakesNoWrites"}},
	},
	{
		name:         "relayed_request_is_relayed_again",
		replacements: []replacement{{"internal/router/shard.go", " && !c.refusesRelay", ""}},
		tests:        []testName{{"internal/router", "TestForwarding_RelaysNoRequestTwice"}},
	},
	{
		name:         "withdrawn_attempt_counts_as_refused",
		replacements: []replacement{{"internal/router/call.go", "if !isRefused {", "if !isRefused && false {"}},
		tests:        []testName{{"internal/router", "TestSession_IsRenewedAfterAWithdrawnAttemptOnlyIfThatIsRefused"}},
	},
	{
		name:         "call_from_the_future_executes",
		replacements: []replacement{{"internal/kv/time.go", "refusal == nil && e.precedesUnloggedStep(message)", "false"}},
		tests:        []testName{{"internal/kv", "TestCall_DatedBeforeAStepBackWithoutARewindIsRefused"}},
	},
	{
		name:         "node_renewal_ignores_suspension",
		replacements: []replacement{{"internal/server/retry_deadline.go", " + max(s.getWallLead()-d.wallLead, 0)", ""}},
		tests:        []testName{{"internal/server", "TestRenewDeadline_CountsASuspensionOfTheNode"}},
	},
	{
		name:         "renewal_ignores_suspension",
		replacements: []replacement{{"internal/router/shard.go", "c.includeSuspension(now, time.Now().UnixMilli())", ""}},
		tests:        []testName{{"internal/router", "TestRenewExpiry_CountsASuspensionAfterTheStartOfTheCall"}},
	},
}
