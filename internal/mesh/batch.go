package mesh

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// frameCost is about the CPU time of a frame at both of its ends, whatever its size.
	frameCost = 50 * time.Microsecond
	// maxUtilization bounds the pause per frame. Frames then take a ninth of a core, so a longer one would save little.
	maxUtilization = 0.9
	// maxPause and maxDelay are below TCP's delay of an acknowledgement, which therefore travels with the next batch.
	maxPause, maxDelay = 20 * time.Millisecond, 30 * time.Millisecond
	// A message of UrgencyLazy waits for lazyPauseCount pauses, and at least for minLazyDelay.
	lazyPauseCount = 2
	minLazyDelay   = 3 * time.Millisecond
	// A batch is full at fullMessageCount or fullSize. Its frame then costs little beside its messages.
	fullMessageCount, fullSize = 24, 32 << 10

	// pauseSize is that of the microseconds at the end of a kindPacedBatch.
	pauseSize = 2
	// MaxMessagesSize bounds Messages.Encoded.
	MaxMessagesSize = maxBodySize - fullSize - pauseSize

	never time.Duration = math.MaxInt64
)

// Urgency tells who waits for a message.
type Urgency uint8

const (
	// UrgencyNone only lets its recipient free memory.
	UrgencyNone Urgency = iota
	// UrgencyLazy has no client that waits for it, but frees locks.
	UrgencyLazy
	// UrgencyHigh is part of a client's latency.
	UrgencyHigh
)

// getDelay returns how long a message waits for others, while the longer pause of its two nodes is pause.
func (u Urgency) getDelay(pause time.Duration) time.Duration {
	switch {
	case u == UrgencyHigh || pause == 0:
		return 0
	case u == UrgencyLazy:
		return min(max(minLazyDelay, lazyPauseCount*pause), maxDelay)
	default:
		return maxDelay
	}
}

// Messages is a worker's output for one connection.
type Messages struct {
	Encoded []byte
	Count   int
	// Urgency is the highest of them.
	Urgency Urgency
}

// batch is the messages of all workers for one connection.
type batch struct {
	connection *Connection
	// frame is room for a header, and then messageCount messages.
	frame        []byte
	messageCount int
	// readyTime is the earliest end of the delays of those messages.
	readyTime time.Duration
}

var batchPool = sync.Pool{New: func() any { return &batch{frame: make([]byte, frameHeaderSize)} }}

// pacer decides when the batches of a node leave. No choice here affects safety. See journal/paced-batches.md.
//
// A node sends all due batches in one round, and then pauses in proportion to their number, so that its frames take about the
// CPU time that it has left. An idle node never pauses, and the batches of a busy one grow with its load. Each frame states
// that pause, and the other node leaves as much between its own frames, because a frame costs its recipient as much as its sender.
//
// Invariants:
//   - A worker that has queued a message calls SendDueBatches again within the timeout that this has returned.
//   - A batch misses no round that starts maxDelay after its first message.
//   - A batch that waits is not full.
type pacer struct {
	// All times are offsets from startTime.
	startTime time.Time
	// dueTime is the time.Duration at which the next round starts. It is written under mutex.
	dueTime atomic.Int64

	// mutex also guards Connection.batch and Connection.sendTime. It is never held across a system call.
	mutex           sync.Mutex
	batches         []*batch
	pause, pauseEnd time.Duration
}

// QueueMessages copies messages into the connection's batch. The caller must then call Mesh.SendDueBatches.
// Two batches that different goroutines send at the same time may arrive in either order.
func (c *Connection) QueueMessages(messages *Messages) {
	p := &c.mesh.pacer
	now := time.Since(p.startTime)
	p.mutex.Lock()
	b := c.batch
	if b == nil {
		b = batchPool.Get().(*batch)
		*b = batch{connection: c, frame: b.frame[:frameHeaderSize], readyTime: never}
		c.batch, p.batches = b, append(p.batches, b)
	}
	b.frame, b.messageCount = append(b.frame, messages.Encoded...), b.messageCount+messages.Count
	b.readyTime = min(b.readyTime, now+messages.Urgency.getDelay(max(p.pause, c.getPeerPause())))
	if b.messageCount < fullMessageCount && len(b.frame) < fullSize {
		p.dueTime.Store(min(p.dueTime.Load(), int64(p.getDueTime(b))))
		p.mutex.Unlock()
		return
	}
	index, pause := slices.Index(p.batches, b), p.getStatedPause(&c.mesh.config)
	p.batches, c.batch, c.sendTime = slices.Delete(p.batches, index, index+1), nil, now
	p.mutex.Unlock()
	b.sendFrame(pause)
}

func (p *pacer) getDueTime(b *batch) time.Duration {
	return max(p.pauseEnd, b.readyTime, b.connection.sendTime+b.connection.getPeerPause())
}

func (c *Connection) getPeerPause() time.Duration { return time.Duration(c.peerPause.Load()) }

func (p *pacer) getStatedPause(config *Config) time.Duration {
	if p.pause == 0 || !config.MayStatePause() {
		return 0
	}
	return p.pause
}

// SendDueBatches sends a round if one is due, and returns the time until the next one is.
func (m *Mesh) SendDueBatches() (timeout time.Duration) {
	p := &m.pacer
	dueTime := time.Duration(p.dueTime.Load())
	if dueTime == never {
		return never
	}
	now := time.Since(p.startTime)
	if now < dueTime {
		return dueTime - now
	}
	p.mutex.Lock()
	round := p.takeRound(make([]*batch, 0, 64), now, min(m.config.GetUtilization(), maxUtilization))
	dueTime, pause := time.Duration(p.dueTime.Load()), p.getStatedPause(&m.config)
	p.mutex.Unlock()
	for _, b := range round {
		b.sendFrame(pause)
	}
	return max(dueTime-now, 0)
}

// takeRound appends the batches that are due to round, and begins the pause that follows them. Due times are rounded to
// the nearest round, or a recipient whose pause is slightly longer than this node's would get only every second one.
func (p *pacer) takeRound(round []*batch, now time.Duration, utilization float64) []*batch {
	p.batches = slices.DeleteFunc(p.batches, func(b *batch) bool {
		if p.getDueTime(b) > now+p.pause/2 {
			return false
		}
		round, b.connection.batch, b.connection.sendTime = append(round, b), nil, now
		return true
	})
	if len(round) > 0 {
		p.pause = min(time.Duration(float64(len(round))*float64(frameCost)*utilization/(1-utilization)), maxPause)
		p.pauseEnd = now + p.pause
	}
	dueTime := never
	for _, b := range p.batches {
		dueTime = min(dueTime, p.getDueTime(b))
	}
	p.dueTime.Store(int64(dueTime))
	return round
}

// sendFrame frees b.
func (b *batch) sendFrame(pause time.Duration) {
	kind := kindBatch
	if pause > 0 {
		kind, b.frame = kindPacedBatch, binary.LittleEndian.AppendUint16(b.frame, uint16(pause.Microseconds()))
	}
	b.connection.sendKind(kind, b.frame)
	b.connection = nil
	batchPool.Put(b)
}
