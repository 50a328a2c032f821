package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnSharedHost pauses the leader, its followers or its clients for 100 to 500 ms, every 1.5 s on average. It returns the count of errors.
func (m *nodeModel) runOnSharedHost(durationMs, loadPercent int) (errorCount int) {
	run := func(durationMs, loadPercent int) {
		result := m.runFor(durationMs, loadPercent)
		errorCount += result.refusedCount + result.timeoutCount
	}
	for endAt, speedPercent := m.now+time.Duration(durationMs)*time.Millisecond, m.speedPercent; m.now < endAt; {
		m.commitDelay = time.Duration(2+m.random.IntN(20)) * time.Millisecond
		run(m.random.IntN(2400), loadPercent)
		switch pauseMs := 100 + m.random.IntN(400); m.random.IntN(4) {
		case 0:
			m.speedPercent = 0
			run(pauseMs, loadPercent)
		case 1:
			m.commitDelay = time.Hour
			run(pauseMs, loadPercent)
		case 2:
			// The clients then catch up within 10 to 300 ms.
			catchUpMs := 10 + m.random.IntN(290)
			run(pauseMs, 0)
			run(catchUpMs, loadPercent+loadPercent*pauseMs/catchUpMs)
		case 3:
			m.speedPercent = 10
			run(pauseMs, loadPercent)
		}
		m.speedPercent = speedPercent
	}
	return errorCount
}

func TestController_RefusesNothingOnAHostThatPausesAndStealsCPU(t *testing.T) {
	for seed, test := range []struct {
		loadPercent, stolenSpeedPercent int
		timeout                         time.Duration
	}{{25, 50, 3 * time.Second}, {35, 50, 5 * time.Second}, {40, 50, 30 * time.Second}, {50, 50, 2 * time.Minute}, {50, 70, 5 * time.Second}} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			m := newNodeModel(2000)
			m.random, m.timeout = rand.New(rand.NewPCG(uint64(seed), 2)), test.timeout
			m.runFor(5000, test.loadPercent)
			for _, m.speedPercent = range []int{100, test.stolenSpeedPercent, 100} {
				require.Zero(t, m.runOnSharedHost(60_000, test.loadPercent), "%+v at %d%% speed", test, m.speedPercent)
			}
		})
	}
}

func TestController_RefusesNothingWhenLeadersArrive(t *testing.T) {
	m := newNodeModel(2000)
	m.timeout = 30 * time.Second
	m.runFor(5000, 5)
	// The calls have waited for an election, and the first commits are slow.
	m.commitDelay = 400 * time.Millisecond
	refusedCount := m.runFor(20, 2500).refusedCount + m.runFor(1000, 50).refusedCount
	m.commitDelay = 10 * time.Millisecond
	require.Zero(t, refusedCount+m.runFor(3000, 50).refusedCount)

	m = newNodeModel(2000)
	m.timeout, m.speedPercent = 30*time.Second, 10
	refusedCount = m.runFor(550, 50).refusedCount
	m.speedPercent = 100
	require.Zero(t, refusedCount+m.runFor(3000, 50).refusedCount, "on a node without earlier requests, whose caches are cold")
}

func TestController_LimitsASlowdownOnlyAtHalfOfTheTimeout(t *testing.T) {
	m := newNodeModel(60)
	m.timeout = 8 * time.Second
	m.runFor(15_000, 50)
	// The backlog grows by half of the arrivals.
	m.speedPercent = 25
	require.Zero(t, m.runFor(7000, 50).refusedCount)
	during := m.runFor(8000, 50)
	require.Positive(t, during.refusedCount)
	require.Zero(t, during.timeoutCount)
}

func TestController_DoesNotCountAStallTowardASlowdown(t *testing.T) {
	for _, stallMs := range []int{2000, 3000, 4000} {
		m := newNodeModel(60)
		m.timeout = 6 * time.Second
		m.runFor(15_000, 20)
		refusedCount := 0
		for _, phase := range []struct{ speedPercent, durationMs int }{{0, stallMs}, {5, 1000}, {100, 5000}} {
			m.speedPercent = phase.speedPercent
			refusedCount += m.runFor(phase.durationMs, 20).refusedCount
		}
		require.Zero(t, refusedCount, "stall of %d ms", stallMs)
	}
}

