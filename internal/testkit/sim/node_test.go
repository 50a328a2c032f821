package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

const (
	clientPort    = "7401"
	httpPort      = "7402"
	peerPort      = "7403"
	dataDirectory = "/data"
	// restartDelay is the delay of the supervisor that restarts a node after it
	// has exited on an injected error.
	restartDelay = 500 * time.Millisecond
	// stopTimeout bounds a graceful stop.
	stopTimeout = time.Minute
	// loadPeriod is the period of the load on a machine.
	loadPeriod = 2 * time.Second
	// noShard in simNode.heldShard lets every shard flush.
	noShard = -1
)

// simNode is one machine: its disk, wall clock and current process.
type simNode struct {
	simulation *simulation
	id         uint32
	host       string
	// advertisedHost is empty unless it differs from host.
	advertisedHost string
	// clonedHosts configures the process's cloneResolver.
	clonedHosts []string
	// connection comes from a host that no fault affects.
	connection *grpc.ClientConn

	clockOffset atomic.Int64 // a time.Duration
	heldShard   atomic.Int64
	// maxWorkerDelay, a time.Duration, bounds the pauses of the node's workers.
	maxWorkerDelay atomic.Int64
	// nextWorkerDelay, a time.Duration, is one pause of one worker. It is 0 again once that has begun.
	nextWorkerDelay atomic.Int64
	cores           simCores
	// wasUnmounted is set once an injected empty directory has stood in for the node's own.
	wasUnmounted atomic.Bool

	mutex  sync.Mutex // never held while blocked
	random *rand.Rand
	disk   *simdisk.Disk
	// marker is in the machine's memory, so only a process crash keeps it.
	marker  *marker.Marker
	process *process // nil while the node is down
	// interceptor sees each disk operation, and may block, fail it or crash the node.
	interceptor func(simdisk.Operation) error
	isDiskFull  bool
	exitErrors  []error
}

// process is one run of daemon.Run.
type process struct {
	network *simnet.Process
	cancel  context.CancelFunc
	exited  chan struct{}
	node    atomic.Pointer[node.Node]
	// isCrashed mutes the process, which then runs to its end without effect.
	isCrashed atomic.Bool
	// mayFail means that the process has seen an injected disk error.
	mayFail atomic.Bool
	// exciseCount is the number of excises that are about to take Pebble's mutex.
	exciseCount atomic.Int32
}

// GetUnixMilli implements clock.Clock.
func (n *simNode) GetUnixMilli() int64 {
	return time.Now().Add(time.Duration(n.clockOffset.Load())).UnixMilli()
}

func (n *simNode) getClientAddress() string { return n.host + ":" + clientPort }

func (n *simNode) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

func (n *simNode) getDisk() *simdisk.Disk {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.disk
}

func (n *simNode) setInterceptor(interceptor func(simdisk.Operation) error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.interceptor = interceptor
}

// startProcess has no effect on a running node.
func (n *simNode) startProcess() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	s := n.simulation
	if n.process != nil || s.ctx.Err() != nil {
		return
	}
	s.logEvent("start %s", n.host)
	ctx, cancel := context.WithCancel(s.ctx)
	current := &process{network: s.fabric.Start(n.host), cancel: cancel, exited: make(chan struct{})}
	current.mayFail.Store(n.isDiskFull)
	n.process = current
	n.disk.SetHook(func(operation simdisk.Operation) error { return n.interceptOperation(current, operation) })
	config := n.newConfig(current)
	// The test's own connection returns as soon as the listener is open.
	time.AfterFunc(time.Millisecond, func() { rpc.SkipBackoff(n.connection) })
	s.goroutines.Go(func() {
		defer close(current.exited)
		err := daemon.Run(ctx, config)
		n.handleExit(current, err, ctx.Err() != nil)
	})
}

func (n *simNode) newConfig(current *process) daemon.Config {
	options := n.simulation.options
	logger := n.simulation.log.newLogger(n.host, &current.isCrashed)
	return daemon.Config{
		ClientListenAddress: n.getClientAddress(),
		AdvertiseHost:       n.advertisedHost,
		OnNodeCreated:       current.node.Store,
		WrapCallSender:      n.interceptSteps,
		HTTPListenAddress:   n.host + ":" + httpPort,
		Cluster:             cluster.Config{ReplacementDelay: options.replacementDelay, ScrubInterval: options.scrubInterval},
		Node: node.Config{
			FS: n.disk.Mount(), Network: cloneResolver{current.network, n.clonedHosts}, Clock: n, Logger: logger, Marker: n.marker,
			MustRouteCall:   n.simulation.mustRouteCall,
			GetCoreBusyTime: n.cores.getBusyTime, GetMachineBusyTime: n.getMachineBusyTime, MachineID: 1,
			GetMonotonicTime: func() time.Duration { return time.Duration(time.Now().UnixNano()) },
			DataDirectory:    dataDirectory, ClusterName: "simulation", PeerListenAddress: n.host + ":" + peerPort,
			ClusterID:    n.simulation.clusterID.Load(),
			MemoryBudget: options.memoryBudget, MemtableBudget: options.memtableBudget, LogSegmentSize: options.segmentSize,
			LogReplayBudget: options.replayBudget, LogRetentionBudget: options.retentionBudget,
			SnapshotRate: options.snapshotRate, ChecksumRate: options.snapshotRate,
			BackupLocation: options.backupLocation, BackupFS: options.backupFS,
			WorkerCount: options.workerCount, EngineTuning: options.engineTuning, PurgeInterval: options.purgeInterval,
			HoldFlush: func(shard uint32) bool {
				// This runs on a worker, so a sleep acts like a descheduled thread.
				time.Sleep(time.Duration(n.nextWorkerDelay.Swap(0)) + n.drawLatency(time.Duration(n.maxWorkerDelay.Load())))
				return n.heldShard.Load() == int64(shard) && !current.isCrashed.Load()
			},
		},
	}
}

