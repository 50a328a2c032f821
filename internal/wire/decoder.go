// Package wire holds the binary encoding primitives that the log, the peer
// protocol and the state machine share.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports truncated or out-of-range input.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// Decoder reads fields from a buffer. After the first failure every read
// returns zero and Err reports ErrMalformed, so a caller checks once.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a decoder whose byte results alias data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.data, d.failed = nil, true }

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadCount reads the uvarint count of elements that follow and take at least
// one byte each. The result is therefore safe as an allocation size.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(len(d.data)) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadRaw reads size bytes.
func (d *Decoder) ReadRaw(size int) []byte {
	if size < 0 || size > len(d.data) {
		d.Fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// ReadBytes reads a value that AppendBytes wrote.
func (d *Decoder) ReadBytes() []byte { return d.ReadRaw(d.ReadCount()) }

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.ReadRaw(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadUint64 reads a little-endian 64-bit integer.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadRaw(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}
