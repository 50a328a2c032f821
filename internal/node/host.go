package node

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// sessionBudgetDivisor gives the share of the memory budget for the session tables of all replicas.
	sessionBudgetDivisor = 16
	// A replica is throttled, and then full, at these shares of its limits.
	throttledPercent, fullPercent = 100, 125
	// reservePercent is the share of its log limit up to which a full replica takes entries without effects.
	reservePercent = 150
)

// The methods below, and those in call.go, catch_up.go, reader.go, transfer_host.go and checksum.go, implement shard.Host.

func (w *worker) GetLink(nodeID uint32) consensus.Link { return w.getLink(nodeID) }

func (w *worker) GetElapsedMilli() int64 { return w.now }

func (w *worker) GetRandom() uint64 { return rand.Uint64() }

func (w *worker) ContainsPosition(position logstore.Position) bool {
	return w.store.log.ContainsPosition(position)
}

func (w *worker) IsUnfit() bool { return w.store.health.IsUnfit() }

func (w *worker) IsLightlyLoaded() bool { return w.health.IsLightlyLoaded() }

func (w *worker) IsThrottled(r *consensus.Group) bool {
	return w.isLogThrottled() || w.store.health.IsLogStalled() || w.exceedsLimits(r, throttledPercent)
}

// isLogThrottled reports whether the log is too near its budget for new proposals.
func (w *worker) isLogThrottled() bool {
	_, isLow := w.getLogRoom()
	w.awaitsLogRoom = w.awaitsLogRoom || isLow
	return isLow || w.store.log.GetFlushLag() != logstore.FlushLagNone
}

func (w *worker) IsFull(r *consensus.Group) bool {
	return w.GetLogRoom() <= 0 || w.store.log.GetFlushLag() == logstore.FlushLagFull || w.exceedsLimits(r, fullPercent)
}

// HasReserveFor stays within the log's room, so the replay budget holds.
func (w *worker) HasReserveFor(r *consensus.Group, data []byte) bool {
	hosted := w.shards[r.GetShard()]
	return hosted != nil && !kv.HasEffects(data) && !r.IsExcluded() && w.GetLogRoom() > 0 &&
		100*hosted.flush.usage.log <= reservePercent*w.flusher.shardLimit.log
}

func (w *worker) GetCompactionProgress() uint64 { return w.store.engine.GetCompactionProgress() }

func (w *worker) HasStalledFlush() bool { return w.flusher.stalled != usage{} }

// GetTermStartRoom leaves half of the replay budget to the node's other shards.
func (w *worker) GetTermStartRoom(r *consensus.Group) int64 {
	hosted := w.shards[r.GetShard()]
	if hosted == nil {
		return 0
	}
	return max(w.store.config.LogReplayBudget/2-hosted.flush.usage.log, 0)
}

func (w *worker) GetLogRoom() int64 {
	room, _ := w.getLogRoom()
	return room / int64(len(w.store.workers))
}

// maxEntrySize ends an entry. One request can take it past that.
const maxEntrySize = 256 << 10

// GetEntrySizeLimit lets one entry of each worker fit in the log's reserve, because a replica that is not throttled takes an entry of any size.
func (w *worker) GetEntrySizeLimit() int {
	return min(maxEntrySize, int(w.store.log.GetSegmentSize())/8/len(w.store.workers))
}

// getLogRoom assumes that the other workers, whose batches it cannot see, append as much.
func (w *worker) getLogRoom() (room int64, isLow bool) {
	return w.store.log.GetRoom(w.batch.GetSize() * int64(len(w.store.workers)))
}

func (w *worker) exceedsLimits(r *consensus.Group, percent int64) bool {
	hosted := w.shards[r.GetShard()]
	return r.IsExcluded() || (hosted != nil && w.flusher.isOverLimit(hosted, percent)) || 100*w.store.log.GetPendingBytes() > percent*int64(w.queueLimit)
}

func (w *worker) AppendLog(shard uint32, state logstore.HardState, entries []*raftpb.Entry) {
	w.batch.Append(shard, state, entries)
}

func (w *worker) HoldResponse(r *consensus.Group, response wire.Message) {
	w.held = append(w.held, heldResponse{replica: r, response: response})
}

// GetSessionBudget gives each replica an equal share, because most of them follow another node's decision.
func (w *worker) GetSessionBudget() int {
	return int(w.store.config.MemoryBudget/sessionBudgetDivisor) / (len(w.store.workers) * max(len(w.replicas), 1))
}

func (w *worker) Reply(task *shard.Task, response *onelogv1.Response) {
	if task.Trace != nil {
		if latency, isObserved := w.store.node.metrics.observeTrace(task, response); isObserved {
			w.health.ObserveTrace(latency, task.Trace.Durations[shard.StageQueue])
		}
	}
	if response.Error != nil {
		w.store.node.CountRefusal(response.Error.Reason)
	}
	if task.AsksForVote() {
		response.QueueDelayMs += uint32(w.inputDelay.Milliseconds())
	}
	w.replies = append(w.replies, reply{task, response})
}

func (w *worker) RecordElection(transferred bool) {
	if transferred {
		w.store.node.metrics.transferCount.Add(1)
	} else {
		w.store.node.metrics.electionCount.Add(1)
	}
}

func (w *worker) ReportDamage(err error) { w.store.reportDamage(err) }
