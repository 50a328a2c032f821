package rpc

import (
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Field numbers in kv.proto, for code that handles encoded messages.
const (
	BatchRequestsField          protowire.Number = 1
	BatchDisableForwardingField protowire.Number = 2
	BatchSentAtField            protowire.Number = 3
	BatchShedWriteCountField    protowire.Number = 8
	BatchShedReadCountField     protowire.Number = 9
	BatchShedHotCountField      protowire.Number = 10
	BatchSubscribeField         protowire.Number = 4
	RequestIDField              protowire.Number = 1
	requestOperationsField      protowire.Number = 2
	RequestSessionField         protowire.Number = 4
	RequestTimeoutField         protowire.Number = 9
	RequestRetryDeadlineField   protowire.Number = 10
	RequestRetryTimeEpochField  protowire.Number = 11
	RequestCallAgeField         protowire.Number = 13
	transactOperationsField     protowire.Number = 1
)

// EncodedMessage is a message that the codec sends as it is.
type EncodedMessage []byte

// generatedMessage is a message with vtprotobuf methods.
type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// codec uses the vtprotobuf methods of this module's messages, and the standard
// codec for those of the health and reflection services.
type codec struct{}

func (codec) Name() string { return grpcproto.Name }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case EncodedMessage:
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	case mem.BufferSlice:
		return message, nil
	case generatedMessage:
		data := make([]byte, message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return encoding.GetCodecV2(grpcproto.Name).Marshal(value)
	}
}

// Unmarshal makes one private copy of data, which the message's byte fields alias.
func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(generatedMessage)
	if !ok {
		return encoding.GetCodecV2(grpcproto.Name).Unmarshal(data, value)
	}
	return message.UnmarshalVTUnsafe(data.Materialize())
}

// Decode decodes encoded into message, whose byte fields may alias it.
func Decode(encoded []byte, message proto.Message) error {
	if generated, ok := message.(generatedMessage); ok {
		return generated.UnmarshalVTUnsafe(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

// CountElements counts the requests and operations that Decode would allocate, and
// applies their limits. An element of 2 bytes on the wire takes hundreds in memory.
// The message of a unary call is one request.
func CountElements(encoded []byte, message proto.Message) (requestCount, operationCount int, failure *onelogv1.Error) {
	countOperation := func([]byte) { operationCount++ }
	wellFormed := true
	switch message.(type) {
	case *onelogv1.RequestBatch:
		requestsWellFormed := true
		wellFormed = request.VisitFields(encoded, BatchRequestsField, func(encodedRequest []byte) {
			requestCount++
			requestsWellFormed = request.VisitFields(encodedRequest, requestOperationsField, countOperation) && requestsWellFormed
		}) && requestsWellFormed
	case *onelogv1.TransactRequest:
		requestCount, wellFormed = 1, request.VisitFields(encoded, transactOperationsField, countOperation)
	default:
		requestCount, operationCount = 1, 1
	}
	switch {
	case !wellFormed:
		failure = request.NewInvalidError("message of %d bytes is malformed", len(encoded))
	case requestCount > request.MaxBatchRequestCount:
		failure = request.NewTooLargeError("request count of the batch", requestCount, request.MaxBatchRequestCount)
	case operationCount > request.MaxBatchOperationCount:
		failure = request.NewTooLargeError("operation count of the message", operationCount, request.MaxBatchOperationCount)
	}
	return requestCount, operationCount, failure
}
