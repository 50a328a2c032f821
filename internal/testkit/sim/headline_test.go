package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

const (
	// headlineDelay is how long writes may be refused before the headline must say so.
	headlineDelay = 5 * time.Second
	// lastingFaultDuration covers the start of a fault's effects, and compareHeadline.
	lastingFaultDuration = 40 * time.Second
)

// compareHeadline writes to every shard, and then takes a status. A shard must count as refusing if it has
// refused all writes from headlineDelay before the status until after it, and must not if it has applied each one promptly.
func (s *simulation) compareHeadline(admin *cluster.Client) (status *cluster.Status, refusingCount int) {
	hasApplied, hasFailed := make([]bool, s.options.shardCount+1), make([]bool, s.options.shardCount+1)
	ended := make(chan struct{})
	var writers sync.WaitGroup
	for _, shard := range s.listDataShards() {
		writers.Go(func() {
			for isLast := false; !isLast; time.Sleep(100 * time.Millisecond) {
				select {
				case <-ended:
					isLast = true
				default:
				}
				startTime := time.Now()
				isApplied := s.sendThroughClient(newPut(s.getKey(shard, "headline"), strings.Repeat("v", 4<<10)), 2*time.Second).Outcome == request.Applied
				hasApplied[shard], hasFailed[shard] = hasApplied[shard] || isApplied, hasFailed[shard] || !isApplied || time.Since(startTime) > 50*time.Millisecond
			}
		})
	}
	time.Sleep(headlineDelay)
	status = admin.TakeSurvey(s.ctx).GetStatus()
	close(ended)
	writers.Wait()
	s.logEvent("%s Applied: %v, failed: %v", status.Health.Headline, hasApplied[1:], hasFailed[1:])
	for _, shard := range status.Shards[1:] {
		if !hasApplied[shard.ID] {
			refusingCount++
			require.True(s.t, shard.State.RefusesWrites(), "shard %d is %s, but applies no write: %s", shard.ID, shard.State, status.Health.Headline)
			require.Regexp(s.t, `^Writes are refused.*: \w`, status.Health.Headline)
		} else if !hasFailed[shard.ID] {
			require.False(s.t, shard.State.RefusesWrites(), "shard %d is %s, but applies every write: %s", shard.ID, shard.State, status.Health.Headline)
		}
	}
	return status, refusingCount
}

func TestHeadline_NamesWhyALeaderRefusesWrites(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault     func(s *simulation, leader *simNode, followers []*simNode)
		expectedProblem string
	}{
		"cut links and a hung disk": {func(s *simulation, leader *simNode, followers []*simNode) {
			followers[0].stallDisk(lastingFaultDuration, isAnyFile)
			time.Sleep(3 * time.Second)
			// No voter reaches a majority with working disks, so no other leader could commit.
			s.fabric.Partition(getHosts(leader, followers[3]), getHosts(followers[1:3]...))
		}, "no majority stores"},
		"hung flushes": {func(s *simulation, _ *simNode, _ []*simNode) {
			for _, machine := range s.nodes {
				machine.stallFlushes(lastingFaultDuration)
			}
			for index := range 100 {
				s.sendThroughClient(newPut(s.getKey(testedShard, fmt.Sprint(index)), strings.Repeat("v", 64<<10)), 100*time.Millisecond)
			}
		}, "flushes or logs"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newLeaderOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				admin := s.requireAdminClient(s.adminDialer.Dial)
				_, refusingCount := s.compareHeadline(admin)
				require.Zero(s.t, refusingCount)
				test.injectFault(s, leader, followers)
				status, refusingCount := s.compareHeadline(admin)
				require.Positive(s.t, refusingCount)
				require.Contains(s.t, fmt.Sprint(status.Health.Problems), test.expectedProblem)
			})
		})
	}
}

func TestHeadline_NamesTooFewVotersAfterARecovery(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		damaged := s.nodes[2:]
		s.condemnStores(damaged...)
		damaged[0].restartEmpty()
		_, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		s.waitForVoters(s.nodes[0], 3)
		s.createWorkload()
		status, refusingCount := s.compareHeadline(s.requireAdminClient(s.adminDialer.Dial))
		require.Equal(s.t, s.options.shardCount, refusingCount)
		require.Contains(s.t, status.Health.Headline, "too few voters")
		damaged[1].restartEmpty()
		damaged[2].restartEmpty()
	})
}

func TestHeadline_AgreesWithWritesUnderLastingFaults(t *testing.T) {
	runWithFaultSeeds(t, func(t *testing.T, _ options, random *rand.Rand) {
		runSimulation(t, newOptions(), func(s *simulation) {
			leader, admin := s.waitUntilBalanced().leaders[testedShard], s.requireAdminClient(s.adminDialer.Dial)
			others := s.getOtherNodes(leader)
			random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
			for _, machine := range slices.Insert(others, random.IntN(len(others)+1), leader)[:2+random.IntN(3)] {
				pickOne(random,
					func() { machine.crashProcess(simdisk.ProcessCrash) },
					func() { machine.stallDisk(lastingFaultDuration, isAnyFile) },
					func() { machine.stallFlushes(lastingFaultDuration) },
					func() { machine.fillDisk(1 - machine.getDisk().GetUsedBytes()) },
					func() { s.fabric.Partition(getHosts(machine), getHosts(pickOne(random, s.getOtherNodes(machine)...))) },
					func() { s.fabric.Partition(getHosts(leader), getHosts(others[random.IntN(3):3]...)) },
				)()
			}
			for range 3 {
				s.compareHeadline(admin)
			}
		})
	})
}
