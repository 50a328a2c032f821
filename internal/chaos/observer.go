package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	clientCount = 3
	// Each group of a history.Workload has four workers.
	groupCount        = 8
	ledgerWorkerCount = 8
	workerCount       = 4*groupCount + ledgerWorkerCount
	pollInterval      = 50 * time.Millisecond
)

// ConnectTimeout bounds the connection to a cluster, with its retries.
const ConnectTimeout = time.Minute

// errViolation ends a schedule after a violation that is already recorded.
var errViolation = errors.New("a check failed")

// observer runs the load against a cluster and checks all that it sees.
type observer struct {
	recoveryTimeout time.Duration
	host            clock.Host
	admin           *cluster.Client
	clients         []*client.Client
	nodes           map[uint32]*grpc.ClientConn
	workload        *history.Workload
	probes          *probes
	results         *resultSet
	// outages are the intervals, in workload time, in which no shard had a majority.
	outages [][2]time.Duration

	stopWorkload, stopProbes func()
}

// startObserver starts the load. The caller closes the observer.
func startObserver(ctx context.Context, options Options, dialer rpc.Dialer, endpoints []string, clusterID uint64) (_ *observer, err error) {
	o := &observer{
		recoveryTimeout: options.RecoveryTimeout, nodes: map[uint32]*grpc.ClientConn{},
		results: &resultSet{checks: map[string]history.CheckResult{}}, stopWorkload: func() {}, stopProbes: func() {},
	}
	connectContext, cancel := o.host.StartTimeout(ctx, ConnectTimeout)
	defer cancel()
	if o.admin, err = cluster.ConnectExpecting(connectContext, dialer.Dial, endpoints, clusterID); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			o.closeConnections()
		}
	}()
	config := history.Config{Seed: options.Seed, GroupCount: groupCount, MeanInterval: workerCount * time.Second / time.Duration(options.Rate)}
	config.HasStatements, config.LedgerWorkerCount = true, ledgerWorkerCount
	for range clientCount {
		connected, err := client.New(connectContext, client.Config{Endpoints: endpoints, ClusterID: clusterID, TLS: dialer.TLS})
		if err != nil {
			return nil, err
		}
		o.clients, config.Clients = append(o.clients, connected), append(config.Clients, connected)
	}
	for _, node := range o.admin.GetTopology().Nodes {
		connection, err := dialer.Dial(node.ClientAddress)
		if err != nil {
			return nil, err
		}
		o.nodes[node.Id] = connection
	}
	o.workload, o.probes = history.NewWorkload(config), newProbes(o.admin.GetTopology(), options.Seed, o.results)
	o.stopWorkload = startInBackground(ctx, o.workload.Run)
	o.stopProbes = startInBackground(ctx, func(ctx context.Context) {
		defer startInBackground(ctx, func(ctx context.Context) { o.runDuplicateBursts(ctx, options.Seed) })()
		defer startInBackground(ctx, func(ctx context.Context) { o.runHolds(ctx, options.Seed) })()
		o.probes.runLoops(ctx, o.clients[0], o.nodes)
	})
	return o, nil
}

