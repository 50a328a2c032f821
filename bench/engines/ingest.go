//go:build linux

package main

import (
	"context"
	"errors"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ingestStore is the product's engine under one memtable per shard. It flushes
// the largest memtables when 7/8 of the budget is in use.
type ingestStore struct {
	engine         *engine.Engine
	level0Depth    uint64
	budget, size   int
	active, frozen [shardCount]*memtable.Table
	// flushResult is not nil while a flush runs.
	flushResult chan error
}

func openIngestStore(c config) (*ingestStore, error) {
	if c.keepExpired {
		c.tuning.ExpiredPercent = 10_000
	}
	tables, err := engine.Open(getEngineOptions(c))
	if err != nil {
		return nil, err
	}
	s := &ingestStore{engine: tables, level0Depth: uint64(c.tuning.Level0Depth), budget: int(c.memtableBudget)}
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
	if s.size >= s.budget || len(s.flushResult) > 0 {
		if err := s.finishFlush(); err != nil {
			return err
		}
	}
	if s.flushResult == nil && s.size >= s.budget/8*7 {
		s.startFlush(&nodev1.AppliedState{Index: index, Term: 1, ShardTimeMs: shardTime})
	}
	return nil
}

func (s *ingestStore) startFlush(state *nodev1.AppliedState) {
	var requests []engine.FlushRequest
	for size := 0; size < s.budget/16; {
		largest := 0
		for shard, table := range s.active {
			if table.GetSize() > s.active[largest].GetSize() {
				largest = shard
			}
		}
		table := s.active[largest]
		s.active[largest], s.frozen[largest] = memtable.New(), table
		requests = append(requests, engine.FlushRequest{Span: getSpan(largest), Table: table, State: state})
		size += table.GetSize()
	}
	result := make(chan error, 1)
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
	return stats.Level0Depth > s.level0Depth+1 || stats.RewriteBacklog > shardCount/8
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
		stats.WALBytes, stats.FlushBytes, stats.CompactionBytes, stats.ExpiryBytes, stats.ManifestBytes,
		stats.TableBytes, stats.Level0Depth,
	}
}

func (s *ingestStore) close() error { return errors.Join(s.finishFlush(), s.engine.Close()) }
