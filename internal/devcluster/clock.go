package devcluster

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/cluster"
)

// AcceptWallClock steps cluster time to the host's clock if it awaits that, as it does after a long stop.
func (c *Cluster) AcceptWallClock(ctx context.Context) error {
	// A node that does not answer follows the others.
	statuses, _ := c.GetStatuses(ctx)
	for _, status := range statuses {
		if !status.AwaitsAcceptClock {
			continue
		}
		admin, err := cluster.ConnectExpecting(ctx, c.dialer.Dial, c.GetEndpoints(), status.ClusterId)
		if err == nil {
			defer admin.Close()
			// Only a node that outlasts the others misleads release 992f56b7, and these nodes stop together.
			_, err = admin.AcceptWallClocksWith(ctx, cluster.AcceptOptions{EndsEarlyTTLs: true})
		}
		if err != nil {
			return fmt.Errorf("accept the wall clock: %w", err)
		}
		break
	}
	return nil
}
