// Package health decides whether a store should serve and lead, and whether it needs help with its load.
//
//	Verdict     Decided by                   Effect
//	fault       faultDetector, reachability  The node is not ready, and reports the reason
//	slow        slowness, throttling         The node is unfit
//	unfit       Monitor.UpdateFitness        The node hands over its leaderships, and is offered none
//	saturated   saturationDetector           The controller spreads the node's leaderships
//
// Invariants:
//   - A verdict affects only readiness, throttling and the choice of leaders. No vote, commit or read relies
//     on one for its correctness, so a wrong verdict costs at most latency or availability.
//   - Only Run and WatchClientAddress block. All else uses atomics, or a mutex that is held for no I/O.
//   - A latency makes a node slow only in comparison with its peers', and only while the slow nodes
//     that it knows are a minority. A successor therefore remains.
//   - The node's own load never makes it slow, because that would move with the leaderships.
package health

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// MaxLogStall is how long a sync may take before the node gives up its leaderships.
const MaxLogStall = transport.ResponseTimeout / 2

// Config describes the monitored store. Only Dial and FindOwnProcess may block.
type Config struct {
	Logger             *slog.Logger
	NodeID, ShardCount uint32
	// ClientAddress is the one that the process advertises.
	ClientAddress string
	Workers       []*Worker
	Readers       *Readers

	LoadTopology func() *nodev1.Topology
	// Dial connects to a node's client address.
	Dial func(address string) (*grpc.ClientConn, error)
	// FindOwnProcess fails unless this process answers at address.
	FindOwnProcess func(ctx context.Context, address string) error
	// GetLogStall returns the age of the running sync, or why the log cannot grow.
	GetLogStall func() (time.Duration, error)
	// HasServed reports whether any replica has caught up since the start.
	HasServed  func() bool
	IsDiskFull func() bool
	// OnSaturation runs when the node has become saturated.
	OnSaturation func()
	// These may be nil. The package node describes them.
	CheckCredentials   func() error
	GetCoreBusyTime    func() time.Duration
	GetMachineBusyTime func() (busyTime, stolenTime time.Duration)
}

// environment is what the parts of a Monitor observe.
type environment struct {
	Config
	transport *transport.Transport
}

// Monitor holds the verdicts about one store. It is safe for concurrent use.
type Monitor struct {
	store        *environment
	sampler      *sampler
	faults       faultDetector
	reachability reachability
	isUnfit      atomic.Bool
}

// NewMonitor returns a monitor that already takes ObserveSync. Its other methods require SetTransport.
func NewMonitor(config Config) *Monitor {
	shared := &environment{Config: config}
	m := &Monitor{store: shared, sampler: newSampler(shared), reachability: reachability{environment: shared}}
	m.reachability.traffic = &m.sampler.traffic
	m.faults.environment, m.faults.reachability = shared, &m.reachability
	return m
}

// SetTransport must precede the start of peers.
func (m *Monitor) SetTransport(peers *transport.Transport) { m.store.transport = peers }

// Run samples the load and the latencies until ctx ends.
func (m *Monitor) Run(ctx context.Context, clientLoops []*eventloop.Loop) {
	m.sampler.run(ctx, clientLoops)
}

// WatchClientAddress lets peers call the node's client address until ctx ends.
func (m *Monitor) WatchClientAddress(ctx context.Context) { m.reachability.watchClientAddress(ctx) }

// ObserveSync takes the duration of a finished sync of the log.
func (m *Monitor) ObserveSync(duration time.Duration) { m.sampler.observeSync(duration) }

// RecordFullPort notes that a connection waits for admission, as that of a probe then may.
func (m *Monitor) RecordFullPort() { m.sampler.traffic.hasFullPort.Store(true) }

// HandlePing takes a frame with a ping or a pong.
func (m *Monitor) HandlePing(source *transport.Peer, messages []byte) {
	m.sampler.pinger.handleFrame(source, messages)
}

// UpdateFitness must run at each tick of the transport. It reports whether the result of IsUnfit has changed.
func (m *Monitor) UpdateFitness(isStopping bool) (hasChanged bool) {
	stall, err := m.store.GetLogStall()
	m.faults.isLogStalled.Store(stall > MaxLogStall || err != nil)
	// Another leader is no faster if the peers' disks stall too.
	isStalled := err != nil || stall > MaxLogStall && stall > outlierFactor*m.sampler.pinger.estimatePeerStall()
	hasLeaderFault := m.faults.updateFault()
	isUnfit := hasLeaderFault || isStalled || isStopping || m.faults.flushProblem.Load() != nil || m.sampler.slowReason.Load() != nil
	hasChanged = m.isUnfit.Swap(isUnfit) != isUnfit
	if hasChanged && isStalled {
		m.store.Logger.Warn("the log is stalled; handing over leadership", "stall", stall, "error", err)
	}
	return hasChanged
}

// SetFlushProblem records the error of a flush, and reports whether there was none before.
func (m *Monitor) SetFlushProblem(problem *string) (isFirst bool) {
	return m.faults.flushProblem.Swap(problem) == nil
}

// ClearFlushProblem withdraws problem, unless a later one has replaced it.
func (m *Monitor) ClearFlushProblem(problem *string) {
	m.faults.flushProblem.CompareAndSwap(problem, nil)
}

// IsUnfit reports whether another node should lead.
func (m *Monitor) IsUnfit() bool { return m.isUnfit.Load() }

// IsLogStalled reports whether a sync has lasted for MaxLogStall, or the log cannot grow.
func (m *Monitor) IsLogStalled() bool { return m.faults.isLogStalled.Load() }

// CannotCallPeers reports whether no peer answers at its client address, to which requests are forwarded.
func (m *Monitor) CannotCallPeers() bool { return m.reachability.cannotCallPeers.Load() }

// IsReadingTables reports whether lookups keep the readers busy, as they do while the caches of a new leader are cold.
func (m *Monitor) IsReadingTables() bool { return m.sampler.isReadingTables.Load() }

// GetUtilization returns the recent utilization of the busiest of the workers, the client loops, the readers and the cores.
func (m *Monitor) GetUtilization() float64 {
	return math.Float64frombits(m.sampler.utilizationBits.Load())
}

// GetCPUUtilization returns the recent utilization of the machine or of the busiest worker, or 0 while all workers are lightly loaded.
func (m *Monitor) GetCPUUtilization() float64 {
	return math.Float64frombits(m.sampler.cpuUtilizationBits.Load())
}

// HasFault reports whether the node cannot serve.
func (m *Monitor) HasFault() bool { return m.faults.fault.Load() != nil }

// GetProblem returns the error of a flush, the fault, or "".
func (m *Monitor) GetProblem() string {
	return *cmp.Or(m.faults.flushProblem.Load(), m.faults.fault.Load(), new(""))
}

// GetSlowReason returns why a node that can serve does not lead, or "".
func (m *Monitor) GetSlowReason() string {
	return *cmp.Or(m.sampler.slowReason.Load(), m.faults.probationReason.Load(), new(""))
}

// GetLoad returns the counters by which the controller places leaders. It waits for no worker.
func (m *Monitor) GetLoad() *nodev1.Load { return m.sampler.getLoad() }
