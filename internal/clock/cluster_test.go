package clock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const hourMs = 3_600_000

// startCluster returns a clock of one of five nodes, which has started at offset 0.
func startCluster() *Cluster {
	c := NewCluster()
	c.UpdateOffsets(Samples{PeerSteady: []int64{0}, NodeCount: 5, IsComplete: true})
	return c
}

func repeatUpdate(c *Cluster, count int, wall int64, peerSteady ...int64) {
	for range count {
		c.UpdateOffsets(Samples{Wall: wall, PeerSteady: peerSteady, NodeCount: 5, IsComplete: true})
	}
}

func requireOffset(t *testing.T, c *Cluster, expected int64) {
	t.Helper()
	offset, isKnown := c.GetOffset()
	require.True(t, isKnown)
	require.Equal(t, expected, offset)
}

func requireUnknown(t *testing.T, c *Cluster) {
	t.Helper()
	_, isKnown := c.GetOffset()
	require.False(t, isKnown)
}

func TestCluster_StartsFromWallClocksOnlyIfNoReachablePeerHasASteadyClock(t *testing.T) {
	wrong := Samples{Wall: hourMs, PeerWall: []int64{hourMs, hourMs, hourMs}, NodeCount: 5, IsComplete: true}
	c := NewCluster()
	c.UpdateOffsets(wrong)
	requireUnknown(t, c)
	c.AllowWallClocks()
	wrong.IsComplete = false
	c.UpdateOffsets(wrong)
	requireUnknown(t, c)
	wrong.IsComplete, wrong.PeerSteady = true, []int64{7}
	c.UpdateOffsets(wrong)
	requireOffset(t, c, 7)
}

func TestCluster_SlewsOnlyTowardAWallClockThatAgrees(t *testing.T) {
	for wall, expected := range map[int64]int64{3: 3, MaxDeviationMs: 10, -MaxDeviationMs: -10, MaxDeviationMs + 1: 0, -hourMs: 0} {
		c := startCluster()
		repeatUpdate(c, 10*slewUpdateCount, wall)
		requireOffset(t, c, expected)
	}
}

// Monotonic time stands still on a suspended machine.
func TestCluster_FollowsAMajorityOfSteadyClocksThatKeepsDisagreeing(t *testing.T) {
	c := startCluster()
	repeatUpdate(c, outvotedUpdateCount-1, 0, hourMs, hourMs, hourMs)
	requireUnknown(t, c)
	repeatUpdate(c, 1, 0, hourMs, hourMs, hourMs)
	repeatUpdate(c, 1, 0)
	requireOffset(t, c, hourMs)
}

// A process that resumes first reads the frames that arrived before its pause.
func TestCluster_KeepsItsSteadyClockDuringABriefDisagreement(t *testing.T) {
	c := startCluster()
	for range 2 {
		repeatUpdate(c, outvotedUpdateCount-1, 0, -hourMs, -hourMs, -hourMs)
		requireUnknown(t, c)
		repeatUpdate(c, 1, 0)
		requireOffset(t, c, 0)
	}
}

func TestCluster_BreaksATieWithTheWallClock(t *testing.T) {
	c := startCluster()
	repeatUpdate(c, 1, 2*hourMs, 0, hourMs, hourMs)
	requireUnknown(t, c)
	repeatUpdate(c, 1, 0, 0, hourMs, hourMs)
	requireOffset(t, c, 0)
}

func TestAcceptWallClock_IsUndoneUnlessAMajorityAccepts(t *testing.T) {
	c := startCluster()
	c.AcceptWallClock(hourMs)
	repeatUpdate(c, outvotedUpdateCount, hourMs, 0, 0, 0, hourMs)
	requireOffset(t, c, 0)
	c.AcceptWallClock(hourMs)
	repeatUpdate(c, outvotedUpdateCount, hourMs, 0, 0, hourMs, hourMs)
	requireOffset(t, c, hourMs)
}

type memoryStore struct{ offset int64 }

func (m *memoryStore) LoadSteadyOffset() (int64, bool) { return m.offset, true }
func (m *memoryStore) SaveSteadyOffset(offset int64)   { m.offset = offset }

func TestCluster_ContinuesItsPreviousClockButLeadsNoStartOfAllNodesAhead(t *testing.T) {
	for _, test := range []struct {
		previous, expected int64
		peerSteady         []int64
	}{{8000, 8000, []int64{0}}, {-8000, -8000, []int64{0}}, {-hourMs, 0, []int64{0}}, {8000, 0, nil}, {-8000, -8000, nil}} {
		c := NewCluster()
		c.SetStore(&memoryStore{test.previous})
		c.AllowWallClocks()
		c.UpdateOffsets(Samples{PeerSteady: test.peerSteady, PeerWall: []int64{0, 0}, NodeCount: 5, IsComplete: true})
		steady, _ := c.GetSteadyOffset()
		require.Equal(t, test.expected, steady, "%+v", test)
	}
}

func TestCluster_StartsFromItsFormerClockUpToTheMedian(t *testing.T) {
	for expected, samples := range map[int64]Samples{
		8000: {PeerSteady: []int64{0, 0, 8000, 8000}, FormerSteady: []int64{8000, 8000, 8000, 8000}},
		1:    {PeerSteady: []int64{1, 1, 1, 1}, FormerSteady: []int64{700, 700, 700, 700}},
		0:    {PeerSteady: []int64{8000, 8000}, FormerSteady: []int64{0, 8000}},
	} {
		c := NewCluster()
		samples.NodeCount, samples.IsComplete = 5, true
		c.UpdateOffsets(samples)
		steady, _ := c.GetSteadyOffset()
		require.Equal(t, expected, steady)
	}
}

func TestCluster_StepsBackBeforeItDisagreesWithAPeerThatAgreesWithTheMedian(t *testing.T) {
	for name, test := range map[string]struct {
		peerSteady []int64
		expected   int64
	}{
		"the peer disagrees":               {[]int64{-12_000, -12_000, -6000, 0}, -4000},
		"the peer is about to disagree":    {[]int64{-9000, -5000, -5000, 0}, -1000},
		"the step would be too small":      {[]int64{-8999, -5000, -5000, 0}, 0},
		"the median limits the step":       {[]int64{-12_000, -3000, -3000, 0}, -3000},
		"the peer has missed a step":       {[]int64{-9900, -9900, 0, 0}, 0},
		"the peer is about to be outvoted": {[]int64{-17_000, -6000, -6000, 0}, 0},
	} {
		c := startCluster()
		repeatUpdate(c, outvotedUpdateCount-1, 0, test.peerSteady...)
		steady, _ := c.GetSteadyOffset()
		require.Zero(t, steady, name)
		repeatUpdate(c, 1, 0, test.peerSteady...)
		steady, _ = c.GetSteadyOffset()
		require.Equal(t, test.expected, steady, name)
	}
}
