package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/engine"
	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/replica"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxLogStall is how long a sync may take before the node gives up its leaderships.
	maxLogStall = 500 * time.Millisecond
	// handoverTimeout bounds the transfer of leaderships before a graceful stop.
	handoverTimeout = 5 * time.Second
)

// errStoreClosed ends the work of a store that stops without a fault.
var errStoreClosed = errors.New("the store is closed")

// store is an open log and engine, with the workers and connections that use them.
type store struct {
	node       *Node
	config     *Config
	logger     *slog.Logger
	identity   *nodev1.Identity
	shardCount uint32

	log       *logstore.Store
	engine    *engine.Engine
	transport *transport.Transport
	workers   []*worker
	readJobs  chan readJob
	snapshots snapshotLimits
	checksums checksumRegistry
	scanJobs  chan readJob
	// scanCount counts the admitted scans that have no reply yet.
	scanCount atomic.Int32

	// ctx ends when the store must stop. Its cause is the fault, if any.
	ctx  context.Context
	fail context.CancelCauseFunc
	// jobs are the goroutines that use the log or the engine.
	jobs     sync.WaitGroup
	jobMutex sync.Mutex

	stopping, logStalled, unfit, leadsMetadata atomic.Bool
	// flushProblem is the error of the latest flush, or nil.
	flushProblem atomic.Pointer[string]
}

func (c *Config) buildLogOptions(d directory) logstore.Options {
	return logstore.Options{
		FS: c.FS, Directory: d.joinPath(LogName), Logger: c.Logger,
		SegmentSize: c.LogSegmentSize, ReplayBudget: c.LogReplayBudget, RetentionBudget: c.LogRetentionBudget,
		OnDurable: func() {}, OnFailure: func(error) {},
	}
}

func (c *Config) buildEngineOptions(d directory) engine.Options {
	return engine.Options{
		FS: c.FS, Directory: d.joinPath(TablesName), Logger: c.Logger, CacheSize: c.getCacheSize(),
		MemtableBudget: c.MemtableBudget, Tuning: c.EngineTuning,
		OnCorruption: func(error) {}, OnFailure: func(error) {},
	}
}

// openStore recovers the replicas and starts to serve them.
func openStore(n *Node, identity *nodev1.Identity) (*store, error) {
	s := &store{
		node: n, config: &n.config, identity: identity, logger: n.config.Logger.With("node_id", identity.NodeId),
		shardCount: uint32(len(n.LoadTopology().Shards) - 1), snapshots: newSnapshotLimits(n.config.SnapshotRate),
		// Admission control bounds the jobs, so a worker never blocks on this channel.
		readJobs: make(chan readJob, maxAdmittedCount*n.config.WorkerCount), scanJobs: make(chan readJob, maxScanCount),
	}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	for index := range n.config.WorkerCount {
		s.workers = append(s.workers, newWorker(s, index))
	}
	startTime := time.Now()
	if err := s.openFiles(); err != nil {
		s.fail(err)
		return nil, errors.Join(err, s.closeFiles())
	}
	s.logger.Info("opened the store", "store_id", fmt.Sprintf("%016x", identity.StoreId), "duration", time.Since(startTime))

	s.transport.Start()
	for _, w := range s.workers {
		s.jobs.Go(w.run)
	}
	for range readerCount {
		s.startJob(s.runReader)
	}
	for range scannerCount {
		s.startJob(s.runScanner)
	}
	return s, nil
}

func (s *store) openFiles() (err error) {
	logOptions := s.config.buildLogOptions(s.node.directory)
	logOptions.OnFailure, logOptions.OnSync = s.fail, s.node.metrics.observeSync
	logOptions.OnDurable = func() {
		for _, w := range s.workers {
			w.signalDurable()
		}
	}
	if s.log, err = logstore.Open(logOptions); err != nil {
		return fmt.Errorf("open log: %w", err)
	}
	engineOptions := s.config.buildEngineOptions(s.node.directory)
	engineOptions.OnFailure, engineOptions.OnCorruption = s.fail, s.reportDamage
	if s.engine, err = engine.Open(engineOptions); err != nil {
		return fmt.Errorf("open tables: %w", err)
	}
	s.transport, err = transport.New(s.ctx, transport.Config{
		Network: s.config.Network, Clock: s.config.Clock, Logger: s.logger, Log: s.log,
		ClusterID: s.identity.ClusterId, StoreID: s.identity.StoreId, NodeID: s.identity.NodeId,
		ResolveAddress: func(nodeID uint32) string { return findDescriptor(s.node.LoadTopology(), nodeID).GetPeerAddress() },
		OnMessages:     s.dispatchMessages,
		OnPeerChange: func(peer *transport.Peer, up bool) {
			s.postToAll(func(w *worker) { w.handlePeerChange(peer.GetNodeID(), up) })
		},
		OnOldDisk: s.reportDamage,
		OnTick:    s.checkHealth,
	})
	if err != nil {
		return err
	}
	return s.recoverReplicas()
}

