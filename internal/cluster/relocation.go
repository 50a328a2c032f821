package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RelocationOptions describes a call of Relocate.
type RelocationOptions struct {
	// Addresses are the present client addresses of all nodes, moved or not, except LostNodeIDs.
	Addresses   []string
	LostNodeIDs []uint32
	// ClusterName and ClusterID, where set, exclude other clusters.
	ClusterName string
	ClusterID   uint64
	// AcceptsNewClusterID is the operator's statement that the nodes are no copies. Without it, Relocate only checks.
	AcceptsNewClusterID bool
	Dial                DialFunc
}

// relocation is what one attempt knows about the nodes at the addresses. The slices are parallel.
type relocation struct {
	connections *Connections
	statuses    []*nodev1.NodeStatus
	states      []*nodev1.RelocationState
	topologies  []*nodev1.Topology
	// newest is the topology with the highest version.
	newest *nodev1.Topology
}

// Relocate registers the addresses of nodes whose metadata group has lost its majority by their move, and gives
// them a new cluster ID. A repeat after an interruption draws another ID. The caller closes the returned client.
//
// Each store has one cluster ID at a time, so the nodes that an interruption separates are merely partitioned.
func Relocate(ctx context.Context, options RelocationOptions) (*Client, error) {
	connections := NewConnections(options.Dial)
	var client *Client
	err := Retry(ctx, func() error {
		r, err := probeRelocation(ctx, connections, options.Addresses)
		if err != nil {
			return err
		}
		if err := r.checkNodes(options); err != nil {
			return retry.MarkPermanent(err)
		}
		if r.isComplete() {
			client = NewClient(connections, r.newest)
			return nil
		}
		if err := r.checkRegisteredAddresses(ctx); err != nil {
			return err
		}
		if err := cmp.Or(r.checkClusterIDs(), r.checkMajorities()); err != nil {
			return retry.MarkPermanent(err)
		}
		if err := r.checkSightings(ctx); err != nil {
			return err
		}
		if !options.AcceptsNewClusterID {
			return retry.MarkPermanent(errors.New("the nodes can be relocated, and nothing was changed. The cluster will get a new ID, so its clients must restart. " +
				"Check that these are the nodes' latest data directories and that no copy of them runs, and repeat the command with --accept-new-cluster-id"))
		}
		// The expected ID is about to be replaced.
		options.ClusterID = 0
		topology, err := r.relocateNodes(ctx)
		if err == nil {
			client = NewClient(connections, topology)
		}
		return err
	})
	if err == nil {
		err = client.waitForPlan(ctx)
	}
	if err != nil {
		connections.Close()
		return nil, err
	}
	return client, nil
}

// waitForPlan returns once the metadata group has committed the relocation: see metadata.loadPlan.
func (c *Client) waitForPlan(ctx context.Context) error {
	if _, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.Reconcile(ctx, &adminv1.ReconcileRequest{})
	}); err != nil {
		return fmt.Errorf(`the nodes have their addresses and cluster ID %d, but the metadata group does not answer; see "onelog status": %w`, c.GetTopology().ClusterId, err)
	}
	return nil
}

func probeRelocation(ctx context.Context, connections *Connections, addresses []string) (*relocation, error) {
	statuses, err := probeNodes(ctx, connections, addresses)
	if err != nil {
		return nil, err
	}
	r := &relocation{connections: connections, statuses: statuses, states: make([]*nodev1.RelocationState, len(statuses))}
	if err := RunAll(len(statuses), func(index int) (err error) {
		if state := statuses[index].State; state != nodev1.NodeStatus_STATE_ACTIVE {
			return retry.MarkPermanent(fmt.Errorf("node at %s is %s: start it with its store, or name it in --lost-nodes instead", addresses[index], formatState(state.String())))
		}
		return r.callNode(ctx, index, func(ctx context.Context, node nodev1.RelocationClient) (err error) {
			r.states[index], err = node.GetRelocationState(ctx, &nodev1.Empty{})
			return err
		})
	}); err != nil {
		return nil, err
	}
	for _, state := range r.states {
		r.topologies = append(r.topologies, state.Topology)
	}
	r.newest = slices.MaxFunc(r.topologies, func(a, b *nodev1.Topology) int { return cmp.Compare(a.Version, b.Version) })
	return r, nil
}

func (r *relocation) callNode(ctx context.Context, index int, call func(context.Context, nodev1.RelocationClient) error) error {
	ctx, cancel := withChangeTimeout(ctx)
	defer cancel()
	address := r.statuses[index].Node.ClientAddress
	if err := call(ctx, nodev1.NewRelocationClient(addressConnection{r.connections, address})); err != nil {
		if status.Code(err) == codes.FailedPrecondition {
			err = retry.MarkPermanent(err)
		}
		return fmt.Errorf("relocate node at %s: %w", address, err)
	}
	return nil
}

