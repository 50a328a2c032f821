package clock

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// MaxDeviationMs is the difference up to which two clocks agree. It exceeds
	// what network delay takes from a sample of a peer's clock.
	MaxDeviationMs = 10_000

	// MaxSampleDelayMs bounds the age of a reading of another node's clock when it is first used.
	MaxSampleDelayMs = 2_000
	// MinStepBackMs is the smallest step back of a steady clock. Peers could not tell a smaller one from delay.
	MinStepBackMs = 1_000

	// maxLeadMs is the lead over a peer to which a steady clock steps back. It does so MinStepBackMs before the two disagree.
	maxLeadMs = MaxDeviationMs - 2*MinStepBackMs

	// updateIntervalMs separates two calls of UpdateOffsets.
	updateIntervalMs = 100
	// slewUpdateCount is the number of updates per millisecond of slew.
	slewUpdateCount = slewDivisor / updateIntervalMs
	// outvotedUpdateCount is the number of updates for which a majority must
	// disagree before a steady clock follows it. The nodes disagree for less during AcceptWallClock.
	outvotedUpdateCount = 20

	unknownOffset = math.MinInt64
)

// Samples are a node's current readings of clocks, as offsets from its monotonic time.
type Samples struct {
	Wall int64
	// PeerSteady are steady clocks, and PeerWall the wall clocks of peers that have none.
	PeerSteady, PeerWall []int64
	// FormerSteady has this node's steady clock before its start, by each peer in PeerSteady that it has kept measuring.
	FormerSteady []int64
	// NodeCount includes this node, and the peers without a sample.
	NodeCount int
	// IsComplete is set if every reachable peer has a sample.
	IsComplete bool
	// Readings also has the peers that were connected until recently.
	Readings []Reading
}

// SteadyStore keeps a steady clock across a restart of the process. Its methods must not block.
type SteadyStore interface {
	LoadSteadyOffset() (offset int64, isKnown bool)
	SaveSteadyOffset(offset int64)
}

// Cluster estimates cluster time, the median of the nodes' steady clocks.
//
// A steady clock advances with monotonic time. It slews toward its node's wall
// clock while the two agree, and ignores it otherwise. It starts from the peers'
// steady clocks, else from the times that other nodes have reported, and only then from the wall clocks,
// which the StoredTime limits.
// If the node's previous steady clock agrees with that time, it continues instead.
// All values are offsets from the node's monotonic time, in milliseconds.
type Cluster struct {
	steadyOffset           atomic.Int64
	readings               atomic.Pointer[Readings]
	mayStartFromWallClocks atomic.Bool

	// mutex guards the fields below, and the stores to the offsets.
	mutex                      sync.Mutex
	updateCount, outvotedCount int
	// excessLeadCount counts the consecutive updates in which limitLead has found a step due.
	excessLeadCount int
	// The maps have fields of each node's last Report.
	reportedOffsets, reportedLatest, reportedWalls map[uint32]int64
	confirmation                                   confirmation
	stored                                         storedTimeState
	store                                          SteadyStore
}

// NewCluster returns a Cluster that has no time yet.
func NewCluster() *Cluster {
	c := &Cluster{reportedOffsets: map[uint32]int64{}, reportedLatest: map[uint32]int64{}, reportedWalls: map[uint32]int64{}}
	c.confirmation.reports = map[uint32]Report{}
	c.steadyOffset.Store(unknownOffset)
	return c
}

// SetStore must precede the first update.
func (c *Cluster) SetStore(store SteadyStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.store = store
}

func (c *Cluster) setSteadyOffset(offset int64) {
	if c.store != nil {
		c.store.SaveSteadyOffset(offset)
	}
	c.steadyOffset.Store(offset)
}

// GetOffset returns cluster time. It is unknown until the steady clock has
// started, and while no majority agrees with it.
func (c *Cluster) GetOffset() (offset int64, isKnown bool) {
	if readings := c.GetReadings(); readings != nil {
		return readings.Offset, true
	}
	return 0, false
}

// GetReadings returns nil while cluster time is unknown.
func (c *Cluster) GetReadings() *Readings { return c.readings.Load() }

// GetSteadyOffset returns this node's steady clock.
func (c *Cluster) GetSteadyOffset() (offset int64, isStarted bool) {
	offset = c.steadyOffset.Load()
	return offset, offset != unknownOffset
}

