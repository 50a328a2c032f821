package router_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// newClientOfManyNodes adds nodes without replicas, which refuse connections. While isDown is set, all nodes do.
func (f *fixture) newClientOfManyNodes(nodeCount uint32, isDown *atomic.Bool) (dialCount *atomic.Int64) {
	topology := f.Topology.Load().CloneVT()
	for id := uint32(servertest.NodeCount + 1); id <= nodeCount; id++ {
		topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: id, ClientAddress: fmt.Sprint("node1:", id)})
	}
	f.Topology.Store(topology)
	dialCount = new(atomic.Int64)
	f.client = f.NewClient(client.Config{DialContext: func(ctx context.Context, address string) (net.Conn, error) {
		if dialCount.Add(1); isDown.Load() {
			return nil, net.ErrClosed
		}
		return f.Network.Dial(ctx, address)
	}})
	return dialCount
}

func TestSubmit_DialsTenTimesPerSecondWhileAllNodesAreDown(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var isDown atomic.Bool
		dialCount := f.newClientOfManyNodes(45, &isDown)
		isDown.Store(true)
		responses := f.submitWriteToEachShard(time.Minute)
		time.Sleep(10 * time.Second)
		dialCount.Store(0)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, dialCount.Load(), int64(200))
		isDown.Store(false)
		for _, response := range responses {
			requireAppliedBy(t, 1, <-response)
		}
	})
}

func TestSubmit_ResumesWithinASecondAfterAllNodesWereDown(t *testing.T) {
	for downtime := 5 * time.Second; downtime < 6*time.Second; downtime += 130 * time.Millisecond {
		runTest(t, func(t *testing.T, f fixture) {
			var isDown atomic.Bool
			f.newClientOfManyNodes(servertest.NodeCount, &isDown)
			isDown.Store(true)
			responses := f.submitWriteToEachShard(downtime + time.Second)
			time.Sleep(downtime)
			isDown.Store(false)
			for _, response := range responses {
				requireAppliedBy(t, 1, <-response)
			}
		})
	}
}

func TestSubmit_PingsNoStandbyWhileTheSlowLeaderAnswersPings(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.connectStandby()
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(200*time.Millisecond, a.Apply) })
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		require.EqualValues(t, 1, f.client.GetStats().PingCount)
	})
}
