package rpc

import (
	"errors"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Field numbers in kv.proto, for code that handles encoded messages.
const (
	BatchRequestsField          protowire.Number = 1
	BatchDisableForwardingField protowire.Number = 2
	RequestIDField              protowire.Number = 1
	requestOperationsField      protowire.Number = 2
	RequestSessionField         protowire.Number = 4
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
	encoded := data.Materialize()
	if failure := checkElementCounts(encoded, message); failure != nil {
		return errors.New(failure.Message)
	}
	return message.UnmarshalVTUnsafe(encoded)
}

// checkElementCounts bounds the memory of a decoded message: an element that
// takes 2 bytes on the wire takes up to 200 in memory.
func checkElementCounts(encoded []byte, message generatedMessage) *onelogv1.Error {
	if len(encoded) <= 2*request.MaxBatchRequestCount {
		return nil
	}
	var requestCount, operationCount int
	countOperation := func([]byte) { operationCount++ }
	operationLimit, wellFormed := request.MaxBatchOperationCount, true
	switch message.(type) {
	case *onelogv1.TransactRequest:
		wellFormed = visitFields(encoded, transactOperationsField, countOperation)
	case *onelogv1.RequestBatch:
		requestsWellFormed := true
		wellFormed = visitFields(encoded, BatchRequestsField, func(encodedRequest []byte) {
			requestCount++
			requestsWellFormed = visitFields(encodedRequest, requestOperationsField, countOperation) && requestsWellFormed
		}) && requestsWellFormed
	}
	switch {
	case !wellFormed:
		return request.NewInvalidError("message of %d bytes is malformed", len(encoded))
	case requestCount > request.MaxBatchRequestCount:
		return request.NewTooLargeError("request count of the batch", requestCount, request.MaxBatchRequestCount)
	case operationCount > operationLimit:
		return request.NewTooLargeError("operation count of the message", operationCount, operationLimit)
	}
	return nil
}

// visitFields visits each occurrence of a length-delimited field, and reports
// whether the message is well formed.
func visitFields(encoded []byte, field protowire.Number, visit func([]byte)) bool {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 || !number.IsValid() {
			return false
		}
		if number == field && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagSize:])
			visit(content)
		}
		encoded = encoded[size:]
	}
	return true
}
