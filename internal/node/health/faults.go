package health

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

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

// faultDetector decides whether a store has a fault, which is whatever keeps it from serving. Readiness, the status
// and the metrics all report that fault. One that another leader would not have also makes the node unfit.
type faultDetector struct {
	*environment
	reachability *reachability
	// fault and probationReason are nil while there is none.
	fault, probationReason atomic.Pointer[string]
	// flushProblem is the error of the latest flush, or nil.
	flushProblem atomic.Pointer[string]
	isLogStalled atomic.Bool

	// The remaining fields belong to the transport's ticker.
	leaderlessTicks, stalledTicks    int64
	probationTicks, probationEndTick int64
}

// updateProbation takes the present fault that only a leader shows, if any.
func (d *faultDetector) updateProbation(fault string) {
	tick := d.Readers.tickCount.Load()
	if fault == "" {
		if tick >= d.probationEndTick {
			d.probationReason.Store(nil)
		}
		return
	}
	if d.probationReason.Swap(new("recently, "+fault)) == nil {
		if tick-d.probationEndTick > maxProbationTicks {
			d.probationTicks = 0
		}
		d.probationTicks = min(max(2*d.probationTicks, minProbationTicks), maxProbationTicks)
	}
	d.probationEndTick = tick + d.probationTicks
}

// updateFault runs at each tick of the transport, and reports whether a fault makes the node unfit.
func (d *faultDetector) updateFault() (isUnfit bool) {
	d.Readers.tickCount.Add(1)
	if d.stalledTicks++; !d.isLogStalled.Load() {
		d.stalledTicks = 0
	}
	if d.leaderlessTicks++; !d.isLeaderless() {
		d.leaderlessTicks = 0
	}
	leaderFault, accessFault := d.findLeaderFault(), d.findAccessFault()
	d.updateProbation(leaderFault)
	if fault := cmp.Or(accessFault, leaderFault, d.findOtherFault()); fault == "" {
		if d.fault.Swap(nil) != nil {
			d.Logger.Info("the node can serve again")
		}
	} else if d.fault.Swap(&fault) == nil {
		d.Logger.Warn("the node cannot serve", "reason", fault)
	}
	return accessFault != "" || d.probationReason.Load() != nil
}

// findAccessFault returns why clients cannot connect.
func (d *faultDetector) findAccessFault() string {
	if check := d.CheckCredentials; check != nil {
		if err := check(); err != nil {
			return err.Error()
		}
	}
	if problem := d.reachability.addressProblem.Load(); problem != nil {
		return *problem
	}
	return ""
}

// findLeaderFault returns a fault that may vanish once the node stops leading.
func (d *faultDetector) findLeaderFault() string {
	switch {
	// A stall of the whole disk is compared with the peers' instead.
	case d.Readers.hasHungRead() && !d.isLogStalled.Load():
		return fmt.Sprintf("a table read has not finished after %v", time.Duration(faultTicks)*transport.TickInterval)
	case d.transport.HasUnstableConnections():
		return "the connections to most peers keep failing; check the network and its MTU"
	}
	return ""
}

// findOtherFault returns a fault that makes the node unfit by a rule of its own, that leaves it nothing to lead, or that leading ends.
func (d *faultDetector) findOtherFault() string {
	// A full disk still serves reads and deletes.
	isDiskFull := d.IsDiskFull()
	switch flushProblem := d.flushProblem.Load(); {
	case d.transport.IsBlocked():
		return "a worker is blocked"
	case d.stalledTicks >= faultTicks && !isDiskFull:
		return "the log takes no entries"
	case flushProblem != nil && !isDiskFull:
		return *flushProblem
	case d.leaderlessTicks >= faultTicks:
		return "no shard of this node has a leader that it can reach"
	case d.reachability.cannotCallPeers.Load() && !d.leadsAllDataShards():
		return "the node can call no peer, so it cannot forward requests"
	}
	return ""
}

// leadsAllDataShards is current only while reachability.cannotCallPeers is set.
func (d *faultDetector) leadsAllDataShards() bool {
	ledCount := uint32(0)
	for _, w := range d.Workers {
		ledCount += w.LedDataShardCount.Load()
	}
	return ledCount == d.ShardCount
}

// isLeaderless reports whether the node has served, and now knows no leader of any shard that is placed on it.
func (d *faultDetector) isLeaderless() bool {
	return d.HasServed() && slices.ContainsFunc(d.Workers, func(w *Worker) bool { return w.HasShards.Load() }) &&
		!slices.ContainsFunc(d.Workers, func(w *Worker) bool { return w.KnowsLeader.Load() })
}
