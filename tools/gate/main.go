//go:build linux

// Command gate runs all tests and checks from one queue, with fixed seeds. Run it from the module's root:
//
//	go run ./tools/gate [-steps test,race] [-packages REGEXP] [-run REGEXP] [-cores N] [-update]
//
// It builds each test binary once, and runs each top-level test as a process. CONTRIBUTING.md describes the steps.
package main

import (
	"cmp"
	"context"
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
	"syscall"
	"time"

	"github.com/pbnjay/memory"
)

// cleanupTimeout is the time that a test gets beyond its own timeout, to print its goroutines.
const cleanupTimeout = 30 * time.Second

// defaultEnvironment applies where the caller has set no value.
var defaultEnvironment = map[string]string{
	// These fix the schedule of every synctest bubble, and the inputs of the property tests.
	"REPLAY_SEED": "0",
	"RAPID_SEED":  "1",
}

// options are the command's flags.
type options struct {
	stepNames                   string
	packagePattern, namePattern *regexp.Regexp
	coreCount, memoryGiB        uint
	timeout                     time.Duration
	updatesCosts, isVerbose     bool
}

func listStepNames() (names []string) {
	for _, current := range steps {
		names = append(names, current.name)
	}
	return names
}

func main() {
	flags := options{packagePattern: new(regexp.Regexp), namePattern: new(regexp.Regexp)}
	matchAll := regexp.MustCompile("")
	flag.StringVar(&flags.stepNames, "steps", strings.Join(listStepNames(), ","), "steps to run, separated by commas")
	flag.TextVar(flags.packagePattern, "packages", matchAll, "`regexp` for the directories of the packages to test, such as ^internal/kv$")
	flag.TextVar(flags.namePattern, "run", matchAll, "`regexp` for the names of top-level tests, mutations and scripts")
	flag.UintVar(&flags.coreCount, "cores", uint(runtime.NumCPU()), "cores that the running jobs may reserve")
	flag.UintVar(&flags.memoryGiB, "memory", uint(max(memory.TotalMemory()>>31, 1)), "GiB that the running jobs may reserve")
	flag.DurationVar(&flags.timeout, "timeout", 10*time.Minute, "timeout of each job")
	flag.BoolVar(&flags.updatesCosts, "update", false, "write the costs of the jobs that passed to "+costTablePath)
	flag.BoolVar(&flags.isVerbose, "v", false, "print each job that passed")
	flag.Parse()
	if flag.NArg() > 0 || flags.coreCount == 0 || flags.memoryGiB == 0 || flags.timeout <= 0 {
		fmt.Fprintln(os.Stderr, "gate: expected only flags, with positive values of -cores, -memory and -timeout")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runGate(ctx, flags)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "gate:", err)
		os.Exit(1)
	}
}

func selectSteps(names string) (selected []step, err error) {
	for _, name := range slices.Compact(slices.Sorted(strings.SplitSeq(names, ","))) {
		index := slices.Index(listStepNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown step %q, expected one of %v", name, listStepNames())
		}
		for _, program := range steps[index].programs {
			_, err := exec.LookPath(program)
			if err != nil {
				return nil, fmt.Errorf("step %s needs %s: run .ci/run, which installs it, or select other steps with -steps", name, program)
			}
		}
		selected = append(selected, steps[index])
	}
	return selected, nil
}

// planJobs returns the initial jobs. Their binaries go to workDirectory.
func planJobs(flags options, selected []step, costs costTable, workDirectory string) ([]*job, error) {
	for name, value := range defaultEnvironment {
		err := os.Setenv(name, cmp.Or(os.Getenv(name), value))
		if err != nil {
			return nil, err
		}
	}
	output, err := exec.Command("go", "run", "-C", "tools/replay", ".", workDirectory).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("generate the replay overlay: %w\n%s", err, output)
	}
	p := &planner{
		packagePattern: flags.packagePattern, namePattern: flags.namePattern, testTimeout: flags.timeout, costs: costs,
		workDirectory: workDirectory, overlayPath: filepath.Join(workDirectory, "overlay.json"),
	}
	for _, current := range selected {
		p.step = current.name
		err = errors.Join(err, current.planJobs(p))
	}
	return p.jobs, err
}

func runGate(ctx context.Context, flags options) error {
	summary := &report{writer: os.Stdout, isVerbose: flags.isVerbose, startTime: time.Now(), measuredCosts: costTable{}}
	selected, stepErr := selectSteps(flags.stepNames)
	costs, tableErr := readCostTable(costTablePath)
	if stepErr != nil || tableErr != nil {
		return errors.Join(stepErr, tableErr)
	}
	directory, err := os.MkdirTemp("", "gate-")
	if err != nil {
		return err
	}
	defer os.Remove(directory) // It stays if it has the files of a failed job.
	workDirectory := filepath.Join(directory, "build")
	defer os.RemoveAll(workDirectory)
	jobs, err := planJobs(flags, selected, costs, workDirectory)
	if err != nil {
		return err
	}
	jobQueue := &queue{
		capacity: resources{float64(flags.coreCount), float64(flags.memoryGiB << 10)}, costs: costs, reportResult: summary.addResult,
		runJob: executor{directory, int(flags.coreCount), flags.timeout + cleanupTimeout}.runJob,
	}
	queueErr := jobQueue.runJobs(ctx, jobs)
	err = errors.Join(queueErr, summary.printSummary())
	isFiltered := flags.packagePattern.String()+flags.namePattern.String() != ""
	if err == nil && isFiltered && summary.sumResults("").checkCount == 0 {
		return errors.New("-packages and -run select no test")
	}
	if flags.updatesCosts {
		if err == nil && !isFiltered {
			// These steps ran completely, so their other rows belong to jobs that no longer exist.
			for _, current := range selected {
				maps.DeleteFunc(costs, func(key string, _ cost) bool { return strings.HasPrefix(key, current.name+" ") })
			}
		}
		maps.Copy(costs, summary.measuredCosts)
		err = errors.Join(err, costs.writeFile(costTablePath))
	}
	if err == nil {
		fmt.Printf("All %d jobs passed in %.0f s.\n", len(summary.results), time.Since(summary.startTime).Seconds())
	}
	return err
}
