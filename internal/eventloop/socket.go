package eventloop

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Handler is the protocol of one socket. Its methods run on the loop's goroutine, and must not block.
type Handler interface {
	// HandleInput gets the bytes that it has not consumed yet, which are valid
	// during the call only. An error closes the socket.
	HandleInput(input []byte) (consumedSize int, err error)
	// HandleNotification follows Socket.Notify, and the end of a wait for the peer to read.
	HandleNotification()
	// HandleClose is the last call.
	HandleClose(cause error)
}

// driver moves a socket's bytes. Only write, getUnsentSize and hasUnreadInput are concurrent.
type driver interface {
	write(data []byte)
	getUnsentSize() int
	hasUnreadInput() bool
	// updateInterest applies Socket.acceptsInput, and may deliver input.
	updateInterest()
	release()
}

// Socket is a connection that belongs to a loop.
type Socket struct {
	loop   *Loop
	driver driver

	isNotified, hasReceived atomic.Bool

	// mutex guards handler and closeCause.
	mutex      sync.Mutex
	handler    Handler
	closeCause error

	// The remaining fields belong to the loop's goroutine.

	// activeHandler is handler from the first notification until the release.
	activeHandler        Handler
	unconsumed           byteQueue
	isPaused, isReleased bool
	// isResumed is set until the input that waited during a pause has been delivered.
	isResumed bool
}

// Start begins to deliver input. If the socket has been released already, the
// handler's HandleClose runs before Start returns.
func (s *Socket) Start(handler Handler) {
	s.mutex.Lock()
	cause := s.closeCause
	if cause == nil {
		s.handler = handler
	}
	s.mutex.Unlock()
	if cause != nil {
		handler.HandleClose(cause)
	}
	s.Notify()
}

// Write sends a copy of data without blocking. Concurrent calls do not interleave.
// The caller bounds GetUnsentSize.
func (s *Socket) Write(data []byte) { s.driver.write(data) }

// GetUnsentSize returns the written bytes that the operating system has not taken.
func (s *Socket) GetUnsentSize() int { return s.driver.getUnsentSize() }

// HasActivity reports whether bytes have arrived since the last TakeActivity.
func (s *Socket) HasActivity() bool { return s.hasReceived.Load() || s.driver.hasUnreadInput() }

// TakeActivity is HasActivity, and starts a new period. Bytes that a busy loop
// has not read yet count, so that its delay does not look like the peer's silence.
func (s *Socket) TakeActivity() bool { return s.hasReceived.Swap(false) || s.driver.hasUnreadInput() }

// GetInputLag returns for how long the loop has been too busy to read all input of its sockets. Only the handler may call it.
func (s *Socket) GetInputLag() time.Duration { return time.Since(s.loop.startTime) - s.loop.drainedAt }

// Notify schedules a call of HandleNotification. Any goroutine may call it.
func (s *Socket) Notify() {
	if s.isNotified.Load() || s.isNotified.Swap(true) {
		return
	}
	l := s.loop
	l.mutex.Lock()
	l.notified = append(l.notified, s)
	l.hasNotified.Store(true)
	l.mutex.Unlock()
	l.interruptWait()
}

// Close schedules the release of the socket, and discards unsent output. Any goroutine may call it.
func (s *Socket) Close() { s.closeWithCause(net.ErrClosed) }

func (s *Socket) closeWithCause(cause error) {
	_, _ = s.recordCloseCause(cause)
	s.Notify()
}

func (s *Socket) recordCloseCause(cause error) (Handler, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCause == nil {
		s.closeCause = cause
	}
	return s.handler, s.closeCause
}

// SetPaused stops or resumes input. Only the handler may call it.
func (s *Socket) SetPaused(isPaused bool) {
	if s.isPaused != isPaused {
		s.isPaused, s.isResumed = isPaused, !isPaused
		s.Notify()
	}
}

func (s *Socket) acceptsInput() bool { return s.activeHandler != nil && !s.isPaused }

func (s *Socket) serveNotification() {
	handler, cause := s.recordCloseCause(nil)
	if cause != nil {
		s.release(cause)
	}
	if s.isReleased || handler == nil {
		return
	}
	s.activeHandler = handler
	handler.HandleNotification()
	if s.isResumed {
		s.isResumed = false
		s.deliverInput(nil)
	}
	if !s.isReleased {
		s.driver.updateInterest()
	}
}

// deliverInput passes the unconsumed bytes and data to the handler.
func (s *Socket) deliverInput(data []byte) {
	if len(data) > 0 && !s.hasReceived.Load() {
		s.hasReceived.Store(true)
	}
	input, isBuffered := data, len(s.unconsumed.getBytes()) > 0
	if isBuffered {
		s.unconsumed.appendBytes(data)
		input = s.unconsumed.getBytes()
	}
	consumedSize := 0
	if s.acceptsInput() && len(input) > 0 {
		var err error
		if consumedSize, err = s.activeHandler.HandleInput(input); err != nil {
			s.release(err)
			return
		}
	}
	if isBuffered {
		s.unconsumed.discardBytes(consumedSize)
	} else {
		s.unconsumed.appendBytes(input[consumedSize:])
	}
}

func (s *Socket) release(cause error) {
	if s.isReleased {
		return
	}
	handler, cause := s.recordCloseCause(cause)
	s.isReleased, s.activeHandler, s.unconsumed = true, nil, byteQueue{}
	s.driver.release()
	s.loop.mutex.Lock()
	delete(s.loop.sockets, s)
	s.loop.mutex.Unlock()
	if handler != nil {
		handler.HandleClose(cause)
	}
}
