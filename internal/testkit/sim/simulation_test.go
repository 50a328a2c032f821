package sim

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/history"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

var (
	seedFlag     = flag.Uint64("sim.seed", 0, "seed of every simulation; 0 selects the fixed seeds")
	streamFlag   = flag.Bool("sim.stream", false, "print the logs as they are written, so that a panic does not lose them")
	debugFlag    = flag.Bool("sim.debug", false, "include debug messages in the logs")
	countersFlag = flag.Bool("sim.counters", false, "with -sim.seed, print the nodes' counters after the random faults, for run-seeds.sh")
	outputFlag   = flag.String("sim.output", filepath.Join(os.TempDir(), "onelog-sim"), "directory for the logs and histories of failures")
	watchdogFlag = flag.Duration("sim.watchdog", 2*time.Minute, "running time for which a simulation's clock may stand still before it counts as hung")
)

const (
	// recoveryTimeout bounds the simulated time from healing to full health.
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// maxSimulatedTime ends a simulation that waits without a timeout.
	maxSimulatedTime = 15 * time.Minute
	// clientCount clients run the workload, each on a host of its own.
	clientCount = 2
	// printedLogSize is the size of the log's tail that a failure prints.
	printedLogSize = 16 << 10
)

func TestMain(m *testing.M) {
	priority.Disable()
	m.Run()
}

// options is the shape of a cluster and of its workload.
type options struct {
	seed                                uint64
	nodeCount, shardCount, replicaCount int
	workerCount                         int
	memoryBudget, memtableBudget        int64
	segmentSize                         int64
	replayBudget, retentionBudget       int64
	snapshotRate                        int64 // also of checksums
	replacementDelay, scrubInterval     time.Duration
	purgeInterval                       time.Duration
	maxLogLatency, maxTableLatency      time.Duration
	loadedTime                          time.Duration
	keepsMarkers, checksLogBudgets      bool
	engineTuning                        engine.Tuning
	workload                            history.Config
	// backupFS is shared by all nodes.
	backupLocation string
	backupFS       disk.FS
}

// newOptions returns five nodes that each hold every shard, with budgets that
// a few seconds of the workload exceed.
func newOptions() options {
	return options{
		seed: max(*seedFlag, 1), nodeCount: 5, shardCount: 3, replicaCount: 5, workerCount: 2,
		memoryBudget: 256 << 20, memtableBudget: 64 << 10,
		segmentSize: 64 << 10, replayBudget: 512 << 10, retentionBudget: 1 << 20,
		replacementDelay: time.Hour, scrubInterval: time.Hour,
		maxLogLatency: 2 * time.Millisecond, maxTableLatency: time.Millisecond,
		workload: history.Config{GroupCount: 3, MeanInterval: 60 * time.Millisecond},
	}
}

// keepMarkers makes a power loss affect only the disk. The node then votes without
// a comparison, so no other replica can hide what its disk has lost.
func (o options) keepMarkers() options {
	o.keepsMarkers = true
	return o
}

// simulation is one cluster in one bubble.
type simulation struct {
	t           *testing.T
	options     options
	ctx         context.Context // ends when the simulation shuts down
	goroutines  sync.WaitGroup
	log         *eventLog
	fabric      *simnet.Fabric
	nodes       []*simNode
	adminDialer rpc.Dialer
	monitor     *monitor
	// clusterID is the cluster-id of every process that starts after initializeCluster.
	clusterID atomic.Uint64
	// mayHaveDrains is set once a drain was requested, whatever its outcome.
	mayHaveDrains atomic.Bool
	// loweredReplicaCount is the lowest replica count that was requested, or 0.
	loweredReplicaCount atomic.Uint32
	// hasTrustedDisks is set once trustDisksOfReducedShards has begun a new history.
	hasTrustedDisks atomic.Bool
	// stepInterceptor is nil, or takes the steps of transactions.
	stepInterceptor atomic.Pointer[stepInterceptor]
	// allowsDirectCalls lets half of the steps bypass stepInterceptor.
	allowsDirectCalls atomic.Bool

	clientHosts  []string
	clients      []*client.Client
	workload     *history.Workload
	stopWorkload func()
}

// result is what remains of a simulation after its bubble has ended.
type result struct {
	counters map[string]uint64
	report   *history.Report
}

// runSimulation creates a cluster, runs scenario under the workload, heals the
// cluster and checks every promise.
func runSimulation(t *testing.T, options options, scenario func(s *simulation)) result {
	return runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.startWorkload()
		scenario(s)
	})
}

