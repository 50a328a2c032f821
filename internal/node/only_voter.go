package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wakeup"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// An only voter's disk may be from before its shard had other voters. So after a start it stays inactive until each node
// that may have one has reported its replicas. Those are the shard's nodes in the current plan, or all nodes if
// the plan cannot be read. See journal/old-only-voter-beside-outdated-nodes.md.

var errOnlyVotersWait = errors.New("only voters wait for the reports of other nodes")

// voterSearch collects those reports while an only voter waits.
type voterSearch struct {
	wakeup chan struct{}
	// report is nil until the first round has ended.
	report atomic.Pointer[voterReport]
	// roundCount counts the finished rounds, and belongs to runVoterSearch.
	roundCount int
}

// voterReport is the immutable result of one round.
type voterReport struct {
	// plan is nil if it could not be read. topology is the plan's, or else the node's.
	plan     *adminv1.Plan
	topology *nodev1.Topology
	// statuses is parallel to topology.Nodes, and nil for a node that was not asked or gave no valid answer.
	statuses []*nodev1.NodeStatus
}

// mayHaveVoter reports whether a node may have a voter of a shard.
func (r *voterReport) mayHaveVoter(descriptor *nodev1.NodeDescriptor, shard uint32) bool {
	if slices.Contains(r.topology.LostStoreIds, descriptor.StoreId) {
		return false
	}
	return r.plan == nil || slices.Contains(r.topology.Shards[shard].NodeIds, descriptor.Id) || slices.Contains(r.plan.Targets[shard].GetNodeIds(), descriptor.Id)
}

// describeWait returns why the only voter of shard, on nodeID, must stay inactive, or "" if it need not. r may be nil.
func (r *voterReport) describeWait(nodeID, shard uint32, isOutdatedBy func(*nodev1.ReplicaStatus) bool) string {
	const prefix = "the disk may be old: the replica is the only voter of its membership"
	if r == nil {
		return prefix + ", and the other nodes have not answered"
	}
	var silentNodeIDs []uint32
	for index, descriptor := range r.topology.Nodes {
		status := r.statuses[index]
		switch {
		case descriptor.Id == nodeID || !r.mayHaveVoter(descriptor, shard):
		case slices.ContainsFunc(status.GetReplicas(), func(other *nodev1.ReplicaStatus) bool { return other.ShardId == shard && isOutdatedBy(other) }):
			return fmt.Sprintf("%s, but node %d has a later membership", prefix, descriptor.Id)
		// A node without a topology cannot show that r.topology is the newest. The metadata group must not wait for it to get one, which takes a controller.
		case status == nil, r.plan == nil && status.TopologyVersion == 0 && shard != keyspace.MetadataShard:
			silentNodeIDs = append(silentNodeIDs, descriptor.Id)
		}
	}
	switch {
	case len(silentNodeIDs) == 0:
		return ""
	case r.plan == nil:
		return fmt.Sprintf("%s, and neither a metadata leader nor nodes %v have answered", prefix, silentNodeIDs)
	default:
		return fmt.Sprintf("%s, and nodes %v, which may have become voters, have not answered", prefix, silentNodeIDs)
	}
}

// updateOnlyVoterWait must precede each CanActivate.
func (s *store) updateOnlyVoterWait(hosted *hostedReplica) {
	if hosted.needsVoterReport() {
		reason := s.voterSearch.report.Load().describeWait(s.identity.NodeId, hosted.GetShard(), hosted.IsOutdatedBy)
		if hosted.SetOnlyVoterWait(reason); reason != "" {
			wakeup.Signal(s.voterSearch.wakeup)
		}
	}
}

func (h *hostedReplica) needsVoterReport() bool {
	return !h.evidence.isCreated && h.IsUnverifiedOnlyVoter()
}

// runVoterSearch runs until the store stops.
func (s *store) runVoterSearch() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.voterSearch.wakeup:
			_ = retry.Run(s.ctx, s.updateVoterReport) // It fails only when the store stops.
		}
	}
}

// updateVoterReport runs one round. It returns nil if no replica needs one.
func (s *store) updateVoterReport() error {
	var shards []uint32
	for _, w := range s.workers {
		waiting, err := callWorker(s.ctx, w, func() (waiting []uint32, _ error) {
			for _, hosted := range w.replicas {
				if hosted.needsVoterReport() && !w.isRevoked(hosted) {
					waiting = append(waiting, hosted.GetShard())
				}
			}
			return waiting, nil
		})
		if err != nil {
			return err
		}
		shards = append(shards, waiting...)
	}
	if len(shards) == 0 {
		return nil
	}
	if err := s.waitForUnknownPeers(shards); err != nil {
		return err
	}
	s.voterSearch.report.Store(s.collectVoterReport(shards))
	s.voterSearch.roundCount++
	s.postToAll(func(w *worker) { w.activateReplicas() })
	return errOnlyVotersWait
}

