package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/network"
)

// silenceTimer expires if its connection receives no byte for a timeout. A large message may take longer on a slow link.
type silenceTimer struct {
	mutex sync.Mutex
	// timer is nil while the silenceTimer is stopped.
	timer   *time.Timer
	timeout time.Duration
}

func (t *silenceTimer) start(timeout time.Duration, expire func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer, t.timeout = time.AfterFunc(timeout, expire), timeout
}

func (t *silenceTimer) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

func (t *silenceTimer) observeInput() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer != nil {
		t.timer.Reset(t.timeout)
	}
}

// observedNetwork reports the input of the connections that it dials to silence.
type observedNetwork struct {
	network.Network
	silence *silenceTimer
}

func (n observedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return observedConnection{connection, n.silence}, nil
}

type observedConnection struct {
	net.Conn
	silence *silenceTimer
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.silence.observeInput()
	}
	return size, err
}
