//go:build linux

package main

import (
	"context"
	"errors"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ingestStore is the product's engine under one memtable per shard. As on a node, the shards
// flush in turn as the log grows, and earlier when 7/8 of the memtable budget is in use.
type ingestStore struct {
	engine         *engine.Engine
	level0Depth    uint64
	budget, size   int
	active, frozen []*memtable.Table
	// A turn comes after turnLength writes, and the last was that of turnShard at turnIndex.
	turnLength, turnIndex uint64
	turnShard             int
	// flushResult is not nil while a flush runs.
	flushResult chan error
}

func openIngestStore(c config) (*ingestStore, error) {
	// A real node has time for the pauses.
	c.tuning.SkipsPauses = true
	if c.keepExpired {
		c.tuning.ExpiredPercent = 10_000
	}
	tables, err := engine.Open(getEngineOptions(c))
	if err != nil {
		return nil, err
	}
	s := &ingestStore{engine: tables, level0Depth: uint64(c.tuning.Level0Depth), budget: int(c.memtableBudget)}
	s.active, s.frozen = make([]*memtable.Table, c.shardCount), make([]*memtable.Table, c.shardCount)
	s.turnLength = uint64(c.replayBudget*2/3/c.workload.logBytes) / c.shardCount
	for shard := range s.active {
		s.active[shard] = memtable.New()
		if _, err := tables.LoadState(getSpan(shard)); err != nil {
			return nil, errors.Join(err, tables.Close())
		}
	}
	return s, nil
}

func (s *ingestStore) applyWrite(write write, index, shardTime uint64) error {
	table := s.active[write.shard]
	s.size -= table.GetSize()
	table.Put(write.key, write.record)
	s.size += table.GetSize()
	isDue := index >= s.turnIndex+s.turnLength
	if isDue || s.size >= s.budget || len(s.flushResult) > 0 {
		if err := s.finishFlush(); err != nil {
			return err
		}
	}
	if s.flushResult == nil && (isDue || s.size >= s.budget/8*7) {
		s.startFlush(&nodev1.AppliedState{Index: index, Term: 1, ShardTimeMs: shardTime})
	}
	return nil
}

func (s *ingestStore) startFlush(state *nodev1.AppliedState) {
	shard := (s.turnShard + 1) % len(s.active)
	s.turnShard, s.turnIndex = shard, state.Index
	s.active[shard], s.frozen[shard] = memtable.New(), s.active[shard]
	requests, result := []engine.FlushRequest{{Span: getSpan(shard), Table: s.frozen[shard], State: state}}, make(chan error, 1)
	s.flushResult = result
	go func() { result <- s.engine.Flush(context.Background(), requests) }()
}

func (s *ingestStore) finishFlush() error {
	if s.flushResult == nil {
		return nil
	}
	err := <-s.flushResult
	s.flushResult = nil
	for shard, table := range s.frozen {
		if table != nil {
			s.size -= table.GetSize()
			s.frozen[shard] = nil
		}
	}
	return err
}

func (s *ingestStore) isBehind() bool {
	stats := s.engine.GetStats()
	return stats.Level0Depth > s.level0Depth+1 || max(stats.RewriteBacklog, stats.RunBacklog) > uint64(len(s.active)/8)
}

func (s *ingestStore) isAnsweredInMemory(shard int, key []byte) bool {
	_, found := s.active[shard].Get(key)
	if !found && s.frozen[shard] != nil {
		_, found = s.frozen[shard].Get(key)
	}
	return found || !s.engine.MayContain(key)
}

func (s *ingestStore) getRecord(key []byte) ([]byte, error) {
	reader, err := s.engine.NewReader()
	if err != nil {
		return nil, err
	}
	record, err := reader.Get(key)
	return record, errors.Join(err, reader.Close())
}

func (s *ingestStore) getCounters() counters {
	stats := s.engine.GetStats()
	return counters{
		wal: stats.WALBytes, flush: stats.FlushBytes, compaction: stats.CompactionBytes, expiry: stats.ExpiryBytes, runMerge: stats.RunMergeBytes,
		manifest: stats.ManifestBytes, tableBytes: stats.TableBytes, level0Depth: stats.Level0Depth,
		runCount: stats.RunCount, filterBytes: stats.FilterBytes + stats.RunFilterBytes,
	}
}

func (s *ingestStore) close() error { return errors.Join(s.finishFlush(), s.engine.Close()) }
