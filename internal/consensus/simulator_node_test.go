package consensus

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

type nodeKind int

const (
	nodeWithStreams nodeKind = iota
	// nodeWithoutStreams runs Groups, but neither offers streams nor asks for them.
	nodeWithoutStreams
	// nodeWithLibrary runs plain instances of the Raft library.
	nodeWithLibrary
)

type diskWrite struct {
	log    *storedLog
	record logRecord
}

// simNode is a machine with one log for all its workers, as in package node.
type simNode struct {
	simulator *simulator
	id        uint32
	kind      nodeKind
	// workers is nil while the node is down.
	workers []*simWorker
	// logs is the durable state, indexed by shard. erasedIDs are the highest erased replica IDs.
	logs      []*storedLog
	erasedIDs []uint64
	// unsynced are the writes with the tickets after durableTicket.
	unsynced      []diskWrite
	durableTicket int
	isSyncing     bool
	// Each fault lasts until the time that its field holds.
	stalledUntil, throttledUntil, fullUntil, unfitUntil time.Duration
	// throttledShards is a bit mask.
	throttledShards uint64
}

func (n *simNode) getWorker(shard uint32) *simWorker { return n.workers[int(shard)%len(n.workers)] }

// findReplica returns nil if the node is down or has none.
func (n *simNode) findReplica(shard uint32) *simReplica {
	if n.workers == nil {
		return nil
	}
	return n.getWorker(shard).replicas[shard]
}

func (n *simNode) getLastTicket() int { return n.durableTicket + len(n.unsynced) }

func (n *simNode) syncLog(ticket int) {
	for ; n.durableTicket < ticket && len(n.unsynced) > 0; n.durableTicket, n.unsynced = n.durableTicket+1, n.unsynced[1:] {
		n.unsynced[0].log.appendRecord(n.unsynced[0].record)
	}
	for _, w := range n.workers {
		if len(w.held) > 0 {
			w.post(func() {})
		}
	}
}

func (n *simNode) startSync() {
	if n.isSyncing || len(n.unsynced) == 0 {
		return
	}
	s, ticket := n.simulator, n.getLastTicket()
	n.isSyncing = true
	s.schedule(max(n.stalledUntil-s.now, 0)+s.drawDuration(2*time.Millisecond), func() {
		n.isSyncing = false
		n.syncLog(ticket)
		n.startSync()
	})
}

// losePower keeps a random prefix of the unsynced writes.
func (n *simNode) losePower() {
	s, lastTicket := n.simulator, n.getLastTicket()
	n.workers = nil
	n.syncLog(n.durableTicket + s.random.IntN(len(n.unsynced)+1))
	s.counts["lost records"] += len(n.unsynced)
	n.unsynced, n.durableTicket = nil, lastTicket
	for _, peer := range s.nodes[1:] {
		s.setConnected(n, peer, false)
	}
}

func (n *simNode) startProcess() {
	s := n.simulator
	for range 1 + s.random.IntN(3) {
		w := &simWorker{node: n, replicas: make([]*simReplica, len(s.shards))}
		w.streams = NewStreamSet(w)
		for nodeID := range s.nodes {
			w.links = append(w.links, &simLink{worker: w, nodeID: uint32(nodeID)})
		}
		n.workers = append(n.workers, w)
		w.post(func() {})
	}
	for shard, stored := range n.logs {
		if stored != nil {
			n.getWorker(uint32(shard)).startReplica(s.shards[shard])
		}
	}
}

type heldAction struct {
	ticket  int
	release func()
}

// simWorker runs the cycle of a worker of package node, and implements StreamHost.
type simWorker struct {
	node *simNode
	// replicas is indexed by shard, and links by node ID.
	replicas, dirty []*simReplica
	links           []*simLink
	streams         *StreamSet
	scratch         Scratch
	inbox           []func()
	held            []heldAction

	// cycleTime is that of the next cycle. Earlier scheduled ones are void.
	cycleTime, tickTime, auditTime time.Duration
	isIdle, hadInput               bool
}

