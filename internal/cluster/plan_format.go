package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

var errControllerStopped = errors.New("the metadata leader runs an earlier release, which repairs and changes nothing after a recovery " +
	"until every lost node is rebuilt or removed; upgrade that node")

// isPlanFormatRefusal recognizes the error of every earlier release for planner.LostStorePlanFormatVersion. err may be nil.
func isPlanFormatRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), fmt.Sprintf("plan has format version %d,", planner.LostStorePlanFormatVersion))
}

// reportStoppedController adds a problem to the metadata leader's node if that refuses the plan.
func (c *Client) reportStoppedController(ctx context.Context, status *Status) {
	index := slices.IndexFunc(status.Nodes, func(node NodeStatus) bool { return node.ID == status.Shards[keyspace.MetadataShard].LeaderNodeID })
	if index < 0 || len(c.GetTopology().LostStoreIds) == 0 {
		return
	}
	leader := &status.Nodes[index]
	ctx, cancel := WithRunningTimeout(ctx, statusTimeout)
	defer cancel()
	if _, err := adminv1.NewAdminClient(addressConnection{c.Connections, leader.ClientAddress}).GetPlan(ctx, &adminv1.GetPlanRequest{}); isPlanFormatRefusal(err) {
		leader.Problem = strings.TrimPrefix(leader.Problem+"; "+errControllerStopped.Error(), "; ")
	}
}
