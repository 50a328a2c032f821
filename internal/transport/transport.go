// Package transport connects nodes. One connection per node pair carries the
// messages of all their shards in checksummed frames, and doubles as the
// liveness signal, so an idle shard costs nothing.
//
// Every frame names the sender's durable log position. A node persists the
// latest one of each peer and presents it at the next handshake, which is how
// a node learns that its disk is old.
package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// PositionLog is the part of the log store that detects old disks.
type PositionLog interface {
	GetPosition() logstore.Position
	ContainsPosition(logstore.Position) bool
	GetNodeState() []byte
	SetNodeState(state []byte)
}

// Config configures a Transport. The callbacks must not block.
type Config struct {
	Network            network.Network
	Clock              clock.Clock
	Logger             *slog.Logger
	Log                PositionLog
	ClusterID, StoreID uint64
	NodeID             uint32

	// GetStoredFormatVersion returns Topology.format_version.
	GetStoredFormatVersion func() uint32
	// ResolveAddress returns a node's peer address, or "" if the node is unknown.
	ResolveAddress func(nodeID uint32) string
	// HasStore reports whether a store is the current or a former one of a node.
	HasStore func(nodeID uint32, storeID uint64) bool
	// Loops read the connections. Their owners close them when the context ends.
	Loops []*eventloop.Loop
	// OnMessages receives the messages of one frame, on a loop, and owns the buffer.
	OnMessages func(peer *Peer, messages []byte)
	// OnPeerChange reports a new connection (up) or the loss of one. A restart
	// of the peer always reports a loss first.
	OnPeerChange func(peer *Peer, up bool)
	// OnLateVerification, if set, reports that GetVerifiedStoreID has changed after OnPeerChange.
	OnLateVerification func()
	// OnOldDisk may block. The handshake fails unless it excuses the proof.
	OnOldDisk func(OldDiskProof) (isExcused bool)
	// OnTick runs before the heartbeats of each tick, and returns their flags.
	OnTick func() Flags
}

// Transport is a node's set of peer connections.
type Transport struct {
	config       Config
	startTime    time.Time
	clusterClock *clock.Cluster
	ctx          context.Context
	group        sync.WaitGroup

	tickCount                     atomic.Int64
	flags                         atomic.Uint32
	sentFrameCount, sentByteCount atomic.Uint64
	droppedFrameCount             atomic.Uint64
	isDialingForbidden            atomic.Bool
	dialWake                      chan struct{}
	warnings, dropWarnings        rate.Sometimes
	// isBlocked is set while a loop makes no progress. watchedLoops belongs to the ticker.
	isBlocked    atomic.Bool
	watchedLoops []watchedLoop
	// isPositionAnnounced is set once HasAttemptedAll has returned true.
	isPositionAnnounced atomic.Bool
	// minHelloTime is 0, or follows the last RepeatHandshakes.
	minHelloTime atomic.Int64
	// sightingsMutex guards persistedSightings.
	sightingsMutex     sync.Mutex
	persistedSightings []byte

	mutex sync.Mutex
	// peers is ordered by node ID, and replaced rather than modified.
	peers []*Peer
}

// New returns a transport that dials nothing until Start, and ends with ctx.
func New(ctx context.Context, config Config) (*Transport, error) {
	t := &Transport{
		ctx: ctx, config: config, startTime: time.Now(), clusterClock: clock.NewCluster(), dialWake: make(chan struct{}, 1),
		warnings: rate.Sometimes{Interval: RequirementDuration}, dropWarnings: rate.Sometimes{Interval: RequirementDuration},
		persistedSightings: config.Log.GetNodeState(),
	}
	for _, loop := range config.Loops {
		t.WatchLoop(loop)
	}
	if err := t.loadSightings(); err != nil {
		return nil, err
	}
	return t, nil
}

// Start begins to dial and send heartbeats. It contacts every peer that may
// have seen this store before.
func (t *Transport) Start() {
	for _, peer := range t.ListPeers() {
		peer.Require()
	}
	t.group.Go(t.runTicker)
}

// ServeConnection serves an accepted socket until it fails.
func (t *Transport) ServeConnection(socket net.Conn) {
	t.logConnectionError(socket.RemoteAddr().String(), t.runConnection(socket, nil))
}

