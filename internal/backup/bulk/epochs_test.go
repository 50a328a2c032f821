package bulk

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// epochStore permits only the keys under writablePrefix, and returns epoch for the put of a version counter.
type epochStore struct {
	*mapStore
	writablePrefix string
	epoch          uint64
}

func (s *epochStore) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	switch operation := message.Operations[0]; {
	case !bytes.HasPrefix(operation.Key, []byte(s.writablePrefix)):
		done(request.NewRefusal(message.Id, request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "no write permission")))
	case operation.Imported.GetVersionCounter() != 0:
		done(&onelogv1.Response{Id: message.Id, Outcome: request.Applied, Results: []*onelogv1.Result{{Version: s.epoch}}})
	default:
		s.mapStore.Submit(ctx, message, done)
	}
}

// runImport saves the checkpoint after an error, as the command does.
func (s *epochStore) runImport(t *testing.T, fs disk.FS, lines []string, onProgress func(Position)) error {
	checkpoint, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
	require.NoError(t, err)
	_, err = Import(t.Context(), joinLines(lines), ImportOptions{Store: s, ShardCount: trackedShardCount, Checkpoint: checkpoint, OnProgress: onProgress})
	require.NoError(t, checkpoint.Save())
	return err
}

func TestImport_FailsAfterAChangeOfTheEpochWithEachCertificate(t *testing.T) {
	lines, expected := buildLines(20, 20)
	for _, writablePrefix := range []string{"", "key"} {
		store, fs := &epochStore{mapStore: newMapStore(0), writablePrefix: writablePrefix, epoch: 7}, simdisk.New(1).Mount()
		require.ErrorContains(t, store.runImport(t, fs, slices.Concat(lines[:10], []string{"invalid\n"}), nil), "line 11")
		store.epoch = 8
		require.ErrorIs(t, store.runImport(t, fs, lines, nil), ErrRecovered)
		require.Len(t, store.values, 10)
		store.epoch = 7
		require.NoError(t, store.runImport(t, fs, lines, nil))
		require.Equal(t, expected, store.values)
		require.ErrorIs(t, store.runImport(t, simdisk.New(1).Mount(), lines, func(Position) { store.epoch = 8 }), ErrRecovered)
	}
}

func TestImport_ChecksAllShardsForACheckpointWithoutEpochs(t *testing.T) {
	lines, _ := buildLines(10, 10)
	for epoch, expectedError := range []error{nil, ErrRecovered} {
		store, fs := &epochStore{mapStore: newMapStore(0)}, simdisk.New(1).Mount()
		require.NoError(t, store.runImport(t, fs, lines, nil))
		checkpoint, err := OpenCheckpoint(fs, checkpointPath, trackingRouting, false)
		require.NoError(t, err)
		checkpoint.content.Epochs = epochTable{}
		require.NoError(t, checkpoint.Save())
		store.epoch = uint64(epoch)
		require.ErrorIs(t, store.runImport(t, fs, lines, nil), expectedError, "no line remains")
	}
}
