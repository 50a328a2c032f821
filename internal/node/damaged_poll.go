package node

import (
	"context"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const damagedPollInterval = 2 * time.Second

// startTopologyPolls repeats Config.OnStoredTopology until stop, because the controller sends no topology to a damaged store.
func (n *Node) startTopologyPolls(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if topology := n.LoadTopology(); topology != nil && n.config.OnStoredTopology != nil {
		group.Go(func() {
			for clock.Sleep(ctx, damagedPollInterval) == nil {
				n.config.OnStoredTopology(ctx, topology)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}
