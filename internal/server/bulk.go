package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
)

const (
	// bulkWindowSize bounds the bulk writes in progress beside other requests, each counted with bulkOverhead. That is 96 small ones.
	bulkWindowSize, bulkOverhead = 64 << 10, 512
	// idleBulkWindowSize applies without other requests. It keeps the writes below the limits of the workers and shards, which would refuse them.
	idleBulkWindowSize = 8 << 20
	// Bulk writes yield while other requests arrive at least every foregroundInterval on average, over foregroundCount of them.
	foregroundInterval, foregroundCount = 100 * time.Millisecond, 8
)

// bulkGate gives requests with is_bulk, such as those of an import, a low priority. They wait here, in order, for room in a window.
// Beside other requests that is too small to lengthen a worker's cycle or a sync.
//
// Invariants:
//   - A waiting exchange has had no attempt, and stays charged to its connection, which bounds the queue.
//   - While one waits, runningSize is positive, so a call of endRequest will follow.
type bulkGate struct {
	// foregroundAt approaches the uptime as other requests arrive.
	foregroundAt atomic.Int64

	mutex       sync.Mutex
	waiting     fifo.Queue[*exchange]
	runningSize int
	// isStarting is set while a goroutine starts waiting writes, whose replies can reenter the gate.
	isStarting bool
}

// recordForeground counts another request. It is a leaky bucket, which a busy node reads but rarely writes.
func (g *bulkGate) recordForeground(now time.Duration) {
	if previous := time.Duration(g.foregroundAt.Load()); previous < now {
		g.foregroundAt.Store(int64(max(previous, now-2*foregroundCount*foregroundInterval) + foregroundInterval))
	}
}

func (g *bulkGate) getWindowSize(now time.Duration) int {
	if now-time.Duration(g.foregroundAt.Load()) > foregroundCount*foregroundInterval {
		return idleBulkWindowSize
	}
	return bulkWindowSize
}

func (g *bulkGate) hasRoom(now time.Duration) bool { return g.runningSize < g.getWindowSize(now) }

func (g *bulkGate) addRunning(e *exchange) {
	e.bulkSize = int32(bulkOverhead + e.message.SizeVT())
	g.runningSize += int(e.bulkSize)
}

// beginRequest reports whether e may start now. Otherwise the gate starts it later.
func (g *bulkGate) beginRequest(e *exchange, now time.Duration) (mayStart bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waiting.GetCount() > 0 || !g.hasRoom(now) {
		g.waiting.Push(e)
		return false
	}
	g.addRunning(e)
	return true
}

// endRequest follows the first attempt of e. It refills the window once half of that is free, so the writes share batches.
func (g *bulkGate) endRequest(e *exchange) {
	s := e.batch.server
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runningSize, e.bulkSize = g.runningSize-int(e.bulkSize), 0
	for !g.isStarting && g.waiting.GetCount() > 0 && g.runningSize <= g.getWindowSize(s.getUptime())/2 {
		var started []*exchange
		for now := s.getUptime(); g.waiting.GetCount() > 0 && g.hasRoom(now); {
			next := g.waiting.Pop()
			g.addRunning(next)
			started = append(started, next)
		}
		g.isStarting = true
		g.mutex.Unlock()
		s.startBulkRequests(started)
		g.mutex.Lock()
		g.isStarting = false
	}
}

func (s *Server) startBulkRequests(exchanges []*exchange) {
	now, calls := s.getUptime(), make([]node.Call, 0, len(exchanges))
	for _, e := range exchanges {
		// A refusal in time is definite, and a timeout at the client is not.
		if deadline := e.getDeadline(); deadline != 0 && now-e.batch.readAt > deadline-now {
			s.config.Node.CountRefusal(request.ReasonNodeBacklog)
			e.Reply(request.NewRefusal(e.message.Id, newBacklogError()))
		} else {
			calls = append(calls, e.prepareLocalCall(now))
		}
	}
	s.config.Node.Submit(calls)
}
