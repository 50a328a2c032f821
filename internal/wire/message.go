package wire

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// MessageKind is a raftpb.MessageType, or one of the constants below.
type MessageKind uint8

// The messages that replicas exchange beside those of the Raft library.
const (
	// KindConfirm asks a follower to confirm that its term is at most Term.
	// Index is the number of the confirmation round.
	KindConfirm MessageKind = 64 + iota
	// KindConfirmResponse repeats the Term and Index of a KindConfirm.
	KindConfirmResponse
	// KindReadIndex asks the leader for its commit index. Index is a sequence number.
	KindReadIndex
	// KindReadIndexResponse repeats Index, with a confirmed Commit.
	KindReadIndexResponse
	// KindReplicaMissing tells a leader that the node has no replica From.
	KindReplicaMissing
)

// The messages that detect old disks and divergence.
const (
	// KindCompare asks a voter to enter at least Term and describe its log. Commit is a nonce.
	KindCompare MessageKind = 96 + iota
	// KindCompareResponse repeats Commit, with the voter's Term, its last entry's
	// Index and LogTerm, and Reject if it leads. Context has its applied membership
	// and then those of later entries, each with a length prefix. RejectHint is 1 if
	// the voter may have lost entries that it has acknowledged, and 2 if it has lost synced ones.
	KindCompareResponse
	// KindDiverged says that the sender's committed entries contradict a leader's
	// log, or with Reject, that the recipient's contradict the sender's log.
	KindDiverged
)

// KindCampaign asks a voter without a leader to request pre-votes. It is sent only to a voter
// whose rejection of a pre-vote has named its last entry in Index and LogTerm.
const KindCampaign MessageKind = 104

// The messages that give a replica evidence of the membership changes that it has missed.
const (
	// KindSightings asks a voter which boots of the other members it has seen. Index is the leader's membership version.
	// Commit is the first index whose commit waits for the answers, or 0.
	KindSightings MessageKind = 105 + iota
	// KindSightingsResponse repeats Term, Index and Commit. Context is an Absence with only the sightings.
	KindSightingsResponse
)

// envelopeSize covers the length and the shard ID that precede a message.
const envelopeSize = 8

// Message is a message between two replicas of a shard. The fields are those
// of raftpb.Message, except that a heartbeat response carries the follower's
// Commit, Reject if the follower is throttled, and in LogTerm the members that it reaches. In that response and in an
// acknowledgement, a RejectHint of 1 says that the follower is damaged. In a pre-vote request, it says whether the
// sender has a majority and takes entries (1) or not (2).
type Message struct {
	Kind                                               MessageKind
	Reject                                             bool
	Shard                                              uint32
	From, To, Term, Index, LogTerm, Commit, RejectHint uint64
	Context                                            []byte
	// Entries have the indexes from Index+1 on.
	Entries []*raftpb.Entry
}

// AppendMessage appends a message with its envelope.
func AppendMessage(buffer []byte, m *Message) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(m.Shard)<<32)
	header := uint8(m.Kind) << 1
	if m.Reject {
		header |= 1
	}
	buffer = append(buffer, header)
	for _, field := range [...]uint64{m.From, m.To, m.Term, m.Index, m.LogTerm, m.Commit, m.RejectHint} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = AppendBytes(buffer, m.Context)
	buffer = binary.AppendUvarint(buffer, uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = AppendEntry(buffer, entry)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-envelopeSize))
	return buffer
}

// ReadEnvelope returns the shard and the undecoded body of the next message.
func (d *Decoder) ReadEnvelope() (shard uint32, body []byte) {
	envelope := d.ReadUint64()
	return uint32(envelope >> 32), d.ReadRaw(int(uint32(envelope)))
}

// DecodeMessage overwrites m with a message whose byte fields alias body. It
// reuses the array of m.Entries.
func DecodeMessage(shard uint32, body []byte, m *Message) error {
	d := NewDecoder(body)
	header := d.ReadUint8()
	m.Kind, m.Reject, m.Shard = MessageKind(header>>1), header&1 != 0, shard
	m.From, m.To, m.Term, m.Index = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	m.LogTerm, m.Commit, m.RejectHint = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	clear(m.Entries)
	m.Context, m.Entries = d.ReadBytes(), m.Entries[:0]
	for offset := range d.ReadCount() {
		m.Entries = append(m.Entries, d.ReadEntry(m.Index+1+uint64(offset)))
	}
	return d.Err()
}