// startInBackground returns a function that cancels run and waits for it.
func startInBackground(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (o *observer) closeConnections() {
	o.stopProbes()
	o.stopWorkload()
	for _, connected := range o.clients {
		connected.Close()
	}
	for _, connection := range o.nodes {
		connection.Close()
	}
	o.admin.Close()
}

// beginOutage declares that no shard has a majority until end is called.
func (o *observer) beginOutage() (end func()) {
	startTime := o.workload.GetElapsedTime()
	o.probes.outageNumber.Add(1)
	return func() {
		o.probes.outageNumber.Add(1)
		o.outages = append(o.outages, [2]time.Duration{startTime, o.workload.GetElapsedTime()})
	}
}

// waitUntil polls check until it returns nil, and records the result under
// checkName. After timeout on the host clock it returns errViolation.
func (o *observer) waitUntil(ctx context.Context, checkName string, timeout time.Duration, check func(context.Context) error) error {
	checkContext, cancel := o.host.StartTimeout(ctx, timeout)
	defer cancel()
	lastErr := clock.WaitUntil(checkContext, pollInterval, func() error { return check(checkContext) })
	if lastErr == nil {
		o.results.recordResult(checkName, nil)
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	o.results.recordResult(checkName, fmt.Errorf("timeout after %v: %w", timeout, lastErr))
	return errViolation
}

// waitForRecovery waits until every shard is fully replicated, and every probed
// shard has acknowledged a write that started after the call.
func (o *observer) waitForRecovery(ctx context.Context) error {
	initialValues := o.probes.getAcknowledgedValues()
	return o.waitUntil(ctx, checkProgress, o.recoveryTimeout, func(ctx context.Context) error {
		if status := o.admin.TakeSurvey(ctx).GetStatus(); !status.Healthy {
			return fmt.Errorf("shards without a leader: %v, under-replicated: %v, moving: %v",
				status.LeaderlessShards, status.UnderReplicatedShards, status.MovingShards)
		}
		for index, value := range o.probes.getAcknowledgedValues() {
			if value <= initialValues[index]+1 {
				return fmt.Errorf("shard %d acknowledges no write", o.probes.counters[index].shard)
			}
		}
		return nil
	})
}

// finishChecks ends the load, reads all keys, and compares the replicas.
func (o *observer) finishChecks(ctx context.Context) error {
	o.stopProbes()
	o.stopWorkload()
	if err := o.waitUntil(ctx, checkProgress, o.recoveryTimeout, o.workload.Finish); err != nil {
		return err
	}
	var shardIDs []uint32
	for shardID := range o.admin.GetTopology().Shards {
		shardIDs = append(shardIDs, uint32(shardID))
	}
	return o.waitUntil(ctx, checkProgress, o.recoveryTimeout, func(ctx context.Context) error {
		verifications, err := o.admin.VerifyShards(ctx, shardIDs, func(int, int) {})
		for _, verification := range verifications {
			switch verification.Verdict {
			case cluster.VerdictConsistent:
				o.results.recordResult(checkEquality, nil)
			case cluster.VerdictDivergent:
				o.results.recordResult(checkEquality, fmt.Errorf("replicas differ: %+v", verification))
			default:
				err = fmt.Errorf("replica comparison is incomplete: %+v", verification)
				continue
			}
			shardIDs = slices.DeleteFunc(shardIDs, func(shardID uint32) bool { return shardID == verification.ShardID })
		}
		return err
	})
}

// checkHistory runs after finishChecks. The error concerns only the output files.
func (o *observer) checkHistory(options Options) (*Report, error) {
	calls := o.workload.GetHistory()
	o.checkOutages(calls)
	checked, err := history.Check(calls, history.CheckOptions{OutputDirectory: options.OutputDirectory})
	report := o.results.buildReport(checked)
	report.Seed = options.Seed
	for _, counter := range o.probes.counters {
		report.LongestWriteGapMs = max(report.LongestWriteGapMs, counter.longestGap.Milliseconds())
	}
	// history.Check writes the history only after a violation of its own checks.
	if report.ViolationCount > 0 && checked.ViolationCount == 0 {
		path := filepath.Join(options.OutputDirectory, "history.jsonl")
		report.OutputFiles, err = []string{path}, writeHistory(path, calls)
	}
	return report, err
}

// checkOutages examines only first attempts: a retry may return a result that committed earlier.
func (o *observer) checkOutages(calls history.History) {
	for _, call := range calls {
		first := call.Attempts[0]
		if !call.IsWrite() && request.GetConsistency(call.Request) == onelogv1.Consistency_CONSISTENCY_STALE {
			continue
		}
		if slices.ContainsFunc(o.outages, func(outage [2]time.Duration) bool { return outage[0] < first.CallTime && first.ReturnTime < outage[1] }) {
			o.results.recordRefusal(first.Response, call.Request.String())
		}
	}
}

func writeHistory(path string, calls history.History) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(calls.WriteJSONLines(file), file.Close())
}
