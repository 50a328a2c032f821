//go:build cgo

package servercmd

import (
	"os"
	"slices"
	"syscall"
)

const arenaVariable = "MALLOC_ARENA_MAX"

// init restarts a server in place with one malloc arena. glibc otherwise keeps the
// freed blocks of Pebble's cache in an arena per thread, which more than doubles the
// cache's resident size, and it reads the setting only at the start of a program.
//
// Initialization runs on the main thread, whose parent-death signal survives the
// restart, and before any signal handler could consume a signal.
func init() {
	if os.Getenv(arenaVariable) != "" || !slices.Contains(os.Args, "server") {
		return
	}
	// After a failure the server runs with the default arenas.
	if executable, err := os.Executable(); err == nil {
		_ = syscall.Exec(executable, os.Args, append([]string{arenaVariable + "=1"}, os.Environ()...))
	}
}
