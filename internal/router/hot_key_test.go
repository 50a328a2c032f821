package router_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// serveInOrder makes the leader answer one write per millisecond, from startTime on. It drops none.
func (f fixture) serveInOrder(startTime time.Time) {
	var mutex sync.Mutex
	f.handleWrites(func(a servertest.Attempt) {
		mutex.Lock()
		defer mutex.Unlock()
		startTime = time.Now().Add(max(time.Until(startTime), 0) + time.Millisecond)
		time.AfterFunc(time.Until(startTime), a.Apply)
	})
}

// loadResult has the sorted latencies of a load's writes.
type loadResult struct{ applied, failed []time.Duration }

// offerLoad submits countPerStep writes every 5 ms. The result is complete once they have ended.
func (f fixture) offerLoad(countPerStep int, duration, timeout time.Duration) (getResult func() loadResult) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	var result loadResult
	message := newIncrement(1)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(5 * time.Millisecond) {
		ctx, startTime := f.newContext(timeout), time.Now()
		pending.Add(countPerStep)
		for range countPerStep {
			f.client.Submit(ctx, message, func(response *onelogv1.Response) {
				defer pending.Done()
				mutex.Lock()
				defer mutex.Unlock()
				if response.Error == nil {
					result.applied = append(result.applied, time.Since(startTime))
				} else {
					result.failed = append(result.failed, time.Since(startTime))
				}
			})
		}
	}
	return func() loadResult {
		pending.Wait()
		slices.Sort(result.applied)
		slices.Sort(result.failed)
		return result
	}
}

func TestSubmit_BoundsDelayAtThreeTimesCapacityAndRecovers(t *testing.T) {
	// With the short timeout, the answers come too late for their callers until the limit applies.
	for _, timeout := range []time.Duration{time.Minute, 200 * time.Millisecond} {
		runTest(t, func(t *testing.T, f fixture) {
			f.serveInOrder(time.Now())
			f.offerLoad(15, 3*time.Second, timeout)
			getDuring := f.offerLoad(15, 2*time.Second, timeout)
			f.offerLoad(2, time.Second, timeout)
			after, during := f.offerLoad(2, time.Second, timeout)(), getDuring()
			require.Greater(t, len(during.applied), 1900)
			require.Less(t, slices.Max(during.applied), 100*time.Millisecond)
			require.Zero(t, during.failed[len(during.failed)*9/10], "the client refuses most of the excess itself")
			require.Less(t, slices.Max(during.failed), 100*time.Millisecond)
			require.Empty(t, after.failed)
			require.Less(t, slices.Max(after.applied), 10*time.Millisecond)
		})
	}
}

func TestDo_ServesOtherKeysOfTheShardOfAHotKey(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.serveInOrder(time.Now())
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() { f.offerLoad(15, 6*time.Second, time.Minute)() })
		time.Sleep(3 * time.Second)
		require.NotZero(t, f.client.GetStats().OverloadCount)
		message := newIncrement(1)
		for index := range 200 {
			message.Operations[0].Key = fmt.Appendf(nil, "other%d", index)
			if keyspace.GetShard(keyspace.GetSlot(message.Operations[0].Key), servertest.ShardCount) == 1 {
				// Without this delay, each write would take the credit that the previous one has just returned.
				time.Sleep(5*time.Millisecond - time.Duration(time.Now().UnixNano())%(5*time.Millisecond) + time.Microsecond)
				requireAppliedBy(t, 1, f.client.Do(t.Context(), message))
			}
		}
	})
}

func TestDo_ServesOtherKeysBesideSeveralHotKeys(t *testing.T) {
	for _, hotKeyCount := range []int{2, 3, 6} {
		runTest(t, func(t *testing.T, f fixture) {
			f.serveInOrder(time.Now())
			newWrite := func(key string) *onelogv1.Request {
				message := newIncrement(1)
				message.Operations[0].Key = []byte(key)
				return message
			}
			var pending sync.WaitGroup
			defer pending.Wait()
			for step := range 1200 {
				time.Sleep(5 * time.Millisecond)
				pending.Add(18)
				for index := range 18 {
					f.client.Submit(t.Context(), newWrite(fmt.Sprint("hot", index%hotKeyCount)), func(*onelogv1.Response) { pending.Done() })
				}
				if step >= 800 && step%4 == 0 {
					pending.Add(1)
					f.client.Submit(t.Context(), newWrite(fmt.Sprint("other", step)), func(response *onelogv1.Response) {
						assert.Nil(t, response.Error, "%d hot keys", hotKeyCount)
						pending.Done()
					})
				}
			}
			require.NotZero(t, f.client.GetStats().OverloadCount)
		})
	}
}

func TestSubmit_HasNoErrorAfterShortStall(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		for _, stall := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond} {
			f.serveInOrder(time.Now().Add(stall))
			require.Empty(t, f.offerLoad(4, 3*time.Second, time.Minute)().failed, "a stall of %v", stall)
		}
	})
}

func TestSubmit_RefusesInASlowdownOnlyAfterHalfOfTheShortestTimeout(t *testing.T) {
	for _, test := range []struct {
		slowdown, otherTimeout time.Duration
		isRefused              bool
	}{{12 * time.Second, time.Minute, false}, {12 * time.Second, 20 * time.Second, true}, {32 * time.Second, time.Hour, true}} {
		runTest(t, func(t *testing.T, f fixture) {
			slowdownStart, finishTime := time.Now().Add(5*time.Second), time.Now()
			f.handleWrites(func(a servertest.Attempt) {
				finishTime = time.Now().Add(max(time.Until(finishTime), 0) + time.Millisecond)
				if elapsed := finishTime.Sub(slowdownStart); elapsed > 0 && elapsed < test.slowdown {
					finishTime = finishTime.Add(15 * time.Millisecond)
				}
				time.AfterFunc(time.Until(finishTime), a.Apply)
			})
			time.AfterFunc(7*time.Second, func() { f.submitWrites(1, 1, test.otherTimeout) })
			failed := f.offerLoad(1, test.slowdown+15*time.Second, 2*time.Minute)().failed
			require.Equal(t, test.isRefused, len(failed) > 0, "%+v: %d writes failed", test, len(failed))
		})
	}
}
