package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The framed protocol carries the messages of KV.Stream on the client address, without
// HTTP/2, so that a node's event loop can serve it. docs/reference/framed-protocol.md describes it.
const (
	// FramedMagic starts a connection. No HTTP/2 connection starts with its first byte.
	FramedMagic = "\x89ONELOG"
	// FeedMagic, of the same size, starts a connection that carries one change feed instead.
	FeedMagic = "\x89CHANGE"
	// meshMagic, of the same size, starts a connection of package mesh.
	meshMagic     = "\x89SHARDS"
	framedVersion = 1
	// preambleSize covers the magic, the version (1 byte), the cluster ID (8) and the size of the caller (2).
	preambleSize  = len(FramedMagic) + 1 + 8 + 2
	maxCallerSize = 512

	// FrameHeaderSize precedes each message. It holds the size, or that and FinalFrameFlag.
	FrameHeaderSize = 4
	// FinalFrameFlag marks the last frame of one direction. A node's holds an error text, or nothing.
	FinalFrameFlag = 1 << 31
	// FeedWindow is the most unacknowledged batches of a feed.
	FeedWindow = 8
)

// Preamble is what a client sends before its first frame.
type Preamble struct {
	ClusterID uint64
	Caller    Process
	Class     request.Class
	// IsFeed stands for FeedMagic.
	IsFeed bool
	// IsMesh stands for meshMagic.
	IsMesh bool
}

func (p Preamble) encodePreamble() []byte {
	caller := strings.TrimSpace(p.Caller.ID + " " + p.Caller.RegisteredAddress)
	if p.Class != request.ClassClient {
		caller += " " + p.Class.String()
	}
	magic := FramedMagic
	if p.IsMesh {
		magic = meshMagic
	} else if p.IsFeed {
		magic = FeedMagic
	}
	encoded := binary.LittleEndian.AppendUint64(append([]byte(magic), framedVersion), p.ClusterID)
	return append(binary.LittleEndian.AppendUint16(encoded, uint16(len(caller))), caller...)
}

// ReadPreamble reads nothing beyond the preamble.
func ReadPreamble(reader io.Reader) (p Preamble, err error) {
	var fixed [preambleSize]byte
	if _, err := io.ReadFull(reader, fixed[:]); err != nil {
		return p, err
	}
	magic, fields := string(fixed[:len(FramedMagic)]), fixed[len(FramedMagic):]
	p.IsFeed, p.IsMesh = magic == FeedMagic, magic == meshMagic
	if version := fields[0]; magic != FramedMagic && !p.IsFeed && !p.IsMesh || version != framedVersion {
		return p, fmt.Errorf("protocol is %q version %d, but this release supports %q version %d", magic, version, FramedMagic, framedVersion)
	}
	size := binary.LittleEndian.Uint16(fields[9:])
	if size > maxCallerSize {
		return p, fmt.Errorf("caller has %d bytes, the limit is %d", size, maxCallerSize)
	}
	caller := make([]byte, size)
	_, err = io.ReadFull(reader, caller)
	p.ClusterID = binary.LittleEndian.Uint64(fields[1:])
	var remainder, className string
	p.Caller.ID, remainder, _ = strings.Cut(string(caller), " ")
	p.Caller.RegisteredAddress, className, _ = strings.Cut(remainder, " ")
	if err == nil && className != "" {
		p.Class, err = request.ParseClass(className)
	}
	return p, err
}

// SealFrame fills the first FrameHeaderSize bytes of frame.
func SealFrame(frame []byte, flags uint32) []byte {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-FrameHeaderSize)|flags)
	return frame
}

// DecodeFrameHeader returns the size of the message that follows a header.
func DecodeFrameHeader(header []byte) (size int, isFinal bool) {
	value := binary.LittleEndian.Uint32(header)
	return int(value &^ FinalFrameFlag), value&FinalFrameFlag != 0
}

// FramedStream is the client's end of the framed protocol. It implements RequestStream.
type FramedStream struct{ connection net.Conn }

