package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/clock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// reservedDescriptorCount is for the generators, the monitor and routing refreshes.
	reservedDescriptorCount = 256
	leaderPollInterval      = time.Second
	concentrationTimeout    = time.Minute
	// transferDelay is the time that leaders take to follow a new placement.
	transferDelay = 3 * time.Second
)

// descriptorBudget compares the connections of all clients with this process's limit.
type descriptorBudget struct {
	clientCount, limit int
	fetchRouting       func(context.Context) (*onelogv1.Routing, error)
}

func getDescriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only on invalid arguments
	return int(min(limit.Cur, math.MaxInt32))
}

// countConnectedNodes returns the connections of one client, which are to the leader and one other replica of each shard.
func countConnectedNodes(routing *onelogv1.Routing) (nodeCount, maxReplicaCount int) {
	isConnected := map[uint32]bool{}
	for index := range 2 {
		for _, placement := range routing.Shards {
			maxReplicaCount = max(maxReplicaCount, len(placement.NodeIds))
			if index < len(placement.NodeIds) && (index == 0 || !slices.ContainsFunc(placement.NodeIds[1:], func(id uint32) bool { return isConnected[id] })) {
				isConnected[placement.NodeIds[index]] = true
			}
		}
	}
	return len(isConnected), maxReplicaCount
}

// waitForRouting returns a routing in which each client can open all its connections.
// A bulk load, such as the preload, spreads the leaders over all nodes for some seconds.
func (b descriptorBudget) waitForRouting(ctx context.Context) (*onelogv1.Routing, error) {
	for waited := time.Duration(0); ; waited += leaderPollInterval {
		routing, err := b.fetchRouting(ctx)
		if err != nil {
			return nil, fmt.Errorf("connect to the cluster: %w", err)
		}
		nodeCount, replicaCount := countConnectedNodes(routing)
		maxNodeCount := (b.limit - min(reservedDescriptorCount, b.limit/2)) / b.clientCount
		switch {
		case nodeCount <= maxNodeCount:
			if waited > 0 {
				err = clock.Sleep(ctx, transferDelay)
			}
			return routing, err
		case nodeCount > maxNodeCount*replicaCount || waited >= concentrationTimeout:
			return nil, fmt.Errorf("%d clients need a connection to each of %d nodes, but this process may open %d files: raise the limit, or run several processes with disjoint keys",
				b.clientCount, nodeCount, b.limit)
		}
		if err := clock.Sleep(ctx, leaderPollInterval); err != nil {
			return nil, err
		}
	}
}
