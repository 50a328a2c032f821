package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// changeDirectory runs change with the phase held still.
func (n *Node) changeDirectory(ctx context.Context, change func(*phase) error) (*nodev1.Empty, error) {
	if err := n.directoryLock.Acquire(ctx, 1); err != nil {
		return nil, convertError(err)
	}
	defer n.directoryLock.Release(1)
	return &nodev1.Empty{}, convertError(change(n.phase.Load()))
}

// requestReload makes Run read the directory again. The caller holds directoryLock.
func (n *Node) requestReload(identity *nodev1.Identity) {
	n.phase.Store(&phase{state: nodev1.NodeStatus_STATE_STARTING, identity: identity})
	n.reload <- struct{}{}
}

func checkTopology(topology *nodev1.Topology) error {
	if version := format.GetVersion(topology); version > format.CurrentVersion {
		return fmt.Errorf("%w: the cluster has format version %d, but this release supports up to %d", consensus.ErrRefused, version, format.CurrentVersion)
	}
	if count := len(topology.GetShards()); count < 2 || count > int(keyspace.MaxShardCount)+1 {
		return fmt.Errorf("%w: the topology has %d data shards, expected 1 to %d", consensus.ErrRefused, count-1, keyspace.MaxShardCount)
	}
	for shard, placement := range topology.Shards {
		if len(placement.GetNodeIds()) == 0 {
			return fmt.Errorf("%w: the topology places shard %d on no node", consensus.ErrRefused, shard)
		}
	}
	return nil
}

func getJoinIdentity(request *nodev1.JoinRequest) *nodev1.Identity {
	topology := request.Topology
	return &nodev1.Identity{
		ClusterId: topology.GetClusterId(), ClusterName: topology.GetClusterName(),
		NodeId: request.NodeId, StoreId: topology.FindNode(request.NodeId).GetStoreId(),
	}
}

// getAdoptionToken lets the cluster that has erased a damaged store complete the rebuild.
func (n *Node) getAdoptionToken() *nodev1.AdoptionToken {
	return &nodev1.AdoptionToken{ClusterId: cmp.Or(n.lastClusterID.Load(), n.config.ClusterID), ProcessId: n.adoptionID}
}

// acceptsCluster applies Config.ClusterID, which may also name the cluster from whose backup clusterID was restored,
// because after a disaster the configuration is unchanged. restore may be nil.
func (n *Node) acceptsCluster(clusterID uint64, restore *nodev1.Restore) bool {
	return n.config.ClusterID == 0 || n.config.ClusterID == clusterID || n.config.ClusterID == restore.GetSourceClusterId()
}

// mayJoin accepts the source of a restore only during that restore, or to rebuild a store that this process has run.
func (n *Node) mayJoin(topology *nodev1.Topology) bool {
	if topology.Version == RestoreVersion || n.lastClusterID.Load() == topology.ClusterId {
		return n.acceptsCluster(topology.ClusterId, topology.Restore)
	}
	return n.acceptsCluster(topology.ClusterId, nil)
}

// checkJoin returns an error unless the node can execute request, or has done so.
func (n *Node) checkJoin(current *phase, request *nodev1.JoinRequest) (hasJoined bool, err error) {
	identity := getJoinIdentity(request)
	switch err := checkTopology(request.Topology); {
	case err != nil:
		return false, err
	case current.identity.EqualVT(identity):
		return true, nil
	case current.state != nodev1.NodeStatus_STATE_EMPTY || identity.StoreId != current.identity.StoreId:
		return false, fmt.Errorf("%w: join names store %016x, but the node has store %016x in state %s",
			consensus.ErrRefused, identity.StoreId, current.identity.StoreId, current.state)
	case identity.ClusterName != n.config.ClusterName:
		return false, fmt.Errorf("%w: cluster name %q, but this node has cluster-name %q", consensus.ErrRefused, identity.ClusterName, n.config.ClusterName)
	case !n.mayJoin(request.Topology):
		return false, fmt.Errorf("%w: cluster ID %d, but this node has cluster-id %d", consensus.ErrRefused, identity.ClusterId, n.config.ClusterID)
	// The controller of an earlier release adopts a directory at any location.
	case request.Topology.FindNode(request.NodeId).GetLocation() != *n.location.Load() && !request.AcceptsLocation:
		return false, fmt.Errorf(`%w: the cluster has not recorded the location %s; mount the node's volumes, or run "onelog node replace %d"`,
			consensus.ErrRefused, *n.location.Load(), request.NodeId)
	}
	if err := request.Topology.CheckLostNodes(); err != nil {
		return false, fmt.Errorf("%w: %w", consensus.ErrRefused, err)
	}
	return false, nil
}

