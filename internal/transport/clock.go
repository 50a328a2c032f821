package transport

import "slices"

// maxClockDeviationMs is more than network delay can take from a sample of a
// peer's clock. A larger difference means that a clock is or was wrong.
const maxClockDeviationMs = 10_000

// SelectMedian sorts the known offsets of clockCount clocks and returns their
// lower median. If they disagree, isDecided needs a majority of all the clocks
// to agree with the median: a wrong minority can be most of the known ones.
func SelectMedian(offsets []int64, clockCount int) (median int64, isDecided bool) {
	slices.Sort(offsets)
	median = offsets[(len(offsets)-1)/2]
	agreeingCount := 0
	for _, offset := range offsets {
		if max(offset-median, median-offset) <= maxClockDeviationMs {
			agreeingCount++
		}
	}
	return median, agreeingCount == len(offsets) || 2*agreeingCount > clockCount
}

// GetMedianClockOffset is SelectMedian of the local clock and of all peers'
// known clocks, relative to GetElapsedMilli.
func (t *Transport) GetMedianClockOffset() (median int64, isDecided bool) {
	offsets := []int64{t.config.Clock.GetUnixMilli() - t.GetElapsedMilli()}
	peers := t.ListPeers()
	for _, peer := range peers {
		if offset, known := peer.GetClockOffset(); known {
			offsets = append(offsets, offset)
		}
	}
	return SelectMedian(offsets, len(peers)+1)
}

// correctClocksOfDownPeers replaces the wrong last sample of a peer that is down
// with the median. Such a sample is never refreshed, so it would later form a
// majority with another node's wrong clock.
func (t *Transport) correctClocksOfDownPeers() {
	median, isDecided := t.GetMedianClockOffset()
	if !isDecided {
		return
	}
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		if offset, known := peer.GetClockOffset(); known && peer.connection.Load() == nil && max(offset-median, median-offset) > maxClockDeviationMs {
			peer.clockOffset.Store(median)
			peer.windowOffset = unknownOffset
		}
		peer.mutex.Unlock()
	}
}
