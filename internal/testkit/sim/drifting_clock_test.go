package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// setSteadyClocks stands in for a drift or a suspension. accept-clock would refuse wall clocks that disagree.
func (s *simulation) setSteadyClocks(offset time.Duration, machines ...*simNode) {
	setClocks(offset, machines...)
	for _, machine := range machines {
		_, err := machine.getService().AcceptWallClock(s.ctx, &nodev1.AcceptWallClockRequest{})
		require.NoError(s.t, err)
	}
}

func TestTTL_IsNotShortenedByTheStepOfLateVoters(t *testing.T) {
	for name, test := range map[string]struct {
		lag time.Duration
		// One stopped node makes the late clocks the median when the TTL starts, and three leave no other reading.
		stoppedCount int
		downtime     time.Duration
	}{
		"at cluster time":       {5 * time.Second, 0, 0},
		"at the latest clock":   {9960 * time.Millisecond, 1, 5 * time.Second},
		"without a later clock": {9960 * time.Millisecond, 3, transport.RequirementDuration + 5*time.Second},
	} {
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
				s.crashNodes(simdisk.ProcessCrash, append(s.getOtherNodes(voters...), voters[2])[:test.stoppedCount]...)
				time.Sleep(test.downtime)
				s.requireFullTTL(func() {
					s.startNodes()
					time.Sleep(5 * time.Second)
					s.setSteadyClocks(-12*time.Second, late...)
				})
			})
		})
	}
}

func TestTTL_StartsAtAClockThatOnlyAnotherVoterMeasures(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 12, 3, 8
	t.Parallel()
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		initOptions := s.newInitOptions(s.adminDialer.Dial)
		initOptions.Scatter = 2
		_, err := cluster.Initialize(s.ctx, initOptions)
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		s.createWorkload()
		leader, placements := s.waitUntilBalanced().leaders[testedShard], s.nodes[0].getProcess().node.Load().LoadTopology().Shards
		sharesShard := func(a, b uint32) bool {
			return slices.ContainsFunc(placements, func(placement *nodev1.Placement) bool {
				return slices.Contains(placement.NodeIds, a) && slices.Contains(placement.NodeIds, b)
			})
		}
		index := slices.IndexFunc(s.nodes, func(machine *simNode) bool {
			return !sharesShard(machine.id, leader.id) &&
				slices.ContainsFunc(placements[testedShard].NodeIds, func(voterID uint32) bool { return sharesShard(machine.id, voterID) })
		})
		require.GreaterOrEqual(s.t, index, 0, "leader %d, placements %v", leader.id, placements)
		// The leader drops the connections of its start, and then their readings.
		time.Sleep(3 * transport.RequirementDuration)
		s.requireExactTTL()
		s.setSteadyClocks(8*time.Second, s.nodes[index])
		// A node asks one other node per second.
		time.Sleep(time.Duration(options.nodeCount) * time.Second)
		s.requireTTLWithMargin(8 * time.Second)
	})
}
