package transport

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// congestedQueueBytes keeps a connection busy between two cycles of a worker.
const congestedQueueBytes = 1 << 20

// Peer is another node. All methods are concurrent and do not block.
type Peer struct {
	transport *Transport
	nodeID    uint32

	// connection is nil while the peer is down.
	connection atomic.Pointer[connection]
	// registeredBootID and registeredStoreID are those of the process that last answered at the peer's address.
	registeredBootID, registeredStoreID atomic.Uint64
	// attempted is set once a dial has ended in a handshake or an error.
	attempted     atomic.Bool
	dialing       atomic.Bool
	requiredUntil atomic.Int64
	isTimeSource  atomic.Bool

	// mutex guards the fields below, and orders the OnPeerChange calls.
	mutex sync.Mutex
	// sightings has the latest one last.
	sightings []sighting
	clock     peerClock
	clockLead clockLead
	// clockStoreID is the store whose frames clock has sampled.
	clockStoreID uint64
	losses       lossStreak
}

// GetNodeID returns the peer's node ID.
func (p *Peer) GetNodeID() uint32 { return p.nodeID }

// SendFrame sends the messages that follow the first FrameHeaderSize bytes of frame,
// which it overwrites. It does not keep frame. Delivery is not guaranteed.
func (p *Peer) SendFrame(frame []byte) {
	if c := p.connection.Load(); c != nil {
		c.sendFrame(frame)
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

// Disconnect closes the current connection at the next tick, which drops its queued messages.
func (p *Peer) Disconnect() {
	if c := p.connection.Load(); c != nil {
		c.mustClose.Store(true)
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

// GetVerifiedStoreID is GetLiveStoreID, or 0 while the peer may have yet to present its sighting of this store.
func (p *Peer) GetVerifiedStoreID() uint64 {
	if c := p.connection.Load(); c != nil && c.isVerified.Load() {
		return c.remote.storeID
	}
	return 0
}

// IsSuspect reports whether the peer is down, or has been silent for half the timeout.
func (p *Peer) IsSuspect() bool {
	c := p.connection.Load()
	return c == nil || (c.isSilent.Load() && !c.socket.HasActivity())
}

// IsCongested reports whether more than congestedQueueBytes wait for room in the socket.
func (p *Peer) IsCongested() bool {
	c := p.connection.Load()
	return c != nil && c.socket.GetUnsentSize() > congestedQueueBytes
}

// IsQueueFull reports whether the queue has no room for entries. Its other half takes
// those that the workers are sending meanwhile, and the messages without entries.
func (p *Peer) IsQueueFull() bool {
	c := p.connection.Load()
	return c != nil && c.socket.GetUnsentSize() > maxQueueBytes/2
}

// GetFlags returns the flags of the latest frame, or FlagUnfit while the peer is down.
func (p *Peer) GetFlags() Flags {
	if c := p.connection.Load(); c != nil {
		return Flags(c.flags.Load())
	}
	return FlagUnfit
}

func (p *Peer) buildHello() hello {
	config := &p.transport.config
	return hello{
		version: p.transport.getSentVersion(), clusterID: config.ClusterID, fromNodeID: uint64(config.NodeID), toNodeID: uint64(p.nodeID),
		storeID: config.StoreID, position: config.Log.GetPosition(), seen: p.chooseSighting(),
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
	c.frameTime = p.transport.getElapsedTime()
	c.silentSince = c.frameTime
	p.clock.isCurrent = false
	p.connection.Store(c)
	if c.isVerified.Load() {
		p.attempted.Store(true)
	}
	p.transport.config.OnPeerChange(p, true)
	return true
}

func (p *Peer) detachConnection(c *connection) {
	c.close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.CompareAndSwap(c, nil) {
		// After a pause, the node accepts the queued connections that its peers have abandoned. They never carry a frame.
		if c.hasReceivedFrame.Load() {
			p.losses.addLoss(p.transport.tickCount.Load())
		}
		p.transport.config.OnPeerChange(p, false)
	}
}

// recordFrame fails if c is no longer the peer's connection, or cannot measure the peer's clock.
//
// A position is taken from frames and not from the hello: a node with an old
// disk sends no frame, and so cannot overwrite the evidence against it.
func (p *Peer) recordFrame(c *connection, header frameHeader) error {
	now := p.transport.getElapsedTime()
	seen := sighting{storeID: c.remote.storeID, position: c.remote.position}
	seen.position.Offset = header.logOffset

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.Load() != c {
		return errors.New("connection was replaced")
	}
	if header.logOffset != 0 {
		p.recordSighting(seen)
	}
	c.frameTime, p.clockStoreID = now, c.remote.storeID
	return p.clock.addSample(header.time, header.flags&flagSteadyTime != 0, now.Milliseconds(), c.helloTime.Milliseconds())
}

// checkSilence closes a connection that has been silent for silenceTimeout, or else returns the time at
// which it will have been. Closing makes a one-way partition visible to both nodes. stall is how late
// this check is. It does not count as silence, because the whole host may have been stalled.
func (p *Peer) checkSilence(now, stall time.Duration) (deadline time.Duration) {
	c := p.connection.Load()
	if c == nil {
		return math.MaxInt64
	}
	if c.socket.TakeActivity() {
		p.mutex.Lock()
		frameTime := c.frameTime
		p.mutex.Unlock()
		// Without a new frame, the bytes are unread or part of a large frame.
		if c.silentSince = now; frameTime >= c.checkTime {
			c.silentSince = frameTime
		}
	}
	c.silentSince, c.checkTime = min(c.silentSince+stall, now), now
	c.isSilent.Store(now-c.silentSince >= silenceTimeout/2)
	if now-c.silentSince < silenceTimeout {
		return c.silentSince + silenceTimeout
	}
	p.detachConnection(c)
	p.transport.config.Logger.Warn("peer is silent", "peer_node_id", p.nodeID, "timeout", silenceTimeout)
	return math.MaxInt64
}

// renewConnection sends a heartbeat, or closes an unused connection, or any of a blocked node.
func (p *Peer) renewConnection() {
	switch c := p.connection.Load(); {
	case c == nil:
	case p.transport.isBlocked.Load() || c.mustClose.Load() || c.hasOutdatedHello() || (!p.isRequired() && Flags(c.flags.Load())&flagRequired == 0):
		p.detachConnection(c)
	default:
		c.sendHeartbeat()
	}
}

// dialIfRequired starts one connection attempt if the peer is required and down.
func (p *Peer) dialIfRequired() {
	if !p.isRequired() || p.connection.Load() != nil || p.transport.isDialingForbidden.Load() || p.transport.isBlocked.Load() || p.dialing.Swap(true) {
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
		ctx, cancel := context.WithTimeout(t.ctx, ResponseTimeout)
		socket, err := t.config.Network.Dial(ctx, address)
		cancel()
		if err == nil {
			err = t.runConnection(socket, p)
		}
		t.logConnectionError(address, err)
	})
}
