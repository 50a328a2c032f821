package node

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/replica"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxUnsentBytes ends a link's batch before the cycle does.
	maxUnsentBytes = 256 << 10
	// loadBytes is the size of one read of entries for a lagging follower.
	loadBytes = 512 << 10
	// maxLoadCount bounds a worker's concurrent reads of entries.
	maxLoadCount = 4
	// A replica is throttled, and then full, at these shares of its limits.
	throttledPercent, fullPercent = 100, 125
)

// link collects a worker's messages for one peer.
type link struct {
	*transport.Peer
	worker   *worker
	messages []byte
}

// SendMessage implements replica.Link.
func (l *link) SendMessage(message *wire.Message) {
	if len(l.messages) == 0 {
		l.worker.unsent = append(l.worker.unsent, l)
	}
	if l.messages = wire.AppendMessage(l.messages, message); len(l.messages) > maxUnsentBytes {
		l.flushMessages()
	}
}

func (l *link) flushMessages() {
	if len(l.messages) > 0 {
		l.SendMessages(l.messages)
	}
	if l.messages = l.messages[:0]; cap(l.messages) > 4*maxUnsentBytes {
		l.messages = nil
	}
}

func (w *worker) getLink(nodeID uint32) *link {
	if missing := int(nodeID) + 1 - len(w.links); missing > 0 {
		w.links = append(w.links, make([]*link, missing)...)
	}
	if w.links[nodeID] == nil {
		w.links[nodeID] = &link{Peer: w.store.transport.GetPeer(nodeID), worker: w}
	}
	return w.links[nodeID]
}

// The methods below, and those in reader.go, snapshot_send.go and checksum.go, implement replica.Host.

func (w *worker) GetLink(nodeID uint32) replica.Link { return w.getLink(nodeID) }

func (w *worker) GetElapsedMilli() int64 { return w.now }

func (w *worker) GetClockOffset() int64 {
	return w.store.config.Clock.GetUnixMilli() - w.store.transport.GetElapsedMilli()
}

func (w *worker) GetMedianClockOffset() (int64, bool) {
	return w.store.transport.GetMedianClockOffset()
}

func (w *worker) IsUnfit() bool { return w.store.unfit.Load() }

func (w *worker) IsThrottled(r *replica.Replica) bool {
	return w.store.logStalled.Load() || w.store.log.GetFlushLag() != logstore.FlushLagNone || w.exceedsLimits(r, throttledPercent)
}

func (w *worker) IsFull(r *replica.Replica) bool {
	return w.store.log.GetFlushLag() == logstore.FlushLagFull || w.exceedsLimits(r, fullPercent)
}

func (w *worker) exceedsLimits(r *replica.Replica, percent int64) bool {
	hosted := w.shards[r.GetShard()]
	return (hosted != nil && w.flusher.isOverLimit(hosted, percent)) || 100*w.store.log.GetPendingBytes() > percent*int64(w.queueLimit)
}

func (w *worker) AppendLog(shard uint32, state logstore.HardState, entries []*raftpb.Entry) {
	w.batch.Append(shard, state, entries)
	w.pacer.needsSync = w.pacer.needsSync || !w.shards[shard].isSpare
}

func (w *worker) HoldResponse(r *replica.Replica, response wire.Message) {
	w.held = append(w.held, heldResponse{replica: r, response: response})
	w.pacer.needsSync = w.pacer.needsSync || !replica.IsAcknowledgement(&response)
}

func (w *worker) LoadEntries(r *replica.Replica, low, high uint64) {
	s := w.store
	s.startJob(func() {
		if w.loadSlots.Acquire(s.ctx, 1) != nil {
			return
		}
		defer w.loadSlots.Release(1)
		entries, err := s.log.ReadEntries(r.GetShard(), low, high, loadBytes)
		if err != nil && !errors.Is(s.checkReadError(err), logstore.ErrTruncated) {
			s.logger.Warn("cannot read entries; the follower gets a snapshot", "shard", r.GetShard(), "index", low, "error", err)
		}
		w.post(func() {
			r.FinishLoad(low, entries)
			w.markShardDirty(r.GetShard())
		})
	})
}

func (w *worker) Reply(task *replica.Task, response *onelogv1.Response) {
	if task.Trace != nil {
		w.store.node.metrics.observeTrace(task, response)
	}
	if task.Request.Scan != nil {
		w.store.scanCount.Add(-1)
	}
	if response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		w.store.node.metrics.refusedCount.Add(1)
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
