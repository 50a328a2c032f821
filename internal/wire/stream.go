package wire

import "encoding/binary"

// The messages of replication streams. They belong to no replica: their Shard only
// selects the worker that receives them.
const (
	// KindStreamOffer asks whether the node accepts streams, if Index is 0. In the
	// answer, Index is the worker count. A node without streams does not answer.
	KindStreamOffer MessageKind = 112 + iota
	// KindStreamBatch is the batch at position Index of stream From. Context holds StreamRecords.
	KindStreamBatch
	// KindStreamAcknowledgement repeats From and Index of a batch that is durable.
	// Context holds, as uvarints, the shards of which a record was refused.
	KindStreamAcknowledgement
)

// StreamRecord is a Raft append whose preceding entry, at Index, is of the leader's Term.
type StreamRecord struct {
	Shard uint32
	// Commit is at most Index.
	Term, Index, Commit uint64
	// Data is that of one normal entry. If it is empty, the append has no entry.
	Data []byte
}

// AppendStreamRecord appends a record to the Context of a batch.
func AppendStreamRecord(buffer []byte, r *StreamRecord) []byte {
	for _, field := range [...]uint64{uint64(r.Shard), r.Term, r.Index, r.Index - r.Commit} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return AppendBytes(buffer, r.Data)
}

// ReadStreamRecord reads what AppendStreamRecord wrote.
func (d *Decoder) ReadStreamRecord() (r StreamRecord) {
	r.Shard, r.Term, r.Index = uint32(d.ReadUvarint()), d.ReadUvarint(), d.ReadUvarint()
	r.Commit = r.Index - min(d.ReadUvarint(), r.Index)
	r.Data = d.ReadBytes()
	return r
}

// IsStreamMessage reports whether a message belongs to a stream and not to a replica.
func IsStreamMessage(kind MessageKind) bool {
	return kind >= KindStreamOffer && kind <= KindStreamAcknowledgement
}
