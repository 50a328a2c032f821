package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// capacityPerMs is the speed of the model's server.
const capacityPerMs = 20

// flow is the requests of one client for one shard.
type flow struct {
	Limiter
	// loadPercent is the mean arrival rate, as a share of the server's capacity.
	loadPercent, requestCount int
	// The remaining fields describe the latest run.
	refusedCount int
	latenciesMs  []int64
}

type modelRequest struct {
	flow                *flow
	arrivedAt, servedAt int64
}

// queueModel is a server with one queue for all flows, in steps of 1 ms.
type queueModel struct {
	flows        []*flow
	random       *rand.Rand
	now          int64
	speedPercent int
	// delayMs passes between the service of a request and its response.
	delayMs         int64
	queued, delayed []modelRequest
}

func newQueueModel(loadPercents ...int) *queueModel {
	m := &queueModel{random: rand.New(rand.NewPCG(1, 2)), speedPercent: 100, delayMs: 2}
	for _, loadPercent := range loadPercents {
		m.flows = append(m.flows, &flow{loadPercent: loadPercent})
	}
	return m
}

func (m *queueModel) submitRequest(f *flow) (isAdmitted bool) {
	f.RecordArrivals(1)
	if isAdmitted = isWithinLimit(f.requestCount+1, f.GetLimit()); isAdmitted {
		f.requestCount++
		m.queued = append(m.queued, modelRequest{flow: f, arrivedAt: m.now})
	} else {
		f.refusedCount++
	}
	return isAdmitted
}

func (m *queueModel) runStep() {
	m.now++
	for range 10 * capacityPerMs {
		// Each trial is a thousandth of ten times the capacity.
		draw := m.random.IntN(1000)
		for _, f := range m.flows {
			if draw -= f.loadPercent; draw < 0 {
				m.submitRequest(f)
				break
			}
		}
	}
	for range min(len(m.queued), capacityPerMs*m.speedPercent/100) {
		m.queued[0].servedAt = m.now
		m.queued, m.delayed = m.queued[1:], append(m.delayed, m.queued[0])
	}
	for ; len(m.delayed) > 0 && m.now-m.delayed[0].servedAt >= m.delayMs; m.delayed = m.delayed[1:] {
		f, latencyMs := m.delayed[0].flow, m.now-m.delayed[0].arrivedAt
		f.requestCount, f.latenciesMs = f.requestCount-1, append(f.latenciesMs, latencyMs)
		f.RecordResult(latencyMs)
	}
	for _, f := range m.flows {
		if m.now%20 == 0 {
			f.UpdateLimit(m.now, f.requestCount)
		}
	}
}

// runResult describes all flows together.
type runResult struct {
	refusedCount, goodputPercent int
	p99Ms                        int64
}

func (m *queueModel) runFor(durationMs int) (result runResult) {
	for _, f := range m.flows {
		f.refusedCount, f.latenciesMs = 0, nil
	}
	for range durationMs {
		m.runStep()
	}
	var latenciesMs []int64
	for _, f := range m.flows {
		result.refusedCount, latenciesMs = result.refusedCount+f.refusedCount, append(latenciesMs, f.latenciesMs...)
	}
	if slices.Sort(latenciesMs); len(latenciesMs) > 0 {
		result.goodputPercent, result.p99Ms = 100*len(latenciesMs)/(capacityPerMs*durationMs), latenciesMs[len(latenciesMs)*99/100]
	}
	return result
}

func TestLimiter_BoundsDelayAndKeepsGoodputUnderLastingOverload(t *testing.T) {
	for _, loadPercents := range [][]int{{300}, {150}, {110}, slices.Repeat([]int{6}, 50), {150, 75, 30, 20, 10, 5, 5, 3, 2}} {
		for _, delayMs := range []int64{2, 30} {
			m := newQueueModel(loadPercents...)
			m.delayMs = delayMs
			m.runFor(9000)
			result := m.runFor(3000)
			require.Less(t, result.p99Ms, delayMs+70, "loads %v", loadPercents)
			require.Greater(t, result.goodputPercent, 95, "loads %v, delay %d ms", loadPercents, delayMs)

			for _, f := range m.flows {
				f.loadPercent /= 20
			}
			m.runFor(400)
			for range 5000 {
				require.True(t, m.submitRequest(m.flows[0]), "a burst after the overload")
			}
		}
	}
}

