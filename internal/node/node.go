// Package node runs the replicas of one process: workers, recovery, flushing,
// snapshots, and the life cycle of the store.
//
// A node is empty until it joins a cluster, then active. An old disk, or corruption
// beyond single replicas, makes it damaged: it leaves Raft at once, and becomes empty
// again only after the removal of its replicas has committed.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// phase is the immutable description of a node's current state.
type phase struct {
	state    nodev1.NodeStatus_State
	identity *nodev1.Identity
	// store is not nil while the node is active or stopping.
	store   *store
	problem string
	// isStoreIDFromDisk is set if an empty node has read its store ID from a prepared join.
	isStoreIDFromDisk bool
}

// Node is one member of a cluster.
type Node struct {
	config    Config
	directory datadir.Directory
	lock      io.Closer
	metrics   *metrics
	leaders   *leaders.Table
	// checkedCallers maps a registered client address to the ID of the process that last answered there.
	checkedCallers sync.Map

	phase    atomic.Pointer[phase]
	topology atomic.Pointer[nodev1.Topology]
	// location is the result of Config.GetLocation when the directory was last read.
	location atomic.Pointer[string]
	// isAddressOwn is set while this process answers at the registered address, and isAddressTaken while another does.
	isAddressConfirmed, isAddressOwn, isAddressTaken atomic.Bool
	// detachedTopology routes to this process, if it is a cluster's only node and has not reached itself.
	detachedTopology atomic.Pointer[nodev1.Topology]
	// createdStoreID is set by a Join whose store ID this process has drawn, until that store is opened.
	createdStoreID atomic.Uint64
	// lastClusterID is the cluster of the last store of this process, or 0. adoptionID is AdoptionToken.process_id.
	lastClusterID atomic.Uint64
	adoptionID    uint64
	// directoryLock serializes the changes of the identity, the topology and the phase.
	directoryLock *semaphore.Weighted
	// reload tells Run that Join or EraseStore has changed the directory.
	reload           chan struct{}
	saturationEvents chan struct{}
	drainConnections func()
}

// New locks the data directory, and checks that it belongs to the configured cluster.
func New(config Config) (*Node, error) {
	if err := config.resolveDefaults(); err != nil {
		return nil, err
	}
	n := &Node{
		config: config, adoptionID: rand.Uint64(), leaders: leaders.NewTable(),
		directoryLock: semaphore.NewWeighted(1), reload: make(chan struct{}, 1), saturationEvents: make(chan struct{}, 1), drainConnections: func() {},
	}
	n.phase.Store(&phase{state: nodev1.NodeStatus_STATE_STARTING, identity: &nodev1.Identity{}})
	n.location.Store(new(string))
	// A node that advertises no address serves only its own process.
	n.isAddressConfirmed.Store(config.ClientAddress == "")
	var err error
	n.directory, n.lock, err = datadir.Open(config.FS, config.DataDirectory, config.Logger)
	if err != nil {
		return nil, err
	}
	identity, err := n.directory.LoadIdentity()
	if errors.Is(err, disk.ErrCorrupt) {
		err = nil // Run reports it.
	} else if identity != nil && identity.ClusterName != config.ClusterName {
		err = fmt.Errorf("data directory %s belongs to another cluster: its cluster name is %q, but cluster-name is %q",
			config.DataDirectory, identity.ClusterName, config.ClusterName)
	}
	if err == nil {
		n.metrics, err = newMetrics(n)
	}
	if err != nil {
		return nil, errors.Join(err, n.lock.Close())
	}
	return n, nil
}

// GetLeaders returns the leaders that the node's replicas know.
func (n *Node) GetLeaders() *leaders.Table { return n.leaders }

// Run serves until ctx ends or the disk fails, and then unlocks the directory.
func (n *Node) Run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, n.lock.Close()) }()
	listener, err := n.config.Network.Listen(ctx, n.config.PeerListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	var acceptor sync.WaitGroup
	acceptor.Go(func() { n.acceptPeers(listener) })
	defer acceptor.Wait()
	defer listener.Close()

	for err == nil && ctx.Err() == nil {
		err = n.runDirectory(ctx)
	}
	n.setPhase(&phase{state: nodev1.NodeStatus_STATE_STOPPING, identity: n.phase.Load().identity})
	return err
}

// runDirectory serves the directory's content until that changes or ctx ends.
func (n *Node) runDirectory(ctx context.Context) error {
	if n.config.GetLocation != nil {
		n.location.Store(new(n.config.GetLocation()))
	}
	identity, err := n.directory.LoadIdentity()
	if identity == nil {
		n.topology.Store(nil)
		identity = &nodev1.Identity{StoreId: rand.Uint64() | 1}
	} else {
		err = n.runStore(ctx, identity)
	}
	switch {
	case errors.Is(err, disk.ErrCorrupt):
		n.config.Logger.Error("the store is damaged, and will be rebuilt from its peers", "error", err)
		if markError := n.directory.RecordDamage(err); markError != nil {
			n.config.Logger.Error("cannot record the damage", "error", markError)
		}
		n.setPhase(&phase{state: nodev1.NodeStatus_STATE_DAMAGED, identity: identity, problem: n.directory.DescribeDamage(err)})
		defer n.startTopologyPolls(ctx)()
	case err != nil || ctx.Err() != nil:
		return err
	default:
		n.config.Logger.Info("the data directory is empty; waiting to be added to a cluster", "location", *n.location.Load())
		empty, err := n.createEmptyPhase()
		if err != nil {
			return err
		}
		n.setPhase(empty)
	}
	select {
	case <-n.reload:
	case <-ctx.Done():
	}
	return nil
}

