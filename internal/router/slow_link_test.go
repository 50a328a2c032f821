package router_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A slowConnection needs byteDuration per byte, or 4 s for the largest value, and moves segmentSize bytes at a time.
const byteDuration, segmentSize = 4 * time.Microsecond, 4 << 10

type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), segmentSize)])
	time.Sleep(time.Duration(size) * byteDuration)
	return size, err
}

func (c slowConnection) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, segmentSize) {
		time.Sleep(time.Duration(len(segment)) * byteDuration)
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestDo_TransfersLargeMessagesOnceOverASlowLink(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		store, err := client.New(t.Context(), client.Config{
			Endpoints: []string{servertest.GetAddress(1)},
			DialContext: func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := f.Network.Dial(ctx, address)
				return slowConnection{connection}, err
			},
		})
		require.NoError(t, err)
		defer time.Sleep(time.Second)
		defer store.Close()
		value := make([]byte, request.MaxValueSize)
		f.SetHandler(func(a servertest.Attempt) {
			if string(a.Request.Operations[0].Key) == "large" {
				a.Reply(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1, Value: value}}})
			} else {
				servertest.NewLeaderHandler(1)(a)
			}
		})
		_, err = store.Put(f.newContext(5*time.Second), "key", value)
		require.NoError(t, err)
		for _, consistency := range []client.Consistency{client.Linearizable, client.Follower} {
			_, err = store.Get(f.newContext(5*time.Second), "large", client.WithConsistency(consistency))
			require.NoError(t, err)
		}
		require.Zero(t, store.GetStats().RetryCount)
	})
}
