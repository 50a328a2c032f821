package router_test

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (f fixture) submitWriteToEachShard(timeout time.Duration) (responses []<-chan *onelogv1.Response) {
	for shard := range uint32(servertest.ShardCount) {
		responses = append(responses, f.submitWrites(shard+1, 1, timeout))
	}
	return responses
}

func TestSubmit_SendsOnlyPingsToASlowLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(1900*time.Millisecond, a.Apply) })
		for _, response := range f.submitWriteToEachShard(time.Minute) {
			requireAppliedBy(t, 1, <-response)
		}
		stats := f.client.GetStats()
		require.Zero(t, stats.ProbeCount+stats.RetryCount)
		require.EqualValues(t, 2, stats.ConnectionCount)
		require.Less(t, stats.PingCount, uint64(30))
	})
}

func TestSubmit_FindsOneShardThatLeftASlowLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const movedShard = servertest.ShardCount
		f.SetHandler(func(a servertest.Attempt) {
			switch {
			case a.NodeID == 1:
			case a.Shard == movedShard:
				servertest.NewLeaderHandler(3)(a)
			default:
				servertest.NewLeaderHandler(1)(a)
			}
		})
		f.Nodes[2].Leaders.SetLeader(movedShard, leaders.Leader{NodeID: 3, Term: 1})
		requireAppliedBy(t, 3, <-f.submitWriteToEachShard(100 * time.Millisecond)[movedShard-1])
	})
}

func TestLink_DoesNotRedialANodeThatNoCallNeeds(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.Kill()
		f.SetHandler(servertest.NewLeaderHandler(2))
		requireAppliedBy(t, 2, f.sendWrite(1, time.Second))
		time.Sleep(time.Second)
		connectionCount := f.client.GetStats().ConnectionCount
		for range 10 {
			time.Sleep(time.Second)
			requireAppliedBy(t, 2, f.sendWrite(1, time.Second))
		}
		require.Equal(t, connectionCount, f.client.GetStats().ConnectionCount)
	})
}

func TestDo_RarelyDialsWhileTheProcessHasNoDescriptor(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var isAtLimit atomic.Bool
		var dialCount atomic.Int64
		limited, err := client.New(t.Context(), client.Config{
			Endpoints: []string{servertest.GetAddress(1)},
			DialContext: func(ctx context.Context, address string) (net.Conn, error) {
				if !isAtLimit.Load() {
					return f.Network.Dial(ctx, address)
				}
				dialCount.Add(1)
				return nil, os.NewSyscallError("socket", syscall.EMFILE)
			},
		})
		require.NoError(t, err)
		defer limited.Close()
		isAtLimit.Store(true)
		response := limited.Do(f.newContext(9*time.Second), newIncrement(1))
		require.Contains(t, response.Error.GetMessage(), syscall.EMFILE.Error())
		require.LessOrEqual(t, dialCount.Load(), int64(5*servertest.NodeCount))
	})
}

func TestDo_TriesTheSuccessorOfASilentLeaderWithoutAProbe(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.PowerOff()
		f.ElectLeader(3)
		requireAppliedBy(t, 3, f.sendWrite(1, time.Second))
		probeCount := f.client.GetStats().ProbeCount
		requireAppliedBy(t, 3, f.sendWrite(2, time.Second))
		f.SetHandler(servertest.NewLeaderHandler(2))
		requireAppliedBy(t, 2, f.sendWrite(3, time.Second))
		require.Equal(t, probeCount, f.client.GetStats().ProbeCount)
	})
}

func TestSubmit_SearchesForOneShardOfAFailedLeaderWhileAPushIsExpected(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.ElectLeader(1)
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		time.Sleep(100 * time.Millisecond)
		f.Nodes[1].Process.Kill()
		f.SetHandler(servertest.NewLeaderHandler(0))
		responses := f.submitWriteToEachShard(time.Second)
		time.Sleep(400 * time.Millisecond)
		require.LessOrEqual(t, f.client.GetStats().ProbeCount, uint64(servertest.ShardCount+6))
		f.ElectLeader(3)
		for _, response := range responses {
			requireAppliedBy(t, 3, <-response)
		}
	})
}
