package bench

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// hotRank is the account that takes part in half of the transfers of transfer-hot, and in all of a workload with a sharedDelta.
	hotRank = 0
	// maxTransferAccountCount includes the debtor.
	maxTransferAccountCount = 5
)

// samples keeps its first elements, and then replaces them at random. It is safe for concurrent use.
type samples[T any] struct {
	mutex    sync.Mutex
	elements []T
}

func (s *samples[T]) addSample(element T, stamp uint64, maxCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.elements) < maxCount {
		s.elements = append(s.elements, element)
	} else {
		s.elements[mixBits(stamp)%uint64(maxCount)] = element
	}
}

// sampledTransfer is an applied transfer, with the result of its debit.
type sampledTransfer struct {
	debtorRank, creditorRank uint32
	stamp                    uint64
	sent                     time.Duration
	debit                    authorization
}

// drawParties sets two different accounts: c.rank is the debtor, and flow.merchantRank the creditor.
func (c *call) drawParties() {
	g, hasHotAccount := c.generator, c.load.hasHotAccount
	for (hasHotAccount || c.load.sharedDelta != 0) && c.rank == hotRank {
		c.rank = g.drawRank()
	}
	if c.load.sharedDelta != 0 {
		c.flow.merchantRank = c.load.getLaterRank(c.rank, 1+c.stamp>>20%(c.load.KeyCount-maxTransferAccountCount+1))
		return
	}
	otherRank := uint32(hotRank)
	if !hasHotAccount || g.random.IntN(2) == 0 {
		for otherRank = g.drawRank(); otherRank == c.rank || hasHotAccount && otherRank == hotRank; {
			otherRank = g.drawRank()
		}
	}
	if c.flow.merchantRank = otherRank; g.random.IntN(2) == 0 {
		c.rank, c.flow.merchantRank = otherRank, c.rank
	}
}

// getLaterRank counts cyclically, and skips hotRank.
func (p *plan) getLaterRank(rank uint32, distance uint64) uint32 {
	return uint32((uint64(rank)-1+distance)%(p.KeyCount-1)) + 1
}

// listLaterIncrements yields the rank and the delta of each operation after a debit. Their sum is the debit's amount.
// With a sharedDelta, the creditor is followed by 0 to 2 further creditors, among which the shared account has any position.
func (c *call) listLaterIncrements(yield func(rank uint32, delta int64) bool) {
	if c.load.sharedDelta == 0 {
		yield(c.flow.merchantRank, getAmount(c.stamp))
		return
	}
	furtherCount := c.stamp >> 48 % (maxTransferAccountCount - 2)
	for index := range furtherCount + 1 {
		delta := int64(1)
		if index == 0 {
			delta = getAmount(c.stamp) - c.load.sharedDelta - int64(furtherCount)
		}
		if !yield(c.load.getLaterRank(c.flow.merchantRank, index), delta) || index == c.stamp>>56%(furtherCount+1) && !yield(hotRank, c.load.sharedDelta) {
			return
		}
	}
}

// reserveLaterCredit registers the other side of a debit: the later increments of a transfer, or the refund of a hold.
func (c *call) reserveLaterCredit(isProbe bool) {
	reserve := func(rank uint32, delta int64) bool {
		if isProbe {
			delta = 0
		}
		c.load.model.reserveCredit(rank, delta)
		return true
	}
	if c.kind == transferMoney {
		c.drawParties()
		c.listLaterIncrements(reserve)
	} else {
		reserve(c.rank, getAmount(c.stamp))
	}
}

// reserveCredit registers an increment whose answer has no balance.
func (m *model) reserveCredit(rank uint32, amount int64) {
	s, a := m.lockAccount(rank)
	defer s.Unlock()
	a.addPending(amount, 1)
	a.isTouched = true
}

// settleCredit ends a credit of reserveCredit, unless its outcome is unknown.
func (m *model) settleCredit(rank uint32, amount int64, outcome onelogv1.Outcome) {
	if outcome == request.Unknown {
		return
	}
	s, a := m.lockAccount(rank)
	defer s.Unlock()
	a.addPending(amount, -1)
	if outcome == request.Applied {
		a.credited, a.debited = a.credited+max(amount, 0), a.debited+max(-amount, 0)
	}
}

func (c *call) omitsBalance() bool { return c.kind == transferMoney && !c.load.ReturnsBalance }

func (b *requestBuffer) buildTransfer(c *call) {
	b.buildIncrement(c)
	b.operations[0].OmitsResults = c.omitsBalance()
	b.buildCredit(c)
	b.setRandomIdentity(c)
}

// buildCredit puts the later increments after the first operation.
func (b *requestBuffer) buildCredit(c *call) {
	count := 1
	for rank, delta := range c.listLaterIncrements {
		operation := &b.operations[count]
		*operation = onelogv1.Operation{Type: request.Increment, Key: c.load.dataset.appendBalanceKey(b.keys[count][:0], rank), Delta: delta}
		if rank == hotRank && c.load.sharedDelta < 0 {
			operation.Min = &b.minBalance
		}
		b.operationPointers[count], count = operation, count+1
	}
	b.request.Operations = b.operationPointers[:count]
}

// setRandomIdentity gives the request an idempotency key of 16 random bytes that an HTTP header can carry.
func (b *requestBuffer) setRandomIdentity(c *call) {
	var bits [12]byte
	binary.LittleEndian.PutUint64(bits[:], mixBits(c.stamp+uint64(c.kind)))
	binary.LittleEndian.PutUint32(bits[8:], uint32(c.stamp))
	b.setIdentity(c, base64.RawURLEncoding.AppendEncode(b.idempotencyKey[:0], bits[:]))
}

// settleTransfer updates the creditors. The credit of a probe was never pending, so the checks reveal it.
func (c *call) settleTransfer(outcome onelogv1.Outcome, results []*onelogv1.Result) {
	if !c.isProbe {
		for rank, delta := range c.listLaterIncrements {
			c.load.model.settleCredit(rank, delta, outcome)
		}
	}
	if outcome == request.Applied && c.stamp%tokenSampleInterval == 0 {
		debit := authorization{results[0].Counter, results[0].Version}
		c.load.model.transfers.addSample(sampledTransfer{c.rank, c.flow.merchantRank, c.stamp, c.scheduled, debit}, c.stamp, maxRepeatCount)
	}
}

// verifyTransferRepeats sends recent transfers again, and expects their first results. The balances reveal one without a result.
func (l *Load) verifyTransferRepeats(ctx context.Context, result *Verification) error {
	var recent []sampledTransfer
	for _, t := range l.model.transfers.elements {
		if l.isRepeatable(t.sent) {
			recent = append(recent, t)
		}
	}
	result.RepeatCount += uint64(len(recent))
	return l.runRepeats(ctx, "repeat transfers", len(recent), func(index int) batchItem {
		t, buffer := &recent[index], new(requestBuffer)
		buffer.buildRequest(&call{load: l, callState: callState{
			kind: transferMoney, rank: t.debtorRank, stamp: t.stamp, delta: -getAmount(t.stamp), flow: flow{merchantRank: t.creditorRank},
		}})
		return batchItem{&buffer.request, func(results []*onelogv1.Result) {
			if actual := (authorization{results[0].Counter, results[0].Version}); actual != t.debit {
				l.model.addViolation(buffer.getKey(), fmt.Errorf("repeat returned %+v, expected %+v", actual, t.debit))
			}
		}}
	})
}
