package devcluster

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps the terminal's signals from the node, and ends the
// node when its parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped returns once every thread of a child has stopped, or the child has exited. SIGSTOP goes
// to one thread, and the others run on until that one gets a core. WNOWAIT leaves the exit status to Wait.
func waitUntilStopped(pid int) error {
	for {
		if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
