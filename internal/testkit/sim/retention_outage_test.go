package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/keyspace"
)

// longOutage outlasts outageRetention and the 50 s for which its record is kept afterwards.
const outageRetention, longOutage = 10 * time.Second, 65 * time.Second

func TestRetention_DoesNotCountAnOutageOfTheMajority(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		increment, key := s.newClientIncrementer(outageRetention), s.getKey(testedShard, "balance")
		require.NoError(s.t, increment(s.ctx, key, 0))
		for _, follower := range followers[:3] {
			s.isolateNodes(follower)
		}
		time.Sleep(longOutage)
		s.fabric.Heal()
		require.NoError(s.t, increment(s.ctx, key, 0))
		require.Equal(s.t, "1", s.readValue(key))
	})
}

func TestExport_KeepsTheRetentionOfAShardThatTakesNoWrites(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		require.NoError(s.t, s.newClientIncrementer(time.Hour)(s.ctx, s.getKey(testedShard, "balance"), 0))
		s.throttleShard()
		getRemainingMs := func() (remainingMs uint64) {
			s.visitBackup(func(kind keyspace.Kind, _ []byte, record keyspace.Record) error {
				if kind == keyspace.KindIdempotency {
					remainingMs = record.ExpiresAt
				}
				return nil
			})
			require.NotZero(s.t, remainingMs)
			return remainingMs - leader.requireStatus().ClusterTimeMs
		}
		earlier := getRemainingMs()
		time.Sleep(20 * time.Second)
		require.InDelta(s.t, earlier, getRemainingMs(), 5000)
		for _, machine := range s.nodes {
			machine.heldShard.Store(noShard)
		}
	})
}

// Retention time advances on full disks, because expiry is what frees them.
func TestFullDisk_AnswersRepeats(t *testing.T) {
	runScenario(t, newFullDiskOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		increment, key := s.newClientIncrementer(time.Hour), s.getKey(testedShard, "balance")
		require.NoError(s.t, increment(s.ctx, key, 0))
		s.fillAllDisks(0, s.nodes...)
		require.NoError(s.t, increment(s.ctx, key, 0))
		require.ErrorIs(s.t, increment(s.ctx, key, 1), client.ErrOverloaded)
		require.Equal(s.t, "1", s.readValue(key))
		for _, machine := range s.nodes {
			machine.getDisk().SetCapacity(100 * smallDiskSize)
		}
		s.waitUntilDisksHaveSpace(recoveryTimeout)
	})
}
