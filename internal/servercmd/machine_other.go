//go:build !linux

package servercmd

import "time"

func getMachineBusyTime() (busyTime, stolenTime time.Duration) { return 0, 0 }

func getMachineID() uint64 { return 0 }
