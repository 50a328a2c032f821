package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The keys of erasedBatchCount transactions take several steps of an erasure.
	erasedBatchCount, erasedBatchSize, erasedKeySize = 6, 5, 900
	// erasedValue repeats nothing of itself, so a compressed block has its first occurrence as a literal.
	erasedValue = "Zq7#Kw3!Vj9%Xb5&"
)

// erasedCustomer fills one partition after the other, and erases each while it reads the first and the last record.
type erasedCustomer struct {
	holdAccount
	erasureCount int
}

func (c *erasedCustomer) getKey(index int) []byte {
	return fmt.Appendf(nil, "%04d/%s/%s", index, c.tag, strings.Repeat("x", erasedKeySize))
}

func (c *erasedCustomer) runErasure() {
	c.erasureCount++
	c.tag = fmt.Sprintf("{customer%d}", c.erasureCount)
	for batch := range erasedBatchCount {
		var puts []*onelogv1.Operation
		for index := range erasedBatchSize {
			puts = append(puts, &onelogv1.Operation{Type: request.Put, Key: c.getKey(batch*erasedBatchSize + index), Value: []byte(erasedValue)})
		}
		c.sendUntilDefinite(fmt.Sprint("fill", batch), puts...)
	}
	first := &onelogv1.Operation{Type: request.Get, Key: c.getKey(0)}
	last := &onelogv1.Operation{Type: request.Get, Key: c.getKey(erasedBatchCount*erasedBatchSize - 1)}
	counter := &onelogv1.Operation{Type: request.Increment, Key: []byte(c.tag + "/count"), Delta: 1}
	hold := &onelogv1.Operation{Type: request.Put, Key: []byte(c.tag + "/hold"), TtlMs: 1 + c.random.Uint64N(30)}
	_ = request.SetOnExpiry(hold, []*onelogv1.Operation{counter})
	c.sendUntilDefinite("read", first, counter, hold)
	// The result of this write keeps the value in any shard.
	foreignRead := newPut(fmt.Append(nil, "reader", c.erasureCount), "")
	foreignRead.Operations = append(foreignRead.Operations, first)
	foreignRead.Idempotency = &onelogv1.Idempotency{Key: []byte("read"), RetentionMs: 1000}
	c.sendThroughClient(foreignRead, time.Second)

	stopReads := runInBackground(c.ctx, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for _, consistency := range []onelogv1.Consistency{linearizable, follower} {
				read := c.sendThroughClient(&onelogv1.Request{Operations: []*onelogv1.Operation{first, last}, Consistency: consistency}, time.Second)
				if read.Outcome == request.Applied && string(read.Results[0].Value) != string(read.Results[1].Value) {
					c.reportViolation("a read has found a part of erasure %d", c.erasureCount)
				}
			}
		}
	})
	erase := &onelogv1.Operation{Type: request.Erase, Key: []byte(c.tag)}
	c.sendUntilDefinite("erase", erase)
	stopReads()

	repeat := c.sendUntilDefinite("read", first, counter, hold)
	after := c.sendUntilDefinite("after", first, last, &onelogv1.Operation{Type: request.Get, Key: hold.Key}, counter)
	c.sendUntilDefinite("erase", erase)
	again := c.sendUntilDefinite("again", counter)
	if c.ctx.Err() != nil {
		return
	}
	if repeat.Outcome != request.Applied || !repeat.Results[0].EqualVT(&onelogv1.Result{IsErased: true}) {
		c.reportViolation("a repeat after erasure %d returned %v", c.erasureCount, repeat)
	}
	if results := after.Results; results[0].Version+results[1].Version+results[2].Version != 0 || results[3].Counter != 1 || again.Results[0].Counter != 2 {
		c.reportViolation("the requests after erasure %d returned %v and %v", c.erasureCount, after, again)
	}
}

func TestSimulation_ErasesEachPartitionAtomicallyAndOnceUnderFaults(t *testing.T) {
	runWithFaultSeeds(t, func(t *testing.T, options options, random *rand.Rand) {
		options.purgeInterval = 2 * time.Second
		runSimulation(t, options, func(s *simulation) {
			defer s.startLoadSchedule()()
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			customer := &erasedCustomer{holdAccount: holdAccount{simulation: s, random: rand.New(rand.NewPCG(options.seed, 0))}}
			var group sync.WaitGroup
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					customer.runErasure()
				}
			})
			time.Sleep(2 * time.Second)
			s.runFaultSchedule(random)
			s.healAll()
			defer runInBackground(s.ctx, s.trustDisksOfReducedShards)()
			cancel()
			group.Wait()
			require.Positive(s.t, customer.erasureCount)

			s.waitUntil(recoveryTimeout, "the end of all drains", s.cancelDrains)
			s.waitUntilHealthy()
			s.stopWorkload()
			s.waitUntil(recoveryTimeout, "checksums of all replicas", s.compareReplicas)
			s.waitUntilHealthy()
			// On the slowest disks of drawOptions, a round copies for about 15 s.
			const maxCopyTime, searchInterval = 20 * time.Second, 5 * time.Second
			deadline := time.Now().Add(resultLifetime + 2*(options.purgeInterval+maxCopyTime))
			for time.Now().Before(deadline) && len(s.findValue(erasedValue)) > 0 {
				time.Sleep(searchInterval)
			}
			require.Empty(s.t, s.findValue(erasedValue))
		})
	})
}

