package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/health"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (v *service) GetStatus(ctx context.Context, request *nodev1.GetStatusRequest) (*nodev1.NodeStatus, error) {
	if request.ProbedNodeId != 0 {
		if err := v.node.probeNode(ctx, request.ProbedNodeId); err != nil {
			return nil, err
		}
	}
	status, err := v.node.getStatus(ctx, request)
	if err == nil && request.OmitReplicas {
		withholdConfirmation(status, v.node.LoadTopology())
	}
	return status, err
}

func (n *Node) getStatus(ctx context.Context, request *nodev1.GetStatusRequest) (*nodev1.NodeStatus, error) {
	current, config := n.phase.Load(), &n.config
	status := &nodev1.NodeStatus{
		State: current.state,
		Node: &nodev1.NodeDescriptor{
			Id: current.identity.NodeId, StoreId: current.identity.StoreId, Zone: config.Zone,
			ClientAddress: config.ClientAddress, PeerAddress: config.PeerAddress, HttpAddress: config.HTTPAddress, Location: *n.location.Load(),
		},
		ClusterId: current.identity.ClusterId, ClusterName: config.ClusterName,
		TopologyVersion: n.LoadTopology().GetVersion(), Problem: current.problem, Ready: n.IsReady(),
		Counters: n.metrics.collectCounters(), MaxFormatVersion: format.CurrentVersion, FormatVersion: n.LoadTopology().GetFormatVersion(),
		TrustNumber: n.LoadTopology().GetTrustNumber(),
	}
	if status.ClusterId == 0 {
		status.Node.AdoptionToken = n.getAdoptionToken()
	}
	status.ConfiguredClusterId = n.config.ClusterID
	if config.GetCertificateFingerprint != nil {
		status.CertificateFingerprint = config.GetCertificateFingerprint()
	}
	if current.store == nil {
		return status, nil
	}
	return runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.NodeStatus, error) {
		if s != current.store {
			return nil, errStoreClosed
		}
		s.addStoreStatus(status)
		status.IsMissingFromTrustedPlan = s.isMissingFromTrustedPlan.Load()
		if !request.OmitLoad {
			status.Load = s.getLoad()
		}
		if request.OmitReplicas {
			return status, nil
		}
		return status, s.addReplicaStatus(ctx, status)
	})
}

func (s *store) addStoreStatus(status *nodev1.NodeStatus) {
	log, tables := s.log.GetStats(), s.engine.GetStats()
	status.LogBytes, status.ReplayBytes, status.PinningShardIds = uint64(log.SizeBytes), uint64(log.ReplayBytes), log.PinningShards
	status.RecoveryId, status.LargestShardBytes = s.recovery.recoveryID.Load(), s.recovery.largestShardBytes.Load()
	status.TableBytes, status.LogPosition = tables.TableBytes, s.getLogPosition()
	status.RefusedNodeIds = s.witnesses.listRefusedNodes()
	s.addClockStatus(status)
	for _, w := range s.workers {
		status.MemtableBytes += uint64(w.memtableBytes.Load())
	}
	status.SlowReason, status.PurgeProblem = s.health.GetSlowReason(), s.purger.GetProblem()
	space := s.space.report.Load()
	status.FreeBytes, status.ReserveBytes, status.DiskBytes = uint64(space.freeBytes), uint64(space.reserveBytes), space.diskBytes
	status.UsedBytes = space.usedBytes
	status.Problem = s.describeProblem(space, tables.MaintenanceProblem)

	counters := status.Counters
	counters["log_syncs"], counters["log_truncated_segments"] = log.SyncCount, log.TruncatedSegmentCount
	counters["log_payload_bytes"], counters["log_padding_bytes"] = log.PayloadBytes, log.PaddingBytes
	counters["log_overhead_bytes"], counters["log_moved_bytes"] = log.OverheadBytes, log.MovedBytes
	counters["flushes"], counters["flush_bytes"], counters["compaction_bytes"] = tables.FlushCount, tables.FlushBytes, tables.CompactionBytes
	counters["expiry_bytes"], counters["snapshot_table_bytes"], counters["engine_wal_bytes"] = tables.ExpiryBytes, tables.SnapshotBytes, tables.WALBytes
	counters["run_merge_bytes"] = tables.RunMergeBytes
	counters["idempotency_table_reads"] = tables.ResultReadCount
	counters["peer_frames"], counters["peer_bytes"] = s.transport.GetSentCounts()
	counters["peer_dropped_frames"] = s.transport.GetDroppedFrameCount()
}

// describeProblem returns the most urgent problem, or "".
func (s *store) describeProblem(space *spaceReport, maintenanceProblem string) string {
	addressError := s.node.checkAddress()
	stall, logError := s.log.GetStall()
	switch {
	case addressError != nil:
		return addressError.Error()
	case space.isLow():
		return space.describeProblem()
	case logError != nil:
		return "the log cannot grow: " + logError.Error()
	case stall > health.MaxLogStall:
		return "a log sync has not finished after " + stall.String()
	case s.lacksClusterTime():
		return "the clocks of the reachable nodes disagree, and no time has a majority"
	case maintenanceProblem != "":
		return "a table compaction failed and is being retried: " + maintenanceProblem
	default:
		return s.health.GetProblem()
	}
}

func (s *store) addReplicaStatus(ctx context.Context, status *nodev1.NodeStatus) error {
	for _, w := range s.workers {
		replicas, err := callWorker(ctx, w, func() (replicas []*nodev1.ReplicaStatus, _ error) {
			for _, hosted := range w.replicas {
				described := hosted.GetStatus()
				described.FlushedIndex, described.Throttled = hosted.flush.flushedIndex, w.IsThrottled(&hosted.Group)
				described.MemtableBytes, described.UnflushedBytes = uint64(hosted.flush.usage.memtable), uint64(hosted.flush.usage.log)
				described.RecoveredFlushedIndex, described.ReplayedEntryCount = hosted.recoveredIndex, hosted.replayedCount
				described.TimeAheadMs, described.LacksSpace = hosted.GetTimeAhead(), hosted.LacksSpace()
				described.Damage = s.engine.GetDamage()[hosted.GetShard()]
				if hosted.GetShard() != keyspace.MetadataShard {
					described.FirstIndex, described.FirstRetainedIndex = s.log.GetRetainedRange(hosted.GetShard())
				}
				if intent, ageMs := hosted.GetOldestIntent(); intent != nil {
					described.OldestIntentAgeMs, described.OldestIntentKey = ageMs, intent.Writes[0].Key
					described.OldestIntentHomeShardId = keyspace.GetShard(uint16(intent.HomeSlot), s.shardCount)
				}
				replicas = append(replicas, described)
			}
			return append(replicas, w.describeUnloadedReplicas()...), nil
		})
		if err != nil {
			return err
		}
		status.Replicas = append(status.Replicas, replicas...)
	}
	slices.SortFunc(status.Replicas, func(a, b *nodev1.ReplicaStatus) int { return cmp.Compare(a.ShardId, b.ShardId) })
	return nil
}
