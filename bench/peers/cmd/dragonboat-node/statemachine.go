package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/dorellpay/onelog/bench/peers/internal/protocol"
)

const (
	counterCacheSize = 4096
	// A version is the entry's index followed by the command's position in the entry.
	positionBits = 24
)

// openDatabase opens the Pebble instance that all shards of a node share. Its WAL
// is off, so the Raft log is the only log, as in OneLog.
func openDatabase(directory string, memtableBytes uint64) *pebble.DB {
	options := &pebble.Options{
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatNewest,
		CacheSize:                   int64(16 * memtableBytes),
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.TargetFileSizes[0] = 16 << 20
	database, err := pebble.Open(directory, options)
	checkError(err)
	return database
}

// record is stored as two varints and the value. Version 0 means absent.
type record struct {
	version, expiresAtMs uint64
	value                []byte
}

// readRecord copies the value into buffer.
func readRecord(reader pebble.Reader, key, buffer []byte) (r record) {
	data, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return record{value: buffer[:0]}
	}
	checkError(err)
	defer closer.Close()
	var versionSize, expirySize int
	r.version, versionSize = binary.Uvarint(data)
	r.expiresAtMs, expirySize = binary.Uvarint(data[versionSize:])
	buffer = append(buffer[:0], data[versionSize+expirySize:]...)
	r.value = buffer
	return r
}

type cachedCounter struct {
	key     [32]byte
	keySize int
	version uint64
	counter int64
}

// stateMachine is one shard. Its applied index is in the same batch as its data.
type stateMachine struct {
	database *pebble.DB
	// prefix starts every key, and is the key of the applied index.
	prefix []byte
	// counters is a direct-mapped write-through cache. It saves the Pebble read of
	// most increments.
	counters                [counterCacheSize]cachedCounter
	key, value, storedValue []byte
}

func newStateMachine(database *pebble.DB, shardIndex int) *stateMachine {
	return &stateMachine{database: database, prefix: binary.BigEndian.AppendUint16(nil, uint16(shardIndex))}
}

func (m *stateMachine) Open(<-chan struct{}) (uint64, error) {
	return readRecord(m.database, m.prefix, nil).version, nil
}

func (m *stateMachine) Update(entries []statemachine.Entry) ([]statemachine.Entry, error) {
	batch := m.database.NewIndexedBatch()
	defer batch.Close()
	for index := range entries {
		entry := &entries[index]
		version := entry.Index << positionBits
		for commands := entry.Cmd; len(commands) > 0; version++ {
			command, size := protocol.ParseCommand(commands)
			commands = commands[size:]
			entry.Result.Data = protocol.AppendResult(entry.Result.Data, m.applyCommand(batch, command, version))
		}
	}
	m.writeRecord(batch, m.prefix, record{version: entries[len(entries)-1].Index})
	return entries, batch.Commit(pebble.NoSync)
}

func (m *stateMachine) writeRecord(batch *pebble.Batch, key []byte, r record) {
	m.storedValue = append(binary.AppendUvarint(binary.AppendUvarint(m.storedValue[:0], r.version), r.expiresAtMs), r.value...)
	checkError(batch.Set(key, m.storedValue, nil))
}

func (m *stateMachine) applyCommand(batch *pebble.Batch, command protocol.Command, version uint64) protocol.Result {
	m.key = append(append(m.key[:0], m.prefix...), command.Key...)
	cached := &m.counters[xxhash.Sum64(command.Key)>>32%counterCacheSize]
	isCached := bytes.Equal(cached.key[:cached.keySize], command.Key)
	if command.Kind == protocol.Increment {
		return m.applyIncrement(batch, command, version, cached, isCached)
	}
	next, expectedVersion := record{version: version, value: command.Value}, command.Argument
	if command.Kind == protocol.PutIfAbsent {
		next.expiresAtMs, expectedVersion = command.Argument, 0
	}
	if command.Kind != protocol.Put {
		current := readRecord(batch, m.key, m.value)
		if m.value = current.value; current.version != expectedVersion {
			return protocol.Result{Status: protocol.ConditionFailed, Version: current.version, Value: current.value}
		}
	}
	if isCached {
		cached.keySize = 0
	}
	m.writeRecord(batch, m.key, next)
	return protocol.Result{Version: version}
}

func (m *stateMachine) applyIncrement(batch *pebble.Batch, command protocol.Command, version uint64, cached *cachedCounter, isCached bool) protocol.Result {
	if !isCached {
		current := readRecord(batch, m.key, m.value)
		m.value, cached.version = current.value, current.version
		cached.counter, _ = strconv.ParseInt(string(current.value), 10, 64) // an absent key counts as 0
		if cached.keySize = copy(cached.key[:], command.Key); cached.keySize < len(command.Key) {
			cached.keySize = 0
		}
	}
	delta := int64(command.Argument)
	if delta < 0 && cached.counter+delta < 0 {
		return protocol.Result{Status: protocol.ConditionFailed, Version: cached.version, Counter: cached.counter}
	}
	cached.version, cached.counter = version, cached.counter+delta
	m.value = strconv.AppendInt(m.value[:0], cached.counter, 10)
	m.writeRecord(batch, m.key, record{version: version, value: m.value})
	return protocol.Result{Version: version, Counter: cached.counter}
}

// readKeys runs concurrently with Update, after a ReadIndex has completed.
func (m *stateMachine) readKeys(commands []byte) (results []byte) {
	key, value, now := append(make([]byte, 0, 64), m.prefix...), []byte(nil), uint64(time.Now().UnixMilli())
	for len(commands) > 0 {
		command, size := protocol.ParseCommand(commands)
		commands = commands[size:]
		current := readRecord(m.database, append(key, command.Key...), value)
		if value = current.value; current.expiresAtMs != 0 && current.expiresAtMs <= now {
			current = record{}
		}
		results = protocol.AppendResult(results, protocol.Result{Version: current.version, Value: current.value})
	}
	return results
}

var errUnsupported = errors.New("this store has no snapshot transfer, and reads bypass Lookup")

func (m *stateMachine) Sync() error                                      { return m.database.Flush() }
func (*stateMachine) Close() error                                       { return nil }
func (*stateMachine) PrepareSnapshot() (any, error)                      { return nil, nil }
func (*stateMachine) Lookup(any) (any, error)                            { return nil, errUnsupported }
func (*stateMachine) SaveSnapshot(any, io.Writer, <-chan struct{}) error { return errUnsupported }
func (*stateMachine) RecoverFromSnapshot(io.Reader, <-chan struct{}) error {
	return errUnsupported
}