// checkNodes requires every node once. An absent one may be the only witness against old copies of the others.
// Store IDs identify the cluster, because an interrupted call leaves several cluster IDs.
func (r *relocation) checkNodes(options RelocationOptions) error {
	if name := r.newest.ClusterName; name != cmp.Or(options.ClusterName, name) ||
		options.ClusterID != 0 && !slices.ContainsFunc(r.topologies, func(topology *nodev1.Topology) bool { return topology.ClusterId == options.ClusterID }) {
		return fmt.Errorf("the nodes belong to cluster %q (ID %d), which is not the expected one", name, r.newest.ClusterId)
	}
	if err := checkNodeIDs(r.newest, options.LostNodeIDs); err != nil {
		return err
	}
	nodeIDs := slices.Clone(options.LostNodeIDs)
	for _, nodeStatus := range r.statuses {
		reported := nodeStatus.Node
		if !planner.FindNode(r.newest, reported.Id).HasStore(reported.StoreId) || slices.Contains(r.newest.LostStoreIds, reported.StoreId) {
			return fmt.Errorf("node at %s has store %016x, which is not a store of node %d of cluster ID %d", reported.ClientAddress, reported.StoreId, reported.Id, r.newest.ClusterId)
		}
		if slices.Contains(nodeIDs, reported.Id) {
			return fmt.Errorf("node %d at %s is named twice, or also as lost", reported.Id, reported.ClientAddress)
		}
		nodeIDs = append(nodeIDs, reported.Id)
	}
	for _, descriptor := range r.newest.Nodes {
		if !slices.Contains(nodeIDs, descriptor.Id) {
			return fmt.Errorf("node %d is at none of the addresses: add its address, or name it in --lost-nodes", descriptor.Id)
		}
	}
	return nil
}

func (r *relocation) hasOneClusterID() bool {
	return !slices.ContainsFunc(r.topologies, func(topology *nodev1.Topology) bool { return topology.ClusterId != r.newest.ClusterId })
}

// isComplete reports whether the nodes have one cluster ID, and are at their registered addresses.
func (r *relocation) isComplete() bool {
	return r.hasOneClusterID() && !slices.ContainsFunc(r.statuses, func(nodeStatus *nodev1.NodeStatus) bool {
		registered := planner.FindNode(r.newest, nodeStatus.Node.Id)
		return registered.ClientAddress != nodeStatus.Node.ClientAddress || registered.PeerAddress != nodeStatus.Node.PeerAddress
	})
}