// runBubble is runSimulation for a scenario that creates the cluster itself.
func runBubble(t *testing.T, options options, scenario func(s *simulation)) result {
	s := &simulation{options: options, log: &eventLog{}, stopWorkload: func() {}}
	outputDirectory := filepath.Join(*outputFlag, fmt.Sprintf("%s-%d", strings.ReplaceAll(t.Name(), "/", "-"), options.seed))
	printFailure := func() { printDiagnostics(t.Name(), s, outputDirectory) }
	defer func() {
		if t.Failed() {
			printFailure()
		}
	}()
	reportHang := func(reason string) {
		printFailure()
		debug.SetTraceback("all")
		panic(t.Name() + " hangs: " + reason)
	}
	runWithWatchdog(t, reportHang, func(t *testing.T) {
		defer s.setUp(t)()
		scenario(s)
		s.healAndVerify()
	})
	// The scrub replaces a divergent replica, which would hide it from compareReplicas.
	require.False(t, strings.Contains(s.log.getText(), "divergent"), "the scrub found a divergent replica")
	require.Empty(t, s.log.findLoggedUserKey(), "a node has logged a user key")
	report, err := history.Check(s.workload.GetHistory(), history.CheckOptions{OutputDirectory: outputDirectory})
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, "history check failed: %v", report)
	return result{s.monitor.sumCounters(), report}
}

// runWithWatchdog runs test in a bubble, and calls reportHang if simulated time stands still or
// exceeds its limit. Neither a slow host nor a pause of the process causes that.
func runWithWatchdog(t *testing.T, reportHang func(reason string), test func(*testing.T)) {
	var hasAdvanced atomic.Bool
	defer runInBackground(t.Context(), func(ctx context.Context) {
		// A pause of any length counts as one interval.
		for idleTime := time.Duration(0); clock.Sleep(ctx, time.Second) == nil; idleTime += time.Second {
			if hasAdvanced.Swap(false) {
				idleTime = 0
			} else if idleTime >= *watchdogFlag {
				reportHang(fmt.Sprintf("simulated time has stood still for %v", idleTime))
			}
		}
	})()
	synctest.Test(t, func(t *testing.T) {
		defer runInBackground(context.Background(), func(ctx context.Context) {
			for startTime := time.Now(); clock.Sleep(ctx, pollInterval) == nil; hasAdvanced.Store(true) {
				if time.Since(startTime) > maxSimulatedTime {
					reportHang(fmt.Sprintf("it has not ended after %v of simulated time", maxSimulatedTime))
				}
			}
		})()
		test(t)
	})
}

func printDiagnostics(testName string, s *simulation, outputDirectory string) {
	text, logPath := s.log.getText(), filepath.Join(outputDirectory, "nodes.log")
	if !*streamFlag {
		fmt.Printf("end of the logs:\n%s", text[max(len(text)-printedLogSize, 0):])
	}
	err := errors.Join(os.MkdirAll(outputDirectory, 0o755), os.WriteFile(logPath, []byte(text), 0o644))
	fmt.Printf("complete logs: %s (error: %v)\nreproduce with: %s\n", logPath, err, formatReplayCommand(testName, s.options.seed))
}

// formatReplayCommand returns a command that repeats a simulation. The repetition
// is exact if this binary was built with the overlay of tools/replay too.
func formatReplayCommand(testName string, seed uint64) string {
	command := fmt.Sprintf(`REPLAY_SEED=%s go test -count=1 -overlay "$(go run -C tools/replay . "$(mktemp -d)")"`, cmp.Or(os.Getenv("REPLAY_SEED"), "0"))
	if build, found := debug.ReadBuildInfo(); found {
		for _, setting := range build.Settings {
			if setting.Key == "-tags" || setting.Key == "-race" {
				command += " " + setting.Key + "=" + setting.Value
			}
		}
	}
	return fmt.Sprintf("%s ./internal/testkit/sim -run '^%s$' -sim.seed %d -sim.stride %d", command, strings.ReplaceAll(testName, "/", "$/^"), seed, *strideFlag)
}

// setUp creates the machines, and returns the function that shuts all down.
func (s *simulation) setUp(t *testing.T) func() {
	ctx, cancel := context.WithCancel(context.Background())
	s.t, s.ctx, s.fabric, s.log.startTime = t, ctx, simnet.New(s.options.seed), time.Now()
	s.logEvent("options: %+v", s.options)
	s.adminDialer, s.monitor = rpc.Dialer{Network: s.fabric.Start("admin")}, newMonitor(s)
	for index := range s.options.nodeCount {
		random := rand.New(rand.NewPCG(s.options.seed, uint64(index)))
		machine := &simNode{simulation: s, id: uint32(index + 1), host: fmt.Sprintf("node%d", index+1), random: random, disk: simdisk.New(random.Uint64())}
		machine.marker = new(marker.Marker)
		machine.heldShard.Store(noShard)
		var err error
		machine.connection, err = s.adminDialer.Dial(machine.getClientAddress())
		require.NoError(t, err)
		s.nodes = append(s.nodes, machine)
	}
	return func() {
		s.stopWorkload()
		cancel()
		for _, current := range s.clients {
			_ = current.Close()
		}
		for _, machine := range s.nodes {
			machine.crashProcess(simdisk.ProcessCrash)
			_ = machine.connection.Close()
		}
		s.goroutines.Wait()
		// A bubble fails if it ends while a library's goroutine waits for a timer.
		time.Sleep(time.Minute)
	}
}

