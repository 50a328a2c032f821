package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// These tests assert the present behavior of entries in docs/reference/known-issues.md, so a fix makes them fail.
// The case with the clock offset 0 has the behavior that is required for every offset.

func TestExpectedFailure_RepeatWithinRetentionGetsItsDeclineFromAnyClient(t *testing.T) {
	const retention, margin, delay = 500 * time.Millisecond, 53 * time.Millisecond, 78 * time.Millisecond
	for offset, expectedErr := range map[time.Duration]error{0: client.ErrConditionFailed, 200 * time.Millisecond: client.ErrUnknown} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				// Cluster time is the median over a node and its peers, so only that of followers[0] has the offset.
				s.setSteadyClocks(offset, followers[:2]...)
				s.fabric.Partition(getHosts(followers[0]), getHosts(followers[2:]...))
				time.Sleep(5 * time.Second)
				connectClient := func(machine *simNode, host string) *client.Client {
					created, err := client.New(s.ctx, client.Config{
						Endpoints: []string{s.getEndpoints()[slices.Index(s.nodes, machine)]}, ClusterID: s.getClusterID(), DialContext: s.fabric.Start(host).Dial,
					})
					require.NoError(s.t, err)
					require.NoError(s.t, client.GetError(created.Do(s.ctx, newIncrement(s.getKey(testedShard, host)))))
					return created
				}
				// Each client dates its calls by the cluster time of its endpoint.
				first, second := connectClient(leader, "first"), connectClient(followers[0], "second")
				defer first.Close()
				defer second.Close()

				debit := newIncrement(s.getKey(testedShard, "balance"))
				debit.Operations[0].Delta, debit.Operations[0].Min, debit.Idempotency = -1, new(int64(0)), newIdempotency(0, retention)
				startTime := time.Now()
				require.ErrorIs(s.t, client.GetError(first.Do(s.ctx, debit.CloneVT())), client.ErrConditionFailed)
				time.Sleep(time.Until(startTime.Add(retention - margin)))
				s.fabric.SetHostFaults("second", simnet.HostFaults{Delay: delay})
				require.ErrorIs(s.t, client.GetError(second.Do(s.ctx, debit.CloneVT())), expectedErr)
			})
		})
	}
}

func TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead(t *testing.T) {
	for offset, expectedValue := range map[time.Duration]string{0: "token", 12 * time.Minute: ""} {
		t.Run(offset.String(), func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				s.createWorkload()
				key := s.putToken(10 * time.Minute)
				s.crashNodes(simdisk.PowerLoss, s.nodes...)
				setClocks(offset, s.nodes...)
				s.startNodes()
				s.waitUntilHealthy()
				require.Equal(s.t, expectedValue, s.readValue(key))
			})
		})
	}
}
