package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The names of the checks in a Report.
const (
	CheckLinearizable = "linearizable"
	CheckSerializable = "strictly_serializable"
	CheckConservation = "money_conserved"
	CheckExactlyOnce  = "exactly_once"
	CheckRetries      = "retry_returns_first_result"
	CheckVersions     = "versions_never_reused"
	CheckExpiry       = "expiry_on_time"
	CheckStaleAge     = "stale_reads_within_bound"
	CheckErrors       = "only_transient_errors"
)

const (
	// maxExampleCount bounds the descriptions and visualizations of each check.
	maxExampleCount     = 5
	defaultMaxStepCount = 50_000_000
)

// CheckOptions configures Check.
type CheckOptions struct {
	// MaxStepCount limits the model steps in the linearizability check of one partition key.
	// Exceeding it is a violation. Unlike a timeout, it gives the same verdict on every host.
	MaxStepCount int
	// ClockTolerance is the allowed error of an expiry. The default is 500 ms.
	ClockTolerance time.Duration
	// MaxStaleAge is the allowed age of a stale read. The default is 10 s.
	MaxStaleAge time.Duration
	// OutputDirectory, unless empty, receives the history and Porcupine's
	// visualizations if there is a violation.
	OutputDirectory string
}

// CheckResult is the result of one check.
type CheckResult struct {
	Name string `json:"name"`
	// CheckedCount is the number of calls, counters or attempts examined.
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

func (r *CheckResult) addViolation(format string, arguments ...any) {
	r.ViolationCount++
	if len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Report is the result of all checks.
type Report struct {
	OperationCount         int           `json:"operation_count"`
	AcknowledgedWriteCount int           `json:"acknowledged_write_count"`
	UnknownWriteCount      int           `json:"unknown_write_count"`
	NotAppliedWriteCount   int           `json:"not_applied_write_count"`
	ViolationCount         int           `json:"violation_count"`
	Checks                 []CheckResult `json:"checks"`
	OutputFiles            []string      `json:"output_files,omitempty"`
}

// String returns a summary with one line for each check and each example.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations; writes: %d acknowledged, %d unknown, %d not applied\n",
		r.OperationCount, r.AcknowledgedWriteCount, r.UnknownWriteCount, r.NotAppliedWriteCount)
	for _, check := range r.Checks {
		fmt.Fprintf(&text, "%-28s %8d checked, %d violations\n", check.Name, check.CheckedCount, check.ViolationCount)
		for _, example := range check.Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	for _, name := range r.OutputFiles {
		fmt.Fprintf(&text, "wrote %s\n", name)
	}
	return text.String()
}

// checker accumulates a Report.
type checker struct {
	options CheckOptions
	outputs map[string][]byte // by file name
}

// Check runs every check on the history of a Workload. The error concerns only
// the output files; the report is always valid.
func Check(calls History, options CheckOptions) (*Report, error) {
	options.MaxStepCount = cmp.Or(options.MaxStepCount, defaultMaxStepCount)
	options.ClockTolerance = cmp.Or(options.ClockTolerance, 500*time.Millisecond)
	options.MaxStaleAge = cmp.Or(options.MaxStaleAge, 10*time.Second)
	c := &checker{options: options, outputs: map[string][]byte{}}
	report := countOutcomes(calls)
	ledgerCalls := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return !call.IsInLedger })
	partitions := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return call.IsInLedger }).groupByPartition()
	for _, check := range []struct {
		name           string
		checkPartition func(History, *CheckResult)
	}{
		{CheckLinearizable, c.checkLinearizability},
		{CheckExactlyOnce, checkSums},
		{CheckRetries, checkRetries},
		{CheckVersions, checkVersions},
		{CheckExpiry, c.checkExpiry},
		{CheckStaleAge, c.checkStaleAge},
		{CheckErrors, checkErrors},
	} {
		result := CheckResult{Name: check.name}
		for _, partitionCalls := range partitions {
			check.checkPartition(partitionCalls, &result)
		}
		if check.name == CheckRetries || check.name == CheckErrors {
			check.checkPartition(ledgerCalls, &result)
		}
		report.Checks = append(report.Checks, result)
	}
	serializable, conserved := checkTransactions(calls)
	checkFloors(ledgerCalls, &conserved)
	outcomes := CheckOutcomes(ledgerCalls)
	serializable.ViolationCount += outcomes.ViolationCount
	serializable.Examples = append(serializable.Examples, outcomes.Examples...)
	report.Checks = append(report.Checks, serializable, conserved)
	for _, result := range report.Checks {
		report.ViolationCount += result.ViolationCount
	}
	if report.ViolationCount == 0 || options.OutputDirectory == "" {
		return report, nil
	}
	var lines bytes.Buffer
	err := errors.Join(calls.WriteJSONLines(&lines), os.MkdirAll(options.OutputDirectory, 0o755))
	c.outputs["history.jsonl"] = lines.Bytes()
	for name, data := range c.outputs {
		path := filepath.Join(options.OutputDirectory, name)
		err = errors.Join(err, os.WriteFile(path, data, 0o644))
		report.OutputFiles = append(report.OutputFiles, path)
	}
	return report, err
}

func countOutcomes(calls History) *Report {
	report := &Report{OperationCount: len(calls)}
	for _, call := range calls {
		switch outcome := call.GetOutcome(); {
		case !call.IsWrite():
		case outcome == onelogv1.Outcome_OUTCOME_UNKNOWN:
			report.UnknownWriteCount++
		case outcome == onelogv1.Outcome_OUTCOME_NOT_APPLIED:
			report.NotAppliedWriteCount++
		default:
			report.AcknowledgedWriteCount++
		}
	}
	return report
}

func (c *checker) checkLinearizability(calls History, result *CheckResult) {
	model, operations, partitionKey := newModel(), convertCalls(calls), calls[0].GetPartitionKey()
	result.CheckedCount += len(operations)
	// Beyond the limit every step fails, which ends the search.
	boundedModel, stepCount := model, 0
	boundedModel.Step = func(state, input, output any) (bool, any) {
		if stepCount++; stepCount > c.options.MaxStepCount {
			return false, state
		}
		return model.Step(state, input, output)
	}
	switch verdict, details := porcupine.CheckOperationsVerbose(boundedModel, operations, 0); {
	case verdict == porcupine.Ok:
	case stepCount > c.options.MaxStepCount:
		result.addViolation("partition %s: the check of %d calls exceeded its limit of %d steps", partitionKey, len(operations), c.options.MaxStepCount)
	default:
		result.addViolation("partition %s is not linearizable; first call outside the longest valid order: %s",
			partitionKey, describeFirstUnordered(operations, details))
		var page bytes.Buffer
		if len(c.outputs) < maxExampleCount && porcupine.Visualize(model, details, &page) == nil {
			c.outputs[partitionKey+".html"] = page.Bytes()
		}
	}
}

// describeFirstUnordered describes the call that returned first among those
// that the longest partial linearization lacks.
func describeFirstUnordered(operations []porcupine.Operation, details porcupine.LinearizationInfo) string {
	isOrdered := map[int]bool{}
	for _, order := range details.PartialLinearizations()[0] {
		if len(order) > len(isOrdered) {
			clear(isOrdered)
			for _, index := range order {
				isOrdered[index] = true
			}
		}
	}
	var first *porcupine.Operation
	for index := range operations {
		if !isOrdered[index] && (first == nil || operations[index].Return < first.Return) {
			first = &operations[index]
		}
	}
	return fmt.Sprintf("[%v, %v] %v -> %v", time.Duration(first.Call), time.Duration(first.Return), first.Input, first.Output)
}
