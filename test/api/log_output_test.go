package api_test

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"syscall"
	"testing"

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

// SIGABRT takes the runtime's path of a panic: it prints the trace, and then exits.
func TestServer_ExitsAfterAFatalErrorWhileItsPipeIsFull(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can reopen a pipe")
	}
	var c commandLine
	s := newServerProcess(t)
	server := c.newCommand(devtest.NewContext(t), t, s.getArguments()...)
	server.Stderr = newFullPipe(t)
	require.NoError(t, server.Start())
	c.requireStatus(t, 0, "init", "--shards", "1", "--replicas", "1", s.clientAddress)
	require.NoError(t, server.Process.Signal(syscall.SIGABRT))
	require.EqualError(t, server.Wait(), "exit status 2")
}
