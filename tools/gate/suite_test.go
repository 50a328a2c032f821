//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exitVariable = "GATE_TEST_EXITS_EARLY"

// TestSubtestsForDivision is the input of the tests below, which run it in child processes.
func TestSubtestsForDivision(t *testing.T) {
	for _, name := range []string{"a", "a b", "(c|d)", "e/f", "a"} {
		t.Run(name, func(t *testing.T) { require.Contains(t, t.Name(), "TestSubtestsForDivision/") })
	}
}

func TestMain(m *testing.M) {
	if os.Getenv(exitVariable) == "" {
		m.Run()
	}
}

// runListedTest runs the jobs of a test of this binary.
func runListedTest(t *testing.T, costs costTable, name string, environment ...string) (results []result) {
	p := &planner{namePattern: regexp.MustCompile(""), costs: costs}
	template := job{class: unitClass, step: "test", isDivisible: true, arguments: []string{os.Args[0], "-test.v"}, environment: environment}
	jobQueue := &queue{
		capacity: resources{2, 4000}, costs: costs, runJob: executor{t.TempDir(), 2, time.Hour}.runJob,
		reportResult: func(outcome result) { results = append(results, outcome) },
	}
	jobs, err := p.planTests(suite{}, template, "BenchmarkOther\n"+name+"\n")
	require.NoError(t, err)
	require.NoError(t, jobQueue.runJobs(t.Context(), jobs))
	return results
}

func TestPlanTests_RunsEachSubtestOnceWithAnOutdatedTable(t *testing.T) {
	const key = "test TestSubtestsForDivision/"
	results := runListedTest(t, costTable{key + "a": {}, key + "(c|d)": {}, key + "removed": {}}, "TestSubtestsForDivision")
	require.Len(t, results, 4)
	var names []string
	for _, outcome := range results {
		require.NoError(t, outcome.err, outcome.output)
		for _, match := range regexp.MustCompile(`--- PASS: \w+/(\S+)`).FindAllStringSubmatch(outcome.output, -1) {
			names = append(names, match[1])
		}
	}
	require.ElementsMatch(t, []string{"a", "a_b", "(c|d)", "e/f", "a#01"}, names)
}

func TestPlanTests_FailsAListedTestThatDoesNotRun(t *testing.T) {
	require.ErrorContains(t, runListedTest(t, costTable{}, "TestAbsent")[0].err, "did not run")
	require.ErrorContains(t, runListedTest(t, costTable{}, "TestAbsent_500µs")[0].err, "did not run")
	require.ErrorContains(t, runListedTest(t, costTable{}, "TestSubtestsForDivision", exitVariable+"=1")[0].err, "did not run")
}

// A renamed test would otherwise leave a step empty, and so would a TestMain that does not call Run.
func TestPlanTests_FailsAnEmptyListing(t *testing.T) {
	_, err := new(planner).planTests(suite{namePattern: "EveryOperation"}, job{}, "")
	require.ErrorContains(t, err, "names no test")
}

func TestCostTable_DividesALongTestAndSurvivesRewriting(t *testing.T) {
	costs, test := costTable{}, &job{class: simulationClass, step: "race", packagePath: "sim", name: "TestLong", isDivisible: true}
	output := "--- PASS: TestLong (99.00s)\n    --- PASS: TestLong/a (60.00s)\n        --- PASS: TestLong/a/x (60.00s)\n    --- PASS: TestLong/b (39.00s)\n"
	costs.recordResult(result{job: test, cost: cost{100, 200, 30}, output: output})
	path := filepath.Join(t.TempDir(), "costs.tsv")
	require.NoError(t, costs.writeFile(path))
	costs, err := readCostTable(path)
	require.NoError(t, err)
	require.Equal(t, costTable{"race sim TestLong": {1, 2, 30}, "race sim TestLong/a": {60, 120, 30}, "race sim TestLong/b": {39, 78, 30}}, costs)
	require.Equal(t, []string{"a", "b"}, costs.listSubtests(test.getKey()))
}

func TestReadCostTable_AcceptsTheCommittedTableAndRefusesOtherText(t *testing.T) {
	_, err := readCostTable(filepath.Base(costTablePath))
	require.NoError(t, err)
	_, err = readCostTable("main.go")
	require.ErrorContains(t, err, "expected three numbers")
}
