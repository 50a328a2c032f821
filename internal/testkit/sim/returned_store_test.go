package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
)

// Two nodes of a shard lag, and the other three commit a write. Some of those start empty, and then with copies from before it.
func TestFormerStores_AreNoWitnessesWhenTheyReturnAsOldCopies(t *testing.T) {
	for name, shape := range map[string]struct {
		copyCount int
		// copyAge is the time from the write to the empty start. In a long one, the controller polls the later position.
		copyAge time.Duration
	}{"two_recent_copies": {2, 0}, "three_older_copies": {3, unmountedDuration}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newFleetOptions(10), func(s *simulation, _ *simNode, _ []*simNode) {
				shard, machines := s.selectReplicaNodes(5, 0)
				key, writers, lagging, copied := s.getKey(shard, "key"), machines[:3], machines[3:], machines[:shape.copyCount]
				s.stopWorkload()
				s.applyRequest(newPut(key, "old"))
				// Until their connections end, nodes outside the copyset are witnesses.
				time.Sleep(2 * transport.RequirementDuration)
				s.crashNodes(simdisk.ProcessCrash, lagging...)
				s.applyOnAny(newGet(key, linearizable), writers...)
				copies := mountedDisks{}
				for _, machine := range copied {
					copies[machine] = machine.getDisk().Clone()
				}
				s.applyRequest(newPut(key, "new"))
				time.Sleep(shape.copyAge)
				s.crashNodes(simdisk.ProcessCrash, writers...)

				s.startWithDisks(createEmptyDisks(copied...))
				time.Sleep(unmountedDuration)
				s.startWithDisks(copies)
				for _, machine := range lagging {
					machine.startProcess()
				}
				time.Sleep(unmountedDuration)
				s.requireRefusal(key, slices.Concat(copied, lagging)...)

				if shape.copyCount < len(writers) {
					s.startNodes()
					require.Equal(s.t, "new", s.readValue(key))
					return
				}
				// No node has the write, so only an operator can continue.
				require.NoError(s.t, s.runAsOperator(s.ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
					survey := admin.TakeSurvey(ctx)
					return admin.TrustDisks(ctx, survey, survey.ListWaitingReplicas(nil))
				}))
				require.Equal(s.t, "old", s.readValue(key))
			})
		})
	}
}

// startWithDisks starts only the machines of disks, with those directories.
func (s *simulation) startWithDisks(disks mountedDisks) {
	for _, machine := range s.nodes {
		if disk := disks[machine]; disk != nil {
			s.monitor.allowDamage(machine)
			machine.restoreDirectory(disk)
			machine.startProcess()
		}
	}
}