func TestController_LimitsAMildOrUnevenOverload(t *testing.T) {
	for name, test := range map[string]struct{ loadPercent, loadMs, gapMs int }{
		"mild": {110, 1000, 0}, "gaps": {200, 400, 200}, "batches": {3000, 100, 900},
	} {
		m := newNodeModel(60)
		m.timeout = time.Minute
		m.runFor(10_000, 50)
		for startAt := m.now; !m.HasCredits(); m.runFor(test.gapMs, 0) {
			require.Less(t, m.now-startAt, 10*time.Second, name)
			m.runFor(test.loadMs, test.loadPercent)
		}
	}
}

func TestController_GivesNoCreditsToAClosedLoop(t *testing.T) {
	for _, latencyMs := range []int{100, 450, 2000} {
		m := newNodeModel(60)
		m.timeout, m.maxUnansweredCount = 30*time.Second, 100*nodeCapacityPerMs
		m.runFor(10_000, 300)
		// The requests of the whole loop collect at this node.
		for ; m.maxUnansweredCount < latencyMs*nodeCapacityPerMs; m.maxUnansweredCount += 10 * nodeCapacityPerMs {
			m.runFor(50, 300)
		}
		m.runOnSharedHost(20_000, 300)
		require.Zero(t, m.refusedCount, "latency of %d ms", latencyMs)
	}
}

func TestController_GivesNoCreditsAtTheStartOfAClosedLoop(t *testing.T) {
	for _, latencyMs := range []int{450, 800} {
		m := newNodeModel(60)
		m.timeout, m.maxUnansweredCount = 30*time.Second, latencyMs*nodeCapacityPerMs
		require.Zero(t, m.runFor(10_000, 5000).refusedCount, "latency of %d ms", latencyMs)
	}
}

// The few slow requests wait for a lock, or for a shard that catches up.
func TestController_EndsTheCreditsOfAnIdleNodeBesideSlowRequests(t *testing.T) {
	for _, clientCount := range []int{1, 300, 2000} {
		m := newNodeModel(clientCount)
		m.commitDelay, m.timeout = 5*time.Millisecond, 30*time.Second
		m.runFor(3000, 50)
		require.Positive(t, m.runFor(4000, 300).refusedCount)
		m.slowShardCount = 3
		m.runFor(3000, 60)
		require.False(t, m.HasCredits(), "%d clients", clientCount)
	}
}

func TestController_EndsTheCreditsOnAHostThatPauses(t *testing.T) {
	for _, clientCount := range []int{1, 300, 2000} {
		m := newNodeModel(clientCount)
		m.timeout = 30 * time.Second
		m.runFor(3000, 50)
		require.Positive(t, m.runFor(4000, 300).refusedCount)
		m.runOnSharedHost(3000, 50)
		require.Zero(t, m.runOnSharedHost(20_000, 50), "%d clients", clientCount)
	}
}

// flowModel is a client that obeys its credits.
type flowModel struct {
	Client
	// One request of size arrives every intervalUs.
	size, intervalUs int
	credits          Credits
	resumeAt         time.Duration
	controller       *Controller

	unansweredCount, servedCount, refusedCount int
	totalLatency                               time.Duration
}

// runFlows serves the flows in order, at a cost of 1 per 100 µs, and returns with the counts of the last half of duration.
// With isRemote, the queue is in another shard.
func runFlows(flows []*flowModel, isRemote bool, duration time.Duration) {
	type queued struct {
		flow                 *flowModel
		request              Request
		admittedAt, finishAt time.Duration
	}
	var queue []queued
	const stepUs = 10
	for us, idleAt := 0, time.Duration(0); us < int(duration.Microseconds()); us += stepUs {
		now := time.Hour + time.Duration(us)*time.Microsecond
		for _, f := range flows {
			if us == int(duration.Microseconds())/2 {
				f.servedCount, f.refusedCount, f.totalLatency = 0, 0, 0
			}
			if us%f.intervalUs != 0 {
				continue
			}
			request := Request{Client: &f.Client, Size: f.size, Timeout: time.Second}
			switch {
			case f.credits.Count != 0 && (f.unansweredCount >= int(f.credits.Count) || now < f.resumeAt):
				f.controller.RecordShed(&f.Client, 1, now)
				f.refusedCount++
			case f.controller.AdmitRequest(request, now):
				request.ParticipantDelay = map[bool]time.Duration{true: max(idleAt-now, 0)}[isRemote]
				idleAt = max(idleAt, now) + time.Duration(request.getCost())*100*time.Microsecond
				queue, f.unansweredCount = append(queue, queued{f, request, now, idleAt + 2*time.Millisecond}), f.unansweredCount+1
			default:
				f.refusedCount++
			}
		}
		for ; len(queue) > 0 && queue[0].finishAt <= now; queue = queue[1:] {
			f := queue[0].flow
			f.controller.FinishRequest(queue[0].request, ResultServed, queue[0].admittedAt, now)
			f.credits = f.controller.GetCredits(&f.Client, now)
			f.resumeAt, f.totalLatency = now+f.credits.Pause, f.totalLatency+now-queue[0].admittedAt
			f.unansweredCount, f.servedCount = f.unansweredCount-1, f.servedCount+1
		}
	}
}

