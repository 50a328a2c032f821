package snapshot

import (
	"bytes"
	"context"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Changes turn a snapshot into a later one, or into a part of itself. Each field may be nil.
type Changes struct {
	// State replaces the snapshot's state.
	State *nodev1.AppliedState
	// Records replace those with the same engine keys. An empty one is a deletion.
	Records *memtable.Table
	// KeepsKey selects records by engine key.
	KeepsKey func(key []byte) bool
}

// Merge sends the stream of receive with changes. As Write does, it omits the records that have expired at the
// resulting shard time. It sends only data that Read has verified.
func Merge(ctx context.Context, receive ReceiveFunc, changes Changes, send SendFunc) error {
	seal, cursor := newSealer(send), &memtable.Cursor{}
	if changes.Records != nil {
		cursor = changes.Records.NewCursor(nil, bytes.Repeat([]byte{0xFF}, keyspace.PrefixSize))
	}
	var version uint64
	var shardTime shardtime.Time
	var records []byte
	addRecord := func(key, encoded []byte) error {
		if !isLive(key, encoded, &shardTime) || changes.KeepsKey != nil && !changes.KeepsKey(key) {
			return nil
		}
		if records = wire.AppendBytes(wire.AppendBytes(records, key), encoded); len(records) < chunkSize {
			return nil
		}
		chunk := &nodev1.SnapshotChunk{Records: records}
		records = records[:0]
		return seal(chunk)
	}
	// addChanges adds the changes up to lastKey, or all if that is nil.
	addChanges := func(lastKey []byte) (hasLastKey bool, err error) {
		for ; err == nil && cursor.GetCount() > 0; cursor.Advance() {
			key, encoded := cursor.GetEntry()
			if lastKey != nil && bytes.Compare(key, lastKey) > 0 {
				break
			}
			hasLastKey, err = bytes.Equal(key, lastKey), addRecord(key, encoded)
		}
		return hasLastKey, err
	}
	observeVersion := func() (*nodev1.SnapshotChunk, error) {
		chunk, err := receive()
		if chunk.GetState() != nil {
			version = GetVersion(chunk)
		}
		return chunk, err
	}
	sendState := func(state *nodev1.AppliedState) error {
		if changes.State != nil {
			state = changes.State
		}
		shardTime = shardtime.FromState(state)
		return seal(newFirstChunk(uint32(version), state))
	}
	_, err := Read(ctx, ObserveState(observeVersion, sendState), nil, func(key, encoded []byte) error {
		isReplaced, err := addChanges(key)
		if err != nil || isReplaced {
			return err
		}
		return addRecord(key, encoded)
	})
	if err == nil {
		_, err = addChanges(nil)
	}
	if err != nil {
		return err
	}
	return seal(&nodev1.SnapshotChunk{Records: records, Last: true})
}

// isLive keeps a malformed record, which its reader then reports.
func isLive(key, encoded []byte, shardTime *shardtime.Time) bool {
	record, err := keyspace.DecodeRecord(encoded)
	if err != nil || record.ExpiresAt == 0 || len(key) < keyspace.PrefixSize {
		return len(encoded) > 0
	}
	return !shardTime.HasExpired(keyspace.GetKind(key), record)
}
