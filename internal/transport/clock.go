package transport

import "github.com/dorellpay/onelog/internal/clock"

const (
	// maxSampleDelay is the wait for a busy loop beyond which a sample of a peer's clock is only a lower bound.
	maxSampleDelay = TickInterval
	// After maxLateWindowCount windows of such samples they count, so that a loop that stays slow still follows its peers.
	maxLateWindowCount = 4
)

// peerClock estimates a peer's clock minus Transport.GetElapsedMilli. Delay only
// lowers a sample, so the estimate is the highest recent one.
type peerClock struct {
	// bootID is the peer's boot that sent the samples.
	bootID               uint64
	isKnown, isSteady    bool
	offset, windowOffset int64
	hasWindowSample      bool
	// hasPromptSample is false while the estimate may be low by a pause of this node's loop.
	hasPromptSample bool
	// lateWindowCount counts the windows since the last prompt sample.
	lateWindowCount int
}

func (c *peerClock) addSample(bootID uint64, isSteady bool, offset int64, isPrompt bool) {
	// A clock that was set back counts at once, not after the window.
	if !c.isKnown || bootID != c.bootID || isSteady != c.isSteady || !clock.IsAgreement(offset, c.offset) {
		*c = peerClock{bootID: bootID, isKnown: true, isSteady: isSteady, offset: offset}
	}
	c.offset = max(c.offset, offset)
	if isPrompt {
		c.lateWindowCount = 0
	}
	if (isPrompt || c.lateWindowCount >= maxLateWindowCount) && (!c.hasWindowSample || offset > c.windowOffset) {
		c.windowOffset, c.hasWindowSample, c.hasPromptSample = offset, true, true
	}
}

// rotateWindow lets the estimate follow a clock that moved back.
func (c *peerClock) rotateWindow() {
	if c.lateWindowCount++; c.hasWindowSample {
		c.offset, c.hasWindowSample = c.windowOffset, false
	}
}

// GetClusterClock returns the estimate of cluster time, relative to GetElapsedMilli.
func (t *Transport) GetClusterClock() *clock.Cluster { return t.clusterClock }

// GetWallOffset returns the local wall clock minus GetElapsedMilli.
func (t *Transport) GetWallOffset() int64 { return t.config.Clock.GetUnixMilli() - t.GetElapsedMilli() }

// readFrameTime returns the time for a frame's header, and the flag that describes it.
func (t *Transport) readFrameTime() (int64, Flags) {
	if offset, isStarted := t.clusterClock.GetSteadyOffset(); isStarted {
		return t.GetElapsedMilli() + offset, flagSteadyTime
	}
	return t.config.Clock.GetUnixMilli(), 0
}

func (t *Transport) updateClusterClock(tick int64) {
	samples := clock.Samples{Wall: t.GetWallOffset(), NodeCount: 1, IsComplete: t.HasAttemptedAll()}
	_, isStarted := t.clusterClock.GetSteadyOffset()
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		if tick%(2*responseTicks) == 0 {
			peer.clock.rotateWindow()
		}
		isConnected := peer.connection.Load() != nil
		if isStarted && !isConnected {
			// The peer may step its clock meanwhile. Before the start its last sample
			// counts, because clock.Cluster.AllowWallClocks relies on it.
			peer.clock = peerClock{}
		}
		estimate := peer.clock
		peer.mutex.Unlock()
		if isConnected || estimate.isKnown || peer.isRequired() {
			samples.NodeCount++
		}
		switch {
		case !estimate.isKnown, !estimate.hasPromptSample && isConnected:
			samples.IsComplete = samples.IsComplete && !isConnected
		case estimate.isSteady:
			samples.PeerSteady = append(samples.PeerSteady, estimate.offset)
		default:
			samples.PeerWall = append(samples.PeerWall, estimate.offset)
		}
	}
	t.clusterClock.UpdateOffsets(samples)
}
