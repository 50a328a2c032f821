package health

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// The time constants of the two moving averages of the request rate.
	recentRateWindow, usualRateWindow = 250 * time.Millisecond, 2 * time.Second
	// congestionDelay is a delay of which a probe, with its handshakes, may have too many for its timeout.
	congestionDelay = transport.ResponseTimeout / 10
)

// trafficObserver tells reachability when to probe, and whether load can explain a probe's timeout.
type trafficObserver struct {
	// rateDrops is signaled when the request rate has halved, as it does when clients lose the node.
	rateDrops chan struct{}
	// isCongested is set until transport.ResponseTimeout after the node's CPU, link or client port has had a backlog.
	isCongested atomic.Bool
	// hasFullPort is set if a connection has waited for admission since the last sample.
	hasFullPort atomic.Bool

	// The remaining fields belong to the sampler's goroutine.
	recentRate, usualRate float64
	congestionTimeLeft    time.Duration
}

// addSample takes the utilization of the busiest resource, and the round trip time to the peers.
func (o *trafficObserver) addSample(sample *loadSample, utilization float64, roundTrip time.Duration) {
	o.congestionTimeLeft = max(o.congestionTimeLeft-sample.duration, 0)
	if o.hasFullPort.Swap(false) || utilization > backlogUtilization || sample.hasBacklog() || max(sample.schedulingDelay, roundTrip) > congestionDelay {
		o.congestionTimeLeft = transport.ResponseTimeout
	}
	o.isCongested.Store(o.congestionTimeLeft > 0)

	rate := float64(sample.requestCount) / sample.duration.Seconds()
	updateAverage := func(average float64, window time.Duration) float64 {
		return rate + (average-rate)*math.Exp(-float64(sample.duration)/float64(window))
	}
	o.recentRate, o.usualRate = updateAverage(o.recentRate, recentRateWindow), updateAverage(o.usualRate, usualRateWindow)
	if o.usualRate > minActiveRate && o.recentRate < o.usualRate/2 {
		o.usualRate = o.recentRate
		wakeup.Signal(o.rateDrops)
	}
}
