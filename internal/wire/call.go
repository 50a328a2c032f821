package wire

import "encoding/binary"

// CallHeader precedes a call between two shards, or the response to one, in a batch.
type CallHeader struct {
	// ID belongs to the caller, and a response repeats it.
	ID uint64
	// Shard is the recipient: the target of a call, or its source for a response.
	Shard      uint32
	IsResponse bool
	// The remaining fields are those of a call.
	Class                  uint8
	SourceShard, TimeoutMs uint32
	// Size is that of the encoded request or response, which follows.
	Size int
}

// AppendCallHeader appends a header.
func AppendCallHeader(buffer []byte, h *CallHeader) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, h.ID), uint64(h.Shard))
	if h.IsResponse {
		buffer = append(buffer, 0)
	} else {
		buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, 1+h.Class), uint64(h.SourceShard)), uint64(h.TimeoutMs))
	}
	return binary.AppendUvarint(buffer, uint64(h.Size))
}

// ReadCall overwrites h, and returns the message that follows it.
func (d *Decoder) ReadCall(h *CallHeader) (message []byte) {
	*h = CallHeader{ID: d.ReadUvarint(), Shard: uint32(d.ReadUvarint())}
	if kind := d.ReadUint8(); kind == 0 {
		h.IsResponse = true
	} else {
		h.Class, h.SourceShard, h.TimeoutMs = kind-1, uint32(d.ReadUvarint()), uint32(d.ReadUvarint())
	}
	message = d.ReadBytes()
	h.Size = len(message)
	return message
}
