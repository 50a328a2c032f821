package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test passes only while its issue in docs/reference/known-issues.md exists.
const fixedMessage = "the issue is fixed: make this an ordinary test"

func (f *flowModel) getMeanLatency() time.Duration {
	return f.totalLatency / time.Duration(f.servedCount)
}

// The other keys have a window of their own, but share the worker with the queue that the hot slot's window allows.
func TestExpectedFailure_OtherKeysKeepTheirLatencyBesideAnOverloadedHotSlot(t *testing.T) {
	alone, beside := &flowModel{intervalUs: 5000, controller: new(Controller)}, &flowModel{intervalUs: 5000, controller: new(Controller)}
	runFlows([]*flowModel{alone}, false, 2*time.Second)
	runFlows([]*flowModel{{intervalUs: 30, controller: new(Controller)}, beside}, false, 6*time.Second)
	require.Zero(t, beside.refusedCount)
	require.Greater(t, beside.getMeanLatency(), 2*alone.getMeanLatency(), fixedMessage)
}

func TestExpectedFailure_AnOverloadedDiskKeepsTheLatencyBelow100ms(t *testing.T) {
	flood := &flowModel{intervalUs: 30, controller: &Controller{GetUtilization: func() float64 { return 0.2 }}}
	runFlows([]*flowModel{flood}, false, 10*time.Second)
	require.Greater(t, flood.getMeanLatency(), 100*time.Millisecond, fixedMessage)
}

// The loop sends another request for each refusal, and so looks like an open load.
func TestExpectedFailure_AClosedLoopOf65536RequestsIsNotRefused(t *testing.T) {
	m := newNodeModel(1)
	m.timeout, m.maxUnansweredCount = 30*time.Second, 65_536
	m.runFor(5000, 300)
	during := m.runFor(2000, 300)
	require.Greater(t, during.refusedCount, len(during.latencies), fixedMessage)
}

func TestExpectedFailure_AMildOverloadGetsCreditsBeforeRequestsWaitForASecond(t *testing.T) {
	m := newNodeModel(60)
	m.timeout = 30 * time.Second
	m.runFor(15_000, 95)
	require.Greater(t, slices.Max(m.runFor(8000, 125).latencies), time.Second, fixedMessage)
}

// The usual arrival rate lags a new load by seconds, so that load counts as a surge. No request should fail.
func TestExpectedFailure_ASlowdownAtTheStartOfALoadCausesNoRefusal(t *testing.T) {
	for name, phases := range map[string][]modelPhase{
		"5% speed":       {{300, 70, 100, 2}, {2000, 70, 5, 2}, {1500, 70, 100, 2}},
		"30% speed":      {{300, 70, 100, 2}, {2000, 70, 30, 2}, {1500, 70, 100, 2}},
		"slower commits": append([]modelPhase{{1000, 25, 100, 2}}, slowerCommitPhases...),
	} {
		m := newNodeModel(60)
		m.timeout = time.Minute
		require.Positive(t, m.runPhases(phases...), "%s: %s", name, fixedMessage)
	}
}
