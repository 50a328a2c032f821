package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/rpc"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The controller calls a node that it cannot reach through another one. The planner's
// actions are safe if they are delayed or repeated, so their route does not matter.

// relayRoutes holds the routes to the addresses whose latest poll had no direct answer.
type relayRoutes struct {
	node      LocalNode
	mutex     sync.Mutex
	byAddress map[string]relayRoute
}

type relayRoute struct {
	// relayAddress has relayed the latest poll, or is "" if that has failed.
	relayAddress string
	failureCount int
}

func newRelayRoutes(node LocalNode) *relayRoutes {
	return &relayRoutes{node: node, byAddress: make(map[string]relayRoute)}
}

// getRelay returns the relay for calls to address, or "". r may be nil.
func (r *relayRoutes) getRelay(address string) string {
	if r == nil {
		return ""
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byAddress[address].relayAddress
}

// selectRelay returns the relay for the next poll of address, or "". After each failure it selects another node that answers directly.
func (r *relayRoutes) selectRelay(address string) string {
	r.mutex.Lock()
	route, isIndirect := r.byAddress[address]
	r.mutex.Unlock()
	if !isIndirect || route.relayAddress != "" {
		return route.relayAddress
	}
	candidates := r.listRelays()
	if len(candidates) == 0 {
		return ""
	}
	return candidates[route.failureCount%len(candidates)].ClientAddress
}

// listRelays returns the other nodes that answer directly.
func (r *relayRoutes) listRelays() []*nodev1.NodeDescriptor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.node.LoadTopology().GetNodes()), func(node *nodev1.NodeDescriptor) bool {
		_, isIndirect := r.byAddress[node.ClientAddress]
		return isIndirect || node.Id == r.node.GetNodeID()
	})
}

// recordPoll takes the result of a poll, and its relay if it had one.
func (r *relayRoutes) recordPoll(address, relayAddress string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch failureCount := r.byAddress[address].failureCount; {
	case err != nil:
		r.byAddress[address] = relayRoute{failureCount: failureCount + 1}
	case relayAddress != "":
		r.byAddress[address] = relayRoute{relayAddress, failureCount}
	default:
		delete(r.byAddress, address)
	}
}

// pollWithRelay polls a node directly and, unless that succeeded last time, also through a relay. The first answer sets the route.
func (c *Connections) pollWithRelay(ctx context.Context, address string, omitReplicas bool) (*nodev1.NodeStatus, error) {
	type pollResult struct {
		relayAddress string
		status       *nodev1.NodeStatus
		err          error
	}
	relayAddresses := slices.Compact([]string{"", c.relays.selectRelay(address)})
	results := make(chan pollResult, len(relayAddresses))
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, relayAddress := range relayAddresses {
		polls.Go(func() {
			isRelayed := relayAddress != ""
			nodeStatus, err := pollStatus(ctx, c.getNodeThrough(address, relayAddress), omitReplicas && !isRelayed)
			if isRelayed && isIsolated(nodeStatus) && !c.hasReturned(ctx, address, nodeStatus) {
				nodeStatus, err = nil, errIsolated
			}
			results <- pollResult{relayAddress, nodeStatus, err}
		})
	}
	var result pollResult
	for range relayAddresses {
		if result = <-results; result.err == nil {
			break
		}
	}
	c.relays.recordPoll(address, result.relayAddress, result.err)
	return result.status, result.err
}

var errIsolated = errors.New("the node answers only through a relay, and most of its replicas have no leader")

// isIsolated reports whether a serving node has voters but receives no entry of most shards. Its relayed
// answer counts as a failed poll, so that the replacement delay runs. A node without voters may be awaiting its rebuild.
func isIsolated(nodeStatus *nodev1.NodeStatus) bool {
	hasVoter, leaderlessCount := false, 0
	for _, replica := range nodeStatus.GetReplicas() {
		member := planner.FindMember(replica.Membership, nodeStatus.Node.GetId())
		hasVoter = hasVoter || member != nil && !member.Learner
		if replica.LeaderNodeId == 0 {
			leaderlessCount++
		}
	}
	return planner.IsServing(nodeStatus.GetNode(), nodeStatus) && hasVoter && 2*leaderlessCount > len(nodeStatus.Replicas)
}

// hasReturned reports whether a node seems isolated only because its replicas were removed, and every active relay reaches it.
func (c *Connections) hasReturned(ctx context.Context, address string, nodeStatus *nodev1.NodeStatus) bool {
	if !canRejoinWithout(c.relays.node.GetNodeID(), c.relays.node.LoadTopology(), nodeStatus) {
		return false
	}
	relays := slices.DeleteFunc(c.relays.listRelays(), func(node *nodev1.NodeDescriptor) bool { return node.State != nodev1.NodeDescriptor_STATE_ACTIVE })
	return RunAll(len(relays), func(index int) error {
		_, err := pollStatus(ctx, c.getNodeThrough(address, relays[index].ClientAddress), true)
		return err
	}) == nil
}

// canRejoinWithout reports whether a node has no placed replica, and could hold its shards again without a link to controllerID.
// It would be replaced again if that node led most of them, and a new replica compares its log with all of fewer than three voters.
func canRejoinWithout(controllerID uint32, topology *nodev1.Topology, nodeStatus *nodev1.NodeStatus) bool {
	leaderlessCount := 0
	for _, replica := range nodeStatus.Replicas {
		if int(replica.ShardId) >= len(topology.GetShards()) {
			return false
		}
		nodeIDs := topology.Shards[replica.ShardId].NodeIds
		if len(nodeIDs) < 3 || slices.Contains(nodeIDs, nodeStatus.Node.GetId()) {
			return false
		}
		if nodeIDs[0] == controllerID {
			leaderlessCount++
		}
	}
	return 2*leaderlessCount <= len(nodeStatus.Replicas)
}

// RelayCall dials only nodes of the local topology, and calls only GetPlan and the unary methods of the Node service.
func (s *adminService) RelayCall(ctx context.Context, request *adminv1.RelayCallRequest) (*adminv1.RelayCallResponse, error) {
	if request.Method != adminv1.Admin_GetPlan_FullMethodName && !slices.ContainsFunc(nodev1.Node_ServiceDesc.Methods, func(method grpc.MethodDesc) bool {
		return request.Method == "/"+nodev1.Node_ServiceDesc.ServiceName+"/"+method.MethodName
	}) {
		return nil, status.Errorf(codes.InvalidArgument, "method %.200q is no unary method of the Node service", request.Method)
	}
	if !slices.ContainsFunc(s.metadata.node.LoadTopology().GetNodes(), func(node *nodev1.NodeDescriptor) bool { return node.ClientAddress == request.ClientAddress }) {
		return nil, status.Errorf(codes.Unavailable, "the relay's topology has no node with client address %.200q", request.ClientAddress)
	}
	connection, err := s.dial(request.ClientAddress)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	defer connection.Close()
	// An empty message keeps all fields of the reply as unknown ones.
	reply := &nodev1.Empty{}
	if err := connection.Invoke(ctx, request.Method, rpc.EncodedMessage(request.Request), reply); err != nil {
		return nil, err
	}
	encoded, err := reply.MarshalVT()
	return &adminv1.RelayCallResponse{Reply: encoded}, err
}
