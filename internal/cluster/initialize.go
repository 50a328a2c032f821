package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// restoreVersion is the version of the topology that CreateEmpty creates. It keeps
// Initialize from completing an interrupted restore with empty shards.
const restoreVersion = node.RestoreVersion

// ErrAlreadyRestored means that the nodes form a cluster whose restore from the
// same backup is complete. It may have accepted writes since.
var ErrAlreadyRestored = errors.New("the restore of this backup into these nodes is already complete; nothing was changed")

// ErrAlreadyInitialized means that a node given to Initialize or CreateEmpty
// already belongs to a cluster.
var ErrAlreadyInitialized = errors.New("cluster is already initialized")

// InitOptions describes a new cluster.
type InitOptions struct {
	// Addresses are client addresses. Node IDs are 1, 2, ... in this order.
	Addresses    []string
	ShardCount   int
	ReplicaCount int
	// Scatter and RandomPlacement widen the placement: see placement.Options.
	Scatter         int
	RandomPlacement bool
	// MinFormatVersion refuses nodes whose release does not support it.
	MinFormatVersion uint32
	Dial             DialFunc
}

func (o InitOptions) getPlacementOptions() placement.Options {
	return placement.Options{ShardCount: o.ShardCount, ReplicaCount: o.ReplicaCount, Scatter: o.Scatter, Random: o.RandomPlacement}
}

// Initialize creates a cluster of empty nodes, or completes an interrupted
// Initialize. It returns ErrAlreadyInitialized if nothing is left to complete.
//
// A store ID is used for one Join only, so an empty node that still has the
// store ID of the first topology has never voted, and may be bootstrapped. One
// that has restarted could have an old disk instead, and first compares its logs.
func Initialize(ctx context.Context, options InitOptions) (*nodev1.Topology, error) {
	return createCluster(ctx, options, nil)
}

// CreateEmpty creates a cluster of empty nodes without any replica. The caller
// installs every shard, and the metadata group last.
//
// If an earlier call with the same manifest digest created the cluster, it
// completes that call and returns its topology, with its Restore.
func CreateEmpty(ctx context.Context, options InitOptions, restore *nodev1.Restore) (*nodev1.Topology, error) {
	return createCluster(ctx, options, restore)
}

// joinMethod is Join or PrepareJoin.
type joinMethod = func(nodev1.NodeClient, context.Context, *nodev1.JoinRequest, ...grpc.CallOption) (*nodev1.Empty, error)

// createCluster bootstraps empty replicas if restore is nil.
func createCluster(ctx context.Context, options InitOptions, restore *nodev1.Restore) (*nodev1.Topology, error) {
	if err := options.getPlacementOptions().Validate(len(options.Addresses)); err != nil {
		return nil, err
	}
	// A restore cannot choose its shard count, and every backup must stay usable.
	if err := checkReplicasPerNode(options.getPlacementOptions(), len(options.Addresses)); err != nil && restore == nil {
		return nil, err
	}
	connections := NewConnections(options.Dial)
	defer connections.Close()
	var topology *nodev1.Topology
	err := Retry(ctx, func() error {
		statuses, err := probeNodes(ctx, connections, options.Addresses)
		if err != nil {
			return err
		}
		if !isAttemptResumable(topology, statuses) {
			if topology, err = chooseTopology(ctx, connections, statuses, options, restore); err != nil {
				return err
			}
		}
		return joinNodes(ctx, connections, statuses, topology, restore == nil)
	})
	if err != nil {
		return nil, err
	}
	return topology, nil
}

// isAttemptResumable reports whether a Join with topology, which an earlier attempt
// has chosen, has been applied or may still be. topology may be nil.
func isAttemptResumable(topology *nodev1.Topology, statuses []*nodev1.NodeStatus) bool {
	if topology == nil {
		return false
	}
	hasJoined, hasSameStores := false, true
	for index, nodeStatus := range statuses {
		if !isEmpty(nodeStatus) && nodeStatus.ClusterId != topology.ClusterId {
			return false
		}
		hasJoined = hasJoined || !isEmpty(nodeStatus)
		hasSameStores = hasSameStores && nodeStatus.Node.StoreId == topology.Nodes[index].StoreId
	}
	return hasJoined || hasSameStores
}

// chooseTopology returns a new topology for empty nodes, and otherwise that of an interrupted call.
func chooseTopology(ctx context.Context, connections *Connections, statuses []*nodev1.NodeStatus, options InitOptions, restore *nodev1.Restore) (*nodev1.Topology, error) {
	switch joined := slices.IndexFunc(statuses, func(s *nodev1.NodeStatus) bool { return !isEmpty(s) }); {
	case joined < 0:
		topology, err := createTopology(statuses, options, restore)
		return topology, retry.MarkPermanent(err)
	case restore == nil:
		return loadInterruptedTopology(ctx, connections, statuses, joined, options)
	default:
		return loadRestoreTopology(ctx, connections, statuses, joined, options, restore)
	}
}

