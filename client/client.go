// Package client is the Go client of OneLog.
//
// A Client sends each request to its shard's leader, batches concurrent requests
// per node, and gives every write an identity, so that it can retry through
// timeouts, leader changes and restarts without applying a write twice.
//
// A write ends in one of four ways: a nil error (applied), [ErrConditionFailed],
// [ErrNotApplied] or [ErrUnknown]. To learn the result after ErrUnknown or after
// a crash of the caller, send the write with [WithIdempotencyKey] and repeat it.
package client

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Client is a connection to one cluster. It is safe for concurrent use, and
// batches best when a process shares one.
type Client struct {
	router       *router.Router
	dialer       rpc.Dialer
	finder       discovery.Finder
	endpoints    []string
	staleRouting chan struct{}
	cancel       context.CancelFunc
	group        sync.WaitGroup
}

// Stats counts a client's retries, refusals for overload, searches for a leader, pings,
// messages and connections.
type Stats = router.Stats

// ErrClusterIDRequired means that several endpoints were given without Config.ClusterID.
var ErrClusterIDRequired = discovery.ErrClusterIDRequired

// New fetches the cluster's routing. It retries until ctx ends, or for 2 minutes if ctx has no
// deadline. It fails at once with [ErrClusterIDRequired], or if each endpoint is
// malformed, fails the TLS handshake or belongs to an unexpected cluster. The client never uses
// another cluster, even one that takes over a node's address. ctx bounds only this call.
func New(ctx context.Context, config Config) (*Client, error) {
	if config.MaxOutstandingBytes < 0 {
		return nil, fmt.Errorf("MaxOutstandingBytes %d is negative", config.MaxOutstandingBytes)
	}
	if config.ClusterID == 0 {
		var err error
		if config.ClusterID, err = discovery.ParseClusterID(os.Getenv(discovery.ClusterIDVariable)); err != nil {
			return nil, fmt.Errorf("%s: %w", discovery.ClusterIDVariable, err)
		}
	}
	ctx, cancel := clock.WithDefaultTimeout(ctx, router.MinSessionLifetime)
	defer cancel()
	dialer := config.getDialer()
	finder := discovery.Finder{Dial: dialer.Dial, ClusterName: config.ClusterName, ClusterID: config.ClusterID}
	routing, err := finder.WaitForCluster(ctx, config.Endpoints)
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	c := &Client{dialer: dialer, finder: discovery.Finder{Dial: dialer.Dial, ClusterID: routing.ClusterId}, endpoints: config.Endpoints, staleRouting: make(chan struct{}, 1)}
	c.router = router.New(router.Config{
		Dialer:              dialer,
		MaxOutstandingBytes: config.MaxOutstandingBytes,
		OnStaleRouting:      c.requestRefresh,
	}, routing)
	if routing.Tentative {
		c.requestRefresh()
	}
	var refreshContext context.Context
	refreshContext, c.cancel = context.WithCancel(context.Background())
	c.group.Go(func() { c.refreshRouting(refreshContext) })
	return c, nil
}

// Close ends all unanswered requests, as not applied or unknown, and closes the
// connections. It must not be called from a Submit callback.
func (c *Client) Close() error {
	c.cancel()
	c.group.Wait()
	c.router.Close()
	return nil
}

// Do sends a request and waits for its response, which is never nil. It retries
// until the result is definite or ctx ends.
//
// A write without an identity gets a session identity. It is retried for
// 2 minutes, or until ctx's deadline if that is later, up to 55 minutes. A request
// that nodes refuse for overload is retried at most 5 times, and only while such
// retries stay under 10% of the client's successful requests. Each attempt carries
// ctx's deadline, after which a node no longer starts it.
func (c *Client) Do(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
	response := c.router.Do(ctx, message)
	if request.IsRanged(message.GetScan()) {
		return request.RequireRange(response)
	}
	return response
}

// Submit is the asynchronous form of Do. It never blocks, and neither keeps nor
// modifies message, which the caller may reuse at once.
//
// done is called exactly once and must not block. The callbacks of several requests
// run concurrently and in any order, even for one key. done may call Submit. It runs
// before Submit returns if the request is invalid, ctx has ended or the client
// is at Config.MaxOutstandingBytes. The deadline of ctx is noticed within 20 ms, or
// about 400 ms behind many older requests of the same shard. A cancellation can also
// take that long once the request has waited as long.
func (c *Client) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	if request.IsRanged(message.GetScan()) {
		c.router.Submit(ctx, message, func(response *onelogv1.Response) { done(request.RequireRange(response)) })
		return
	}
	c.router.Submit(ctx, message, done)
}

// GetStats returns the client's counters.
func (c *Client) GetStats() Stats {
	return c.router.GetStats()
}
