package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// These orders of events are too rare for the random schedules.

// The voter loses power after its vote, and then meets a second candidate that
// is still in the previous term.
func TestVote_IsNotRepeatedInOneTermAfterPowerLoss(t *testing.T) {
	options := newOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, preferred *simNode, _ []*simNode) {
		// The second candidate is the preferred leader, so it campaigns before the voter.
		// The voter is the successor, so it keeps the leadership while that one is isolated.
		voter := s.findSuccessor(preferred)
		candidates := []*simNode{s.getOtherNodes(preferred, voter)[0], preferred}
		s.stopWorkload()
		s.applyAsLeader(voter, newGet(s.getKey(testedShard, "key"), linearizable))
		time.Sleep(200 * time.Millisecond)
		s.isolateNodes(candidates[1])
		time.Sleep(2 * time.Second)
		before := findReplica(voter.requireStatus(), testedShard)
		// An unrelated sync can come before the request for the vote arrives.
		isVoteSync := func(operation simdisk.Operation) bool {
			if !isLogSync(operation) {
				return false
			}
			status, _ := voter.getStatus()
			return findReplica(status, testedShard).GetTerm() > before.Term
		}
		voted := voter.interceptNth(1, isVoteSync, func(simdisk.Operation) error {
			s.fabric.Block(getHosts(candidates[0]), getHosts(voter))
			return nil
		})
		require.NoError(s.t, voter.transferLeadership(testedShard, candidates[0]))
		s.waitForEvent(voted, "the sync of the vote")
		time.Sleep(20 * time.Millisecond)
		after := findReplica(voter.requireStatus(), testedShard)
		require.Equal(s.t, before.Term+1, after.Term)
		require.Equal(s.t, before.LastIndex, after.LastIndex)

		voter.crashProcess(simdisk.PowerLoss)
		s.healNetwork()
		s.isolateNodes(candidates[0])
		voter.startProcess()
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), voter, candidates[1])
		require.Greater(s.t, findReplica(candidates[1].requireStatus(), testedShard).Term, after.Term)
	})
}

// The key is written and flushed while an increment reads its old value from a table.
func TestIncrement_IgnoresATableReadThatAFlushHasOvertaken(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		key := s.getKey(testedShard, "key")
		putAndFlush := func(value string) {
			// A flush adds no record with a TTL to the record cache.
			put := newPut(key, value)
			put.Operations[0].TtlMs = uint64(time.Hour.Milliseconds())
			s.applyRequest(put)
			s.applyRequest(newPut(s.getKey(testedShard, "large"), string(make([]byte, s.options.memtableBudget))))
			time.Sleep(200 * time.Millisecond)
			require.Zero(s.t, findReplica(leader.requireStatus(), testedShard).UnflushedBytes)
		}
		putAndFlush("1")
		isLookup := func(operation simdisk.Operation) bool {
			return operation.Kind == simdisk.KindRead && isCalledFrom("engine.(*Reader).Get")
		}
		leader.interceptNth(1, isLookup, func(simdisk.Operation) error {
			time.Sleep(time.Second)
			return nil
		})
		counter := make(chan int64, 1)
		s.goroutines.Go(func() {
			increment := newIncrement(key)
			increment.Idempotency = &onelogv1.Idempotency{Key: []byte("token")}
			if results := leader.sendRequest(increment, 5*time.Second).Results; len(results) > 0 {
				counter <- results[0].Counter
			}
			close(counter)
		})
		time.Sleep(50 * time.Millisecond)
		putAndFlush("100")
		require.EqualValues(s.t, 101, <-counter)
	})
}

// A flush that waits for the log holds older values than the snapshot.
func TestSnapshot_IsNotOverwrittenByAFlushInProgress(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		key, target, stallTime := s.getKey(testedShard, "key"), followers[0], truncationDelay+4*time.Second
		target.heldShard.Store(int64(testedShard))
		s.applyRequest(newPut(key, strings.Repeat("old", 4<<10)))
		s.stopWorkload()
		time.Sleep(200 * time.Millisecond)
		target.stallDisk(stallTime, isLogFile)
		s.applyRequest(newIncrement(s.getKey(testedShard+1, "counter")))
		target.heldShard.Store(noShard)
		time.Sleep(time.Second)

		s.isolateNodes(target)
		s.applyRequest(newPut(key, "new"))
		s.startWorkload()
		time.Sleep(truncationDelay)
		s.healNetwork()
		time.Sleep(stallTime - truncationDelay)
		target.requireCounterAtLeast(snapshotCounter, 1)
		require.Equal(s.t, "new", string(s.applyOnAny(newGet(key, follower), target).Results[0].Value))
	})
}
