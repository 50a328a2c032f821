package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelShardCount = 100
	runMs           = 30
	slowCommitDelay = 2 * time.Second
	// nodeUnitsPerMs is the CPU of the model's node. Reading a request costs 1 unit, and executing it 2 more.
	nodeUnitsPerMs, executionUnits = 60, 2
	nodeCapacityPerMs              = nodeUnitsPerMs / (1 + executionUnits)
)

type modelClient struct {
	Client
	credits                    Credits
	unansweredCount, shedCount uint32
	renewedAt                  time.Duration
}

type nodeRequest struct {
	client             *modelClient
	shard, shedCount   uint32
	sentAt, admittedAt time.Duration
}

// nodeModel is a node whose requests wait in sockets, because it executes each admitted one before it reads the next.
type nodeModel struct {
	Controller
	random  *rand.Rand
	clients []modelClient
	now     time.Duration
	timeout time.Duration
	// commitDelay passes between an execution and its result.
	commitDelay  time.Duration
	speedPercent int
	// utilization is a moving average over about 200 ms.
	utilization float64
	// No commit ends for stallMs after each runMs.
	stallMs int
	// The requests of the shards below stalledShardCount never finish.
	stalledShardCount uint32
	// Those of the shards below slowShardCount take slowCommitDelay.
	slowShardCount uint32
	// maxUnansweredCount is 0, or closes the loop.
	maxUnansweredCount       int
	unread, committing, slow []nodeRequest
	result                   nodeResult
}

type nodeResult struct {
	refusedCount, timeoutCount int
	latencies                  []time.Duration
}

func newNodeModel(clientCount int) *nodeModel {
	m := &nodeModel{
		random: rand.New(rand.NewPCG(1, 2)), clients: make([]modelClient, clientCount), now: time.Hour,
		timeout: time.Second, commitDelay: 20 * time.Millisecond, speedPercent: 100,
	}
	m.GetUtilization = func() float64 { return m.utilization }
	return m
}

func (m *nodeModel) sendRequest() {
	if m.maxUnansweredCount != 0 && len(m.unread)+len(m.committing) >= m.maxUnansweredCount {
		return
	}
	client := &m.clients[m.random.IntN(len(m.clients))]
	if client.unansweredCount > 0 && m.now-client.renewedAt >= 500*time.Millisecond && len(m.unread) == 0 {
		// The node answers a ping.
		client.credits, client.renewedAt = m.GetCredits(&client.Client, m.now), m.now
	}
	age := m.now - client.renewedAt
	hasCredit := client.unansweredCount < client.credits.Count && age >= client.credits.Pause
	if client.credits.Count != 0 && (age < CreditLifetime || client.unansweredCount > 0) && !hasCredit {
		client.shedCount++
		m.result.refusedCount++
		return
	}
	m.unread = append(m.unread, nodeRequest{client: client, shard: m.random.Uint32N(modelShardCount), shedCount: client.shedCount, sentAt: m.now})
	client.shedCount, client.unansweredCount = 0, client.unansweredCount+1
}

func (m *nodeModel) sendResponse(client *modelClient) {
	client.credits, client.renewedAt, client.unansweredCount = m.GetCredits(&client.Client, m.now), m.now, client.unansweredCount-1
}

// readRequest returns its cost.
func (m *nodeModel) readRequest(read nodeRequest) (units int) {
	m.RecordShed(&read.client.Client, uint64(read.shedCount), m.now)
	request := Request{Client: &read.client.Client, Shard: read.shard, TransitDelay: m.now - read.sentAt, Timeout: m.timeout}
	switch {
	case request.TransitDelay > m.timeout:
		m.RecordOverdue(request, m.now)
		m.result.timeoutCount++
	case !m.AdmitRequest(request, m.now):
		m.result.refusedCount++
	default:
		if read.admittedAt = m.now; read.shard < m.slowShardCount {
			m.slow = append(m.slow, read)
		} else if read.shard >= m.stalledShardCount {
			m.committing = append(m.committing, read)
		}
		return 1 + executionUnits
	}
	m.sendResponse(read.client)
	return 1
}

func (m *nodeModel) serveRequest(finished nodeRequest) {
	request := Request{Client: &finished.client.Client, Shard: finished.shard, TransitDelay: finished.admittedAt - finished.sentAt}
	m.FinishRequest(request, ResultServed, finished.admittedAt, m.now)
	m.sendResponse(finished.client)
	m.result.latencies = append(m.result.latencies, m.now-finished.sentAt)
}