// getMachineBusyTime shows a machine that is half busy during the first options.loadedTime
// of each loadPeriod. That is no light load, and does not keep a copyset from spreading.
func (n *simNode) getMachineBusyTime() (busyTime, stolenTime time.Duration) {
	elapsed, loadedTime := time.Since(n.simulation.log.startTime)+time.Duration(n.id)*loadPeriod/8, n.simulation.options.loadedTime
	return (elapsed/loadPeriod*loadedTime + min(elapsed%loadPeriod, loadedTime)) / 2, 0
}

func (n *simNode) drawLatency(limit time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return drawDuration(n.random, limit+1)
}

// interceptOperation injects faults. It gives syncs and reads a duration, so
// that a crash can precede a sync, and a flush can overtake a read.
func (n *simNode) interceptOperation(current *process, operation simdisk.Operation) error {
	if operation.Kind != simdisk.KindWrite && canBlock(operation) {
		limit := n.simulation.options.maxLogLatency
		if isTableFile(operation.Path) {
			limit = n.simulation.options.maxTableLatency
		}
		if operation.Kind != simdisk.KindRead || !isTableFile(operation.Path) || current.exciseCount.Load() <= 0 {
			time.Sleep(n.drawLatency(limit))
		}
		current.trackExcise(operation, limit)
	}
	n.mutex.Lock()
	interceptor := n.interceptor
	n.mutex.Unlock()
	if interceptor == nil || current.isCrashed.Load() {
		return nil
	}
	err := interceptor(operation)
	if err != nil {
		n.simulation.logEvent("%s: %s %s fails with %v", n.host, operation.Kind, operation.Path, err)
		current.mayFail.Store(true)
	}
	return err
}

// trackExcise lets the table reads end before an excise, and gives none a duration until its version is written.
// With Pebble's mutex held, an excise waits for a block that another reader is loading. That reader's sleep
// would never end, because simulated time stands still while a third goroutine waits for the mutex.
func (p *process) trackExcise(operation simdisk.Operation, maxReadLatency time.Duration) {
	if operation.Kind == simdisk.KindRead || !isTableFile(operation.Path) || !isCalledFrom("(*DB).IngestAndExcise") {
		return
	}
	switch writesVersion := isCalledFrom("UpdateVersionLocked"); {
	case !writesVersion && operation.Kind == simdisk.KindSyncDirectory:
		p.exciseCount.Add(1)
		time.Sleep(maxReadLatency)
	case writesVersion && p.exciseCount.Load() > 0 && strings.Contains(operation.Path, "MANIFEST"):
		p.exciseCount.Add(-1)
	}
}

func isAnyFile(string) bool        { return true }
func isLogFile(path string) bool   { return strings.HasPrefix(path, dataDirectory+"/log/") }
func isTableFile(path string) bool { return strings.HasPrefix(path, dataDirectory+"/tables") }

// canBlock reports whether the calling goroutine may sleep in operation. During
// an ingestion Pebble reads tables with its mutex held, and a sleep there would
// stop simulated time.
func canBlock(operation simdisk.Operation) bool {
	switch operation.Kind {
	case simdisk.KindSync, simdisk.KindWrite, simdisk.KindSyncDirectory:
		return true
	case simdisk.KindRead:
		return !isTableFile(operation.Path) || isCalledFrom("pebble/v2.(*Iterator).")
	}
	return false
}

func isCalledFrom(functionName string) bool {
	var counters [64]uintptr
	return slices.ContainsFunc(counters[:runtime.Callers(0, counters[:])], func(counter uintptr) bool {
		return strings.Contains(runtime.FuncForPC(counter).Name(), functionName)
	})
}

// handleExit acts as the node's supervisor.
func (n *simNode) handleExit(current *process, err error, isRequested bool) {
	s := n.simulation
	if current.isCrashed.Load() || s.ctx.Err() != nil {
		return
	}
	s.logEvent("%s exited with error %v", n.host, err)
	if !current.mayFail.Load() && (err != nil || !isRequested) {
		s.reportViolation("%s exited with error %v, and no disk error was injected", n.host, err)
	}
	n.mutex.Lock()
	if err != nil {
		n.exitErrors = append(n.exitErrors, err)
	}
	if n.process == current {
		n.detachProcess(simdisk.ProcessCrash)
	}
	n.mutex.Unlock()
	if !isRequested && clock.Sleep(s.ctx, restartDelay) == nil {
		n.startProcess()
	}
}

