package wire

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// entryStorage holds an entry and the targets of its pointer fields, so that
// an entry costs one allocation instead of four.
type entryStorage struct {
	entry       raftpb.Entry
	index, term uint64
	entryType   raftpb.EntryType
}

// NewEntry returns an entry that aliases data.
func NewEntry(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	return new(entryStorage).setEntry(index, term, entryType, data)
}

func (s *entryStorage) setEntry(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	s.index, s.term, s.entryType = index, term, entryType
	s.entry.Index, s.entry.Term, s.entry.Type, s.entry.Data = &s.index, &s.term, &s.entryType, data
	return &s.entry
}

// AppendEntry appends an entry's term, type and data. The index is implied by
// the enclosing record.
func AppendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	buffer = binary.AppendUvarint(buffer, entry.GetTerm()<<2|uint64(entry.GetType()))
	return AppendBytes(buffer, entry.Data)
}

// GetEntrySize returns the number of bytes that AppendEntry appends.
func GetEntrySize(entry *raftpb.Entry) int {
	return protowire.SizeVarint(entry.GetTerm()<<2) + protowire.SizeBytes(len(entry.Data))
}

// ReadEntryFields reads what AppendEntry wrote, without allocating.
func (d *Decoder) ReadEntryFields() (term uint64, entryType raftpb.EntryType, data []byte) {
	header := d.ReadUvarint()
	return header >> 2, raftpb.EntryType(header & 3), d.ReadBytes()
}

// ReadEntry reads what AppendEntry wrote.
func (d *Decoder) ReadEntry(index uint64) *raftpb.Entry {
	term, entryType, data := d.ReadEntryFields()
	return NewEntry(index, term, entryType, data)
}

// DecodeEntries returns the entries that fill data. They alias it, and share one allocation.
func DecodeEntries(data []byte, firstIndex uint64) ([]*raftpb.Entry, error) {
	count, decoder := 0, NewDecoder(data)
	for ; decoder.Len() > 0; count++ {
		decoder.ReadEntryFields()
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	entries, storage := make([]*raftpb.Entry, count), make([]entryStorage, count)
	decoder = NewDecoder(data)
	for offset := range entries {
		term, entryType, entryData := decoder.ReadEntryFields()
		entries[offset] = storage[offset].setEntry(firstIndex+uint64(offset), term, entryType, entryData)
	}
	return entries, nil
}
