package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/mesh"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/node/health"
	"github.com/dorellpay/onelog/internal/node/purge"
	"github.com/dorellpay/onelog/internal/node/repair"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wakeup"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// errStoreClosed ends the work of a store that stops without a fault.
var errStoreClosed = errors.New("the store is closed")

// store is an open log and engine, with the workers and connections that use them.
type store struct {
	witnesses witnessList
	// isMissingFromTrustedPlan asks the controller to take the store back.
	isMissingFromTrustedPlan atomic.Bool

	node       *Node
	config     *Config
	logger     *slog.Logger
	identity   *nodev1.Identity
	shardCount uint32
	// isNew is set if no store with this ID was open before, so that the disk cannot be an old copy.
	isNew bool

	log             *logstore.Store
	engine          *engine.Engine
	records         *recordcache.Cache
	transport       *transport.Transport
	mesh            *mesh.Mesh
	workers         []*worker
	readJobs        chan readJob
	peers           *transfer.Peers
	transfers       *transfer.Service
	repairs         *repair.Service
	purger          *purge.Purger
	recovery        *recoveryGuard
	checksums       checksumRegistry
	scanJobs        chan readJob
	topologyQueries topologyQueries
	health          *health.Monitor
	readers         *health.Readers
	space           spaceMonitor
	// clientLoops excludes the loops of the workers: see selectLoop.
	clientLoops     []*eventloop.Loop
	stopClientLoops []func()
	// replacing holds the IDs of the shards whose state is being replaced.
	replacing sync.Map
	// scanCount counts the admitted scans that have no reply yet.
	scanCount atomic.Int32

	// ctx ends when the store must stop. Its cause is the fault, if any.
	ctx  context.Context
	fail context.CancelCauseFunc
	// jobs are the goroutines that use the log or the engine.
	jobs     sync.WaitGroup
	jobMutex sync.Mutex

	stopping, leadsMetadata atomic.Bool
	// followerLagEnd is the elapsed time until which the node reports a lagging follower.
	followerLagEnd atomic.Int64
	// timelyTableCount counts the flushes that have written their tables within tableTimeout.
	timelyTableCount atomic.Uint64
	// hasServed is set once any replica has caught up.
	hasServed  atomic.Bool
	congestion disk.Congestion
	// storedClockLeads is the payload of datadir.ClockLeadsName. After the start, only the job of keepClockLeads uses it.
	storedClockLeads []byte
}

func (c *Config) buildLogOptions(d datadir.Directory) logstore.Options {
	return logstore.Options{
		FS: c.FS, Directory: d.JoinPath(datadir.LogName), Logger: c.Logger,
		SegmentSize: c.LogSegmentSize, ReplayBudget: c.LogReplayBudget, RetentionBudget: c.LogRetentionBudget,
		OnDurable: func() {}, OnFailure: func(error) {},
	}
}

func (c *Config) buildEngineOptions(d datadir.Directory) engine.Options {
	return engine.Options{
		FS: c.FS, Directory: d.JoinPath(datadir.TablesName), Logger: c.Logger, CacheSize: c.GetCacheSize(), MaxOpenTableCount: c.MaxOpenTableCount,
		MemtableBudget: c.MemtableBudget, RunFilterBudget: c.getRunFilterBudget(), Tuning: c.EngineTuning,
		OnCorruption: func(error) {}, OnFailure: func(error) {},
	}
}

// openStore recovers the replicas and starts to serve them.
func openStore(n *Node, identity *nodev1.Identity) (*store, error) {
	s := &store{
		node: n, config: &n.config, identity: identity, logger: n.config.Logger.With("node_id", identity.NodeId),
		shardCount: uint32(len(n.LoadTopology().Shards) - 1), recovery: newRecoveryGuard(),
		// Admission control bounds the jobs, so a worker never blocks on this channel.
		readJobs: make(chan readJob, maxAdmittedCount*n.config.WorkerCount), scanJobs: make(chan readJob, maxScanCount),
		records: recordcache.New(n.config.MemoryBudget / recordCacheDivisor),
	}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	s.isNew = n.createdStoreID.Swap(0) == identity.StoreId
	s.readers = health.NewReaders(readerCount, scannerCount, func() (int, int) { return len(s.readJobs), len(s.scanJobs) })
	s.space.initialize()
	s.witnesses.initialize()
	s.topologyQueries.initialize()
	s.checksums.initialize(cmp.Or(n.config.ChecksumRate, defaultChecksumRate))
	for index := range n.config.WorkerCount {
		s.workers = append(s.workers, newWorker(s, index))
	}
	s.health = newHealthMonitor(s)
	startTime := time.Now()
	if err := s.openFiles(); err != nil {
		s.fail(err)
		return nil, errors.Join(err, s.closeFiles())
	}
	s.logger.Info("opened the store", "store_id", fmt.Sprintf("%016x", identity.StoreId), "duration", time.Since(startTime))

	s.startClientLoops()
	s.keepClockLeads()
	s.keepStoredTime()
	s.requireTimeSources()
	s.transport.SetDialing(false)
	s.queryAllTopologies()
	s.transport.Start()
	s.startJob(s.confirmAddress)
	s.startJob(s.pollTopologies)
	s.startJob(func() { s.health.WatchClientAddress(s.ctx) })
	s.startJob(func() { s.health.Run(s.ctx, s.clientLoops) })
	s.startJob(s.monitorSpace)
	s.startJob(func() { s.repairs.Run(s.ctx) })
	s.startJob(s.clearTailLoss)
	s.startJob(s.trackWitnesses)
	s.startJob(func() { s.purger.Run(s.ctx) })
	for _, w := range s.workers {
		s.jobs.Go(w.run)
	}
	for index := range readerCount {
		s.startJob(func() { s.runReader(index) })
	}
	for index := range scannerCount {
		s.startJob(func() { s.runScanner(readerCount + index) })
	}
	return s, nil
}

