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

func TestSilence_ExcludesAStallOfTheObserver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f, fabric := newFleet(), simnet.New(1)
		defer f.stopNodes(cancel)
		for id := uint32(1); id <= 2; id++ {
			f.startNode(ctx, t, id, fabric.Start(fmt.Sprint("host", id)))
			f.transports[id].GetPeer(3 - id)
			f.transports[id].Start()
		}
		time.Sleep(time.Second)
		f.takeLosses()
		f.stallEndTime.Store(time.Now().Add(3 * silenceTimeout).UnixNano())
		time.Sleep(6 * silenceTimeout)
		require.Empty(t, f.takeLosses())
		require.False(t, f.transports[1].GetPeer(2).IsSuspect())
	})
}
