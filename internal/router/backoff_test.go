package router_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// newStallableClient returns a function that stalls the output of the client's present connections to node 1.
func (f *fixture) newStallableClient() (stallOutput func()) {
	var generation atomic.Int32
	f.client = f.NewClient(client.Config{DialContext: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.Network.Dial(ctx, address)
		if err != nil || address != servertest.GetAddress(1) {
			return connection, err
		}
		return stallingConnection{connection, &generation, generation.Load()}, nil
	}})
	requireAppliedBy(f.t, 1, f.sendWrite(1, time.Second))
	f.connectStandby()
	return func() { generation.Add(1) }
}

func TestLink_ReplacesAStalledConnectionThatItsCallsHaveLeft(t *testing.T) {
	for _, electionTime := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond} {
		runTest(t, func(t *testing.T, f fixture) {
			f.newStallableClient()()
			responses := f.submitWrites(1, 1, time.Second)
			time.Sleep(electionTime)
			f.SetHandler(servertest.NewLeaderHandler(2))
			f.pushLeader(leaders.Leader{NodeID: 2, Term: 2}, 2)
			requireAppliedBy(t, 2, <-responses)
			time.Sleep(15 * time.Second)
			f.SetHandler(servertest.NewLeaderHandler(1))
			f.pushLeader(leaders.Leader{NodeID: 1, Term: 3}, 1, 2)
			requireAppliedBy(t, 1, f.sendWrite(1, 100*time.Millisecond))
		})
	}
}

// pushTerms lets node 1 push a new term of shard 2 in each interval.
func (f fixture) pushTerms(count uint64, interval time.Duration) {
	for term := range count {
		f.Nodes[1].Leaders.SetLeader(2, leaders.Leader{NodeID: 1, Term: term + 1})
		time.Sleep(interval)
	}
}

func TestLink_TakesNoPushForAnAnswer(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.newStallableClient()()
		responses := f.submitWrites(1, 1, 1100*time.Millisecond)
		f.pushTerms(40, 50*time.Millisecond)
		requireAppliedBy(t, 1, <-responses)
	})
}

func TestLink_KeepsItsConnectionWhileTheNodePauses(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.connectStandby()
		for pause := 100 * time.Millisecond; pause <= 500*time.Millisecond; pause += 50 * time.Millisecond {
			f.Nodes[1].Process.SetPaused(true)
			abandoned, waiting := f.submitWrites(1, 1, 50*time.Millisecond), f.submitWrites(1, 1, time.Second)
			time.Sleep(pause)
			f.Nodes[1].Process.SetPaused(false)
			<-abandoned
			requireAppliedBy(t, 1, <-waiting)
		}
		pingCount := f.client.GetStats().PingCount
		time.Sleep(10 * time.Second)
		stats := f.client.GetStats()
		require.EqualValues(t, 2, stats.ConnectionCount)
		require.Zero(t, stats.RetryCount+stats.ProbeCount)
		require.Equal(t, pingCount, stats.PingCount)
	})
}