// checkRegisteredAddresses refuses while an original or a lost node runs, or while the metadata group can change the addresses.
// Silence proves neither, so the new cluster ID is still needed.
func (r *relocation) checkRegisteredAddresses(ctx context.Context) error {
	var addresses []string
	for _, topology := range r.topologies {
		for _, descriptor := range topology.Nodes {
			addresses = append(addresses, descriptor.ClientAddress)
		}
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	if err := RunAll(len(addresses), func(index int) error {
		found, _ := r.connections.GetStatus(ctx, addresses[index], true)
		if found.GetState() == nodev1.NodeStatus_STATE_ACTIVE && planner.FindNode(r.newest, found.Node.Id).HasStore(found.Node.StoreId) &&
			!slices.ContainsFunc(r.statuses, func(listed *nodev1.NodeStatus) bool { return listed.Node.ClientAddress == found.Node.ClientAddress }) {
			return retry.MarkPermanent(fmt.Errorf("node %d still runs at %s; stop it, or name that address", found.Node.Id, addresses[index]))
		}
		return nil
	}); err != nil {
		return err
	}
	if r.hasOneClusterID() && len(r.newest.Nodes) > 1 && pollTopology(ctx, r.newest, r.connections.GetStatus).Shards[keyspace.MetadataShard].HasConfirmedLeader() {
		return retry.MarkPermanent(errors.New(`the metadata group has a leader: use "onelog node set-address", which keeps the cluster ID`))
	}
	return context.Cause(ctx)
}

// checkClusterIDs accepts several IDs only as the result of an interrupted call. A store that was left out,
// or the original of a relocated copy, may have continued another history.
func (r *relocation) checkClusterIDs() error {
	for index, state := range r.states {
		for otherIndex, other := range r.states[:index] {
			clusterID, otherID := state.Topology.ClusterId, other.Topology.ClusterId
			if clusterID != otherID && !slices.Contains(state.PreparedClusterIds, otherID) && !slices.Contains(other.PreparedClusterIds, clusterID) {
				return fmt.Errorf("node %d has cluster ID %d and node %d has %d, and no interrupted relocation has separated them; "+
					"a node that was left out may have another history, so start it empty and replace it",
					r.statuses[otherIndex].Node.Id, otherID, r.statuses[index].Node.Id, clusterID)
			}
		}
	}
	return nil
}

// checkMajorities refuses to leave half of a shard's voters with the previous cluster ID. They could
// serve, and a recovery under the new ID cannot fence them: see Topology.FencesAcrossRelocation.
func (r *relocation) checkMajorities() error {
	isListed, memberships := make(map[uint64]bool), make(map[uint32]*nodev1.Membership)
	for index, state := range r.states {
		isListed[r.statuses[index].Node.StoreId] = true
		for _, replica := range state.Replicas {
			if replica.Membership.GetVersion() >= memberships[replica.ShardId].GetVersion() {
				memberships[replica.ShardId] = replica.Membership
			}
		}
	}
	for shardID := range uint32(len(r.newest.Shards)) {
		voterCount, listedCount := 0, 0
		for _, member := range memberships[shardID].GetMembers() {
			if !member.Learner && !member.IsPlaceholder() {
				if voterCount++; isListed[member.StoreId] {
					listedCount++
				}
			}
		}
		if 2*listedCount <= voterCount {
			return fmt.Errorf("the nodes have %d voters of shard %d, which is no majority, and the others could not be fenced afterwards; "+
				`start more nodes with their stores, run "onelog recover" at the registered addresses, or restore a backup`, listedCount, shardID)
		}
	}
	return nil
}

// newRequest returns the request for the node at index, with the positions that the other nodes have seen of it.
func (r *relocation) newRequest(index int, clusterID uint64) *nodev1.RelocateRequest {
	request := &nodev1.RelocateRequest{
		StoreId: r.statuses[index].Node.StoreId, ClusterId: clusterID, PreviousClusterId: r.topologies[index].ClusterId, Sightings: make(map[uint32]*nodev1.LogPosition),
	}
	for otherIndex, other := range r.statuses {
		request.Nodes = append(request.Nodes, other.Node)
		if seen := r.states[otherIndex].Sightings[request.StoreId]; seen != nil {
			request.Sightings[other.Node.Id] = seen
		}
	}
	return request
}

// relocationMethod is PrepareRelocation or Relocate.
type relocationMethod = func(nodev1.RelocationClient, context.Context, *nodev1.RelocateRequest, ...grpc.CallOption) (*nodev1.Empty, error)

// sendRequests calls method on the nodes whose indexes isSelected accepts.
func (r *relocation) sendRequests(ctx context.Context, method relocationMethod, clusterID uint64, isSelected func(index int) bool) error {
	return RunAll(len(r.statuses), func(index int) error {
		if !isSelected(index) {
			return nil
		}
		return r.callNode(ctx, index, func(ctx context.Context, node nodev1.RelocationClient) error {
			_, err := method(node, ctx, r.newRequest(index, clusterID))
			return err
		})
	})
}

func selectAll(int) bool { return true }

// checkSightings refuses old copies before any of them can serve.
func (r *relocation) checkSightings(ctx context.Context) error {
	return r.sendRequests(ctx, nodev1.RelocationClient.PrepareRelocation, 0, selectAll)
}

// isAtRegisteredAddress reports whether the node at index can take part under its present cluster ID.
func (r *relocation) isAtRegisteredAddress(index int) bool {
	reported := r.statuses[index].Node
	return planner.FindNode(r.topologies[index], reported.Id).GetClientAddress() == reported.ClientAddress
}

// relocateNodes returns the newest topology as the nodes change it. The nodes that have not moved
// go first, so that none of them can follow the originals of copies that serve under the new ID.
func (r *relocation) relocateNodes(ctx context.Context) (*nodev1.Topology, error) {
	topology, clusterID := r.newest.CloneVT(), rand.Uint64()|1
	topology.Relocate(clusterID, r.newRequest(0, clusterID).Nodes)
	if err := r.sendRequests(ctx, nodev1.RelocationClient.PrepareRelocation, clusterID, selectAll); err != nil {
		return nil, err
	}
	if err := r.sendRequests(ctx, nodev1.RelocationClient.Relocate, clusterID, r.isAtRegisteredAddress); err != nil {
		return nil, err
	}
	return topology, r.sendRequests(ctx, nodev1.RelocationClient.Relocate, clusterID, func(index int) bool { return !r.isAtRegisteredAddress(index) })
}
