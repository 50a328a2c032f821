package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The cost of a linearizability check is exponential in the number of
// concurrent calls, and a write with an unknown outcome is concurrent with all
// later ones. These limits bound both for each partition key.
const (
	workersPerGroup = 4
	maxCallCount    = 120
	maxUnknownCount = 3
	// maxEntryCount is the largest page of a scan, which the appends of one partition key stay far below.
	maxEntryCount = 10_000
)

const (
	// sessionLifetime is below the server's limit of one hour.
	sessionLifetime = 45 * time.Minute
	// failureBackoff is the pause after a response that is not definite.
	failureBackoff = 20 * time.Millisecond
)

// Client is implemented by *client.Client.
type Client interface {
	// Do returns a response in every case, and no later than the end of ctx.
	Do(ctx context.Context, request *onelogv1.Request) *onelogv1.Response
}

// Config describes a workload.
type Config struct {
	// Clients has at least one element. Each attempt uses a random one.
	Clients []Client
	// Seed determines the requests, and is part of every key and identity. Two
	// workloads on one cluster need different seeds.
	Seed uint64
	// GroupCount is the number of groups of four workers. The workers of a group
	// contend for one partition key at a time. The default is 4.
	GroupCount int
	// MeanInterval is the mean pause between the calls of a worker.
	MeanInterval time.Duration
	// RequestTimeout limits each attempt. The default is 2 s.
	RequestTimeout time.Duration
	// MaxValueSize bounds the padding of values, in bytes. The default is 200.
	MaxValueSize int
	// HasStatements adds appends, checks, reverse scans and resolves, which need format version 5.
	HasStatements bool
	// LedgerWorkerCount further workers send transfers and reads across partition keys, which need format version 5 too.
	LedgerWorkerCount int
}

// Workload generates and records calls. Run and Finish must not overlap.
type Workload struct {
	config            Config
	startTime         time.Time
	lastTimestamp     atomic.Int64
	acknowledgedCount atomic.Int64
	workers           []*worker
	groups            []*group
}

// group holds the partitions of workersPerGroup workers.
type group struct {
	mutex      sync.Mutex // guards the partitions too
	name       string
	partitions []*partition
}

// worker makes one call at a time.
type worker struct {
	index  int
	random *rand.Rand
	// group is nil for a worker of the ledger.
	group *group
	calls History
	// idempotentCalls can be repeated at any time, and sessionCall until the
	// worker's next call with its own session.
	idempotentCalls History
	sessionCall     *Call
}

// NewWorkload returns a workload with an empty history.
func NewWorkload(config Config) *Workload {
	config.GroupCount = cmp.Or(config.GroupCount, 4)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 2*time.Second)
	config.MaxValueSize = cmp.Or(config.MaxValueSize, 200)
	w := &Workload{config: config, startTime: time.Now()}
	for groupIndex := range config.GroupCount {
		w.groups = append(w.groups, &group{name: fmt.Sprintf("history-%d-%d", config.Seed, groupIndex)})
		for range workersPerGroup {
			index := len(w.workers)
			w.workers = append(w.workers, &worker{index: index, random: rand.New(rand.NewPCG(config.Seed, uint64(index))), group: w.groups[groupIndex]})
		}
	}
	for range config.LedgerWorkerCount {
		index := len(w.workers)
		w.workers = append(w.workers, &worker{index: index, random: rand.New(rand.NewPCG(config.Seed, uint64(index)))})
	}
	return w
}

// GetElapsedTime returns the current time on the scale of Attempt.CallTime.
func (w *Workload) GetElapsedTime() time.Duration { return time.Since(w.startTime) }

// GetAcknowledgedCount returns the number of writes whose first attempt had a
// definite outcome. It may be called during Run.
func (w *Workload) GetAcknowledgedCount() int64 { return w.acknowledgedCount.Load() }

