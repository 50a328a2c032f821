package node

import (
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/health"
	"github.com/dorellpay/onelog/internal/shardtime"
)

// Tables free the space of deleted and expired records only after a flush, and flushes follow the
// log's growth. So at each audit a worker looks for space in the shards that are idle: those without
// a new entry, and all of them while the log grows slowly or the disk is full. See journal/expiry.md.

// maxReclaimDelay is about the longest time between two flushes of a shard with deletions.
const maxReclaimDelay = 5 * time.Minute

// reclaimer is a worker's state of that search.
type reclaimer struct {
	// logBytes is what the log had written at the last audit.
	logBytes  uint64
	isRunning bool
	// lagCheckTime is when checkFollowerLag is due.
	lagCheckTime int64
}

// spaceState is what a replica's disk space depends on, apart from its flushes.
type spaceState struct {
	// isCurrent is the last argument of logstore.Store.SetCurrent.
	isCurrent bool
	// The effect count at the last audit, and the applied index at the last checkFollowerLag.
	auditedEffectCount, checkedIndex uint64
	// A flush is due once dueIndex is applied, until it is flushed.
	dueIndex uint64
	// Deletions start no flush before deletionTime. deletionDelay doubles while they continue,
	// so that a trickle of them does not write a table each. Both are in milliseconds.
	deletionTime, deletionDelay int64
}

func (w *worker) setCurrent(hosted *hostedReplica, isCurrent bool) {
	if hosted.space.isCurrent != isCurrent {
		hosted.space.isCurrent = isCurrent
		w.store.log.SetCurrent(hosted.GetShard(), isCurrent)
	}
}

// updateSpace runs at each tick, and reports whether the replica must flush to free space.
func (w *worker) updateSpace(hosted *hostedReplica) (isFlushDue bool) {
	hosted.UpdateSpace(w.store.space.report.Load().flags)
	w.setCurrent(hosted, w.now >= w.store.followerLagEnd.Load() && hosted.AreMembersHealthy())
	index := hosted.space.dueIndex
	return hosted.flush.flushedIndex < index && index <= hosted.GetAppliedIndex()
}

// checkFollowerLag looks for a follower that lacks what its leader had applied at the last check.
func (w *worker) checkFollowerLag() {
	if w.now < w.reclaimer.lagCheckTime {
		return
	}
	w.reclaimer.lagCheckTime = w.now + health.MaxLogStall.Milliseconds()
	for _, hosted := range w.replicas {
		if hosted.HasLaggingFollower(hosted.space.checkedIndex) {
			// This outlasts the next check, and a change of the leader.
			w.store.followerLagEnd.Store(w.now + 2*idleInterval.Milliseconds())
		}
		hosted.space.checkedIndex = hosted.GetAppliedIndex()
	}
}

func (s *spaceState) scheduleDeletionFlush(appliedIndex uint64, now int64) {
	if now < s.deletionTime {
		return
	}
	if now-s.deletionTime > s.deletionDelay {
		s.deletionDelay = 0
	}
	s.deletionDelay = min(2*max(s.deletionDelay, consensus.AuditInterval.Milliseconds()), maxReclaimDelay.Milliseconds())
	s.dueIndex, s.deletionTime = appliedIndex, now+s.deletionDelay
}

// idleShard is the input and the result of engine.ReclaimIdle.
type idleShard struct {
	hosted     *hostedReplica
	span       keyspace.Span
	nextTime   shardtime.Time
	needsFlush bool
}

func (w *worker) reclaimIdleShards(isLowOnSpace bool) {
	s, r := w.store, &w.reclaimer
	logBytes := s.log.GetAppendedBytes()
	isLogSlow := int64(logBytes-r.logBytes)*int64(maxReclaimDelay/consensus.AuditInterval) < s.config.LogReplayBudget
	r.logBytes = logBytes
	var idleShards []idleShard
	for _, hosted := range w.replicas {
		if hosted.HasLowMember() && !hosted.suspended {
			// That member frees records at a smaller gain than this one, and needs the time to do so.
			hosted.ProposeTime()
			w.markDirty(hosted)
		}
		isIdle := isLowOnSpace || isLogSlow || hosted.space.auditedEffectCount == hosted.GetState().GetEffectCount()
		if hosted.space.auditedEffectCount = hosted.GetState().GetEffectCount(); !isIdle || hosted.suspended {
			continue
		}
		if isLowOnSpace && hosted.flush.usage.memtable > 0 {
			hosted.space.dueIndex = hosted.GetAppliedIndex()
		} else if hosted.GetState().HasDeletions() {
			hosted.space.scheduleDeletionFlush(hosted.GetAppliedIndex(), w.now)
		}
		nextTime := hosted.GetState().GetShardTime()
		nextTime.Deadline = nextTime.ToDeadline(hosted.GetNextRetentionTime())
		idleShards = append(idleShards, idleShard{hosted: hosted, span: hosted.span, nextTime: nextTime})
	}
	if len(idleShards) == 0 || r.isRunning {
		return
	}
	r.isRunning = s.startJob(func() {
		for index := range idleShards {
			idle := &idleShards[index]
			// The engine reports damage itself, and the next audit repeats after another error.
			idle.needsFlush, _ = s.engine.ReclaimIdle(s.ctx, idle.span, &idle.nextTime)
		}
		w.post(func() { w.finishReclaim(idleShards) })
	})
}

// finishReclaim lets each leader log the time, by which every replica then decides for itself.
func (w *worker) finishReclaim(idleShards []idleShard) {
	w.reclaimer.isRunning = false
	for _, idle := range idleShards {
		hosted := idle.hosted
		if !idle.needsFlush || w.shards[hosted.GetShard()] != hosted || hosted.suspended {
			continue
		}
		if hosted.space.dueIndex = hosted.GetAppliedIndex(); hosted.IsReadyLeader() {
			hosted.ProposeTime()
			hosted.space.dueIndex = hosted.GetLastIndex()
			w.markDirty(hosted)
		}
	}
}