func (m *nodeModel) runFor(durationMs, loadPercent int) nodeResult {
	m.result = nodeResult{}
	for range durationMs {
		m.now += time.Millisecond
		for range nodeCapacityPerMs * loadPercent / 100 {
			m.sendRequest()
		}
		units := nodeUnitsPerMs * m.speedPercent / 100
		for ; units > 0 && len(m.unread) > 0; m.unread = m.unread[1:] {
			units -= m.readRequest(m.unread[0])
		}
		m.utilization += (1 - float64(max(units, 0))/nodeUnitsPerMs - m.utilization) / 200
		isStalled := m.stallMs > 0 && int(m.now.Milliseconds())%(m.stallMs+runMs) < m.stallMs
		for ; m.speedPercent > 0 && !isStalled && len(m.committing) > 0 && m.now-m.committing[0].admittedAt >= m.commitDelay; m.committing = m.committing[1:] {
			m.serveRequest(m.committing[0])
		}
		for ; m.speedPercent > 0 && len(m.slow) > 0 && m.now-m.slow[0].admittedAt >= slowCommitDelay; m.slow = m.slow[1:] {
			m.serveRequest(m.slow[0])
		}
	}
	slices.Sort(m.result.latencies)
	return m.result
}

func TestController_DrainsAnOverloadThatWaitsInSockets(t *testing.T) {
	for _, clientCount := range []int{1, 60, 2000} {
		for loadPercent, maxP99 := range map[int]time.Duration{150: 100 * time.Millisecond, 300: 100 * time.Millisecond, 500: 150 * time.Millisecond} {
			m := newNodeModel(clientCount)
			m.runFor(3000, 50)
			require.Zero(t, m.runFor(3000, loadPercent).timeoutCount, "%d clients, %d%% load", clientCount, loadPercent)
			m.runFor(3000, loadPercent)
			during := m.runFor(4000, loadPercent)
			require.Zero(t, during.timeoutCount, "%d clients, %d%% load", clientCount, loadPercent)
			require.Greater(t, len(during.latencies), 4000*nodeCapacityPerMs*9/10, "%d clients, %d%% load", clientCount, loadPercent)
			require.Less(t, during.latencies[len(during.latencies)*99/100], maxP99, "%d clients, %d%% load", clientCount, loadPercent)
			m.runFor(2000, 50)
			require.Zero(t, m.runFor(1000, 50).refusedCount, "%d clients, %d%% load", clientCount, loadPercent)
		}
	}
}

func TestController_RefusesNothingAfterAPauseOrABurst(t *testing.T) {
	for _, pauseMs := range []int{100, 250, 400, 900, 2000, 6000} {
		m := newNodeModel(60)
		m.timeout = 30 * time.Second
		m.runFor(3000, 50)
		m.speedPercent = 0
		m.runFor(pauseMs, 50)
		m.speedPercent = 100
		require.Zero(t, m.runFor(10_000, 50).refusedCount, "pause of %d ms", pauseMs)
	}
	m := newNodeModel(60)
	m.timeout = 30 * time.Second
	m.runFor(3000, 50)
	require.Zero(t, m.runFor(1, 40_000).refusedCount+m.runFor(3000, 50).refusedCount, "a burst of 400 ms of work")
}

func TestController_RefusesNothingBecauseOfStalledShards(t *testing.T) {
	m := newNodeModel(60)
	m.runFor(3000, 50)
	m.stalledShardCount = modelShardCount / 2
	require.Zero(t, m.runFor(10_000, 50).refusedCount)
}

func TestController_KeepsGoodputWhileTheDiskOftenStalls(t *testing.T) {
	for _, clientCount := range []int{1, 60, 2000} {
		m := newNodeModel(clientCount)
		m.commitDelay = 2 * time.Millisecond
		m.runFor(3000, 50)
		m.runFor(3000, 300)
		m.stallMs = 150
		m.runFor(2000, 300)
		during := m.runFor(4000, 300)
		t.Logf("%d clients: goodput %d%%", clientCount, len(during.latencies)*100/(4000*nodeCapacityPerMs))
		require.Greater(t, len(during.latencies), 4000*nodeCapacityPerMs*8/10, "%d clients", clientCount)
	}
}

// Fewer requests would not shorten such a commit.
func TestController_KeepsGoodputAfterCommitsHaveBecomeSlow(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 60, 2000} {
		m := newNodeModel(clientCount)
		m.commitDelay = 2 * time.Millisecond
		m.runFor(3000, 50)
		m.runFor(3000, 300)
		m.commitDelay = 150 * time.Millisecond
		m.runFor(4000, 300)
		during := m.runFor(10_000, 300)
		t.Logf("%d clients: goodput %d%%", clientCount, len(during.latencies)*100/(10_000*nodeCapacityPerMs))
		require.Greater(t, len(during.latencies), 10_000*nodeCapacityPerMs*8/10, "%d clients", clientCount)

		m.commitDelay = 2 * time.Millisecond
		m.runFor(10_000, 300)
		after := m.runFor(2000, 300)
		require.Less(t, after.latencies[len(after.latencies)*99/100], 100*time.Millisecond, "%d clients", clientCount)
	}
}