// GetHistory returns all calls so far. It must not overlap with Run or Finish.
func (w *Workload) GetHistory() History {
	var calls History
	for _, current := range w.workers {
		calls = append(calls, current.calls...)
	}
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Attempts[0].CallTime, b.Attempts[0].CallTime) })
	return calls
}

// Run makes calls until ctx ends, and then waits for those in progress. A later
// Run extends the same history.
func (w *Workload) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, current := range w.workers {
		workers.Go(func() {
			for ctx.Err() == nil {
				w.runStep(context.WithoutCancel(ctx), current)
				time.Sleep(time.Duration(current.random.Float64() * 2 * float64(w.config.MeanInterval)))
			}
		})
	}
	workers.Wait()
}

// Finish resolves the unknown outcomes of writes with a caller-chosen identity,
// repeats a sample of acknowledged writes, and then reads every key. It fails if
// the cluster does not answer all of that before ctx ends.
func (w *Workload) Finish(ctx context.Context) error {
	var retries, reads errgroup.Group
	for _, current := range w.workers {
		retries.Go(func() error {
			for _, call := range current.calls {
				isUnresolved := call.GetOutcome() == onelogv1.Outcome_OUTCOME_UNKNOWN
				if call.Request.Session != nil && isUnresolved || call.Request.Idempotency != nil && (isUnresolved || current.random.IntN(8) == 0) {
					if err := w.attemptUntilDefinite(ctx, current, call); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	if err := retries.Wait(); err != nil {
		return err
	}
	for _, current := range w.workers {
		reads.Go(func() error {
			if current.group == nil {
				return w.auditLedger(ctx, current)
			}
			for index := current.index % workersPerGroup; index < len(current.group.partitions); index += workersPerGroup {
				target := current.group.partitions[index]
				requests := []*onelogv1.Request{target.newFullRead(onelogv1.Consistency_CONSISTENCY_LINEARIZABLE)}
				if w.config.HasStatements {
					requests = append(requests, &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: target.getEntryPrefix(), Reverse: true, Limit: maxEntryCount}})
				}
				for _, request := range requests {
					call := current.addCall(request)
					call.IsFinalRead = true
					err := w.attemptUntilDefinite(ctx, current, call)
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return reads.Wait()
}

func (w *Workload) attemptUntilDefinite(ctx context.Context, current *worker, call *Call) error {
	for {
		response := w.attemptCall(ctx, current, call)
		if isDefinite(response) || isFinalError(response) || isCancelled(response) {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("no definite response to %v: last response %v: %w", call.Request, response, ctx.Err())
		}
	}
}

func isFinalError(response *onelogv1.Response) bool {
	return response.Error != nil && response.Error.Code < onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER
}

// takeTimestamp is strictly increasing, so that simulated time preserves the
// order of events within one instant.
func (w *Workload) takeTimestamp() time.Duration {
	for {
		last := w.lastTimestamp.Load()
		if next := max(last+1, int64(w.GetElapsedTime())); w.lastTimestamp.CompareAndSwap(last, next) {
			return time.Duration(next)
		}
	}
}

func (w *Workload) attemptCall(ctx context.Context, current *worker, call *Call) *onelogv1.Response {
	attempt := w.sendRequest(ctx, current, call.Request)
	call.Attempts = append(call.Attempts, attempt)
	return attempt.Response
}

func (w *Workload) sendRequest(ctx context.Context, current *worker, request *onelogv1.Request) Attempt {
	// A short timeout ends some attempts while they are in the log.
	timeout := w.config.RequestTimeout
	if current.random.IntN(4) == 0 {
		timeout /= 8
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	callTime := w.takeTimestamp()
	response := w.config.Clients[current.random.IntN(len(w.config.Clients))].Do(ctx, request.CloneVT()).CloneVT()
	response.Id, response.IsReplayed = 0, false
	attempt := Attempt{callTime, w.takeTimestamp(), response}
	if !isDefinite(response) {
		time.Sleep(failureBackoff)
	}
	return attempt
}

func (w *Workload) runStep(ctx context.Context, current *worker) {
	switch choice := current.random.IntN(20); {
	case current.group == nil:
		w.runLedgerStep(ctx, current)
		return
	case choice == 0 && current.sessionCall != nil:
		w.attemptCall(ctx, current, current.sessionCall)
		return
	case choice == 1 && len(current.idempotentCalls) > 0:
		w.attemptCall(ctx, current, current.idempotentCalls[current.random.IntN(len(current.idempotentCalls))])
		return
	}
	target, request := current.group.generateRequest(current.random, &w.config)
	call := current.addCall(request)
	if call.IsWrite() {
		current.assignIdentity(call)
	}
	canResolve := w.config.HasStatements && request.Idempotency != nil
	if canResolve && current.random.IntN(10) == 0 {
		w.resolveCall(ctx, current, call)
	}
	response := w.attemptCall(ctx, current, call)
	if canResolve && (!isDefinite(response) || current.random.IntN(4) == 0) && current.random.IntN(2) == 0 {
		w.resolveCall(ctx, current, call)
	}

	current.group.mutex.Lock()
	target.observeResponse(request, response)
	if call.IsWrite() && response.Outcome == onelogv1.Outcome_OUTCOME_UNKNOWN {
		target.unknownCount++
	}
	current.group.mutex.Unlock()

	if call.IsWrite() && isDefinite(response) {
		w.acknowledgedCount.Add(1)
	} else if (request.Session != nil || request.Idempotency != nil) && current.random.IntN(2) == 0 {
		w.attemptCall(ctx, current, call)
	}
}

// generateRequest returns a request for the newest partition, or sometimes for
// an older one, whose records are more likely to have been flushed.
func (g *group) generateRequest(random *rand.Rand, config *Config) (*partition, *onelogv1.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := len(g.partitions)
	if count == 0 || g.partitions[count-1].callCount >= maxCallCount || g.partitions[count-1].unknownCount >= maxUnknownCount {
		g.partitions = append(g.partitions, &partition{name: fmt.Sprintf("%s-%d", g.name, count)})
	}
	target := g.partitions[len(g.partitions)-1]
	if random.IntN(3) == 0 {
		target = g.partitions[random.IntN(len(g.partitions))]
	}
	target.callCount++
	if config.HasStatements && random.IntN(3) == 0 {
		return target, target.newStatementRequest(random)
	}
	if target.unknownCount >= maxUnknownCount || random.IntN(3) == 0 {
		return target, target.newRead(random)
	}
	return target, target.newWrite(random, config.MaxValueSize)
}

func (w *worker) addCall(request *onelogv1.Request) *Call {
	call := &Call{WorkerIndex: w.index, Request: request, StartUnixMilli: time.Now().UnixMilli()}
	w.calls = append(w.calls, call)
	return call
}

// assignIdentity gives the write an idempotency key or the worker's own
// session, both of which allow deliberate retries, or leaves it to the client.
func (w *worker) assignIdentity(call *Call) {
	switch w.random.IntN(3) {
	case 0:
		call.Request.Idempotency = &onelogv1.Idempotency{Key: fmt.Appendf(nil, "%d-%d", w.index, len(w.calls))}
		w.idempotentCalls = append(w.idempotentCalls, call)
	case 1:
		session := &onelogv1.Session{ClientId: w.random.Uint64() | 1, Sequence: 1, ExpiresAtMs: uint64(time.Now().Add(sessionLifetime).UnixMilli())}
		// An unresolved call keeps its session to itself, so that Finish can retry it.
		if previous := w.sessionCall; previous != nil && previous.GetOutcome() != onelogv1.Outcome_OUTCOME_UNKNOWN {
			session.ClientId, session.Sequence = previous.Request.Session.ClientId, previous.Request.Session.Sequence+1
		}
		session.FirstUnanswered = session.Sequence
		call.Request.Session, w.sessionCall = session, call
	}
}
