package logstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
)

func isTruncated(err error) bool { return errors.Is(err, ErrTruncated) }

func newEntries(index uint64, data []byte) []*raftpb.Entry {
	return []*raftpb.Entry{wire.NewEntry(index, 1, raftpb.EntryNormal, data)}
}

// delaySyncs makes every sync take one second of simulated time.
func (h *harness) delaySyncs() {
	synctest.Wait()
	h.disk.SetHook(func(o simdisk.Operation) error {
		if o.Kind == simdisk.KindSync {
			time.Sleep(time.Second)
		}
		return nil
	})
}

func TestSubmit_SharesOneSyncAmongSubmissionsDuringPreviousSync(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.delaySyncs()
		start := time.Now()
		for id := range uint32(50) {
			h.append(id, 0, 20)
			h.submit()
			require.EqualValues(t, id+1, h.ticket)
			synctest.Wait()
		}
		require.Equal(t, h.ticket, h.store.Submit(&Batch{}))
		require.Zero(t, h.store.GetDurableTicket())
		_, err := h.store.ReadEntries(0, 1, 2, 0)
		require.Error(t, err)
		h.commit()
		require.Equal(t, 2*time.Second, time.Since(start))
		require.EqualValues(t, 2, h.store.GetStats().SyncCount)
	})
}

func TestWaitDurable_ReturnsWhenContextEndsOrStoreCloses(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.delaySyncs()
		h.append(1, 0, 20)
		h.submit()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, h.store.WaitDurable(ctx, h.ticket), context.DeadlineExceeded)
		require.NoError(t, h.store.Close())
		require.NoError(t, h.store.WaitDurable(t.Context(), h.ticket))
		h.append(1, 0, 20)
		h.submit()
		require.ErrorIs(t, h.store.WaitDurable(t.Context(), h.ticket), ErrClosed)
	})
}

func TestSubmit_FailsStoreWithoutDamagingLogWhenRecordIsInvalid(t *testing.T) {
	for expected, add := range map[string]func(*Batch){
		"shard 2, which has no log": func(b *Batch) { b.Append(2, HardState{}, nil) },
		"entry index 13":            func(b *Batch) { b.Append(1, HardState{}, newEntries(13, nil)) },
		"entry index 10":            func(b *Batch) { b.Append(1, HardState{}, newEntries(10, nil)) },
	} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.reset(1, 10)
			h.append(1, 0, 20)
			h.commit()
			add(&h.batch)
			require.ErrorContains(t, h.store.WaitDurable(t.Context(), h.store.Submit(&h.batch)), expected)
			h.restart(simdisk.ProcessCrash)
		})
	}
}

// A replica can learn a term before it votes in it, so the vote can be the only field that changes.
func TestOpen_RecoversAVoteInAnUnchangedTerm(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.batch.Reset(1, 1, HardState{Term: 1}, 0, 0)
		h.batch.Append(1, HardState{Term: 2}, nil)
		h.commit()
		expected := HardState{Term: 2, Vote: 3}
		h.batch.Append(1, expected, nil)
		h.commit()
		h.crash(simdisk.PowerLoss)

		store, err := h.tryOpen()
		require.NoError(t, err)
		defer store.Close()
		require.Equal(t, expected, store.GetShards()[1].HardState)
	})
}

func TestReadEntries_RespectsBounds(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.reset(1, 10)
		for range 20 {
			h.append(1, 0, 1000, 1000)
			h.commit()
		}
		for _, c := range []struct {
			low, high               uint64
			maxBytes, expectedCount int
			expectedError           error
		}{
			{11, 51, 1 << 20, 40, nil}, {12, 99, 1 << 20, 39, nil}, {12, 15, 1 << 20, 3, nil}, {11, 51, 0, 1, nil}, {11, 51, 25500, 25, nil},
			{10, 12, 1, 0, ErrTruncated}, {51, 52, 1, 0, ErrUnavailable}, {12, 12, 1, 0, ErrUnavailable},
		} {
			entries, err := h.store.ReadEntries(1, c.low, c.high, c.maxBytes)
			require.ErrorIs(t, err, c.expectedError, "%+v", c)
			require.Len(t, entries, c.expectedCount, "%+v", c)
		}
	})
}

