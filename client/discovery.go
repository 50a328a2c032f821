package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// Routing and cluster time are refreshed when they seem stale, and at least every
	// maxRefreshInterval. The pause after a refresh doubles while they keep seeming stale but have not changed.
	minRefreshPause    = 500 * time.Millisecond
	maxRefreshPause    = 8 * time.Second
	maxRefreshInterval = time.Minute
)

func (c *Client) requestRefresh() {
	wakeup.Signal(c.staleRouting)
}

func (c *Client) refreshRouting(ctx context.Context) {
	hasFailed := false
	for pause := minRefreshPause; ; pause = min(2*pause, maxRefreshPause) {
		waitStart, version := time.Now(), c.router.GetRoutingVersion()
		select {
		case <-c.staleRouting:
		case <-time.After(maxRefreshInterval - rand.N(maxRefreshInterval/4)):
		case <-ctx.Done():
			return
		}
		isRepeat := time.Since(waitStart) < pause
		// After a failure the current routing stays, and requests report errors.
		routing, err := c.fetchRouting(ctx, isRepeat && pause > minRefreshPause, hasFailed)
		if hasFailed = err != nil; !hasFailed {
			c.router.SetRouting(routing)
		}
		if !isRepeat || err != nil || routing.Tentative || c.router.GetRoutingVersion() != version {
			pause = minRefreshPause
		}
		if clock.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// fetchRouting uses an open connection, unless isSuspect: its node may be cut off from the cluster.
// After a failure at all addresses, each repeat asks only one endpoint and one node, so that an outage costs the same in any cluster.
func (c *Client) fetchRouting(ctx context.Context, isSuspect, hasFailed bool) (*onelogv1.Routing, error) {
	if !isSuspect {
		if routing := c.router.FetchRouting(ctx); routing != nil {
			return routing, nil
		}
	}
	nodes, endpoints := c.router.GetAddresses(), c.endpoints
	if hasFailed {
		nodes, endpoints = sampleAddress(nodes), sampleAddress(endpoints)
	}
	addresses := slices.Concat(nodes, endpoints)
	slices.Sort(addresses)
	return c.finder.FetchRouting(ctx, slices.Compact(addresses), c.router.GetRoutingVersion())
}

// sampleAddress returns one random element, or none if addresses is empty.
func sampleAddress(addresses []string) []string {
	index := rand.N(max(len(addresses), 1))
	return addresses[index:min(index+1, len(addresses))]
}
