//go:build !linux

package servercmd

import "os"

func unblockCrashOutput() *os.File { return os.Stderr }
