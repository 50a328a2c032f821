package node

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/node/health"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// CheckCaller refuses a call from a process that claims a node's address, but does not
// answer there. Copies can confirm each other, and would then forward requests and run a
// controller. It calls GetTopology, which must therefore not be checked.
func (n *Node) CheckCaller(ctx context.Context, caller rpc.Process) error {
	if caller.ID == "" || caller.ID == n.config.ProcessID {
		return nil
	}
	// The check below refuses the very peers that repeat their probes.
	if s := n.phase.Load().store; s != nil {
		s.health.RecordRepeatedProbe(ctx)
	}
	address := caller.RegisteredAddress
	// A node with a new address is ahead of the local topology. A copy there finds no peer.
	if checkedID, _ := n.checkedCallers.Load(address); checkedID == caller.ID ||
		!slices.ContainsFunc(n.LoadTopology().GetNodes(), func(other *nodev1.NodeDescriptor) bool { return other.ClientAddress == address }) {
		return nil
	}
	return n.findCallerAt(ctx, address, caller)
}

// findCallerAt fails unless the caller answers on a new connection to address.
func (n *Node) findCallerAt(ctx context.Context, address string, caller rpc.Process) error {
	connection, err := n.config.Dial(address)
	if err != nil {
		return convertError(err)
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	var header metadata.MD
	// Only the header is needed, so the topology is not decoded.
	if err := connection.Invoke(ctx, nodev1.Node_GetTopology_FullMethodName, &nodev1.Empty{}, &nodev1.Empty{}, grpc.Header(&header)); err != nil {
		return status.Errorf(codes.Unavailable, "check the caller at its address %s: %s", address, status.Convert(err).Message())
	}
	if rpc.ParseProcess(header.Get).ID != caller.ID {
		return status.Errorf(codes.Unavailable, "another process answers at the caller's address %s: the caller is a copy of that node", address)
	}
	n.checkedCallers.Store(address, caller.ID)
	return nil
}

// probeNode answers a peer that checks whether its client address is reachable.
// It succeeds for a node that the local topology lacks.
func (n *Node) probeNode(ctx context.Context, nodeID uint32) error {
	descriptor := n.LoadTopology().FindNode(nodeID)
	if descriptor == nil {
		return nil
	}
	caller := rpc.ParseProcess(func(key string) []string { return metadata.ValueFromIncomingContext(ctx, key) })
	if err := n.findCallerAt(health.PadProbe(ctx), descriptor.ClientAddress, caller); err != nil {
		return status.Error(health.ProbeFailureCode, status.Convert(err).Message())
	}
	return nil
}
