package backup

import (
	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// computeExpiryDelays returns one delay that covers those of source and the change to the new voters, or none.
func (i installation) computeExpiryDelays(source *nodev1.AppliedState) []*nodev1.ExpiryDelay {
	result := &nodev1.ExpiryDelay{}
	for _, delay := range source.Membership.GetExpiryDelays() {
		if delay.EndTimeMs > source.ShardTimeMs {
			result.DelayMs, result.EndTimeMs = max(result.DelayMs, delay.DelayMs), max(result.EndTimeMs, delay.EndTimeMs)
		}
	}
	if i.isRecovery {
		// No survivor may have measured the lost voters' clocks, so they count as late by the most that agreeing clocks can be.
		result.DelayMs = clock.MaxDeviationMs
		result.EndTimeMs = max(result.EndTimeMs, source.LastExpiryMs, source.LastInheritedExpiryMs)
	}
	if result.EndTimeMs <= source.ShardTimeMs {
		return nil
	}
	return []*nodev1.ExpiryDelay{result}
}
