package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
)

const peerOffsetMs = 1_000_000

// startPeerClock returns the estimate of a steady clock whose first frame was sent and read at time 0.
func startPeerClock(t *testing.T) *peerClock {
	estimate := &peerClock{}
	require.NoError(t, estimate.addSample(peerOffsetMs, true, 0, 0))
	return estimate
}

func TestPeerClock_IsLoweredByDelayOnlyAtTheRateOfASlew(t *testing.T) {
	for _, delay := range []int64{700, 30_000} {
		estimate := startPeerClock(t)
		for tick := int64(1); tick <= 10; tick++ {
			require.NoError(t, estimate.addSample(peerOffsetMs+100*tick, true, 100*tick+delay, 0))
			require.False(t, estimate.handleTick(tick, true))
		}
		require.EqualValues(t, peerOffsetMs-2, estimate.offset)
		require.EqualValues(t, peerOffsetMs, estimate.highestOffset)
	}
}

func TestPeerClock_FollowsAStepAtOnce(t *testing.T) {
	for _, step := range []int64{-clock.MinStepBackMs, -500_000, 1, 500_000} {
		estimate := startPeerClock(t)
		require.NoError(t, estimate.addSample(peerOffsetMs+step+100, true, 100, 0))
		require.Equal(t, peerOffsetMs+step, estimate.offset)
	}
}

func TestPeerClock_StartsFromNoFrameThatMayHaveWaited(t *testing.T) {
	const late = clock.MaxSampleDelayMs + 1
	estimate := &peerClock{}
	require.Error(t, estimate.addSample(peerOffsetMs, true, late, 0))
	require.False(t, estimate.isKnown)

	require.NoError(t, estimate.addSample(peerOffsetMs, false, 0, 0))
	require.Error(t, estimate.addSample(peerOffsetMs+100, true, late, 0), "the peer starts its steady clock during a pause of this node")
	require.False(t, estimate.isKnown)
}

func TestPeerClock_GivesAStartNoLateSample(t *testing.T) {
	const delay, wrongWall = 1000, 0
	estimate := &peerClock{}
	require.NoError(t, estimate.addSample(peerOffsetMs, true, delay, 0))
	offset, isPrecise := estimate.getStartOffset(peerOffsetMs)
	require.True(t, isPrecise)
	require.EqualValues(t, peerOffsetMs, offset)
	_, isPrecise = estimate.getStartOffset(wrongWall)
	require.False(t, isPrecise)

	require.NoError(t, estimate.addSample(peerOffsetMs+delay, true, delay, 0))
	offset, isPrecise = estimate.getStartOffset(wrongWall)
	require.True(t, isPrecise)
	require.EqualValues(t, peerOffsetMs, offset)
}

func TestPeerClock_NeedsANewConnectionIfItsSamplesKeepDisagreeing(t *testing.T) {
	estimate := startPeerClock(t)
	require.NoError(t, estimate.addSample(peerOffsetMs, true, 30_000, 0))
	for tick := range maxLateTicks {
		require.False(t, estimate.handleTick(tick, true))
	}
	require.True(t, estimate.handleTick(maxLateTicks, true))
}

func TestPeerClock_ForgetsADisconnectedPeer(t *testing.T) {
	estimate := startPeerClock(t)
	for tick := range retainedTicks + 1 {
		require.True(t, estimate.isKnown)
		estimate.handleTick(tick, false)
	}
	require.False(t, estimate.isKnown)
}

func TestPeerClock_IsProvisionalUntilAPromptSampleOrTheEndOfTheWait(t *testing.T) {
	var late peerClock
	require.NoError(t, late.addSample(peerOffsetMs, true, 1000, 0))
	prompt := late
	require.NoError(t, prompt.addSample(peerOffsetMs+1100, true, 1100, 0))
	require.False(t, prompt.isProvisional())
	require.NoError(t, prompt.addSample(peerOffsetMs, true, 1101, 0))
	require.True(t, prompt.isProvisional(), "the frame may have been overtaken")
	for tick := range maxStartWaitTicks {
		require.True(t, late.isProvisional())
		late.handleTick(tick, true)
	}
	require.False(t, late.isProvisional())
}
