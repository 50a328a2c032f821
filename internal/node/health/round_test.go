package health

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComputeRoundInterval_NeedsABusyNodeAndASlowNetwork(t *testing.T) {
	require.Zero(t, computeRoundInterval(time.Second, 0), "a light load")
	require.Zero(t, computeRoundInterval(400*time.Microsecond, 1), "a fast network")
	require.Equal(t, 1500*time.Microsecond, computeRoundInterval(1500*time.Microsecond, 0.5))
	require.Equal(t, maxRoundInterval, computeRoundInterval(time.Second, 1))
}

func TestEstimateNetworkRoundTrip_OmitsWaitsAndFollowsANewRoute(t *testing.T) {
	peer := new(pingedPeer)
	p := pinger{peers: map[uint32]*pingedPeer{1: peer}}
	for index := range 100 {
		peer.addRoundTrip(100*time.Microsecond + time.Duration(index%10)*time.Millisecond)
	}
	require.Less(t, p.estimateNetworkRoundTrip(), 200*time.Microsecond)
	for range 100 {
		peer.addRoundTrip(2 * time.Millisecond)
	}
	require.Equal(t, 2*time.Millisecond, p.estimateNetworkRoundTrip())
}

func TestPublishRoundInterval_IgnoresTheCPUTimeOfOtherProcesses(t *testing.T) {
	s := &sampler{pinger: pinger{peers: map[uint32]*pingedPeer{1: {minRoundTrip: 2 * time.Millisecond}}}}
	s.cpuUtilizationBits.Store(math.Float64bits(1))
	for ownUtilization, expected := range map[float64]time.Duration{0.1: 0, 0.75: 3 * time.Millisecond} {
		s.utilizationBits.Store(math.Float64bits(ownUtilization))
		s.publishRoundInterval()
		require.EqualValues(t, expected, s.roundInterval.Load(), "the node's own utilization is %v", ownUtilization)
	}
}
