// Package discovery finds the one cluster that a list of endpoints stands for.
package discovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// hedgeDelay is how long an endpoint may be silent before the next is tried too.
	hedgeDelay = 200 * time.Millisecond
	// fetchTimeout bounds one attempt, so that the next one replaces a silent connection.
	fetchTimeout = 10 * time.Second
	// unlistedTimeout is how long FindCluster waits for an endpoint that the routing does not list.
	unlistedTimeout = 3 * time.Second
)

// ErrDifferentClusters reports endpoints of more than one cluster.
var ErrDifferentClusters = errors.New("the endpoints belong to different clusters")

// ErrEmptyNode is the answer of a node without a store.
var ErrEmptyNode = errors.New("the node has not joined a cluster")

// Finder fetches the routing of a cluster.
type Finder struct {
	Dial func(address string) (*grpc.ClientConn, error)
	// ClusterName and ClusterID, where set, exclude the nodes of other clusters.
	ClusterName string
	ClusterID   uint64
}

// WaitForCluster repeats FindCluster until ctx ends or the error is permanent.
func (f Finder) WaitForCluster(ctx context.Context, endpoints []string) (routing *onelogv1.Routing, err error) {
	err = retry.Run(ctx, func() (err error) {
		routing, err = f.FindCluster(ctx, endpoints)
		return err
	})
	return routing, err
}

// FindCluster makes one attempt. It applies RequireClusterID, and without an ID also fails if several clusters answer.
// It returns the highest version, because a node that is cut off can be ready with a lower one.
func (f Finder) FindCluster(ctx context.Context, endpoints []string) (*onelogv1.Routing, error) {
	if len(endpoints) == 1 {
		return f.FetchRouting(ctx, endpoints, 0)
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var routing *onelogv1.Routing
	for {
		startTime := time.Now()
		// An answer is nil after a failure: an endpoint that is down must not make the cluster unavailable.
		answers := make([]chan *onelogv1.Routing, len(endpoints))
		for index, endpoint := range endpoints {
			answers[index] = make(chan *onelogv1.Routing, 1)
			group.Go(func() {
				answer, _ := f.fetchNodeRouting(ctx, endpoint, math.MaxUint64)
				answers[index] <- answer
			})
		}
		if routing == nil {
			var err error
			if routing, err = f.FetchRouting(ctx, endpoints, 0); err != nil {
				return nil, err
			}
			if err := RequireClusterID(endpoints, f.ClusterID, routing.ClusterName); err != nil {
				return nil, err
			}
		}
		isComplete := true
		for index, endpoint := range endpoints {
			answer := waitForAnswer(answers[index], f.getAnswerDeadline(ctx, startTime, routing, endpoint))
			if answer != nil && answer.ClusterId != routing.ClusterId {
				return nil, retry.MarkPermanent(fmt.Errorf("%w: %s to %s, and another to %s", ErrDifferentClusters, endpoint, formatCluster(answer), formatCluster(routing)))
			}
			if answer.GetVersion() > routing.Version {
				newer, err := f.FetchRouting(ctx, []string{endpoint}, 0)
				if err != nil {
					return nil, err
				} else if newer.ClusterId == routing.ClusterId {
					routing = newer
				}
			}
			isComplete = isComplete && answer != nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		// After a longer round this process may have been paused, and a missing answer says nothing about its endpoint.
		if isComplete || time.Since(startTime) <= unlistedTimeout+hedgeDelay {
			return routing, nil
		}
	}
}

// getAnswerDeadline is early for the address of one of routing's nodes, because its
// silence usually is that node's failure. It leaves the caller half of its time.
func (f Finder) getAnswerDeadline(ctx context.Context, startTime time.Time, routing *onelogv1.Routing, endpoint string) time.Time {
	timeout := unlistedTimeout
	if f.ClusterID != 0 || listsAddress(routing, endpoint) {
		timeout = hedgeDelay
	}
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, deadline.Sub(startTime)/2)
	}
	return startTime.Add(timeout)
}

func listsAddress(routing *onelogv1.Routing, address string) bool {
	return slices.ContainsFunc(routing.Nodes, func(node *onelogv1.Routing_Node) bool { return node.ClientAddress == address })
}

// waitForAnswer returns an answer that has arrived, even after the deadline, or else nil.
func waitForAnswer(answer <-chan *onelogv1.Routing, deadline time.Time) *onelogv1.Routing {
	if len(answer) > 0 {
		return <-answer
	}
	select {
	case routing := <-answer:
		return routing
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// formatCluster omits the name for a node of release 1.0.0, which reports none.
func formatCluster(routing *onelogv1.Routing) string {
	if routing.ClusterName == "" {
		return fmt.Sprintf("a cluster with ID %d that reports no name", routing.ClusterId)
	}
	return fmt.Sprintf("cluster %q (ID %d)", routing.ClusterName, routing.ClusterId)
}

// FetchRouting tries addresses in random order. It returns the first answer of a
// ready node, or else that of another. It has nodes and shards only if its version
// is above knownVersion.
func (f Finder) FetchRouting(ctx context.Context, addresses []string, knownVersion uint64) (*onelogv1.Routing, error) {
	if len(addresses) == 0 {
		return nil, retry.MarkPermanent(errors.New("no endpoints are configured"))
	}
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
				routing, err := f.fetchNodeRouting(ctx, address, knownVersion)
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

func (f Finder) fetchNodeRouting(ctx context.Context, address string, knownVersion uint64) (*onelogv1.Routing, error) {
	routing, _, err := rpc.FetchAddresses(address, func(target string, option grpc.CallOption) (*onelogv1.Routing, error) {
		connection, err := f.Dial(target)
		if err != nil {
			return nil, retry.MarkPermanent(err)
		}
		defer connection.Close()
		return onelogv1.NewKVClient(connection).GetRouting(ctx, &onelogv1.GetRoutingRequest{KnownVersion: knownVersion}, option)
	})
	for _, detail := range status.Convert(err).Details() {
		if _, isEmpty := detail.(*onelogv1.Routing); isEmpty {
			return nil, fmt.Errorf(`%s: %w; see "onelog init" and "onelog node add"`, address, ErrEmptyNode)
		}
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", address, rpc.ConvertError(err))
	case f.ClusterID != 0 && routing.ClusterId != f.ClusterID:
		return nil, retry.MarkPermanent(fmt.Errorf("%s belongs to %s, expected ID %d", address, formatCluster(routing), f.ClusterID))
	case f.ClusterName != "" && routing.ClusterName != f.ClusterName:
		return nil, retry.MarkPermanent(fmt.Errorf("%s belongs to %s, expected name %q", address, formatCluster(routing), f.ClusterName))
	case knownVersion == 0 && len(routing.Shards) == 0:
		return nil, fmt.Errorf("%s: routing has no shards", address)
	// Without these, the router could not connect, or a late retry could apply again.
	case len(routing.Shards) > 0 && (!routing.ServesFramedProtocol || !routing.ChecksRetryDeadlines || !routing.TracksImports):
		return nil, retry.MarkPermanent(fmt.Errorf("%s belongs to a cluster below format version 3; upgrade its nodes before its clients", address))
	}
	return routing, nil
}
