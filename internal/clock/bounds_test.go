package clock

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var voterIDs = []uint32{1, 2, 3, 4, 5}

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
		for _, ownID := range voterIDs {
			if mask&(1<<(ownID-1)) == 0 {
				continue
			}
			readings := readClocks(offsets, ownID, mask)
			bounds := readings.GetBounds(ownID, voterIDs)
			require.Equal(t, bits.OnesCount(mask&0b11111) < 3, bounds.LacksMajority)
			if !bounds.LacksMajority {
				starts, expiries = append(starts, readings.Offset+bounds.TTLStart), append(expiries, readings.Offset+bounds.Expiry)
			}
		}
	}
	require.Greater(t, slices.Min(starts), slices.Max(expiries))
}

func TestBounds_IgnoreAWrongMinorityWhileAllVotersAreConnected(t *testing.T) {
	for _, ownID := range voterIDs {
		require.Equal(t, Bounds{TTLStart: 1}, readClocks([]int64{8000, -1000, 0, 0, 0}, ownID, 0b11111).GetBounds(ownID, voterIDs))
	}
}

func TestBounds_StartATTLByTheOwnClockIfThePeersSamplesMayBeLate(t *testing.T) {
	c := startCluster()
	c.UpdateOffsets(Samples{PeerSteady: []int64{-400, -400}, NodeCount: 3, Readings: []Reading{{2, -400, 400}, {3, -400, 400}}})
	require.EqualValues(t, 1, c.GetReadings().Offset+c.GetReadings().GetBounds(1, voterIDs[:3]).TTLStart)
}

func TestTTLMargin_CoversThePendingSlew(t *testing.T) {
	c := startCluster()
	repeatUpdate(c, 1, 8000)
	bounds := c.GetReadings().GetBounds(1, voterIDs[:1])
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
		bounds := c.GetReadings().GetBounds(1, voterIDs[:1])
		repeatUpdate(c, int(ttlMs/updateIntervalMs), 8000)
		slew, _ := c.GetOffset()
		require.Positive(t, slew)
		require.GreaterOrEqual(t, int64(bounds.GetTTLMargin(uint64(ttlMs))), bounds.TTLStart+slew)
	}
}
