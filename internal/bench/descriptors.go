package bench

import (
	"context"
	"fmt"
	"math"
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

// waitForRouting returns a routing in which each client can connect to every leader.
// A bulk load, such as the preload, spreads the leaders over all nodes for some seconds.
func (b descriptorBudget) waitForRouting(ctx context.Context) (*onelogv1.Routing, error) {
	for waited := time.Duration(0); ; waited += leaderPollInterval {
		routing, err := b.fetchRouting(ctx)
		if err != nil {
			return nil, fmt.Errorf("connect to the cluster: %w", err)
		}
		leaders, replicaCount := map[uint32]bool{}, 1
		for _, placement := range routing.Shards {
			if len(placement.NodeIds) > 0 {
				leaders[placement.NodeIds[0]], replicaCount = true, max(replicaCount, len(placement.NodeIds))
			}
		}
		maxLeaderCount := (b.limit - min(reservedDescriptorCount, b.limit/2)) / b.clientCount
		switch {
		case len(leaders) <= maxLeaderCount:
			if waited > 0 {
				err = clock.Sleep(ctx, transferDelay)
			}
			return routing, err
		case len(leaders) > maxLeaderCount*replicaCount || waited >= concentrationTimeout:
			return nil, fmt.Errorf("%d clients need a connection to each of %d leader nodes, but this process may open %d files: raise the limit, or run several processes with disjoint keys",
				b.clientCount, len(leaders), b.limit)
		}
		if err := clock.Sleep(ctx, leaderPollInterval); err != nil {
			return nil, err
		}
	}
}
