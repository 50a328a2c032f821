package snapshot

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func computeBatchChecksum(batch *nodev1.EntryBatch) uint64 {
	digest := xxhash.NewWithSeed(batch.FirstIndex)
	_, _ = digest.Write(batch.Entries)
	return digest.Sum64()
}

// EncodeEntries encodes one or more consecutive entries of the log that follows a snapshot.
func EncodeEntries(entries []*raftpb.Entry) *nodev1.EntryBatch {
	size := 0
	for _, entry := range entries {
		size += wire.GetEntrySize(entry)
	}
	encoded := make([]byte, 0, size)
	for _, entry := range entries {
		encoded = wire.AppendEntry(encoded, entry)
	}
	return NewEntryBatch(entries[0].GetIndex(), encoded)
}

// NewEntryBatch takes consecutive entries in the encoding of wire.AppendEntry.
func NewEntryBatch(firstIndex uint64, encoded []byte) *nodev1.EntryBatch {
	batch := &nodev1.EntryBatch{FirstIndex: firstIndex, Entries: encoded}
	batch.Checksum = computeBatchChecksum(batch)
	return batch
}

// DecodeEntries returns the entries of an intact batch that starts at firstIndex. They alias it.
func DecodeEntries(batch *nodev1.EntryBatch, firstIndex uint64) (entries []*raftpb.Entry, err error) {
	if checksum := computeBatchChecksum(batch); checksum != batch.Checksum || batch.FirstIndex != firstIndex {
		return nil, fmt.Errorf("%w: a batch of entries has first index %d and checksum %016x, expected %d and %016x",
			ErrDamaged, batch.FirstIndex, checksum, firstIndex, batch.Checksum)
	}
	if entries, err = wire.DecodeEntries(batch.Entries, firstIndex); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return entries, nil
}
