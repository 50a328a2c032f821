package server

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// responseStream charges each response of an administrative call from before its encoding until gRPC has written it.
// gRPC would keep an unread response beyond the end of its handler, so the call ends only after that.
//
// Invariant: at most one response is in gRPC's queue, so SendMsg waits here, where the end of the handler interrupts it.
type responseStream struct {
	grpc.ServerStream
	account callAccount
	// ctx ends with the handler, which can return while its goroutine is in SendMsg.
	ctx context.Context
	// turn has capacity 1, and is full from the start of a transfer until its end.
	turn chan struct{}
}

// runResponseStream charges the responses of stream to responses. It returns once handle has, and they are written.
func runResponseStream(stream grpc.ServerStream, responses *callBudget, handle func(grpc.ServerStream) error) error {
	ctx, cancel := context.WithCancel(stream.Context())
	s := &responseStream{ServerStream: stream, account: responses.getAccount(ctx), ctx: ctx, turn: make(chan struct{}, 1)}
	err := handle(s)
	cancel()
	select {
	case s.turn <- struct{}{}:
	case <-stream.Context().Done():
	}
	return err
}

func (s *responseStream) Context() context.Context { return s.ctx }

func (s *responseStream) SendMsg(value any) error {
	message, isEncodable := value.(encodableMessage)
	if !isEncodable {
		return s.ServerStream.SendMsg(value)
	}
	size := message.SizeVT()
	// The call's overhead covers a small response.
	charge := int64(max(size-smallMessageSize, 0))
	if charge > 0 && !s.account.TryAcquire(charge) {
		return memoryError{fmt.Errorf("unread responses leave no room for one of %d bytes", size)}
	}
	encoded := make([]byte, size, max(size, minPooledCapacity))
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(encoded)
	select {
	case s.turn <- struct{}{}:
	case <-s.ctx.Done():
		s.account.Release(charge)
		return status.FromContextError(s.ctx.Err()).Err()
	}
	finishTransfer := sync.OnceFunc(func() {
		s.account.Release(charge)
		<-s.turn
	})
	if size == 0 {
		// gRPC does not report on an empty buffer.
		finishTransfer()
		return s.ServerStream.SendMsg(value)
	}
	// gRPC drops the responses of an ended call without a report.
	stopWatching := context.AfterFunc(s.ServerStream.Context(), finishTransfer)
	return s.ServerStream.SendMsg(mem.BufferSlice{mem.NewBuffer(&encoded, writeObserver{onWritten: func() {
		stopWatching()
		finishTransfer()
	}})})
}

// writeObserver is the mem.BufferPool of one message.
type writeObserver struct {
	mem.NopBufferPool
	onWritten func()
}

// Put runs on gRPC's writer.
func (o writeObserver) Put(*[]byte) { o.onWritten() }
