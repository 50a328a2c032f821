package clock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func startAllNodes(c *Cluster, wall int64) {
	c.AllowWallClocks()
	c.UpdateOffsets(Samples{Wall: wall, PeerWall: []int64{wall, wall}, NodeCount: 3, IsComplete: true})
}

func TestStoredTime_BoundsAStartFromWallClocks(t *testing.T) {
	limit := MaxBelievedOutage.Milliseconds()
	for wall, expected := range map[int64]int64{-hourMs: 0, -1: 0, 1: 1, limit: limit, limit + 1: 0} {
		c := NewCluster()
		// Only the second is the latest.
		for nodeID, stored := range []StoredTime{{1, -hourMs}, {1, 0}, {0, hourMs}} {
			c.RecordReport(uint32(nodeID), Report{Wall: wall, Stored: &stored})
		}
		startAllNodes(c, wall)
		requireOffset(t, c, expected)
		require.Equal(t, !IsAgreement(wall, expected), c.GetReadings().AwaitsAcceptance)
	}
}

func TestStoredTime_IsSavedBeforeAStepTakesEffect(t *testing.T) {
	c := NewCluster()
	saveRequests := c.RequireSaves(&StoredTime{})
	c.RecordReport(2, Report{})
	startAllNodes(c, 0)
	requireOffset(t, c, 0)
	require.Empty(t, saveRequests)
	for _, expected := range []StoredTime{{0, hourMs}, {1, -hourMs}} {
		c.AcceptWallClock(expected.Offset)
		repeatUpdate(c, 2, expected.Offset)
		requireUnknown(t, c)
		require.Len(t, saveRequests, 1)
		<-saveRequests
		stored, _ := c.GetStoredTime()
		require.Equal(t, expected, stored)
		c.ConfirmSave(stored)
		repeatUpdate(c, 1, expected.Offset)
		requireOffset(t, c, expected.Offset)
	}
}

func TestStoredTime_TakesTheGenerationOnlyOfATimeThatAgrees(t *testing.T) {
	c := startCluster()
	c.RecordReport(2, Report{Stored: &StoredTime{Generation: 2, Offset: 5}})
	c.RecordReport(3, Report{Stored: &StoredTime{Generation: 3, Offset: -hourMs}})
	stored, _ := c.GetStoredTime()
	require.Equal(t, StoredTime{Generation: 2}, stored)
}

func TestAwaitsAcceptance_EndsOnceAnotherNodeConfirmsClusterTime(t *testing.T) {
	for name, test := range map[string]struct {
		report   Report
		expected bool
	}{
		"it has no confirmation":   {Report{Wall: hourMs, HasClusterTime: true}, true},
		"it confirms another time": {Report{Wall: hourMs, HasClusterTime: true, Offset: hourMs, IsConfirmed: true}, true},
		"it has no cluster time":   {Report{Wall: hourMs}, true},
		"only its clock agrees":    {Report{}, true},
		"it ignores a wall clock":  {Report{Wall: hourMs, HasClusterTime: true, IsConfirmed: true}, false},
	} {
		c := NewCluster()
		c.RecordReport(2, test.report)
		c.UpdateOffsets(Samples{Wall: hourMs, PeerSteady: []int64{0}, Readings: []Reading{{NodeID: 2}}, NodeCount: 2, IsComplete: true})
		require.Equal(t, test.expected, c.GetReadings().AwaitsAcceptance, name)
		require.Equal(t, test.expected, c.GetReadings().GetBounds(1, voters[:2]).TTLStart > hourMs, name)
	}
}

func TestAwaitsAcceptance_TakesAConfirmationOfThePreviousReleaseUnlessALongOutageMayPrecedeIt(t *testing.T) {
	const minuteMs = hourMs / 60
	for name, test := range map[string]struct {
		ownWall, otherWall int64
		nodeIDs            []uint32
		expected           bool
	}{
		"a short lead":                  {14 * minuteMs, 14 * minuteMs, []uint32{1, 2, 3}, false},
		"a long lead":                   {15 * minuteMs, 15 * minuteMs, []uint32{1, 2, 3}, true},
		"the sender's clock is stopped": {hourMs, 0, []uint32{1, 2, 3}, true},
		"most wall clocks are unknown":  {minuteMs, minuteMs, []uint32{1, 2, 3, 4}, true},
	} {
		c := NewCluster()
		c.SetNodeIDs(test.nodeIDs)
		c.RecordReport(2, Report{Wall: test.otherWall, HasClusterTime: true, IsConfirmedByPreviousRelease: true})
		c.UpdateOffsets(Samples{Wall: test.ownWall, PeerSteady: []int64{0}, Readings: []Reading{{NodeID: 2}}, NodeCount: 2, IsComplete: true})
		require.Equal(t, test.expected, c.GetReadings().AwaitsAcceptance, name)
	}
}

