package discovery

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// lookupTimeout and maxLookupCount bound the duration and the concurrency of the lookups of one CheckMajority.
	lookupTimeout  = time.Second
	maxLookupCount = 16
)

// LookupFunc returns the IP addresses of a host, as net.Resolver.LookupHost does.
type LookupFunc = func(ctx context.Context, host string) ([]string, error)

// Census is what a caller's endpoints and one cluster say about each other. It omits endpoints with a configuration error.
type Census struct {
	ClusterName string
	ClusterID   uint64
	// AnswerCount endpoints have answered for the cluster, and SilentEndpoints for none.
	AnswerCount     int
	SilentEndpoints []string
	// These are client addresses, as in onelogv1.Routing.
	NodeAddresses, LostAddresses, ReusedAddresses []string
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
	return fmt.Errorf("cluster %q (ID %d) has only %d of %d endpoints: %v do not answer, and may belong to another cluster; correct the endpoints, or set the cluster ID",
		c.ClusterName, c.ClusterID, knownCount, knownCount+len(unknown), unknown)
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
