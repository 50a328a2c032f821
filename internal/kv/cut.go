package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RecordVisitor receives a record under its key without the engine's prefix. Its arguments are valid during the call only.
type RecordVisitor = func(kind keyspace.Kind, key []byte, record keyspace.Record) error

// Cut completes the work that the shards had pending at one cut, for a reader that starts no cluster.
//
// A decision follows the intents that it lists, and outlasts them. So at a cut an intent commits if and only
// if a shard has its decision, and an intent that commits has none of its records yet. An erasure that has begun is
// completed after those commits.
type Cut struct {
	states    map[uint32]*nodev1.AppliedState
	decisions map[uint64]*nodev1.Decision
}

// NewCut returns a cut without shards.
func NewCut() *Cut {
	return &Cut{states: map[uint32]*nodev1.AppliedState{}, decisions: map[uint64]*nodev1.Decision{}}
}

// AddShard must precede VisitRecords for all shards.
func (c *Cut) AddShard(shardID uint32, state *nodev1.AppliedState) {
	c.states[shardID] = &nodev1.AppliedState{LastVersion: state.LastVersion, Intents: state.Intents, Erasures: state.Erasures}
	for _, decision := range state.Decisions {
		c.decisions[decision.AttemptId] = decision
	}
}

// IsCommitted reports whether a shard of the cut has a decision that lists intent.
func (c *Cut) IsCommitted(intent *nodev1.Intent) bool {
	return slices.ContainsFunc(c.decisions[intent.AttemptId].GetParts(), func(part *nodev1.Decision_Part) bool {
		return len(intent.Writes) > 0 && part.NamesIntent(uint32(keyspace.GetSlot(intent.Writes[0].Key)), intent.Id)
	})
}

func compareEngineOrder(first, second []byte) int {
	return cmp.Or(cmp.Compare(keyspace.GetSlot(first), keyspace.GetSlot(second)), bytes.Compare(first, second))
}

// VisitRecords passes visit the completed records of a shard, whose stored ones readRecords visits in engine key order.
// It omits the expired ones, as each snapshot does, because an increment in escrow has found those absent.
// The data records keep that order. One whose version only its commit would assign gets the shard's last version plus versionGap.
func (c *Cut) VisitRecords(shardID uint32, versionGap uint64, readRecords func(RecordVisitor) error, visit RecordVisitor) error {
	state := c.states[shardID]
	merger := cutMerger{erasures: state.Erasures, version: state.LastVersion + versionGap, visit: visit}
	for _, intent := range state.Intents {
		if c.IsCommitted(intent) {
			merger.writes = append(merger.writes, intent.Writes...)
		}
	}
	merger.writes = slices.DeleteFunc(merger.writes, func(write *nodev1.Intent_Write) bool { return write.OperationType == 0 })
	slices.SortStableFunc(merger.writes, func(a, b *nodev1.Intent_Write) int { return compareEngineOrder(a.Key, b.Key) })
	err := readRecords(merger.visitStored)
	for err == nil && len(merger.writes) > 0 {
		err = merger.visitData(merger.writes[0].Key, keyspace.Record{})
	}
	return err
}

// cutMerger merges the committed writes of one shard into its stored records.
type cutMerger struct {
	// writes are those that have not been visited, in engine key order.
	writes   []*nodev1.Intent_Write
	erasures erasureList
	version  uint64
	visit    RecordVisitor
}

func (m *cutMerger) visitStored(kind keyspace.Kind, key []byte, record keyspace.Record) error {
	if kind != keyspace.KindData {
		if decoder := wire.NewDecoder(key); kind == keyspace.KindIdempotency && m.erasures.findPartition(decoder.ReadBytes()) >= 0 {
			record.Value = eraseResult(record.Value)
		}
		return m.visit(kind, key, record)
	}
	for len(m.writes) > 0 && compareEngineOrder(m.writes[0].Key, key) < 0 {
		err := m.visitData(m.writes[0].Key, keyspace.Record{})
		if err != nil {
			return err
		}
	}
	return m.visitData(key, record)
}

// visitData applies the next writes of key to record.
func (m *cutMerger) visitData(key []byte, record keyspace.Record) (err error) {
	for ; err == nil && len(m.writes) > 0 && bytes.Equal(m.writes[0].Key, key); m.writes = m.writes[1:] {
		record, err = m.applyWrite(m.writes[0], record)
	}
	if err != nil {
		return fmt.Errorf("commit an intent on key %q: %w", key, err)
	} else if record.Version == 0 || m.erasures.containsKey(key) {
		return nil
	}
	return m.visit(keyspace.KindData, key, record)
}

func (m *cutMerger) applyWrite(write *nodev1.Intent_Write, current keyspace.Record) (_ keyspace.Record, err error) {
	if len(write.Record) > 0 || write.OperationType != uint32(request.Increment) {
		return keyspace.DecodeRecord(write.Record)
	}
	var counter int64
	if current.Version != 0 {
		counter, err = strconv.ParseInt(string(current.Value), 10, 64)
	}
	current.Version, current.Value = m.version, strconv.AppendInt(nil, counter+write.Delta, 10)
	return current, err
}
