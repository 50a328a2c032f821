package rpc

import (
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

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
	message, ok := value.(generatedMessage)
	if !ok {
		return encoding.GetCodecV2(grpcproto.Name).Marshal(value)
	}
	data := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(data)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

// Unmarshal makes one private copy of data, which the message's byte fields alias.
func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(generatedMessage)
	if !ok {
		return encoding.GetCodecV2(grpcproto.Name).Unmarshal(data, value)
	}
	return message.UnmarshalVTUnsafe(data.Materialize())
}
