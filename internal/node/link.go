package node

import (
	"math/rand/v2"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

// maxUnsentBytes ends a link's frame before the cycle does.
const maxUnsentBytes = 256 << 10

// link collects a worker's messages for one peer.
type link struct {
	*transport.Peer
	worker *worker
	// frame is empty, or room for a header and then messages.
	frame []byte
	// streams has one element per worker of the peer, once that has offered them on the current connection.
	streams []*consensus.Stream
	// offerTime is when the link may ask for an offer again.
	offerTime int64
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

// SendMessage implements consensus.Link.
func (l *link) SendMessage(message *wire.Message) {
	if len(l.frame) == 0 {
		l.frame, l.worker.unsent = append(l.frame, make([]byte, transport.FrameHeaderSize)...), append(l.worker.unsent, l)
	}
	if l.frame = wire.AppendMessage(l.frame, message); len(l.frame) > maxUnsentBytes {
		l.flushMessages()
	}
}

func (l *link) flushMessages() {
	if len(l.frame) > 0 {
		l.SendFrame(l.frame)
	}
	if l.frame = l.frame[:0]; cap(l.frame) > 4*maxUnsentBytes {
		l.frame = nil
	}
}

// GetStream implements consensus.Link.
func (l *link) GetStream(shard uint32) *consensus.Stream {
	if len(l.streams) > 0 {
		return l.streams[getWorkerIndex(shard, len(l.streams))]
	}
	if now := l.worker.now; now >= l.offerTime {
		l.offerTime = now + consensus.AuditInterval.Milliseconds()
		l.SendMessage(&wire.Message{Kind: wire.KindStreamOffer, Shard: shard})
	}
	return nil
}

// endStreams follows a change of the connection, after which the peer may be another release.
func (l *link) endStreams() { l.streams, l.offerTime = nil, 0 }

func (l *link) handleStreamMessage(m *wire.Message) error {
	switch w := l.worker; {
	case m.Kind == wire.KindStreamBatch:
		return w.streams.HandleBatch(l, m)
	case m.Kind == wire.KindStreamAcknowledgement && len(l.streams) > 0:
		l.GetStream(m.Shard).HandleAcknowledgement(m)
	case m.Kind == wire.KindStreamOffer && m.Index == 0:
		l.SendMessage(&wire.Message{Kind: wire.KindStreamOffer, Shard: m.Shard, Index: uint64(len(w.store.workers))})
	case m.Kind == wire.KindStreamOffer && len(l.streams) == 0 && m.Index <= maxWorkerCount:
		for range m.Index {
			l.streams = append(l.streams, w.streams.NewStream(l, rand.Uint64()))
		}
	}
	return nil
}

// The methods below implement consensus.StreamHost.

func (w *worker) FindGroup(shard uint32) *consensus.Group {
	if shard > w.store.shardCount || w.shards[shard] == nil {
		return nil
	}
	return &w.shards[shard].Group
}

func (w *worker) ScheduleGroup(r *consensus.Group) { w.markShardDirty(r.GetShard()) }

func (w *worker) HoldAcknowledgement() { w.held = append(w.held, heldResponse{}) }