// OpenFramedStream connects to a node. The stream ends with ctx.
func (d Dialer) OpenFramedStream(ctx context.Context, address string, clusterID uint64) (*FramedStream, error) {
	connection, err := d.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := connection
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if d.TLS != nil {
		config := d.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		// The client address requires this protocol name, whatever follows the handshake.
		config.NextProtos = []string{"h2"}
		connection = tls.Client(connection, config)
	}
	_, err = connection.Write(Preamble{ClusterID: clusterID, Caller: d.Caller, Class: d.Class, IsMesh: d.IsMesh, IsFeed: d.IsFeed}.encodePreamble())
	return &FramedStream{connection}, err
}

// GetConnection returns the connection, from which Recv has read only whole frames.
func (s *FramedStream) GetConnection() net.Conn { return s.connection }

// SendFrame implements RequestStream.
func (s *FramedStream) SendFrame(frame []byte) error {
	_, err := s.connection.Write(SealFrame(frame, 0))
	return err
}

// CloseSend implements RequestStream.
func (s *FramedStream) CloseSend() error {
	_, err := s.connection.Write(SealFrame(make([]byte, FrameHeaderSize), FinalFrameFlag))
	return err
}

// Recv implements RequestStream.
func (s *FramedStream) Recv() (*onelogv1.ResponseBatch, error) {
	batch := new(onelogv1.ResponseBatch)
	return batch, s.ReceiveMessage(batch)
}

// ReceiveMessage decodes the next frame as FrameDecoder.DecodeBatch does.
func (s *FramedStream) ReceiveMessage(message FrameMessage) error {
	var decoder FrameDecoder
	for input := make([]byte, FrameHeaderSize); ; input = make([]byte, cap(decoder.message)) {
		_, err := io.ReadFull(s.connection, input)
		if err != nil {
			return decoder.ConvertError(err)
		}
		_, isComplete, err := decoder.DecodeBatch(input, message)
		if isComplete || err != nil {
			return err
		}
	}
}

// FrameMessage is the content of a node's frame.
type FrameMessage interface{ UnmarshalVTUnsafe([]byte) error }

// FrameDecoder decodes a node's frames from input of any size.
type FrameDecoder struct {
	// message is nil, or the received part of a message, with the capacity of its size.
	message []byte
	isFinal bool
	// hasEnded is set after the final frame.
	hasEnded bool
}

// DecodeBatch consumes input up to the end of one frame, but no incomplete header. It decodes a complete frame into
// batch, which must be empty. A final frame is returned as its error text, or as io.EOF.
func (d *FrameDecoder) DecodeBatch(input []byte, batch FrameMessage) (consumedSize int, isComplete bool, err error) {
	if d.message == nil {
		if len(input) < FrameHeaderSize {
			return 0, false, nil
		}
		size, isFinal := DecodeFrameHeader(input)
		if size > MaxMessageSize {
			return 0, false, fmt.Errorf("frame of %d bytes, the limit is %d", size, MaxMessageSize)
		}
		d.message, d.isFinal, consumedSize = make([]byte, 0, size), isFinal, FrameHeaderSize
	}
	size := min(len(input)-consumedSize, cap(d.message)-len(d.message))
	d.message = append(d.message, input[consumedSize:consumedSize+size]...)
	consumedSize += size
	if len(d.message) < cap(d.message) {
		return consumedSize, false, nil
	}
	message := d.message
	d.message, d.hasEnded = nil, d.isFinal
	switch {
	case !d.isFinal:
		err = batch.UnmarshalVTUnsafe(message)
	case len(message) == 0:
		err = io.EOF
	default:
		err = errors.New(string(message))
	}
	return consumedSize, true, err
}

// ConvertError returns why the input has ended. Only a final frame says that every request has been answered.
func (d *FrameDecoder) ConvertError(cause error) error {
	if errors.Is(cause, io.EOF) && !d.hasEnded {
		return io.ErrUnexpectedEOF
	}
	return cause
}
