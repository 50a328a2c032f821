package node

import (
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/prefetch"
)

// tickSummary is what one tick has found among a worker's replicas. Hundreds of them do not
// fit the CPU cache, so a tick visits each once. See journal/memory-latency.md.
type tickSummary struct {
	// Each of these is set if it holds for any replica.
	isBusy, isNotServing, isLagging, missesVoter, followsWithoutMajority bool
	// retainingCount counts the replicas that retain entries for a follower.
	retainingCount int
	// ledDataShardCount omits the metadata group.
	ledDataShardCount int
	// dueShards must flush to free space.
	dueShards []uint32
}

// handleTick reports whether the next tick is due after consensus.TickInterval.
func (w *worker) handleTick() (isBusy bool) {
	summary := tickSummary{isBusy: w.hadInput, dueShards: w.store.log.GetFlushCandidates()}
	w.hadInput = false
	summary.isBusy = w.tickDirectCalls() || summary.isBusy
	isAudit := w.now >= w.nextAudit
	if isAudit {
		w.nextAudit = w.now + consensus.AuditInterval.Milliseconds()
		w.reclaimIdleShards(w.store.space.report.Load().isLow())
	}
	w.checkFollowerLag()
	replicas, conditions := w.replicas, w.getActivationConditions()
	for index, hosted := range replicas {
		prefetch.LoadAhead(replicas[index:], 3, (*hostedReplica).prefetchTick)
		summary.isBusy = w.activateReplica(hosted, conditions) || summary.isBusy
		w.tickReplica(hosted, isAudit, &summary)
	}
	w.allowWallClocks()
	w.updateHealth(&summary)
	w.ready.Store(!slices.ContainsFunc(w.expectedShards, func(shard uint32) bool {
		return w.shards[shard] == nil || summary.isNotServing && !w.shards[shard].IsServing()
	}))
	w.isLagging.Store(summary.isLagging && slices.ContainsFunc(w.expectedShards, func(shard uint32) bool {
		return w.shards[shard] != nil && w.shards[shard].IsLagging()
	}))
	if w.store.getWorker(keyspace.MetadataShard) == w {
		metadata := w.shards[keyspace.MetadataShard]
		w.store.leadsMetadata.Store(metadata != nil && metadata.IsLeader())
	}
	w.limitCatchUpCaches(summary.retainingCount)
	w.memtableBytes.Store(w.flusher.total.memtable)
	w.reportHangingFlushes()
	w.startFlush(summary.dueShards)
	return summary.isBusy
}

func (w *worker) tickReplica(hosted *hostedReplica, isAudit bool, summary *tickSummary) {
	if isAudit {
		hosted.Audit()
	}
	if isBusy := hosted.Tick(); isBusy || isAudit {
		summary.isBusy = true
		w.markDirty(hosted)
	}
	isServing, missesVoter := hosted.IsServing(), !hosted.ReachesAllVoters()
	summary.isNotServing = summary.isNotServing || !isServing
	summary.isLagging = summary.isLagging || hosted.IsLagging()
	summary.missesVoter = summary.missesVoter || missesVoter
	summary.followsWithoutMajority = summary.followsWithoutMajority || isServing && missesVoter && hosted.HasLeader() && !hosted.HasLiveMajority()
	summary.retainingCount += int(countIf(hosted.RetainsEntries()))
	summary.ledDataShardCount += int(countIf(hosted.IsLeader() && hosted.GetShard() != keyspace.MetadataShard))
	if w.updateSpace(hosted) {
		summary.dueShards = append(summary.dueShards, hosted.GetShard())
	}
}

func (hosted *hostedReplica) prefetchTick(depth int) {
	switch depth {
	case 0:
		prefetch.LoadValue(hosted)
	case 1:
		prefetch.LoadValue(hosted.Shard)
	case 2:
		hosted.PrefetchMembers()
	}
}
