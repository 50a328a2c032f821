package logstore

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	testDirectory    = "/data/log"
	testSegmentSize  = 32 << 10
	testReplayBudget = 8 * testSegmentSize
	testRetention    = 14 * testSegmentSize
)

var crashModes = []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.PowerLoss, simdisk.TornPowerLoss}

func newTestOptions(fs disk.FS) Options {
	return Options{
		FS: fs, Directory: testDirectory, Create: true,
		SegmentSize: testSegmentSize, ReplayBudget: testReplayBudget, RetentionBudget: testRetention,
	}
}

// modelShard is a log that is never truncated. Its entries are never modified.
type modelShard struct {
	replicaID                           uint64
	state                               HardState
	resetIndex, resetTerm, flushedIndex uint64
	entries                             []*raftpb.Entry
}

func (m modelShard) getLastIndex() uint64 { return m.resetIndex + uint64(len(m.entries)) }

// modelState is the expected state after one record. It is immutable.
type modelState struct {
	shards map[uint32]modelShard
	ticket uint64
}

// matches identifies the state, because every record has a unique commit index.
func (m modelState) matches(logs map[uint32]ShardLog) bool {
	return maps.EqualFunc(m.shards, logs, func(expected modelShard, actual ShardLog) bool { return expected.state == actual.HardState })
}

// harness applies each operation to a store and to the model.
type harness struct {
	t       require.TestingT
	disk    *simdisk.Disk
	options Options
	random  *rand.Rand
	batch   Batch
	ticket  uint64

	// mutex lets disk hooks call getCandidates.
	mutex   sync.Mutex
	store   *Store
	history []modelState
}

// newHarness returns a harness whose store is not open yet. A disk that holds a
// log needs the states that the log may be in.
func newHarness(t require.TestingT, d *simdisk.Disk, candidates ...modelState) *harness {
	if len(candidates) == 0 {
		candidates = []modelState{{}}
	}
	return &harness{t: t, disk: d, options: newTestOptions(nil), random: rand.New(rand.NewPCG(1, 2)), history: candidates}
}

// runWithHarness runs test in a synctest bubble, with a new open store.
func runWithHarness(t *testing.T, test func(t *testing.T, h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, simdisk.New(1))
		defer h.stop()
		h.open()
		test(t, h)
	})
}

func (h *harness) getState() modelState { return h.history[len(h.history)-1] }

// getCandidates returns the states that a crash at this moment may leave.
func (h *harness) getCandidates() []modelState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first := 0
	for h.store != nil && first+1 < len(h.history) && h.history[first+1].ticket <= h.store.GetDurableTicket() {
		first++
	}
	return slices.Clone(h.history[first:])
}

func (h *harness) tryOpen() (*Store, error) {
	h.options.FS = h.disk.Mount()
	return Open(h.options)
}

// open recovers the store and verifies it against the candidate states.
func (h *harness) open() {
	store, err := h.tryOpen()
	require.NoError(h.t, err)
	h.mutex.Lock()
	candidates := h.history
	for len(candidates) > 0 && !candidates[len(candidates)-1].matches(store.GetShards()) {
		candidates = candidates[:len(candidates)-1]
	}
	if h.store, h.ticket = store, 0; len(candidates) > 0 {
		h.history = []modelState{{shards: candidates[len(candidates)-1].shards}}
	}
	h.mutex.Unlock()
	require.NotEmpty(h.t, candidates, "recovered state %v is not a prefix that includes every durable record", store.GetShards())

	h.verifyShardLogs()
	h.verifyReplay()
	h.verifyEntries()
	for id, shard := range h.getState().shards {
		store.SetFlushedIndex(id, shard.flushedIndex)
	}
}

// stop releases the store, which may have failed.
func (h *harness) stop() {
	if h.store != nil {
		_ = h.store.Close() // Tests that expect a result call Close themselves.
		candidates := h.getCandidates()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.store, h.history = nil, candidates
	}
}

func (h *harness) close() {
	require.NoError(h.t, h.store.Close())
	require.Equal(h.t, h.ticket, h.store.GetDurableTicket())
	h.stop()
}

func (h *harness) crash(mode simdisk.CrashMode) {
	h.disk.Crash(mode)
	h.disk.SetHook(nil)
	h.stop()
}

func (h *harness) restart(mode simdisk.CrashMode) {
	h.crash(mode)
	h.open()
}

