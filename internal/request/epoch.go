package request

import (
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// GetCallEpoch returns the time epoch in a refusal if the whole call, which has lasted for callAge, lies within it, or else 0.
func GetCallEpoch(response *onelogv1.Response, callAge time.Duration) uint64 {
	// The margin covers the rounding of both ages, and the rates of the two machines' clocks.
	epoch, minAge := response.GetError().GetTimeEpoch(), callAge+callAge/1000+2*time.Millisecond
	if epoch.GetAgeMs() < uint64(minAge.Milliseconds()) {
		return 0
	}
	return epoch.GetEpoch()
}
