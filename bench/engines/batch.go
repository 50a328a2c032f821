//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/keyspace"
)

const (
	// batchSize is about 1 ms of a node's writes.
	batchSize      = 32
	committerCount = 3
	sweepPeriodMs  = 1000
)

// batchStore is the conventional design: one Pebble batch holds the writes of
// many shards and each shard's applied index. The WAL is never synced by a
// commit, since the Raft log is durable, so it has no padding. That is the
// least that double logging can write.
//
// Tokens expire through an index ordered by expiry time. A sweep writes a
// tombstone per token, without the lookup that a product would need to tell
// whether the key was overwritten, and one range tombstone for the index.
type batchStore struct {
	db            *pebble.DB
	batch         *pebble.Batch
	batches       chan *pebble.Batch
	committers    *errgroup.Group
	commitContext context.Context
	keepExpired   bool
	level0Depth   int
	hasWAL        bool
	stateKeys     [nodeShardCount][]byte
	// indexes has the last index of each shard in the batch.
	indexes map[int]uint64
	// batchIndex is the last index of the previous batch.
	batchIndex uint64
	sweptTime  uint64
	buffer     []byte
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openBatchStore(c config) (*batchStore, error) {
	options := &pebble.Options{
		DisableWAL:                 c.variant == "nowal",
		CacheSize:                  c.cacheSize + c.memtableBudget, // Pebble charges memtables to the cache.
		MemTableSize:               uint64(c.memtableBudget / 2),
		MaxOpenFiles:               16 << 10,
		L0CompactionThreshold:      2 * c.tuning.Level0Depth,
		L0CompactionFileThreshold:  10_000,
		L0StopWritesThreshold:      3 * c.tuning.Level0Depth,
		LBaseMaxBytes:              c.tuning.BaseLevelFactor * c.memtableBudget,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
		Logger:                     quietLogger{pebble.DefaultLogger},
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      c.tuning.BlockSize,
		IndexBlockSize: 2 * c.tuning.BlockSize,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return c.tuning.Compression },
	}
	for level := range options.TargetFileSizes {
		// A table has keys of many shards, so it shrinks with the levels.
		options.TargetFileSizes[level] = max(c.scaleSize(c.tuning.TableSize), 256<<10)
	}
	options.Experimental.L0CompactionConcurrency = c.tuning.Level0Depth + 2
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: c.separateValues, MinimumSize: tokenSize, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.2,
		}
	}
	db, err := pebble.Open(c.directory, options)
	if err != nil {
		return nil, err
	}
	s := &batchStore{
		db: db, batch: db.NewBatch(), keepExpired: c.keepExpired, level0Depth: c.tuning.Level0Depth,
		hasWAL: !options.DisableWAL, indexes: map[int]uint64{}, sweptTime: startTimeMs,
	}
	for shard := range s.stateKeys {
		s.stateKeys[shard] = getSpan(shard).StateKey
	}
	s.batches = make(chan *pebble.Batch, 16)
	s.committers, s.commitContext = errgroup.WithContext(context.Background())
	for range committerCount {
		s.committers.Go(s.commitBatches)
	}
	return s, nil
}

func (s *batchStore) commitBatches() error {
	for batch := range s.batches {
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

// appendIndexKey uses a slot that no shard of the benchmark has.
func appendIndexKey(buffer []byte, expiresAt uint64, key []byte) []byte {
	buffer = keyspace.AppendKey(buffer, keyspace.MetadataSlot, keyspace.KindData, nil)
	return append(binary.BigEndian.AppendUint64(buffer, expiresAt/sweepPeriodMs), key...)
}

func (s *batchStore) applyWrite(write write, index, shardTime uint64) error {
	err := s.batch.Set(write.key, write.record, nil)
	if write.expiresAt != 0 && !s.keepExpired {
		s.buffer = appendIndexKey(s.buffer[:0], write.expiresAt, write.key)
		err = errors.Join(err, s.batch.Set(s.buffer, nil, nil))
	}
	if s.indexes[write.shard] = index; err != nil || index < s.batchIndex+batchSize {
		return err
	}
	for shard, index := range s.indexes {
		s.buffer = binary.AppendUvarint(binary.AppendUvarint(s.buffer[:0], index), shardTime)
		err = errors.Join(err, s.batch.Set(s.stateKeys[shard], s.buffer, nil))
	}
	clear(s.indexes)
	s.batchIndex = index
	if shardTime >= s.sweptTime+sweepPeriodMs && !s.keepExpired {
		err = errors.Join(err, s.sweepIndex(shardTime))
	}
	// Batches commit concurrently, as those of a node's workers would.
	select {
	case s.batches <- s.batch:
		s.batch = s.db.NewBatch()
		return err
	case <-s.commitContext.Done():
		return context.Cause(s.commitContext)
	}
}

func (s *batchStore) sweepIndex(shardTime uint64) error {
	lower, upper := appendIndexKey(nil, s.sweptTime, nil), appendIndexKey(nil, shardTime, nil)
	s.sweptTime = shardTime
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = s.batch.DeleteSized(iterator.Key()[len(lower):], tokenSize, nil)
	}
	return errors.Join(err, iterator.Close(), s.batch.DeleteRange(lower, upper, nil))
}

func (s *batchStore) isBehind() bool {
	metrics := s.db.Metrics()
	return int(metrics.Levels[0].Sublevels) > s.level0Depth+3 && metrics.Compact.NumInProgress > 0
}

// isAnsweredInMemory is false, because getRecord searches Pebble's memtables.
func (s *batchStore) isAnsweredInMemory(int, []byte) bool { return false }

// getRecord uses the faster call for each case: Get stops at the newest
// version, and an iterator can use the Bloom filters of the last level.
func (s *batchStore) getRecord(key []byte) ([]byte, error) {
	if keyspace.GetKind(key) == keyspace.KindData && !bytes.Contains(key, []byte("/token/")) {
		value, closer, err := s.db.Get(key)
		if err != nil {
			return nil, err
		}
		defer closer.Close()
		return bytes.Clone(value), nil
	}
	iterator, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	var record []byte
	if iterator.SeekPrefixGE(key) {
		record = bytes.Clone(iterator.Value())
	}
	return record, iterator.Close()
}

func (s *batchStore) getCounters() counters {
	metrics := s.db.Metrics()
	if !s.hasWAL {
		// Pebble counts the batch bytes even when it does not log them.
		metrics.WAL.BytesIn = 0
	}
	return counters{
		wal: metrics.WAL.BytesIn, flush: metrics.Levels[0].TableBytesFlushed + metrics.Levels[0].BlobBytesFlushed,
		compaction: metrics.Total().TableBytesCompacted + metrics.Total().BlobBytesCompacted,
		tableBytes: metrics.Table.Local.LiveSize + metrics.BlobFiles.Local.LiveSize, level0Depth: uint64(metrics.Levels[0].Sublevels),
	}
}

func (s *batchStore) close() error {
	close(s.batches)
	return errors.Join(s.committers.Wait(), s.batch.Close(), s.db.Close())
}
