package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxPooledChangeCount bounds the changes that a pooled change set keeps.
	maxPooledChangeCount = 4
	// changeOverhead is about the encoded size of a change and its set, without key and value.
	changeOverhead = 64
)

// batchBuilder turns entries and snapshot records into change sets. They alias the entries.
type batchBuilder struct {
	prefix []byte
	// mayRead, unless nil, reports whether the consumer may read a key outside prefix.
	mayRead func(key []byte) bool

	// batch is nil without a change set.
	batch     *onelogv1.ChangeBatch
	sizeBytes int
}

// requestState describes the request whose records addEntry is visiting.
type requestState struct {
	number  int
	summary nodev1.RequestSummary
	// changeSet is nil until the request has something to show.
	changeSet                    *onelogv1.ChangeSet
	hasDataRecord, hasHiddenKeys bool
}

// appendMessage appends an empty message, which is that of an earlier use of the list if there is one.
func appendMessage[T any](list *[]*T) *T {
	count := len(*list)
	if *list = slices.Grow(*list, 1)[:count+1]; (*list)[count] == nil {
		(*list)[count] = new(T)
	}
	return (*list)[count]
}

// ReleaseBatch lets a later batch of this process reuse the messages of one that nothing refers to any more.
func ReleaseBatch(batch *onelogv1.ChangeBatch) {
	for _, set := range batch.ChangeSets {
		// The pool would keep a key's array, which is a whole response.
		if set.IdempotencyKey, set.ErasedPartitionKey = nil, nil; len(set.Changes) > maxPooledChangeCount {
			set.Changes = nil
		}
	}
	batch.ReturnToVTPool()
}

func (b *batchBuilder) addChangeSet(shardID uint32, index, timeMs uint64) *onelogv1.ChangeSet {
	if b.batch == nil {
		b.batch = onelogv1.ChangeBatchFromVTPool()
	}
	set := appendMessage(&b.batch.ChangeSets)
	set.Shard, set.Index, set.TimeMs = shardID, index, timeMs
	return set
}

// addChange adds a put, or the deletion of key.
func (b *batchBuilder) addChange(set *onelogv1.ChangeSet, key, encodedRecord []byte) (*onelogv1.Change, error) {
	record, err := keyspace.DecodeRecord(encodedRecord)
	change := appendMessage(&set.Changes)
	change.Type, change.Key, change.Value = onelogv1.Change_TYPE_PUT, key, record.Value
	change.Version, change.ExpiresAtMs, change.HasOnExpiry = record.Version, kv.GetVisibleExpiry(record), len(record.Extension) > 0
	if record.Version == 0 {
		change.Type = onelogv1.Change_TYPE_DELETE
	}
	b.sizeBytes += len(key) + len(record.Value) + changeOverhead
	return change, err
}

