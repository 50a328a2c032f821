package node

import (
	"context"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// writeCauses maps the NodeStatus counters of written bytes to their label.
var writeCauses = map[string]string{
	"log_payload_bytes": "log_payload", "log_padding_bytes": "log_padding", "log_overhead_bytes": "log_overhead", "log_moved_bytes": "log_moved",
	"flush_bytes": "flush", "compaction_bytes": "compaction", "expiry_bytes": "expiry", "run_merge_bytes": "run_merge",
	"snapshot_table_bytes": "snapshot", "engine_wal_bytes": "engine_wal",
}

// statusCollector exports NodeStatus, which it computes once per scrape.
type statusCollector struct{ node *Node }

// Describe sends nothing, because the set of counters depends on the node's state.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), maxCycleGap)
	defer cancel()
	sink := metricSink(output)
	sink.sendRefusals(&c.node.metrics.refusals)
	status, err := c.node.getStatus(ctx, &nodev1.GetStatusRequest{})
	if err != nil {
		// The store is closing, or a worker does not respond.
		sink.sendReadiness(false)
		sink.sendProblem(true)
		return
	}
	sink.sendReadiness(status.Ready && !c.node.IsLagging())
	sink.sendNodeGauges(status, &c.node.config)
	sink.sendGauge("cluster_shards", "Shards of the cluster, including the metadata group.", uint64(len(c.node.LoadTopology().GetShards())))
	sink.sendReplicaGauges(status)
	if s := c.node.phase.Load().store; s != nil {
		tables := s.engine.GetStats()
		sink.sendGauge("table_obsolete_bytes", "Size of the replaced tables that exports, snapshots and scans keep on the disk.", tables.ObsoleteBytes)
		sink.sendGauge("run_filter_bytes", "Memory of the filters of the records that expire.", tables.RunFilterBytes)
		sink.sendGauge("run_filter_needed_bytes", "Memory that those filters need. They get up to a third of the memory budget.", tables.WideRunFilterBytes)
	}
	sink.sendCounters(status.Counters)
	sink.sendLoad(status.Load)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) sendMetric(valueType prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("onelog_"+name, help, nil, labels), valueType, float64(value))
}

func (s metricSink) sendGauge(name, help string, value uint64) {
	s.sendMetric(prometheus.GaugeValue, name, help, value, nil)
}

func (s metricSink) sendReadiness(isReady bool) {
	s.sendGauge("node_ready", "1 if the node has joined, all its replicas have caught up, and it can serve.", countIf(isReady))
}

func (s metricSink) sendProblem(hasProblem bool) {
	s.sendGauge("node_problem", "1 if the node is damaged, its disk is full, or it cannot serve.", countIf(hasProblem))
}

func (s metricSink) sendNodeGauges(status *nodev1.NodeStatus, config *Config) {
	for state, name := range nodev1.NodeStatus_State_name {
		s.sendMetric(prometheus.GaugeValue, "node_state", "1 for the node's state.", countIf(int32(status.State) == state),
			prometheus.Labels{"state": strings.ToLower(strings.TrimPrefix(name, "STATE_"))})
	}
	s.sendGauge("node_id", "The node's ID, or 0 before it has joined.", uint64(status.Node.Id))
	s.sendProblem(status.Problem != "")
	s.sendGauge("node_slow", "1 if the node is much slower than its peers, and therefore yields its leaderships.", countIf(status.SlowReason != ""))
	clockAheadMs := status.GetWallClockAheadMs()
	s.sendGauge("wall_clock_deviation_seconds", "Absolute difference between the wall clock and cluster time.", uint64(max(clockAheadMs, -clockAheadMs))/1000)
	s.sendGauge("awaits_accept_clock", "1 while cluster time continues from before a stop of all nodes, until most wall clocks agree with it.",
		countIf(status.AwaitsAcceptClock))
	s.sendGauge("topology_version", "Version of the node's copy of the topology.", status.TopologyVersion)
	s.sendGauge("log_size_bytes", "Size of the log.", status.LogBytes)
	s.sendGauge("log_retention_budget_bytes", "Configured bound of the log's size.", uint64(config.LogRetentionBudget))
	s.sendGauge("log_replay_bytes", "Log bytes that a restart would read.", status.ReplayBytes)
	s.sendGauge("log_replay_budget_bytes", "Configured bound of the replay bytes.", uint64(config.LogReplayBudget))
	s.sendGauge("table_size_bytes", "Size of the engine's tables.", status.TableBytes)
	s.sendGauge("disk_size_bytes", "Size of the data directory's file system.", status.DiskBytes)
	s.sendGauge("disk_free_bytes", "Free space of the data directory's file system.", status.FreeBytes)
	s.sendGauge("disk_reserve_bytes", "Free space below which the disk counts as full.", status.ReserveBytes)
	s.sendGauge("memtable_size_bytes", "Memory of all memtables.", status.MemtableBytes)
	s.sendGauge("memtable_budget_bytes", "Configured bound of the memtables.", uint64(config.MemtableBudget))
	s.sendGauge("memory_budget_bytes", "Configured bound of the process's memory.", uint64(config.MemoryBudget))
	s.sendGauge("pinning_shards", "Shards whose unflushed entries are older than the replay budget.", uint64(len(status.PinningShardIds)))
}

