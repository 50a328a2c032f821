package transport

import "slices"

// maxClockDeviationMs is more than network delay can take from a sample of a
// peer's clock. A larger difference means that a clock is or was wrong.
const maxClockDeviationMs = 10_000

// SelectMedian sorts clock offsets and returns their lower median.
func SelectMedian(offsets []int64) int64 {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}

// listClockOffsets returns the local clock offset and the known ones of the peers.
func (t *Transport) listClockOffsets() []int64 {
	offsets := []int64{t.config.Clock.GetUnixMilli() - t.GetElapsedMilli()}
	for _, peer := range t.ListPeers() {
		if offset, known := peer.GetClockOffset(); known {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// GetClusterTime returns the median of the known clocks, in Unix milliseconds.
func (t *Transport) GetClusterTime() uint64 {
	return uint64(t.GetElapsedMilli() + SelectMedian(t.listClockOffsets()))
}

// correctClocksOfDownPeers replaces the wrong last sample of a peer that is down
// with the median. Such a sample is never refreshed, so it would later form a
// majority with another node's wrong clock.
func (t *Transport) correctClocksOfDownPeers() {
	offsets := t.listClockOffsets()
	if len(offsets) < 3 {
		return // No clock outvotes the other.
	}
	median := SelectMedian(offsets)
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		if offset, known := peer.GetClockOffset(); known && peer.connection.Load() == nil && max(offset-median, median-offset) > maxClockDeviationMs {
			peer.clockOffset.Store(median)
			peer.windowOffset = unknownOffset
		}
		peer.mutex.Unlock()
	}
}
