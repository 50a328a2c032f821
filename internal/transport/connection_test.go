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

func TestSendFrame_CountsAFrameThatExceedsTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f, fabric := newFleet(), simnet.New(1)
		defer f.stopNodes(cancel)
		for _, id := range []uint32{1, 2} {
			f.startNode(ctx, t, id, fabric.Start(fmt.Sprint("host", id)))
		}
		for id, transport := range f.transports {
			transport.GetPeer(3 - id)
			transport.Start()
		}
		time.Sleep(time.Second)
		sender := f.transports[1]
		sender.GetPeer(2).SendFrame(make([]byte, FrameHeaderSize))
		require.Zero(t, sender.GetDroppedFrameCount())
		sender.GetPeer(2).SendFrame(make([]byte, maxQueueBytes+1))
		require.EqualValues(t, 1, sender.GetDroppedFrameCount())
	})
}
