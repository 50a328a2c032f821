// Package marker keeps evidence that a data directory has not been rolled back,
// in memory that survives a restart of the process but not of the machine.
package marker

import (
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

// Marker is the log's latest durable position, and the shards for which a log
// with that position holds all that the node has ever acknowledged or voted for.
// It also keeps the node's steady clock.
// The zero value is no evidence. It has no pointers, so it can be mapped, and a
// process may end between any two of its stores.
type Marker struct {
	bootNumber, bootID, offset atomic.Uint64
	currentShards              [keyspace.MaxShardCount/64 + 1]atomic.Uint64
	// Earlier releases map a prefix, so new fields go last.
	nextBootID atomic.Uint64
	// steadyOffset is valid if steadyBootID is bootID. An earlier release changes only the latter.
	steadyOffset atomic.Int64
	steadyBootID atomic.Uint64
	// Release 9b471f3 uses these words.
	_ [2]uint64
}

// GetPosition returns the log's position after its last sync.
func (m *Marker) GetPosition() logstore.Position {
	return logstore.Position{BootNumber: m.bootNumber.Load(), BootID: m.bootID.Load(), Offset: m.offset.Load()}
}

// PrepareBoot runs in logstore.Options.OnBoot. If the previous start ended between this call and StartBoot, its boot
// has acknowledged nothing, and the marker moves there first. See journal/interrupted-start-marker.md.
func (m *Marker) PrepareBoot(boots []logstore.Position) {
	if count := len(boots); count >= 3 {
		marked, earlier, last := m.GetPosition(), boots[count-3], boots[count-2]
		isMarked := earlier.BootNumber == marked.BootNumber && earlier.BootID == marked.BootID && earlier.Offset >= marked.Offset
		if last.BootID == m.nextBootID.Load() && isMarked && last.Offset == earlier.Offset {
			m.continueAt(last)
		}
	}
	m.nextBootID.Store(boots[len(boots)-1].BootID)
}

// StartBoot moves the marker to a log that has just been opened. It keeps the
// current shards only if the log's previous boot reached the marker's position.
func (m *Marker) StartBoot(log *logstore.Store) {
	previous, position := m.GetPosition(), log.GetPosition()
	if previous.BootNumber+1 != position.BootNumber || !log.ContainsPosition(previous) {
		m.fillShards(0)
		m.steadyBootID.Store(0)
	}
	m.continueAt(position)
}

// continueAt moves the marker, and its steady clock if that is valid, to a later boot.
func (m *Marker) continueAt(position logstore.Position) {
	_, hasSteadyClock := m.GetSteadyOffset()
	if m.setPosition(position); hasSteadyClock {
		m.steadyBootID.Store(position.BootID)
	}
}

func (m *Marker) setPosition(position logstore.Position) {
	m.offset.Store(position.Offset)
	m.bootID.Store(position.BootID)
	m.bootNumber.Store(position.BootNumber)
}

// StartNewLog moves the marker to a new log, which has acknowledged nothing.
func (m *Marker) StartNewLog(log *logstore.Store) {
	m.StartBoot(log)
	m.fillShards(^uint64(0))
}

func (m *Marker) fillShards(word uint64) {
	for index := range m.currentShards {
		m.currentShards[index].Store(word)
	}
}

// SetOffset must follow each sync, and precede every message that depends on it.
func (m *Marker) SetOffset(offset uint64) { m.offset.Store(offset) }

// SetCurrent records that the durable log lacks nothing of a shard.
func (m *Marker) SetCurrent(shard uint32) { m.currentShards[shard/64].Or(1 << (shard % 64)) }

// ClearCurrent discards the evidence for a shard.
func (m *Marker) ClearCurrent(shard uint32) {
	m.currentShards[shard/64].And(^(uint64(1) << (shard % 64)))
}

// IsCurrent reports whether the log lacks nothing of a shard.
func (m *Marker) IsCurrent(shard uint32) bool {
	return m.currentShards[shard/64].Load()&(1<<(shard%64)) != 0
}

// SetSteadyOffset records the node's steady clock, as an offset from the machine's monotonic time.
func (m *Marker) SetSteadyOffset(offset time.Duration) {
	m.steadyOffset.Store(int64(offset))
	m.steadyBootID.Store(m.bootID.Load())
}

// GetSteadyOffset returns the last value of SetSteadyOffset, unless another log or an earlier release has run since.
func (m *Marker) GetSteadyOffset() (offset time.Duration, isKnown bool) {
	bootID := m.steadyBootID.Load()
	return time.Duration(m.steadyOffset.Load()), bootID != 0 && bootID == m.bootID.Load()
}

// Clone returns a copy in the process's own memory.
func (m *Marker) Clone() *Marker {
	clone := new(Marker)
	clone.setPosition(m.GetPosition())
	clone.nextBootID.Store(m.nextBootID.Load())
	clone.steadyBootID.Store(m.steadyBootID.Load())
	clone.steadyOffset.Store(m.steadyOffset.Load())
	for index := range m.currentShards {
		clone.currentShards[index].Store(m.currentShards[index].Load())
	}
	return clone
}
