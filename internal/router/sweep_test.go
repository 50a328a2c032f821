package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The leader keeps answering another shard, so sweeps leave out the shard of the slow write.
func TestSubmit_EndsAWriteInAQuietShardWithItsContext(t *testing.T) {
	for name, test := range map[string]struct{ timeout, cancelDelay, maxDuration time.Duration }{
		"deadline":           {1500 * time.Millisecond, time.Hour, 1521 * time.Millisecond},
		"early cancellation": {time.Minute, 50 * time.Millisecond, 121 * time.Millisecond},
		"late cancellation":  {time.Minute, 1500 * time.Millisecond, 1841 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				var held []servertest.Attempt
				f.handleWrites(func(a servertest.Attempt) {
					if a.Shard == 1 {
						held = append(held, a)
					} else {
						a.Apply()
					}
				})
				ctx, cancel := context.WithCancel(f.newContext(test.timeout))
				defer time.AfterFunc(test.cancelDelay, cancel).Stop()
				startTime, durations := time.Now(), make(chan time.Duration, 1)
				var response *onelogv1.Response
				f.client.Submit(ctx, newIncrement(1), func(result *onelogv1.Response) {
					response = result
					durations <- time.Since(startTime)
				})
				for len(durations) == 0 {
					requireAppliedBy(t, 1, f.sendWrite(2, time.Second))
					time.Sleep(10 * time.Millisecond)
				}
				require.LessOrEqual(t, <-durations, test.maxDuration)
				requireFailure(t, request.Unknown, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, response)
				require.Len(t, held, 1)
				held[0].Apply()
			})
		})
	}
}