// waitForUnknownPeers delays a store that lacks the marker of one of shards, and has no node to ask. The nodes
// that have joined since its topology redial several times meanwhile, and their handshakes reveal an old disk.
func (s *store) waitForUnknownPeers(shards []uint32) error {
	topology := s.node.LoadTopology()
	hasOtherNode := slices.ContainsFunc(topology.Nodes, func(descriptor *nodev1.NodeDescriptor) bool {
		return descriptor.Id != s.identity.NodeId && !slices.Contains(topology.LostStoreIds, descriptor.StoreId)
	})
	if hasOtherNode || !slices.ContainsFunc(shards, func(shard uint32) bool { return !s.config.Marker.IsCurrent(shard) }) {
		return nil
	}
	return clock.Sleep(s.ctx, transport.ResponseTimeout)
}

func (s *store) collectVoterReport(shards []uint32) *voterReport {
	report := &voterReport{plan: s.fetchPlan(), topology: s.node.LoadTopology()}
	if report.plan != nil {
		report.topology = report.plan.Topology
	}
	report.statuses = make([]*nodev1.NodeStatus, len(report.topology.Nodes))
	var mutex sync.Mutex
	s.callNodes(s.ctx, report.topology, func(descriptor *nodev1.NodeDescriptor) bool {
		return descriptor.Id != s.identity.NodeId && slices.ContainsFunc(shards, func(shard uint32) bool { return report.mayHaveVoter(descriptor, shard) })
	}, func(ctx context.Context, index int, connection grpc.ClientConnInterface) {
		status, err := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{})
		if err == nil && isValidVoterStatus(report.topology, report.topology.Nodes[index].Id, status) {
			mutex.Lock()
			defer mutex.Unlock()
			report.statuses[index] = status
		}
	})
	return report
}

// isValidVoterStatus rejects the status of another node, and one with a newer topology, which may name other nodes.
func isValidVoterStatus(topology *nodev1.Topology, nodeID uint32, status *nodev1.NodeStatus) bool {
	return status.State != nodev1.NodeStatus_STATE_STARTING && status.TopologyVersion <= topology.Version &&
		(status.ClusterId == 0 || status.ClusterId == topology.ClusterId && status.Node.GetId() == nodeID)
}

// fetchPlan reads the plan linearizably. It returns nil if that fails, or if a recovery has superseded the plan.
func (s *store) fetchPlan() *adminv1.Plan {
	topology := s.node.LoadTopology()
	if len(topology.Nodes) == 1 {
		// The plan can exempt no node, and an only node need not be at its registered address.
		return nil
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var current atomic.Pointer[adminv1.Plan]
	s.callNodes(ctx, topology, func(descriptor *nodev1.NodeDescriptor) bool {
		return slices.Contains(topology.Shards[keyspace.MetadataShard].NodeIds, descriptor.Id)
	}, func(ctx context.Context, _ int, connection grpc.ClientConnInterface) {
		plan, _ := adminv1.NewAdminClient(connection).GetPlan(ctx, &adminv1.GetPlanRequest{})
		if planned := plan.GetTopology(); planned.GetClusterId() == topology.ClusterId && planned.GetVersion() >= topology.Version && len(planned.GetShards()) == len(topology.Shards) {
			current.Store(plan)
			cancel()
		}
	})
	return current.Load()
}

// callNodes runs call concurrently for the selected nodes, with their indexes in topology.Nodes, for at most ResponseTimeout.
// A link may be cut, so each round after the first also calls them through a relay, which is each node in turn.
func (s *store) callNodes(ctx context.Context, topology *nodev1.Topology, isSelected func(*nodev1.NodeDescriptor) bool, call func(context.Context, int, grpc.ClientConnInterface)) {
	ctx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	var relay *grpc.ClientConn
	if count := s.voterSearch.roundCount; count > 0 {
		if relay, _ = s.config.Dial(topology.Nodes[count%len(topology.Nodes)].ClientAddress); relay != nil {
			defer relay.Close()
		}
	}
	var calls sync.WaitGroup
	for index, descriptor := range topology.Nodes {
		if !isSelected(descriptor) {
			continue
		}
		connection, err := s.config.Dial(descriptor.ClientAddress)
		if err != nil {
			continue
		}
		calls.Go(func() {
			defer connection.Close()
			call(ctx, index, connection)
		})
		if relay != nil {
			calls.Go(func() {
				call(ctx, index, rpc.RelayedConnection{ClientConnInterface: connection, Relay: relay, Address: descriptor.ClientAddress})
			})
		}
	}
	calls.Wait()
}
