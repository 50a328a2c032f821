package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	checkpointPath    = "/checkpoint"
	trackedShardCount = 70
)

var trackingRouting = &onelogv1.Routing{ClusterId: 1}

// trackingStore evaluates import positions as the shards do, and fails permanently after remainingCount writes.
type trackingStore struct {
	*mapStore
	remainingCount, repeatedCount, endedCount int
	lastBatches                               map[uint32]uint64
	isPositionWritten                         map[[3]uint64]bool
	isValueWritten                            map[string]bool
}

func newTrackingStore() *trackingStore {
	return &trackingStore{mapStore: newMapStore(0), lastBatches: map[uint32]uint64{}, isPositionWritten: map[[3]uint64]bool{}, isValueWritten: map[string]bool{}}
}

func (s *trackingStore) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	operation, position := message.Operations[0], message.ImportPosition
	shardID := keyspace.GetShard(keyspace.GetSlot(operation.Key), trackedShardCount)
	switch id := [3]uint64{uint64(shardID), position.GetBatch(), uint64(position.GetIndex())}; {
	case operation.Imported.GetVersionCounter() != 0:
	case position.GetEndsImport():
		s.endedCount++
	case position != nil && (position.Batch < s.lastBatches[shardID] || s.isPositionWritten[id]):
	case s.remainingCount == 0:
		done(request.NewRefusal(message.Id, request.NewInvalidError("injected failure")))
		return
	default:
		if s.remainingCount--; s.isValueWritten[string(operation.Value)] {
			s.repeatedCount++
		}
		s.lastBatches[shardID], s.isPositionWritten[id] = position.GetBatch(), true
		s.values[string(operation.Key)], s.isValueWritten[string(operation.Value)] = string(operation.Value), true
	}
	done(&onelogv1.Response{Id: message.Id, Outcome: request.Applied, Results: []*onelogv1.Result{{}}})
}

// runImport does not save the checkpoint after an error, like a killed process.
func (s *trackingStore) runImport(t *testing.T, fs disk.FS, routing *onelogv1.Routing, lines []string, writeCount int) error {
	checkpoint, err := OpenCheckpoint(fs, checkpointPath, routing, false)
	if err != nil {
		return err
	}
	s.remainingCount = writeCount
	_, err = Import(t.Context(), joinLines(lines), ImportOptions{Store: s, ShardCount: trackedShardCount, Checkpoint: checkpoint})
	return err
}

func TestImport_WritesEachLineOnceWhereverItIsKilled(t *testing.T) {
	lines, expected := buildLines(2*chunkLineCount+100, 50_000)
	// These lines need several batches of one lane, which also supersede some of them.
	for index := range 5000 {
		key, value := fmt.Sprint("{hot}", index%1500), fmt.Sprint("hot", index)
		lines, expected[key] = append(lines, fmt.Sprintf("{\"key\":%q,\"value\":%q}\n", key, value)), value
	}
	store, fs := newTrackingStore(), simdisk.New(1).Mount()
	for _, writeCount := range []int{0, 1, 20_000, 30_000, 17_000} {
		require.ErrorContains(t, store.runImport(t, fs, trackingRouting, lines, writeCount), "injected failure")
	}
	require.Zero(t, store.endedCount)
	// The second run follows a kill just before the removal of the checkpoint.
	for range 2 {
		require.NoError(t, store.runImport(t, fs, trackingRouting, lines, len(lines)))
	}
	require.Equal(t, expected, store.values)
	require.Zero(t, store.repeatedCount)
	require.Equal(t, 2*trackedShardCount, store.endedCount)
}

func TestImport_RefusesToResumeIfSentLinesHaveChanged(t *testing.T) {
	lines, expected := buildLines(100, 100)
	store, fs := newTrackingStore(), simdisk.New(1).Mount()
	require.ErrorContains(t, store.runImport(t, fs, trackingRouting, lines[:90], 50), "injected failure")
	for _, changed := range [][]string{lines[1:], lines[:89], nil, slices.Concat(lines[:89], lines[90:])} {
		require.ErrorIs(t, store.runImport(t, fs, trackingRouting, changed, len(lines)), ErrInputChanged)
		require.Len(t, store.values, 50)
	}
	require.NoError(t, store.runImport(t, fs, trackingRouting, lines, 50))
	require.Equal(t, expected, store.values)
}

