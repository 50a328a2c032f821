// Package eventloop lets one goroutine serve many connections without blocking.
//
// On Linux, a connection of network.TCP is driven by epoll, and its bytes reach the
// handler with no handoff between threads. Any other connection, such as the
// simulation's, is driven by two goroutines. Handlers cannot tell the difference.
package eventloop

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// ReadSize bounds one delivery, and so the input that a socket buffers after a pause.
	ReadSize = 32 << 10
	// maxEventSize bounds what one socket reads per event, so that none starves the others.
	maxEventSize = 256 << 10
	// backlogSize in one event is a backlog. It fills a new connection's receive window, so more may wait at the sender.
	backlogSize = 64 << 10
)

// The values of Loop.waitState.
const (
	stateRunning int32 = iota
	stateWaitsForChannel
	stateWaitsForPoller
)

// Loop is a set of sockets. One goroutine calls Poll and Close, and runs all handlers.
type Loop struct {
	// OnWriteRefusal, unless nil, gets the error with which the system refuses asynchronous
	// file writes, at most once. It is set before the first socket, and must not call the loop.
	OnWriteRefusal func(error)

	// servesOnlySockets is set by Start. Such a loop takes none of the system's limited contexts for file writes.
	servesOnlySockets bool
	// poller is nil until a socket needs it.
	poller    atomic.Pointer[poller]
	waitState atomic.Int32
	// isWoken is set by Wake, and hasNotified while notified is not empty.
	isWoken, hasNotified atomic.Bool
	wakeChannel          chan struct{}
	drivers              sync.WaitGroup
	// busyTime is the time.Duration that the loop has spent outside its waits.
	busyTime atomic.Int64
	// backlogTime is the part of busyTime in cycles that found a backlog.
	backlogTime atomic.Int64
	// hasProgressed is set after each wait and each socket's turn.
	hasProgressed atomic.Bool

	mutex    sync.Mutex
	sockets  map[*Socket]struct{}
	notified []*Socket
	isClosed bool

	// The remaining fields belong to the loop's goroutine.
	timer      *time.Timer
	spare      []*Socket
	readBuffer []byte
	// busySince is the offset from startTime at which the uncounted busy time began.
	startTime time.Time
	busySince time.Duration
	// hasBacklog is set if a socket has had backlogSize of input since the latest wait.
	hasBacklog bool
	// hasMoreEvents is set if the latest wait could not return all events.
	hasMoreEvents bool
	// drainedAt is the start of the latest cycle that has read all input, plus the wait that followed it. It is an offset from startTime.
	drainedAt time.Duration
	// isDrained is set if the latest cycle has read all input.
	isDrained bool
	// polledAt is the offset from startTime at which the latest wait for events ended.
	polledAt time.Duration
	// servedCount counts the events and notifications since pacePolls.
	servedCount int
	// deferredWakes are the loops that WakeLater has named in this cycle.
	deferredWakes []*Loop
}

// New returns a loop without sockets.
func New() *Loop {
	return &Loop{wakeChannel: make(chan struct{}, 1), sockets: map[*Socket]struct{}{}, timer: time.NewTimer(0), startTime: time.Now()}
}

// Attach takes over a connection, whose handshakes must be complete. The socket
// can be written at once, and delivers input after Socket.Start.
func (l *Loop) Attach(connection net.Conn) (*Socket, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, net.ErrClosed
	}
	s := &Socket{loop: l}
	var err error
	if s.driver, err = l.newDriver(s, connection); err != nil {
		return nil, err
	}
	l.sockets[s] = struct{}{}
	return s, nil
}

// GetSocketCount returns the number of attached sockets.
func (l *Loop) GetSocketCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.sockets)
}

// Wake makes the current or the next Poll return.
func (l *Loop) Wake() {
	if !l.isWoken.Load() && !l.isWoken.Swap(true) {
		l.interruptWait()
	}
}

func (l *Loop) interruptWait() {
	switch l.waitState.Swap(stateRunning) {
	case stateWaitsForChannel:
		wakeup.Signal(l.wakeChannel)
	case stateWaitsForPoller:
		l.poller.Load().interrupt()
	}
}