func (s *simulation) logEvent(format string, arguments ...any) {
	s.log.appendLine("SIM", fmt.Appendf(nil, format, arguments...))
}

// reportViolation fails the test from any goroutine.
func (s *simulation) reportViolation(format string, arguments ...any) {
	s.logEvent("VIOLATION: "+format, arguments...)
	s.t.Errorf(format, arguments...)
}

func (s *simulation) startNodes() {
	for _, machine := range s.nodes {
		machine.startProcess()
	}
}

func (s *simulation) crashNodes(mode simdisk.CrashMode, machines ...*simNode) {
	for _, machine := range machines {
		machine.crashProcess(mode)
	}
}

func (s *simulation) getEndpoints() []string {
	var endpoints []string
	for _, machine := range s.nodes {
		endpoints = append(endpoints, machine.getClientAddress())
	}
	return endpoints
}

func (s *simulation) initializeCluster() error {
	ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
	defer cancel()
	topology, err := cluster.Initialize(ctx, cluster.InitOptions{
		Addresses: s.getEndpoints(), ShardCount: s.options.shardCount, ReplicaCount: s.options.replicaCount, Dial: s.adminDialer.Dial,
	})
	if err == nil {
		s.clusterID.Store(topology.ClusterId)
	}
	return err
}

// getClusterID prefers what the nodes run, because a test may have created the cluster by itself.
func (s *simulation) getClusterID() uint64 {
	for _, machine := range s.nodes {
		if status, _ := machine.getStatus(); status.GetClusterId() != 0 {
			return status.ClusterId
		}
	}
	return s.clusterID.Load()
}

// startWorkload starts the clients and the monitor. The workload runs until
// stopWorkload; a later call resumes it.
func (s *simulation) startWorkload() {
	if s.workload == nil {
		s.createWorkload()
	}
	s.logEvent("start the workload; its clock reads %v", s.workload.GetElapsedTime())
	s.stopWorkload = runInBackground(s.ctx, s.workload.Run)
}

// createWorkload creates the clients and the workload, and sends no request.
func (s *simulation) createWorkload() {
	s.monitor.startPolling()
	config := s.options.workload
	config.Seed = s.options.seed
	for index := range clientCount {
		host := fmt.Sprintf("client%d", index+1)
		created, err := client.New(s.ctx, client.Config{Endpoints: s.getEndpoints(), ClusterID: s.getClusterID(), DialContext: s.fabric.Start(host).Dial})
		require.NoError(s.t, err)
		s.clientHosts, s.clients, config.Clients = append(s.clientHosts, host), append(s.clients, created), append(config.Clients, created)
	}
	config.Clients = append(config.Clients, oldestReadClient{s.clients[0], s.nodes})
	s.workload = history.NewWorkload(config)
}

// runInBackground returns a function that cancels task and waits for its end.
func runInBackground(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// waitUntil fails the test unless check returns nil within timeout. It returns
// the simulated time that it waited.
func (s *simulation) waitUntil(timeout time.Duration, description string, check func() error) time.Duration {
	s.t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(startTime) > timeout {
			s.monitor.logStatuses()
			s.t.Fatalf("expected %s within %v: %v", description, timeout, err)
		}
		time.Sleep(pollInterval)
	}
	return time.Since(startTime)
}

func (s *simulation) waitUntilHealthy() {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, "a healthy cluster", s.checkHealth)
}

// healAll ends every fault and starts every node.
func (s *simulation) healAll() {
	s.logEvent("heal everything")
	s.fabric.Heal()
	s.fabric.SetFrameFaults(simnet.FrameFaults{})
	s.stepInterceptor.Store(nil)
	for _, machine := range s.nodes {
		machine.setInterceptor(nil)
		machine.restoreDiskSpace()
		machine.heldShard.Store(noShard)
		machine.clockOffset.Store(0)
		machine.maxWorkerDelay.Store(0)
	}
	s.startNodes()
}

// healAndVerify checks that the cluster recovers under load. It needs an operator
// only after a reboot in a shard that has lost as many disks as it tolerates.
func (s *simulation) healAndVerify() {
	s.healAll()
	defer runInBackground(s.ctx, s.trustDisksOfReducedShards)()
	s.waitUntil(recoveryTimeout, "the end of all drains", s.cancelDrains)
	s.waitUntilHealthy()
	s.stopWorkload()
	s.waitUntil(recoveryTimeout, "a write to every shard", s.writeToAllShards)
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	require.NoError(s.t, s.workload.Finish(ctx))
	// A checksum reads all data, so it may reveal a flipped bit and start a repair.
	s.waitUntil(recoveryTimeout, "checksums of all replicas", s.compareReplicas)
}
