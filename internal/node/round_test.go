package node

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

func TestFlushLinks_WaitsForTheOtherWorkersOfARoundOnlyUntilItsTimeout(t *testing.T) {
	for name, endWait := range map[string]func(w *worker){
		"the other worker has sent": func(w *worker) { w.store.roundWorkerMask.Store(0) },
		"timeout":                   func(w *worker) { w.cycleTime += maxRoundWait },
	} {
		t.Run(name, func(t *testing.T) {
			w := &worker{store: &store{transport: new(transport.Transport)}, sealTimeout: math.MaxInt64, cycleTime: time.Second}
			w.store.roundWorkerMask.Store(0b11)
			w.round.isDue = true
			w.getLink(2).SendMessage(&wire.Message{Kind: wire.KindStreamOffer})
			w.flushLinks()
			require.EqualValues(t, 0b10, w.store.roundWorkerMask.Load())
			require.Equal(t, maxRoundWait, w.sealTimeout)

			endWait(w)
			w.sealTimeout = math.MaxInt64
			w.flushLinks()
			require.Zero(t, w.round.flushTime)
			require.EqualValues(t, math.MaxInt64, w.sealTimeout)
		})
	}
}
