//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves the node in its parent's process group. Without a
// parent-death signal, that at least ends the node when the terminal closes.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// waitUntilStopped does not wait, because wait4 could take the exit status from Wait.
func waitUntilStopped(int) error { return nil }
