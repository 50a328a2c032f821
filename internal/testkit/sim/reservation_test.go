package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startTransferWithBalance returns the balance of debtorKey.
func (p *shardPair) startTransferWithBalance(debtorKey, creditorKey []byte, amount int64) (waitForResponse func() *onelogv1.Response) {
	return p.startRequest(&onelogv1.Operation{Type: request.Increment, Key: debtorKey, Delta: -amount}, newDelta(creditorKey, amount))
}

// If the second sent its prepare at once, each would hold the key whose balance the other returns.
func TestTransaction_WaitsForItsBusyKeyBeforeItHoldsAnother(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForPrepare := p.captureStep(request.Prepare)
		waitForFirst := p.startTransferWithBalance(p.homeKey, p.remoteKey, 5)
		prepare := waitForPrepare()
		vote := prepare.deliver()
		var prepareCount atomic.Int32
		p.interceptSteps(func(call *stepCall) {
			if call.Type == request.Prepare {
				prepareCount.Add(1)
			}
			call.pass()
		})
		waitForSecond := p.startTransferWithBalance(p.remoteKey, p.homeKey, 2)
		time.Sleep(settleTime)
		require.Zero(p.t, prepareCount.Load())
		prepare.answer(vote)
		require.EqualValues(p.t, -5, waitForFirst().Results[0].Counter)
		require.EqualValues(p.t, 3, waitForSecond().Results[0].Counter)
		require.EqualValues(p.t, 1, prepareCount.Load())
		p.requireTransferred(3)
	})
}

func TestTransaction_LosesItsReservationWhileItsParticipantIsSilent(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForCommit := p.captureStep(request.Commit)
		p.requireOutcome(request.Applied, p.startTransfer(1)())
		commit, waitForPrepare := waitForCommit(), p.captureStep(request.Prepare)
		waitForDebit := p.startTransferWithBalance(p.remoteKey, p.homeKey, 2)
		time.Sleep(settleTime)
		commit.pass()
		prepare := waitForPrepare()
		p.requireOutcome(request.Applied, p.startTransfer(4)())
		prepare.pass()
		require.EqualValues(p.t, 3, waitForDebit().Results[0].Counter)
	})
}
