package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// The search for a shard's leader ends once leaderTimeout has passed since
	// the first failed pass, and minPassCount passes have failed.
	leaderTimeout = 15 * time.Second
	minPassCount  = 5
	// leaderRetryDelay separates two passes over a shard's nodes.
	leaderRetryDelay = 200 * time.Millisecond
)

// Client sends administrative calls to the leaders of shards. It is safe for
// concurrent use.
type Client struct {
	*Connections
	topology atomic.Pointer[nodev1.Topology]
}

// Connect returns a client of the cluster that the endpoints belong to. The
// caller closes it.
func Connect(ctx context.Context, dial DialFunc, endpoints []string) (*Client, error) {
	connections := NewConnections(dial)
	topology, err := FetchTopology(ctx, connections, endpoints)
	if err != nil {
		connections.Close()
		return nil, err
	}
	return newClient(connections, topology), nil
}

func newClient(connections *Connections, topology *nodev1.Topology) *Client {
	client := &Client{Connections: connections}
	client.topology.Store(topology)
	return client
}

// GetTopology returns the newest topology that the client has seen.
func (c *Client) GetTopology() *nodev1.Topology { return c.topology.Load() }

func (c *Client) offerTopology(topology *nodev1.Topology) {
	for {
		current := c.topology.Load()
		if topology.ClusterId != current.ClusterId || topology.Version <= current.Version || c.topology.CompareAndSwap(current, topology) {
			return
		}
	}
}

// TakeSurvey polls all nodes.
func (c *Client) TakeSurvey(ctx context.Context) *Survey {
	survey := TakeSurvey(ctx, c.Connections, c.GetTopology())
	c.offerTopology(survey.Topology)
	return survey
}

// WaitForTopology waits a few seconds at most until all running nodes have the
// client's topology, and returns the last survey.
func (c *Client) WaitForTopology(ctx context.Context) *Survey {
	version, deadline := c.GetTopology().Version, time.Now().Add(idlePollInterval+statusTimeout)
	for {
		survey := c.TakeSurvey(ctx)
		isBehind := slices.ContainsFunc(survey.Topology.Nodes, func(descriptor *nodev1.NodeDescriptor) bool {
			nodeStatus := survey.Statuses[descriptor.Id]
			return planner.IsServing(descriptor, nodeStatus) && nodeStatus.TopologyVersion < version
		})
		if !isBehind || time.Now().After(deadline) || clock.Sleep(ctx, leaderRetryDelay) != nil {
			return survey
		}
	}
}

// CheckShardID returns an error unless the topology has the shard.
func CheckShardID(topology *nodev1.Topology, shardID uint32) error {
	if int(shardID) >= len(topology.Shards) {
		return fmt.Errorf("shard %d is outside the range 0 to %d", shardID, len(topology.Shards)-1)
	}
	return nil
}

// PermanentError marks an error of a CallLeader callback that no retry can fix.
type PermanentError struct{ Err error }

func (e PermanentError) Error() string { return e.Err.Error() }

// Unwrap returns the cause.
func (e PermanentError) Unwrap() error { return e.Err }

// CallLeader calls the nodes of a shard in turn, the preferred leader first,
// until call succeeds or returns a PermanentError. It follows the shard to other
// nodes, and fails after about 15 seconds without a leader.
func (c *Client) CallLeader(ctx context.Context, shardID uint32, call func(address string) error) error {
	var deadline time.Time
	for passCount := 1; ; passCount++ {
		topology := c.GetTopology()
		if err := CheckShardID(topology, shardID); err != nil {
			return err
		}
		var failures []error
		var addresses []string
		for _, nodeID := range topology.Shards[shardID].NodeIds {
			descriptor := planner.FindNode(topology, nodeID)
			addresses = append(addresses, descriptor.ClientAddress)
			err := c.checkNode(ctx, topology, descriptor)
			if err == nil {
				err = call(descriptor.ClientAddress)
			}
			var permanent PermanentError
			if errors.As(err, &permanent) {
				return permanent.Err
			}
			if code := status.Code(err); code == codes.OK || code == codes.PermissionDenied || code == codes.Unauthenticated {
				return err
			}
			failures = append(failures, fmt.Errorf("node %d: %w", nodeID, err))
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(leaderTimeout)
		}
		if err := clock.Sleep(ctx, leaderRetryDelay); err != nil {
			return err
		}
		if passCount >= minPassCount && time.Now().After(deadline) {
			return fmt.Errorf("shard %d has no reachable leader: %w", shardID, errors.Join(failures...))
		}
		// All of the shard's former nodes may have left the cluster.
		for _, nodeID := range topology.Shards[keyspace.MetadataShard].NodeIds {
			addresses = append(addresses, planner.FindNode(topology, nodeID).GetClientAddress())
		}
		slices.Sort(addresses)
		if newer, err := FetchTopology(ctx, c.Connections, slices.Compact(addresses)); err == nil {
			c.offerTopology(newer)
		}
	}
}

