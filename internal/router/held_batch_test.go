package router_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const heldKey = "held-idempotency-key"

// holdingConnection is a proxy that delays the first frame with heldKey of any connection, and then forwards nothing else of that one.
type holdingConnection struct {
	net.Conn
	delay     time.Duration
	hasHeld   *atomic.Bool
	isHolding atomic.Bool
}

func (c *holdingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(heldKey)) && !c.hasHeld.Swap(true) {
		c.isHolding.Store(true)
		frame := bytes.Clone(data)
		time.AfterFunc(c.delay, func() {
			_, _ = c.Conn.Write(frame)
			time.Sleep(time.Second)
			_ = c.Conn.Close()
		})
	}
	if c.isHolding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *holdingConnection) Close() error {
	if c.isHolding.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestDo_LetsTheNodeMeasureTheDelayOfTheFirstBatch(t *testing.T) {
	// The mock node executes every attempt that the server admits. The grace period is 30 s.
	for delay, lateWriteCount := range map[time.Duration]int{20 * time.Second: 1, 40 * time.Second: 0} {
		runTest(t, func(t *testing.T, f fixture) {
			var hasHeld atomic.Bool
			store, err := client.New(t.Context(), client.Config{
				Endpoints: []string{servertest.GetAddress(1)},
				DialContext: func(ctx context.Context, address string) (net.Conn, error) {
					connection, err := f.Network.Dial(ctx, address)
					return &holdingConnection{Conn: connection, delay: delay, hasHeld: &hasHeld}, err
				},
			})
			require.NoError(t, err)
			defer store.Close()
			message := newIncrement(1)
			message.Idempotency = &onelogv1.Idempotency{Key: []byte(heldKey), RetentionMs: 10_000}
			require.Equal(t, request.Applied, store.Do(t.Context(), message).Outcome)
			f.TakeWrites()
			time.Sleep(2 * delay)
			require.Len(t, f.TakeWrites(), lateWriteCount, "delay %s", delay)
		})
	}
}
