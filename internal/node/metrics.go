package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dorellpay/onelog/internal/node/transfer"
)

// metrics are the counters that outlive a store.
type metrics struct {
	electionCount, transferCount, abortCount, routedCallCount atomic.Uint64
	membershipChangeCount, erasedCount                        atomic.Uint64
	snapshotSentCount, snapshotInstalledCount                 atomic.Uint64
	transfers                                                 transfer.Counters
	repairedCount                                             atomic.Uint64
	refusals                                                  refusalCounts

	syncDuration, syncBatchSize prometheus.Histogram
	writeLatency, readLatency   requestLatency
}

func newMetrics(n *Node) (*metrics, error) {
	factory := promauto.With(n.config.Registry)
	m := &metrics{
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "onelog_log_sync_duration_seconds", Help: "Duration of one write and sync of the log.", Buckets: getLatencyBuckets(),
		}),
		syncBatchSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "onelog_log_sync_batch_bytes", Help: "Payload of one sync of the log.", Buckets: prometheus.ExponentialBuckets(256, 2, 16),
		}),
	}
	m.writeLatency, m.readLatency = newRequestLatencies(factory)
	if n.config.Registry == nil {
		return m, nil
	}
	return m, n.config.Registry.Register(statusCollector{n})
}

func (m *metrics) observeSync(duration time.Duration, payloadBytes int) {
	m.syncDuration.Observe(duration.Seconds())
	m.syncBatchSize.Observe(float64(payloadBytes))
}

func (m *metrics) collectCounters() map[string]uint64 {
	counters := map[string]uint64{
		"elections":               m.electionCount.Load(),
		"routed_calls":            m.routedCallCount.Load(),
		"transaction_aborts":      m.abortCount.Load(),
		"leadership_transfers":    m.transferCount.Load(),
		"membership_changes":      m.membershipChangeCount.Load(),
		"replicas_erased":         m.erasedCount.Load(),
		"replicas_repaired":       m.repairedCount.Load(),
		"snapshots_sent":          m.snapshotSentCount.Load(),
		"snapshots_installed":     m.snapshotInstalledCount.Load(),
		"snapshot_sent_bytes":     m.transfers.SentBytes.Load(),
		"snapshot_received_bytes": m.transfers.ReceivedBytes.Load(),
	}
	m.refusals.addToCounters(counters)
	addLatencyCounters(counters, WriteLatencyPrefix, m.writeLatency.total)
	addLatencyCounters(counters, ReadLatencyPrefix, m.readLatency.total)
	addLatencyCounters(counters, SyncLatencyPrefix, m.syncDuration)
	return counters
}