// joinNodes makes one attempt. A refusal is not permanent: a node that is starting
// refuses too, and the next attempt gets its status.
func joinNodes(ctx context.Context, connections *Connections, statuses []*nodev1.NodeStatus, topology *nodev1.Topology, bootstrap bool) error {
	callNode := func(index int, method joinMethod) error {
		descriptor := topology.Nodes[index]
		if !isEmpty(statuses[index]) || statuses[index].Node.StoreId != descriptor.StoreId {
			return nil // Joined already, or a new store that the controller adopts.
		}
		ctx, cancel := withChangeTimeout(ctx)
		defer cancel()
		request := &nodev1.JoinRequest{Topology: topology, NodeId: descriptor.Id, Bootstrap: bootstrap}
		if _, err := method(connections.GetNode(descriptor.ClientAddress), ctx, request); err != nil {
			return fmt.Errorf("join node %d at %s: %w", descriptor.Id, descriptor.ClientAddress, err)
		}
		return nil
	}
	// No node joins until every node would keep its store ID through a restart.
	if err := RunAll(len(statuses), func(index int) error { return callNode(index, nodev1.NodeClient.PrepareJoin) }); err != nil {
		return err
	}
	// The first node joins alone, so that two concurrent calls do not create two clusters.
	if err := callNode(0, nodev1.NodeClient.Join); err != nil {
		return err
	}
	return RunAll(len(statuses)-1, func(index int) error { return callNode(index+1, nodev1.NodeClient.Join) })
}

func createTopology(statuses []*nodev1.NodeStatus, options InitOptions, restore *nodev1.Restore) (*nodev1.Topology, error) {
	topology := &nodev1.Topology{
		ClusterId:     rand.Uint64() | 1,
		ClusterName:   statuses[0].ClusterName,
		Version:       planner.BootstrapVersion,
		ReplicaCount:  uint32(options.ReplicaCount),
		NextNodeId:    uint32(len(statuses)) + 1,
		FormatVersion: format.CurrentVersion,
	}
	if restore != nil {
		topology.Version, topology.Restore = restoreVersion, restore
	}
	for index, nodeStatus := range statuses {
		if configuredID := nodeStatus.ConfiguredClusterId; configuredID != 0 && configuredID != restore.GetSourceClusterId() {
			return nil, fmt.Errorf("the node at %s has cluster-id %d, but a new cluster gets a new ID; start the node without cluster-id or ONELOG_CLUSTER_ID",
				nodeStatus.Node.ClientAddress, configuredID)
		}
		descriptor := nodeStatus.Node.CloneVT()
		descriptor.Id = uint32(index) + 1
		if err := format.CheckRelease(nodeStatus, topology.FormatVersion); err != nil {
			return nil, fmt.Errorf("node at %s: %w", descriptor.ClientAddress, err)
		}
		topology.FormatVersion = min(topology.FormatVersion, format.GetSupportedVersion(nodeStatus))
		if topology.FormatVersion < options.MinFormatVersion {
			return nil, fmt.Errorf("the release of the node at %s supports format version %d, but the data has format version %d; upgrade the node",
				descriptor.ClientAddress, topology.FormatVersion, options.MinFormatVersion)
		}
		topology.Nodes = append(topology.Nodes, descriptor)
	}
	placementOptions := options.getPlacementOptions()
	placementOptions.Concentrate = true
	var err error
	topology.Shards, err = placement.Create(topology.Nodes, placementOptions)
	return topology, err
}

// loadInterruptedTopology returns the topology that statuses[joined] has, if an
// interrupted Initialize with the same options left nodes to bootstrap.
func loadInterruptedTopology(ctx context.Context, connections *Connections, statuses []*nodev1.NodeStatus, joined int, options InitOptions) (*nodev1.Topology, error) {
	refusal := retry.MarkPermanent(fmt.Errorf("node at %s belongs to cluster %q: %w", options.Addresses[joined], statuses[joined].ClusterName, ErrAlreadyInitialized))
	for _, nodeStatus := range statuses {
		if !isEmpty(nodeStatus) && (nodeStatus.TopologyVersion != planner.BootstrapVersion || nodeStatus.ClusterId != statuses[joined].ClusterId) {
			return nil, refusal
		}
	}
	topology, err := FetchTopology(ctx, connections, options.Addresses[joined:joined+1])
	if err != nil {
		return nil, err
	}
	if topology.Version != planner.BootstrapVersion || len(topology.Nodes) != len(statuses) {
		return nil, refusal
	}
	pendingCount := 0
	for index, descriptor := range topology.Nodes {
		if descriptor.ClientAddress != statuses[index].Node.ClientAddress {
			return nil, refusal
		}
		if isEmpty(statuses[index]) && statuses[index].Node.StoreId == descriptor.StoreId {
			pendingCount++
		}
	}
	if pendingCount == 0 {
		return nil, refusal
	}
	if len(topology.Shards)-1 != options.ShardCount || int(topology.ReplicaCount) != options.ReplicaCount {
		return nil, retry.MarkPermanent(fmt.Errorf("an interrupted init used shard count %d and replica count %d, not %d and %d",
			len(topology.Shards)-1, topology.ReplicaCount, options.ShardCount, options.ReplicaCount))
	}
	return topology, nil
}

