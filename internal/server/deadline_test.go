package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// stallDuration exceeds every default timeout of the server, and callerTimeout exceeds it.
const stallDuration, callerTimeout = 90 * time.Second, 2 * time.Minute

// stallWrites lets node 1 lead, and answer no write for stallDuration.
func stallWrites(c *servertest.Cluster) {
	endTime := time.Now().Add(stallDuration)
	c.SetHandler(func(a servertest.Attempt) {
		if a.NodeID == 1 && a.IsWrite() {
			time.AfterFunc(time.Until(endTime), a.Apply)
		} else {
			servertest.NewLeaderHandler(1)(a)
		}
	})
}

func TestStream_ForwardsUntilTheRequestsTimeout(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		stallWrites(c)
		batch := newBatch(request.Put, 1)
		batch.Requests[0].TimeoutMs = request.ConvertTimeout(callerTimeout)
		responses, err := exchangeBatch(t, open(t.Context(), 2), batch, 0)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, request.Applied, responses[0].Outcome, responses[0].Error)
	})
}

// The stalled writes hold all memory for requests, so most writes wait for it during the whole stall.
func TestLargeWrites_WaitForMemoryUntilTheirDeadline(t *testing.T) {
	value := make([]byte, request.MaxValueSize)
	for name, sendPut := range map[string]func(context.Context, *servertest.Cluster) error{
		"unary": func(ctx context.Context, c *servertest.Cluster) error {
			_, err := c.NewStub(1).Put(ctx, &onelogv1.PutRequest{Key: testKey, Value: value})
			return err
		},
		"HTTP": func(ctx context.Context, c *servertest.Cluster) error {
			put, _ := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprint("http://node1/v1/kv/key?timeout=", callerTimeout), bytes.NewReader(value))
			response, err := c.NewHTTPClient().Do(put)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("status is %s, expected 200", response.Status)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				stallWrites(c)
				ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
				defer cancel()
				var group errgroup.Group
				for range 30 {
					group.Go(func() error { return sendPut(ctx, c) })
				}
				require.NoError(t, group.Wait())
				requireNoCharges(t, c)
			})
		})
	}
}

// Nodes 1 and 2 each lead one shard, and their memory is full of requests for the other's.
func TestForwarding_DoesNotDeadlockBetweenNodesWhoseMemoryIsFull(t *testing.T) {
	value := make([]byte, request.MaxValueSize)
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(func(a servertest.Attempt) { servertest.NewLeaderHandler(a.Shard)(a) })
		c.Fabric.SetLatency(time.Millisecond, time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
		defer cancel()
		var group errgroup.Group
		for index := range uint32(80) {
			stub, key := c.NewStub(1+index%2), servertest.FindKey(2-index%2)
			group.Go(func() error {
				_, err := stub.Put(ctx, &onelogv1.PutRequest{Key: key, Value: value})
				return err
			})
		}
		require.NoError(t, group.Wait())
		requireNoCharges(t, c)
	})
}
