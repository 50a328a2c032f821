//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	modulePrefix      = "github.com/dorellpay/onelog/"
	simulationPackage = "internal/testkit/sim"
	limitPackage      = "test/limits"
	// randomFaultTest checks the sums of its subtests' counters, so they must share a process.
	randomFaultTest = "TestSimulation_KeepsPromisesUnderRandomFaults"
	// raceSeedCount seeds of randomFaultTest run under the race detector.
	raceSeedCount = 8
)

var (
	randomFaultClass = class{threadCount: 4, minCores: 4, defaultSeconds: 120}
	// serverPackages are the main packages that many tests build through devtest.
	serverPackages = []string{"./cmd/onelog", "./internal/testkit/faultnode/faultnode"}
	// testNamePattern matches what "go test" runs without -bench.
	testNamePattern = regexp.MustCompile(`^(Test|Example|Fuzz)\S*$`)
)

// suite is the tests of some packages in one build configuration.
type suite struct {
	packagePatterns []string
	// namePattern is the argument of -test.list.
	namePattern string
	// tags apply also to the servers that tests build.
	tags       string
	hasOverlay bool
	// hasRaceDetector omits the tests that start servers, with -short. .ci/soak runs those with the race detector.
	hasRaceDetector bool
	testArguments   []string
	testEnvironment []string
	// prerequisites precede the tests, but not their builds.
	prerequisites []*job
}

// testPackage is a package with tests.
type testPackage struct {
	path          string
	startsServers bool
}

func (p *planner) listPackages(s suite) ([]testPackage, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}`
	command := exec.Command("go", slices.Concat([]string{"list", "-tags=" + s.tags, "-f", format}, s.packagePatterns)...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages %v: %w", s.packagePatterns, err)
	}
	var packages []testPackage
	for line := range strings.Lines(string(output)) {
		path, imports, _ := strings.Cut(strings.TrimPrefix(line, modulePrefix), " ")
		usesCluster := strings.Contains(imports, "/testkit/devtest") || strings.Contains(imports, "/testkit/clustertest")
		if p.packagePattern.MatchString(path) {
			packages = append(packages, testPackage{path, usesCluster && path != simulationPackage && !s.hasRaceDetector})
		}
	}
	return packages, nil
}

// planSuite adds the builds of a suite. Each test binary then lists its tests, which become jobs.
func (p *planner) planSuite(s suite) error {
	packages, err := p.listPackages(s)
	if err != nil || len(packages) == 0 {
		return err
	}
	flags := []string{"-tags=" + s.tags}
	if s.hasOverlay {
		flags = append(flags, "-overlay="+p.overlayPath)
	}
	if s.hasRaceDetector {
		flags = append(flags, "-race")
	}
	// Concurrent go commands would each compile the common dependencies. With -e, the links report the errors.
	compile := p.addPrerequisite(buildClass, "compile", slices.Concat([]string{"go", "list", "-e", "-export", "-test"}, flags)...)
	directory := filepath.Join(p.workDirectory, p.step)
	if slices.ContainsFunc(packages, func(current testPackage) bool { return current.startsServers }) {
		servers := p.addPrerequisite(buildClass, "servers",
			slices.Concat([]string{"go", "build", "-buildvcs=false", "-tags=" + s.tags, "-o", directory + "/"}, serverPackages)...)
		s.prerequisites = append(s.prerequisites, servers)
		if !s.hasOverlay {
			servers.prerequisites = []*job{compile}
		}
	}
	for _, current := range packages {
		compile.arguments = append(compile.arguments, "./"+current.path)
		binary := filepath.Join(directory, strings.ReplaceAll(current.path, "/", "-")+".test")
		link := p.addPrerequisite(toolClass, "link",
			slices.Concat([]string{"go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", binary}, flags, []string{"./" + current.path})...)
		link.packagePath, link.prerequisites = current.path, []*job{compile}
		list := p.addPrerequisite(toolClass, "list", binary, "-test.list="+s.namePattern)
		list.packagePath, list.directory, list.prerequisites = current.path, current.path, []*job{link}
		template := p.newTestJob(s, current, binary)
		list.handleOutput = func(output string) ([]*job, error) { return p.planTests(s, template, output) }
	}
	return nil
}

// newTestJob returns what the jobs of a package's tests have in common.
func (p *planner) newTestJob(s suite, current testPackage, binary string) job {
	test := job{
		class: unitClass, step: p.step, packagePath: current.path, directory: current.path,
		isCheck: true, isDivisible: !current.startsServers,
		arguments: slices.Concat([]string{binary, "-test.v", "-test.paniconexit0", "-test.timeout=" + p.testTimeout.String()}, s.testArguments),
		environment: append([]string{
			"GOFLAGS=" + os.Getenv("GOFLAGS") + " -tags=" + s.tags,
			"DEVTEST_BINARY_DIRECTORY=" + filepath.Dir(binary),
		}, s.testEnvironment...),
	}
	if s.hasRaceDetector {
		// By default each process sleeps for a second before it exits.
		test.environment = append(test.environment, "GORACE=atexit_sleep_ms=100")
		if current.path != simulationPackage {
			test.arguments = append(test.arguments, "-test.short")
		}
	}
	switch {
	case current.path == simulationPackage:
		// A bubble runs one goroutine at a time, and the race detector crashes when two threads run its timers (golang/go#78156).
		test.class = simulationClass
	case current.path == limitPackage:
		test.class, test.prerequisites = limitClass, s.prerequisites
	case current.startsServers:
		test.class, test.prerequisites = processClass, s.prerequisites
	}
	return test
}

// planTests returns the jobs for the output of -test.list. Each fails unless its output has the test's result.
func (p *planner) planTests(s suite, template job, listing string) (jobs []*job, err error) {
	if listing == "" {
		return nil, fmt.Errorf("-test.list=%s names no test", s.namePattern)
	}
	for name := range strings.SplitSeq(listing, "\n") {
		if !testNamePattern.MatchString(name) || !p.namePattern.MatchString(name) {
			continue
		}
		test := template
		test.name = name
		test.handleOutput = func(output string) ([]*job, error) { return nil, checkTestRan(name, output) }
		switch {
		case name == randomFaultTest && s.hasRaceDetector:
			test.isDivisible = false
			for seed := 1; seed <= raceSeedCount; seed++ {
				part := divideTest(test, nil)[0]
				part.name, part.arguments = fmt.Sprint(name, "/", seed), append(part.arguments, fmt.Sprint("-sim.seed=", seed))
				jobs = append(jobs, part)
			}
		case name == randomFaultTest:
			test.class, test.isDivisible = randomFaultClass, false
			jobs = append(jobs, divideTest(test, nil)...)
		default:
			jobs = append(jobs, divideTest(test, p.costs.listSubtests(test.getKey()))...)
		}
	}
	return jobs, nil
}

func checkTestRan(name, output string) error {
	if !strings.Contains(output, "--- PASS: "+name+" (") && !strings.Contains(output, "--- SKIP: "+name+" (") {
		return fmt.Errorf("-test.list names %s, but it did not run to its end", name)
	}
	return nil
}
