package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	protocolMagic = 0x50474f4c454e4f // "ONELOGP"
	// protocolVersion has the messages of previousProtocolVersion. Earlier releases refuse it.
	protocolVersion, previousProtocolVersion = 3, 2
	// helloSize is the magic, the version and helloFieldCount fields.
	helloFieldCount = 11
	helloSize       = 8 * (2 + helloFieldCount)

	// FrameHeaderSize precedes the messages. A frame is a body length (4 bytes), a CRC32C of the rest (4), flags (1),
	// time (8), the durable log offset (8), and messages.
	FrameHeaderSize = 25
	// maxQueueBytes bounds the messages that wait for one connection.
	maxQueueBytes = 48 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// errIncompatible marks a peer that needs an operator's attention.
	errIncompatible = errors.New("incompatible peer")
)

// Flags describe the sender of a frame.
type Flags uint8

const (
	// FlagUnfit means that the node should not lead: it is stopping, its disk is stalled or full, or it reaches too few voters.
	FlagUnfit Flags = 1 << iota
	// FlagReady means that all the node's replicas have caught up.
	FlagReady
	// flagRequired means that the sender needs the connection.
	flagRequired
	// flagSteadyTime means that the frame has the sender's steady clock, not its wall clock.
	flagSteadyTime
)

// FlagHasLaggingFollower means that the node leads a shard with a live member that needs old entries.
const FlagHasLaggingFollower Flags = 1 << 4

// FlagDeclinesLeadership means that the node can lead, but should get no further shard while another can lead it: it lacks
// a connection to a voter, or its caches are cold.
// A frame has this bit inverted.
const FlagDeclinesLeadership Flags = 1 << 7

const (
	// FlagLowOnSpace means that the node's free disk space is below its reserve.
	FlagLowOnSpace Flags = 1 << 5
	// FlagOutOfSpace means that it is so far below that further entries endanger its flushes and rewrites.
	FlagOutOfSpace Flags = 1 << 6
)

// hello is the first message in each direction of a connection.
type hello struct {
	version                                  uint64
	clusterID, fromNodeID, toNodeID, storeID uint64
	position                                 logstore.Position
	// seen is the recipient's latest position that the sender knows.
	seen sighting
}

func (h *hello) listFields() [helloFieldCount]*uint64 {
	return [...]*uint64{
		&h.clusterID, &h.fromNodeID, &h.toNodeID, &h.storeID,
		&h.position.BootNumber, &h.position.BootID, &h.position.Offset,
		&h.seen.storeID, &h.seen.position.BootNumber, &h.seen.position.BootID, &h.seen.position.Offset,
	}
}

func writeHello(writer io.Writer, h hello) error {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, helloSize), protocolMagic)
	data = binary.LittleEndian.AppendUint64(data, h.version)
	for _, field := range h.listFields() {
		data = binary.LittleEndian.AppendUint64(data, *field)
	}
	_, err := writer.Write(data)
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var data [helloSize]byte
	if _, err := io.ReadFull(reader, data[:]); err != nil {
		return hello{}, err
	}
	decoder := wire.NewDecoder(data[:])
	if decoder.ReadUint64() != protocolMagic {
		return hello{}, fmt.Errorf("%w: it does not speak the OneLog peer protocol", errIncompatible)
	}
	h := hello{version: decoder.ReadUint64()}
	if h.version != protocolVersion && h.version != previousProtocolVersion {
		return hello{}, fmt.Errorf("%w: peer protocol version %d, this release supports %d and %d", errIncompatible, h.version, previousProtocolVersion, protocolVersion)
	}
	for _, field := range h.listFields() {
		*field = decoder.ReadUint64()
	}
	return h, nil
}

// ReadSenderID reads the hello that starts a connection, and returns its
// sender's node ID. A fault-injecting proxy identifies a link with it.
func ReadSenderID(reader io.Reader) (uint32, error) {
	h, err := readHello(reader)
	return uint32(h.fromNodeID), err
}

type frameHeader struct {
	flags     Flags
	time      int64
	logOffset uint64
}

// sealFrame fills the first FrameHeaderSize bytes of frame.
func sealFrame(frame []byte, header frameHeader) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-FrameHeaderSize))
	frame[8] = byte(header.flags)
	binary.LittleEndian.PutUint64(frame[9:], uint64(header.time))
	binary.LittleEndian.PutUint64(frame[17:], header.logOffset)
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[8:], castagnoli))
}

// decodeFrameSize returns the size of the frame at the start of input, or 0 if its header is incomplete or invalid.
func decodeFrameSize(input []byte) (int, error) {
	if len(input) < FrameHeaderSize {
		return 0, nil
	}
	bodySize := binary.LittleEndian.Uint32(input)
	if bodySize > maxQueueBytes {
		return 0, fmt.Errorf("%w: frame of %d bytes, the limit is %d", errIncompatible, bodySize, maxQueueBytes)
	}
	return FrameHeaderSize + int(bodySize), nil
}

// decodeFrame decodes the frame at the start of input, which messages alias. size is 0
// if the frame is incomplete or invalid.
func decodeFrame(input []byte) (header frameHeader, messages []byte, size int, err error) {
	size, err = decodeFrameSize(input)
	if size == 0 || len(input) < size {
		return frameHeader{}, nil, 0, err
	}
	checksum := crc32.Checksum(input[8:size], castagnoli)
	if expected := binary.LittleEndian.Uint32(input[4:]); checksum != expected {
		return frameHeader{}, nil, 0, fmt.Errorf("%w: frame checksum %08x, expected %08x", errIncompatible, checksum, expected)
	}
	return frameHeader{
		flags:     Flags(input[8]),
		time:      int64(binary.LittleEndian.Uint64(input[9:])),
		logOffset: binary.LittleEndian.Uint64(input[17:]),
	}, input[FrameHeaderSize:size], size, nil
}
