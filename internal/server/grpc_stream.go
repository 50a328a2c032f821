package server

import (
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/rpc"
)

// chargedStream is an administrative call, or a stream of the health, reflection or feed service. It charges a message before
// it reads it, and again before it decodes it. The charge lasts until the next message or the end of the call, which may
// never come, so it is taken from the certificate's callAccount, and no request waits for it.
type chargedStream struct {
	grpc.ServerStream
	receiver messageReceiver
	maxSize  int

	// A handler can return while its goroutine is in RecvMsg.
	mutex        sync.Mutex
	messageBytes int64
	hasEnded     bool
}

// runChargedStream charges overhead and the messages of stream to calls while handle runs.
func (s *Server) runChargedStream(stream grpc.ServerStream, calls *callBudget, overhead int64, maxSize int, handle func(grpc.ServerStream) error) error {
	account := calls.getAccount(stream.Context())
	if !account.TryAcquire(overhead) {
		return memoryError{errTooManyCalls}
	}
	defer account.Release(overhead)
	charged := &chargedStream{ServerStream: stream, receiver: s.newMessageReceiver(stream.Context(), func() {}), maxSize: maxSize}
	charged.receiver.callBytes = account
	charged.receiver.enableTimeout()
	defer charged.releaseMessage(true)
	return handle(charged)
}

func (s *chargedStream) RecvMsg(value any) error {
	s.releaseMessage(false)
	size, err := s.receiver.readSize()
	if err != nil {
		return err
	}
	if size > s.maxSize {
		return status.Errorf(codes.InvalidArgument, "the message has %d bytes, which exceeds this method's limit of %d", size, s.maxSize)
	}
	if err := s.chargeMessage(int64(size)); err != nil {
		return err
	}
	encoded, err := s.receiver.readContent(size)
	if err != nil {
		return err
	}
	message := value.(proto.Message)
	decodedSize, err := rpc.EstimateDecodedSize(encoded, message.ProtoReflect().Descriptor())
	if err != nil {
		return status.Errorf(codes.Internal, "decode message of %d bytes: %v", size, err)
	}
	if err := s.chargeMessage(decodedSize); err != nil {
		return err
	}
	return s.receiver.decodeMessage(encoded, message, 0)
}

func (s *chargedStream) chargeMessage(size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded || !s.receiver.callBytes.TryAcquire(size) {
		return memoryError{fmt.Errorf("%w, or the message is too large: it needs %d bytes", errTooManyCalls, s.messageBytes+size)}
	}
	s.messageBytes += size
	return nil
}

func (s *chargedStream) releaseMessage(isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiver.callBytes.Release(s.messageBytes)
	s.messageBytes, s.hasEnded = 0, s.hasEnded || isLast
}