// runStore returns nil only when ctx has ended.
func (n *Node) runStore(ctx context.Context, identity *nodev1.Identity) error {
	n.setPhase(&phase{state: nodev1.NodeStatus_STATE_STARTING, identity: identity})
	topology, needsMark, err := n.directory.LoadTopology()
	// This precedes the report of any damage, after which the store's cluster would rebuild the node.
	if !n.acceptsCluster(identity.ClusterId, topology.GetRestore()) {
		return fmt.Errorf("the data directory %s belongs to cluster %d, but cluster-id is %d; mount this node's volume, or correct cluster-id or ONELOG_CLUSTER_ID",
			n.config.DataDirectory, identity.ClusterId, n.config.ClusterID)
	}
	n.lastClusterID.Store(identity.ClusterId)
	if err := errors.Join(err, n.directory.DiscardPreparedJoin()); err != nil {
		return err
	}
	if n.config.OnStoredTopology != nil {
		n.config.OnStoredTopology(ctx, topology)
	}
	n.topology.Store(topology)
	if err := n.directory.CheckDamage(); err != nil {
		return err
	}
	if topology.FencesStore(identity.NodeId, identity.StoreId) {
		return fmt.Errorf("%w: %w", topology.CheckStoreIsCurrent(identity.NodeId, identity.StoreId), disk.ErrCorrupt)
	}
	if err := topology.CheckLostNodes(); err != nil {
		return err
	}
	if err := n.checkPeerReleases(ctx, identity, topology); err != nil {
		return err
	}
	// After each refusal above, the release that has written the directory can still open it.
	if needsMark {
		if err := n.directory.WriteTopology(topology); err != nil {
			return err
		}
	}
	if err := n.directory.CheckSubdirectories(identity); err != nil {
		return err
	}
	if err := n.directory.UpdateCopies(); err != nil {
		return err
	}
	s, err := openStore(n, identity)
	if err != nil {
		return err
	}
	n.setPhase(&phase{state: nodev1.NodeStatus_STATE_ACTIVE, identity: identity, store: s})
	s.startJob(s.labelWhenCurrent)
	select {
	case <-ctx.Done():
		n.setPhase(&phase{state: nodev1.NodeStatus_STATE_STOPPING, identity: identity, store: s})
		s.handOverLeadership()
		n.drainConnections()
	case <-s.ctx.Done():
	}
	n.setPhase(&phase{state: nodev1.NodeStatus_STATE_STARTING, identity: identity})
	err = s.close()
	if labelError := n.directory.RestoreLabels(identity.StoreId); labelError != nil {
		n.config.Logger.Warn("cannot restore the labels of the store", "error", labelError)
	}
	return err
}

// setPhase waits for a Join, SetTopology or EraseStore that is in progress.
func (n *Node) setPhase(next *phase) {
	_ = n.directoryLock.Acquire(context.Background(), 1)
	defer n.directoryLock.Release(1)
	n.phase.Store(next)
}

func (n *Node) acceptPeers(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// The usual cause, a lack of file descriptors, is transient.
			time.Sleep(transport.TickInterval)
			continue
		}
		if s := n.phase.Load().store; s == nil || !s.startJob(func() { s.transport.ServeConnection(socket) }) {
			_ = socket.Close()
		}
	}
}

// LoadTopology returns the node's copy of the topology, which is immutable, or
// nil before the node has joined.
func (n *Node) LoadTopology() *nodev1.Topology { return n.topology.Load() }

// GetNodeID returns the node's ID, or 0 before it has joined.
func (n *Node) GetNodeID() uint32 { return n.phase.Load().identity.NodeId }

// DescribeEmptyNode returns what a node without a store knows of its cluster, or nil for any other node.
func (n *Node) DescribeEmptyNode() *onelogv1.Routing {
	if n.phase.Load().state != nodev1.NodeStatus_STATE_EMPTY {
		return nil
	}
	return &onelogv1.Routing{ClusterName: n.config.ClusterName}
}

// IsReady reports whether every replica that the node should host has caught up, and the node has no fault.
func (n *Node) IsReady() bool {
	current := n.phase.Load()
	return current.state == nodev1.NodeStatus_STATE_ACTIVE && current.store.isReady() && !current.store.health.HasFault() && n.LoadRoutingTopology() != nil
}

// IsLagging reports whether a replica has fallen behind since it caught up. The node then serves, but completes no majority.
func (n *Node) IsLagging() bool {
	s := n.phase.Load().store
	return s != nil && slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isLagging.Load() })
}

// HasClusterTime reports whether GetClusterTime returns more than the node's own wall clock.
func (n *Node) HasClusterTime() bool {
	s := n.phase.Load().store
	return s != nil && s.getClusterTime(s.transport.GetElapsedMilli()) != 0
}

// IsMetadataLeader reports whether this node leads the metadata group.
func (n *Node) IsMetadataLeader() bool {
	s := n.phase.Load().store
	return s != nil && s.leadsMetadata.Load() && n.isAddressConfirmed.Load()
}

// SelectLoop returns the loop for a new client connection, or nil while the store is closed.
// The loop and its connections end with the store.
func (n *Node) SelectLoop(class request.Class) *eventloop.Loop {
	s := n.phase.Load().store
	if s == nil {
		return nil
	}
	return s.selectLoop(class)
}

// SetDrain names what a graceful stop calls before it ends the loops. It must precede Run.
func (n *Node) SetDrain(drainConnections func()) { n.drainConnections = drainConnections }

// GetService returns the node's control interface.
func (n *Node) GetService() nodev1.NodeServer { return &service{node: n} }
