package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"time"
)

const (
	// minStallTimeout ends a request that hangs while an archive's data at risk is still within its bound.
	minStallTimeout, maxStallTimeout = 2 * time.Second, 30 * time.Second
	// waitHalfLife is the time in which the effect of one long wait on the timeout halves.
	waitHalfLife = time.Minute
)

// stallTransport ends a request in which no byte moves. Its timeout is twice the longest recent wait, which an expiry
// therefore doubles. A slow link needs that, because the buffers of a socket hide the progress of an upload's last bytes.
type stallTransport struct {
	base *http.Transport

	mutex       sync.Mutex
	longestWait time.Duration
	waitEndTime time.Time
}

// recordWait returns the timeout of the next wait.
func (t *stallTransport) recordWait(wait time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	decayed := time.Duration(float64(t.longestWait) * math.Exp2(-float64(time.Since(t.waitEndTime))/float64(waitHalfLife)))
	t.longestWait, t.waitEndTime = min(max(decayed, wait), maxStallTimeout/2), time.Now()
	return max(2*t.longestWait, minStallTimeout)
}

// stallTimer runs while one request waits for the network. It is safe for concurrent use.
type stallTimer struct {
	transport *stallTransport
	cancel    context.CancelCauseFunc
	// isSlow gives the request maxStallTimeout, and keeps its waits from raising the timeout of others.
	isSlow bool

	mutex     sync.Mutex
	timer     *time.Timer
	startTime time.Time
}

// setWaiting ends the running wait, and may begin the next.
func (s *stallTimer) setWaiting(isWaiting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var wait time.Duration
	if s.timer != nil && s.timer.Stop() {
		wait = time.Since(s.startTime)
	}
	timeout := maxStallTimeout
	if !s.isSlow {
		timeout = s.transport.recordWait(wait)
	}
	if isWaiting {
		s.startTime, s.timer = time.Now(), time.AfterFunc(timeout, func() {
			s.transport.recordWait(timeout)
			// The other connections may be as dead as this one.
			s.transport.base.CloseIdleConnections()
			s.cancel(fmt.Errorf("the storage has sent and accepted no byte for %s", timeout.Round(time.Second)))
		})
	}
}

type requestBody struct {
	io.ReadCloser
	timer *stallTimer
}

func (b requestBody) Read(data []byte) (int, error) {
	b.timer.setWaiting(true)
	return b.ReadCloser.Read(data)
}

// responseBody does not count the time that its consumer takes.
type responseBody struct {
	io.ReadCloser
	timer *stallTimer
}

func (b responseBody) Read(data []byte) (int, error) {
	b.timer.setWaiting(true)
	defer b.timer.setWaiting(false)
	return b.ReadCloser.Read(data)
}

func (b responseBody) Close() error {
	defer b.timer.cancel(nil)
	return b.ReadCloser.Close()
}

type responseObserverKey struct{}

// withResponseObserver passes observe the responses under the returned context, whose headers the client may not return.
func withResponseObserver(ctx context.Context, observe func(*http.Response)) context.Context {
	return context.WithValue(ctx, responseObserverKey{}, observe)
}

func (t *stallTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	// The server joins the parts of an upload before it answers.
	timer := &stallTimer{transport: t, cancel: cancel, isSlow: request.Method == http.MethodPost && request.URL.Query().Has("uploadId")}
	if request = request.WithContext(ctx); request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, timer}
	}
	timer.setWaiting(true)
	defer timer.setWaiting(false)
	response, err := t.base.RoundTrip(request)
	if err != nil {
		defer cancel(nil)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if observe, found := ctx.Value(responseObserverKey{}).(func(*http.Response)); found {
		observe(response)
	}
	response.Body = responseBody{response.Body, timer}
	return response, nil
}
