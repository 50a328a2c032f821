package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/wakeup"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxNodesPerRequest bounds the nodes that one Admin call names.
const maxNodesPerRequest = 1000

// transientError is a refusal that depends on the present state of the nodes, such as an election.
type transientError struct{ error }

// convertRefusal tells the client whether to repeat the call: it does after codes.Aborted.
func convertRefusal(err error) error {
	if _, isTransient := errors.AsType[transientError](err); isTransient {
		return status.Error(codes.Aborted, err.Error())
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}

// markProbeFailure marks a failure to reach a node as transient.
func markProbeFailure(err error) error {
	if err == nil || retry.IsPermanent(err) {
		return err
	}
	return transientError{err}
}

// adminService edits the plan with compare-and-set, as one more writer beside
// the reconciler.
type adminService struct {
	adminv1.UnimplementedAdminServer
	dial          DialFunc
	metadata      metadata
	roundRequests chan<- struct{}
}

func (s *adminService) GetPlan(ctx context.Context, _ *adminv1.GetPlanRequest) (*adminv1.Plan, error) {
	stored, err := s.loadPlan(ctx)
	return stored.plan, err
}

func (s *adminService) Reconcile(ctx context.Context, _ *adminv1.ReconcileRequest) (*adminv1.Plan, error) {
	stored, err := s.loadPlan(ctx)
	s.requestRound()
	return stored.plan, err
}

func (s *adminService) requestRound() {
	wakeup.Signal(s.roundRequests)
}

func (s *adminService) loadPlan(ctx context.Context) (storedPlan, error) {
	if !s.metadata.node.IsMetadataLeader() {
		return storedPlan{}, status.Error(codes.Unavailable, "node does not lead the metadata group")
	}
	stored, err := s.metadata.loadPlan(ctx, storedPlan{})
	if err != nil {
		return storedPlan{}, status.Error(codes.Unavailable, err.Error())
	}
	return stored, nil
}

func inspectNothing(*Connections, *nodev1.Topology) error { return nil }

// editPlan calls inspect once, which may be slow, and then commits edit, which
// is repeated on a newer plan after a conflict. An error of either refuses the call.
func (s *adminService) editPlan(ctx context.Context, nodeCount int, inspect func(*Connections, *nodev1.Topology) error, edit func(*adminv1.Plan) error) (*adminv1.Plan, error) {
	if nodeCount < 1 || nodeCount > maxNodesPerRequest {
		return nil, status.Errorf(codes.InvalidArgument, "node count %d is outside the range 1 to %d", nodeCount, maxNodesPerRequest)
	}
	stored, err := s.loadPlan(ctx)
	if err != nil {
		return nil, err
	}
	connections := NewConnections(s.dial)
	defer connections.Close()
	if err := inspect(connections, stored.plan.Topology); err != nil {
		return nil, convertRefusal(err)
	}
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if stored, err = s.loadPlan(ctx); err != nil {
			return nil, err
		}
		plan := stored.plan.CloneVT()
		if err := edit(plan); err != nil {
			return nil, convertRefusal(err)
		}
		if plan.EqualVT(stored.plan) {
			return plan, nil
		}
		plan.Topology.Version++
		if _, err = s.metadata.storePlan(ctx, plan, stored.version); err == nil {
			s.requestRound()
			return plan, nil
		} else if !errors.Is(err, errConflict) {
			break
		}
	}
	return nil, status.Error(codes.Unavailable, err.Error())
}

func (s *adminService) AddNodes(ctx context.Context, request *adminv1.AddNodesRequest) (*adminv1.Plan, error) {
	var statuses []*nodev1.NodeStatus
	probe := func(connections *Connections, _ *nodev1.Topology) (err error) {
		statuses, err = probeNodes(ctx, connections, request.ClientAddresses)
		return markProbeFailure(err)
	}
	return s.editPlan(ctx, len(request.ClientAddresses), probe, func(plan *adminv1.Plan) error {
		for _, nodeStatus := range statuses {
			if err := addNode(plan.Topology, nodeStatus); err != nil {
				return fmt.Errorf("add node at %s: %w", nodeStatus.Node.ClientAddress, err)
			}
		}
		planner.Retarget(plan)
		return nil
	})
}