// AllowWallClocks lets the steady clock start from the wall clocks. The caller
// has asked every node for its time, and has heard from a majority of a shard, so a
// wrong minority cannot decide alone.
func (c *Cluster) AllowWallClocks() { c.mayStartFromWallClocks.Store(true) }

// AreWallClocksAllowed reports whether AllowWallClocks was called, and so whether the node may have served.
func (c *Cluster) AreWallClocksAllowed() bool { return c.mayStartFromWallClocks.Load() }

// AcceptWallClock steps the steady clock to wallOffset. The step lasts only if a
// majority of the peers makes it too.
func (c *Cluster) AcceptWallClock(wallOffset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if steady, isStarted := c.GetSteadyOffset(); !isStarted || wallOffset > steady || wallOffset <= steady-MinStepBackMs {
		c.setSteadyOffset(wallOffset)
	}
	c.outvotedCount, c.excessLeadCount = 0, 0
	c.confirmation.offset, c.confirmation.isConfirmed = &wallOffset, true
}

// UpdateOffsets runs every updateIntervalMs.
func (c *Cluster) UpdateOffsets(samples Samples) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	steady, isStarted := c.GetSteadyOffset()
	if !isStarted {
		if steady, isStarted = c.selectStart(samples); !isStarted {
			return
		}
		steady = c.continueSteadyClock(steady, samples)
	}
	if state := &c.confirmation; state.assumesEarlyTTLs {
		state.hasEarlyTTLs, state.assumesEarlyTTLs = true, false
	}
	if c.updateCount++; c.updateCount%slewUpdateCount == 0 && IsAgreement(steady, samples.Wall) {
		steady += max(-1, min(samples.Wall-steady, 1))
	}
	median, isDecided := samples.selectSteadyMedian(append(slices.Clip(samples.PeerSteady), steady))
	if !isDecided || IsAgreement(steady, median) {
		c.outvotedCount = 0
	} else if c.outvotedCount++; c.outvotedCount >= outvotedUpdateCount {
		steady, c.outvotedCount = median, 0
	}
	steady = c.limitLead(steady, median, isDecided, samples.PeerSteady)
	c.setSteadyOffset(steady)
	if !isDecided || c.outvotedCount > 0 {
		c.readings.Store(nil)
		return
	}
	if isUsable := c.stored.followClusterTime(median); !isUsable {
		c.readings.Store(nil)
		return
	}
	hadEarlyTTLs := c.confirmation.mayHaveEarlyTTLs()
	readings := c.buildReadings(median, steady, samples)
	if c.confirmation.mayHaveEarlyTTLs() != hadEarlyTTLs && c.stored.saveRequests != nil {
		wakeup.Signal(c.stored.saveRequests)
		if !hadEarlyTTLs && c.GetReadings() == nil {
			// The first node to have this time starts no TTL before it has stored the flag.
			c.stored.saved = nil
			return
		}
	}
	c.readings.Store(readings)
}

func (c *Cluster) buildReadings(median, steady int64, samples Samples) *Readings {
	awaitedWall, isConfirmed := c.confirmClusterTime(median, samples)
	readings := &Readings{
		Offset: median, Latest: samples.findLatestClock(median, steady), AwaitsAcceptance: !isConfirmed,
		steady: steady, reference: steady, awaitedWall: awaitedWall, peers: samples.Readings,
	}
	if IsAgreement(steady, samples.Wall) {
		readings.reference = max(steady, samples.Wall)
	}
	for index, peer := range readings.peers {
		readings.peers[index].latest = peer.MinOffset
		// A later report precedes a step back of cluster time.
		if latest, isReported := c.reportedLatest[peer.NodeID]; isReported && latest <= peer.MinOffset+2*MaxDeviationMs {
			readings.peers[index].latest = max(latest, peer.MinOffset)
		}
	}
	return readings
}

// findLatestClock returns Readings.Latest.
func (s Samples) findLatestClock(median, steady int64) int64 {
	// A starting peer has only its wall clock.
	offsets := slices.Clone(s.PeerWall)
	for _, peer := range s.Readings {
		offsets = append(offsets, peer.MinOffset)
	}
	latest := max(median, steady)
	if 2*(len(offsets)+1) <= s.NodeCount {
		// The missing clocks can outvote this one when they return.
		latest += MaxDeviationMs
	}
	for _, offset := range offsets {
		if IsAgreement(offset, median) {
			latest = max(latest, offset)
		}
	}
	return latest
}

