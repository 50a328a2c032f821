package router_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestSubmit_HoldsWritesOfAThrottledShardAndDelaysNoRead(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const throttledDuration, writeCount = 20 * time.Second, 1000
		endTime := time.Now().Add(throttledDuration)
		f.handleWrites(func(a servertest.Attempt) {
			if time.Now().Before(endTime) {
				a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonThrottled, "mock refusal")))
			} else {
				a.Apply()
			}
		})
		responses := f.submitWrites(1, writeCount, time.Minute)
		time.Sleep(time.Second)
		expired := f.sendWrite(1, time.Second)
		requireFailure(t, request.NotApplied, timeout, expired)
		require.Equal(t, request.ReasonThrottled, expired.Error.Reason)

		read := newIncrement(1)
		read.Operations[0].Type, read.Operations[0].Delta = request.Get, 0
		for ; time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
			requireAppliedBy(t, 1, f.client.Do(f.newContext(5*time.Millisecond), read))
		}
		for range writeCount {
			requireAppliedBy(t, 1, <-responses)
		}
		require.Less(t, time.Since(endTime), 300*time.Millisecond)
		require.LessOrEqual(t, len(f.TakeWrites()), 2*writeCount+int(throttledDuration/(200*time.Millisecond)))
		require.Zero(t, f.client.GetStats().OverloadCount)
	})
}

func TestDo_LeavesARelayThatCannotReachTheLeaderEither(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var firstRelayID atomic.Uint32
		f.SetHandler(func(a servertest.Attempt) {
			if a.IsWrite() && firstRelayID.CompareAndSwap(0, a.NodeID) {
				f.Fabric.Partition([]string{fmt.Sprint("node", a.NodeID)}, []string{"node1"})
			}
			if a.NodeID == firstRelayID.Load() {
				servertest.NewLeaderHandler(0)(a)
			} else {
				servertest.NewLeaderHandler(1)(a)
			}
		})
		f.Fabric.Partition([]string{servertest.ClientHost}, []string{"node1"})
		requireAppliedBy(t, 1, f.sendWrite(1, 7*time.Second))
	})
}

func TestDo_KeepsTheLeaderWhenItCannotReadOneKey(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) {
			a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonReadFailed, "mock refusal")))
		})
		responses := f.submitWrites(1, 1, time.Second)
		read := newIncrement(1)
		read.Operations[0].Type, read.Operations[0].Delta = request.Get, 0
		for range 20 {
			requireAppliedBy(t, 1, f.client.Do(f.newContext(5*time.Millisecond), read))
			time.Sleep(time.Millisecond)
		}
		require.Zero(t, f.client.GetStats().ProbeCount)
		require.Equal(t, request.ReasonReadFailed, (<-responses).Error.Reason)
	})
}
