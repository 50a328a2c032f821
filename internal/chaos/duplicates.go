package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// burstSize is well above the pending writes from which a shard joins retries to their originals.
	burstSize     = 100
	burstInterval = 500 * time.Millisecond
	// maxAbandonDelay is about one commit, so that some originals are dropped and leave their position to a retry.
	maxAbandonDelay = 5 * time.Millisecond
)

// runDuplicateBursts increments one counter in bursts, and sends each increment through all clients at once.
// The history workload has too few writes in progress for a retry to join its pending original.
func (o *observer) runDuplicateBursts(ctx context.Context, seed uint64) {
	key := fmt.Append(nil, "duplicates-", seed)
	for total := int64(0); ; total += burstSize {
		responses := make([][clientCount]*onelogv1.Response, burstSize)
		var senders sync.WaitGroup
		for index := range responses {
			message := &onelogv1.Request{
				Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, total+int64(index))},
				Operations:  []*onelogv1.Operation{{Type: request.Increment, Key: key, Delta: 1}},
			}
			for clientIndex, sender := range o.clients {
				senders.Go(func() { responses[index][clientIndex] = sendUntilDefinite(ctx, sender, message) })
			}
		}
		if senders.Wait(); ctx.Err() != nil {
			return
		}
		o.results.recordResult(checkDuplicates, checkBurst(responses, total))
		if clock.Sleep(ctx, burstInterval) != nil {
			return
		}
	}
}

func sendUntilDefinite(ctx context.Context, sender *client.Client, message *onelogv1.Request) *onelogv1.Response {
	for timeout := rand.N(maxAbandonDelay); ; timeout = probeWriteTimeout {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		response := sender.Do(attemptContext, message.CloneVT())
		cancel()
		if !request.IsTransient(response) || clock.Sleep(ctx, time.Millisecond) != nil {
			return response
		}
	}
}

// checkBurst requires that the copies of an increment have one result, and that the burst has counted on from total without a gap.
func checkBurst(responses [][clientCount]*onelogv1.Response, total int64) error {
	var counters []int64
	for _, copies := range responses {
		for _, response := range copies {
			if response.Outcome != request.Applied || !response.Results[0].EqualVT(copies[0].Results[0]) {
				return fmt.Errorf("the copies of one increment returned %v", copies)
			}
		}
		counters = append(counters, copies[0].Results[0].Counter)
	}
	slices.Sort(counters)
	for index, counter := range counters {
		if counter != total+int64(index)+1 {
			return fmt.Errorf("%d increments of the value %d returned %v", len(counters), total, counters)
		}
	}
	return nil
}
