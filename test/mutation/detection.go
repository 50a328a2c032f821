package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	// baselineName selects no mutation.
	baselineName = "unchanged"
	// framingMarker precedes the lines of the testing package under -test.v=test2json.
	framingMarker = "\x16"
)

// findingPatterns match the description of a failed check, the most specific first.
var findingPatterns = []*regexp.Regexp{
	regexp.MustCompile(`VIOLATION.*|\w+ +\d+ checked, [1-9]\d* violations`),
	regexp.MustCompile(`(?m)^panic: .*|Error: .*(\n.*){0,2}`),
	regexp.MustCompile(`_test.go:\d+: expected .*`),
}

func extractFinding(output string) string {
	for _, pattern := range findingPatterns {
		if finding := pattern.FindString(output); finding != "" {
			return strings.Join(strings.Fields(finding), " ")
		}
	}
	return "see its output"
}

// detector runs the tests of mutations.
type detector struct {
	options
	workspace workspace
}

// checkMutation returns an error unless a test fails with the mutation. That is a detection only if the test
// passes without the mutation, which the first caller that needs the test checks for all.
func (d detector) checkMutation(ctx context.Context, current mutation) error {
	if directory := d.workspace.findBuild(current.name); filepath.Base(directory) != sharedBuildName {
		defer os.RemoveAll(directory)
	}
	isDetected := false
	for _, test := range current.tests {
		hasFailed, err := d.reportTest(ctx, current.name, test, max(d.seedCount, 1))
		if hasFailed {
			isDetected, err = true, d.checkBaseline(ctx, test)
		}
		if err != nil || (isDetected && !d.runsAllTests) {
			return err
		}
	}
	if !isDetected {
		return fmt.Errorf("no test detects %s", current.name)
	}
	return nil
}

func (d detector) checkBaseline(ctx context.Context, test testName) error {
	isClaimed, err := d.workspace.claimBaseline(test)
	if !isClaimed {
		return err
	}
	hasFailed, err := d.reportTest(ctx, baselineName, test, 1)
	if hasFailed {
		return fmt.Errorf("%s fails without a mutation", test.name)
	}
	return err
}

// reportTest runs a test with a mutation, prints the result, and reports whether it has failed with each seed.
func (d detector) reportTest(ctx context.Context, name string, test testName, seedCount uint) (bool, error) {
	binary, err := buildTest(ctx, d.workspace.findBuild(name), test.directory)
	var output string
	var failureCount uint
	for seed := uint(0); seed < seedCount && err == nil; seed++ {
		var hasFailed bool
		output, hasFailed, err = runTest(ctx, name, binary, test, seed)
		if !hasFailed {
			break
		}
		failureCount++
	}
	if d.outputDirectory != "" {
		path := filepath.Join(d.outputDirectory, name+"."+strings.ReplaceAll(test.name, "/", ".")+".log")
		err = errors.Join(err, os.MkdirAll(d.outputDirectory, 0o755), os.WriteFile(path, []byte(output), 0o644))
	}
	switch {
	case err != nil:
		return false, fmt.Errorf("run %s with mutation %s: %w\n%.4000s", test.name, name, err, output)
	case failureCount == seedCount:
		fmt.Printf("%-29s FAILS  %s: %.160s\n", name, test.name, extractFinding(output))
	default:
		fmt.Printf("%-29s passes %s with REPLAY_SEED=%d\n", name, test.name, failureCount)
	}
	return failureCount == seedCount, nil
}

// failureWatcher collects a test's output, and calls handleFailure when that reports a failed test or subtest.
type failureWatcher struct {
	output        []byte
	handleFailure func()
}

func (w *failureWatcher) Write(data []byte) (int, error) {
	const failureLine = framingMarker + "--- FAIL: "
	start := max(len(w.output)-len(failureLine), 0)
	w.output = append(w.output, data...)
	if bytes.Contains(w.output[start:], []byte(failureLine)) {
		w.handleFailure()
	}
	return len(data), nil
}

// runTest returns an error unless the test started, and then ended or failed.
func runTest(ctx context.Context, mutationName, binary string, test testName, seed uint) (output string, hasFailed bool, err error) {
	temporaryDirectory, err := os.MkdirTemp("", "")
	if err != nil {
		return "", false, err
	}
	defer os.RemoveAll(temporaryDirectory)
	pattern := "^" + strings.ReplaceAll(test.name, "/", "$/^") + "$"
	command := exec.CommandContext(ctx, binary, "-test.v=test2json", "-test.failfast", "-test.timeout=20m", "-test.run", pattern)
	command.Dir = test.directory
	// GOFLAGS reaches the tests that build a server. RAPID_SEED=0 would be random.
	command.Env = append(command.Environ(), selectionVariable+"="+mutationName, "TMPDIR="+temporaryDirectory,
		"RAPID_NOFAILFILE=true", fmt.Sprint("REPLAY_SEED=", seed), fmt.Sprint("RAPID_SEED=", seed+1), "DEVTEST_BINARY_DIRECTORY="+filepath.Dir(binary),
		"GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+filepath.Join(filepath.Dir(binary), serverOverlayName))
	watcher := &failureWatcher{handleFailure: func() {}}
	command.Stdout, command.Stderr = watcher, watcher
	if test.directory == randomFaultsTest.directory {
		// -test.failfast does not stop parallel subtests, and a simulation has nothing to clean up.
		watcher.handleFailure = func() { _ = command.Process.Kill() }
		if test != randomFaultsTest {
			// A bubble runs one goroutine at a time, so more threads only add wakeups.
			command.Env = append(command.Env, "GOMAXPROCS=1")
		}
	}
	runErr := command.Run()
	output = strings.ReplaceAll(string(watcher.output), framingMarker, "")
	if ctx.Err() != nil {
		return "", false, ctx.Err()
	}
	if !strings.Contains(output, "=== RUN   "+test.name+"\n") || strings.Contains(output, "\t# github.com/") {
		return output, false, errors.New("the test does not exist, or the server does not compile")
	}
	if strings.Contains(output, "panic: test timed out") {
		return output, false, errors.New("the test timed out, which is not a detection")
	}
	return output, runErr != nil, nil
}