func (h *harness) updateModel(ticket uint64, update func(shards map[uint32]modelShard)) {
	shards := map[uint32]modelShard{}
	maps.Copy(shards, h.getState().shards)
	update(shards)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.history = append(h.history, modelState{shards, ticket})
}

func (h *harness) reset(id uint32, index uint64) {
	state := HardState{Term: h.random.Uint64N(5) + 1, Vote: h.random.Uint64N(3), Commit: h.random.Uint64()}
	shard := modelShard{replicaID: h.random.Uint64(), state: state, resetIndex: index, resetTerm: state.Term, flushedIndex: index}
	h.batch.Reset(id, shard.replicaID, state, index, state.Term)
	h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { shards[id] = shard })
}

func (h *harness) remove(id uint32) {
	h.batch.Remove(id)
	h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { delete(shards, id) })
}

// append replaces up to overwriteCount unflushed entries with entries of the given sizes.
func (h *harness) append(id uint32, overwriteCount uint64, sizes ...int) {
	if _, found := h.getState().shards[id]; !found {
		h.reset(id, 0)
	}
	shard := h.getState().shards[id]
	if shard.state.Commit = h.random.Uint64(); overwriteCount > 0 {
		shard.state.Term, shard.state.Vote = shard.state.Term+1, h.random.Uint64N(3)
	}
	if len(sizes) > 0 {
		shard.entries = shard.entries[:len(shard.entries)-int(min(overwriteCount, shard.getLastIndex()-shard.flushedIndex))]
	}
	shard.entries = slices.Clip(shard.entries)
	for _, size := range sizes {
		if h.random.IntN(16) == 0 {
			shard.state.Term++
		}
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(h.random.Uint32()), byte(h.random.Uint32())}).Read(data)
		shard.entries = append(shard.entries, wire.NewEntry(shard.getLastIndex()+1, shard.state.Term, raftpb.EntryType(size%3), data))
	}
	h.batch.Append(id, shard.state, shard.entries[len(shard.entries)-len(sizes):])
	h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { shards[id] = shard })
}

func (h *harness) submit() { h.ticket = h.store.Submit(&h.batch) }

func (h *harness) commit() {
	h.submit()
	require.NoError(h.t, h.store.WaitDurable(context.Background(), h.ticket))
}

// flush commits, and then flushes all but the last unflushedCount entries of a shard.
func (h *harness) flush(id uint32, unflushedCount uint64) {
	h.commit()
	if shard, found := h.getState().shards[id]; found {
		shard.flushedIndex = shard.getLastIndex() - min(unflushedCount, shard.getLastIndex()-shard.flushedIndex)
		h.updateModel(h.ticket, func(shards map[uint32]modelShard) { shards[id] = shard })
		h.store.SetFlushedIndex(id, shard.flushedIndex)
	}
}

// writeFlushed adds about size bytes of log in a shard that flushes at once.
func (h *harness) writeFlushed(id uint32, size int) {
	for range size / (2 * disk.BlockSize) {
		h.append(id, 0, 3000, 3000)
		h.flush(id, 0)
	}
}

func (h *harness) verifyShardLogs() {
	for id, expected := range h.getState().shards {
		actual := h.store.GetShards()[id]
		require.GreaterOrEqual(h.t, actual.TruncatedIndex, expected.resetIndex, "shard %d", id)
		require.LessOrEqual(h.t, actual.TruncatedIndex, expected.flushedIndex, "shard %d", id)
		log := ShardLog{expected.replicaID, expected.state, actual.TruncatedIndex, expected.resetTerm, expected.getLastIndex(), nil}
		for _, entry := range expected.entries {
			if entry.GetIndex() <= log.TruncatedIndex {
				log.TruncatedTerm = entry.GetTerm()
			} else if len(log.Terms) == 0 || log.Terms[len(log.Terms)-1].Term != entry.GetTerm() {
				log.Terms = append(log.Terms, TermRun{entry.GetIndex(), entry.GetTerm()})
			}
		}
		require.Equal(h.t, log, actual, "shard %d", id)
	}
}

func (h *harness) verifyEntry(id uint32, expectedIndex uint64, actual *raftpb.Entry) {
	shard := h.getState().shards[id]
	expected := shard.entries[expectedIndex-shard.resetIndex-1]
	if actual.GetIndex() != expectedIndex || actual.GetTerm() != expected.GetTerm() || actual.GetType() != expected.GetType() || !bytes.Equal(actual.Data, expected.Data) {
		require.Fail(h.t, fmt.Sprintf("shard %d: entry %d of term %d differs from expected entry %d of term %d",
			id, actual.GetIndex(), actual.GetTerm(), expectedIndex, expected.GetTerm()))
	}
}

