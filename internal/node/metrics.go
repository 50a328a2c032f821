package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics are the counters that outlive a store.
type metrics struct {
	electionCount, transferCount, refusedCount atomic.Uint64
	membershipChangeCount, erasedCount         atomic.Uint64
	snapshotSentCount, snapshotInstalledCount  atomic.Uint64
	snapshotSentBytes, snapshotReceivedBytes   atomic.Uint64

	syncDuration prometheus.Histogram
}

func newMetrics(n *Node) (*metrics, error) {
	m := &metrics{syncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "onelog_log_sync_duration_seconds", Help: "Duration of one write and sync of the log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
	})}
	if n.config.Registry == nil {
		return m, nil
	}
	return m, n.config.Registry.Register(m.syncDuration)
}

func (m *metrics) observeSync(duration time.Duration, _ int) {
	m.syncDuration.Observe(duration.Seconds())
}

func (m *metrics) collectCounters() map[string]uint64 {
	return map[string]uint64{
		"elections":               m.electionCount.Load(),
		"leadership_transfers":    m.transferCount.Load(),
		"refused_requests":        m.refusedCount.Load(),
		"membership_changes":      m.membershipChangeCount.Load(),
		"replicas_erased":         m.erasedCount.Load(),
		"snapshots_sent":          m.snapshotSentCount.Load(),
		"snapshots_installed":     m.snapshotInstalledCount.Load(),
		"snapshot_sent_bytes":     m.snapshotSentBytes.Load(),
		"snapshot_received_bytes": m.snapshotReceivedBytes.Load(),
	}
}
