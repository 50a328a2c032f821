package transport

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// A node at format version 5 sends the hello of the previous release.
func TestHello_ExcludesEarlierReleasesOnlyBelowThePreviousFormatVersion(t *testing.T) {
	for versions, isConnectionExpected := range map[[2]uint32]bool{{1, 1}: true, {4, 6}: true, {5, 5}: true, {5, 6}: true, {1, 5}: false, {4, 5}: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			f, fabric := newFleet(), simnet.New(1)
			defer f.stopNodes(cancel)
			f.formatVersions = map[uint32]uint32{1: versions[0], 2: versions[1]}
			for _, id := range []uint32{1, 2} {
				f.startNode(ctx, t, id, fabric.Start(fmt.Sprint("host", id)))
			}
			for id, transport := range f.transports {
				transport.GetPeer(3 - id)
				transport.Start()
			}
			time.Sleep(time.Second)
			require.Equal(t, isConnectionExpected, !f.transports[1].GetPeer(2).IsSuspect(), "format versions %v", versions)
		})
	}
}

func TestRepeatHandshakes_ReplacesEachConnectionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f, fabric := newFleet(), simnet.New(1)
		defer f.stopNodes(cancel)
		for _, id := range []uint32{1, 2} {
			f.startNode(ctx, t, id, fabric.Start(fmt.Sprint("host", id)))
		}
		peer := f.transports[1].GetPeer(2)
		for _, transport := range f.transports {
			transport.Start()
		}
		var connections []*connection
		for index := range 3 {
			if index == 1 {
				f.transports[1].RepeatHandshakes()
			}
			time.Sleep(2 * time.Second)
			connections = append(connections, peer.connection.Load())
		}
		require.NotContains(t, connections, (*connection)(nil))
		require.NotSame(t, connections[0], connections[1])
		require.Same(t, connections[1], connections[2])
	})
}