func (s *store) openFiles() (err error) {
	// Opening the log changes it.
	engineOptions := s.config.buildEngineOptions(s.node.directory)
	if err := engine.RefuseNewerFormat(engineOptions); err != nil {
		return fmt.Errorf("open tables: %w", err)
	}
	logOptions := s.config.buildLogOptions(s.node.directory)
	logOptions.OnFailure = s.fail
	logOptions.SyncedPosition = s.config.Marker.GetPosition()
	logOptions.OnBoot = func(boots []logstore.Position) error {
		s.config.Marker.PrepareBoot(boots)
		if count := len(boots); count > 1 {
			if err := engine.RenewPositions(engineOptions, boots[count-2].BootID, boots[count-1].BootID); err != nil {
				s.logger.Warn("cannot renew the positions of the tables", "error", err)
			}
		}
		return s.renewClockLeads(boots[len(boots)-1].BootNumber)
	}
	logOptions.OnSync = func(duration time.Duration, payloadBytes int) {
		s.config.Marker.SetOffset(s.log.GetPosition().Offset)
		s.node.metrics.observeSync(duration, payloadBytes)
		s.health.ObserveSync(duration)
		s.congestion.ObserveSync(duration)
	}
	logOptions.OnDurable = func() {
		for _, w := range s.workers {
			w.signalDurable()
		}
	}
	if s.log, err = logstore.Open(logOptions); err != nil {
		return fmt.Errorf("open log: %w", err)
	}
	s.config.Marker.StartBoot(s.log)
	engineOptions.Congestion, engineOptions.OnFailure, engineOptions.OnCorruption = &s.congestion, s.fail, s.reportDamage
	engineOptions.OnDamageChange = s.handleDamageChange
	engineOptions.GetFormatVersion = func() uint32 { return format.GetVersion(s.node.LoadTopology()) }
	for shard := range s.shardCount + 1 {
		engineOptions.Spans = append(engineOptions.Spans, keyspace.GetSpan(shard, s.shardCount))
	}
	if s.engine, err = engine.Open(engineOptions); err != nil {
		return fmt.Errorf("open tables: %w", err)
	}
	var loops []*eventloop.Loop
	for _, w := range s.workers {
		loops = append(loops, w.loop)
	}
	s.transport, err = transport.New(s.ctx, transport.Config{
		Network: s.config.Network, Clock: s.config.Clock, Logger: s.logger, Log: s.log,
		ClusterID: s.identity.ClusterId, StoreID: s.identity.StoreId, NodeID: s.identity.NodeId,
		ResolveAddress: func(nodeID uint32) string { return s.node.LoadTopology().FindNode(nodeID).GetPeerAddress() },
		HasStore: func(nodeID uint32, storeID uint64) bool {
			return s.node.LoadTopology().FindNode(nodeID).HasStore(storeID)
		},
		GetStoredFormatVersion: func() uint32 { return s.node.LoadTopology().GetFormatVersion() },
		Loops:                  loops,
		OnMessages:             s.dispatchMessages,
		OnPeerChange: func(peer *transport.Peer, up bool) {
			s.node.isAddressConfirmed.Store(true)
			if up {
				s.queryConnectedPeer(peer.GetNodeID())
				wakeup.Signal(s.witnesses.wake)
			}
			s.postToAll(func(w *worker) { w.handlePeerChange(peer.GetNodeID(), up) })
		},
		OnLateVerification: func() { wakeup.Signal(s.witnesses.wake) },
		OnOldDisk:          s.handleOldDisk,
		OnTick:             s.checkHealth,
	})
	if err != nil {
		return err
	}
	s.mesh = s.newMesh(loops)
	s.health.SetTransport(s.transport)
	s.peers = &transfer.Peers{Transport: s.transport, LoadTopology: s.node.LoadTopology, Dial: s.config.Dial, StartJob: s.startJob}
	s.transfers = newTransferService(s)
	s.repairs, s.purger = newRepairService(s), s.newPurger()
	s.attachSteadyStore()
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
	for _, stopLoop := range s.stopClientLoops {
		stopLoop()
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

// checkReadError stops the store if err shows damage that is not confined to one replica, and returns err.
func (s *store) checkReadError(err error) error {
	if errors.Is(err, disk.ErrCorrupt) {
		s.fail(err)
	}
	return err
}

func (s *store) getWorkerIndex(shard uint32) int { return getWorkerIndex(shard, len(s.workers)) }

// getWorkerIndex hashes the shard ID, because placement assigns IDs at regular strides.
// Peers use it to address a stream.
func getWorkerIndex(shard uint32, workerCount int) int {
	return int(uint64(shard*0x9E3779B1) * uint64(workerCount) >> 32)
}

func (s *store) getWorker(shard uint32) *worker { return s.workers[s.getWorkerIndex(shard)] }

func (s *store) postToAll(action func(*worker)) {
	for _, w := range s.workers {
		w.post(func() { action(w) })
	}
}

// dispatchMessages gives a frame to each worker that has a message in it.
func (s *store) dispatchMessages(peer *transport.Peer, messages []byte) {
	if wire.IsPingOrPong(messages) {
		s.health.HandlePing(peer, messages)
		return
	}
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
