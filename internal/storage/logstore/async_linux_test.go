package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// testLoop is a real loop that counts its writes, and can alter one.
type testLoop struct {
	*eventloop.Loop
	writeCount int
	// alterWrite, if set, runs in place of the next StartWrite.
	alterWrite func(fd uintptr, data []byte, offset int64, done func(error)) error
}

func (l *testLoop) StartWrite(fd uintptr, data []byte, offset int64, done func(error)) error {
	l.writeCount++
	if alter := l.alterWrite; alter != nil {
		l.alterWrite = nil
		return alter(fd, data, offset, done)
	}
	return l.Loop.StartWrite(fd, data, offset, done)
}

// asyncFixture is a log on real files. Loop i appends to shard i.
type asyncFixture struct {
	t       *testing.T
	options Options
	store   *Store
	loops   []*testLoop
}

func newAsyncFixture(t *testing.T, loopCount int) *asyncFixture {
	f := &asyncFixture{t: t, options: Options{FS: disk.NewOS(), Directory: t.TempDir(), Create: true, SegmentSize: 256 << 10, OnFailure: func(error) {}}}
	f.options.OnDurable = func() {
		for _, loop := range f.loops {
			loop.Wake()
		}
	}
	// A loop gets its poller with its first socket.
	listener, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var batch Batch
	for shard := range uint32(loopCount) {
		connection, err := network.TCP{}.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		loop := &testLoop{Loop: eventloop.New()}
		t.Cleanup(loop.Close)
		_, err = loop.Attach(connection)
		require.NoError(t, err)
		if !loop.CanWrite() {
			t.Skip("the system refuses io_setup")
		}
		f.loops = append(f.loops, loop)
		batch.Reset(shard, 1, HardState{Term: 1}, 0, 0)
	}
	f.openStore()
	require.NoError(t, f.store.WaitDurable(t.Context(), f.store.Submit(&batch)))
	f.waitUntilIdle()
	return f
}

// waitUntilIdle lets the next submission start its own write. A ticket is durable before its write releases the writer.
func (f *asyncFixture) waitUntilIdle() {
	require.Eventually(f.t, func() bool {
		f.store.queue.mutex.Lock()
		defer f.store.queue.mutex.Unlock()
		return !f.store.queue.isWriting
	}, time.Minute, time.Millisecond)
}

func (f *asyncFixture) openStore() {
	store, err := Open(f.options)
	require.NoError(f.t, err)
	f.store = store
	f.t.Cleanup(func() { _ = store.Close() })
}

// getEntryData has sizes up to several blocks, and some above a frame and a segment.
func getEntryData(shard uint32, index uint64) []byte {
	size := int(index * 997 % 9000)
	if index%100 == 0 {
		size = 300 << 10
	}
	return append(fmt.Appendf(nil, "%d/%d/", shard, index), bytes.Repeat([]byte{byte(index)}, size)...)
}

func (f *asyncFixture) submitEntry(shard uint32, index uint64) (ticket uint64) {
	var batch Batch
	batch.Append(shard, HardState{Term: 1}, newEntries(index, getEntryData(shard, index)))
	return f.store.SubmitAsync(&batch, f.loops[shard])
}

// pollUntilDurable runs a loop as a worker does. Its timeout is so long that a lost wakeup fails the test.
func (f *asyncFixture) pollUntilDurable(shard uint32, ticket uint64) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	for loop := f.loops[shard]; f.store.GetDurableTicket() < ticket; f.store.SubmitAsync(&Batch{}, loop) {
		if loop.Poll(time.Minute); ctx.Err() != nil || f.store.getFailure() != nil {
			return errors.Join(ctx.Err(), f.store.getFailure())
		}
	}
	return nil
}

// requireEntries checks the entries that Open has recovered for a shard.
func (f *asyncFixture) requireEntries(shard uint32, minLastIndex uint64) (lastIndex uint64) {
	lastIndex = f.store.GetShards()[shard].LastIndex
	require.GreaterOrEqual(f.t, lastIndex, minLastIndex)
	for index := uint64(1); index <= lastIndex; index++ {
		entries, err := f.store.ReadEntries(shard, index, index+1, 0)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(getEntryData(shard, index), entries[0].Data), "entry %d of shard %d", index, shard)
	}
	return lastIndex
}

func TestSubmitAsync_KeepsAllEntriesAcrossRolloversLargeBatchesAndNodeStates(t *testing.T) {
	const entryCount = 300
	for _, loopCount := range []int{1, 4} {
		t.Run(fmt.Sprint(loopCount, " loops"), func(t *testing.T) {
			f := newAsyncFixture(t, loopCount)
			var group errgroup.Group
			var asyncCount atomic.Int64
			for index, loop := range f.loops {
				group.Go(func() (err error) {
					shard := uint32(index)
					for index := uint64(1); index <= entryCount && err == nil; index++ {
						if shard == 0 {
							f.store.SetNodeState(fmt.Append(nil, index))
						}
						if ticket := f.submitEntry(shard, index); index%3 == 0 {
							err = f.pollUntilDurable(shard, ticket)
						}
					}
					// This ends a write that the loop has started for the others.
					loop.Close()
					asyncCount.Add(int64(loop.writeCount))
					return err
				})
			}
			require.NoError(t, group.Wait())
			require.Positive(t, asyncCount.Load())
			require.NoError(t, f.store.Close())
			f.openStore()
			require.Equal(t, fmt.Sprint(entryCount), string(f.store.GetNodeState()))
			for shard := range uint32(loopCount) {
				f.requireEntries(shard, entryCount)
			}
		})
	}
}

