package server

import (
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// minPooledCapacity is the least capacity of a buffer that gRPC returns to its pool.
const minPooledCapacity = 1<<10 + 1

// messageSender sends one message at a time, and holds its charges until gRPC has
// written it. SendMsg alone returns as soon as the message is queued.
//
// It is the mem.BufferPool of the message's pieces, which is how it learns of progress.
type messageSender struct {
	mem.NopBufferPool
	stream     grpc.ServerStream
	stallTimer *budget.StallTimer
	// buffer is reused for small messages.
	buffer []byte

	isSending                 bool
	written                   chan struct{}
	pieceCount                atomic.Int64
	requestBytes, resultBytes atomic.Int64
}

type encodableMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func newMessageSender(stream grpc.ServerStream, c *connection) *messageSender {
	return &messageSender{stream: stream, stallTimer: c.newStallTimer(), written: make(chan struct{}, 1)}
}

// sendMessage takes over the charges, also if it fails. The caller must call
// waitUntilWritten before the next message, and before its handler returns.
func (s *messageSender) sendMessage(message encodableMessage, requestBytes, resultBytes int64) error {
	s.isSending = true
	s.requestBytes.Store(requestBytes)
	s.resultBytes.Store(resultBytes)
	size, encoded := message.SizeVT(), s.buffer
	if capacity := size + minPooledCapacity; capacity > smallMessageSize {
		encoded = make([]byte, capacity)
	} else if capacity > len(encoded) {
		encoded = make([]byte, min(2*capacity, smallMessageSize))
		s.buffer = encoded
	}
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(encoded[:size])
	if encoded = encoded[:size]; size == 0 {
		// gRPC does not report on an empty buffer. A pong states that draining is false.
		encoded = append(encoded, 2<<3, 0)
	}
	var pieces mem.BufferSlice
	for len(encoded) > 0 {
		piece := encoded[:min(len(encoded), budget.TransferUnit)]
		pieces, encoded = append(pieces, mem.NewBuffer(&piece, s)), encoded[len(piece):]
	}
	s.pieceCount.Store(int64(len(pieces)))
	s.stallTimer.Restart()
	return s.stream.SendMsg(pieces)
}

// Put implements mem.BufferPool. It runs on gRPC's writer.
func (s *messageSender) Put(*[]byte) {
	if s.pieceCount.Add(-1) > 0 {
		s.stallTimer.Restart()
		return
	}
	s.releaseCharges()
	wakeup.Signal(s.written)
}

func (s *messageSender) releaseCharges() {
	s.stallTimer.Stop()
	s.stallTimer.Connection.Requests.Release(s.requestBytes.Swap(0))
	s.stallTimer.Connection.Results.Release(s.resultBytes.Swap(0))
}

// waitUntilWritten fails if the call has ended. gRPC then drops the message without Put.
func (s *messageSender) waitUntilWritten() error {
	if !s.isSending {
		return nil
	}
	select {
	case <-s.written:
		s.isSending = false
		return nil
	case <-s.stream.Context().Done():
		s.releaseCharges()
		return status.FromContextError(s.stream.Context().Err()).Err()
	}
}