// checkNode precedes a long call. It fails quickly for a hung node, and for
// another cluster's node at the same address.
func (c *Client) checkNode(ctx context.Context, topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor) error {
	nodeStatus, err := c.getStatus(ctx, descriptor.ClientAddress, true)
	if err != nil {
		return err
	}
	return planner.CheckIdentity(topology, descriptor.Id, nodeStatus)
}

// CallAdmin makes a call of the Admin service on the metadata leader.
func (c *Client) CallAdmin(ctx context.Context, call func(context.Context, adminv1.AdminClient) (*adminv1.Plan, error)) (plan *adminv1.Plan, err error) {
	err = c.CallLeader(ctx, keyspace.MetadataShard, func(address string) error {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		plan, err = call(ctx, adminv1.NewAdminClient(addressConnection{c.Connections, address}))
		if code := status.Code(err); code == codes.FailedPrecondition || code == codes.InvalidArgument {
			return PermanentError{errors.New(status.Convert(err).Message())}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.offerTopology(plan.Topology)
	return plan, nil
}

// RequestRepair tells the controller that a shard is short of replicas. It has no
// error, because the controller also finds that by itself, within 30 seconds.
func (c *Client) RequestRepair(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_, _ = c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.Reconcile(ctx, &adminv1.ReconcileRequest{})
	})
}

// Progress is the work that remains until the cluster matches its plan.
type Progress struct {
	// ShardCount is the number of shards whose members differ from the plan.
	ShardCount int
	// ReplicaCount is the number of replicas that remain to be copied.
	ReplicaCount int
	// DownNodeIDs are nodes that are down and hold up some of these shards.
	DownNodeIDs []uint32
}

// GetProgress compares the plan with the memberships that the nodes report.
func (c *Client) GetProgress(ctx context.Context) (Progress, error) {
	plan, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
	})
	if err != nil {
		return Progress{}, err
	}
	survey := pollTopology(ctx, c.Connections, plan.Topology)
	var progress Progress
	for id, desired := range plan.Topology.Shards {
		membership, target := survey.Shards[id].Membership, plan.Targets[uint32(id)]
		if target != nil {
			desired = target
		}
		missingCount := 0
		var downNodeIDs []uint32
		for _, nodeID := range desired.NodeIds {
			descriptor := planner.FindNode(plan.Topology, nodeID)
			if member := planner.FindMember(membership, nodeID); member == nil || member.Learner || member.StoreId != descriptor.StoreId {
				missingCount++
			}
			if survey.Statuses[nodeID] == nil {
				downNodeIDs = append(downNodeIDs, nodeID)
			}
		}
		if target != nil || missingCount > 0 || len(membership.GetMembers()) > len(desired.NodeIds) || len(survey.Shards[id].Replicas) > len(desired.NodeIds) {
			progress.ShardCount++
			progress.ReplicaCount += missingCount
			progress.DownNodeIDs = append(progress.DownNodeIDs, downNodeIDs...)
		}
	}
	slices.Sort(progress.DownNodeIDs)
	progress.DownNodeIDs = slices.Compact(progress.DownNodeIDs)
	return progress, ctx.Err()
}
