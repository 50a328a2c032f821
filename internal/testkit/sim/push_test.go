package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// incrementFromEach returns the longest of one concurrent write per client.
func (s *simulation) incrementFromEach(clients []*client.Client) time.Duration {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	var writers sync.WaitGroup
	shards, latencies := s.listDataShards(), make([]time.Duration, len(clients))
	for index, writer := range clients {
		request := newIncrement(s.getKey(shards[index%len(shards)], "push"))
		writers.Go(func() {
			startTime := time.Now()
			if response := writer.Do(ctx, request); response.Outcome != outcomeApplied {
				s.reportViolation("the increment of client %d returned %v", index, response)
			}
			latencies[index] = time.Since(startTime)
		})
	}
	writers.Wait()
	return slices.Max(latencies)
}

func sumProbesAndRetries(clients []*client.Client) (count uint64) {
	for _, counted := range clients {
		stats := counted.GetStats()
		count += stats.ProbeCount + stats.RetryCount
	}
	return count
}

func TestPush_SendsManyClientsToTheSuccessorWithoutAProbe(t *testing.T) {
	const groupSize = 50
	for name, test := range map[string]struct {
		inject func(s *simulation, leader *simNode)
		limit  time.Duration
	}{
		"kill": {func(s *simulation, leader *simNode) { s.crashNodes(simdisk.ProcessCrash, leader) }, killLimit},
		"partition": {func(s *simulation, leader *simNode) {
			s.fabric.Partition(getHosts(leader), append(s.listOtherHosts(leader), "services"))
		}, silentFaultLimit},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newFailoverOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				s.stopWorkload()
				config := client.Config{Endpoints: s.getEndpoints(), ClusterID: s.getClusterID(), DialContext: s.fabric.Start("services").Dial}
				var clients []*client.Client
				for range 2 * groupSize {
					created, err := client.New(s.ctx, config)
					require.NoError(s.t, err)
					defer created.Close()
					clients = append(clients, created)
				}
				s.incrementFromEach(clients)
				time.Sleep(time.Second)
				active, idle := clients[:groupSize], clients[groupSize:]
				activeCount, idleCount := sumProbesAndRetries(active), sumProbesAndRetries(idle)

				test.inject(s, leader)
				activeLatency := s.incrementFromEach(active)
				time.Sleep(test.limit)
				idleLatency := s.incrementFromEach(idle)
				activeCount, idleCount = sumProbesAndRetries(active)-activeCount, sumProbesAndRetries(idle)-idleCount
				summary := fmt.Sprintf("longest write, and probes plus retries: %v and %d during the election, %v and %d after it", activeLatency, activeCount, idleLatency, idleCount)
				s.t.Log(summary)
				require.LessOrEqual(s.t, activeLatency, test.limit, summary)
				require.LessOrEqual(s.t, idleLatency, plannedChangeLimit, summary)
				require.Zero(s.t, idleCount, summary)
			})
		})
	}
}
