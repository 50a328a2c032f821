package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newStreamIncrementer sends a request without a retry deadline on a stream that allows forwarding.
func (s *simulation) newStreamIncrementer(retention time.Duration) incrementer {
	return func(ctx context.Context, key []byte, index int) error {
		message := newIncrement(key)
		message.Idempotency, message.TimeoutMs = newIdempotency(index, retention), request.ConvertTimeout(callerTimeout)
		stream, err := onelogv1.NewKVClient(s.nodes[index%len(s.nodes)].connection).Stream(ctx)
		if err == nil {
			err = stream.Send(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{message}})
		}
		for err == nil {
			var batch *onelogv1.ResponseBatch
			if batch, err = stream.Recv(); len(batch.GetResponses()) > 0 {
				return client.GetError(batch.Responses[0])
			}
		}
		return err
	}
}

func (s *simulation) newClientIncrementer(retention time.Duration) incrementer {
	return func(ctx context.Context, key []byte, index int) error {
		message := newIncrement(key)
		message.Idempotency = newIdempotency(index, retention)
		return client.GetError(s.clients[0].Do(ctx, message))
	}
}

// incrementThroughEveryInterface makes one call per interface and node, each on a counter of its own, while
// runFault runs. It requires that none applies twice, and returns the number of unknown outcomes.
func (s *simulation) incrementThroughEveryInterface(retention time.Duration, runFault func()) (unknownCount int) {
	interfaces := []incrementer{
		s.newClientIncrementer(retention), s.newStreamIncrementer(retention), s.newUnaryIncrementer(retention), s.newHTTPIncrementer(retention),
	}
	results := make([]error, len(interfaces)*len(s.nodes))
	getKey := func(index int) []byte { return s.getKey(testedShard, fmt.Sprint("counter-", index, "-")) }
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, callerTimeout)
			defer cancel()
			results[index] = interfaces[index/len(s.nodes)](ctx, getKey(index), index)
		})
	}
	runFault()
	group.Wait()
	for index, err := range results {
		allowed := []string{"1"}
		if errors.Is(err, client.ErrUnknown) {
			unknownCount, allowed = unknownCount+1, append(allowed, "")
		} else {
			require.NoError(s.t, err, "call %d", index)
		}
		require.Contains(s.t, allowed, s.readValue(getKey(index)), "call %d returned %v", index, err)
	}
	return unknownCount
}

func TestRetry_AfterTheRetentionAppliesNoWriteAgain(t *testing.T) {
	for _, retention := range []time.Duration{time.Millisecond, 5 * time.Second} {
		t.Run(retention.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
				for _, follower := range followers[:3] {
					follower.stallDisk(8*time.Second, isLogFile)
				}
				require.Positive(s.t, s.incrementThroughEveryInterface(retention, func() {}))
			})
		})
	}
}

// No attempt can have taken effect, so the call gets a new retry deadline.
func TestRetry_AfterTheRetentionAppliesAWriteThatNoLeaderHasReceived(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		for _, machine := range s.nodes {
			s.isolateNodes(machine)
		}
		time.Sleep(2 * time.Second)
		require.Zero(s.t, s.incrementThroughEveryInterface(5*time.Second, func() {
			time.Sleep(8 * time.Second)
			s.healNetwork()
		}))
	})
}

func TestIdempotentWrite_IsAppliedAfterShardTimeWasSetBack(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.applyPayment()
		s.acceptClocks(-time.Minute)
		s.applyPayment()
		require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour, func() {}))
	})
}
