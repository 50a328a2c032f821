package devtest

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/retry"
)

// IdempotencyKeyHeader carries the identity of an HTTP write.
const IdempotencyKeyHeader = "Idempotency-Key"

// HTTPClient sends requests to one node's HTTP port. Its methods take header names
// and values alternately.
type HTTPClient struct {
	Client  *http.Client
	BaseURL string
}

// HTTPReply is a response that was read completely.
type HTTPReply struct {
	Status int
	Header http.Header
	Body   string
}

// IsTransient reports whether the API tells a client to repeat the request.
func (r HTTPReply) IsTransient() bool {
	return r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable || r.Status == http.StatusGatewayTimeout
}

// NewHTTPClient returns a client of address. config is nil for plaintext. With TLS,
// each request has its own handshake, and so sees the node's current certificates.
func NewHTTPClient(address string, config *tls.Config) HTTPClient {
	if config == nil {
		return HTTPClient{&http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, "http://" + address}
	}
	return HTTPClient{&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}, "https://" + address}
}

// SendOnce makes one attempt. It is for polls, and for tests of transient replies.
func (c HTTPClient) SendOnce(ctx context.Context, method, path string, body io.Reader, headers ...string) (HTTPReply, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.BaseURL+path, body)
	if err != nil {
		return HTTPReply{}, err
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.Client.Do(request)
	if err != nil {
		return HTTPReply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return HTTPReply{response.StatusCode, response.Header, string(content)}, err
}

// Send repeats a request through lost connections and transient replies, until ctx ends.
//
// An unconditional PUT or DELETE without an idempotency key gets one, so that it is
// applied once. The API refuses every other write without a key.
func (c HTTPClient) Send(ctx context.Context, method, path, body string, headers ...string) (reply HTTPReply, err error) {
	if (method == http.MethodPut || method == http.MethodDelete) && !hasAnyHeader(headers, IdempotencyKeyHeader, "If-Match", "If-None-Match") {
		headers = slices.Concat(headers, []string{IdempotencyKeyHeader, rand.Text()})
	}
	err = retry.Run(ctx, func() (err error) {
		if reply, err = c.SendOnce(ctx, method, path, strings.NewReader(body), headers...); err == nil && reply.IsTransient() {
			err = fmt.Errorf("status %d: %.300s", reply.Status, reply.Body)
		}
		return err
	})
	return reply, err
}

// RequireStatus calls Send until the test's deadline, and checks the status of the final reply.
func (c HTTPClient) RequireStatus(t testing.TB, expected int, method, path, body string, headers ...string) HTTPReply {
	t.Helper()
	reply, err := c.Send(NewContext(t), method, path, body, headers...)
	require.NoError(t, err, "%s %.100s", method, path)
	require.Equal(t, expected, reply.Status, "%s %.100s: %.300s", method, path, reply.Body)
	return reply
}

func hasAnyHeader(headers []string, names ...string) bool {
	for header := range slices.Chunk(headers, 2) {
		if slices.Contains(names, http.CanonicalHeaderKey(header[0])) {
			return true
		}
	}
	return false
}
