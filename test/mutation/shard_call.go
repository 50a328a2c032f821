package main

func init() { mutations = append(mutations, shardCallMutations...) }

// shardCallMutations each break one rule of the task classes, or of the calls between shards.
var shardCallMutations = []mutation{
	{
		name:         "response_reaches_later_term",
		replacements: []replacement{{"internal/shard/call.go", "call.leadership == s.leader", "s.leader != nil"}},
		tests:        []testName{{"internal/shard", "TestResumeCall_DiscardsTheResponseToAnEarlierTerm"}},
	},
	{
		name:         "internal_task_obeys_timeout",
		replacements: []replacement{{"internal/shard/class.go", " && t.getRules().obeysTimeout", ""}},
		tests:        []testName{{"internal/shard", "TestClasses_AreRefusedOnlyByTheirOwnRules"}},
	},
	{
		name:         "internal_task_outlasts_its_caller",
		replacements: []replacement{{"internal/shard/waiting.go", "task.hasCallerLeft(", "task.IsAbandoned("}},
		tests:        []testName{{"internal/shard", "TestInternalTask_WaitsOnlyForAsLongAsItsCaller"}},
	},
	{
		name:         "call_loses_its_class",
		replacements: []replacement{{"internal/server/exchange.go", "Class: e.batch.connection.class, ", ""}},
		tests:        []testName{{"internal/testkit/sim", "TestCall_KeepsItsClassOnAnotherNode"}},
	},
	{
		name:         "client_selects_its_class",
		replacements: []replacement{{"internal/server/listener.go", " || !principal.MayBeNode()", ""}},
		tests:        []testName{{"test/api", "TestSecurity/OnlyANodeSelectsItsClass"}},
	},
	{
		name:         "calls_to_one_shard_take_the_budget",
		replacements: []replacement{{"internal/node/call.go", "int(b.bytesByShard[target]) >= limit-b.usedBytes", "b.usedBytes >= limit"}},
		tests:        []testName{{"internal/testkit/sim", "TestCall_ToAShardWithoutNodesIsBoundedAndDelaysNoOther"}},
	},
}