// Wait runs after the context has ended and ServeConnection has returned. It
// hands the peers' final positions to the log.
func (t *Transport) Wait() {
	t.group.Wait()
	t.persistSightings()
}

// HasAttemptedAll reports whether every required peer is verified or was found unreachable.
func (t *Transport) HasAttemptedAll() bool {
	// An attempt that reveals an old disk ends the context first.
	if slices.ContainsFunc(t.ListPeers(), func(peer *Peer) bool { return peer.isRequired() && !peer.attempted.Load() }) || t.ctx.Err() != nil {
		return false
	}
	t.isPositionAnnounced.Store(true)
	return true
}

// GetPeer returns the peer with a node ID.
func (t *Transport) GetPeer(nodeID uint32) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, found := slices.BinarySearchFunc(t.peers, nodeID, func(peer *Peer, target uint32) int {
		return cmp.Compare(peer.nodeID, target)
	})
	if !found {
		peer := &Peer{transport: t, nodeID: nodeID}
		t.peers = slices.Insert(slices.Clone(t.peers), index, peer)
	}
	return t.peers[index]
}

// ListPeers returns all known peers. The caller must not modify the slice.
func (t *Transport) ListPeers() []*Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers
}

// GetElapsedMilli returns the monotonic milliseconds since New.
func (t *Transport) GetElapsedMilli() int64 { return t.getElapsedTime().Milliseconds() }

func (t *Transport) getElapsedTime() time.Duration { return time.Since(t.startTime) }

// GetSentCounts returns the frames and bytes sent so far.
func (t *Transport) GetSentCounts() (frameCount, byteCount uint64) {
	return t.sentFrameCount.Load(), t.sentByteCount.Load()
}

// GetDroppedFrameCount returns the number of frames that did not fit in the queue of their connection.
func (t *Transport) GetDroppedFrameCount() uint64 { return t.droppedFrameCount.Load() }

func (t *Transport) recordDroppedFrame(nodeID uint32, frameSize, unsentSize int) {
	count := t.droppedFrameCount.Add(1)
	t.dropWarnings.Do(func() {
		t.config.Logger.Warn("dropped a frame that exceeds the queue of a peer's connection", "peer_node_id", nodeID,
			"frame_bytes", frameSize, "unsent_bytes", unsentSize, "limit_bytes", maxQueueBytes, "dropped_frame_count", count)
	})
}

func (t *Transport) logConnectionError(address string, err error) {
	if errors.Is(err, errIncompatible) {
		t.warnings.Do(func() { t.config.Logger.Error("refused peer connection", "address", address, "error", err) })
	} else if err != nil {
		t.config.Logger.Debug("peer connection ended", "address", address, "error", err)
	}
}

func (t *Transport) wakeDialer() {
	wakeup.Signal(t.dialWake)
}

// runTicker wakes for each tick, and when a peer's silence reaches the timeout.
func (t *Transport) runTicker() {
	// Ticks fall on multiples of the wall clock, so peers' heartbeats arrive while
	// this process is awake for its own. That is most of an idle node's cost.
	phase := time.Duration(t.config.Clock.GetUnixMilli()) * time.Millisecond % TickInterval
	tickTime := t.getElapsedTime() + TickInterval - phase
	timer := time.NewTimer(TickInterval - phase)
	defer timer.Stop()
	for wakeTime := tickTime; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.dialWake:
			for _, peer := range t.ListPeers() {
				peer.dialIfRequired()
			}
		case <-timer.C:
			now := t.getElapsedTime()
			stall, isTick := now-wakeTime, now >= tickTime
			if isTick {
				tickTime = now + TickInterval - (now-tickTime)%TickInterval
			}
			wakeTime = tickTime
			for _, peer := range t.ListPeers() {
				wakeTime = min(wakeTime, peer.checkSilence(now, stall))
			}
			if isTick {
				t.handleTick(t.tickCount.Add(1))
			}
			timer.Reset(wakeTime - t.getElapsedTime())
		}
	}
}

func (t *Transport) handleTick(tick int64) {
	t.updateClusterClock(tick)
	t.checkLoops()
	t.flags.Store(uint32(t.config.OnTick()))
	for _, peer := range t.ListPeers() {
		peer.renewConnection()
		if tick%maintenanceTicks == 0 {
			peer.dialIfRequired()
		}
	}
	if tick%maintenanceTicks == 0 {
		t.persistSightings()
	}
}
