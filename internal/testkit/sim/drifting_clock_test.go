package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// setSteadyClocks stands in for a drift or a suspension. accept-clock would refuse wall clocks that disagree.
func (s *simulation) setSteadyClocks(offset time.Duration, machines ...*simNode) {
	setClocks(offset, machines...)
	for _, machine := range machines {
		_, err := machine.getService().AcceptWallClock(s.ctx, &nodev1.Empty{})
		require.NoError(s.t, err)
	}
}

func TestTTL_IsNotShortenedByTheStepOfLateVoters(t *testing.T) {
	for name, test := range map[string]struct {
		lag time.Duration
		// stopsNode makes the late clocks the median when the TTL starts.
		stopsNode bool
	}{"at cluster time": {5 * time.Second, false}, "at the latest clock": {9960 * time.Millisecond, true}} {
		t.Run(name, func(t *testing.T) {
			options := newOptions().keepMarkers()
			options.replicaCount, options.shardCount = 3, 8
			t.Parallel()
			runBubble(t, options, func(s *simulation) {
				s.startNodes()
				require.NoError(s.t, s.initializeCluster())
				s.waitUntilHealthy()
				s.createWorkload()
				voters := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return findReplica(machine.requireStatus(), testedShard) == nil })
				late := voters[:2]
				s.setSteadyClocks(-test.lag, late...)
				time.Sleep(2 * time.Second)
				if test.stopsNode {
					s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(voters...)[0])
					time.Sleep(5 * time.Second)
				}
				s.requireFullTTL(func() {
					s.startNodes()
					time.Sleep(5 * time.Second)
					s.setSteadyClocks(-12*time.Second, late...)
				})
			})
		})
	}
}
