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
// Peers that this node cannot call may have that fault themselves. They then repeat their requests, whose arrival is a success too.

const (
	// maxProberCount bounds the peers of one round.
	maxProberCount = 4
	// failedRoundLimit is the number of consecutive failed rounds that make a fault.
	failedRoundLimit = 3
	// probeFailureCode tells a peer that cannot reach the caller from one that the caller cannot reach.
	probeFailureCode = codes.Aborted
	// isRepeatedProbeKey is the metadata of a request that follows a round in which no peer has reached the caller.
	isRepeatedProbeKey = "onelog-repeated-probe"
)

// watchClientAddress maintains health.addressProblem and health.cannotCallPeers until the store stops.
func (s *store) watchClientAddress() {
	topology, interval, failedCount, unansweredCount := s.node.LoadTopology(), consensus.AuditInterval, 0, 0
	// A node with another address must not lead before the first round.
	if own := findDescriptor(topology, s.identity.NodeId); len(topology.Nodes) > 1 && own != nil && own.ClientAddress != s.config.ClientAddress {
		s.health.addressProblem.Store(new(fmt.Sprintf(`the registered client address is %s, not %s: see "onelog node set-address"`, own.ClientAddress, s.config.ClientAddress)))
		interval = transport.ResponseTimeout
	}
	for isRepeated := false; clock.Sleep(s.ctx, interval) == nil; {
		hasEvidence, err := s.probeClientAddress(isRepeated)
		isRepeated = err != nil || !hasEvidence
		if unansweredCount++; err == nil || status.Code(err) == probeFailureCode {
			unansweredCount = 0
		}
		s.health.cannotCallPeers.Store(unansweredCount >= failedRoundLimit)
		if s.health.hasRepeatedProbe.Swap(false) {
			hasEvidence, err = true, nil
		}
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
		if unansweredCount > 0 {
			interval = transport.ResponseTimeout
		}
	}
}

// probeClientAddress asks connected peers until one has reached this process, and otherwise returns an error, if possible one that a peer has answered.
func (s *store) probeClientAddress(isRepeated bool) (hasEvidence bool, err error) {
	topology := s.node.LoadTopology()
	peers := slices.DeleteFunc(slices.Clone(s.transport.ListPeers()), func(peer *transport.Peer) bool {
		return peer.IsSuspect() || findDescriptor(topology, peer.GetNodeID()) == nil
	})
	// The node's own call may fail behind a port mapping, so only its success is evidence.
	if own := findDescriptor(topology, s.identity.NodeId); len(peers) == 0 && own != nil && s.health.addressProblem.Load() != nil {
		return s.node.findCallerAt(s.ctx, own.ClientAddress, rpc.Process{ID: s.config.ProcessID}) == nil, nil
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	failedCount := 0
	for _, peer := range peers[:min(len(peers), maxProberCount)] {
		if probeError := s.requestProbe(findDescriptor(topology, peer.GetNodeID()), isRepeated); probeError == nil {
			return true, nil
		} else if status.Code(err) != probeFailureCode {
			err = probeError
		}
		failedCount++
	}
	// A single peer that does not answer may have the fault itself.
	if failedCount == 1 && status.Code(err) != probeFailureCode {
		return false, nil
	}
	return failedCount > 0, err
}

func (s *store) requestProbe(peer *nodev1.NodeDescriptor, isRepeated bool) error {
	connection, err := s.config.Dial(peer.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(s.ctx, 2*transport.ResponseTimeout)
	defer cancel()
	if isRepeated {
		ctx = metadata.AppendToOutgoingContext(ctx, isRepeatedProbeKey, "true")
	}
	_, err = nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true, ProbedNodeId: s.identity.NodeId})
	return err
}

// recordRepeatedProbe notes a repeated requestProbe, whose connection is new, if it has dialed the registered client address.
func (n *Node) recordRepeatedProbe(ctx context.Context) {
	s := n.phase.Load().store
	if s != nil && len(metadata.ValueFromIncomingContext(ctx, isRepeatedProbeKey)) > 0 &&
		slices.Contains(metadata.ValueFromIncomingContext(ctx, ":authority"), findDescriptor(n.LoadTopology(), s.identity.NodeId).GetClientAddress()) {
		s.health.hasRepeatedProbe.Store(true)
	}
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
