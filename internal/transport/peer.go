package transport

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
)

const unknownOffset = math.MinInt64

// Peer is another node. All methods are concurrent and do not block.
type Peer struct {
	transport *Transport
	nodeID    uint32

	// connection is nil while the peer is down.
	connection atomic.Pointer[connection]
	// verified is set by the first handshake, which compares log positions.
	verified atomic.Bool
	// attempted is set once a dial has ended in a handshake or an error.
	attempted     atomic.Bool
	dialing       atomic.Bool
	requiredUntil atomic.Int64
	// clockOffset is the peer's wall clock minus Transport.GetElapsedMilli.
	// Delay only lowers a sample, so it is the highest recent one.
	clockOffset atomic.Int64

	// mutex guards the fields below, and orders the OnPeerChange calls.
	mutex        sync.Mutex
	seen         sighting
	windowOffset int64
}

// GetNodeID returns the peer's node ID.
func (p *Peer) GetNodeID() uint32 { return p.nodeID }

// SendMessages copies encoded messages into the next frame. Delivery is not guaranteed.
func (p *Peer) SendMessages(messages []byte) {
	if c := p.connection.Load(); c != nil {
		c.enqueueMessages(messages)
	}
}

// Require keeps the peer connected for the next RequirementDuration.
func (p *Peer) Require() {
	wasRequired := p.isRequired()
	p.requiredUntil.Store(p.transport.tickCount.Load() + int64(RequirementDuration/TickInterval))
	if !wasRequired {
		p.transport.wakeDialer()
	}
}

func (p *Peer) isRequired() bool { return p.transport.tickCount.Load() < p.requiredUntil.Load() }

// GetLiveStoreID returns the ID of the peer's store, or 0 while the peer is down.
func (p *Peer) GetLiveStoreID() uint64 {
	if c := p.connection.Load(); c != nil {
		return c.remote.storeID
	}
	return 0
}

// IsSuspect reports whether the peer is down, or has been silent for half the timeout.
func (p *Peer) IsSuspect() bool {
	c := p.connection.Load()
	return c == nil || (c.silentTicks.Load() >= timeoutTicks/2 && !c.received.Load())
}

// IsVerified reports whether the peer has found no evidence of an old disk
// since this node started.
func (p *Peer) IsVerified() bool { return p.verified.Load() }

// GetFlags returns the flags of the latest frame, or FlagUnfit while the peer is down.
func (p *Peer) GetFlags() Flags {
	if c := p.connection.Load(); c != nil {
		return Flags(c.flags.Load())
	}
	return FlagUnfit
}

// GetClockOffset returns the peer's wall clock minus Transport.GetElapsedMilli.
// The last estimate stays valid while the peer is down.
func (p *Peer) GetClockOffset() (offset int64, known bool) {
	offset = p.clockOffset.Load()
	return offset, offset != unknownOffset
}

func (p *Peer) buildHello() hello {
	config := &p.transport.config
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return hello{
		clusterID: config.ClusterID, fromNodeID: uint64(config.NodeID), toNodeID: uint64(p.nodeID),
		storeID: config.StoreID, position: config.Log.GetPosition(), seen: p.seen,
	}
}

// attachConnection makes c the peer's connection, unless a better one exists.
func (p *Peer) attachConnection(c *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.connection.Load(); previous != nil {
		restarted := previous.remote.position.BootID != c.remote.position.BootID
		if !restarted && previous.preferred && !c.preferred {
			return false
		}
		previous.close()
		if restarted {
			p.transport.config.OnPeerChange(p, false)
		}
	}
	c.flags.Store(uint32(flagRequired))
	p.connection.Store(c)
	p.verified.Store(true)
	p.attempted.Store(true)
	p.transport.config.OnPeerChange(p, true)
	return true
}

func (p *Peer) detachConnection(c *connection) {
	c.close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.CompareAndSwap(c, nil) {
		p.transport.config.OnPeerChange(p, false)
	}
}

// recordFrame returns false if c is no longer the peer's connection.
//
// A position is taken from frames and not from the hello: a node with an old
// disk sends no frame, and so cannot overwrite the evidence against it.
func (p *Peer) recordFrame(c *connection, header frameHeader) bool {
	offset := header.wallTime - p.transport.GetElapsedMilli()
	seen := sighting{storeID: c.remote.storeID, position: c.remote.position}
	seen.position.Offset = header.logOffset

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.Load() != c {
		return false
	}
	if seen.position.BootID != p.seen.position.BootID || seen.position.Offset > p.seen.position.Offset {
		p.seen = seen
	}
	p.windowOffset = max(p.windowOffset, offset)
	// A clock that was set back counts at once, not after the window.
	if estimate := p.clockOffset.Load(); offset > estimate || estimate-offset > maxClockDeviationMs {
		p.clockOffset.Store(offset)
		p.windowOffset = offset
	}
	return true
}

// rotateClockWindow lets the clock estimate follow a clock that moved back.
func (p *Peer) rotateClockWindow() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.windowOffset != unknownOffset {
		p.clockOffset.Store(p.windowOffset)
		p.windowOffset = unknownOffset
	}
}

// checkLiveness sends a heartbeat, and closes a silent or unused connection.
// Closing makes a one-way partition visible to both nodes.
func (p *Peer) checkLiveness() {
	c := p.connection.Load()
	if c == nil {
		return
	}
	if c.received.Swap(false) {
		c.silentTicks.Store(0)
	} else if c.silentTicks.Add(1) >= timeoutTicks {
		p.transport.config.Logger.Warn("peer is silent", "peer_node_id", p.nodeID, "timeout", timeoutTicks*TickInterval)
		p.detachConnection(c)
		return
	}
	if !p.isRequired() && Flags(c.flags.Load())&flagRequired == 0 {
		p.detachConnection(c)
		return
	}
	c.requestFrame()
}

// dialIfRequired starts one connection attempt if the peer is required and down.
func (p *Peer) dialIfRequired() {
	if !p.isRequired() || p.connection.Load() != nil || p.dialing.Swap(true) {
		return
	}
	t := p.transport
	t.group.Go(func() {
		defer p.dialing.Store(false)
		defer p.attempted.Store(true)
		address := t.config.ResolveAddress(p.nodeID)
		if address == "" {
			return
		}
		ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
		socket, err := t.config.Network.Dial(ctx, address)
		cancel()
		if err == nil {
			err = t.runConnection(socket, p)
		}
		t.logConnectionError(address, err)
	})
}
