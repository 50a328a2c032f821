package servercmd

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// crashRelayName is argument 0 of the child process that copies the runtime's traces to standard error.
	crashRelayName = "onelog-crash-relay"
	// crashPipeBytes is the default limit for a process without privileges.
	crashPipeBytes = 1 << 20
)

// The relay starts before main, so that every executable that contains the server can be one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == crashRelayName {
		runCrashRelay()
		os.Exit(0)
	}
}

// startCrashRelay returns the non-blocking descriptor of a pipe that a child process copies to standard error.
// A goroutine could not do that, because the runtime stops all of them before it writes a trace.
func startCrashRelay() (descriptor int, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return 0, err
	}
	_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, crashPipeBytes) // A failure leaves the default size.
	input := os.NewFile(uintptr(ends[0]), crashRelayName)
	defer func() { _ = input.Close() }()
	relay := &exec.Cmd{Path: "/proc/self/exe", Args: []string{crashRelayName}, Env: []string{"GOMAXPROCS=1"}, Dir: "/", Stdin: input, Stderr: os.Stderr}
	if err := relay.Start(); err != nil {
		return 0, errors.Join(err, unix.Close(ends[1]))
	}
	go func() { _ = relay.Wait() }()
	return ends[1], nil
}

// runCrashRelay returns once it has copied all input, or logFlushTimeout after the server's exit.
func runCrashRelay() {
	// A supervisor may signal every process of the service, and the server's trace follows that signal.
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGABRT, unix.SIGTERM)
	finished := make(chan struct{}, 2)
	go func() {
		_, _ = io.Copy(os.Stderr, os.Stdin)
		finished <- struct{}{}
	}()
	go func() {
		// Without requested events, poll returns only when the pipe has no writer.
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdin)}}, -1)
		}
		time.Sleep(logFlushTimeout)
		finished <- struct{}{}
	}()
	<-finished
}
