package servercmd

import (
	"os"

	"golang.org/x/sys/unix"
)

// unblockCrashOutput returns the file for log messages. If standard error is a pipe or a socket, it makes descriptor 2
// non-blocking: the runtime writes the trace of a fatal error there, and would never exit while that output is full.
func unblockCrashOutput() *os.File {
	if info, err := os.Stderr.Stat(); err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return os.Stderr
	}
	// O_NONBLOCK belongs to the open file description, which other processes share, so this needs a new one.
	replacement, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		// Neither a socket nor another user's pipe can be opened again.
		if replacement, err = startCrashRelay(); err != nil {
			return os.Stderr
		}
	}
	defer func() { _ = unix.Close(replacement) }()
	original, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	_ = unix.Dup3(replacement, unix.Stderr, 0) // A failure leaves descriptor 2 as it was.
	return os.NewFile(uintptr(original), os.Stderr.Name())
}
