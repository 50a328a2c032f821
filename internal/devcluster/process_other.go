//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves the node in its parent's process group. Without a
// parent-death signal, that at least ends the node when the terminal closes.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