// Join returns once the new store is open.
func (v *service) Join(ctx context.Context, request *nodev1.JoinRequest) (*nodev1.Empty, error) {
	n, identity := v.node, getJoinIdentity(request)
	result, err := n.changeDirectory(ctx, func(current *phase) error {
		if hasJoined, err := n.checkJoin(current, request); err != nil || hasJoined {
			return err
		}
		if err := n.directory.CheckSubdirectoriesAreEmpty(); err != nil {
			return fmt.Errorf("%w: restart the node, because a volume may have been mounted after its start: %s", consensus.ErrRefused, err.Error())
		}
		if prepared, err := n.directory.LoadPreparedJoin(); err != nil {
			return err
		} else if prepared != nil && getJoinIdentity(prepared).EqualVT(identity) {
			// Only the first topology names the voters that the other nodes wait for.
			request = prepared
		}
		n.config.Logger.Info("joining the cluster", "node_id", identity.NodeId, "cluster_name", identity.ClusterName)
		if err := n.createStore(context.WithoutCancel(ctx), identity, request); err != nil {
			n.requestReload(&nodev1.Identity{})
			return fmt.Errorf("create store: %w", err)
		}
		n.requestReload(identity)
		return nil
	})
	for err == nil && n.phase.Load().state == nodev1.NodeStatus_STATE_STARTING {
		time.Sleep(5 * time.Millisecond)
		err = convertError(ctx.Err())
	}
	return result, err
}

func (v *service) SetTopology(ctx context.Context, topology *nodev1.Topology) (*nodev1.Empty, error) {
	return v.node.changeDirectory(ctx, func(current *phase) error {
		if current.store == nil {
			return fmt.Errorf("the node has no open store: its state is %s", current.state)
		}
		return current.store.replaceTopology(topology)
	})
}

// replaceTopology takes only the format versions and the trust number of a topology that is not newer. The caller holds directoryLock.
func (s *store) replaceTopology(topology *nodev1.Topology) error {
	n := s.node
	previous := n.LoadTopology()
	switch err := checkTopology(topology); {
	case err != nil:
		return err
	case topology.ClusterId != previous.ClusterId || len(topology.Shards) != len(previous.Shards):
		return fmt.Errorf("%w: the topology is for cluster %016x, but this is cluster %016x", consensus.ErrRefused, topology.ClusterId, previous.ClusterId)
	}
	if topology = format.MergeTopologies(previous, topology); topology == previous {
		return nil
	}
	// A full disk must not delay a revocation.
	if n.config.OnTopology != nil {
		n.config.OnTopology(topology)
	}
	if err := topology.CheckStoreIsCurrent(s.identity.NodeId, s.identity.StoreId); err != nil {
		if topology.FencesStore(s.identity.NodeId, s.identity.StoreId) {
			s.reportDamage(err)
			// The node passes the fence on to other lost stores.
			n.topology.Store(topology)
			return n.directory.WriteTopology(topology)
		}
		followsTrust := topology.TrustNumber > previous.TrustNumber || s.isMissingFromTrustedPlan.Load()
		if followsTrust && topology.UndoesReplacement(previous, s.identity.NodeId, s.identity.StoreId) {
			s.isMissingFromTrustedPlan.Store(true)
			return nil
		}
		own := &nodev1.NodeStatus{}
		if err := s.addReplicaStatus(s.ctx, own); err != nil {
			return err
		}
		// Otherwise the controller takes the store back, in a later topology.
		if !format.HasTrustedReplica(topology, own.Replicas) {
			s.reportDamage(err)
		}
		return nil
	}
	if err := n.directory.WriteTopology(topology); err != nil {
		return err
	}
	n.topology.Store(topology)
	if topology.Version > previous.Version {
		s.isMissingFromTrustedPlan.Store(false)
	}
	if format.GetVersion(topology) > format.GetReservedVersion(previous) {
		s.transport.RepeatHandshakes()
	}
	s.postToAll((*worker).applyTopology)
	return nil
}

func (v *service) GetTopology(ctx context.Context, _ *nodev1.Empty) (*nodev1.Topology, error) {
	if err := v.node.checkEndpoint(ctx); err != nil {
		return nil, convertError(err)
	}
	if topology := v.node.LoadTopology(); topology != nil {
		v.node.SetProcessHeader(ctx, topology)
		return topology, nil
	}
	return nil, convertError(errors.New("the node has not joined a cluster"))
}

func (v *service) EraseStore(ctx context.Context, request *nodev1.EraseStoreRequest) (*nodev1.Empty, error) {
	n := v.node
	return n.changeDirectory(ctx, func(current *phase) error {
		if current.state != nodev1.NodeStatus_STATE_DAMAGED || request.StoreId != current.identity.StoreId {
			return fmt.Errorf("%w: erase names store %016x, but the node has store %016x in state %s",
				consensus.ErrRefused, request.StoreId, current.identity.StoreId, current.state)
		}
		if nodev1.IsLostStoreProblem(current.problem) {
			return fmt.Errorf("%w: a recovery has fenced the store, so only an operator may erase it", consensus.ErrRefused)
		}
		storeIDs := append([]uint64{request.StoreId}, request.NodeStoreIds...)
		if err := n.directory.CheckErasure(storeIDs); err != nil {
			return fmt.Errorf("%w: %s", consensus.ErrRefused, err.Error())
		}
		n.config.Logger.Info("erasing the damaged store")
		if err := n.directory.BeginErasure(storeIDs); err != nil {
			return err
		}
		n.requestReload(&nodev1.Identity{})
		return nil
	})
}