// loadRestoreTopology returns the topology that statuses[joined] has, if a restore
// of the same backup with the same options created it, and no controller changed it.
func loadRestoreTopology(ctx context.Context, connections *Connections, statuses []*nodev1.NodeStatus, joined int, options InitOptions,
	restore *nodev1.Restore,
) (*nodev1.Topology, error) {
	newRefusal := func(index int) error {
		return retry.MarkPermanent(fmt.Errorf("node at %s is not empty, and not part of a restore of this backup: %w", options.Addresses[index], ErrAlreadyInitialized))
	}
	// A damaged node may have no topology.
	if active := slices.IndexFunc(statuses, func(s *nodev1.NodeStatus) bool { return s.State == nodev1.NodeStatus_STATE_ACTIVE }); active >= 0 {
		joined = active
	}
	topology, err := FetchTopology(ctx, connections, options.Addresses[joined:joined+1])
	if err != nil && statuses[joined].State != nodev1.NodeStatus_STATE_DAMAGED {
		return nil, err
	}
	if err != nil || !bytes.Equal(topology.Restore.GetManifestDigest(), restore.ManifestDigest) {
		return nil, retry.MarkPermanent(errors.Join(newRefusal(joined), err))
	}
	for index, nodeStatus := range statuses {
		if !isEmpty(nodeStatus) && nodeStatus.ClusterId != topology.ClusterId {
			return nil, newRefusal(index)
		}
	}
	if slices.ContainsFunc(statuses, func(s *nodev1.NodeStatus) bool { return s.TopologyVersion > restoreVersion }) || topology.Version > restoreVersion {
		return nil, retry.MarkPermanent(ErrAlreadyRestored)
	}
	var addresses []string
	for _, descriptor := range topology.Nodes {
		addresses = append(addresses, descriptor.ClientAddress)
	}
	hasAddress := func(s *nodev1.NodeStatus, address string) bool { return s.Node.ClientAddress == address }
	if !slices.EqualFunc(statuses, addresses, hasAddress) || int(topology.ReplicaCount) != options.ReplicaCount {
		return nil, retry.MarkPermanent(fmt.Errorf("the earlier restore used replica count %d and the nodes %q, in this order", topology.ReplicaCount, addresses))
	}
	if len(topology.Shards)-1 != options.ShardCount {
		return nil, retry.MarkPermanent(fmt.Errorf("the earlier restore used shard count %d, not %d: repeat it with --shards %[1]d, or restore into empty nodes",
			len(topology.Shards)-1, options.ShardCount))
	}
	return topology, nil
}

// probeNodes makes one attempt to get the status at each address. It checks that the nodes
// are distinct, share a cluster name and answer at their advertised addresses.
func probeNodes(ctx context.Context, connections *Connections, addresses []string) ([]*nodev1.NodeStatus, error) {
	statuses := make([]*nodev1.NodeStatus, len(addresses))
	err := RunAll(len(addresses), func(index int) (err error) {
		statuses[index], err = getStartedStatus(ctx, connections, addresses[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	indexByAddress := make(map[string]int)
	for index, nodeStatus := range statuses {
		if nodeStatus.ClusterName != statuses[0].ClusterName {
			return nil, retry.MarkPermanent(fmt.Errorf("node at %s has cluster name %q, but node at %s has %q",
				addresses[index], nodeStatus.ClusterName, addresses[0], statuses[0].ClusterName))
		}
		for _, address := range []string{nodeStatus.Node.ClientAddress, nodeStatus.Node.PeerAddress} {
			if other, found := indexByAddress[address]; found {
				return nil, retry.MarkPermanent(fmt.Errorf("nodes at %s and %s both advertise address %s", addresses[other], addresses[index], address))
			}
			indexByAddress[address] = index
		}
	}
	return statuses, nil
}

func getStartedStatus(ctx context.Context, connections *Connections, address string) (*nodev1.NodeStatus, error) {
	nodeStatus, err := connections.GetStatus(ctx, address, true)
	if nodeStatus.GetState() == nodev1.NodeStatus_STATE_STARTING {
		err = errors.New("node is still starting")
	}
	if err != nil {
		return nil, fmt.Errorf("get status of node at %s: %w", address, err)
	}
	if advertised := nodeStatus.GetNode().GetClientAddress(); advertised != address {
		other, err := connections.GetStatus(ctx, advertised, true)
		if err != nil || other.GetNode().GetStoreId() != nodeStatus.GetNode().GetStoreId() {
			return nil, errors.Join(fmt.Errorf("node at %s advertises client address %q, but does not answer there", address, advertised), err)
		}
	}
	return nodeStatus, nil
}

func isEmpty(nodeStatus *nodev1.NodeStatus) bool {
	return nodeStatus.State == nodev1.NodeStatus_STATE_EMPTY
}