// close stops all work, and returns the fault that caused the stop, if any.
func (s *store) close() error {
	s.jobMutex.Lock()
	s.fail(errStoreClosed)
	s.jobMutex.Unlock()
	s.jobs.Wait()
	s.transport.Wait()
	s.abortScans()
	for _, w := range s.workers {
		w.refuseRemaining()
	}
	closeError := s.closeFiles()
	if cause := context.Cause(s.ctx); !errors.Is(cause, errStoreClosed) {
		return cause
	}
	return closeError
}

func (s *store) closeFiles() (err error) {
	if s.engine != nil {
		err = s.engine.Close()
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	return err
}

// startJob runs job in a goroutine that close waits for, unless the store is stopping.
func (s *store) startJob(job func()) (started bool) {
	s.jobMutex.Lock()
	defer s.jobMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.jobs.Go(job)
	return true
}

func (s *store) reportDamage(err error) {
	if !errors.Is(err, disk.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", err, disk.ErrCorrupt)
	}
	s.fail(err)
}

// checkReadError stops the store if err shows damage, and returns err.
func (s *store) checkReadError(err error) error {
	if errors.Is(err, disk.ErrCorrupt) {
		s.fail(err)
	}
	return err
}

// getWorkerIndex hashes the shard ID, because placement assigns IDs at regular strides.
func (s *store) getWorkerIndex(shard uint32) int {
	return int(uint64(shard*0x9E3779B1) * uint64(len(s.workers)) >> 32)
}

func (s *store) getWorker(shard uint32) *worker { return s.workers[s.getWorkerIndex(shard)] }

func (s *store) postToAll(action func(*worker)) {
	for _, w := range s.workers {
		w.post(func() { action(w) })
	}
}

// dispatchMessages gives a frame to each worker that has a message in it.
func (s *store) dispatchMessages(peer *transport.Peer, messages []byte) {
	workerMask := uint64(1)
	if len(s.workers) > 1 {
		workerMask = 0
		for decoder := wire.NewDecoder(messages); decoder.Len() > 0; {
			shard, _ := decoder.ReadEnvelope()
			workerMask |= 1 << s.getWorkerIndex(shard)
		}
	}
	for index, w := range s.workers {
		if workerMask&(1<<index) != 0 {
			w.receiveFrame(frame{nodeID: peer.GetNodeID(), messages: messages})
		}
	}
}

// checkHealth returns what peers should know about this node.
func (s *store) checkHealth() (flags transport.Flags) {
	stall, err := s.log.GetStall()
	stalled := stall > maxLogStall || err != nil
	s.logStalled.Store(stalled)
	if unfit := stalled || s.stopping.Load() || s.flushProblem.Load() != nil; s.unfit.Swap(unfit) != unfit {
		if stalled {
			s.logger.Warn("the log is stalled; handing over leadership", "stall", stall, "error", err)
		}
		s.postToAll(func(*worker) {})
	}
	if s.unfit.Load() {
		flags |= transport.FlagUnfit
	}
	if s.isReady() {
		flags |= transport.FlagReady
	}
	return flags
}

func (s *store) isReady() bool {
	for _, w := range s.workers {
		if !w.ready.Load() {
			return false
		}
	}
	// Without a decided time, replicas refuse requests and clients must not adopt it.
	_, isTimeDecided := s.transport.GetMedianClockOffset()
	return isTimeDecided
}

// handOverLeadership returns when no other replica can take a leadership and
// the requests in progress are answered.
func (s *store) handOverLeadership() {
	s.stopping.Store(true)
	ctx, cancel := context.WithTimeout(s.ctx, handoverTimeout)
	defer cancel()
	// The first pause lets the peers learn that this node is unfit.
	for pause, busy := 2*transport.TickInterval, true; busy && ctx.Err() == nil; pause = replica.TickInterval {
		time.Sleep(pause)
		busy = false
		for _, w := range s.workers {
			workerBusy, _ := callWorker(ctx, w, func() (bool, error) { return w.isHandingOver(), nil })
			busy = busy || workerBusy
		}
	}
}
