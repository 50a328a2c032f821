package rpc

import (
	"bufio"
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
	FramedMagic   = "\x89ONELOG"
	framedVersion = 1
	// preambleSize covers the magic, the version (1 byte), the cluster ID (8) and the size of the caller (2).
	preambleSize  = len(FramedMagic) + 1 + 8 + 2
	maxCallerSize = 512

	// FrameHeaderSize precedes each message. It holds the size, or that and FinalFrameFlag.
	FrameHeaderSize = 4
	// FinalFrameFlag marks the last frame of one direction. A node's holds an error text, or nothing.
	FinalFrameFlag = 1 << 31
)

// Preamble is what a client sends before its first frame.
type Preamble struct {
	ClusterID uint64
	Caller    Process
	Class     request.Class
}

func (p Preamble) encodePreamble() []byte {
	caller := strings.TrimSpace(p.Caller.ID + " " + p.Caller.RegisteredAddress)
	if p.Class != request.ClassClient {
		caller += " " + p.Class.String()
	}
	encoded := binary.LittleEndian.AppendUint64(append([]byte(FramedMagic), framedVersion), p.ClusterID)
	return append(binary.LittleEndian.AppendUint16(encoded, uint16(len(caller))), caller...)
}

// ReadPreamble reads nothing beyond the preamble.
func ReadPreamble(reader io.Reader) (p Preamble, err error) {
	var fixed [preambleSize]byte
	if _, err := io.ReadFull(reader, fixed[:]); err != nil {
		return p, err
	}
	magic, fields := string(fixed[:len(FramedMagic)]), fixed[len(FramedMagic):]
	if version := fields[0]; magic != FramedMagic || version != framedVersion {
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

// framedStream is the client's end of the framed protocol.
type framedStream struct {
	connection net.Conn
	reader     *bufio.Reader
	onProgress func()
}

// OpenFramedStream connects to a node. The stream ends with ctx.
func (d Dialer) OpenFramedStream(ctx context.Context, address string, clusterID uint64) (RequestStream, error) {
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
	_, err = connection.Write(Preamble{clusterID, d.Caller, d.Class}.encodePreamble())
	return &framedStream{connection: connection, reader: bufio.NewReader(connection), onProgress: d.OnProgress}, err
}

func (s *framedStream) SendFrame(frame []byte) error {
	_, err := s.connection.Write(SealFrame(frame, 0))
	return err
}

func (s *framedStream) CloseSend() error {
	_, err := s.connection.Write(SealFrame(make([]byte, FrameHeaderSize), FinalFrameFlag))
	return err
}

func (s *framedStream) Recv() (*onelogv1.ResponseBatch, error) {
	header, err := s.reader.Peek(FrameHeaderSize)
	if errors.Is(err, io.EOF) {
		// Only a final frame says that every request has been answered.
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	size, isFinal := DecodeFrameHeader(header)
	if size > MaxMessageSize {
		return nil, fmt.Errorf("frame of %d bytes, the limit is %d", size, MaxMessageSize)
	}
	frame := make([]byte, FrameHeaderSize+size)
	for remaining := frame; len(remaining) > 0; {
		count, err := io.ReadAtLeast(s.reader, remaining, 1)
		if errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		if remaining = remaining[count:]; len(remaining) > 0 && s.onProgress != nil {
			s.onProgress()
		}
	}
	switch message := frame[FrameHeaderSize:]; {
	case isFinal && size == 0:
		return nil, io.EOF
	case isFinal:
		return nil, errors.New(string(message))
	default:
		batch := new(onelogv1.ResponseBatch)
		return batch, batch.UnmarshalVTUnsafe(message)
	}
}