// The small client sends four times as many requests as the large one, for a fifth of the capacity.
func TestController_ShedsTheClientWithMostBytesFirst(t *testing.T) {
	var controller Controller
	large, small := &flowModel{size: 64 << 10, intervalUs: 2000, controller: &controller}, &flowModel{intervalUs: 500, controller: &controller}
	runFlows([]*flowModel{large, small}, false, 12*time.Second)
	require.Zero(t, small.refusedCount)
	require.Greater(t, large.servedCount*33+small.servedCount, 6*10_000*9/10)
}

func TestController_CountsTheQueueOfAParticipantInFullOnIdleNodes(t *testing.T) {
	for _, homeCount := range []int{4, 45} {
		var flows []*flowModel
		for index := range homeCount {
			flows = append(flows, &flowModel{intervalUs: 30*homeCount + 10*(index%3), controller: &Controller{GetUtilization: func() float64 { return 0.2 }}})
		}
		runFlows(flows, true, 10*time.Second)
		servedCount, totalLatency := 0, time.Duration(0)
		for _, f := range flows {
			servedCount, totalLatency = servedCount+f.servedCount, totalLatency+f.totalLatency
		}
		t.Logf("%d homes: %d served, mean latency %v", homeCount, servedCount, totalLatency/time.Duration(servedCount))
		require.Greater(t, servedCount, 5*10_000*9/10, "%d homes", homeCount)
		require.Less(t, totalLatency/time.Duration(servedCount), 2*targetQueueDelay, "%d homes", homeCount)
	}
}

func TestController_CutsTheWindowIfAllRequestsTimeOut(t *testing.T) {
	controller := Controller{GetUtilization: func() float64 { return 0.2 }}
	request, now := Request{Client: new(Client), Timeout: 500 * time.Millisecond}, time.Hour
	controller.AdmitRequest(request, now)
	controller.credits.setWindow(100, now)
	controller.review.startAt = now
	for range 10 {
		admittedAt, admittedCount := now+2*updateInterval, 0
		for range 200 {
			controller.RecordShed(request.Client, 1, admittedAt)
			if controller.AdmitRequest(request, admittedAt) {
				admittedCount++
			}
		}
		now = admittedAt + request.Timeout
		for range admittedCount {
			controller.FinishRequest(request, ResultRefused, admittedAt, now)
		}
	}
	require.True(t, controller.HasCredits())
	require.Less(t, controller.credits.window, 100.0)
}

// A process that lacks CPU time reads its sockets unevenly, and seems idle.
func TestController_KeepsTheWindowWhileMostRequestsAreLate(t *testing.T) {
	controller := Controller{GetUtilization: func() float64 { return 0.2 }}
	fresh, late, now := Request{Client: new(Client)}, Request{Client: new(Client), TransitDelay: time.Second}, time.Hour
	controller.AdmitRequest(fresh, now)
	controller.credits.setWindow(10, now)
	controller.review.startAt = now
	for range 3000 {
		now += time.Millisecond
		require.False(t, controller.AdmitRequest(late, now))
		if controller.AdmitRequest(fresh, now) {
			controller.FinishRequest(fresh, ResultServed, now, now)
		}
	}
	require.LessOrEqual(t, controller.credits.window, 10.0)
}

