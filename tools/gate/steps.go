//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const lintPackage = "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0"

// step is a named group of checks.
type step struct {
	name string
	// programs must be in PATH.
	programs []string
	planJobs func(*planner) error
}

var steps = []step{
	{"lint", nil, (*planner).planGoLint},
	{"scripts", []string{"git", "mypy", "pyflakes3", "shellcheck"}, (*planner).planScriptLint},
	{"tools", nil, (*planner).planToolChecks},
	// The tag adds assertions.
	{"test", nil, func(p *planner) error {
		return p.planSuite(suite{packagePatterns: []string{"./..."}, namePattern: ".", tags: "invariants", hasOverlay: true})
	}},
	// A plain "go test" samples one crash point in 16.
	{"crash-points", nil, func(p *planner) error {
		return p.planSuite(suite{
			packagePatterns: []string{"./" + simulationPackage}, namePattern: "EveryOperation", hasOverlay: true, testArguments: []string{"-sim.stride=1"},
		})
	}},
	{"race", []string{"gcc"}, func(p *planner) error {
		return p.planSuite(suite{packagePatterns: []string{"./..."}, namePattern: ".", hasOverlay: true, hasRaceDetector: true})
	}},
	{"mutation", nil, (*planner).planMutations},
	{"external", []string{"chromium", "curl", "git", "jq", "promtool", "weed"}, (*planner).planExternalTests},
	{"clients", []string{"checkstyle", "git", "javac", "mvn", "mypy", "npm", "protoc"}, (*planner).planClientChecks},
	{"limits", nil, func(p *planner) error {
		return p.planSuite(suite{packagePatterns: []string{"./" + limitPackage}, namePattern: ".", tags: "external"})
	}},
	{"repro", []string{"git", "ip", "nft", "python3", "strace", "unshare"}, (*planner).planReproScripts},
}

// planner creates the jobs of the selected steps.
type planner struct {
	packagePattern, namePattern *regexp.Regexp
	workDirectory, overlayPath  string
	testTimeout                 time.Duration
	costs                       costTable

	// step is the name of the step that is being planned.
	step string
	jobs []*job
}

func (p *planner) addJob(jobClass class, name string, arguments ...string) *job {
	added := &job{class: jobClass, step: p.step, name: name, arguments: arguments}
	p.jobs = append(p.jobs, added)
	return added
}

func (p *planner) addPrerequisite(jobClass class, name string, arguments ...string) *job {
	added := p.addJob(jobClass, name, arguments...)
	added.isUrgent = true
	return added
}

func (p *planner) planGoLint() error {
	install := p.addPrerequisite(buildClass, "install", "go", "install", lintPackage)
	install.environment = []string{"GOBIN=" + p.workDirectory}
	for _, module := range []string{".", "bench/peers", "tools/replay"} {
		vet := p.addJob(buildClass, "vet:"+module, "go", "vet", "-tags=external", "./...")
		lint := p.addJob(buildClass, "golangci-lint:"+module, filepath.Join(p.workDirectory, "golangci-lint"), "run", "--build-tags=external", "./...")
		vet.directory, lint.directory, lint.prerequisites = module, module, []*job{install, vet}
	}
	p.addJob(buildClass, "vet:invariants", "go", "vet", "-tags=invariants", "./...")
	p.addJob(toolClass, "gofmt", "gofmt", "-l", ".").handleOutput = func(output string) ([]*job, error) {
		if output != "" {
			return nil, errors.New("gofmt would change these files")
		}
		return nil, nil
	}
	return nil
}

