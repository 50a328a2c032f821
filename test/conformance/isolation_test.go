//go:build external

package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The Go client sees the name in its own certificate, and the certificate of a Node client cannot change.
func TestSession_IsNotRepeatedInAnotherNamespace(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	selected := slices.DeleteFunc(slices.Clone(libraries), func(current library) bool { return current.language == "" || current.language == "node" })
	runForEach(t, selected, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		var connectionCount atomic.Uint64
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) {
			if batch.SessionNamespace != 0 {
				batch.SessionNamespace += connectionCount.Add(1)
			}
		})
		d := current.startDriver(t, to)
		attempts, response := runScript(d, to.proxies, []action{lostReply, {}}, func() *onelogv1.Request { return newRequest(newIncrement(current.name, 1)) })
		require.Equal(t, request.Unknown, response.Outcome, "%v", response)
		require.Len(t, attempts, 1)
		_, response = runScript(d, to.proxies, []action{lostReply, {}}, func() *onelogv1.Request { return newKeyedRequest("payment", newIncrement(current.name, 1)) })
		require.Equal(t, request.Applied, response.Outcome, "an idempotency key belongs to no namespace")
		d.requireApplied(newIncrement(current.name, 1))
	})
}

func TestAbandonedCall_IsRepeatedWithALaterClock(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d := current.startDriver(t, to)
		d.requireApplied(newGet("connected"))
		earlierTimeMs, abandoned := to.proxies.maxSentAtMs.Load(), action{answer: request.NewRefusal(0, request.NewAbandonedError())}
		_, response := runScript(d, to.proxies, []action{abandoned, {}}, func() *onelogv1.Request { return newRequest(newIncrement(current.name, 1)) })
		require.Equal(t, request.Applied, response.Outcome, "%v", response)
		require.GreaterOrEqual(t, to.proxies.maxSentAtMs.Load()-earlierTimeMs, uint64(24*time.Hour.Milliseconds()))
	})
}

func TestFailedShard_LeavesMemoryForOtherShards(t *testing.T) {
	const shardCount, blockedKey = 2, "{blocked}"
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
	healthyKey := findKeyOfAnotherShard(blockedKey, shardCount)
	largePut := newOperation(request.Put, blockedKey, strings.Repeat("v", 1_000_000))
	// The tests of the router cover the Go client, whose limit is higher.
	for _, current := range libraries[1:] {
		t.Run(current.name, func(t *testing.T) {
			to := newTarget(cluster).addProxies(t)
			d := current.startDriver(t, to)
			var isReleased, isFull atomic.Bool
			to.proxies.setActions(func(attempt *onelogv1.Request) action {
				if string(attempt.Operations[0].Key) != blockedKey {
					return action{}
				} else if isReleased.Load() {
					return denied
				}
				return notLeader
			})
			var group sync.WaitGroup
			defer group.Wait()
			defer isReleased.Store(true)
			for range 36 {
				group.Go(func() {
					if d.execute(newRequest(largePut, largePut, largePut, largePut)).Error.GetReason() == request.ReasonClientMemory {
						isFull.Store(true)
					}
				})
			}
			devtest.WaitUntil(t, "the failed shard has filled the client's memory", isFull.Load)
			// The remaining memory is below the size of one blocked request.
			healthyPut := newOperation(request.Put, healthyKey, string(largePut.Value))
			response := d.execute(newRequest(healthyPut, healthyPut, healthyPut, healthyPut))
			require.NotEqual(t, request.ReasonClientMemory, response.Error.GetReason())
		})
	}
}

func TestJavaClient_TimesOutAfterItsHeapWasFull(t *testing.T) {
	to := newTarget(devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})).addProxies(t)
	to.proxies.setActions(func(*onelogv1.Request) action { return notLeader })
	command := library{name: "java", language: "java"}.newCommand(t, to, "heapSpike")
	command.Env = append(command.Env, "JAVA_TOOL_OPTIONS=-Xmx16m -XX:+UseSerialGC")
	output, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, "timeout\n", string(output))
}