func TestLimiter_AdmitsABurstSoonAfterTheLoadFallsToHalfTheCapacity(t *testing.T) {
	for phaseMs := 0; phaseMs < overloadWindowCount*windowMs; phaseMs += 20 {
		m := newQueueModel(300)
		require.Positive(t, m.runFor(2000+phaseMs).refusedCount)
		m.flows[0].loadPercent = 50
		m.runFor(400)
		for range 5000 {
			require.True(t, m.submitRequest(m.flows[0]), "phase %d", phaseMs)
		}
	}
}

// Two results per window and four arrivals, of which one window in 55 has none.
func TestLimiter_KeepsItsLimitThroughTheRandomVariationOfASmallFlow(t *testing.T) {
	var l Limiter
	now, requestCount := int64(0), 0
	runWindow := func(arrivalCount int) {
		for range arrivalCount {
			if l.RecordArrivals(1); isWithinLimit(requestCount+1, l.GetLimit()) {
				requestCount++
			}
		}
		for range min(requestCount, 2) {
			requestCount--
			l.RecordResult(windowMs)
		}
		now += windowMs
		l.UpdateLimit(now, requestCount)
	}
	for range 100 {
		runWindow(4)
	}
	require.Positive(t, l.GetLimit())
	runWindow(0)
	require.Positive(t, l.GetLimit())
}

func TestLimiter_RefusesNothingAfterStallOrShortSlowdown(t *testing.T) {
	for _, speedPercent := range []int{0, 5, 30} {
		for phaseMs := 0; phaseMs < windowMs; phaseMs += 15 {
			for _, durationMs := range []int{50, 100, 150, 200, 250, 300, 350, 400, 650, 900, 1150, 1400, 1650, 2000} {
				m := newQueueModel(70)
				m.runFor(300 + phaseMs)
				m.speedPercent = speedPercent
				refusedCount := m.runFor(durationMs).refusedCount
				m.speedPercent = 100
				require.Zero(t, refusedCount+m.runFor(1500).refusedCount, "%d%% speed for %d ms in phase %d", speedPercent, durationMs, phaseMs)
			}
		}
	}
}

// The server is slow for a second after the stall, as during the elections and flushes that follow one.
func TestLimiter_DoesNotCountAStallTowardALastingSlowdown(t *testing.T) {
	for _, stallMs := range []int{2000, 3000, 6000, 14_000, 20_000} {
		for _, isFrozen := range []bool{false, true} {
			m := newQueueModel(20)
			m.runFor(5000)
			if m.speedPercent = 0; isFrozen {
				m.now += int64(stallMs)
			} else {
				m.runFor(stallMs)
			}
			m.speedPercent = 5
			refusedCount := m.runFor(1000).refusedCount
			m.speedPercent = 100
			require.Zero(t, refusedCount+m.runFor(10_000).refusedCount, "stall of %d ms, frozen: %t", stallMs, isFrozen)
		}
	}
}

func TestLimiter_RefusesNothingWhileCommitsAreSlow(t *testing.T) {
	m := newQueueModel(20, 5, 1)
	m.runFor(1000)
	for range 5 {
		for _, m.delayMs = range []int64{100, 200, 300, 400, 500, 600, 700, 800, 900, 300, 2} {
			require.Zero(t, m.runFor(150).refusedCount, "delay %d ms", m.delayMs)
		}
	}
}

func TestLimiter_LimitsASurgeSoonerThanALastingSlowdown(t *testing.T) {
	surge, slowdown := newQueueModel(70), newQueueModel(70)
	surge.runFor(5000)
	slowdown.runFor(5000)
	surge.flows[0].loadPercent, slowdown.speedPercent = 300, 25
	require.Positive(t, surge.runFor(800).refusedCount)
	require.Positive(t, slowdown.runFor(slowdownMs+2*windowMs).refusedCount)
}

func TestLimiter_TakesUnevenArrivalsDuringASlowdownForNoSurge(t *testing.T) {
	var l Limiter
	now, requestCount := int64(0), 0
	runWindows := func(windowCount, arrivalCount, finishedCount int) {
		for range windowCount {
			l.RecordArrivals(arrivalCount)
			l.RecordTimeout(60_000)
			for range finishedCount {
				l.RecordResult(1)
			}
			now, requestCount = now+windowMs, requestCount+arrivalCount-finishedCount
			l.UpdateLimit(now, requestCount)
			require.Zero(t, l.GetLimit(), "at %d ms", now)
		}
	}
	runWindows(50, 20, 20)
	for range 25 {
		runWindows(7, 22, 6)
		runWindows(1, 4, 6)
	}
}

func TestLimiter_RefusesNothingWhileALongBacklogDoesNotGrow(t *testing.T) {
	m := newQueueModel(100)
	for range 500 * capacityPerMs {
		m.submitRequest(m.flows[0])
	}
	require.Zero(t, m.runFor(10_000).refusedCount)
}