// Poll runs the handlers of the sockets that have events. It waits up to timeout
// for an event or a Wake. The caller must look for its own input afterwards.
func (l *Loop) Poll(timeout time.Duration) {
	l.serveNotified()
	if p := l.poller.Load(); p != nil {
		timeout = l.beginWait(stateWaitsForPoller, timeout)
		events := p.waitForEvents(timeout)
		l.endWait(timeout)
		l.hasMoreEvents, l.polledAt, l.servedCount = p.isFull(events), l.busySince, l.servedCount+events
		p.dispatchEvents(events)
	} else {
		if timeout = l.beginWait(stateWaitsForChannel, timeout); timeout > 0 {
			l.timer.Reset(timeout)
			select {
			case <-l.wakeChannel:
			case <-l.timer.C:
			}
		}
		l.endWait(timeout)
	}
	l.RecordProgress()
	l.wakeDeferred()
	l.serveNotified()
	l.isWoken.Store(false)
}

// RecordProgress follows each step of work, so that a long cycle of many steps does not count as blocked.
func (l *Loop) RecordProgress() {
	if !l.hasProgressed.Load() {
		l.hasProgressed.Store(true)
	}
}

// TakeProgress reports whether the loop waits, or has recorded progress since the
// last call. It is false only while one handler, or one step between two polls, keeps running.
func (l *Loop) TakeProgress() bool {
	return l.hasProgressed.Swap(false) || l.waitState.Load() != stateRunning
}

// beginWait publishes the state before it looks for work, and whoever adds work
// does the opposite, so one of the two sees the other.
func (l *Loop) beginWait(state int32, timeout time.Duration) time.Duration {
	now := time.Since(l.startTime)
	l.busyTime.Add(int64(now - l.busySince))
	if l.hasBacklog {
		l.backlogTime.Add(int64(now - l.busySince))
	}
	if l.isDrained = !l.hasBacklog && !l.hasMoreEvents; l.isDrained {
		l.drainedAt = l.busySince
	}
	l.busySince, l.hasBacklog = now, false
	if l.waitState.Store(state); l.isWoken.Load() || l.hasNotified.Load() {
		return 0
	}
	return timeout
}

func (l *Loop) endWait(timeout time.Duration) {
	if l.waitState.Store(stateRunning); timeout > 0 {
		now := time.Since(l.startTime)
		if l.isDrained {
			l.drainedAt += now - l.busySince
		}
		l.busySince = now
	}
}

// GetBusyTime returns the time since New, up to the latest Poll, in which the loop did not wait.
func (l *Loop) GetBusyTime() time.Duration { return time.Duration(l.busyTime.Load()) }

// GetBacklogTime returns the part of GetBusyTime in cycles that found a backlog of input in a socket.
func (l *Loop) GetBacklogTime() time.Duration { return time.Duration(l.backlogTime.Load()) }

func (l *Loop) serveNotified() {
	if !l.hasNotified.Load() {
		return
	}
	l.mutex.Lock()
	sockets := l.notified
	l.notified = l.spare[:0]
	l.hasNotified.Store(false)
	l.mutex.Unlock()
	for _, s := range sockets {
		s.isNotified.Store(false)
		s.serveNotification()
		l.RecordProgress()
	}
	l.wakeDeferred()
	l.servedCount += len(sockets)
	clear(sockets)
	l.spare = sockets
}

func (l *Loop) getReadBuffer() []byte {
	if l.readBuffer == nil {
		l.readBuffer = make([]byte, ReadSize)
	}
	return l.readBuffer
}

// Close closes all sockets, after their handlers have had their last notifications.
func (l *Loop) Close() {
	l.serveNotified()
	l.mutex.Lock()
	sockets := l.sockets
	l.sockets, l.isClosed = nil, true
	l.mutex.Unlock()
	for s := range sockets {
		s.release(net.ErrClosed)
	}
	if p := l.poller.Load(); p != nil {
		p.close()
	}
	l.timer.Stop()
	l.drivers.Wait()
}

// Start polls on a new goroutine, for an owner that has no other input. It precedes Attach. stop closes the loop.
func (l *Loop) Start() (stop func()) {
	l.servesOnlySockets = true
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		defer l.Close()
		for ctx.Err() == nil {
			l.Poll(time.Hour)
			l.pacePolls()
		}
	})
	return func() {
		cancel()
		l.Wake()
		group.Wait()
	}
}
