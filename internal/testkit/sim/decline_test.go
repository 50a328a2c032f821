package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func newCheck(key []byte, condition onelogv1.Condition) *onelogv1.Operation {
	return &onelogv1.Operation{Type: request.Check, Key: key, Condition: condition}
}

func TestDeclines_AreStrictlySerializableUnderContentionAndStepFaults(t *testing.T) {
	for name, test := range map[string]struct {
		faultPercent int
		duration     time.Duration
	}{"without faults": {0, 3 * time.Second}, "with faults": {10, 30 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulation(t, newTransactionOptions(), func(s *simulation) {
				s.waitUntilBalanced()
				load := s.startTransactions(4, 6, 2*time.Millisecond)
				load.hasConditions.Store(true)
				s.injectStepFaults(test.faultPercent)
				time.Sleep(test.duration)
				load.healAndCheck()
				require.Greater(s.t, load.declinedCount, 20)
				require.Greater(s.t, load.searchedCount, 100)
			})
		})
	}
}

// Both keys are created by one transaction, so a decline at index 1 reports a state that has never existed.
func TestDecline_ReportsOneInstantIfItsFailedPartIsOverwritten(t *testing.T) {
	present := onelogv1.Condition_CONDITION_PRESENT
	newBoundedDelta := func(key []byte, delta int64, minimum, maximum *int64) *onelogv1.Operation {
		operation := newDelta(key, delta)
		operation.Min, operation.Max = minimum, maximum
		return operation
	}
	for name, test := range map[string]struct {
		stepType      onelogv1.Step_Type
		amount        int64
		newFailedPart func(key []byte) *onelogv1.Operation
	}{
		"read": {request.Lock, 1, func(key []byte) *onelogv1.Operation { return newCheck(key, present) }},
		"write": {request.Prepare, 1, func(key []byte) *onelogv1.Operation {
			return &onelogv1.Operation{Type: request.Delete, Key: key, Condition: present}
		}},
		"floor":   {request.Prepare, 5, func(key []byte) *onelogv1.Operation { return newBoundedDelta(key, -5, new(int64), nil) }},
		"ceiling": {request.Prepare, -5, func(key []byte) *onelogv1.Operation { return newBoundedDelta(key, 5, nil, new(int64)) }},
	} {
		t.Run(name, func(t *testing.T) {
			runShardPair(t, func(p *shardPair) {
				for _, crashesLeader := range []bool{false, true} {
					p.waitUntilBalanced()
					waitForStep := p.captureStep(test.stepType)
					waitForDecline := p.startRequest(newCheck(p.homeKey, present), test.newFailedPart(p.remoteKey))
					step := waitForStep()
					vote := step.deliver()
					p.requireOutcome(request.ConditionFailed, vote)
					if crashesLeader {
						p.monitor.findLatestLeader(p.remoteShard).crashProcess(simdisk.ProcessCrash)
						p.applyRequest(newPut(p.getKey(p.remoteShard, "other"), ""))
					}
					waitForTransfer := p.startTransfer(test.amount)
					time.Sleep(settleTime)
					step.answer(vote)
					decline := waitForDecline()
					require.Zero(p.t, decline.FailedIndex, "%v", decline)
					require.Nil(p.t, decline.Error)
					p.requireOutcome(request.Applied, waitForTransfer())
					p.healAll()
					p.requireOutcome(request.Applied, p.startRequest(newOperation(request.Delete, string(p.homeKey), ""), newOperation(request.Delete, string(p.remoteKey), ""))())
				}
			})
		})
	}
}

func TestDecline_OfAReadIsRepeatedIfAnEarlierPartHasLostItsLock(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForLock := p.captureStep(request.Lock)
		waitForDecline := p.startRequest(newOperation(request.Get, string(p.homeKey), "other"),
			newCheck(p.remoteKey, onelogv1.Condition_CONDITION_ABSENT), newCheck(p.homeKey, onelogv1.Condition_CONDITION_ABSENT))
		lock := waitForLock()
		vote := lock.deliver()
		p.monitor.findLatestLeader(p.remoteShard).crashProcess(simdisk.ProcessCrash)
		p.requireOutcome(request.Applied, p.startTransfer(1)())
		lock.answer(vote)
		require.EqualValues(p.t, 1, waitForDecline().FailedIndex)
	})
}

// The decline reads a proposed write of the home, so it takes effect no earlier than that write commits.
func TestDecline_KeepsItsPartsLockedUntilItsEntryCommits(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		absent := onelogv1.Condition_CONDITION_ABSENT
		waitForPrepare := p.captureStep(request.Prepare)
		waitForDecline := p.startRequest(newDelta(append(slices.Clip(p.homeKey), "count"...), 1), newCheck(p.remoteKey, absent), newCheck(p.homeKey, absent))
		prepare := waitForPrepare()
		vote := prepare.deliver()
		for _, machine := range p.listHomeNodes() {
			machine.stallDisk(5*settleTime, isLogFile)
		}
		waitForHomeWrite := p.startMessage(newPut(p.homeKey, "proposed"))
		time.Sleep(settleTime / 2)
		prepare.answer(vote)
		p.applyRequest(newPut(p.remoteKey, "after the decline"))
		require.Equal(p.t, "proposed", string(p.applyRequest(newGet(p.homeKey, linearizable)).Results[0].Value))
		require.EqualValues(p.t, 2, waitForDecline().FailedIndex)
		p.requireOutcome(request.Applied, waitForHomeWrite())
	})
}
