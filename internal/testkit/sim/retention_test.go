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
		return s.nodes[index%len(s.nodes)].sendOnNewStream(ctx, message)
	}
}

// sendOnNewStream returns the error of the response.
func (n *simNode) sendOnNewStream(ctx context.Context, message *onelogv1.Request) error {
	stream, err := onelogv1.NewKVClient(n.connection).Stream(ctx)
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

func (s *simulation) newClientIncrementer(retention time.Duration) incrementer {
	return func(ctx context.Context, key []byte, index int) error {
		message := newIncrement(key)
		message.Idempotency = newIdempotency(index, retention)
		return client.GetError(s.clients[0].Do(ctx, message))
	}
}

// incrementThroughEveryInterface makes one call per interface and node, each on a counter of its own.
// It requires that none applies twice, and returns the number of unknown outcomes.
func (s *simulation) incrementThroughEveryInterface(retention time.Duration) (unknownCount int) {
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
	// Only the longer stall outlasts the retry deadline.
	for _, test := range []struct{ stallDuration, retention time.Duration }{
		{8 * time.Second, 5 * time.Second}, {8 * time.Second, time.Millisecond}, {40 * time.Second, 5 * time.Second},
	} {
		stallDuration, retention := test.stallDuration, test.retention
		t.Run(fmt.Sprint(stallDuration, "_", retention), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
				for _, follower := range followers[:3] {
					follower.stallDisk(stallDuration, isLogFile)
				}
				require.Equal(s.t, stallDuration > 30*time.Second, s.incrementThroughEveryInterface(retention) > 0)
			})
		})
	}
}

// The leader refuses the repeats until the retention has ended.
func TestRepeat_ThatStartsWithinTheRetentionAppliesNoWriteAgain(t *testing.T) {
	for stallDuration, expectsUnknown := range map[time.Duration]bool{8 * time.Second: false, 40 * time.Second: true} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
				require.Zero(s.t, s.incrementThroughEveryInterface(5*time.Second))
				for _, follower := range followers[:3] {
					follower.stallDisk(stallDuration, isLogFile)
				}
				time.Sleep(3 * time.Second)
				require.Equal(s.t, expectsUnknown, s.incrementThroughEveryInterface(5*time.Second) > 0)
			})
		})
	}
}

func TestRepeat_AfterTheGracePeriodExecutesAgain(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		for index, increment := range []incrementer{s.newClientIncrementer(time.Second), s.newHTTPIncrementer(time.Second)} {
			key := s.getKey(testedShard, fmt.Sprint("counter-", index, "-"))
			for _, delay := range []time.Duration{0, 500 * time.Millisecond, time.Second, 51 * time.Second} {
				time.Sleep(delay)
				require.NoError(s.t, increment(s.ctx, key, index))
			}
			require.Equal(s.t, "2", s.readValue(key))
		}
	})
}

// rewindShardTime ends the workload, whose model has no steps. Its short TTLs end first, and the steps spare its long ones.
func (s *simulation) rewindShardTime() {
	s.stopWorkload()
	time.Sleep(4 * time.Second)
	for _, offset := range []time.Duration{2 * time.Hour, 0} {
		s.acceptClocks(offset)
		s.applyPayment()
	}
}

func TestIdempotentWrite_IsAppliedAfterShardTimeWasSetBack(t *testing.T) {
	for name, newIncrementer := range map[string]func(*simulation, time.Duration) incrementer{
		"stream": (*simulation).newStreamIncrementer, "unary": (*simulation).newUnaryIncrementer, "http": (*simulation).newHTTPIncrementer,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.rewindShardTime()
				increment, key := newIncrementer(s, time.Hour), s.getKey(testedShard, "first")
				for index, machine := range s.nodes {
					require.NoError(s.t, increment(s.ctx, key, 100+index), machine.host)
				}
				// Each client and node has learned the shard's epoch from one refusal, so it survives a stall.
				for _, machine := range s.nodes {
					machine.stallDisk(4*time.Second, isLogFile)
				}
				require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour))
			})
		})
	}
}
