package snapshot

import (
	"bytes"
	"cmp"
	"context"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RecordReader returns the next record in engine key order, or a nil key at the end. Both are valid until the next call.
type RecordReader = func() (key, record []byte, _ error)

// NewTableReader returns the records of a memtable that no longer changes.
func NewTableReader(table *memtable.Table) RecordReader {
	cursor := table.NewCursor(nil, bytes.Repeat([]byte{0xFF}, keyspace.PrefixSize))
	return func() (key, record []byte, _ error) {
		if cursor.GetCount() > 0 {
			key, record = cursor.GetEntry()
			cursor.Advance()
		}
		return key, record, nil
	}
}

// Changes turn a snapshot into a later one, or into a part of itself. Each field may be nil.
type Changes struct {
	// State replaces the snapshot's state.
	State *nodev1.AppliedState
	// Records replace those with the same engine keys. An empty one is a deletion.
	Records RecordReader
	// KeepsKey selects records by engine key.
	KeepsKey func(key []byte) bool
}

// Merge sends the stream of receive with changes. As Write does, it omits the records that have expired at the
// resulting shard time. It sends only data that Read has verified.
func Merge(ctx context.Context, receive ReceiveFunc, changes Changes, send SendFunc) (err error) {
	var changedKey, changedRecord []byte
	if changes.Records != nil {
		if changedKey, changedRecord, err = changes.Records(); err != nil {
			return err
		}
	}
	writer := NewWriter(send)
	var shardTime shardtime.Time
	addRecord := func(key, encoded []byte) error {
		if !isLive(key, encoded, &shardTime) || changes.KeepsKey != nil && !changes.KeepsKey(key) {
			return nil
		}
		return writer.AddRecord(key, encoded)
	}
	// addChanges adds the changes up to lastKey, or all if that is nil.
	addChanges := func(lastKey []byte) (hasLastKey bool, err error) {
		for err == nil && changedKey != nil && (lastKey == nil || bytes.Compare(changedKey, lastKey) <= 0) {
			if hasLastKey, err = bytes.Equal(changedKey, lastKey), addRecord(changedKey, changedRecord); err == nil {
				changedKey, changedRecord, err = changes.Records()
			}
		}
		return hasLastKey, err
	}
	editState := func(state *nodev1.AppliedState) (*nodev1.AppliedState, error) {
		state = cmp.Or(changes.State, state)
		shardTime = shardtime.FromState(state)
		return state, nil
	}
	_, err = Read(ctx, writer.CopyState(receive, editState), nil, func(key, encoded []byte) error {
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
	return writer.Finish()
}

// isLive keeps a malformed record, which its reader then reports.
func isLive(key, encoded []byte, shardTime *shardtime.Time) bool {
	record, err := keyspace.DecodeRecord(encoded)
	if err != nil || record.ExpiresAt == 0 || len(key) < keyspace.PrefixSize {
		return len(encoded) > 0
	}
	return !shardTime.HasExpired(keyspace.GetKind(key), record)
}
