package clock

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var voters = []Voter{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4}, {NodeID: 5}}

// readClocks returns the readings of node ownID, which reaches the nodes whose bits are set in mask.
func readClocks(offsets []int64, ownID uint32, mask uint) *Readings {
	samples := Samples{Wall: offsets[ownID-1], NodeCount: len(offsets), IsComplete: true}
	for index, offset := range offsets {
		if nodeID := uint32(index + 1); nodeID != ownID && mask&(1<<index) != 0 {
			samples.PeerSteady = append(samples.PeerSteady, offset)
			samples.Readings = append(samples.Readings, Reading{NodeID: nodeID, MinOffset: offset, MaxOffset: offset})
		}
	}
	c := NewCluster()
	c.AcceptWallClock(samples.Wall)
	c.UpdateOffsets(samples)
	return c.GetReadings()
}

func TestBounds_StartNoTTLBeforeTheExpiryTimeOfAnyOtherMajority(t *testing.T) {
	// The last two nodes are peers that are no voters of the shard.
	offsets := []int64{8000, 7000, 0, -1500, 300, 8000, 8000}
	var starts, expiries []int64
	for mask := range uint(1 << len(offsets)) {
		for _, voter := range voters {
			ownID := voter.NodeID
			if mask&(1<<(ownID-1)) == 0 {
				continue
			}
			readings := readClocks(offsets, ownID, mask)
			bounds := readings.GetBounds(ownID, voters)
			require.Equal(t, bits.OnesCount(mask&0b11111) < 3, bounds.LacksMajority)
			if !bounds.LacksMajority {
				starts, expiries = append(starts, readings.Offset+bounds.TTLStart), append(expiries, readings.Offset+bounds.Expiry)
			}
		}
	}
	require.Greater(t, slices.Min(starts), slices.Max(expiries))
}

func TestBounds_ExpireByTheMajorityAndStartATTLAtTheLatestClock(t *testing.T) {
	for _, voter := range voters {
		ownID := voter.NodeID
		bounds := readClocks([]int64{8000, -1000, 0, 0, 0}, ownID, 0b11111).GetBounds(ownID, voters)
		require.Equal(t, Bounds{TTLStart: 8001}, bounds)
		require.EqualValues(t, 8001+6, bounds.GetTTLMargin(60_000))
	}
}

func TestTTLMargin_CoversTheStepOfALateVoter(t *testing.T) {
	// The first three nodes are the voters.
	offsets := []int64{-5000, -5000, 0, 0, 3000}
	bounds := readClocks(offsets, 1, 0b11111).GetBounds(1, voters[:3])
	require.EqualValues(t, 8001+1, bounds.GetTTLMargin(1000))
	require.EqualValues(t, 8001+100, bounds.GetTTLMargin(1_000_000))
}

func TestTTLStart_IsLaterWithoutReadingsFromAMajority(t *testing.T) {
	offsets := make([]int64, 5)
	require.EqualValues(t, 1, readClocks(offsets, 1, 0b00111).GetBounds(1, voters[:3]).TTLStart)
	require.EqualValues(t, 1+MaxDeviationMs, readClocks(offsets, 1, 0b00011).GetBounds(1, voters[:3]).TTLStart)
}

func TestTTLStart_CoversTheClocksThatOnlyAnotherVoterMeasures(t *testing.T) {
	c := startCluster()
	// Node 3 has reported before a step back, and node 4 is no voter.
	for nodeID, latest := range map[uint32]int64{2: 7000, 3: hourMs, 4: 9000} {
		c.RecordReport(nodeID, Report{HasClusterTime: true, Latest: latest})
	}
	c.UpdateOffsets(Samples{PeerSteady: []int64{0, 0, 0}, NodeCount: 4, Readings: []Reading{{NodeID: 2}, {NodeID: 3}, {NodeID: 4}}})
	require.EqualValues(t, 7001, c.GetReadings().GetBounds(1, voters[:3]).TTLStart)
	require.Zero(t, c.GetReadings().Latest, "a report must not pass on another report")
}

func TestBounds_StartATTLByTheOwnClockIfThePeersSamplesMayBeLate(t *testing.T) {
	c := startCluster()
	c.UpdateOffsets(Samples{PeerSteady: []int64{-400, -400}, NodeCount: 3, Readings: []Reading{{NodeID: 2, MinOffset: -400, MaxOffset: 400}, {NodeID: 3, MinOffset: -400, MaxOffset: 400}}})
	require.EqualValues(t, 1, c.GetReadings().Offset+c.GetReadings().GetBounds(1, voters[:3]).TTLStart)
}

func TestTTLMargin_CoversThePendingSlew(t *testing.T) {
	c := startCluster()
	c.UpdateOffsets(Samples{Wall: 8000, NodeCount: 1})
	bounds := c.GetReadings().GetBounds(1, voters[:1])
	require.EqualValues(t, 1+60, bounds.GetTTLMargin(60_000))
	require.EqualValues(t, 1+8000, bounds.GetTTLMargin(12*hourMs))
}

func TestCluster_StartsFromTheEarliestPeerThatAgreesAndNotFromItsWallClock(t *testing.T) {
	c := NewCluster()
	peers := []int64{-hourMs, 0, 8000, 8000, 8000}
	c.UpdateOffsets(Samples{Wall: -8000, PeerSteady: peers, FormerSteady: peers, NodeCount: 6, IsComplete: true})
	steady, _ := c.GetSteadyOffset()
	require.Zero(t, steady)
}

func TestTTLMargin_CoversASlewThatBeginsLater(t *testing.T) {
	for _, ttlMs := range []int64{2 * updateIntervalMs, slewDivisor, slewDivisor + updateIntervalMs, hourMs} {
		c := startCluster()
		// The next update is one that slews.
		repeatUpdate(c, slewUpdateCount-2, 0)
		bounds := c.GetReadings().GetBounds(1, voters[:1])
		repeatUpdate(c, int(ttlMs/updateIntervalMs), 8000)
		slew, _ := c.GetOffset()
		require.Positive(t, slew)
		require.GreaterOrEqual(t, int64(bounds.GetTTLMargin(uint64(ttlMs))), bounds.TTLStart+slew)
	}
}

func TestBounds_IgnoreTheClockOfAnotherStore(t *testing.T) {
	readings := readClocks([]int64{0, 0, 8000, 8000, 8000}, 1, 0b11111)
	readings.peers[3].StoreID++
	require.Zero(t, readings.Offset+readings.GetBounds(1, voters).Expiry)
}

func TestMaxExpiry_CountsAVoterWithoutAReadingButNoPlaceholder(t *testing.T) {
	readings := readClocks([]int64{0, 0, 8000, 8000, 0}, 1, 0b01111)
	require.EqualValues(t, 8000, readings.Offset+readings.GetMaxExpiry(1, voters))
	require.Zero(t, readings.Offset+readings.GetMaxExpiry(1, append(voters[:4:4], Voter{})))
}
