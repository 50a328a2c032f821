package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// dropExpiryFields gives testedShard on a stopped node the state that format version 3 would have flushed.
func (s *simulation) dropExpiryFields(machine *simNode) {
	tables, err := engine.Open(engine.Options{
		FS: machine.getDisk().Mount(), Directory: dataDirectory + "/tables", CacheSize: 1 << 20, MemtableBudget: 1 << 20, Tuning: engine.GetDefaultTuning(),
	})
	require.NoError(s.t, err)
	span := keyspace.GetSpan(testedShard, uint32(s.options.shardCount))
	state, err := tables.LoadState(span)
	require.NoError(s.t, err)
	require.NotZero(s.t, state.LastExpiryMs)
	state.FirstExpiryMs, state.LastExpiryMs, state.LastInheritedExpiryMs = 0, 0, 0
	require.NoError(s.t, tables.Flush(s.ctx, []engine.FlushRequest{{Span: span, State: state}}))
	require.NoError(s.t, tables.Close())
}

func TestTTL_OfAnEarlierFormatIsNotShortenedByAChangeOfVoters(t *testing.T) {
	options := newOptions()
	options.nodeCount = 6
	t.Parallel()
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		getReplica := func(machine *simNode) *nodev1.ReplicaStatus { return findReplica(machine.requireStatus(), testedShard) }
		leader := s.waitUntilBalanced().leaders[testedShard]
		voters := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return getReplica(machine) == nil })
		s.requireFullTTL(func() {
			setClocks(8*time.Second, s.nodes...)
			setClocks(0, voters[:3]...)
			s.acceptWallClocks()
			time.Sleep(2 * time.Second)
			putIndex := getReplica(leader).LastIndex
			for _, machine := range voters {
				for getReplica(machine).FlushedIndex < putIndex {
					s.applyRequest(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 32<<10)))
				}
				machine.crashProcess(simdisk.ProcessCrash)
				s.dropExpiryFields(machine)
				machine.startProcess()
				machine.waitUntilReady()
			}
			s.drainAndWait(voters[0])
		})
		// The bound is late by at most a sixteenth of the TTL.
		time.Sleep(3 * time.Second)
		s.requireExactTTL()
	})
}
