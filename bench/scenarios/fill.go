package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	fillValueSize, fillResultSize = 100, 30
	// The sizes in a table, with the key. They only convert the requested size to a count.
	storedRecordSize, storedResultSize = 116, 50
)

// tableFill writes the accounts of a load straight into the tables of stopped nodes that have no records. Through
// the cluster, each byte would also pass the log and several compactions. All nodes get the same records.
type tableFill struct {
	shardCount uint32
	// accounts has the partition keys of each shard, after their slots.
	accounts map[uint32][][]byte
	// Each account gets a balance, and so many further records and idempotency records.
	recordCount, resultCount int
	resultExpiry             uint64
}

// newTableFill divides about size bytes equally between records and idempotency records.
func newTableFill(shardCount uint32, accountCount, size uint64) *tableFill {
	f := &tableFill{
		shardCount: shardCount, accounts: map[uint32][][]byte{}, resultExpiry: uint64(time.Now().Add(24 * time.Hour).UnixMilli()),
		recordCount: int(size / 2 / storedRecordSize / accountCount), resultCount: int(size / 2 / storedResultSize / accountCount),
	}
	for number := range accountCount {
		key := fmt.Appendf(nil, "%s%d}", bench.KeyPrefix, number)
		slot := keyspace.GetSlot(key)
		shard := keyspace.GetShard(slot, shardCount)
		f.accounts[shard] = append(f.accounts[shard], append(binary.BigEndian.AppendUint16(nil, slot), key...))
	}
	return f
}

func (f *tableFill) fillNode(ctx context.Context, dataDirectory string) error {
	tables, err := engine.Open(engine.Options{FS: disk.NewOS(), Directory: filepath.Join(dataDirectory, datadir.TablesName)})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range f.accounts {
		group.Go(func() error { return f.fillShard(ctx, tables, shard) })
	}
	return errors.Join(group.Wait(), tables.Close())
}

func (f *tableFill) fillShard(ctx context.Context, tables *engine.Engine, shard uint32) error {
	span := keyspace.GetSpan(shard, f.shardCount)
	state, err := tables.LoadState(span)
	if state == nil {
		return err // Without an error, the node has no replica.
	}
	installer := tables.NewInstaller(span)
	defer installer.Abort()
	random := rand.NewChaCha8([32]byte{byte(shard), byte(shard >> 8)})
	var key, record []byte
	value := make([]byte, fillValueSize)
	for _, prefix := range f.listPrefixes(shard) {
		count, fields := f.resultCount, keyspace.Record{Version: 1, ExpiresAt: f.resultExpiry, Value: value[:fillResultSize]}
		if keyspace.GetKind(prefix) == keyspace.KindData {
			count, fields = f.recordCount, keyspace.Record{Version: 1, Value: value}
			balance := keyspace.Record{Version: 1, Value: strconv.AppendInt(nil, bench.InitialBalance, 10)}
			err = cmp.Or(err, installer.Add(slices.Concat(prefix, []byte("/balance")), keyspace.AppendRecord(nil, balance)))
		}
		for index := range count {
			key = binary.BigEndian.AppendUint32(append(append(key[:0], prefix...), "/fill/"...), uint32(index))
			key = binary.BigEndian.AppendUint64(key, random.Uint64())
			_, _ = random.Read(fields.Value) // It never fails.
			record = keyspace.AppendRecord(record[:0], fields)
			err = cmp.Or(err, installer.Add(key, record))
		}
	}
	state.LastVersion = max(state.LastVersion, 1)
	return cmp.Or(err, installer.Commit(ctx, state))
}

// listPrefixes returns the starts of the engine keys of each account's records and idempotency records, in ascending order.
func (f *tableFill) listPrefixes(shard uint32) (prefixes [][]byte) {
	for _, account := range f.accounts[shard] {
		slot, key := binary.BigEndian.Uint16(account), account[2:]
		resultPrefix := wire.AppendBytes(keyspace.AppendKey(nil, slot, keyspace.KindIdempotency, nil), keyspace.GetPartitionKey(key))
		prefixes = append(prefixes, keyspace.AppendKey(nil, slot, keyspace.KindData, key), resultPrefix)
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return prefixes
}
