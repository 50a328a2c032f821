package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// transportStream is the part of gRPC's server stream below its message parser.
// gRPC does not promise these methods, and without them every data call fails.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// MessageReader replaces RecvMsg on a server. It returns a message's size before the
// client may send more than ServerWindowSize of it, which RecvMsg cannot.
type MessageReader struct {
	stream transportStream
	// header is the compression flag and the size.
	header [5]byte
}

// NewMessageReader returns the reader of the call whose handler has ctx.
func NewMessageReader(ctx context.Context) MessageReader {
	return MessageReader{stream: grpc.ServerTransportStreamFromContext(ctx).(transportStream)}
}

// ReadSize begins the next message. It returns io.EOF if the client has closed its side.
func (r *MessageReader) ReadSize() (int, error) {
	if err := r.stream.ReadMessageHeader(r.header[:]); err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(r.header[1:])
	switch {
	case r.header[0] != 0:
		return 0, status.Errorf(codes.Internal, "message has the compression flag %d, but the call has no compressor", r.header[0])
	case size > MaxMessageSize:
		return 0, status.Errorf(codes.ResourceExhausted, "message size is %d bytes, the limit is %d", size, MaxMessageSize)
	}
	return int(size), nil
}

// ReadContent fills buffer with the next bytes of the message.
func (r *MessageReader) ReadContent(buffer []byte) error {
	data, err := r.stream.Read(len(buffer))
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	data.CopyTo(buffer)
	data.Free()
	return err
}