func TestSubmitAsync_WritesANodeStateWithoutFurtherSubmissions(t *testing.T) {
	f := newAsyncFixture(t, 1)
	ticket, syncCount := f.submitEntry(0, 1), f.store.GetStats().SyncCount
	f.store.SetNodeState([]byte("state"))
	// The state becomes due while the loop owns the writer.
	time.Sleep(2 * nodeStateDelay)
	require.Less(t, f.store.GetDurableTicket(), ticket, "only the loop may complete its write")
	require.NoError(t, f.pollUntilDurable(0, ticket))
	require.Eventually(t, func() bool { return f.store.GetStats().SyncCount == syncCount+2 }, time.Minute, time.Millisecond)
}

func TestClose_WaitsForTheWriteOfALoopAndWritesTheRest(t *testing.T) {
	f := newAsyncFixture(t, 1)
	f.submitEntry(0, 1)
	f.submitEntry(0, 2)
	require.Equal(t, 1, f.loops[0].writeCount)
	closed := make(chan error, 1)
	go func() { closed <- f.store.Close() }()
	<-f.store.closing
	require.Never(t, func() bool { return len(closed) > 0 }, 50*time.Millisecond, time.Millisecond)
	f.loops[0].Close()
	require.NoError(t, <-closed)
	f.openStore()
	f.requireEntries(0, 2)
}

func TestClose_KeepsDurableEntriesWhileALoopSubmits(t *testing.T) {
	f := newAsyncFixture(t, 1)
	for round, lastIndex := 0, uint64(0); round < 30; round++ {
		closed, indexes := make(chan error, 1), map[uint64]uint64{}
		durableIndex := lastIndex
		time.AfterFunc(time.Duration(round)*100*time.Microsecond, func() { closed <- f.store.Close() })
		for ticket := uint64(0); len(closed) == 0; f.loops[0].Poll(0) {
			if ticket <= f.store.GetDurableTicket() {
				lastIndex++
				ticket = f.submitEntry(0, lastIndex)
				indexes[ticket] = lastIndex
			}
			f.store.SubmitAsync(&Batch{}, f.loops[0])
		}
		require.NoError(t, <-closed)
		require.True(t, f.loops[0].CanWrite(), "a write has outlived its file")
		durableIndex = max(durableIndex, indexes[f.store.GetDurableTicket()])
		f.openStore()
		lastIndex = f.requireEntries(0, durableIndex)
	}
}

func TestSubmitAsync_RepeatsOnlyAWriteThatABlockingOneWouldContinue(t *testing.T) {
	for cause, isRepeated := range map[error]bool{syscall.ENOSPC: true, io.ErrShortWrite: true, syscall.EINTR: true, syscall.EIO: false} {
		t.Run(cause.Error(), func(t *testing.T) {
			f := newAsyncFixture(t, 1)
			require.NoError(t, f.pollUntilDurable(0, f.submitEntry(0, 1)))
			f.loops[0].alterWrite = func(fd uintptr, data []byte, offset int64, done func(error)) error {
				return f.loops[0].Loop.StartWrite(fd, disk.NewAlignedBuffer(len(data)), offset, func(error) { done(cause) })
			}
			ticket := f.submitEntry(0, 2)
			expectedIndex, err := uint64(3), f.pollUntilDurable(0, f.submitEntry(0, 3))
			if isRepeated {
				require.NoError(t, errors.Join(err, f.store.Close()))
			} else {
				require.ErrorIs(t, err, cause)
				require.ErrorIs(t, f.store.Close(), cause)
				require.Less(t, f.store.GetDurableTicket(), ticket)
				expectedIndex = 1
			}
			f.openStore()
			require.Equal(t, expectedIndex, f.requireEntries(0, expectedIndex))
		})
	}
}

func TestSubmitAsync_UsesTheGoroutineWhenTheKernelRefusesTheWrite(t *testing.T) {
	f := newAsyncFixture(t, 1)
	readOnly, err := os.Open(f.options.Directory)
	require.NoError(t, err)
	defer readOnly.Close()
	f.loops[0].alterWrite = func(_ uintptr, data []byte, offset int64, done func(error)) error {
		err := f.loops[0].Loop.StartWrite(readOnly.Fd(), data, offset, done)
		require.ErrorIs(t, err, syscall.EBADF)
		return err
	}
	require.NoError(t, f.pollUntilDurable(0, f.submitEntry(0, 1)))
	require.NoError(t, f.store.Close())
	f.openStore()
	f.requireEntries(0, 1)
}
