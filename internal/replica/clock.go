package replica

import "github.com/dorellpay/onelog/internal/transport"

// clockRefreshMs is how long an estimate of the voters' clocks is reused.
const clockRefreshMs = 200

// shardClock caches the median of the voters' clocks, relative to monotonic time.
type shardClock struct {
	offset, validUntil int64
}

// getTime returns the lower median of the voters' wall clocks, in Unix
// milliseconds, so that a wrong minority moves it in neither direction. It
// returns 0 until the clocks of a majority are known and agree.
func (r *Replica) getTime() uint64 {
	elapsed := r.host.GetElapsedMilli()
	if elapsed >= r.clock.validUntil {
		offsets, voterCount := make([]int64, 0, 8), 0
		for index := range r.members {
			voter := &r.members[index]
			if voter.isLearner {
				continue
			}
			voterCount++
			if voter.link == nil {
				offsets = append(offsets, r.host.GetClockOffset())
			} else if offset, known := voter.link.GetClockOffset(); known {
				offsets = append(offsets, offset)
			}
		}
		if 2*len(offsets) <= voterCount {
			return 0
		}
		median, isDecided := transport.SelectMedian(offsets, voterCount)
		if !isDecided {
			// Nodes outside the shard break the tie.
			if median, isDecided = r.host.GetMedianClockOffset(); !isDecided {
				return 0
			}
		}
		r.clock = shardClock{offset: median, validUntil: elapsed + clockRefreshMs}
	}
	return uint64(max(elapsed+r.clock.offset, 0))
}
