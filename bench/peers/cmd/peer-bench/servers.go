package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
)

const startTimeout = 3 * time.Minute

// servers are the processes of a peer, each in its own temporary directory.
type servers struct {
	directory string
	processes []*os.Process
	exited    sync.WaitGroup
	// reportExit ends the benchmark when a server exits.
	reportExit func(error)
}

func newServers(reportExit func(error)) (*servers, error) {
	directory, err := os.MkdirTemp("", "peer-bench-")
	return &servers{directory: directory, reportExit: reportExit}, err
}

// startServer runs a program that is next to this one, after writing files
// (name to content) into its working directory.
func (s *servers) startServer(program string, arguments, environment []string, files map[string]string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(filepath.Join(filepath.Dir(executable), program), arguments...)
	command.Dir = filepath.Join(s.directory, fmt.Sprint("node", len(s.processes)))
	err = os.Mkdir(command.Dir, 0o700)
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(command.Dir, name), []byte(content), 0o600))
	}
	output, createErr := os.Create(command.Dir + ".log")
	if err := errors.Join(err, createErr); err != nil {
		return err
	}
	defer output.Close()
	command.Stdout, command.Stderr, command.Env = output, output, append(os.Environ(), environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, command.Process)
	s.exited.Go(func() {
		_ = command.Wait() // ProcessState has the reason
		s.reportExit(fmt.Errorf("%s exited (%s):\n%s", program, command.ProcessState, devcluster.Node{LogFile: output.Name()}.ReadLogTail(4096)))
	})
	return nil
}

func (s *servers) listServers() []bench.Server {
	list := make([]bench.Server, len(s.processes))
	for index, process := range s.processes {
		list[index].PID = process.Pid
	}
	return list
}

func (s *servers) removeAll() {
	for _, process := range s.processes {
		_ = process.Kill() // fails only if it has exited
	}
	s.exited.Wait()
	os.RemoveAll(s.directory)
}

// retryUntilStarted calls attempt until it succeeds or startTimeout has passed.
func retryUntilStarted(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := clock.WaitUntil(ctx, 100*time.Millisecond, attempt); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	return nil
}