// addEntry adds one change set for each request of entry that has changed a key under the prefix.
func (b *batchBuilder) addEntry(shardID uint32, entry *raftpb.Entry) error {
	var current requestState
	var recordErr error
	err := kv.VisitChangesAndErasures(entry, func(change kv.Change) {
		if change.RequestNumber != current.number {
			current = requestState{number: change.RequestNumber}
			recordErr = cmp.Or(recordErr, current.summary.UnmarshalVT(change.Summary))
		}
		if len(change.Key) < keyspace.PrefixSize {
			recordErr = wire.ErrMalformed
			return
		}
		key, kind := change.Key[keyspace.PrefixSize:], keyspace.GetKind(change.Key)
		// The home of a transaction may only have read, and still has its idempotency key.
		isShown := kind.IsUserData() && bytes.HasPrefix(key, b.prefix) ||
			kind == keyspace.KindIdempotency && change.AttemptID != 0 && len(b.prefix) == 0
		if isShown && current.changeSet == nil {
			current.changeSet = b.addChangeSet(shardID, entry.GetIndex(), change.ShardTime)
			current.changeSet.TransactionId = change.AttemptID
		}
		switch {
		case kind.IsUserData() && isShown:
			recordErr = cmp.Or(recordErr, b.addRequestChange(&current, key, &change))
		case kind.IsUserData():
			current.hasHiddenKeys = current.hasHiddenKeys || b.mayRead != nil && !b.mayRead(key)
		// Without summaries, which a leader omits until it knows of format version 5, the key could be another request's.
		case kind == keyspace.KindIdempotency && current.changeSet != nil && !current.hasHiddenKeys && current.number != 0:
			b.addIdempotencyKey(current.changeSet, key)
		}
		current.hasDataRecord = current.hasDataRecord || kind.IsUserData()
		if erasureKey := current.summary.ErasureIdempotencyKey; erasureKey != nil && current.changeSet != nil {
			if current.changeSet.IdempotencyKey = erasureKey; current.hasHiddenKeys {
				current.changeSet.IdempotencyKey = nil
			}
		}
	}, func(erasure kv.Erasure) { b.addErasure(shardID, entry.GetIndex(), erasure) })
	if err = cmp.Or(err, recordErr); err != nil {
		return fmt.Errorf("shard %d, index %d: %w", shardID, entry.GetIndex(), err)
	}
	return nil
}

// addErasure adds a change set without changes, if the prefix covers the partition key or is within that partition.
func (b *batchBuilder) addErasure(shardID uint32, index uint64, erasure kv.Erasure) {
	_, hasPartitionKey := keyspace.FindHashTag(b.prefix)
	hashTag := slices.Concat([]byte("{"), erasure.PartitionKey, []byte("}"))
	if bytes.ContainsRune(erasure.PartitionKey, '}') {
		// No braces can enclose it, so it is the partition's only key.
		hashTag = erasure.PartitionKey
	}
	if !bytes.HasPrefix(hashTag, b.prefix) && (!hasPartitionKey || !bytes.Equal(keyspace.GetPartitionKey(b.prefix), erasure.PartitionKey)) {
		return
	}
	set := b.addChangeSet(shardID, index, erasure.ShardTime)
	set.ErasedPartitionKey, b.sizeBytes = erasure.PartitionKey, b.sizeBytes+len(hashTag)+len(erasure.IdempotencyKey)+changeOverhead
	if b.mayRead == nil || b.mayRead(hashTag) {
		set.IdempotencyKey = erasure.IdempotencyKey
	}
}

// addIdempotencyKey takes the key of an idempotency record. Its partition key may be another tenant's, which the request has only read.
func (b *batchBuilder) addIdempotencyKey(set *onelogv1.ChangeSet, recordKey []byte) {
	decoder := wire.NewDecoder(recordKey)
	partitionKey := decoder.ReadBytes()
	isInPartition := func(change *onelogv1.Change) bool {
		return bytes.Equal(keyspace.GetPartitionKey(change.Key), partitionKey)
	}
	// Only a consumer that may read every key may read the empty one.
	if b.mayRead == nil || b.mayRead(nil) || slices.ContainsFunc(set.Changes, isInPartition) {
		set.IdempotencyKey, b.sizeBytes = recordKey[len(recordKey)-decoder.Len():], b.sizeBytes+decoder.Len()
	}
}

func (b *batchBuilder) addRequestChange(current *requestState, key []byte, logged *kv.Change) error {
	change, err := b.addChange(current.changeSet, key, logged.Record)
	if logged.IsIncrement {
		change.Type, change.Delta = onelogv1.Change_TYPE_INCREMENT, logged.Delta
	} else if current.summary.IsExpiry && !current.hasDataRecord {
		change.Type = onelogv1.Change_TYPE_EXPIRE
	}
	return err
}

// takeBatch empties the builder. The result is nil without a change set.
func (b *batchBuilder) takeBatch() *onelogv1.ChangeBatch {
	batch := b.batch
	b.batch, b.sizeBytes = nil, 0
	return batch
}
