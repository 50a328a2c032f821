package main

func init() { mutations = append(mutations, onExpiryMutations...) }

// onExpiryMutations each break one rule of the operations at expiry.
var onExpiryMutations = []mutation{
	{
		name:         "on_expiry_runs_at_timer_of_replaced_record",
		replacements: []replacement{{"internal/kv/expiry.go", "if isDue(current, now) &&", "if len(current.Extension) > 0 &&"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_IgnoresTheTimerOfAReplacedRecord"}},
	},
	{
		name:         "on_expiry_waits_for_sweep",
		replacements: []replacement{{"internal/kv/evaluator.go", "for scratch.hasExtension &&", "for false &&"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_RunsBeforeTheFirstReadAtItsDeadline"}},
	},
	{
		name:         "scan_shows_due_record",
		replacements: []replacement{{"internal/kv/read.go", "if isDue(record, now) &&", "if false &&"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_RunsInBatchesBeforeAScanShowsItsRange"}},
	},
	{
		name:         "on_expiry_of_replaced_record_runs",
		replacements: []replacement{{"internal/kv/expiry.go", "task.version != current.Version", "task.version == 0"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_RunsTheOperationsOfTheRecordThatReplacedOneDuringAFetch"}},
	},
	{
		name:         "on_expiry_is_lost_by_increment",
		replacements: []replacement{{"internal/kv/execute.go", ", Extension: keepExtension(current)}", "}"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_RunsBeforeTheFirstReadAtItsDeadline"}},
	},
	{
		name:         "on_expiry_timers_are_lost_by_restart",
		replacements: []replacement{{"internal/kv/state.go", "applied.TimerPrefix,", "nil,"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_KeepsTheRecordUntilItsOperationsCanApply"}},
	},
	{
		name:         "on_expiry_timer_ends_before_its_time",
		replacements: []replacement{{"internal/kv/timer.go", "timeMs > now {", "false {"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_KeepsATimerWhenTheTimeFallsDuringItsSweep"}},
	},
	{
		name:         "on_expiry_is_not_retried",
		replacements: []replacement{{"internal/kv/timer.go", "if retryIntervalMs != 0 {", "if false {"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_KeepsTheRecordUntilItsOperationsCanApply"}},
	},
	{
		name:         "on_expiry_keeps_its_record",
		replacements: []replacement{{"internal/kv/expiry.go", "Type: request.Delete,", "Type: request.Check,"}},
		tests:        []testName{{"internal/kv", "TestOnExpiry_RunsBeforeTheFirstReadAtItsDeadline"}},
	},
	{
		name:         "on_expiry_is_not_delayed_by_recovery",
		replacements: []replacement{{"internal/recovery/expiry_delay.go", "kv.GetVisibleExpiry(record)", "min(record.ExpiresAt, kv.GetVisibleExpiry(record))"}},
		tests:        []testName{nameSimulationTest("TestOnExpiry_DoesNotRunEarlyAfterARecoveryAmongLaterClocks")},
	},
	{
		name:         "on_expiry_needs_no_permission",
		replacements: []replacement{{"internal/server/security/authorize.go", "DecodeOnExpiry(operation.OnExpiry)", "DecodeOnExpiry(nil)"}},
		tests:        []testName{{"test/api", "TestSecurity"}},
	},
}
