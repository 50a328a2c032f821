package planner

import (
	"maps"
	"time"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

// The plan holds durations, not times, so no clock error shortens the replacement delay.
const (
	// One outage writes the plan at most maxDowntimeWriteCount times, at least minDowntimeStep apart.
	maxDowntimeWriteCount = 60
	minDowntimeStep       = 5 * time.Second
)

func (p *Planner) getStoredDowntime(nodeID uint32) time.Duration {
	return time.Duration(p.plan.DowntimesMs[nodeID]) * time.Millisecond
}

func (p *Planner) exceedsReplacementDelay(node *nodeState, now time.Time) bool {
	return !node.downSince.IsZero() && now.Sub(node.downSince) >= p.replacementDelay
}

// RecordDowntimes returns proposed with the nodes' present downtimes. If proposed is nil, it returns the current
// plan with them, or nil if none has changed by a step. Nodes do not receive them, so the topology keeps its version.
func (p *Planner) RecordDowntimes(proposed *adminv1.Plan, now time.Time) *adminv1.Plan {
	step := max(minDowntimeStep, p.replacementDelay/maxDowntimeWriteCount)
	downtimes := make(map[uint32]uint64)
	for id, node := range p.nodes {
		downtime := p.getStoredDowntime(id)
		if node.isPolled {
			if downtime = 0; !node.downSince.IsZero() {
				downtime = min(now.Sub(node.downSince), p.replacementDelay).Truncate(step)
			}
		}
		if downtime > 0 && !isDead(node.descriptor) {
			downtimes[id] = uint64(downtime.Milliseconds())
		}
	}
	if proposed == nil {
		if maps.Equal(downtimes, p.plan.DowntimesMs) {
			return nil
		}
		proposed = p.plan.CloneVT()
	}
	proposed.DowntimesMs = downtimes
	return proposed
}
