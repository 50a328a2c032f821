package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// movePollInterval separates two polls of WaitForMoves.
const movePollInterval = time.Second

// Client sends administrative calls to the leaders of shards, and repeats them as
// Retry does. It is safe for concurrent use.
type Client struct {
	*Connections
	topology atomic.Pointer[nodev1.Topology]
	// loadNodeTopology is nil outside a node.
	loadNodeTopology func() *nodev1.Topology
	// endpoints may outlive every node of the topology.
	endpoints []string
	// failedNodes holds the IDs of the nodes whose last checkNode has failed.
	failedNodes sync.Map
}

// Connect returns a client of the cluster that answers at the endpoints, and fails if several do. The caller closes it.
// It does not apply discovery.RequireClusterID.
func Connect(ctx context.Context, dial DialFunc, endpoints []string) (*Client, error) {
	return ConnectExpecting(ctx, dial, endpoints, 0)
}

// ConnectExpecting is Connect, except that it skips the endpoints of other clusters unless expectedID is 0.
func ConnectExpecting(ctx context.Context, dial DialFunc, endpoints []string, expectedID uint64) (*Client, error) {
	connections := NewConnections(dial)
	var topology *nodev1.Topology
	if err := Retry(ctx, func() (err error) {
		topology, err = fetchNewestTopology(ctx, connections, endpoints, expectedID)
		return err
	}); err != nil {
		connections.Close()
		return nil, err
	}
	client := NewClient(connections, topology)
	client.endpoints = endpoints
	return client, nil
}

// NewClient returns a client that starts with topology. Closing it closes connections.
func NewClient(connections *Connections, topology *nodev1.Topology) *Client {
	client := &Client{Connections: connections}
	client.topology.Store(topology)
	return client
}

// NewNodeClient is NewClient for a caller within a node. The client also takes each newer topology from loadTopology, which may return nil.
func NewNodeClient(connections *Connections, topology *nodev1.Topology, loadTopology func() *nodev1.Topology) *Client {
	client := NewClient(connections, topology)
	client.loadNodeTopology = loadTopology
	return client
}

// GetTopology returns the newest topology that the client has seen.
func (c *Client) GetTopology() *nodev1.Topology {
	if c.loadNodeTopology != nil {
		c.offerTopology(c.loadNodeTopology())
	}
	return c.topology.Load()
}

func (c *Client) offerTopology(topology *nodev1.Topology) {
	for {
		current := c.topology.Load()
		if topology.GetClusterId() != current.ClusterId || topology.GetVersion() <= current.Version || c.topology.CompareAndSwap(current, topology) {
			return
		}
	}
}

// TakeSurvey polls all nodes once.
func (c *Client) TakeSurvey(ctx context.Context) *Survey {
	survey := TakeSurvey(ctx, c.Connections, c.GetTopology())
	c.offerTopology(survey.Topology)
	return survey
}

// TakeCompleteSurvey is TakeSurvey for a decision that depends on the failure of nodes. It
// waits for the whole statusTimeout even for a node that refuses or resets connections.
func (c *Client) TakeCompleteSurvey(ctx context.Context) *Survey {
	survey := takeSurvey(ctx, c.Connections, c.GetTopology(), c.waitForStatus)
	c.offerTopology(survey.Topology)
	return survey
}

// WaitForTopology waits until all running nodes have the client's topology, and returns
// the last survey. It has no error, because the controller completes the distribution.
func (c *Client) WaitForTopology(ctx context.Context) (survey *Survey) {
	version := c.GetTopology().Version
	_ = Retry(ctx, func() error {
		survey = c.TakeSurvey(ctx)
		for _, descriptor := range survey.Topology.Nodes {
			if nodeStatus := survey.Statuses[descriptor.Id]; planner.IsServing(descriptor, nodeStatus) && nodeStatus.TopologyVersion < version {
				return fmt.Errorf("node %d has topology version %d, expected %d", descriptor.Id, nodeStatus.TopologyVersion, version)
			}
		}
		return nil
	})
	return survey
}

// CheckShardID returns an error unless the topology has the shard.
func CheckShardID(topology *nodev1.Topology, shardID uint32) error {
	if int(shardID) >= len(topology.Shards) {
		return fmt.Errorf("shard %d is outside the range 0 to %d", shardID, len(topology.Shards)-1)
	}
	return nil
}

// CallLeader calls the nodes of a shard in turn, the preferred leader first, until
// call succeeds or Retry ends. It follows the shard to other nodes.
func (c *Client) CallLeader(ctx context.Context, shardID uint32, call func(address string) error) error {
	if err := CheckShardID(c.GetTopology(), shardID); err != nil {
		return err
	}
	return Retry(ctx, func() error {
		err := c.callEachNode(ctx, shardID, call)
		if err != nil && !retry.IsPermanent(err) {
			c.RefreshTopology(ctx, shardID)
		}
		return err
	})
}

