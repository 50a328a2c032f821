//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// terminationTimeout is the time from SIGTERM to SIGKILL, in which a job can remove its mounts.
const terminationTimeout = 10 * time.Second

// class is the resource profile of a kind of job.
type class struct {
	// threadCount is the job's GOMAXPROCS.
	threadCount int
	// minCores is the least that the job reserves.
	minCores float64
	// isRealTime marks jobs whose processes have timeouts in real time. They reserve more cores
	// than they use on average, and all other jobs run with the lowest scheduling priority.
	isRealTime bool
	// defaultSeconds is the expected duration of a job that the cost table does not have.
	defaultSeconds float64
	// printsOutput makes the report print the output also if the job passes.
	printsOutput bool
}

var (
	buildClass      = class{threadCount: 16, minCores: 4, defaultSeconds: 60}
	toolClass       = class{threadCount: 2, minCores: 1, defaultSeconds: 2}
	unitClass       = class{threadCount: 4, minCores: 0.5, defaultSeconds: 2, isRealTime: true}
	simulationClass = class{threadCount: 1, minCores: 1, defaultSeconds: 20}
	processClass    = class{threadCount: 4, minCores: 2, defaultSeconds: 20, isRealTime: true}
	mutationClass   = class{threadCount: 4, minCores: 1, defaultSeconds: 20, isRealTime: true}
	// The scripts of test/repro mostly wait. Their output is one line with the verdict.
	scriptClass = class{threadCount: 4, minCores: 1, defaultSeconds: 120, isRealTime: true, printsOutput: true}
	// A client that is short of CPU stalls under the loads of test/limits, and nodes rightly close its connections.
	limitClass = class{threadCount: 16, minCores: 12, defaultSeconds: 60, isRealTime: true}
)

// job is one process, with its descendants.
type job struct {
	class
	step string
	// packagePath is relative to the module's root, and empty unless the job concerns one package.
	packagePath string
	name        string
	// isCheck marks a test, a mutation or a script, which -run selects by name.
	isCheck bool
	// isDivisible marks a test whose subtests can run in separate processes.
	isDivisible bool

	directory   string
	arguments   []string
	environment []string

	// prerequisites must succeed before the job starts.
	prerequisites []*job
	// isUrgent marks a job on which others depend. It starts before those that are not.
	isUrgent bool
	// handleOutput, if set, gets the output of a process that exited with status 0.
	// It returns further jobs, or an error that fails this one.
	handleOutput func(output string) ([]*job, error)
}

// getKey identifies the job in the cost table and in reports.
func (j *job) getKey() string {
	return strings.Join(strings.Fields(j.step+" "+j.packagePath+" "+j.name), " ")
}

// result is the outcome of a job.
type result struct {
	cost
	job       *job
	startTime time.Time
	output    string
	err       error
	// directory has the output and the temporary files of a failed job.
	directory string
}

// executor runs jobs as process groups.
type executor struct {
	workDirectory string
	coreCount     int
	timeout       time.Duration
}

// runJob returns after it has ended the job's process group.
func (e executor) runJob(ctx context.Context, current *job) (outcome result) {
	outcome = result{job: current, startTime: time.Now()}
	outcome.directory, outcome.err = os.MkdirTemp(e.workDirectory, "")
	if outcome.err != nil {
		return outcome
	}
	// A pipe would stay open for as long as an orphaned descendant runs.
	logFile, err := os.Create(filepath.Join(outcome.directory, "output.log"))
	if err != nil {
		outcome.err = err
		return outcome
	}
	defer logFile.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, e.timeout, fmt.Errorf("timed out after %v", e.timeout))
	defer cancel()
	command := e.newCommand(ctx, current)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(command.Env, "TMPDIR="+filepath.Join(outcome.directory, "tmp"))
	err = os.Mkdir(filepath.Join(outcome.directory, "tmp"), 0o755)
	if err == nil {
		err = command.Run()
	}
	if command.ProcessState != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is usually empty.
		usage := command.ProcessState.SysUsage().(*syscall.Rusage)
		outcome.cost = cost{
			seconds:     time.Since(outcome.startTime).Seconds(),
			coreSeconds: (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(),
			memoryMiB:   float64(usage.Maxrss) / 1024,
		}
	}
	output, readErr := os.ReadFile(logFile.Name())
	outcome.output, outcome.err = string(output), errors.Join(context.Cause(ctx), err, readErr)
	return outcome
}

func (e executor) newCommand(ctx context.Context, current *job) *exec.Cmd {
	arguments := current.arguments
	if !current.isRealTime {
		arguments = slices.Concat([]string{"nice", "-n", "19"}, arguments)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = current.directory
	command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(min(current.threadCount, e.coreCount)))
	command.Env = append(command.Env, current.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = terminationTimeout
	return command
}
