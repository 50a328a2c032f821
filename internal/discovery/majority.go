package discovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
)

const (
	// lookupTimeout and maxLookupCount bound the duration and the concurrency of the lookups of one CheckMajority.
	lookupTimeout  = time.Second
	maxLookupCount = 16
)

// LookupFunc returns the IP addresses of a host, as net.Resolver.LookupHost does.
type LookupFunc = func(ctx context.Context, host string) ([]string, error)

// Census is what a caller's endpoints and one cluster say about each other.
type Census struct {
	ClusterName string
	ClusterID   uint64
	// AnswerCount endpoints have answered for the cluster, and SilentEndpoints for none.
	AnswerCount     int
	SilentEndpoints []string
	// EmptyNodes has the silent endpoints at which a node without a store runs.
	EmptyNodes map[string]*EmptyNodeError
	// These are client addresses, as in onelogv1.Routing.
	NodeAddresses, LostAddresses, ReusedAddresses []string
	// lastRefusal is a configuration error of a silent endpoint, or nil.
	lastRefusal error
}

// EmptyNodeError is the answer of a node without a store.
type EmptyNodeError struct {
	ClusterName string
}

func (*EmptyNodeError) Error() string { return "the node has not joined a cluster" }

// AddSilentEndpoint records an endpoint that has answered for no cluster. err may be nil. It omits only an endpoint
// that cannot stand for the caller's cluster at another time, whereas a certificate or a permission can change.
func (c *Census) AddSilentEndpoint(endpoint string, err error) {
	if _, isExcluded := errors.AsType[excludedClusterError](err); isExcluded || rpc.IsMalformedAddressError(err) {
		return
	}
	c.SilentEndpoints = append(c.SilentEndpoints, endpoint)
	if empty, isEmpty := errors.AsType[*EmptyNodeError](err); isEmpty {
		if c.EmptyNodes == nil {
			c.EmptyNodes = make(map[string]*EmptyNodeError)
		}
		c.EmptyNodes[endpoint] = empty
	} else if retry.IsPermanent(err) {
		c.lastRefusal = err
	}
}

// mayJoin reports whether an empty node runs at endpoint, and nothing shows that it is meant for another cluster.
func (c Census) mayJoin(endpoint string) bool {
	empty := c.EmptyNodes[endpoint]
	return empty != nil && empty.ClusterName == c.ClusterName
}

// CheckMajority returns an error unless the cluster has most of the endpoints. Two majorities intersect, so no outage lets the
// same endpoints stand for another cluster. lookupHost, unless nil, matches an endpoint with another name of the same address.
func (c Census) CheckMajority(ctx context.Context, lookupHost LookupFunc) error {
	err := c.countEndpoints(nil)
	if err != nil && lookupHost != nil {
		err = c.countEndpoints(resolveAddresses(ctx, lookupHost, slices.Concat(c.SilentEndpoints, c.NodeAddresses, c.LostAddresses)))
	}
	return err
}

// countEndpoints counts a silent endpoint for the cluster if that is a node's address. A lost node's counts for neither side, because it may have been given away.
func (c Census) countEndpoints(resolved map[string][]string) error {
	knownCount := c.AnswerCount
	var unknown []string
	for _, endpoint := range c.SilentEndpoints {
		isEndpoint := func(address string) bool {
			return address == endpoint || slices.ContainsFunc(resolved[address], func(numeric string) bool { return slices.Contains(resolved[endpoint], numeric) })
		}
		switch isReused := slices.ContainsFunc(c.ReusedAddresses, isEndpoint); {
		case !isReused && slices.ContainsFunc(c.NodeAddresses, isEndpoint):
			knownCount++
		case isReused || !slices.ContainsFunc(c.LostAddresses, isEndpoint):
			unknown = append(unknown, endpoint)
		}
	}
	if knownCount > len(unknown) {
		return nil
	}
	// Empty nodes may be another cluster's without their volumes. They therefore yield only a tie, and never to a single stray endpoint.
	if knownCount == len(unknown) && knownCount > 1 && !slices.ContainsFunc(unknown, func(endpoint string) bool { return !c.mayJoin(endpoint) }) {
		return nil
	}
	return errors.Join(fmt.Errorf("cluster %q (ID %d) has only %d of %d endpoints: %v do not answer or are empty, and may belong to another cluster; correct the endpoints, or set the cluster ID",
		c.ClusterName, c.ClusterID, knownCount, knownCount+len(unknown), unknown), c.lastRefusal)
}

// resolveAddresses maps each address to its numeric forms, of which it has none after a failure.
func resolveAddresses(ctx context.Context, lookupHost LookupFunc, addresses []string) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxLookupCount)
	resolved := make(map[string][]string)
	for _, address := range addresses {
		group.Go(func() error {
			host, port, err := net.SplitHostPort(address)
			if err != nil {
				return err
			}
			numericHosts, err := lookupHost(ctx, host)
			mutex.Lock()
			defer mutex.Unlock()
			for _, numericHost := range numericHosts {
				resolved[address] = append(resolved[address], net.JoinHostPort(numericHost, port))
			}
			return err
		})
	}
	_ = group.Wait()
	return resolved
}