// callEachNode is one attempt of CallLeader. While a shard moves, its leader can be a member outside its placement.
func (c *Client) callEachNode(ctx context.Context, shardID uint32, call func(address string) error) error {
	topology := c.GetTopology()
	var failures []error
	var advice string
	for pending, tried := slices.Clone(topology.Shards[shardID].NodeIds), map[uint32]bool{}; len(pending) > 0; {
		// A hung node takes statusTimeout, so only one shard should wait for it.
		index := max(0, slices.IndexFunc(pending, func(nodeID uint32) bool {
			_, hasFailed := c.failedNodes.Load(nodeID)
			return !hasFailed
		}))
		nodeID := pending[index]
		pending = slices.Delete(pending, index, index+1)
		descriptor := planner.FindNode(topology, nodeID)
		if descriptor == nil || tried[nodeID] {
			continue
		}
		tried[nodeID] = true
		nodeStatus, err := c.checkNode(ctx, topology, descriptor)
		if err == nil {
			pending = append(pending, listMemberNodes(nodeStatus, shardID)...)
			err = call(descriptor.ClientAddress)
			// Only the leader makes progress, or aborts a call.
			switch {
			case err == nil || retry.IsPermanent(err) || retry.HasProgress(err):
				return err
			case errors.Is(err, snapshot.ErrBusy):
				return fmt.Errorf("the leader of shard %d at %s is sending %d other snapshots: %w", shardID, descriptor.ClientAddress, MaxReadsPerNode, err)
			case status.Code(err) == codes.Aborted:
				return errors.New(status.Convert(err).Message())
			}
			if slices.ContainsFunc(nodeStatus.Replicas, func(replica *nodev1.ReplicaStatus) bool {
				return replica.ShardId == shardID && replica.WaitReason != ""
			}) {
				advice = ` (its replicas wait for more voters after a reboot; start those, or see "onelog trust-disks")`
			}
		}
		failures = append(failures, fmt.Errorf("node %d at %s: %w", nodeID, descriptor.ClientAddress, err))
	}
	return fmt.Errorf("shard %d has no reachable leader%s: %w", shardID, advice, errors.Join(failures...))
}

// findLeader checks the nodes of a shard concurrently, until its leader answers. CallLeader then tries the nodes that
// had not answered last.
func (c *Client) findLeader(ctx context.Context, shardID uint32) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	topology := c.GetTopology()
	nodeIDs := topology.Shards[shardID].NodeIds
	_ = RunAll(len(nodeIDs), func(index int) error {
		nodeStatus, err := c.checkNode(ctx, topology, planner.FindNode(topology, nodeIDs[index]))
		if err == nil && slices.ContainsFunc(nodeStatus.Replicas, func(replica *nodev1.ReplicaStatus) bool {
			return replica.ShardId == shardID && replica.IsLeader
		}) {
			cancel()
		}
		return nil
	})
}

// listMemberNodes returns the nodes in the membership of a node's replica.
func listMemberNodes(nodeStatus *nodev1.NodeStatus, shardID uint32) (nodeIDs []uint32) {
	for _, replica := range nodeStatus.Replicas {
		if replica.ShardId == shardID {
			for _, member := range replica.Membership.GetMembers() {
				nodeIDs = append(nodeIDs, member.NodeId)
			}
		}
	}
	return nodeIDs
}

