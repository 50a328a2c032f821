package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestReplicaCount_ThatRisesDuringAReductionToOneIsReached(t *testing.T) {
	for _, memberCount := range []int{3, 2, 1} {
		t.Run(fmt.Sprint(memberCount, "_members"), func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				random := rand.New(rand.NewPCG(options.seed, uint64(memberCount)))
				controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
				s.setReplicaCount(1)
				for index, startTime := 0, time.Now(); ; index++ {
					require.Less(s.t, time.Since(startTime), recoveryTimeout, "time until the shard has %d members", memberCount)
					if replica := findReplica(s.nodes[index%len(s.nodes)].requireStatus(), testedShard); replica != nil && len(replica.Membership.Members) <= memberCount {
						break
					}
				}
				// The stall keeps a removal in flight, and a new controller starts from the memberships of the nodes that answer.
				pickOne(random, s.getOtherNodes(controller)...).stallDisk(drawDuration(random, 2*time.Second), isAnyFile)
				s.setReplicaCount(3)
				if random.IntN(2) == 0 {
					pickOne(random, s.nodes...).crashProcess(simdisk.ProcessCrash)
				}
				time.Sleep(3 * time.Second)
				s.startNodes()
				s.waitForVoters(controller, 3)
			})
		})
	}
}
