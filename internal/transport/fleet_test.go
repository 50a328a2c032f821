package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const fleetNodeCount, fleetShardCount, fleetZoneCount = 450, 15_000, 5

const maxFleetLatency = 2 * time.Millisecond

// idleLog is a log that never grows.
type idleLog struct{}

func (idleLog) GetPosition() logstore.Position          { return logstore.Position{BootNumber: 1, BootID: 1} }
func (idleLog) ContainsPosition(logstore.Position) bool { return true }
func (idleLog) GetNodeState() []byte                    { return nil }
func (idleLog) SetNodeState([]byte)                     {}

type nodePair struct{ observerID, peerID uint32 }

// fleet is the transports of all nodes, each connected to the nodes that share a shard with it.
type fleet struct {
	group      sync.WaitGroup
	transports map[uint32]*Transport
	processes  map[uint32]*simnet.Process
	pairs      map[nodePair]bool
	// formatVersions has the nodes that are not at format.CurrentVersion.
	formatVersions map[uint32]uint32
	// No ticker runs before stallEndTime, in Unix nanoseconds.
	stallEndTime atomic.Int64

	mutex     sync.Mutex
	lossTimes map[nodePair]time.Time
}

func newFleet() *fleet {
	return &fleet{
		transports: map[uint32]*Transport{}, processes: map[uint32]*simnet.Process{},
		pairs: map[nodePair]bool{}, lossTimes: map[nodePair]time.Time{},
	}
}

func (f *fleet) stopNodes(cancel context.CancelFunc) {
	cancel()
	f.group.Wait()
	for _, transport := range f.transports {
		transport.Wait()
	}
}

func startFleet(ctx context.Context, t *testing.T) *fleet {
	f, fabric := newFleet(), simnet.New(1)
	fabric.SetLatency(200*time.Microsecond, maxFleetLatency)
	var nodes []*nodev1.NodeDescriptor
	for id := uint32(1); id <= fleetNodeCount; id++ {
		nodes = append(nodes, &nodev1.NodeDescriptor{Id: id, Zone: fmt.Sprint(id % fleetZoneCount), State: nodev1.NodeDescriptor_STATE_ACTIVE})
		f.startNode(ctx, t, id, fabric.Start(fmt.Sprint("host", id)))
	}
	shards, err := placement.Create(nodes, placement.Options{ShardCount: fleetShardCount, ReplicaCount: 5})
	require.NoError(t, err)
	for _, shard := range shards {
		for _, observerID := range shard.NodeIds {
			for _, peerID := range shard.NodeIds {
				if peerID != observerID {
					f.pairs[nodePair{observerID, peerID}] = true
					f.transports[observerID].GetPeer(peerID)
				}
			}
		}
	}
	for _, transport := range f.transports {
		transport.Start()
	}
	return f
}

func (f *fleet) startNode(ctx context.Context, t *testing.T, id uint32, process *simnet.Process) {
	loop := eventloop.New()
	context.AfterFunc(ctx, loop.Start())
	transport, err := New(ctx, Config{
		Loops:   []*eventloop.Loop{loop},
		Network: process, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Log: idleLog{}, ClusterID: 1, StoreID: uint64(id), NodeID: id,
		GetStoredFormatVersion: func() uint32 { return cmp.Or(f.formatVersions[id], format.CurrentVersion) },
		ResolveAddress:         func(nodeID uint32) string { return fmt.Sprint("host", nodeID, ":7403") },
		OnTick: func() Flags {
			time.Sleep(time.Until(time.Unix(0, f.stallEndTime.Load())))
			return FlagReady
		},
		OnPeerChange: func(peer *Peer, up bool) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if !up {
				f.lossTimes[nodePair{id, peer.GetNodeID()}] = time.Now()
			}
		},
	})
	require.NoError(t, err)
	listener, err := process.Listen(ctx, ":7403")
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	f.transports[id], f.processes[id] = transport, process
	f.group.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			f.group.Go(func() { transport.ServeConnection(socket) })
		}
	})
}

// takeLosses returns the connections that were lost since the last call.
func (f *fleet) takeLosses() map[nodePair]time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer clear(f.lossTimes)
	return maps.Clone(f.lossTimes)
}

func (f *fleet) sumSentCounts() (frameCount, byteCount uint64) {
	for _, transport := range f.transports {
		frames, bytes := transport.GetSentCounts()
		frameCount, byteCount = frameCount+frames, byteCount+bytes
	}
	return frameCount, byteCount
}

func TestLiveness_KeepsUpWithTenfoldFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := startFleet(ctx, t)
		defer f.stopNodes(cancel)
		time.Sleep(time.Second + TickInterval/2)
		for pair := range f.pairs {
			require.EqualValues(t, pair.peerID, f.transports[pair.observerID].GetPeer(pair.peerID).GetLiveStoreID(), "%+v", pair)
		}

		f.takeLosses()
		firstFrameCount, firstByteCount := f.sumSentCounts()
		time.Sleep(time.Second)
		frameCount, byteCount := f.sumSentCounts()
		require.Empty(t, f.takeLosses())
		require.EqualValues(t, len(f.pairs)*int(time.Second/TickInterval), frameCount-firstFrameCount)
		require.LessOrEqual(t, len(f.pairs), 5*fleetNodeCount, "a node's peers must not grow with the fleet")

		isInLostZone := func(id uint32) bool { return id%fleetZoneCount == 0 }
		for id, process := range f.processes {
			if isInLostZone(id) {
				process.PowerOff()
			}
		}
		failureTime := time.Now()
		time.Sleep(time.Second)
		lossTimes, detectionTime := f.takeLosses(), time.Duration(0)
		for pair := range f.pairs {
			if lossTime, isLost := lossTimes[pair]; !isInLostZone(pair.observerID) {
				require.Equal(t, isInLostZone(pair.peerID), isLost, "%+v", pair)
				detectionTime = max(detectionTime, lossTime.Sub(failureTime))
			}
		}
		require.LessOrEqual(t, detectionTime, silenceTimeout+maxFleetLatency)
		t.Logf("per node: %.2f peers, %.1f frames/s, %.0f bytes/s; a lost zone is detected after %v", float64(len(f.pairs))/fleetNodeCount,
			float64(frameCount-firstFrameCount)/fleetNodeCount, float64(byteCount-firstByteCount)/fleetNodeCount, detectionTime)
	})
}