func TestReadEntries_ReportsNoCorruptionWhenFileIsReusedDuringRead(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.append(1, 0, 500)
			h.commit()
			if isFlushed {
				h.flush(1, 0)
			}
			// The reader has opened the segment when the log wraps around twice.
			h.disk.SetHook(func(o simdisk.Operation) error {
				if o.Kind == simdisk.KindRead {
					h.disk.SetHook(nil)
					// A maintainer that lags may delete the file instead of reusing it.
					for range 2 * testRetention / (8 << 10) {
						h.writeFlushed(2, 8<<10)
						synctest.Wait()
					}
				}
				return nil
			})
			entries, err := h.store.ReadEntries(1, 1, 2, 0)
			if isFlushed {
				require.ErrorIs(t, err, ErrTruncated)
			} else {
				require.NoError(t, err)
				h.verifyEntry(1, 1, entries[0])
			}
		})
	}
}

func TestReadEntries_ReturnsCorrectEntriesDuringAppendsAndTruncation(t *testing.T) {
	store, err := Open(newTestOptions(simdisk.New(1).Mount()))
	require.NoError(t, err)
	const shardCount, entryCount = 3, 1500
	encodeData := func(id uint32, index uint64) []byte { return fmt.Appendf(nil, "%d/%0300d", id, index) }
	var group errgroup.Group
	for id := range uint32(shardCount) {
		var durableIndex atomic.Uint64
		indexes := make(chan uint64, entryCount)
		group.Go(func() error {
			defer close(indexes)
			var batch Batch
			batch.Reset(id, 1, HardState{}, 0, 0)
			for index := uint64(1); index <= entryCount; index++ {
				batch.Append(id, HardState{}, newEntries(index, []byte("overwritten")))
				batch.Append(id, HardState{}, newEntries(index, encodeData(id, index)))
				if err := store.WaitDurable(t.Context(), store.Submit(&batch)); err != nil {
					return err
				}
				durableIndex.Store(index)
				indexes <- index
				if index%(1+uint64(id)*200) == 0 {
					store.SetFlushedIndex(id, index)
				}
			}
			return nil
		})
		group.Go(func() error {
			for index := range indexes {
				entries, err := store.ReadEntries(id, index-min(index-1, index*7%150), durableIndex.Load()+1, 4000)
				if err != nil && !isTruncated(err) {
					return err
				}
				for _, entry := range entries {
					if !bytes.Equal(entry.Data, encodeData(id, entry.GetIndex())) {
						return fmt.Errorf("shard %d: entry %d holds %q", id, entry.GetIndex(), entry.Data)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, store.GetStats().TruncatedSegmentCount)
	require.NoError(t, store.Close())
}

func TestReplay_ReadsOnlyFilesWithRequestedEntries(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeFlushed(1, 3*testSegmentSize)
		h.append(2, 0, 100)
		h.commit()
		name, _ := h.getTail()
		h.writeFlushed(1, 3*testSegmentSize)
		h.restart(simdisk.PowerLoss)
		synctest.Wait()
		paths := map[string]bool{}
		h.disk.SetHook(func(o simdisk.Operation) error {
			if o.Kind == simdisk.KindRead {
				paths[o.Path] = true
			}
			return nil
		})
		h.verifyReplay()
		require.Equal(t, map[string]bool{name: true}, paths)

		errVisit := errors.New("visit failed")
		require.ErrorIs(t, h.store.Replay(map[uint32]uint64{2: 0}, func(uint32, uint64, uint64, raftpb.EntryType, []byte) error { return errVisit }), errVisit)
	})
}

func TestSetNodeState_BecomesDurableWithoutAdvancingPosition(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		position := h.store.GetPosition()
		h.store.SetNodeState([]byte("first"))
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, position, h.store.GetPosition())
		h.restart(simdisk.PowerLoss)
		require.Equal(t, []byte("first"), h.store.GetNodeState())

		h.store.SetNodeState([]byte("second"))
		h.append(1, 0, 20)
		h.commit()
		time.Sleep(time.Second)
		require.EqualValues(t, 1, h.store.GetStats().SyncCount)
		h.writeFlushed(1, 2*testRetention)
		h.restart(simdisk.PowerLoss)
		require.Equal(t, []byte("second"), h.store.GetNodeState())
	})
}

