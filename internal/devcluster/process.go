package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
)

// stopTimeout bounds the running time of a graceful stop.
const stopTimeout = 30 * time.Second

var errStopTimeout = fmt.Errorf("no exit within %s after SIGTERM", stopTimeout)

// process is one run of a node.
type process struct {
	handle *os.Process
	exited chan struct{}
	// state and err describe the exit. They are valid once exited is closed.
	state *os.ProcessState
	err   error
	// stopRequested distinguishes Kill and Terminate from any other exit.
	stopRequested atomic.Bool
	paused        atomic.Bool
}

// startProcess runs command with further environment variables, and appends its output to logFile.
func startProcess(command []string, logFile string, variables ...string) (*process, error) {
	output, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	child := exec.Command(command[0], command[1:]...)
	child.Stdout, child.Stderr = output, output
	// The shell may have the certificates of an operator, or of an earlier local cluster.
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "ONELOG_TLS_") })
	child.Env = slices.Concat(inherited, variables)
	child.SysProcAttr = newProcessAttributes()
	p := &process{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := child.Start()
		started <- err
		if err == nil {
			p.err = child.Wait()
			p.state = child.ProcessState
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.handle = child.Process
	return p, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendStopSignal(signal syscall.Signal) error {
	p.stopRequested.Store(true)
	if err := p.handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) killProcess() error {
	if err := p.sendStopSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

func (p *process) terminateProcess() error {
	if !p.isRunning() {
		return nil
	}
	// A paused process handles SIGTERM only after SIGCONT.
	if err := errors.Join(p.sendStopSignal(syscall.SIGTERM), p.sendStopSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	ctx, cancel := cluster.WithRunningTimeout(context.Background(), stopTimeout)
	defer cancel()
	select {
	case <-p.exited:
		return p.err
	case <-ctx.Done():
		return errors.Join(errStopTimeout, p.killProcess())
	}
}

func (p *process) pauseProcess() error {
	p.paused.Store(true)
	if err := p.handle.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return waitUntilStopped(p.handle.Pid)
}

func (p *process) resumeProcess() error {
	p.paused.Store(false)
	return p.handle.Signal(syscall.SIGCONT)
}
