//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// A failure prints this many bytes from each end of the job's output.
	excerptSize      = 8 << 10
	slowestJobCount  = 15
	progressInterval = time.Minute
)

// report prints failures as they occur, and a summary at the end.
type report struct {
	writer    io.Writer
	isVerbose bool
	startTime time.Time
	// measuredCosts gets the costs of the jobs that passed.
	measuredCosts costTable

	results      []result
	progressTime time.Duration
}

// formatRepeatCommand returns the command that runs a job again, with its prerequisites.
func formatRepeatCommand(current *job) string {
	command := "go run ./tools/gate -steps " + current.step
	if current.packagePath != "" {
		command += " -packages '^" + current.packagePath + "$'"
	}
	if current.isCheck {
		name, _, _ := strings.Cut(current.name, "/")
		command += " -run '^" + name + "$'"
	}
	return command
}

func formatExcerpt(output string) string {
	if len(output) > 2*excerptSize {
		output = output[:excerptSize] + "\n[...]\n" + output[len(output)-excerptSize:]
	}
	return "    " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n    ")
}

// addResult keeps the directory of a job only if it failed.
func (r *report) addResult(outcome result) {
	switch {
	case outcome.err == nil:
		r.measuredCosts.recordResult(outcome)
		_ = os.RemoveAll(outcome.directory) // A leftover mount costs only disk space.
		if outcome.job.printsOutput {
			fmt.Fprint(r.writer, outcome.output)
		}
		if r.isVerbose {
			fmt.Fprintf(r.writer, "ok %s (%.1f s, %.1f core-s)\n", outcome.job.getKey(), outcome.seconds, outcome.coreSeconds)
		}
	case !errors.Is(outcome.err, errPrerequisiteFailed):
		fmt.Fprintf(r.writer, "--- FAIL: %s (%s, %.1f s)\n    %s\n%s\n    files: %s\n    repeat: %s\n",
			outcome.job.name, strings.TrimSpace(outcome.job.step+" "+outcome.job.packagePath), outcome.seconds,
			strings.ReplaceAll(outcome.err.Error(), "\n", "; "), formatExcerpt(outcome.output), outcome.directory, formatRepeatCommand(outcome.job))
	}
	outcome.output = ""
	r.results = append(r.results, outcome)
	if elapsed := time.Since(r.startTime); elapsed >= r.progressTime+progressInterval {
		r.progressTime = elapsed
		fmt.Fprintf(r.writer, "%d jobs finished after %.0f s\n", len(r.results), elapsed.Seconds())
	}
}

// stepTotals sums the results of a step.
type stepTotals struct {
	cost
	jobCount, checkCount, failureCount int
	// endSeconds is the time from the start of the run to the end of the last job.
	endSeconds float64
}

func (r *report) sumResults(stepName string) (totals stepTotals) {
	for _, outcome := range r.results {
		if stepName != "" && outcome.job.step != stepName {
			continue
		}
		totals.jobCount++
		totals.seconds += outcome.seconds
		totals.coreSeconds += outcome.coreSeconds
		totals.endSeconds = max(totals.endSeconds, outcome.startTime.Sub(r.startTime).Seconds()+outcome.seconds)
		if outcome.job.isCheck {
			totals.checkCount++
		}
		if outcome.err != nil {
			totals.failureCount++
		}
	}
	return totals
}

// printSummary returns an error if a job failed.
func (r *report) printSummary() error {
	table := tabwriter.NewWriter(r.writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nstep\tjobs\tfailed\tjob-seconds\tcore-seconds\tended after")
	for _, current := range append(slices.Clone(steps), step{}) {
		if totals := r.sumResults(current.name); totals.jobCount > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.0f s\n",
				cmp.Or(current.name, "all"), totals.jobCount, totals.failureCount, totals.seconds, totals.coreSeconds, totals.endSeconds)
		}
	}
	fmt.Fprintln(table, "\nseconds\tcore-seconds\tMiB\tslowest jobs")
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(b.seconds, a.seconds) })
	for _, outcome := range r.results[:min(len(r.results), slowestJobCount)] {
		fmt.Fprintf(table, "%.0f\t%.0f\t%.0f\t%s\n", outcome.seconds, outcome.coreSeconds, outcome.memoryMiB, outcome.job.getKey())
	}
	fmt.Fprintln(table)
	err := table.Flush()
	for _, outcome := range r.results {
		if outcome.err != nil && !errors.Is(outcome.err, errPrerequisiteFailed) {
			fmt.Fprintf(r.writer, "FAILED: %s\n    %s\n", outcome.job.getKey(), formatRepeatCommand(outcome.job))
		}
	}
	if totals := r.sumResults(""); totals.failureCount > 0 {
		return fmt.Errorf("%d of %d jobs failed or lacked a prerequisite", totals.failureCount, totals.jobCount)
	}
	return err
}