func addNode(topology *nodev1.Topology, nodeStatus *nodev1.NodeStatus) error {
	for _, known := range topology.Nodes {
		if known.ClientAddress == nodeStatus.Node.ClientAddress {
			if known.State == nodev1.NodeDescriptor_STATE_DRAINING {
				known.State = nodev1.NodeDescriptor_STATE_ACTIVE
			}
			planner.AcceptProcess(known, nodeStatus)
			return planner.CheckIdentity(topology, known.Id, nodeStatus)
		}
	}
	if err := checkMembersMayChange(topology); err != nil {
		return err
	}
	if !isEmpty(nodeStatus) {
		return errors.New("its data directory is not empty")
	}
	descriptor := nodeStatus.Node.CloneVT()
	descriptor.Id = topology.NextNodeId
	if err := checkAddresses(topology, descriptor.Id, nodeStatus); err != nil {
		return err
	}
	topology.Nodes = append(topology.Nodes, descriptor)
	topology.NextNodeId++
	return nil
}

// checkAddresses checks that the node that reported nodeStatus can become nodeID.
func checkAddresses(topology *nodev1.Topology, nodeID uint32, nodeStatus *nodev1.NodeStatus) error {
	for _, other := range topology.Nodes {
		if other.Id != nodeID && (other.ClientAddress == nodeStatus.Node.ClientAddress || other.PeerAddress == nodeStatus.Node.PeerAddress) {
			return fmt.Errorf("node %d already has client address %s and peer address %s", other.Id, other.ClientAddress, other.PeerAddress)
		}
	}
	return planner.CheckIdentity(topology, nodeID, nodeStatus)
}

func (s *adminService) DrainNodes(ctx context.Context, request *adminv1.NodeSelection) (*adminv1.Plan, error) {
	var survey *Survey
	return s.editPlan(ctx, len(request.NodeIds), surveyInto(ctx, &survey), func(plan *adminv1.Plan) error {
		if err := checkNodeIDs(plan.Topology, request.NodeIds); err != nil {
			return err
		}
		planner.RemoveRetainingNodes(plan.Topology.RetainingNodes, func(nodeID uint32) bool {
			return slices.Contains(request.NodeIds, nodeID) && !planner.IsServing(planner.FindNode(plan.Topology, nodeID), survey.Statuses[nodeID])
		})
		// A repeated call finds the nodes draining or removed, and is not checked again.
		isRepeated := true
		for _, nodeID := range request.NodeIds {
			if descriptor := planner.FindNode(plan.Topology, nodeID); descriptor != nil && descriptor.State != nodev1.NodeDescriptor_STATE_DRAINING {
				descriptor.State, isRepeated = nodev1.NodeDescriptor_STATE_DRAINING, false
			}
		}
		if isRepeated {
			return nil
		}
		if err := checkDrain(plan.Topology, survey, request.NodeIds); err != nil {
			return err
		}
		planner.Retarget(plan)
		return nil
	})
}

// checkNodeIDs accepts the IDs of present and of removed nodes.
func checkNodeIDs(topology *nodev1.Topology, nodeIDs []uint32) error {
	for _, nodeID := range nodeIDs {
		if nodeID == 0 || nodeID >= topology.NextNodeId {
			return fmt.Errorf("node %d is not in the cluster", nodeID)
		}
	}
	return nil
}

// checkDrain refuses a drain that leaves too few running nodes, or that concerns
// a shard that cannot change its membership.
func checkDrain(topology *nodev1.Topology, survey *Survey, nodeIDs []uint32) error {
	if err := checkMembersMayChange(topology); err != nil {
		return err
	}
	var remainingCount, runningCount uint32
	for _, descriptor := range topology.Nodes {
		if descriptor.State != nodev1.NodeDescriptor_STATE_DRAINING {
			remainingCount++
		}
		if descriptor.State == nodev1.NodeDescriptor_STATE_ACTIVE && planner.IsServing(descriptor, survey.Statuses[descriptor.Id]) {
			runningCount++
		}
	}
	if runningCount < topology.ReplicaCount {
		err := fmt.Errorf("draining nodes %v would leave %d running nodes for %d replicas per shard; add nodes first", nodeIDs, runningCount, topology.ReplicaCount)
		if remainingCount < topology.ReplicaCount {
			return err
		}
		return transientError{err}
	}
	if err := checkReplicasAfterDrain(topology, survey, nodeIDs); err != nil {
		return err
	}
	for id, placement := range topology.Shards {
		isAffected := slices.ContainsFunc(placement.NodeIds, func(nodeID uint32) bool { return slices.Contains(nodeIDs, nodeID) })
		if isAffected && !survey.Shards[id].HasConfirmedLeader() {
			return transientError{fmt.Errorf("shard %d on nodes %v has no leader with a quorum, so its replicas cannot move", id, placement.NodeIds)}
		}
	}
	return nil
}