func (w *simWorker) FindGroup(shard uint32) *Group {
	if r := w.replicas[shard]; r != nil {
		return r.group
	}
	return nil
}

func (w *simWorker) ScheduleGroup(g *Group) { w.markDirty(w.replicas[g.shard]) }

func (w *simWorker) HoldAcknowledgement() { w.holdAction(w.streams.ReleaseAcknowledgement) }

func (w *simWorker) holdAction(release func()) {
	w.held = append(w.held, heldAction{w.node.getLastTicket(), release})
}

func (w *simWorker) markDirty(r *simReplica) {
	if r != nil && !slices.Contains(w.dirty, r) {
		w.dirty = append(w.dirty, r)
	}
}

// post runs action in the next cycle, unless the node loses power first.
func (w *simWorker) post(action func()) {
	w.inbox = append(w.inbox, action)
	w.scheduleCycle(w.node.simulator.drawDuration(300 * time.Microsecond))
}

func (w *simWorker) scheduleCycle(delay time.Duration) {
	s := w.node.simulator
	if cycleTime := s.now + delay; w.cycleTime == 0 || cycleTime < w.cycleTime {
		w.cycleTime = cycleTime
		s.schedule(delay, func() {
			if w.cycleTime == cycleTime && slices.Contains(w.node.workers, w) {
				w.runCycle()
			}
		})
	}
}

func (w *simWorker) runCycle() {
	now, inbox := w.node.simulator.now, w.inbox
	w.cycleTime, w.inbox, w.hadInput = 0, nil, w.hadInput || len(inbox) > 0
	w.streams.SetTime(now)
	for ; w.hasReleasable(); w.held = w.held[1:] {
		w.held[0].release()
	}
	for _, action := range inbox {
		action()
	}
	if now >= w.tickTime {
		if w.isIdle, w.tickTime = !w.handleTick(now), now+TickInterval; w.isIdle {
			w.tickTime = now + time.Second
		}
	} else if w.isIdle && w.hadInput {
		w.isIdle, w.tickTime = false, now+TickInterval
	}
	timeout := w.produceOutput()
	if w.streams.ScheduleApplies() {
		timeout = w.produceOutput()
	}
	if w.node.startSync(); w.hasReleasable() {
		timeout = 0
	}
	w.scheduleCycle(min(timeout, w.tickTime-now))
}

func (w *simWorker) hasReleasable() bool {
	return len(w.held) > 0 && w.held[0].ticket <= w.node.durableTicket
}

func (w *simWorker) handleTick(now time.Duration) (busy bool) {
	audits := now >= w.auditTime
	if busy, w.hadInput = w.hadInput, false; audits {
		w.auditTime = now + AuditInterval
	}
	for _, r := range w.replicas {
		if r == nil {
			continue
		}
		isActivating := r.advanceActivation()
		if audits {
			r.Audit()
		}
		if r.Tick() || audits || isActivating {
			busy = true
			w.markDirty(r)
		}
	}
	return busy
}

func (w *simWorker) produceOutput() (sealTimeout time.Duration) {
	for _, r := range w.dirty {
		r.processAndCheck()
	}
	w.dirty, sealTimeout = w.dirty[:0], w.streams.SealBatches()
	for _, link := range w.links {
		if link.frame != nil {
			w.node.simulator.sendFrame(w.node, w.node.simulator.nodes[link.nodeID], link.frame)
			link.frame = nil
		}
	}
	return sealTimeout
}

