package chaos

import (
	"fmt"
	"strings"
	"sync"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The names of the checks that this package adds to those of package history.
const (
	checkAcknowledged = "replicas_see_acknowledged"
	checkDuplicates   = "concurrent_retries_agree"
	checkHolds        = "holds_settle_once"
	checkEquality     = "replicas_equal"
	checkCaughtUp     = "no_read_before_catch_up"
	checkNoMajority   = "refusal_without_majority"
	checkRejoin       = "rejoin_within_30s"
	checkIntactDisk   = "intact_disk_kept"
	checkRepair       = "disk_repaired"
	checkTableRepair  = "damaged_table_repaired"
	checkProgress     = "progress_after_healing"
	checkProcesses    = "no_process_exit"
)

const maxExampleCount = 5

// promises assigns the checks to the promises of docs/concepts/guarantees.md.
var promises = []struct {
	title      string
	checkNames []string
}{
	{"1. Acknowledged writes are durable", []string{history.CheckExactlyOnce, checkAcknowledged, checkEquality}},
	{"2. Operations are linearizable and run exactly once", []string{
		history.CheckLinearizable, history.CheckRetries, checkDuplicates, history.CheckVersions, history.CheckExpiry, history.CheckErrors,
		history.CheckSerializable, history.CheckConservation, checkHolds,
	}},
	{"3. A restarted replica catches up before it serves reads", []string{checkCaughtUp}},
	{"4. A shard without a majority refuses requests", []string{checkNoMajority}},
	{"5. A replica rejoins within 30 seconds", []string{checkRejoin, checkIntactDisk}},
	{"6. An empty or old disk is repaired", []string{checkRepair}},
	{"The cluster recovers by itself", []string{checkProgress, checkTableRepair, checkProcesses}},
}

// Promise is the result of the checks of one promise.
type Promise struct {
	Title string `json:"title"`
	// Verdict is "held", "violated", or "not checked" if no check examined anything.
	Verdict string                `json:"verdict"`
	Checks  []history.CheckResult `json:"checks"`
}

// Report is the result of a run.
type Report struct {
	Seed                   uint64       `json:"seed"`
	OperationCount         int          `json:"operation_count"`
	AcknowledgedWriteCount int          `json:"acknowledged_write_count"`
	UnknownWriteCount      int          `json:"unknown_write_count"`
	FaultCount             int          `json:"fault_count"`
	FaultCounts            map[Kind]int `json:"fault_counts,omitempty"`
	ViolationCount         int          `json:"violation_count"`
	// LongestWriteGapMs is the longest time between two acknowledged writes of a probed shard.
	LongestWriteGapMs int64     `json:"longest_write_gap_ms"`
	Promises          []Promise `json:"promises"`
	OutputFiles       []string  `json:"output_files,omitempty"`
}

// String returns the summary per promise.
func (r *Report) String() string {
	var text strings.Builder
	for _, promise := range r.Promises {
		fmt.Fprintf(&text, "%s: %s\n", promise.Title, promise.Verdict)
		for _, check := range promise.Checks {
			fmt.Fprintf(&text, "    %-28s %8d checked, %d violations\n", check.Name, check.CheckedCount, check.ViolationCount)
			for _, example := range check.Examples {
				fmt.Fprintf(&text, "        %q\n", example)
			}
		}
	}
	fmt.Fprintf(&text, "\nSeed %d: %d operations (%d acknowledged writes, %d unknown), %d faults, %d violations. Longest write gap: %d ms.\n",
		r.Seed, r.OperationCount, r.AcknowledgedWriteCount, r.UnknownWriteCount, r.FaultCount, r.ViolationCount, r.LongestWriteGapMs)
	for _, path := range r.OutputFiles {
		fmt.Fprintf(&text, "Wrote %s\n", path)
	}
	return text.String()
}

// resultSet collects the results of checks. It is safe for concurrent use.
type resultSet struct {
	mutex  sync.Mutex
	checks map[string]history.CheckResult
}

// recordResult counts one examination, which is a violation unless err is nil.
func (s *resultSet) recordResult(checkName string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check := s.checks[checkName]
	check.CheckedCount++
	if err != nil {
		if check.ViolationCount++; len(check.Examples) < maxExampleCount {
			check.Examples = append(check.Examples, err.Error())
		}
	}
	s.checks[checkName] = check
}

func (s *resultSet) recordMinimum(checkName string, actual, minimum int64, description string) {
	var err error
	if actual < minimum {
		err = fmt.Errorf("%s returned %d, expected at least %d", description, actual, minimum)
	}
	s.recordResult(checkName, err)
}

func (s *resultSet) recordRefusal(response *onelogv1.Response, description string) {
	var err error
	if response.Outcome == request.Applied || response.Outcome == request.ConditionFailed {
		err = fmt.Errorf("%s returned %v without a majority", description, response)
	}
	s.recordResult(checkNoMajority, err)
}

// buildReport must not overlap with the other methods.
func (s *resultSet) buildReport(checked *history.Report) *Report {
	report := &Report{
		OperationCount: checked.OperationCount, AcknowledgedWriteCount: checked.AcknowledgedWriteCount,
		UnknownWriteCount: checked.UnknownWriteCount, OutputFiles: checked.OutputFiles, ViolationCount: checked.ViolationCount,
	}
	for _, check := range s.checks {
		report.ViolationCount += check.ViolationCount
	}
	for _, check := range checked.Checks {
		s.checks[check.Name] = check
	}
	for _, definition := range promises {
		promise := Promise{Title: definition.title, Verdict: "not checked"}
		for _, name := range definition.checkNames {
			check := s.checks[name]
			check.Name = name
			promise.Checks = append(promise.Checks, check)
			if check.ViolationCount > 0 {
				promise.Verdict = "violated"
			} else if check.CheckedCount > 0 && promise.Verdict != "violated" {
				promise.Verdict = "held"
			}
		}
		report.Promises = append(report.Promises, promise)
	}
	return report
}
