package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// hedgeDelay is how long an endpoint may be silent before the next is tried too.
	hedgeDelay   = 200 * time.Millisecond
	fetchTimeout = 10 * time.Second
	// Routing and cluster time are refreshed when they seem stale, and at least every
	// maxRefreshInterval. A refresh opens connections, so the pause after it doubles
	// while they keep seeming stale but have not changed.
	minRefreshPause    = 500 * time.Millisecond
	maxRefreshPause    = 8 * time.Second
	maxRefreshInterval = time.Minute
)

func (c *Client) requestRefresh() {
	wakeup.Signal(c.staleRouting)
}

func (c *Client) refreshRouting(ctx context.Context) {
	for pause := minRefreshPause; ; pause = min(2*pause, maxRefreshPause) {
		waitStart, version := time.Now(), c.router.GetRoutingVersion()
		select {
		case <-c.staleRouting:
		case <-time.After(maxRefreshInterval - rand.N(maxRefreshInterval/4)):
		case <-ctx.Done():
			return
		}
		isRepeat := time.Since(waitStart) < pause
		addresses := append(c.router.GetAddresses(), c.endpoints...)
		slices.Sort(addresses)
		// After a failure the current routing stays, and requests report errors.
		routing, err := c.fetchRouting(ctx, slices.Compact(addresses))
		if err == nil {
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

// fetchRouting tries addresses in random order. It returns the first answer of a
// ready node, or else that of another.
func (c *Client) fetchRouting(ctx context.Context, addresses []string) (*onelogv1.Routing, error) {
	type result struct {
		routing *onelogv1.Routing
		err     error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()

	results, untried := make(chan result, len(addresses)), rand.Perm(len(addresses))
	var failures []error
	var tentative *onelogv1.Routing
	for answerCount := 0; answerCount < len(addresses); {
		isLast := len(untried) == 0
		if !isLast {
			address := addresses[untried[0]]
			untried = untried[1:]
			group.Go(func() {
				routing, err := c.fetchNodeRouting(ctx, address)
				results <- result{routing, err}
			})
		}
		select {
		case <-time.After(hedgeDelay):
			if isLast && tentative != nil {
				return tentative, nil
			}
		case result := <-results:
			answerCount++
			switch {
			case result.err != nil:
				failures = append(failures, result.err)
			case !result.routing.Tentative:
				return result.routing, nil
			case result.routing.Version >= tentative.GetVersion():
				tentative = result.routing
			}
		}
	}
	if tentative != nil {
		return tentative, nil
	}
	return nil, errors.Join(failures...)
}

func (c *Client) fetchNodeRouting(ctx context.Context, address string) (*onelogv1.Routing, error) {
	connection, err := c.dialer.Dial(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	defer connection.Close()
	query := new(onelogv1.GetRoutingRequest)
	if c.router != nil {
		query.KnownVersion = c.router.GetRoutingVersion()
	}
	routing, err := onelogv1.NewKVClient(connection).GetRouting(ctx, query)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %s", address, status.Convert(err).Message())
	case c.router == nil && len(routing.Shards) == 0:
		return nil, fmt.Errorf("%s: routing has no shards", address)
	case c.router != nil && routing.ClusterId != c.router.GetClusterID():
		return nil, fmt.Errorf("%s: cluster ID is %d, expected %d", address, routing.ClusterId, c.router.GetClusterID())
	}
	return routing, nil
}