// limitLead returns the steady clock, set back if it is about to disagree with a peer although both agree with the median.
// If the nodes between them failed, that peer would step forward and shorten TTLs. The result is never before the median.
func (c *Cluster) limitLead(steady, median int64, isDecided bool, peerSteady []int64) int64 {
	limit := steady
	for _, peer := range peerSteady {
		if IsAgreement(peer, median) {
			limit = min(limit, max(peer+maxLeadMs, median))
		}
	}
	if !isDecided || !IsAgreement(steady, median) || limit > steady-MinStepBackMs {
		c.excessLeadCount = 0
	} else if c.excessLeadCount++; c.excessLeadCount >= outvotedUpdateCount {
		steady, c.excessLeadCount = limit, 0
	}
	return steady
}

func (c *Cluster) selectStart(samples Samples) (offset int64, isDecided bool) {
	switch {
	case !samples.IsComplete:
		return 0, false
	case len(samples.PeerSteady) > 0:
		return samples.selectSteadyMedian(samples.PeerSteady)
	case !c.mayStartFromWallClocks.Load():
		return 0, false
	case len(c.reportedOffsets) > 0:
		// No later report would decide a disagreement, so the median needs no majority.
		offset, _ = selectMedian(slices.Collect(maps.Values(c.reportedOffsets)), 0)
		return offset, true
	default:
		offset, isDecided = selectMedian(append(samples.PeerWall, samples.Wall), samples.NodeCount)
		if c.stored.latest != nil {
			offset = c.stored.latest.limitWallClock(offset, c.confirmation.hasEarlyTTLs)
		}
		return offset, isDecided
	}
}

// continueSteadyClock returns the first value of the steady clock, given the time that the other clocks have decided.
// A restart must not advance the clock, because running TTLs count on it: see Bounds.
func (c *Cluster) continueSteadyClock(decided int64, samples Samples) int64 {
	if c.store != nil {
		if previous, isKnown := c.store.LoadSteadyOffset(); isKnown && IsAgreement(previous, decided) {
			if len(samples.PeerSteady) == 0 {
				// Peers that have rebooted will start from this clock, which may have been ahead of theirs.
				return min(previous, decided)
			}
			return previous
		}
	}
	candidates := samples.FormerSteady
	if len(candidates) == 0 && len(samples.PeerSteady)+len(c.reportedOffsets) > 0 {
		// The running nodes may all be ahead of this one, and only the wall clocks of the starting ones can show that.
		wall, _ := selectMedian(append(samples.PeerWall, samples.Wall), 0)
		candidates = append([]int64{wall}, samples.PeerSteady...)
	}
	disagrees := func(offset int64) bool { return !IsAgreement(offset, decided) }
	if candidates = slices.DeleteFunc(slices.Clone(candidates), disagrees); len(candidates) == 0 {
		return decided
	}
	// The previous process may have been in a slower majority.
	steady := slices.Min(candidates)
	if len(samples.FormerSteady) == 0 {
		return min(steady, decided)
	}
	// Delay can raise every candidate, so the median bounds them. Without this node's vote, a late minority would be half of its peers.
	median, _ := selectMedian(append(slices.DeleteFunc(slices.Clone(samples.PeerSteady), disagrees), steady), 0)
	return min(steady, median)
}

// selectSteadyMedian lets the wall clock break a tie.
func (s Samples) selectSteadyMedian(offsets []int64) (median int64, isDecided bool) {
	if median, isDecided = selectMedian(offsets, s.NodeCount); isDecided {
		return median, true
	}
	return selectMedian(append(offsets, s.Wall), s.NodeCount)
}

// selectMedian sorts the known offsets of clockCount clocks and returns their
// lower median. If they disagree, isDecided needs a majority of all the clocks
// to agree with the median: a wrong minority can be most of the known ones.
func selectMedian(offsets []int64, clockCount int) (median int64, isDecided bool) {
	slices.Sort(offsets)
	median = offsets[(len(offsets)-1)/2]
	agreeingCount := 0
	for _, offset := range offsets {
		if IsAgreement(offset, median) {
			agreeingCount++
		}
	}
	return median, agreeingCount == len(offsets) || 2*agreeingCount > clockCount
}

// IsAgreement reports whether two clock readings differ by at most MaxDeviationMs.
func IsAgreement(a, b int64) bool { return max(a-b, b-a) <= MaxDeviationMs }
