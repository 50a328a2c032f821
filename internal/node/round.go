package node

import (
	"cmp"
	"time"

	"github.com/dorellpay/onelog/internal/transport"
)

// maxRoundWait bounds the time for which a worker's frames wait for those of the other workers.
const maxRoundWait = time.Millisecond

// workerRound is a worker's part in the rounds of a busy node. Such a node starts one sync per interval. At its end each
// worker that waited for the log adds its acknowledgements and all its open batches to the peers' sockets, and the last
// one sends them. So a round costs one sync, and one packet per peer. See journal/rounds.md.
//
// Invariants:
//   - A round only delays output. It releases no response, and does not change the order of a worker's messages.
//   - A worker that has queued a frame flushes it within maxRoundWait, whatever the other workers do.
//   - No batch depends on a sync, because the streams keep their timers.
type workerRound struct {
	// interval is 0 while the node has no rounds.
	interval time.Duration
	// isDue is set from the start of the cycle that follows a round's sync, until that cycle's output.
	isDue bool
	// flushTime is 0, or the worker.cycleTime at which the worker stops waiting for the others.
	flushTime time.Duration
}

// signalDurable follows each sync of the log.
func (s *store) signalDurable() {
	var workerMask uint64
	for index, w := range s.workers {
		workerMask |= countIf(w.awaitsLog.Load()) << index
	}
	if s.health.GetRoundInterval() > 0 {
		s.roundWorkerMask.Or(workerMask)
	}
	for index, w := range s.workers {
		if workerMask&(1<<index) != 0 {
			w.signal()
		}
	}
}

// joinRound precedes the release of a cycle's responses.
func (w *worker) joinRound() {
	w.round.interval, w.round.isDue = w.store.health.GetRoundInterval(), w.store.roundWorkerMask.Load()&(1<<w.index) != 0
	w.streams.SetRound(w.round.interval, w.round.isDue)
}

// flushLinks sends the worker's frames, or leaves that to the last worker of a round.
func (w *worker) flushLinks() {
	round, workerMask, ownMask := &w.round, &w.store.roundWorkerMask, uint64(1)<<w.index
	send := (*transport.Peer).SendFrame
	if len(w.unsent) > 0 && workerMask.Load()&^ownMask != 0 {
		send, round.flushTime = (*transport.Peer).QueueFrame, cmp.Or(round.flushTime, w.cycleTime+maxRoundWait)
	}
	for _, destination := range w.unsent {
		destination.flushMessages(send)
	}
	w.unsent = w.unsent[:0]
	if round.isDue {
		workerMask.And(^ownMask)
	}
	isLast := workerMask.Load()&^ownMask == 0
	switch {
	case round.isDue && isLast, round.flushTime != 0 && (isLast || w.cycleTime >= round.flushTime):
		w.store.transport.FlushFrames()
		round.flushTime = 0
	case round.flushTime != 0:
		w.sealTimeout = min(w.sealTimeout, round.flushTime-w.cycleTime)
	}
	round.isDue = false
}
