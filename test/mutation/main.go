// Command mutation shows that the checks can fail. It compiles each deliberate
// bug into the tests through "go test -overlay", so that no source file changes,
// and reports which tests detect it. Run it from the module's root:
//
//	go run ./test/mutation [-all] [-seeds N] [-parallel N] [-output DIRECTORY] [NAME...]
//
// The tests have the overlay of tools/replay and fixed seeds, so a commit always gets the same result.
// Every commit changes the schedules, so check a new mutation with -seeds 20.
//
// It fails if a replacement no longer matches, a mutation does not compile, a
// detecting test also fails without the mutation, or no test detects a mutation.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Only the tests get the patches of tools/replay, not the servers that they build.
const testOverlayName, serverOverlayName = "test-overlay.json", "server-overlay.json"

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

// options are the command's flags.
type options struct {
	parallelism, seedCount uint
	outputDirectory        string
	runsAllTests           bool
}

func main() {
	var flags options
	flag.UintVar(&flags.parallelism, "parallel", uint(runtime.NumCPU()/2), "number of concurrent tests")
	flag.UintVar(&flags.seedCount, "seeds", 1, "number of seeds, with each of which a test must fail to detect a mutation")
	flag.StringVar(&flags.outputDirectory, "output", "", "directory that keeps each test's output")
	flag.BoolVar(&flags.runsAllTests, "all", false, "run the other tests of a mutation after one has detected it")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutations(ctx, flag.Args(), flags)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

// selectMutations returns the named mutations, or all, after one that changes
// nothing and has all their tests.
func selectMutations(names []string) ([]mutation, error) {
	selected := []mutation{{name: "unchanged"}}
	for _, current := range mutations {
		if len(names) > 0 && !slices.Contains(names, current.name) {
			continue
		}
		selected = append(selected, current)
		for _, test := range current.tests {
			if !slices.Contains(selected[0].tests, test) {
				selected[0].tests = append(selected[0].tests, test)
			}
		}
	}
	if len(selected) <= len(names) {
		return nil, fmt.Errorf("names %q include an unknown or repeated mutation", names)
	}
	return selected, nil
}

func runMutations(ctx context.Context, names []string, flags options) error {
	startTime := time.Now()
	selected, err := selectMutations(names)
	if err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp("", "onelog-mutation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	replayOverlay, err := generateReplayOverlay(ctx, filepath.Join(workDirectory, "replay"))
	if err != nil {
		return err
	}
	for _, current := range selected {
		if err := writeOverlays(current, replayOverlay, ".", filepath.Join(workDirectory, current.name)); err != nil {
			return err
		}
	}
	// reportTest runs a test with a mutation, prints the result, and reports whether it has failed with each seed.
	reportTest := func(name string, test testName, seedCount uint) (bool, error) {
		directory := filepath.Join(workDirectory, name)
		binary, err := buildTest(ctx, directory, test)
		defer os.Remove(binary)
		var output string
		var failureCount uint
		for seed := uint(0); seed < seedCount && err == nil; seed++ {
			var hasFailed bool
			if output, hasFailed, err = runTest(ctx, directory, binary, test, seed); !hasFailed {
				break
			}
			failureCount++
		}
		if flags.outputDirectory != "" {
			path := filepath.Join(flags.outputDirectory, name+"."+strings.ReplaceAll(test.name, "/", ".")+".log")
			err = errors.Join(err, os.MkdirAll(flags.outputDirectory, 0o755), os.WriteFile(path, []byte(output), 0o644))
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
	// A failure is a detection only if the test passes without the mutation.
	checkUnchanged := map[testName]func() error{}
	for _, test := range selected[0].tests {
		checkUnchanged[test] = sync.OnceValue(func() error {
			hasFailed, err := reportTest(selected[0].name, test, 1)
			if hasFailed {
				return fmt.Errorf("%s fails without a mutation", test.name)
			}
			return err
		})
	}
	checkMutation := func(current mutation) error {
		isDetected := false
		for _, test := range current.tests {
			hasFailed, err := reportTest(current.name, test, max(flags.seedCount, 1))
			if hasFailed {
				isDetected, err = true, checkUnchanged[test]()
			}
			if err != nil || (isDetected && !flags.runsAllTests) {
				return err
			}
		}
		if !isDetected {
			return fmt.Errorf("no test detects %s", current.name)
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(int(max(flags.parallelism, 1)))
	results := make([]error, len(selected)-1)
	for index, current := range selected[1:] {
		group.Go(func() error {
			results[index] = checkMutation(current)
			return nil
		})
	}
	err = errors.Join(group.Wait(), errors.Join(results...))
	if err == nil {
		fmt.Printf("Detected all %d mutations in %v\n", len(selected)-1, time.Since(startTime).Round(time.Second))
	}
	return err
}

// overlay is the file format of "go build -overlay".
type overlay struct{ Replace map[string]string }

func (o overlay) writeFile(path string) error {
	encoded, err := json.Marshal(o)
	return errors.Join(err, os.WriteFile(path, encoded, 0o644))
}

func generateReplayOverlay(ctx context.Context, directory string) (result overlay, err error) {
	if output, err := exec.CommandContext(ctx, "go", "run", "-C", "tools/replay", ".", directory).CombinedOutput(); err != nil {
		return result, fmt.Errorf("generate the replay overlay: %w\n%s", err, output)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "overlay.json"))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	return result, err
}

// writeOverlays writes the mutated sources and both overlay files to directory.
func writeOverlays(current mutation, replayOverlay overlay, moduleRoot, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	mutated := overlay{map[string]string{}}
	for _, change := range current.replacements {
		originalPath, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		if err != nil {
			return err
		}
		source, err := os.ReadFile(cmp.Or(mutated.Replace[originalPath], originalPath))
		if err != nil {
			return err
		}
		if !strings.Contains(string(source), change.original) {
			return fmt.Errorf("%s no longer contains %q: update mutation %s in test/mutation/mutations.go", change.path, change.original, current.name)
		}
		mutated.Replace[originalPath] = filepath.Join(directory, strings.ReplaceAll(change.path, "/", "-"))
		if err := os.WriteFile(mutated.Replace[originalPath], []byte(strings.ReplaceAll(string(source), change.original, change.mutated)), 0o644); err != nil {
			return err
		}
	}
	err := mutated.writeFile(filepath.Join(directory, serverOverlayName))
	maps.Copy(mutated.Replace, replayOverlay.Replace)
	return errors.Join(err, mutated.writeFile(filepath.Join(directory, testOverlayName)))
}

// buildTest returns the path of a new binary. The caller removes it.
func buildTest(ctx context.Context, directory string, test testName) (string, error) {
	binary := filepath.Join(directory, strings.ReplaceAll(test.directory+"/"+test.name, "/", "-")+".test")
	output, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", filepath.Join(directory, testOverlayName), "-o", binary, "./"+test.directory).CombinedOutput()
	if err != nil {
		return binary, fmt.Errorf("build %s: %w\n%.4000s", test.directory, err, output)
	}
	return binary, nil
}

// runTest returns an error unless the test started and ended.
func runTest(ctx context.Context, directory, binary string, test testName, seed uint) (output string, hasFailed bool, err error) {
	pattern := "^" + strings.ReplaceAll(test.name, "/", "$/^") + "$"
	command := exec.CommandContext(ctx, binary, "-test.v", "-test.failfast", "-test.timeout=20m", "-test.run", pattern)
	command.Dir = test.directory
	// GOFLAGS reaches the tests that build the server. A failed test's files go to directory. RAPID_SEED=0 would be random.
	command.Env = append(command.Environ(), "TMPDIR="+directory, "RAPID_NOFAILFILE=true", fmt.Sprint("REPLAY_SEED=", seed), fmt.Sprint("RAPID_SEED=", seed+1),
		"GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+filepath.Join(directory, serverOverlayName))
	combined, runErr := command.CombinedOutput()
	output = string(combined)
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
