package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// newHealthSampler returns a function that polls as the status page does, with new connections each time.
func (s *simulation) newHealthSampler() func() cluster.Health {
	admin, err := cluster.Connect(s.ctx, s.adminDialer.Dial, s.getEndpoints())
	require.NoError(s.t, err)
	admin.Close()
	var sampler cluster.Sampler
	return func() cluster.Health {
		client := cluster.NewClient(cluster.NewConnections(s.adminDialer.Dial), admin.GetTopology())
		defer client.Close()
		_, sample, err := sampler.TakeSample(s.ctx, client)
		require.NoError(s.t, err)
		return sample.Status.Health
	}
}

func TestSampler_IsNeverCriticalWhileALeaderRestarts(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		sampleHealth := s.newHealthSampler()
		sampleHealth()
		leader.crashProcess(simdisk.ProcessCrash)
		health := sampleHealth()
		require.Equal(s.t, cluster.SeverityDegraded, health.Severity, health.Headline)
		leader.startProcess()
		// This also covers the return of the leaderships.
		for endTime := time.Now().Add(20 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
			health = sampleHealth()
			require.NotEqual(s.t, cluster.SeverityCritical, health.Severity, health.Headline)
		}
		require.Equal(s.t, cluster.SeverityOK, health.Severity, health.Headline)
	})
}

// In each case every node answers the polls.
func TestSampler_IsCriticalWhileWritesAreRefused(t *testing.T) {
	for name, injectFault := range map[string]func(s *simulation, machines []*simNode){
		"partition": func(s *simulation, machines []*simNode) {
			for index, machine := range machines {
				s.fabric.Partition(getHosts(machine), getHosts(machines[index+1:]...))
			}
		},
		"full_disks": func(_ *simulation, machines []*simNode) {
			for _, machine := range machines {
				// A node that is merely full makes room by truncating its log.
				machine.fillDisk(1 - machine.getDisk().GetUsedBytes())
			}
		},
		"stalled_disks": func(_ *simulation, machines []*simNode) {
			for _, machine := range machines {
				machine.stallDisk(30*time.Second, func(string) bool { return true })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				sampleHealth := s.newHealthSampler()
				machines := slices.Concat(followers, []*simNode{leader})
				injectFault(s, machines)
				time.Sleep(10 * time.Second)
				for range 2 {
					health := sampleHealth()
					require.Equal(s.t, cluster.SeverityCritical, health.Severity, health.Headline)
					require.Regexp(s.t, `^Writes are refused on all shards: nodes 1, 2, 3, 4 and 5 `, health.Headline)
				}
				s.fabric.Heal()
				for _, machine := range machines {
					machine.restoreDiskSpace()
				}
				time.Sleep(20 * time.Second)
				s.waitUntilHealthy()
			})
		})
	}
}
