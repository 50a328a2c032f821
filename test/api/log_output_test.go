package api_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func newPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

// newFullPipe returns a pipe whose reader stays open, and to which any write blocks.
func newFullPipe(t *testing.T) *os.File {
	_, writer := newPipe(t)
	return fillOutput(t, writer)
}

func newSocketPair(t *testing.T) (reader, writer *os.File) {
	// The lock keeps the process of another test from inheriting the descriptors.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	reader, writer = os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

func fillOutput(t *testing.T, writer *os.File) *os.File {
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	var err error
	for err == nil || errors.Is(err, syscall.EINTR) {
		_, err = syscall.Write(descriptor, []byte{'\n'})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, syscall.SetNonblock(descriptor, false))
	return writer
}

func TestServer_ServesAndExitsWhateverHappensToStandardError(t *testing.T) {
	for name, test := range map[string]struct {
		openOutput    func(t *testing.T) *os.File
		dropsMessages bool
	}{
		"blocked": {newFullPipe, false},
		"closed_reader": {func(t *testing.T) *os.File {
			reader, writer := newPipe(t)
			require.NoError(t, reader.Close())
			return writer
		}, true},
		"full_device": {func(t *testing.T) *os.File {
			device, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
			if errors.Is(err, os.ErrNotExist) {
				t.Skip("the system has no /dev/full")
			}
			require.NoError(t, err)
			t.Cleanup(func() { _ = device.Close() })
			return device
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var c commandLine
			s, output := newServerProcess(t), test.openOutput(t)
			startServer := func() *exec.Cmd {
				command := c.newCommand(devtest.NewContext(t), t, s.getArguments()...)
				command.Stderr = output
				require.NoError(t, command.Start())
				return command
			}
			server := startServer()
			c.requireStatus(t, 0, "init", "--shards", "1", "--replicas", "1", s.clientAddress)
			n := s.newHTTPClient(nil)
			n.RequireStatus(t, 200, "PUT", "/v1/kv/key", "a")
			devtest.WaitUntil(t, "the expected count of dropped messages", func() bool {
				metrics := n.RequireStatus(t, 200, "GET", "/metrics", "").Body
				return regexp.MustCompile(`\nonelog_dropped_messages_total [1-9]`).MatchString(metrics) == test.dropsMessages
			})
			// The data directory is locked, so a second server fails.
			require.EqualError(t, startServer().Wait(), "exit status 1")
			require.NoError(t, server.Process.Signal(syscall.SIGTERM))
			require.NoError(t, server.Wait())
		})
	}
}

// abortServer starts a server with output as its standard error, and waits for its exit after SIGABRT.
// That signal takes the runtime's path of a panic: it prints the trace, and then exits.
func abortServer(t *testing.T, output *os.File) {
	if runtime.GOOS != "linux" {
		t.Skip("the trace is non-blocking only on Linux")
	}
	var c commandLine
	s := newServerProcess(t)
	server := c.newCommand(devtest.NewContext(t), t, s.getArguments()...)
	server.Stderr = output
	require.NoError(t, server.Start())
	require.NoError(t, output.Close())
	c.requireStatus(t, 0, "init", "--shards", "1", "--replicas", "1", s.clientAddress)
	require.NoError(t, server.Process.Signal(syscall.SIGABRT))
	require.EqualError(t, server.Wait(), "exit status 2")
}

func TestServer_ExitsAfterAFatalErrorWhileItsPipeIsFull(t *testing.T) {
	abortServer(t, newFullPipe(t))
}

func TestServer_ExitsAfterAFatalErrorWhileItsSocketIsFull(t *testing.T) {
	reader, writer := newSocketPair(t)
	abortServer(t, fillOutput(t, writer))
	// A write in the opposite direction fails once the relay has exited too.
	require.Eventually(t, func() bool {
		_, err := reader.Write([]byte{0})
		return err != nil
	}, time.Minute, 50*time.Millisecond)
}

func TestServer_WritesTheTraceOfAFatalErrorToItsSocket(t *testing.T) {
	reader, writer := newSocketPair(t)
	received := make(chan []byte, 1)
	go func() {
		output, _ := io.ReadAll(reader)
		received <- output
	}()
	abortServer(t, writer)
	require.Contains(t, string(<-received), "SIGABRT: abort")
}