func TestLimiter_KeepsGoodputAfterTheBaseLatencyHasRisen(t *testing.T) {
	m := newQueueModel(20)
	m.runFor(1000)
	m.delayMs = 150
	m.runFor(40_000)
	m.flows[0].loadPercent = 300
	m.runFor(4000)
	require.Greater(t, m.runFor(3000).goodputPercent, 95)
}

func TestLimiter_EndsWithTheOverloadIfTheBaseLatencyRoseMeanwhile(t *testing.T) {
	m := newQueueModel(300)
	m.runFor(3000)
	m.delayMs = 150
	m.runFor(3000)
	m.flows[0].loadPercent = 70
	m.runFor(2000)
	require.Zero(t, m.runFor(3000).refusedCount)
}

func TestLimiter_LeavesOtherFlowsTheirShareBesideAFlood(t *testing.T) {
	m := newQueueModel(0, 25, 10, 1)
	m.runFor(1000)
	m.flows[0].loadPercent = 300
	m.runFor(10_000)
	m.runFor(3000)
	for _, f := range m.flows[1:] {
		require.Zero(t, f.refusedCount, "the flow with %d%% load", f.loadPercent)
	}
}

func TestIsWithinLimit_GivesTheLastSlotAtRandom(t *testing.T) {
	admittedCount := 0
	for range 1000 {
		require.True(t, isWithinLimit(9, 10))
		require.False(t, isWithinLimit(11, 10))
		if isWithinLimit(10, 10) {
			admittedCount++
		}
	}
	require.InDelta(t, 500, admittedCount, 200)
}

func TestLimiter_ClearsBacklogOfAnOutageAtHighLoad(t *testing.T) {
	m := newQueueModel(95)
	m.runFor(1000)
	m.speedPercent = 0
	m.runFor(3000)
	m.speedPercent = 100
	m.runFor(5000)
	result := m.runFor(2000)
	require.Zero(t, result.refusedCount)
	require.Less(t, result.p99Ms, int64(queueDelayMs))
}

func TestLimiter_LimitsALastingSlowdownWithGapsInArrivalsOrResults(t *testing.T) {
	const timeoutMs = 12_000
	steady, gap := window{durationMs: 100, arrivalCount: 20, finishedCount: 6}, window{durationMs: 100, finishedCount: 6}
	for name, test := range map[string]struct {
		period     []window
		expectedMs int64
	}{
		"gaps":    {append(slices.Repeat([]window{steady}, 20), gap, gap), timeoutMs / 2},
		"batches": {[]window{{durationMs: 100, arrivalCount: 80, finishedCount: 6}, gap, gap, gap}, timeoutMs/2 + 400}, // One batch is no long backlog.
		"stalls":  {append(slices.Repeat([]window{steady}, 25), window{durationMs: 700, arrivalCount: 140, finishedCount: 6}), timeoutMs/2 + 2*700},
	} {
		t.Run(name, func(t *testing.T) {
			var l Limiter
			now, requestCount := int64(0), 0
			runWindow := func(w window) {
				l.RecordArrivals(w.arrivalCount)
				if w.arrivalCount > 0 && l.HasBacklog() {
					l.RecordTimeout(timeoutMs)
				}
				for range w.finishedCount {
					l.RecordResult(1)
				}
				now, requestCount = now+w.durationMs, requestCount+w.getExcessCount()
				l.UpdateLimit(now, requestCount)
			}
			for range 50 {
				runWindow(window{durationMs: 100, arrivalCount: 20, finishedCount: 20})
			}
			// An earlier slowdown whose backlog has drained does not count.
			for range 30 {
				runWindow(steady)
			}
			runWindow(window{durationMs: 100, arrivalCount: 20, finishedCount: 20 + requestCount})
			startMs := now
			for index := 0; l.GetLimit() == 0 && now-startMs < 2*timeoutMs; index++ {
				runWindow(test.period[index%len(test.period)])
			}
			require.InDelta(t, test.expectedMs, now-startMs, 400)

			for _, idleMs := range []int64{500, 500, 500, timeoutMs} {
				runWindow(window{durationMs: 1000, finishedCount: requestCount})
				runWindow(window{durationMs: idleMs})
				require.Zero(t, l.GetLimit())
				for range 30 {
					runWindow(window{durationMs: 100, arrivalCount: 20, finishedCount: 20})
				}
				for range 2 * overloadWindowCount {
					runWindow(steady)
				}
				require.Equal(t, idleMs == 500, l.GetLimit() > 0, "the slowdown resumes after %d ms without requests", idleMs)
			}
		})
	}
}