// crashProcess kills the process, if there is one, and applies mode to the disk.
func (n *simNode) crashProcess(mode simdisk.CrashMode) {
	n.simulation.logEvent("%v on %s", mode, n.host)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.detachProcess(mode)
}

// detachProcess requires the mutex. Goroutines cannot be killed, so the process
// first loses the network, and then shuts down on a copy of the disk that
// nothing reads again.
func (n *simNode) detachProcess(mode simdisk.CrashMode) {
	savedMarker := n.marker
	if current := n.process; current != nil {
		current.isCrashed.Store(true)
		if mode == simdisk.ProcessCrash {
			current.network.Kill()
		} else {
			current.network.PowerOff()
		}
		// The process is still running, and the marker must not be ahead of the disk's copy.
		savedMarker = n.marker.Clone()
		abandoned := n.disk
		n.disk, n.process = abandoned.Clone(), nil
		abandoned.SetHook(nil)
		abandoned.SetCapacity(simdisk.DefaultCapacity)
		current.cancel()
	}
	n.disk.Crash(mode)
	if n.marker = savedMarker; mode != simdisk.ProcessCrash && !n.simulation.options.keepsMarkers {
		n.marker = new(marker.Marker)
	}
}

// stopProcess stops the node as SIGTERM does, and waits for its exit.
func (n *simNode) stopProcess() {
	current := n.getProcess()
	if current == nil {
		return
	}
	n.simulation.logEvent("stop %s", n.host)
	current.cancel()
	select {
	case <-current.exited:
	case <-time.After(stopTimeout):
		n.simulation.reportViolation("%s is running %v after a graceful stop", n.host, stopTimeout)
	}
}

// replaceDisk cuts the power and swaps the disk. The node stays down.
func (n *simNode) replaceDisk(replacement *simdisk.Disk) { n.exchangeDisk(replacement) }

// exchangeDisk is replaceDisk, and returns the previous disk.
func (n *simNode) exchangeDisk(replacement *simdisk.Disk) (previous *simdisk.Disk) {
	n.simulation.logEvent("replace the disk of %s", n.host)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.detachProcess(simdisk.PowerLoss)
	previous, n.disk = n.disk, replacement
	n.disk.Crash(simdisk.PowerLoss)
	n.disk.SetCapacity(simdisk.DefaultCapacity)
	return previous
}

// fillDisk leaves freeBytes of space until restoreDiskSpace.
func (n *simNode) fillDisk(freeBytes int64) {
	n.simulation.logEvent("leave %d bytes free on %s", freeBytes, n.host)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDiskFull = true
	if n.process != nil {
		n.process.mayFail.Store(true)
	}
	n.disk.SetCapacity(n.disk.GetUsedBytes() + freeBytes)
}

func (n *simNode) restoreDiskSpace() {
	n.simulation.logEvent("restore the disk space of %s", n.host)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDiskFull = false
	n.disk.SetCapacity(simdisk.DefaultCapacity)
}

// stallDisk blocks the I/O of matching paths for duration, and returns at once.
func (n *simNode) stallDisk(duration time.Duration, matchesPath func(string) bool) {
	n.simulation.logEvent("stall the disk of %s for %v", n.host, duration)
	endTime := time.Now().Add(duration)
	n.setInterceptor(func(operation simdisk.Operation) error {
		if matchesPath(operation.Path) && canBlock(operation) {
			time.Sleep(time.Until(endTime))
		}
		return nil
	})
}

// interceptNth runs action in place of the hook at the operationNumber-th
// operation, from 1, that matches. The result is closed after action.
func (n *simNode) interceptNth(operationNumber int, matches func(simdisk.Operation) bool, action func(simdisk.Operation) error) <-chan struct{} {
	var count atomic.Int64
	triggered := make(chan struct{})
	n.setInterceptor(func(operation simdisk.Operation) error {
		if !matches(operation) || count.Add(1) != int64(operationNumber) {
			return nil
		}
		defer close(triggered)
		return action(operation)
	})
	return triggered
}

// crashAtOperation crashes the node before the operationNumber-th mutation of a matching path.
func (n *simNode) crashAtOperation(operationNumber int, matchesPath func(string) bool, mode simdisk.CrashMode) <-chan struct{} {
	return n.interceptNth(operationNumber,
		func(operation simdisk.Operation) bool {
			return operation.Kind.IsMutation() && matchesPath(operation.Path)
		},
		func(operation simdisk.Operation) error {
			n.simulation.logEvent("crash point of %s: %s %s", n.host, operation.Kind, operation.Path)
			n.crashProcess(mode)
			return nil
		})
}

func (n *simNode) getExitErrors() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return fmt.Sprint(n.exitErrors)
}