// replay verifies what Replay visits, which is all unflushed entries unless it fails.
func (h *harness) replay() error {
	after := map[uint32]uint64{}
	for id, shard := range h.getState().shards {
		after[id] = shard.flushedIndex
	}
	visited := maps.Clone(after)
	err := h.store.Replay(after, func(id uint32, index, term uint64, entryType raftpb.EntryType, data []byte) error {
		visited[id]++
		h.verifyEntry(id, visited[id], wire.NewEntry(index, term, entryType, data))
		return nil
	})
	for id, shard := range h.getState().shards {
		require.True(h.t, err != nil || visited[id] == shard.getLastIndex(), "shard %d: replay ended at entry %d", id, visited[id])
	}
	return err
}

func (h *harness) verifyReplay() { require.NoError(h.t, h.replay()) }

// readShard verifies every entry that ReadEntries returns. Flushed entries may be truncated.
func (h *harness) readShard(id uint32) error {
	shard := h.getState().shards[id]
	for low := shard.resetIndex + 1; low <= shard.getLastIndex(); {
		high := low + 1 + h.random.Uint64N(100)
		entries, err := h.store.ReadEntries(id, low, high, h.random.IntN(64<<10))
		if isTruncated(err) && low <= shard.flushedIndex {
			low++
			continue
		} else if err != nil {
			return err
		}
		require.True(h.t, len(entries) > 0 && uint64(len(entries)) <= high-low, "%d entries of [%d, %d)", len(entries), low, high)
		for _, entry := range entries {
			h.verifyEntry(id, low, entry)
			low++
		}
	}
	return nil
}

func (h *harness) verifyEntries() {
	for id := range h.getState().shards {
		require.NoError(h.t, h.readShard(id))
	}
	h.verifyRanges()
}

// operation is one step of a generated workload.
type operation struct{ Kind, Shard, Amount int }

const (
	testShardCount     = 4
	operationKindCount = 20
)

func (h *harness) applyOperation(o operation) {
	id := uint32(o.Shard)
	switch o.Kind {
	case 0:
		if o.Amount%4 == 0 {
			h.remove(id)
		} else {
			h.reset(id, uint64(o.Amount%50))
		}
	case 1, 2:
		h.append(id, uint64(1+o.Amount%8), o.Amount%700, 10)
	case 3:
		h.append(id, uint64(o.Amount%2))
	case 4:
		h.append(id, 0, o.Amount*o.Amount%(3*testSegmentSize))
	case 5, 6:
		h.flush(id, uint64(o.Amount%4))
	case 7, 8:
		h.submit()
	case 9:
		h.writeFlushed(testShardCount, o.Amount%12*testSegmentSize)
	case 10:
		h.store.SetNodeState(make([]byte, o.Amount))
	default:
		h.append(id, 0, []int{o.Amount, 0, o.Amount % 100}[:1+o.Amount%3]...)
		h.commit()
	}
}

func TestStore_MatchesModelAcrossCrashes(t *testing.T) {
	operations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) operation {
		return operation{
			Kind:   int(rapid.Uint32().Draw(t, "kind") * 2654435761 >> 8 % (operationKindCount + 3)),
			Shard:  rapid.IntRange(0, testShardCount-1).Draw(t, "shard"),
			Amount: rapid.IntRange(0, 5000).Draw(t, "amount"),
		}
	}), 60, 200)
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, simdisk.New(rapid.Uint64().Draw(t, "seed")))
		defer h.stop()
		h.options.BufferedWrites = rapid.Bool().Draw(t, "bufferedWrites")
		h.open()
		for _, o := range operations.Draw(t, "operations") {
			switch o.Kind {
			case operationKindCount:
				h.submit()
				h.restart(crashModes[o.Amount%len(crashModes)])
			case operationKindCount + 1:
				h.commit()
				h.verifyEntries()
			case operationKindCount + 2:
				h.submit()
				h.close()
				_, err := Inspect(h.disk.Mount(), testDirectory)
				require.NoError(t, err)
				h.options.SegmentSize = int64(o.Amount) * 8
				h.open()
			default:
				h.applyOperation(o)
			}
		}
		h.commit()
		h.restart(simdisk.PowerLoss)
	})
}
