package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The second history has truncated its log and restarted, so only a snapshot reaches the nodes with the first.
func TestDivergence_IsNotOverwrittenByASnapshot(t *testing.T) {
	options := newOptions()
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		key, witnesses := s.getKey(testedShard, "key"), s.nodes[:2]
		outdated := s.rollBackUnwitnessed(key, (*simNode).replaceDisk)
		s.trustDisks(outdated[0])
		const valueSize = 16 << 10
		for range 3 * options.retentionBudget / valueSize {
			s.applyRequest(newPut(key, strings.Repeat("x", valueSize)))
		}
		s.crashNodes(simdisk.ProcessCrash, outdated...)
		for _, machine := range outdated {
			machine.startProcess()
		}
		s.applyAsLeader(outdated[1], newGet(key, linearizable))
		// The terms of the second history are over a million higher than those of the first.
		termBound := findReplica(outdated[1].requireStatus(), testedShard).LastTerm / 2
		// The witnesses cannot reach the store that they could prove to be old.
		s.fabric.Partition(getHosts(witnesses...), getHosts(outdated[0]))
		s.startNodes()
		s.waitUntil(rejoinLimit, "a diverged replica", func() error {
			_ = outdated[0].transferLeadership(testedShard, outdated[1])
			if findReplica(outdated[1].requireStatus(), testedShard).GetDivergence() == "" {
				return errors.New("the leader knows no divergence")
			}
			return nil
		})
		time.Sleep(time.Second)
		s.requireRefusal(key, s.nodes...)
		for _, machine := range witnesses {
			require.Less(s.t, findReplica(machine.requireStatus(), testedShard).LastTerm, termBound, "%s has installed a snapshot", machine.host)
			s.monitor.allowDamage(machine)
			machine.loseDisk()
		}
	})
}