// The worker's fixed limit holds 1 s of requests, so the backlog never reaches half of the timeout.
func TestController_GivesCreditsIfAFixedLimitKeepsRefusing(t *testing.T) {
	const capacityPerMs, maxRequestCount = 10, 10_000
	var controller Controller
	var admittedAt []time.Duration
	request, now := Request{Client: new(Client), Timeout: time.Minute}, time.Hour
	runUntilCredits := func(durationMs, arrivalsPerMs, resultsPerMs int) (refusedCount int) {
		for ; durationMs > 0 && !controller.HasCredits(); durationMs-- {
			now += time.Millisecond
			for range arrivalsPerMs {
				if !controller.AdmitRequest(request, now) {
					continue
				}
				if len(admittedAt) < maxRequestCount {
					admittedAt = append(admittedAt, now)
				} else {
					controller.FinishRequest(request, ResultRefused, now, now)
					refusedCount++
				}
			}
			for range min(resultsPerMs, len(admittedAt)) {
				controller.FinishRequest(request, ResultServed, admittedAt[0], now)
				admittedAt = admittedAt[1:]
			}
		}
		return refusedCount
	}
	runUntilCredits(15_000, 9, capacityPerMs)
	require.Positive(t, runUntilCredits(3000, 9, 0), "in a stall")
	runUntilCredits(20_000, 9, capacityPerMs)
	require.Positive(t, runUntilCredits(1500, 9, 1), "in a short slowdown")
	runUntilCredits(20_000, 9, capacityPerMs)
	require.False(t, controller.HasCredits())

	require.Less(t, runUntilCredits(60_000, 12, capacityPerMs), maxRequestCount)
	require.True(t, controller.HasCredits())
}

type modelPhase struct{ durationMs, loadPercent, speedPercent, commitDelayMs int }

// runPhases returns the count of errors.
func (m *nodeModel) runPhases(phases ...modelPhase) (errorCount int) {
	for _, phase := range phases {
		m.speedPercent, m.commitDelay = phase.speedPercent, time.Duration(phase.commitDelayMs)*time.Millisecond
		result := m.runFor(phase.durationMs, phase.loadPercent)
		errorCount += result.refusedCount + result.timeoutCount
	}
	return errorCount
}

var slowerCommitPhases = slices.Repeat([]modelPhase{
	{150, 25, 100, 100}, {150, 25, 100, 200}, {150, 25, 100, 300}, {150, 25, 100, 400}, {150, 25, 100, 500}, {150, 25, 100, 600},
	{150, 25, 100, 700}, {150, 25, 100, 800}, {150, 25, 100, 900}, {150, 25, 100, 300}, {150, 25, 100, 2},
}, 5)

func TestController_RefusesNothingAfterAStallAtTheStartOfALoad(t *testing.T) {
	t.Parallel()
	for _, stallMs := range []int{50, 100, 150, 200, 250, 300, 350, 400, 650, 900, 1150, 1400, 1650, 2000} {
		for phaseMs := 0; phaseMs < 100; phaseMs += 15 {
			m := newNodeModel(60)
			m.timeout = time.Minute
			errorCount := m.runPhases(modelPhase{300 + phaseMs, 70, 100, 2}, modelPhase{stallMs, 70, 0, 2}, modelPhase{1500, 70, 100, 2})
			require.Zero(t, errorCount, "stall of %d ms in phase %d", stallMs, phaseMs)
		}
	}
}

func TestController_KeepsGoodputAfterTheBaseLatencyHasRisen(t *testing.T) {
	m := newNodeModel(60)
	m.timeout = time.Minute
	m.runPhases(modelPhase{1000, 20, 100, 2}, modelPhase{40_000, 20, 100, 150}, modelPhase{4000, 300, 100, 150})
	require.Greater(t, len(m.runFor(3000, 300).latencies), 3000*nodeCapacityPerMs*95/100)
}

func TestController_RefusesNothingInASlowdownThatCallersCanAwait(t *testing.T) {
	t.Parallel()
	for name, phases := range map[string][]modelPhase{
		"short stall":     {{2000, 70, 100, 2}, {400, 70, 0, 2}, {1500, 70, 100, 2}},
		"5% speed":        {{5000, 70, 100, 2}, {2000, 70, 5, 2}, {1500, 70, 100, 2}},
		"30% speed":       {{5000, 70, 100, 2}, {2000, 70, 30, 2}, {1500, 70, 100, 2}},
		"long stall":      {{5000, 20, 100, 2}, {20_000, 20, 0, 2}, {1000, 20, 5, 2}, {10_000, 20, 100, 2}},
		"uneven arrivals": append([]modelPhase{{5000, 20, 100, 2}}, slices.Repeat([]modelPhase{{700, 25, 5, 2}, {100, 5, 5, 2}}, 20)...),
		"slower commits":  append([]modelPhase{{5000, 25, 100, 2}}, slowerCommitPhases...),
		"steady backlog":  {{1, 50_000, 100, 2}, {10_000, 100, 100, 2}},
	} {
		m := newNodeModel(60)
		m.timeout = time.Minute
		require.Zero(t, m.runPhases(phases...), name)
	}
}

