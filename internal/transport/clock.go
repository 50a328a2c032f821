package transport

import (
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// decayTicks is the time in which an estimate falls by 1 ms. That is twice as fast as a steady clock of any release slews.
	decayTicks = 5
	// maxLateTicks is the time for which a connection may deliver only samples that disagree with its estimate.
	maxLateTicks = 2 * responseTicks
	// retainedTicks is the time for which the estimate of a disconnected peer is kept. It exceeds the age of a stale read.
	retainedTicks = int64(RequirementDuration / TickInterval)
	// A steady clock starts from an estimate that may be more than maxStartErrorMs low only after maxStartWaitTicks.
	maxStartErrorMs   = 2 * int64(TickInterval/time.Millisecond)
	maxStartWaitTicks = 8 * responseTicks
)

// peerClock estimates a peer's clock minus Transport.GetElapsedMilli, from the frames of one connection.
//
// Delay only lowers a sample, so the estimate is the highest one, and falls only as a slew requires. No delay can
// imitate a step back, because only a step lowers the time from one frame to the next. The sample that
// begins an estimate has a known maximum delay, because its frame was sent after the hello or the previous frame.
type peerClock struct {
	isKnown, isSteady bool
	// isCurrent is set if the samples are from the peer's latest connection.
	isCurrent bool
	// followsStepBack is set if the estimate began with an earlier time than its previous frame, as an overtaken frame has too.
	followsStepBack bool
	// offset is the estimate, and highestOffset plus maxDelay bounds the peer's clock from above.
	offset, highestOffset, maxDelay int64
	// firstOffset is the sample that maxDelay belongs to.
	firstOffset int64
	// frameTime and frameOffset are those of the latest sample.
	frameTime, frameOffset           int64
	ageTicks, lateTicks, unusedTicks int64
}

// addSample takes the time of a frame that is read at now, on a connection whose hello was sent at helloTime.
// After an error the peer's clock is unknown, and only a new connection can measure it.
func (c *peerClock) addSample(frameTime int64, isSteady bool, now, helloTime int64) error {
	offset := frameTime - now
	if !c.isCurrent || isSteady != c.isSteady || frameTime < c.frameTime-clock.MinStepBackMs/2 {
		maxDelay := now - helloTime
		if c.isCurrent {
			maxDelay = max(c.maxDelay, now-(c.frameTime-c.offset))
		}
		if maxDelay > clock.MaxSampleDelayMs {
			*c = peerClock{}
			return fmt.Errorf("the first sample of the peer's clock may be %d ms old, the limit is %d ms", maxDelay, clock.MaxSampleDelayMs)
		}
		followsStepBack := c.isCurrent && isSteady == c.isSteady
		*c = peerClock{isKnown: true, isCurrent: true, isSteady: isSteady, followsStepBack: followsStepBack, offset: offset, highestOffset: offset, firstOffset: offset, maxDelay: maxDelay}
	}
	c.offset, c.highestOffset = max(c.offset, offset), max(c.highestOffset, offset)
	c.frameTime, c.frameOffset = frameTime, offset
	return nil
}

// handleTick reports whether the samples contradict the estimate for longer than a backlog after a pause
// explains. Either the frames are that late, or the peer's machine was suspended while this one was paused.
func (c *peerClock) handleTick(tick int64, isConnected bool) (isContradicted bool) {
	if !isConnected || !c.isCurrent {
		if c.unusedTicks++; c.unusedTicks > retainedTicks {
			*c = peerClock{}
		}
		return false
	}
	if c.ageTicks++; tick%decayTicks == 0 {
		c.offset = max(c.offset-1, c.frameOffset)
	}
	if c.lateTicks++; clock.IsAgreement(c.frameOffset, c.offset) {
		c.lateTicks = 0
	}
	return c.lateTicks > maxLateTicks
}

// getStartOffset returns the peer's clock for the start of the steady clock, which keeps any error of it for long.
// The wall clock replaces a late sample if the peer's clock can be that late, and otherwise a better sample is awaited.
func (c *peerClock) getStartOffset(wall int64) (offset int64, isPrecise bool) {
	if wall <= c.firstOffset+c.maxDelay && clock.IsAgreement(wall, c.offset) {
		return max(wall, c.offset), true
	}
	return c.offset, c.isPrompt() || c.ageTicks >= maxStartWaitTicks
}

// isProvisional reports whether the estimate may be much too low, and a better sample is still awaited.
func (c *peerClock) isProvisional() bool {
	return (c.followsStepBack || !c.isPrompt()) && c.ageTicks < maxStartWaitTicks
}

func (c *peerClock) isPrompt() bool { return c.firstOffset+c.maxDelay-c.offset <= maxStartErrorMs }

// GetClusterClock returns the estimate of cluster time, relative to GetElapsedMilli.
func (t *Transport) GetClusterClock() *clock.Cluster { return t.clusterClock }

// GetStartTime returns the origin of GetElapsedMilli.
func (t *Transport) GetStartTime() time.Time { return t.startTime }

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
	steady, isStarted := t.clusterClock.GetSteadyOffset()
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		c := peer.connection.Load()
		isConnected := c != nil
		isContradicted := peer.clock.handleTick(tick, isConnected)
		estimate, storeID := peer.clock, peer.clockStoreID
		if isStarted && isConnected && estimate.isCurrent && estimate.isSteady {
			peer.clockLead.addSample(estimate.offset-steady, c.remote.position.BootID)
		}
		lead := peer.clockLead
		peer.mutex.Unlock()
		if isContradicted {
			t.config.Logger.Warn("the frames of a peer are late; reconnecting", "peer_node_id", peer.nodeID, "delay_ms", estimate.offset-estimate.frameOffset)
			peer.detachConnection(c)
		}
		// A starting peer sends its wall clock, which is not the clock that it will continue.
		if estimate.isKnown && estimate.isSteady {
			samples.Readings = append(samples.Readings, clock.Reading{
				NodeID: peer.nodeID, StoreID: storeID, MinOffset: estimate.offset, MaxOffset: estimate.highestOffset + estimate.maxDelay,
				IsProvisional: estimate.isProvisional(),
			})
		}
		// A disconnected peer may step its clock. Before the start its last sample
		// counts, because clock.Cluster.AllowWallClocks relies on it.
		hasSample := isConnected && estimate.isCurrent || !isConnected && !isStarted && estimate.isKnown
		if isConnected || hasSample || peer.isRequired() {
			samples.NodeCount++
		}
		if hasSample && !isStarted {
			estimate.offset, hasSample = estimate.getStartOffset(samples.Wall)
		}
		switch {
		case !hasSample:
			samples.IsComplete = samples.IsComplete && !isConnected
		case estimate.isSteady:
			samples.PeerSteady = append(samples.PeerSteady, estimate.offset)
			if !isStarted && !peer.isTimeSource.Load() {
				samples.FormerSteady = append(samples.FormerSteady, lead.getFormerOffset(estimate.offset, peer.registeredBootID.Load(), samples.Wall))
			}
		default:
			samples.PeerWall = append(samples.PeerWall, estimate.offset)
		}
	}
	t.clusterClock.UpdateOffsets(samples)
}