func TestHasEarlyTTLs_OutlastsThePreviousReleaseAndEndsWithAConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		report   Report
		expected bool
	}{
		"the previous release has a confirmation": {Report{Wall: hourMs, HasClusterTime: true, IsConfirmedByPreviousRelease: true}, true},
		"another node has seen that":              {Report{Wall: hourMs, HasEarlyTTLs: true}, true},
		"the previous release awaits the step":    {Report{Wall: hourMs, HasClusterTime: true}, false},
		"the previous release is starting":        {Report{Wall: hourMs, IsConfirmedByPreviousRelease: true}, false},
	} {
		c, samples := NewCluster(), Samples{Wall: hourMs, PeerSteady: []int64{0}, Readings: []Reading{{NodeID: 2}}, NodeCount: 2, IsComplete: true}
		c.RecordReport(2, test.report)
		c.RecordReport(2, Report{Wall: hourMs, HasClusterTime: true})
		c.UpdateOffsets(samples)
		require.Equal(t, test.expected, c.HasEarlyTTLs(), name)

		c.RecordReport(2, Report{Wall: hourMs, HasClusterTime: true, IsConfirmed: true})
		c.UpdateOffsets(samples)
		c.RecordReport(3, test.report)
		require.False(t, c.HasEarlyTTLs(), name)
	}
}

func TestAwaitsAcceptance_OutlastsAMinorityOfAgreeingWallClocks(t *testing.T) {
	c := NewCluster()
	samples := Samples{PeerSteady: []int64{0, 0}, Readings: []Reading{{NodeID: 2}, {NodeID: 3}}, NodeCount: 3, IsComplete: true}
	c.UpdateOffsets(samples)
	require.True(t, c.GetReadings().AwaitsAcceptance, "before the peers' reports")

	c.RecordReport(2, Report{Wall: hourMs})
	c.RecordReport(3, Report{Wall: hourMs})
	c.UpdateOffsets(samples)
	require.True(t, c.GetReadings().AwaitsAcceptance)
	require.Greater(t, c.GetReadings().GetBounds(1, voters[:3]).TTLStart, int64(hourMs))

	c.RecordReport(2, Report{})
	c.UpdateOffsets(samples)
	require.False(t, c.GetReadings().AwaitsAcceptance)
}

func TestAwaitsAcceptance_ReturnsAfterAStepUnlessThatIsAccepted(t *testing.T) {
	c := NewCluster()
	c.RecordReport(2, Report{})
	startAllNodes(c, 0)
	require.False(t, c.GetReadings().AwaitsAcceptance)

	c.RecordReport(3, Report{Wall: -hourMs, HasClusterTime: true, Offset: -hourMs, IsConfirmed: true})
	samples := Samples{PeerSteady: []int64{-hourMs, -hourMs}, NodeCount: 3, IsComplete: true}
	for range outvotedUpdateCount + 1 {
		c.UpdateOffsets(samples)
	}
	requireOffset(t, c, -hourMs)
	require.True(t, c.GetReadings().AwaitsAcceptance)

	// The reported wall clock is outdated.
	c.AcceptWallClock(hourMs)
	c.UpdateOffsets(Samples{Wall: hourMs, PeerSteady: []int64{hourMs, hourMs}, NodeCount: 3, IsComplete: true})
	require.False(t, c.GetReadings().AwaitsAcceptance)
}

func TestAwaitsAcceptance_CountsTheNodesThatHaveNotStarted(t *testing.T) {
	c := NewCluster()
	c.SetNodeIDs([]uint32{1, 2, 3, 4, 5})
	c.RecordReport(2, Report{})
	c.RecordReport(3, Report{Wall: hourMs})
	samples := Samples{PeerSteady: []int64{0, 0}, Readings: []Reading{{NodeID: 2}, {NodeID: 3}}, NodeCount: 3, IsComplete: true}
	c.UpdateOffsets(samples)
	require.True(t, c.GetReadings().AwaitsAcceptance)
	require.Greater(t, c.GetReadings().GetBounds(1, voters[:3]).TTLStart, int64(hourMs))

	c.SetNodeIDs([]uint32{1, 2, 3})
	c.UpdateOffsets(samples)
	require.False(t, c.GetReadings().AwaitsAcceptance)
}

func TestHasEarlyTTLs_IsSetByAMinorityThatServesWithLateWallClocks(t *testing.T) {
	for name, test := range map[string]struct {
		firstWall, laterOwnWall, laterOtherWall int64
		expectedFirst, expectedLater            bool
	}{
		"right clocks":                    {hourMs, hourMs, hourMs, false, false},
		"stopped clocks":                  {0, 0, hourMs, true, true},
		"reset clocks":                    {-hourMs, -hourMs, hourMs, true, true},
		"late clocks, then the others":    {hourMs / 2, hourMs / 2, hourMs, false, true},
		"late clocks, then a correction":  {hourMs / 2, hourMs, hourMs / 2, false, true},
		"early clocks, then a correction": {2 * hourMs, hourMs, hourMs, false, false},
	} {
		c := NewCluster()
		saveRequests := c.RequireSaves(&StoredTime{})
		c.SetNodeIDs([]uint32{1, 2, 3, 4, 5, 6, 7})
		startAllNodes(c, test.firstWall)
		require.Equal(t, test.expectedFirst, c.HasEarlyTTLs(), name)
		require.True(t, c.MayHaveEarlyTTLs(), name)
		require.True(t, c.GetReadings() == nil && len(saveRequests) == 1, "%s: the save precedes the first TTL", name)
		c.ConfirmSave(StoredTime{})

		for nodeID := range uint32(4) {
			c.RecordReport(4+nodeID, Report{Wall: test.laterOtherWall})
		}
		c.UpdateOffsets(Samples{Wall: test.laterOwnWall, PeerSteady: []int64{0, 0}, NodeCount: 3, IsComplete: true})
		require.Equal(t, test.expectedLater, c.HasEarlyTTLs(), name)
		require.Equal(t, test.expectedLater, c.MayHaveEarlyTTLs(), name)
	}
}