func TestController_EndsTheCreditsIfCommitsHaveBecomeSlowMeanwhile(t *testing.T) {
	m := newNodeModel(60)
	m.timeout = time.Minute
	require.Positive(t, m.runPhases(modelPhase{3000, 300, 100, 2}, modelPhase{3000, 300, 100, 150}, modelPhase{2000, 70, 100, 150}))
	require.Zero(t, m.runFor(3000, 70).refusedCount)
}

func TestController_BoundsTheLatencyOfAMildOverload(t *testing.T) {
	for _, loadPercent := range []int{110, 150} {
		m := newNodeModel(60)
		m.timeout = time.Minute
		m.runPhases(modelPhase{9000, loadPercent, 100, 2})
		latencies := m.runFor(3000, loadPercent).latencies
		require.Greater(t, len(latencies), 3000*nodeCapacityPerMs*95/100, "%d%% load", loadPercent)
		require.Less(t, latencies[len(latencies)*99/100], 72*time.Millisecond, "%d%% load", loadPercent)
	}
}

// Behind a slow participant, each shard has its results in one batch per 600 ms.
func TestController_GivesSlowShardsCreditsBeforeTheirRequestsTimeOut(t *testing.T) {
	require.Zero(t, countTimeoutsBeforeCredits(func(ms, shard int) bool { return ms%600 == 20*shard }))
}

// While leaders move, a worker's cycle can take 1 s. Each cycle is one sample. See journal/slow-shards-count-as-stalled.md.
func TestExpectedFailure_LongCyclesGetNoCreditsBeforeTheirRequestsTimeOut(t *testing.T) {
	timeoutCount := countTimeoutsBeforeCredits(func(ms, _ int) bool { return ms%1000 == 0 })
	require.Positive(t, timeoutCount, "expected timeouts while the issue exists; if credits now precede them, require 0")
}

// countTimeoutsBeforeCredits serves every request at once for 15 s, and then 20 of a shard whenever hasBatch is true.
func countTimeoutsBeforeCredits(hasBatch func(ms, shard int) bool) (timeoutCount int) {
	const shardCount, arrivalsPerMs, timeout = 30, 5, 2 * time.Second
	var controller Controller
	var admittedAt [shardCount][]time.Duration
	client := new(Client)
	for ms := 0; ms < 25_000 && !controller.HasCredits(); ms++ {
		now := time.Hour + time.Duration(ms)*time.Millisecond
		for shard, queue := range admittedAt {
			request := Request{Client: client, Shard: uint32(shard), Timeout: timeout}
			if shard/arrivalsPerMs == ms%(shardCount/arrivalsPerMs) && controller.AdmitRequest(request, now) {
				queue = append(queue, now)
			}
			servedCount := 0
			if ms < 15_000 {
				servedCount = len(queue)
			} else if hasBatch(ms, shard) {
				servedCount = 20
			}
			for ; len(queue) > 0 && (servedCount > 0 || now-queue[0] > timeout); queue, servedCount = queue[1:], servedCount-1 {
				result := ResultServed
				if servedCount <= 0 {
					result, timeoutCount = ResultRedirected, timeoutCount+1
				}
				controller.FinishRequest(request, result, queue[0], now)
			}
			admittedAt[shard] = queue
		}
	}
	return timeoutCount
}

// The slow shard's backlog grows without a limit, but is no queue of the node.
func TestController_RefusesNothingBecauseOfOneSlowShard(t *testing.T) {
	var controller Controller
	slow, healthy := Request{Client: new(Client), Timeout: 2 * time.Second}, Request{Client: new(Client), Timeout: 2 * time.Second}
	for ms := range 20_000 {
		now := time.Hour + time.Duration(ms)*time.Millisecond
		healthy.Shard = uint32(1 + ms%30)
		require.True(t, controller.AdmitRequest(healthy, now) && controller.AdmitRequest(slow, now))
		controller.FinishRequest(healthy, ResultServed, now, now)
		if ms < 15_000 || ms%2000 == 0 {
			controller.FinishRequest(slow, ResultServed, now, now)
		}
	}
	require.False(t, controller.HasCredits())
}