// After a recovery, a shard can have a later batch of a pending chunk, and would skip the earlier ones that it has lost.
func TestImport_RefusesToResumeItsFirstChunkAfterARecovery(t *testing.T) {
	lines, _ := buildLines(100, 100)
	store, fs, recovered := newTrackingStore(), simdisk.New(1).Mount(), trackingRouting.CloneVT()
	_, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
	require.NoError(t, err)
	recovered.Version += planner.RecoveryGap
	require.ErrorContains(t, store.runImport(t, fs, recovered, lines, 50), "injected failure", "no line was sent before this recovery")
	recovered.Version += planner.RecoveryGap
	require.ErrorIs(t, store.runImport(t, fs, recovered, lines, len(lines)), ErrRecovered)
}

func TestImport_RefusesToRepeatUntrackedWrites(t *testing.T) {
	lines, _ := buildLines(100, 100)
	store, fs := newTrackingStore(), simdisk.New(1).Mount()
	require.NoError(t, disk.WriteFile(fs, checkpointPath, checkpointVersion, []byte(`{"cluster_id":1,"import_id":3,"pending":[{}]}`)))
	require.ErrorIs(t, store.runImport(t, fs, trackingRouting, lines, len(lines)), ErrUntrackedWrites)

	require.NoError(t, disk.WriteFile(fs, checkpointPath, 1, []byte(`{"cluster_id":1,"import_id":3}`)))
	require.ErrorIs(t, store.runImport(t, fs, trackingRouting, lines, len(lines)), ErrUntrackedWrites)
	_, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, true)
	require.NoError(t, err)
}

func TestImport_RequiresTheEndOfAnExport(t *testing.T) {
	const begin, end = `{"version_counter":"1","export":"begin"}` + "\n", `{"version_counter":"9","export":"end"}` + "\n"
	const released = `{"version_counter":"9"}` + "\n" + `{"key":"a","value":"100","version":"1"}` + "\n"
	const complete = begin + released + end
	checkInput := func(text string) error {
		_, err := Import(t.Context(), strings.NewReader(text), ImportOptions{})
		return err
	}
	for size := len(begin); size < len(complete)-1; size++ {
		require.ErrorIs(t, checkInput(complete[:size]), ErrIncompleteExport, complete[:size])
	}
	for _, text := range []string{begin + released + complete, complete + begin} {
		require.ErrorIs(t, checkInput(text), ErrIncompleteExport, text)
	}
	for _, text := range []string{"", released, complete, complete[:len(complete)-1], complete + "\r\n" + complete, released + end + begin} {
		require.NoError(t, checkInput(text), text)
	}
	require.NotErrorIs(t, checkInput(begin+"{\n"+end), ErrIncompleteExport)

	// A resumed import does not decode the first line again.
	store, fs := newTrackingStore(), simdisk.New(1).Mount()
	for range 2 {
		checkpoint, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
		require.NoError(t, err)
		store.remainingCount = 10
		_, err = Import(t.Context(), strings.NewReader(begin), ImportOptions{Store: store, Checkpoint: checkpoint})
		require.ErrorIs(t, err, ErrIncompleteExport)
		require.NoError(t, checkpoint.Save())
	}
	require.NoError(t, store.runImport(t, fs, trackingRouting, []string{begin, end}, trackedShardCount))
}

func TestCheckpoint_RefusesAnotherClusterAndAnotherFile(t *testing.T) {
	fs, position, otherRouting := simdisk.New(1).Mount(), Position{LineCount: 1, ByteCount: 2, Checksum: 1<<64 - 1}, &onelogv1.Routing{ClusterId: 2}
	checkpoint, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
	require.NoError(t, err)
	checkpoint.position.Store(&position)
	require.NoError(t, checkpoint.Save())
	importID := checkpoint.content.ImportID

	_, err = OpenCheckpoint(fs, checkpointPath, otherRouting, false)
	require.ErrorContains(t, err, "another cluster")
	checkpoint, err = OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
	require.NoError(t, err)
	require.Equal(t, position, checkpoint.GetPosition())
	require.Equal(t, importID, checkpoint.content.ImportID)
	checkpoint, err = OpenCheckpoint(fs, checkpointPath, otherRouting, true)
	require.NoError(t, err)
	require.Zero(t, checkpoint.GetPosition())

	require.NoError(t, disk.ReplaceFile(fs, checkpointPath, []byte("a file of the user")))
	_, err = OpenCheckpoint(fs, checkpointPath, trackingRouting, true)
	require.ErrorIs(t, err, disk.ErrCorrupt)
}