// planScriptLint lints all Python and shell files, and checks the types of the Python files that are not tests.
func (p *planner) planScriptLint() error {
	addFileCheck := func(name, command string) { p.addJob(toolClass, name, "bash", "-o", "pipefail", "-c", command) }
	addFileCheck("pyflakes", `git ls-files -z '*.py' | xargs -0 pyflakes3`)
	addFileCheck("shellcheck", `git grep -lzE '^#!/.*\b(ba)?sh$' -- ':!*.md' ':!*.go' | xargs -0 shellcheck`)
	addFileCheck("mypy", `git ls-files -z '*.py' ':!test/' ':!clients/' | xargs -0 mypy --cache-dir="$TMPDIR" `+
		`--disallow-untyped-defs --ignore-missing-imports --follow-imports=silent test/repro/run.py`)
	return nil
}

func (p *planner) planToolChecks() error {
	p.addJob(buildClass, "build-without-cgo", "go", "build", "./...").environment = []string{"CGO_ENABLED=0"}
	p.addJob(processClass, "replay", "go", "test", "-C", "tools/replay", "-count=1", ".")
	return nil
}

// planExternalTests adds the tests that need a browser, other servers, shell tools or the Git history.
func (p *planner) planExternalTests() error {
	return p.planSuite(suite{
		packagePatterns: []string{"./examples", "./test/manual", "./test/monitoring", "./test/compatibility", "./test/objectstorage"},
		namePattern:     "^TestExternal", tags: "external",
	})
}

// planClientChecks builds and installs each library in clients/, lints it, and runs the conformance suite.
func (p *planner) planClientChecks() error {
	directory := filepath.Join(p.workDirectory, p.step, "libraries")
	installs := map[string]*job{}
	for _, language := range []string{"java", "node", "python"} {
		install := p.addPrerequisite(toolClass, "install:"+language, "clients/install.sh", language, directory)
		p.addJob(toolClass, "lint:"+language, filepath.Join(directory, language, "lint")).prerequisites = []*job{install}
		installs[language] = install
	}
	p.addJob(toolClass, "tsc:status-page", "sh", "-c", `"$0" --allowJs --checkJs --noEmit --skipLibCheck --module nodenext --target es2022 `+
		"internal/server/statuspage/assets/*.js", filepath.Join(directory, "node/clients/node/node_modules/.bin/tsc")).prerequisites = []*job{installs["node"]}
	return p.planSuite(suite{
		packagePatterns: []string{"./test/conformance"}, namePattern: ".", tags: "external",
		testEnvironment: []string{"CLIENTS_INSTALL_DIRECTORY=" + directory}, prerequisites: slices.Collect(maps.Values(installs)),
	})
}

func (p *planner) planMutations() error {
	directory := filepath.Join(p.workDirectory, p.step)
	driver := filepath.Join(directory, "driver")
	build := p.addPrerequisite(toolClass, "driver", "go", "build", "-o", driver, "./test/mutation")
	prepare := p.addPrerequisite(buildClass, "prepare", driver, "-prepare", directory)
	prepare.prerequisites = []*job{build}
	p.planListedChecks(prepare, mutationClass, driver, "-prepared", directory)
	return nil
}

func (p *planner) planReproScripts() error {
	directory := filepath.Join(p.workDirectory, p.step)
	prepare := p.addPrerequisite(buildClass, "prepare", "test/repro/run.py", "--prepare", directory)
	p.planListedChecks(prepare, scriptClass, "test/repro/run.py", "--prepared", directory)
	return nil
}

// planListedChecks adds a job for each line "prepared NAME" that prepare prints. Its command is arguments, followed by NAME.
func (p *planner) planListedChecks(prepare *job, jobClass class, arguments ...string) {
	prepare.handleOutput = func(output string) (jobs []*job, err error) {
		if !strings.Contains(output, "prepared ") {
			return nil, fmt.Errorf("%v listed no check", prepare.arguments)
		}
		for line := range strings.SplitSeq(output, "\n") {
			if name, found := strings.CutPrefix(line, "prepared "); found && p.namePattern.MatchString(name) {
				jobs = append(jobs, &job{class: jobClass, step: prepare.step, name: name, isCheck: true, arguments: append(slices.Clone(arguments), name)})
			}
		}
		return jobs, nil
	}
}