func TestSimulation_FinishesAnErasureWhoseLeaderCrashes(t *testing.T) {
	runBubble(t, newOptions(), func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		customer := &erasedCustomer{holdAccount: holdAccount{simulation: s}}
		for delay := time.Duration(0); delay < 32*time.Millisecond; delay += 4 * time.Millisecond {
			customer.tag = "{" + string(s.getKey(1, delay.String())) + "}"
			var gets []*onelogv1.Operation
			for batch := range erasedBatchCount {
				var puts []*onelogv1.Operation
				for index := range erasedBatchSize {
					puts = append(puts, &onelogv1.Operation{Type: request.Put, Key: customer.getKey(batch*erasedBatchSize + index), Value: []byte("secret")})
				}
				s.applyRequest(&onelogv1.Request{Operations: puts})
				gets = append(gets, &onelogv1.Operation{Type: request.Get, Key: puts[0].Key})
			}
			leader := s.monitor.findLatestLeader(1)
			erase := newRequest(&onelogv1.Operation{Type: request.Erase, Key: []byte(customer.tag)})
			s.goroutines.Go(func() { leader.sendRequest(erase, time.Second) })
			time.Sleep(delay)
			leader.crashProcess(simdisk.ProcessCrash)
			results := s.applyRequest(&onelogv1.Request{Operations: gets}).Results
			require.Equal(s.t, results[0].Value, results[len(results)-1].Value, "crash after %s", delay)
			customer.erasureCount += 1 - len(results[0].Value)/len("secret")
			leader.startProcess()
			s.waitUntilHealthy()
		}
		require.Positive(s.t, customer.erasureCount)
	})
}

// Each transaction counts its entry in both accounts, so a scan shows whether an erasure has come between those writes.
func TestErasure_OrdersItselfAmongTransactionsAcrossShards(t *testing.T) {
	runIdleCluster(t, newTransactionOptions(), func(s *simulation) {
		s.createWorkload()
		tags := []string{"{" + string(s.getKey(1, "first")) + "}", "{" + string(s.getKey(2, "second")) + "}"}
		var appliedCount atomic.Int64
		stop := runInBackground(s.ctx, func(ctx context.Context) {
			var callers sync.WaitGroup
			defer callers.Wait()
			for index := range 8 {
				callers.Go(func() {
					for ctx.Err() == nil {
						operations := []*onelogv1.Operation{
							{Type: request.Increment, Key: []byte(tags[index%2] + "count"), Delta: 1, OmitsResults: true},
							{Type: request.Increment, Key: []byte(tags[1-index%2] + "count"), Delta: 1},
							{Type: request.Append, Key: []byte(tags[0] + "entries/")}, {Type: request.Append, Key: []byte(tags[1] + "entries/")},
						}
						if s.sendThroughClient(&onelogv1.Request{Operations: operations}, 10*time.Second).Outcome == request.Applied {
							appliedCount.Add(1)
						}
					}
				})
			}
		})
		for round := range 20 {
			time.Sleep(30 * time.Millisecond)
			var erasures sync.WaitGroup
			for _, tag := range tags[:1+round%2] {
				erasures.Go(func() {
					if response := s.sendThroughClient(newRequest(&onelogv1.Operation{Type: request.Erase, Key: []byte(tag)}), recoveryTimeout); response.Error != nil {
						s.reportViolation("an erasure returned %v", response)
					}
				})
			}
			erasures.Wait()
			for _, tag := range tags {
				var count, entryCount int
				for _, result := range s.applyRequest(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(tag), Limit: request.MaxScanLimit}}).Results {
					if string(result.Key) == tag+"count" {
						count, _ = strconv.Atoi(string(result.Value))
					} else {
						entryCount++
					}
				}
				require.Equal(s.t, entryCount, count, "round %d", round)
			}
		}
		stop()
		require.Greater(s.t, appliedCount.Load(), int64(20))
	})
}

// A cut waits for all erasures that have begun, and holds decisions for less time than 16 of them take.
func TestFeed_HasCutsWhileAJobErasesSmallPartitions(t *testing.T) {
	const callerCount, jobDuration, maxCutInterval = 32, 15 * time.Second, 5 * time.Second
	options := newFeedOptions()
	options.nodeCount, options.shardCount, options.maxLogLatency = 3, 1, 30*time.Millisecond
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		replica := s.readFirstCursor()
		ctx, cancel := context.WithTimeout(s.ctx, jobDuration)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		var erasureCount atomic.Int64
		for caller := range callerCount {
			group.Go(func() {
				for index := 0; ctx.Err() == nil; index++ {
					key := fmt.Appendf(nil, "{%d:%d}/name", caller, index)
					s.clients[0].Do(ctx, newPut(key, "name"))
					if client.GetError(s.clients[0].Do(ctx, newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))) == nil {
						erasureCount.Add(1)
					}
				}
			})
		}
		for ctx.Err() == nil {
			startTime := time.Now()
			require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
			require.Less(s.t, time.Since(startTime), maxCutInterval)
		}
		require.Greater(s.t, erasureCount.Load(), int64(callerCount))
	})
}
