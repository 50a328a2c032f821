package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestUpdateTrigger_WaitsForTheLastCreditOnlyInAClientThatSheds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fired := make(chan struct{}, 1)
		l := &link{router: &Router{startTime: time.Now()}, trigger: rpc.NewBatchTrigger(func() { fired <- struct{}{} })}
		l.adoptCredits(&onelogv1.ResponseBatch{CreditCount: 2})
		addCall := func() (mustFire bool) {
			l.admitCall(t.Context(), false, nil).addCalls(1)
			l.queue = append(l.queue, attempt{})
			return l.updateTrigger()
		}
		finishCalls := func() {
			l.queue = nil
			l.shedder.shared.callCount.Store(0)
			l.trigger.Reset()
		}
		require.True(t, addCall(), "before any call was shed")
		addCall()
		require.Nil(t, l.admitCall(t.Context(), false, nil))
		finishCalls()

		require.False(t, addCall())
		require.True(t, addCall(), "with the last credit")
		finishCalls()

		startTime := time.Now()
		require.False(t, addCall())
		<-fired
		require.Equal(t, sheddingBatchDelay, time.Since(startTime))
	})
}