// The workload "calls" of that program fails now and then: see docs/reference/known-issues.md.
func TestJavaFeed_SkipsNoBatchAfterItsHeapWasFull(t *testing.T) {
	to := newTarget(devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 4}))
	command := library{name: "java", language: "java"}.newCommand(t, to, "heapRecovery", "feed")
	command.Env = append(command.Env, "JAVA_TOOL_OPTIONS=-Xmx64m -XX:+UseSerialGC")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The window of the Go client bounds its repeats.
func TestLockedCalls_AreRepeatedAtABoundedRate(t *testing.T) {
	checkRepeatRate(t, action{answer: request.NewRefusal(0, request.NewRefusalError(request.ReasonKeyLocked, "injected"))}, newRequest(newGet("locked")))
}

func TestFollowerReads_OfAFailedShardAreRepeatedAtABoundedRate(t *testing.T) {
	message := newRequest(newGet("locked"))
	message.Consistency = onelogv1.Consistency_CONSISTENCY_FOLLOWER
	checkRepeatRate(t, notLeader, message)
}

func checkRepeatRate(t *testing.T, refusal action, message *onelogv1.Request) {
	message.TimeoutMs = 5000
	const callCount, maxRepeatRate = 1000, 8000
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	// The driver with Python's threads has only 100 concurrent calls.
	runForEach(t, libraries[2:], func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d, attemptCount, startTime := current.startDriver(t, to), 0, time.Now()
		to.proxies.setActions(func(*onelogv1.Request) action {
			attemptCount++
			return refusal
		})
		var group sync.WaitGroup
		for range callCount {
			group.Go(func() { d.execute(message) })
		}
		group.Wait()
		to.proxies.clearActions()
		require.Less(t, float64(attemptCount), 6*callCount+maxRepeatRate*time.Since(startTime).Seconds())
		d.requireApplied(newGet("locked"))
	})
}

// With a backoff of 0.5 ms for each blocked call, the four backoffs of the other call would take at least 30 s.
func TestLockedCalls_DoNotProlongAShortLockOfAnotherKey(t *testing.T) {
	// The Java driver would start a thread for each call to any other blockedKey.
	const blockedCount, refusalCount, shardCount, blockedKey = 30_000, 6, 2, "async"
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
	locked, otherKey := action{answer: request.NewRefusal(0, request.NewRefusalError(request.ReasonKeyLocked, "injected"))}, findKeyOfAnotherShard(blockedKey, shardCount)
	// The driver with Python's threads has only 100 concurrent calls.
	for _, current := range slices.Delete(slices.Clone(libraries), 1, 2) {
		t.Run(current.name, func(t *testing.T) {
			to := newTarget(cluster).addProxies(t)
			d := current.startDriver(t, to)
			var blockedAttemptCount, otherAttemptCount atomic.Int64
			to.proxies.setActions(func(attempt *onelogv1.Request) action {
				if string(attempt.Operations[0].Key) == blockedKey {
					blockedAttemptCount.Add(1)
				} else if otherAttemptCount.Add(1) > refusalCount {
					return action{}
				}
				return locked
			})
			var group sync.WaitGroup
			defer group.Wait()
			defer to.proxies.clearActions()
			for range blockedCount {
				group.Go(func() { d.execute(newRequest(newGet(blockedKey))) })
			}
			// The window of the Go client allows few attempts.
			devtest.WaitUntil(t, "the blocked calls are in a backoff", func() bool {
				return blockedAttemptCount.Load() >= 3*blockedCount || current.language == "" && blockedAttemptCount.Load() >= 1000
			})
			message := newRequest(newGet(otherKey))
			message.TimeoutMs = 28_000
			d.requireOutcome(request.Applied, message)
		})
	}
}

func findKeyOfAnotherShard(key string, shardCount uint32) string {
	getShard := func(key string) uint32 { return keyspace.GetShard(keyspace.GetSlot([]byte(key)), shardCount) }
	otherKey := "healthy"
	for index := 0; getShard(otherKey) == getShard(key); index++ {
		otherKey = fmt.Sprint("healthy", index)
	}
	return otherKey
}
