package node

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/transport"
)

const (
	// faultTicks is how long a read, a sync or an election may take before the node counts as unable to serve.
	// It is counted in ticks, so a pause or a CPU shortage of the whole process does not add to it.
	faultTicks = int64(3 * time.Second / transport.TickInterval)
	// The time for which a node does not lead after a fault that only a leader shows. It doubles with each relapse.
	minProbationTicks = int64(10 * time.Second / transport.TickInterval)
	maxProbationTicks = 64 * minProbationTicks
)

// health decides whether a store has a fault, which is whatever keeps it from serving. Readiness, the status
// and the metrics all report that fault. One that another leader would not have also makes the node unfit.
type health struct {
	// fault and probationReason are nil while there is none.
	fault, probationReason atomic.Pointer[string]
	// addressProblem is nil unless no peer reaches the node's client address.
	addressProblem atomic.Pointer[string]
	// hasRepeatedProbe is set if a peer has repeated its probe at the client address since the last round.
	hasRepeatedProbe atomic.Bool
	// cannotCallPeers is set while no peer answers at its client address, to which requests are forwarded.
	cannotCallPeers   atomic.Bool
	isNetworkUnstable atomic.Bool
	tickCount         atomic.Int64
	// readStartTicks has, for each reader and scanner, 1 more than the tick at which its read began, or 0.
	readStartTicks [readerCount + scannerCount]atomic.Int64

	// The remaining fields belong to the transport's ticker.
	leaderlessTicks, stalledTicks    int64
	probationTicks, probationEndTick int64
}

func (h *health) beginRead(index int) { h.readStartTicks[index].Store(h.tickCount.Load() + 1) }

func (h *health) endRead(index int) { h.readStartTicks[index].Store(0) }

func (h *health) hasHungRead() bool {
	for index := range h.readStartTicks {
		if startTick := h.readStartTicks[index].Load(); startTick != 0 && h.tickCount.Load()-startTick >= faultTicks {
			return true
		}
	}
	return false
}

// updateProbation takes the present fault that only a leader shows, if any.
func (h *health) updateProbation(fault string) {
	tick := h.tickCount.Load()
	if fault == "" {
		if tick >= h.probationEndTick {
			h.probationReason.Store(nil)
		}
		return
	}
	if h.probationReason.Swap(new("recently, "+fault)) == nil {
		if tick-h.probationEndTick > maxProbationTicks {
			h.probationTicks = 0
		}
		h.probationTicks = min(max(2*h.probationTicks, minProbationTicks), maxProbationTicks)
	}
	h.probationEndTick = tick + h.probationTicks
}

// updateFault runs at each tick of the transport, and reports whether a fault makes the node unfit.
func (s *store) updateFault() (isUnfit bool) {
	h := &s.health
	h.tickCount.Add(1)
	if h.stalledTicks++; !s.logStalled.Load() {
		h.stalledTicks = 0
	}
	if h.leaderlessTicks++; !s.isLeaderless() {
		h.leaderlessTicks = 0
	}
	h.isNetworkUnstable.Store(s.transport.HasUnstableConnections())
	leaderFault, accessFault := s.findLeaderFault(), s.findAccessFault()
	h.updateProbation(leaderFault)
	if fault := cmp.Or(accessFault, leaderFault, s.findOtherFault()); fault == "" {
		if h.fault.Swap(nil) != nil {
			s.logger.Info("the node can serve again")
		}
	} else if h.fault.Swap(&fault) == nil {
		s.logger.Warn("the node cannot serve", "reason", fault)
	}
	return accessFault != "" || h.probationReason.Load() != nil
}

// findAccessFault returns why clients cannot connect.
func (s *store) findAccessFault() string {
	if check := s.config.CheckCredentials; check != nil {
		if err := check(); err != nil {
			return err.Error()
		}
	}
	if problem := s.health.addressProblem.Load(); problem != nil {
		return *problem
	}
	return ""
}

// findLeaderFault returns a fault that may vanish once the node stops leading.
func (s *store) findLeaderFault() string {
	switch h := &s.health; {
	// A stall of the whole disk is compared with the peers' instead.
	case h.hasHungRead() && !s.logStalled.Load():
		return fmt.Sprintf("a table read has not finished after %v", time.Duration(faultTicks)*transport.TickInterval)
	case h.isNetworkUnstable.Load():
		return "the connections to most peers keep failing; check the network and its MTU"
	}
	return ""
}

// findOtherFault returns a fault that makes the node unfit by a rule of its own, that leaves it nothing to lead, or that leading ends.
func (s *store) findOtherFault() string {
	// A full disk still serves reads and deletes.
	isDiskFull := s.space.report.Load().isLow()
	switch flushProblem := s.flushProblem.Load(); {
	case s.transport.IsBlocked():
		return "a worker is blocked"
	case s.health.stalledTicks >= faultTicks && !isDiskFull:
		return "the log takes no entries"
	case flushProblem != nil && !isDiskFull:
		return *flushProblem
	case s.health.leaderlessTicks >= faultTicks:
		return "no shard of this node has a leader that it can reach"
	case s.health.cannotCallPeers.Load() && !s.leadsAllDataShards():
		return "the node can call no peer, so it cannot forward requests"
	}
	return ""
}

// leadsAllDataShards is current only while health.cannotCallPeers is set.
func (s *store) leadsAllDataShards() bool {
	ledCount := uint32(0)
	for _, w := range s.workers {
		ledCount += w.ledDataShardCount.Load()
	}
	return ledCount == s.shardCount
}

// isLeaderless reports whether the node has served, and now knows no leader of any shard that is placed on it.
func (s *store) isLeaderless() bool {
	return s.hasServed.Load() && slices.ContainsFunc(s.workers, func(w *worker) bool { return w.hasShards.Load() }) &&
		!slices.ContainsFunc(s.workers, func(w *worker) bool { return w.knowsLeader.Load() })
}

// updateHealth runs at each tick of the worker.
func (w *worker) updateHealth() {
	w.hasShards.Store(len(w.expectedShards) > 0)
	w.knowsLeader.Store(slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool { return hosted.IsActive() && hosted.HasLeader() }))
	if w.store.health.cannotCallPeers.Load() {
		ledCount := uint32(0)
		for _, hosted := range w.replicas {
			if hosted.IsLeader() && hosted.GetShard() != keyspace.MetadataShard {
				ledCount++
			}
		}
		w.ledDataShardCount.Store(ledCount)
	}
	if !w.store.health.isNetworkUnstable.Load() {
		return
	}
	// A transfer needs the same connections as a commit.
	for _, hosted := range w.replicas {
		if hosted.IsCommitStalled() {
			hosted.Resign()
			w.markDirty(hosted)
		}
	}
}