func TestController_KeepsGoodputOfAnOverloadBesideStalledShards(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 60, 2000} {
		m := newNodeModel(clientCount)
		m.stalledShardCount = modelShardCount / 10
		m.runFor(3000, 50)
		m.runFor(3000, 300)
		during := m.runFor(4000, 300)
		t.Logf("%d clients: goodput %d%%", clientCount, len(during.latencies)*100/(4000*nodeCapacityPerMs))
		require.Greater(t, len(during.latencies), 4000*nodeCapacityPerMs*8/10, "%d clients", clientCount)
	}
}

// A node that had lost its cores for some seconds once kept the smallest window, because each commit took a little longer than the target.
func TestController_RegainsGoodputOnAnIdleNodeWithSlowCommits(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 10, 2000} {
		m := newNodeModel(clientCount)
		m.timeout, m.commitDelay = 2*time.Minute, time.Millisecond
		m.runFor(2000, 50)
		m.commitDelay = 2 * time.Second
		m.runFor(20_000, 150)
		m.commitDelay = 80 * time.Millisecond
		m.runFor(15_000, 150)
		during := m.runFor(2000, 150)
		t.Logf("%d clients: goodput %d%%", clientCount, len(during.latencies)*100/(2000*nodeCapacityPerMs))
		require.Greater(t, len(during.latencies), 2000*nodeCapacityPerMs*8/10, "%d clients", clientCount)
	}
}

// The node's cores are busy with the shards that it follows, so its utilization says nothing about its own queue.
func TestController_KeepsAMinimumWindowOnABusyNodeWithSlowCommits(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 10, 2000} {
		m := newNodeModel(clientCount)
		m.GetUtilization, m.commitDelay = func() float64 { return 1 }, time.Millisecond
		m.runFor(2000, 50)
		m.runFor(2000, 150)
		m.commitDelay = 60 * time.Millisecond
		m.runFor(10_000, 150)
		during := m.runFor(10_000, 150)
		t.Logf("%d clients: goodput %d%%", clientCount, len(during.latencies)*100/(10_000*nodeCapacityPerMs))
		require.Greater(t, len(during.latencies), 10_000*minBacklogCount/60, "%d clients", clientCount)
	}
}

// A client obeys a single credit for CreditLifetime, and sheds the second of two concurrent requests meanwhile.
func TestController_GivesSeveralCreditsSoonAfterAnOverloadOfABusyNode(t *testing.T) {
	m := newNodeModel(5000)
	m.GetUtilization, m.commitDelay = func() float64 { return 1 }, time.Millisecond
	m.runFor(2000, 50)
	m.runFor(6000, 300)
	require.InDelta(t, 0.2, m.credits.window, 0.15)
	m.runFor(1000, 50)
	require.True(t, !m.HasCredits() || m.credits.window >= 2, "window of %v", m.credits.window)
}

// The node's disk is the bottleneck, so it is idle, and its target is above what the timeout allows.
func TestController_LeavesTheSheddingToClientsIfAnIdleNodeHasAQueue(t *testing.T) {
	for _, timeout := range []time.Duration{300 * time.Millisecond, time.Minute} {
		var controller Controller
		controller.GetUtilization = func() float64 { return 0.2 }
		request, now := Request{Client: new(Client), Timeout: timeout}, time.Hour
		var admittedAt []time.Duration
		refusedCount, servedCount := 0, 0
		for step := range 15_000 {
			if now += time.Millisecond; step == 10_000 {
				refusedCount, servedCount = 0, 0
			}
			// Each refusal returns its credit after a round trip of 1 ms.
			freeCount := 30
			if credits := controller.GetCredits(request.Client, now); credits.Pause > 0 {
				freeCount = 0
			} else if credits.Count != 0 {
				freeCount = min(freeCount, int(credits.Count)-len(admittedAt))
			}
			controller.RecordShed(request.Client, uint64(30-max(freeCount, 0)), now)
			for range freeCount {
				if controller.AdmitRequest(request, now) {
					admittedAt = append(admittedAt, now)
				} else {
					refusedCount++
				}
			}
			for range min(len(admittedAt), 5) {
				controller.FinishRequest(request, ResultServed, admittedAt[0], now)
				admittedAt, servedCount = admittedAt[1:], servedCount+1
			}
		}
		t.Logf("timeout %v: %d served, %d refused by the node", timeout, servedCount, refusedCount)
		require.Equal(t, 25_000, servedCount, "timeout %v", timeout)
		require.Less(t, refusedCount, servedCount, "timeout %v", timeout)
	}
}
