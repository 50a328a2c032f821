package health

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxProberCount bounds the peers of one round.
	maxProberCount = 4
	// failedRoundLimit is the number of consecutive failed rounds that make a fault.
	failedRoundLimit = 3
	// ProbeFailureCode tells a peer that cannot reach the caller from one that the caller cannot reach.
	ProbeFailureCode = codes.Aborted
	// isRepeatedProbeKey is the metadata of a request that follows a round in which no peer has reached the caller.
	isRepeatedProbeKey = "onelog-repeated-probe"
	// probeHedgeDelay is how long the first peer of a round is asked alone.
	probeHedgeDelay = transport.ResponseTimeout / 4
	// probePaddingKey is metadata that every release ignores. probePaddingSize exceeds a jumbo frame.
	probePaddingKey, probePaddingSize = "onelog-probe-padding", 9216
)

// PadProbe makes the call of ctx fail on a path that loses large packets. HPACK does not compress the character.
func PadProbe(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, probePaddingKey, strings.Repeat("~", probePaddingSize))
}

// reachability finds out whether clients can reach the node.
//
// Peer connections prove nothing about the client address, and a node may be unable to reach its own.
// So it asks its peers to call it there. One success suffices, so that a peer's own fault changes nothing.
// Peers that this node cannot call may have that fault themselves. They then repeat their requests, whose arrival is a success too.
//
// A drop of the request rate starts a round early. A congested node asks one peer at a time and pauses between
// rounds, because its probes can time out without a fault. Any other asks them concurrently.
type reachability struct {
	*environment
	traffic *trafficObserver
	// addressProblem is nil unless no peer reaches the node's client address.
	addressProblem atomic.Pointer[string]
	// hasRepeatedProbe is set if a peer has repeated its probe at the client address since the last round.
	hasRepeatedProbe atomic.Bool
	// cannotCallPeers is set while no peer answers at its client address, to which requests are forwarded.
	cannotCallPeers atomic.Bool
}

// watchClientAddress maintains addressProblem and cannotCallPeers until ctx ends.
func (r *reachability) watchClientAddress(ctx context.Context) {
	topology, interval, failedCount, unansweredCount := r.LoadTopology(), consensus.AuditInterval, 0, 0
	// A node with another address must not lead before the first round.
	if own := topology.FindNode(r.NodeID); len(topology.Nodes) > 1 && own != nil && own.ClientAddress != r.ClientAddress {
		r.addressProblem.Store(new(fmt.Sprintf(`the registered client address is %s, not %s: see "onelog node set-address"`, own.ClientAddress, r.ClientAddress)))
		interval = transport.ResponseTimeout
	}
	for isRepeated := false; r.waitForRound(ctx, interval) == nil; {
		startTime := time.Now()
		hasEvidence, err := r.probeClientAddress(ctx, isRepeated)
		isRepeated = err != nil || !hasEvidence
		if unansweredCount++; err == nil || status.Code(err) == ProbeFailureCode {
			unansweredCount = 0
		}
		r.cannotCallPeers.Store(unansweredCount >= failedRoundLimit)
		if r.hasRepeatedProbe.Swap(false) {
			hasEvidence, err = true, nil
		}
		switch {
		case err != nil:
			if interval, failedCount = transport.ResponseTimeout, failedCount+1; failedCount == failedRoundLimit {
				r.addressProblem.CompareAndSwap(nil, new("no peer reaches this node's client address: "+status.Convert(err).Message()))
			}
		case hasEvidence || len(r.LoadTopology().Nodes) == 1:
			interval, failedCount = consensus.AuditInterval, 0
			r.addressProblem.Store(nil)
		default:
			failedCount = 0
		}
		if unansweredCount > 0 {
			interval = transport.ResponseTimeout
		}
		// Peers that do not answer keep the pause, so that their own repeated probes arrive before the verdict.
		if status.Code(err) == ProbeFailureCode && failedCount < failedRoundLimit && !r.traffic.isCongested.Load() {
			interval = max(interval-time.Since(startTime), 0)
		}
	}
}

// waitForRound returns after interval, or after a drop of the request rate and at least transport.ResponseTimeout.
func (r *reachability) waitForRound(ctx context.Context, interval time.Duration) error {
	if err := clock.Sleep(ctx, min(interval, transport.ResponseTimeout)); err != nil || interval <= transport.ResponseTimeout {
		return err
	}
	select {
	case <-ctx.Done():
	case <-r.traffic.rateDrops:
	case <-time.After(interval - transport.ResponseTimeout):
	}
	return ctx.Err()
}

// probeClientAddress asks connected peers until one has reached this process, and otherwise returns an error, if possible one that a peer has answered.
func (r *reachability) probeClientAddress(ctx context.Context, isRepeated bool) (hasEvidence bool, err error) {
	topology := r.LoadTopology()
	peers := slices.DeleteFunc(slices.Clone(r.transport.ListPeers()), func(peer *transport.Peer) bool {
		return peer.IsSuspect() || topology.FindNode(peer.GetNodeID()) == nil
	})
	// The node's own call may fail behind a port mapping, so only its success is evidence.
	if own := topology.FindNode(r.NodeID); len(peers) == 0 && own != nil && r.addressProblem.Load() != nil {
		return r.FindOwnProcess(ctx, own.ClientAddress) == nil, nil
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var probers []*nodev1.NodeDescriptor
	for _, peer := range peers[:min(len(peers), maxProberCount)] {
		probers = append(probers, topology.FindNode(peer.GetNodeID()))
	}
	err = r.requestProbes(ctx, probers, isRepeated)
	// A single peer that does not answer may have the fault itself.
	if len(probers) == 1 && err != nil && status.Code(err) != ProbeFailureCode {
		return false, nil
	}
	return len(probers) > 0, err
}

// requestProbes returns nil at the first success, and without probers.
func (r *reachability) requestProbes(ctx context.Context, probers []*nodev1.NodeDescriptor, isRepeated bool) (err error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isHedging := make(chan error, len(probers)), isRepeated
	for startedCount, failedCount := 0, 0; failedCount < len(probers); {
		for ; startedCount < len(probers) && (startedCount == failedCount || isHedging && !r.traffic.isCongested.Load()); startedCount++ {
			prober := probers[startedCount]
			requests.Go(func() { results <- r.requestProbe(ctx, prober, isRepeated) })
		}
		select {
		case <-time.After(probeHedgeDelay):
			isHedging = true
		case probeError := <-results:
			if probeError == nil {
				return nil
			}
			if failedCount++; status.Code(err) != ProbeFailureCode {
				err = probeError
			}
		}
	}
	return err
}

func (r *reachability) requestProbe(ctx context.Context, peer *nodev1.NodeDescriptor, isRepeated bool) error {
	connection, err := r.Dial(peer.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*transport.ResponseTimeout)
	defer cancel()
	if isRepeated {
		ctx = metadata.AppendToOutgoingContext(PadProbe(ctx), isRepeatedProbeKey, "true")
	}
	_, err = nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true, ProbedNodeId: r.NodeID})
	return err
}

// RecordRepeatedProbe takes the context of an incoming call. It notes a repeated probe, whose connection
// is new, if that has dialed the registered client address.
func (m *Monitor) RecordRepeatedProbe(ctx context.Context) {
	address := m.store.LoadTopology().FindNode(m.store.NodeID).GetClientAddress()
	if len(metadata.ValueFromIncomingContext(ctx, isRepeatedProbeKey)) > 0 && slices.Contains(metadata.ValueFromIncomingContext(ctx, ":authority"), address) {
		m.reachability.hasRepeatedProbe.Store(true)
	}
}