// RefreshTopology also asks the metadata group, because all of the shard's former nodes may have left the
// cluster. If that group has left too, it asks the other nodes and the endpoints.
func (c *Client) RefreshTopology(ctx context.Context, shardID uint32) {
	topology := c.GetTopology()
	var addresses []string
	for _, nodeID := range slices.Concat(topology.Shards[shardID].NodeIds, topology.Shards[keyspace.MetadataShard].NodeIds) {
		addresses = append(addresses, planner.FindNode(topology, nodeID).GetClientAddress())
	}
	slices.Sort(addresses)
	if newer, err := FetchTopology(ctx, c.Connections, slices.Compact(addresses)); err == nil {
		c.offerTopology(newer)
		return
	}
	addresses = slices.Clone(c.endpoints)
	for _, descriptor := range topology.Nodes {
		addresses = append(addresses, descriptor.ClientAddress)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	// Each is asked by itself, because the address of a removed node may belong to another cluster by now.
	_ = RunAll(len(addresses), func(index int) error {
		newer, err := FetchTopology(ctx, c.Connections, addresses[index:index+1])
		if err == nil {
			c.offerTopology(newer)
		}
		return err
	})
}

// checkNode precedes a long call. It fails quickly for a hung node, and for another cluster's
// node at the same address. It asks for the replicas, because only those need the node's workers.
func (c *Client) checkNode(ctx context.Context, topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor) (*nodev1.NodeStatus, error) {
	nodeStatus, err := c.GetStatus(ctx, descriptor.ClientAddress, false)
	if err != nil {
		c.failedNodes.Store(descriptor.Id, true)
		return nil, err
	}
	c.failedNodes.Delete(descriptor.Id)
	return nodeStatus, planner.CheckIdentity(topology, descriptor.Id, nodeStatus)
}

// CallAdmin makes a call of the Admin service on the metadata leader. All of them are idempotent.
func (c *Client) CallAdmin(ctx context.Context, call func(context.Context, adminv1.AdminClient) (*adminv1.Plan, error)) (plan *adminv1.Plan, err error) {
	err = c.CallLeader(ctx, keyspace.MetadataShard, func(address string) error {
		ctx, cancel := withChangeTimeout(ctx)
		defer cancel()
		plan, err = call(ctx, adminv1.NewAdminClient(addressConnection{c.Connections, address}))
		if code := status.Code(err); code == codes.FailedPrecondition || code == codes.InvalidArgument {
			return retry.MarkPermanent(errors.New(status.Convert(err).Message()))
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
	ctx, cancel := WithRunningTimeout(ctx, statusTimeout)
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
	// RetainedShardCount of the shards wait for the end of the entries' retention for feeds and archives.
	RetainedShardCount int
	// DownNodeIDs are nodes that are down and hold up some of these shards.
	DownNodeIDs []uint32
	// stepCount rises with each membership change and each received byte of a snapshot.
	stepCount uint64
}

// AwaitsOnlyReaders reports whether all remaining moves continue by themselves within minutes.
func (p Progress) AwaitsOnlyReaders() bool { return p.RetainedShardCount == p.ShardCount }

// WaitForMoves waits until the cluster matches its plan. A copy may take hours, so
// only the time in which no membership changes and no snapshot advances counts as time without progress.
func (c *Client) WaitForMoves(ctx context.Context, onProgress func(Progress)) error {
	return c.WaitForProgress(ctx, func(progress Progress) bool {
		onProgress(progress)
		return progress.ShardCount == 0
	})
}

// WaitForProgress is WaitForMoves until isDone.
func (c *Client) WaitForProgress(ctx context.Context, isDone func(Progress) bool) error {
	var previous Progress
	var hasAdvanced bool
	return Retry(ctx, func() error {
		for {
			progress, err := c.getProgress(ctx)
			if err != nil {
				return retry.MarkPermanent(err)
			}
			if isDone(progress) {
				return nil
			}
			hadAdvanced := hasAdvanced
			hasAdvanced = progress.stepCount > previous.stepCount || progress.ShardCount < previous.ShardCount || progress.AwaitsOnlyReaders()
			previous = progress
			if err := clock.Sleep(ctx, movePollInterval); err != nil {
				return err
			}
			if hasAdvanced {
				continue
			}
			if err = errors.New("no replica advances; check the peer addresses and the disks of the nodes that receive replicas"); len(progress.DownNodeIDs) > 0 {
				err = fmt.Errorf("the moves wait for unreachable nodes %v", progress.DownNodeIDs)
			}
			if hadAdvanced {
				return MarkProgress(err)
			}
			return err
		}
	})
}

// countSnapshotBytes sums the bytes that the nodes have received. It omits full disks, to which a transfer may repeat without end.
func countSnapshotBytes(statuses map[uint32]*nodev1.NodeStatus) (byteCount uint64) {
	for _, nodeStatus := range statuses {
		if !nodeStatus.IsDiskFull() {
			byteCount += nodeStatus.Counters["snapshot_received_bytes"]
		}
	}
	return byteCount
}

// getProgress compares the plan with the memberships that the nodes report.
func (c *Client) getProgress(ctx context.Context) (Progress, error) {
	plan, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
	})
	if err != nil {
		return Progress{}, err
	}
	survey := pollTopology(ctx, plan.Topology, c.GetStatus)
	progress := Progress{stepCount: countSnapshotBytes(survey.Statuses)}
	for id, desired := range plan.Topology.Shards {
		membership, target := survey.Shards[id].Membership, plan.Targets[uint32(id)]
		if target != nil {
			if survey.Shards[id].AwaitsReaders(plan.Topology, uint32(id), target.NodeIds) {
				progress.RetainedShardCount++
			}
			desired = target
		}
		progress.stepCount += membership.GetVersion()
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