func (s metricSink) sendReplicaGauges(status *nodev1.NodeStatus) {
	var leaderCount, leaderlessCount, waitingCount, throttledCount, catchingUpCount, damagedCount, replayedCount, maxLag, maxTimeAheadMs uint64
	var blockedExpiryCount, suspendedExpiryCount, intentCount, decisionCount, maxIntentAgeMs uint64
	for _, replica := range status.Replicas {
		blockedExpiryCount += countIf(len(replica.BlockedExpiryKey) > 0)
		suspendedExpiryCount += countIf(len(replica.SuspendedExpiryKey) > 0)
		leaderCount += countIf(replica.IsLeader)
		leaderlessCount += countIf(replica.LeaderNodeId == 0)
		waitingCount += countIf(replica.LeaderNodeId == 0 && replica.WaitReason != "")
		throttledCount += countIf(replica.Throttled)
		catchingUpCount += countIf(!replica.CaughtUp)
		damagedCount += countIf(replica.Damage != "")
		replayedCount += replica.ReplayedEntryCount
		if replica.IsLeader {
			maxTimeAheadMs = max(maxTimeAheadMs, replica.TimeAheadMs)
			intentCount, decisionCount = intentCount+uint64(replica.IntentCount), decisionCount+uint64(replica.DecisionCount)
			maxIntentAgeMs = max(maxIntentAgeMs, replica.OldestIntentAgeMs)
		}
		for index, member := range replica.Membership.GetMembers() {
			if !member.Learner && !member.IsPlaceholder() && index < len(replica.MatchIndexes) {
				maxLag = max(maxLag, replica.LastIndex-min(replica.LastIndex, replica.MatchIndexes[index]))
			}
		}
	}
	s.sendGauge("replicas", "Replicas on this node.", uint64(len(status.Replicas)))
	s.sendGauge("leaders", "Shards that this node leads.", leaderCount)
	s.sendGauge("leaderless_shards", "Shards whose replica on this node knows no leader.", leaderlessCount)
	s.sendGauge("waiting_replicas", "Replicas without a leader that wait for more voters or for trust-disks, because their disk may be old.", waitingCount)
	s.sendGauge("throttled_shards", "Shards whose replica on this node refuses entries until it has flushed.", throttledCount)
	s.sendGauge("catching_up_replicas", "Replicas that have not caught up since they started.", catchingUpCount)
	s.sendGauge("damaged_replicas", "Replicas that have failed a checksum, and are not repaired yet.", damagedCount)
	s.sendGauge("blocked_expiry_shards", "Shards that this node leads, and that keep a due record because its on_expiry cannot apply.", blockedExpiryCount)
	s.sendGauge("suspended_expiry_shards", "Shards that this node leads, and that keep a due record until a resume.", suspendedExpiryCount)
	s.sendGauge("intents", "Prepared parts of transactions, in the shards that this node leads.", intentCount)
	s.sendGauge("decisions", "Commits of transactions that the shards which this node leads have not forgotten.", decisionCount)
	s.sendGauge("oldest_intent_age_seconds", "Age of the oldest prepared part of a transaction, in the shards that this node leads.", maxIntentAgeMs/1000)
	s.sendGauge("replayed_entries", "Log entries that the last recovery replayed.", replayedCount)
	s.sendGauge("max_lag_entries", "Entries that the slowest voter lacks, among the shards that this node leads.", maxLag)
	s.sendGauge("max_shard_time_ahead_seconds", "How far shard time is ahead of the clocks, among the shards that this node leads.", maxTimeAheadMs/1000)
}

func (s metricSink) sendCounters(counters map[string]uint64) {
	for name, value := range counters {
		if cause, found := writeCauses[name]; found {
			s.sendMetric(prometheus.CounterValue, "device_written_bytes_total", "Bytes written to the disk, by cause.", value, prometheus.Labels{"cause": cause})
		} else if !isLatencyCounter(name) && name != OverloadCounter && name != UnavailableCounter {
			s.sendMetric(prometheus.CounterValue, name+"_total", "Total "+strings.ReplaceAll(name, "_", " ")+".", value, nil)
		}
	}
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