func TestContainsPosition_RejectsStatesThatOldDiskLacks(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(1, 0, 20)
		h.commit()
		old, copied := newHarness(t, h.disk.Clone(), h.getState()), h.store.GetPosition()
		h.writeFlushed(1, 2*testRetention)
		sameBoot := h.store.GetPosition()
		h.restart(simdisk.PowerLoss)
		nextBoot := h.store.GetPosition()
		h.restart(simdisk.PowerLoss)
		later := []Position{sameBoot, nextBoot, h.store.GetPosition()}

		defer old.stop()
		old.restart(simdisk.PowerLoss)
		// New writes on the old disk reach the same offsets.
		old.writeFlushed(1, 3*testRetention)
		require.True(t, old.store.ContainsPosition(Position{}))
		require.True(t, old.store.ContainsPosition(copied))
		for _, position := range later {
			require.True(t, h.store.ContainsPosition(position), "%+v", position)
			require.False(t, old.store.ContainsPosition(position), "%+v", position)
		}
	})
}

func TestContainsPosition_AcceptsBootsBeforeBoundedHistory(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		var positions []Position
		for range maxBootCount + 5 {
			positions = append(positions, h.store.GetPosition())
			h.restart(simdisk.PowerLoss)
		}
		for i, position := range positions {
			require.True(t, h.store.ContainsPosition(position))
			position.BootID++
			require.Equal(t, i < 6, h.store.ContainsPosition(position), "boot %d", position.BootNumber)
		}
	})
}

func TestOpen_RejectsInvalidSizes(t *testing.T) {
	for _, options := range []Options{{SegmentSize: -1}, {SegmentSize: maxSegmentSize + 1}, {ReplayBudget: -1}, {RetentionBudget: -1}} {
		_, err := Open(options)
		require.ErrorContains(t, err, "expected no negative size")
	}
}

func TestStore_StoresLargeEntryOnOSFileSystem(t *testing.T) {
	for _, bufferedWrites := range []bool{false, true} {
		options := newTestOptions(disk.NewOS())
		options.Directory, options.BufferedWrites = filepath.Join(t.TempDir(), "log"), bufferedWrites
		store, err := Open(options)
		require.NoError(t, err)
		var batch Batch
		batch.Reset(1, 7, HardState{}, 0, 0)
		sizes := []int{10, 17 << 20, 10, 20000, 20000, 20000}
		for i, size := range sizes {
			batch.Append(1, HardState{Term: 1, Commit: uint64(i)}, newEntries(uint64(i+1), make([]byte, size)))
			require.NoError(t, store.WaitDurable(t.Context(), store.Submit(&batch)))
		}
		require.NoError(t, store.Close())

		report, err := Inspect(options.FS, options.Directory)
		require.NoError(t, err)
		encoded, err := json.Marshal(report.Shards)
		require.NoError(t, err)
		require.JSONEq(t, `{"1": {"replica_id": 7, "hard_state": {"term": 1, "vote": 0, "commit": 5}, "truncated_index": 0,
			"truncated_term": 0, "last_index": 6, "terms": [{"first_index": 1, "term": 1}]}}`, string(encoded))

		store, err = Open(options)
		require.NoError(t, err)
		entries, err := store.ReadEntries(1, 1, 7, 32<<20)
		require.NoError(t, err)
		require.Len(t, entries, len(sizes))
		for i, entry := range entries {
			require.Len(t, entry.Data, sizes[i])
		}
		require.NoError(t, store.Close())
	}
}
