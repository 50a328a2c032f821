package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerfdSleeper sleeps with microsecond precision. An idle Go process rounds its timers
// up to a millisecond, which would dominate the latency at low rates. A timerfd
// wakes the network poller on time, and unlike nanosleep it frees the processor
// for the goroutine that sends the request.
type timerfdSleeper struct {
	descriptor int
	file       *os.File
	ticks      [8]byte
}

func newPreciseSleeper() (sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &timerfdSleeper{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (s *timerfdSleeper) sleepFor(duration time.Duration) {
	if duration <= 0 {
		return
	}
	err := unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil)
	if err == nil {
		_, err = s.file.Read(s.ticks[:])
	}
	if err != nil {
		panic(err) // the descriptor and the duration are valid
	}
}

func (s *timerfdSleeper) closeTimer() { s.file.Close() }