func (s *adminService) RemoveNodes(ctx context.Context, request *adminv1.NodeSelection) (*adminv1.Plan, error) {
	var survey *Survey
	return s.editPlan(ctx, len(request.NodeIds), surveyInto(ctx, &survey), func(plan *adminv1.Plan) error {
		if err := checkNodeIDs(plan.Topology, request.NodeIds); err != nil {
			return err
		}
		for _, nodeID := range request.NodeIds {
			descriptor := planner.FindNode(plan.Topology, nodeID)
			if descriptor == nil {
				continue // An earlier call has removed it.
			}
			if descriptor.State != nodev1.NodeDescriptor_STATE_DRAINING {
				return fmt.Errorf("node %d is not drained", nodeID)
			}
			if count := countShardsOnNode(plan, survey, nodeID); count > 0 {
				return transientError{fmt.Errorf("node %d still has replicas of %d shards", nodeID, count)}
			}
		}
		plan.Topology.Nodes = slices.DeleteFunc(plan.Topology.Nodes, func(node *nodev1.NodeDescriptor) bool { return slices.Contains(request.NodeIds, node.Id) })
		return nil
	})
}

// countShardsOnNode counts the shards that are placed on a node or have a member there.
func countShardsOnNode(plan *adminv1.Plan, survey *Survey, nodeID uint32) int {
	count := 0
	for id, placement := range plan.Topology.Shards {
		if slices.Contains(placement.NodeIds, nodeID) || slices.Contains(plan.Targets[uint32(id)].GetNodeIds(), nodeID) ||
			planner.FindMember(survey.Shards[id].Membership, nodeID) != nil {
			count++
		}
	}
	return count
}

func (s *adminService) SetNodeAddress(ctx context.Context, request *adminv1.SetNodeAddressRequest) (*adminv1.Plan, error) {
	var nodeStatus *nodev1.NodeStatus
	probe := func(connections *Connections, topology *nodev1.Topology) (err error) {
		if nodeStatus, err = getStartedStatus(ctx, connections, request.ClientAddress); err != nil {
			return markProbeFailure(err)
		}
		if known := planner.FindNode(topology, request.NodeId); known != nil && known.ClientAddress != nodeStatus.Node.ClientAddress {
			if old, err := connections.GetStatus(ctx, known.ClientAddress, true); err == nil && planner.IsServing(known, old) && old.Node.ClientAddress == known.ClientAddress {
				return fmt.Errorf("node %d still runs at %s; stop it first", known.Id, known.ClientAddress)
			}
			if planner.NeedsRebuild(nodeStatus) || nodeStatus.Node.StoreId != known.StoreId {
				return checkStoreMayBeAbandoned(pollTopology(ctx, topology, connections.GetStatus), known)
			}
		}
		return nil
	}
	return s.editPlan(ctx, 1, probe, func(plan *adminv1.Plan) error {
		descriptor := planner.FindNode(plan.Topology, request.NodeId)
		if descriptor == nil {
			return fmt.Errorf("node %d is not in the cluster", request.NodeId)
		}
		// A process with this node's ID proves that no other node runs at its addresses. An empty one may be that other node.
		checkNode := checkAddresses
		if nodeStatus.Node.Id != 0 {
			checkNode = planner.CheckIdentity
		}
		if err := checkNode(plan.Topology, descriptor.Id, nodeStatus); err != nil {
			return err
		}
		plan.Topology.SetAddresses(descriptor, nodeStatus.Node)
		planner.AcceptProcess(descriptor, nodeStatus)
		if request.AcceptsLocation && planner.NeedsRebuild(nodeStatus) {
			descriptor.Location = nodeStatus.Node.Location
		}
		return nil
	})
}

// checkStoreMayBeAbandoned precedes the move of a node to an address without its store. Recover takes an answer at the registered
// address for proof that the store no longer serves, but it may be running behind a partition, with a majority of a shard.
func checkStoreMayBeAbandoned(survey *Survey, node *nodev1.NodeDescriptor) error {
	for id, report := range survey.Shards {
		isAffected := slices.Contains(survey.Topology.Shards[id].NodeIds, node.Id) || planner.FindMember(report.Membership, node.Id) != nil
		if isAffected && !report.HasConfirmedLeader() {
			return transientError{fmt.Errorf("shard %d has no leader with a quorum, so the store of node %d may still serve it, and only that store can take a new address: "+
				`start the node or an empty one at %s, or see "onelog backup --from-survivors"`, id, node.Id, node.ClientAddress)}
		}
	}
	return nil
}

func surveyInto(ctx context.Context, survey **Survey) func(*Connections, *nodev1.Topology) error {
	return func(connections *Connections, topology *nodev1.Topology) error {
		*survey = pollTopology(ctx, topology, connections.GetStatus)
		return nil
	}
}
