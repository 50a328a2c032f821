package main

func init() { mutations = append(mutations, statementMutations...) }

var appendTests = []testName{{"internal/kv", "TestAppend_SkipsKeysThatACallerHasPut"}}

// statementMutations each break one rule of appends, checks, reverse scans and resolves.
var statementMutations = []mutation{
	{
		name:         "append_replaces_proposed_record",
		replacements: []replacement{{"internal/kv/append.go", "if isProposed ||", "if isProposed && false ||"}},
		tests:        appendTests,
	},
	{
		name:         "append_replaces_unflushed_record",
		replacements: []replacement{{"internal/kv/append.go", "|| isUnflushed ||", "|| isUnflushed && false ||"}},
		tests:        appendTests,
	},
	{
		name:         "append_replaces_flushed_record",
		replacements: []replacement{{"internal/kv/append.go", "if order < 0 {", "if order <= 0 {"}},
		tests:        appendTests,
	},
	{
		name:         "append_replaces_record_of_its_request",
		replacements: []replacement{{"internal/kv/append.go", "|| isNamed ||", "|| isNamed && false ||"}},
		tests:        []testName{{"internal/kv", "TestAppend_SkipsKeysThatItsRequestNames"}},
	},
	{
		name:         "increment_renews_ttl",
		replacements: []replacement{{"internal/kv/execute.go", "current.Version == 0 && operation.TtlMs != 0", "operation.TtlMs != 0"}},
		tests:        []testName{{"test/api", "TestStatements"}},
	},
	{
		name:         "cancellation_is_not_stored",
		replacements: []replacement{{"internal/kv/idempotency.go", "response = newResolution(storedResponse, first)", "return newResolution(storedResponse, first)"}},
		tests:        []testName{{"internal/testkit/sim", "TestSimulation_KeepsPromisesOfStatementsUnderFaults"}},
	},
	{
		name:         "resolve_reveals_results",
		replacements: []replacement{{"internal/server/security/authorize.go", "OmitsResults = true", "OmitsResults = false"}},
		tests:        []testName{{"test/api", "TestSecurity"}},
	},
	{
		name:         "check_needs_no_permission",
		replacements: []replacement{{"internal/server/security/authorize.go", "operation.Type == request.Check || ", ""}},
		tests:        []testName{{"test/api", "TestSecurity"}},
	},
	{
		name:         "client_accepts_ignored_reverse",
		replacements: []replacement{{"internal/request/scan.go", "|| response.IsRanged {", "|| true {"}},
		tests:        []testName{{"internal/server", "TestClient_RefusesAPageThatIgnoresReverse"}},
	},
	{
		name:         "reverse_scan_hides_key_above_tombstone",
		replacements: []replacement{{"internal/storage/engine/cursor.go", "c.key = append(c.key, 0)", "_ = c.key"}},
		tests:        []testName{{"internal/storage/engine", "TestWalkStep_VisitsARecreatedKeyOnceInReverse"}},
	},
}
