package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Peer connections prove nothing about the client address, and a node may be unable to reach its own.
// So it asks its peers to call it there. One success suffices, so that a peer's own fault changes nothing.

const (
	// maxProberCount bounds the peers of one round.
	maxProberCount = 4
	// failedRoundLimit is the number of consecutive failed rounds that make a fault.
	failedRoundLimit = 3
	// probeFailureCode tells a peer that cannot reach the caller from one that the caller cannot reach.
	probeFailureCode = codes.Aborted
)

// watchClientAddress maintains health.addressProblem until the store stops.
func (s *store) watchClientAddress() {
	topology, interval, failedCount := s.node.LoadTopology(), consensus.AuditInterval, 0
	// A node with another address must not lead before the first round.
	if own := findDescriptor(topology, s.identity.NodeId); len(topology.Nodes) > 1 && own != nil && own.ClientAddress != s.config.ClientAddress {
		s.health.addressProblem.Store(new(fmt.Sprintf(`the registered client address is %s, not %s: see "onelog node set-address"`, own.ClientAddress, s.config.ClientAddress)))
		interval = transport.ResponseTimeout
	}
	for clock.Sleep(s.ctx, interval) == nil {
		hasEvidence, err := s.probeClientAddress()
		switch {
		case err != nil:
			if interval, failedCount = transport.ResponseTimeout, failedCount+1; failedCount == failedRoundLimit {
				s.health.addressProblem.CompareAndSwap(nil, new("no peer reaches this node's client address: "+status.Convert(err).Message()))
			}
		case hasEvidence || len(s.node.LoadTopology().Nodes) == 1:
			interval, failedCount = consensus.AuditInterval, 0
			s.health.addressProblem.Store(nil)
		default:
			failedCount = 0
		}
	}
}

// probeClientAddress asks connected peers until one has reached this process, and otherwise returns the last error.
func (s *store) probeClientAddress() (hasEvidence bool, err error) {
	topology := s.node.LoadTopology()
	peers := slices.DeleteFunc(slices.Clone(s.transport.ListPeers()), func(peer *transport.Peer) bool {
		return peer.IsSuspect() || findDescriptor(topology, peer.GetNodeID()) == nil
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	failedCount := 0
	for _, peer := range peers[:min(len(peers), maxProberCount)] {
		if err = s.requestProbe(findDescriptor(topology, peer.GetNodeID())); err == nil {
			return true, nil
		}
		failedCount++
	}
	// A single peer that does not answer may have the fault itself.
	if failedCount == 1 && status.Code(err) != probeFailureCode {
		return false, nil
	}
	return failedCount > 0, err
}

func (s *store) requestProbe(peer *nodev1.NodeDescriptor) error {
	connection, err := s.config.Dial(peer.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(s.ctx, 2*transport.ResponseTimeout)
	defer cancel()
	_, err = nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true, ProbedNodeId: s.identity.NodeId})
	return err
}

// probeNode answers requestProbe. It succeeds for a node that the local topology lacks.
func (n *Node) probeNode(ctx context.Context, nodeID uint32) error {
	descriptor := findDescriptor(n.LoadTopology(), nodeID)
	if descriptor == nil {
		return nil
	}
	caller := rpc.ParseProcess(func(key string) []string { return metadata.ValueFromIncomingContext(ctx, key) })
	if err := n.findCallerAt(ctx, descriptor.ClientAddress, caller); err != nil {
		return status.Error(probeFailureCode, status.Convert(err).Message())
	}
	return nil
}
