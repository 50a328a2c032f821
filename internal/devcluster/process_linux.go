package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from the node, and ends the
// node when its parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
