package router_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// lateConnection returns all bytes that arrive within 10 ms from one read.
type lateConnection struct{ net.Conn }

func (c lateConnection) Read(buffer []byte) (size int, err error) {
	size, err = c.Conn.Read(buffer)
	time.Sleep(10 * time.Millisecond)
	_ = c.SetReadDeadline(time.Now().Add(time.Millisecond))
	for laterErr := err; laterErr == nil && size < len(buffer); {
		var laterSize int
		laterSize, laterErr = c.Conn.Read(buffer[size:])
		size += laterSize
	}
	_ = c.SetReadDeadline(time.Time{})
	return size, err
}

func TestSubmit_SendsBetweenTheBatchesOfOneRead(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		defer time.Sleep(time.Second)
		f.client = f.NewClient(client.Config{DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := f.Network.Dial(ctx, address)
			return lateConnection{connection}, err
		}})
		defer f.client.Close()
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(time.Duration(3*a.Shard)*time.Millisecond, a.Apply) })
		ctx, batchCounts := f.newContext(time.Second), make(chan uint64, 2)
		f.client.Submit(ctx, newIncrement(1), func(*onelogv1.Response) {
			batchCounts <- f.client.GetStats().BatchCount
			f.client.Submit(ctx, newIncrement(1), func(*onelogv1.Response) {})
		})
		f.client.Submit(ctx, newIncrement(2), func(*onelogv1.Response) { batchCounts <- f.client.GetStats().BatchCount })
		require.Equal(t, <-batchCounts+1, <-batchCounts)
	})
}

func TestSubmit_ReadsWhileTheCallbacksOfALargeBatchRun(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const count = 600
		var held []servertest.Attempt
		f.handleWrites(func(a servertest.Attempt) {
			// The responses of one cycle of the node's loop are one batch.
			if held = append(held, a); len(held) >= count {
				for _, attempt := range held {
					attempt.Apply()
				}
				f.SetHandler(servertest.NewLeaderHandler(1))
			}
		})
		var callbacks sync.WaitGroup
		callbacks.Add(count)
		ctx, released := f.newContext(time.Minute), make(chan struct{})
		for range count {
			f.client.Submit(ctx, newIncrement(1), func(*onelogv1.Response) { <-released; callbacks.Done() })
		}
		time.Sleep(50 * time.Millisecond)
		response := f.sendWrite(2, 100*time.Millisecond)
		close(released)
		callbacks.Wait()
		requireAppliedBy(t, 1, response)
	})
}
