//go:build !linux

package servercmd

import "time"

func getMachineBusyTime() time.Duration { return 0 }
