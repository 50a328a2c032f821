package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/clock"
)

// Load is a load in progress, for callers that inject faults or change the rate.
// Its methods must not be called concurrently.
type Load struct {
	plan
	retries  retryQueue
	target   Target
	dataset  dataset
	model    model
	recorder *recorder
	origin   time.Time

	rateBits atomic.Uint64
	endTime  atomic.Int64

	preloadDuration time.Duration
	generators      sync.WaitGroup
	cancelRequests  context.CancelFunc
	stopTickers     []func()
}

// Run preloads the accounts, runs the warm-up and the measured phase, and verifies
// the result. A wrong answer is not an error: see Report.CheckVerified.
func Run(ctx context.Context, config Config, target Target) (*Report, error) {
	if config.Duration <= 0 {
		return nil, fmt.Errorf("duration is %s, expected more than 0", config.Duration)
	}
	load, err := Prepare(ctx, config, target)
	if err != nil {
		return nil, err
	}
	defer load.Close()
	load.recorder.hasWarmup = true
	if err := load.Start(ctx, "warm-up"); err != nil {
		return nil, err
	}
	if err := clock.Sleep(ctx, config.Warmup); err != nil {
		return nil, err
	}
	load.BeginPhase(ctx, "measure")
	if err := clock.Sleep(ctx, config.Duration); err != nil {
		return nil, err
	}
	report := load.Finish(ctx)
	report.WarmupErrorCount, report.Phases = report.Phases[0].ErrorCount, nil
	return report, context.Cause(ctx)
}

// reserveBallast makes garbage collections rare, whatever the key count. Each
// one stops the generator until all its threads get a core, which would count as
// the store's latency. The ballast is never touched, so it takes no memory.
var reserveBallast = sync.OnceValue(func() []byte { return make([]byte, 512<<20) })

// Prepare preloads the accounts. The caller must call Close.
func Prepare(ctx context.Context, config Config, target Target) (*Load, error) {
	config.driverCount = len(target.Drivers)
	p, err := newPlan(config)
	if err != nil {
		return nil, err
	}
	if len(target.Drivers) == 0 || target.Setup == nil || target.ShardCount == 0 {
		return nil, errors.New("the target needs drivers, a setup driver and a shard count")
	}
	reserveBallast()
	l := &Load{
		plan: p, target: target, origin: time.Now(), cancelRequests: func() {},
		dataset: dataset{firstKey: p.FirstKey, keyCount: p.KeyCount, runID: rand.Uint64()},
	}
	if l.recorder, err = newRecorder(target.ShardCount, p.SubsetShards); err != nil {
		return nil, err
	}
	l.model.accounts = make([]account, p.KeyCount)
	l.SetRate(p.Rate)
	if err := l.preloadAccounts(ctx); err != nil {
		return nil, err
	}
	l.model.initialSum = l.model.sumBalances(func(*account) bool { return true })
	if p.weights[authorizeExpiring] > 0 {
		l.model.dueRefunds = make([]int64, p.KeyCount)
	}
	if l.preloadDuration = l.getTime(); target.WaitUntilReady != nil {
		if err := target.WaitUntilReady(ctx); err != nil {
			return nil, err
		}
	}
	// A long preload is an overload, whose credits would still limit the load.
	if err := clock.Sleep(ctx, min(2*l.preloadDuration, admission.CreditLifetime)); err != nil {
		return nil, err
	}
	return l, nil
}

// Start starts the generators and the first phase.
func (l *Load) Start(ctx context.Context, phaseName string) error {
	ctx, l.cancelRequests = context.WithCancel(ctx)
	l.endTime.Store(math.MaxInt64)
	l.BeginPhase(ctx, phaseName)
	l.stopTickers = append(l.stopTickers,
		startTicker(collectInterval, func() { l.recorder.collectSamples(l.getTime() - 2*l.Timeout) }),
		startTicker(progressInterval, func() {
			if line, found := l.recorder.formatProgress(l.getTime()); found {
				fmt.Fprintln(l.Progress, line)
			}
		}))
	if l.target.Monitor != nil {
		l.stopTickers = append(l.stopTickers, startTicker(monitorInterval, func() { l.target.Monitor.readProcesses() }))
	}
	for index := range l.GeneratorCount {
		g, err := newGenerator(ctx, l, index)
		if err != nil {
			return err
		}
		l.generators.Go(g.generateLoad)
	}
	return nil
}

// BeginPhase ends the current phase and starts another.
func (l *Load) BeginPhase(ctx context.Context, name string) {
	l.recorder.beginPhase(name, l.getTime, l.measureUsage(ctx))
}

func (l *Load) measureUsage(ctx context.Context) usage {
	var measured usage
	if l.target.Monitor != nil {
		measured.servers = l.target.Monitor.takeSample(ctx)
	}
	measured.clientCPU = getOwnCPUTime()
	for _, driver := range l.target.Drivers {
		if c, ok := driver.(*client.Client); ok {
			measured.clients.addStats(c.GetStats())
		}
	}
	return measured
}

// SetRate replaces Config.Rate.
func (l *Load) SetRate(rate float64) { l.rateBits.Store(math.Float64bits(rate)) }

// SetSubset replaces Config.SubsetShards.
func (l *Load) SetSubset(shards []uint32) error { return l.recorder.setSubset(shards) }

// Finish ends the last phase, waits for the outstanding answers, and reads back
// what the load wrote.
func (l *Load) Finish(ctx context.Context) *Report {
	l.recorder.beginPhase("drain", l.endLoad, l.measureUsage(ctx))
	l.generators.Wait()
	l.Close()
	l.recorder.collectSamples(0)
	report := &Report{
		Timeline:       l.recorder.summarizeSeconds(),
		StartUnixMs:    l.origin.UnixMilli(),
		Phases:         l.recorder.summarizePhases(),
		Workload:       l.Workload,
		Rate:           l.Rate,
		KeyCount:       l.KeyCount,
		Seed:           l.Seed,
		MaxInFlight:    l.MaxInFlight,
		PreloadSeconds: divideRounded(l.preloadDuration.Seconds(), 1),
		Verification:   l.verifyState(ctx),
		ErrorExamples:  l.recorder.collectErrorExamples(),
	}
	report.Figures = report.Phases[len(report.Phases)-1].Figures
	if l.conservesMoney {
		report.AbortedShare = new(report.getAbortedShare())
	}
	report.Violations, report.ViolationCount = l.model.violations, l.model.violationCount
	var answerCount uint64
	for _, p := range l.recorder.phases {
		answerCount += p.resultCounts[resultApplied]
	}
	report.Verified = answerCount > 0 && report.ViolationCount == 0 && report.Verification.Problem == ""
	return report
}

// Close abandons the load. It is harmless after Finish.
func (l *Load) Close() {
	l.endLoad()
	l.cancelRequests()
	l.generators.Wait()
	for _, stop := range l.stopTickers {
		stop()
	}
	l.stopTickers = nil
}

// endLoad makes the generators stop, and returns the end of their schedule.
func (l *Load) endLoad() time.Duration {
	now := l.getTime()
	l.endTime.Store(int64(now))
	return now
}

func (l *Load) getTime() time.Duration { return time.Since(l.origin) }

func (l *Load) getEndTime() time.Duration { return time.Duration(l.endTime.Load()) }

func (l *Load) getRate() float64 { return math.Float64frombits(l.rateBits.Load()) }