func (w *simWorker) handleFrame(link *simLink, frame []byte) {
	m := new(wire.Message)
	for decoder := wire.NewDecoder(frame); decoder.Len() > 0; {
		shard, body := decoder.ReadEnvelope()
		if w.node.getWorker(shard) != w {
			continue
		}
		checkNoError(wire.DecodeMessage(shard, body, m))
		switch r := w.replicas[shard]; {
		case wire.IsStreamMessage(m.Kind):
			link.handleStreamMessage(m)
		case r != nil && r.id == m.To:
			if r.HandleMessage(link, m); r.HasOutput() {
				r.processAndCheck()
			}
		case IsFromLeader(m.Kind) && m.To > w.node.getHighestReplicaID(shard):
			link.SendMessage(&wire.Message{Kind: wire.KindReplicaMissing, Shard: shard, From: m.To, To: m.From, Term: m.Term})
		}
	}
}

func (n *simNode) getHighestReplicaID(shard uint32) uint64 {
	if stored := n.logs[shard]; stored != nil {
		return stored.applied.ReplicaId
	}
	return n.erasedIDs[shard]
}

func (w *simWorker) handlePeerChange(nodeID uint32, up bool) {
	link := w.links[nodeID]
	link.streams, link.offerTime = nil, 0
	for _, r := range w.replicas {
		if r != nil {
			r.HandlePeerChange(link, up)
			w.markDirty(r)
		}
	}
}

// simLink implements Link. Node 0 is that of the placeholders, and never connects.
type simLink struct {
	worker    *simWorker
	nodeID    uint32
	frame     []byte
	streams   []*Stream
	offerTime time.Duration
}

func (l *simLink) SendMessage(m *wire.Message) { l.frame = wire.AppendMessage(l.frame, m) }
func (l *simLink) GetNodeID() uint32           { return l.nodeID }
func (l *simLink) Require()                    {}
func (l *simLink) Disconnect()                 {}
func (l *simLink) IsQueueFull() bool           { return l.worker.node.simulator.random.IntN(32) == 0 }
func (l *simLink) IsCongested() bool           { return l.nodeID%2 == 0 }
func (l *simLink) IsSuspect() bool             { return l.GetLiveStoreID() == 0 }

func (l *simLink) FindSighting(uint64) (logstore.Position, bool) { return logstore.Position{}, true }

func (l *simLink) GetLiveStoreID() uint64 {
	if l.worker.node.simulator.isConnected[l.worker.node.id][l.nodeID] {
		return testStoreID
	}
	return 0
}

func (l *simLink) GetFlags() transport.Flags {
	switch s := l.worker.node.simulator; {
	case l.IsSuspect():
		return transport.FlagUnfit
	case s.nodes[l.nodeID].kind == nodeWithLibrary:
		return transport.FlagReady
	case s.now < s.nodes[l.nodeID].unfitUntil:
		return transport.FlagUnfit
	}
	return transport.FlagReady
}

func (l *simLink) GetStream(shard uint32) *Stream {
	if len(l.streams) > 0 {
		return l.streams[int(shard)%len(l.streams)]
	}
	if n := l.worker.node; n.kind == nodeWithStreams && n.simulator.now >= l.offerTime {
		l.offerTime = n.simulator.now + AuditInterval
		l.SendMessage(&wire.Message{Kind: wire.KindStreamOffer, Shard: shard})
	}
	return nil
}

func (l *simLink) handleStreamMessage(m *wire.Message) {
	switch w, s := l.worker, l.worker.node.simulator; {
	case w.node.kind != nodeWithStreams:
	case m.Kind == wire.KindStreamBatch:
		s.counts["batches"]++
		checkNoError(w.streams.HandleBatch(l, m))
	case m.Kind == wire.KindStreamAcknowledgement && len(l.streams) > 0:
		s.counts["refusals"] += len(m.Context)
		l.GetStream(m.Shard).HandleAcknowledgement(m)
	case m.Kind == wire.KindStreamOffer && m.Index == 0:
		l.SendMessage(&wire.Message{Kind: wire.KindStreamOffer, Shard: m.Shard, Index: uint64(len(w.node.workers))})
	case m.Kind == wire.KindStreamOffer && len(l.streams) == 0:
		for range m.Index {
			l.streams = append(l.streams, w.streams.NewStream(l, s.random.Uint64()))
		}
	}
}
