// Command mutation shows that the checks can fail. It compiles each deliberate
// bug into the tests through "go test -overlay", so that no source file changes,
// and reports which tests detect it. Run it from the module's root:
//
//	go run ./test/mutation [-all] [-parallel N] [-output DIRECTORY] [NAME...]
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

func main() {
	parallelism := flag.Int("parallel", max(runtime.NumCPU()/2, 1), "number of concurrent tests")
	outputDirectory := flag.String("output", "", "directory that keeps each test's output")
	runsAllTests := flag.Bool("all", false, "run the other tests of a mutation after one has detected it")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutations(ctx, flag.Args(), max(*parallelism, 1), *outputDirectory, *runsAllTests)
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

func runMutations(ctx context.Context, names []string, parallelism int, outputDirectory string, runsAllTests bool) error {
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
	for _, current := range selected {
		if err := writeOverlay(current, ".", filepath.Join(workDirectory, current.name)); err != nil {
			return err
		}
	}
	// reportTest runs a test with a mutation, prints the result, and reports whether the test has failed.
	reportTest := func(name string, test testName) (bool, error) {
		output, hasFailed, err := runTest(ctx, filepath.Join(workDirectory, name), test)
		if outputDirectory != "" {
			path := filepath.Join(outputDirectory, name+"."+strings.ReplaceAll(test.name, "/", ".")+".log")
			err = errors.Join(err, os.MkdirAll(outputDirectory, 0o755), os.WriteFile(path, []byte(output), 0o644))
		}
		switch {
		case err != nil:
			return false, fmt.Errorf("run %s with mutation %s: %w\n%.4000s", test.name, name, err, output)
		case hasFailed:
			fmt.Printf("%-29s FAILS  %s: %.160s\n", name, test.name, extractFinding(output))
		default:
			fmt.Printf("%-29s passes %s\n", name, test.name)
		}
		return hasFailed, nil
	}
	// A failure is a detection only if the test passes without the mutation.
	checkUnchanged := map[testName]func() error{}
	for _, test := range selected[0].tests {
		checkUnchanged[test] = sync.OnceValue(func() error {
			hasFailed, err := reportTest(selected[0].name, test)
			if hasFailed {
				return fmt.Errorf("%s fails without a mutation", test.name)
			}
			return err
		})
	}
	checkMutation := func(current mutation) error {
		isDetected := false
		for _, test := range current.tests {
			hasFailed, err := reportTest(current.name, test)
			if hasFailed {
				isDetected, err = true, checkUnchanged[test]()
			}
			if err != nil || (isDetected && !runsAllTests) {
				return err
			}
		}
		if !isDetected {
			return fmt.Errorf("no test detects %s", current.name)
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(parallelism)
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

// writeOverlay writes the mutated sources and overlay.json to directory.
func writeOverlay(current mutation, moduleRoot, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for _, change := range current.replacements {
		originalPath, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		if err != nil {
			return err
		}
		source, err := os.ReadFile(cmp.Or(overlay.Replace[originalPath], originalPath))
		if err != nil {
			return err
		}
		if !strings.Contains(string(source), change.original) {
			return fmt.Errorf("%s no longer contains %q: update mutation %s in test/mutation/mutations.go", change.path, change.original, current.name)
		}
		overlay.Replace[originalPath] = filepath.Join(directory, strings.ReplaceAll(change.path, "/", "-"))
		if err := os.WriteFile(overlay.Replace[originalPath], []byte(strings.ReplaceAll(string(source), change.original, change.mutated)), 0o644); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(overlay)
	return errors.Join(err, os.WriteFile(filepath.Join(directory, "overlay.json"), encoded, 0o644))
}

// runTest returns an error unless the test compiled, started and ended.
func runTest(ctx context.Context, directory string, test testName) (output string, hasFailed bool, err error) {
	pattern := "^" + strings.ReplaceAll(test.name, "/", "$/^") + "$"
	command := exec.CommandContext(ctx, "go", "test", "-v", "-count=1", "-failfast", "-vet=off", "-timeout=3m", "-run", pattern, "./"+test.directory)
	// GOFLAGS also reaches the tests that build the server. A failed test's files go to directory.
	command.Env = append(os.Environ(), "TMPDIR="+directory, "RAPID_NOFAILFILE=true",
		"GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+filepath.Join(directory, "overlay.json"))
	combined, runErr := command.CombinedOutput()
	output = string(combined)
	if ctx.Err() != nil {
		return "", false, ctx.Err()
	}
	if !strings.Contains(output, "=== RUN   "+test.name+"\n") || strings.Contains(output, "\t# github.com/") {
		return output, false, errors.New("the test does not exist, or it or the server does not compile")
	}
	if strings.Contains(output, "panic: test timed out") {
		return output, false, errors.New("the test timed out, which is not a detection")
	}
	return output, runErr != nil, nil
}
