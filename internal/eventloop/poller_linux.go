package eventloop

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 256
	// yieldInterval is below the 10 ms after which the runtime takes the processor from a
	// goroutine in a system call. Each time it does, its monitor polls for a millisecond.
	yieldInterval = 5 * time.Millisecond
)

// poller is an epoll instance.
type poller struct {
	epollFD int
	// mutex keeps interrupt from writing to a descriptor that was closed and reused.
	mutex   sync.Mutex
	eventFD int

	// The remaining fields belong to the loop's goroutine.
	drivers   map[int32]*pollDriver
	events    [maxEventCount]unix.EpollEvent
	yieldTime time.Time
	writer    fileWriter
	idle      idleWaiter
}

func newPoller() (p *poller, err error) {
	p = &poller{drivers: map[int32]*pollDriver{}}
	if p.epollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	if p.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		// Each write is an edge, so the counter is never read.
		err = p.setInterest(unix.EPOLL_CTL_ADD, p.eventFD, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return p, nil
}

func (p *poller) setInterest(operation, fd int, events uint32) error {
	return unix.EpollCtl(p.epollFD, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (p *poller) interrupt() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	one := [8]byte{1}
	_, _ = transferBytes(unix.SYS_WRITE, p.eventFD, one[:], 0)
}

// waitForEvents returns the number of events.
func (p *poller) waitForEvents(timeout time.Duration) int {
	now := time.Now()
	defer func() { p.idle.recordWait(p.epollFD, time.Since(now)) }()
	if count, hasWaited := p.idle.waitForEvents(p.events[:], timeout); hasWaited {
		return count
	}
	defer p.yieldIfDue()
	if timeout <= 0 {
		return takeEvents(uintptr(p.epollFD), p.events[:])
	}
	count, err := unix.EpollWait(p.epollFD, p.events[:], int((timeout+time.Millisecond-1)/time.Millisecond))
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", p.epollFD, err))
	}
	return max(count, 0)
}

// yieldIfDue follows a wait. Before it, a goroutine that the cycle has woken would get the thread, and
// the loop would wait for another. See journal/runnable-loops.md.
func (p *poller) yieldIfDue() {
	if now := time.Now(); now.After(p.yieldTime) {
		p.yieldTime = now.Add(yieldInterval)
		runtime.Gosched()
	}
}

func (p *poller) dispatchEvents(count int) {
	for _, event := range p.events[:count] {
		if d := p.drivers[event.Fd]; d != nil {
			d.handleEvents(event.Events)
		} else if int(event.Fd) == p.eventFD {
			p.writer.finishWrite(0)
		}
	}
}

func (p *poller) close() {
	p.writer.close()
	p.idle.close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = unix.Close(p.eventFD), unix.Close(p.epollFD)
	p.eventFD = -1
}
