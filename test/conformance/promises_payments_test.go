//go:build external && linux

package conformance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	paymentPrefix       = "{pay-"
	paymentAccountCount = 24
	paymentWorkerCount  = 18
	// maxHoldTTL is short, so that captures race with the expiry.
	maxHoldTTL = 1500 * time.Millisecond
)

// payment is a deposit, a transfer, a hold or a capture. Each change of a balance appends the entry "ID DELTA" to its
// account, and the refund of a hold at its expiry "ID DELTA refund". So any state shows which payments it contains.
type payment struct {
	id         int
	message    *onelogv1.Request
	entryCount int
	// ttl is set for a hold, and hold for a capture.
	ttl  time.Duration
	hold *payment
	// response is the first definite one, or else the last. It arrived at endTime.
	startTime, endTime time.Time
	response           *onelogv1.Response
}

type paymentLoad struct {
	t       *testing.T
	clients []history.Client
	mutex   sync.Mutex
	// payments is indexed by ID.
	payments []*payment
}

func newPaymentLoad(t *testing.T, clients []history.Client) *paymentLoad {
	l := &paymentLoad{t: t, clients: clients}
	for account := range paymentAccountCount {
		deposit := l.addPayment()
		deposit.addEntry(account, 300)
		l.sendPayment(deposit, true)
	}
	return l
}

func (l *paymentLoad) addPayment() *payment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payments = append(l.payments, &payment{id: len(l.payments), message: newRequest()})
	return l.payments[len(l.payments)-1]
}

func getPaymentKey(account int, suffix string) string {
	return fmt.Sprintf("%s%d}/%s", paymentPrefix, account, suffix)
}

func newEntry(account, id int, delta int64, suffix string) []*onelogv1.Operation {
	return []*onelogv1.Operation{
		newIncrement(getPaymentKey(account, "balance"), delta),
		newOperation(request.Append, getPaymentKey(account, "entries/"), fmt.Sprintf("%d %d%s", id, delta, suffix)),
	}
}

func (p *payment) addEntry(account int, delta int64) {
	operations := newEntry(account, p.id, delta, "")
	if operations[0].OmitsResults = rand.IntN(2) == 0; delta < 0 {
		operations[0].Min = new(int64)
	}
	p.message.Operations = append(p.message.Operations, operations...)
	p.entryCount++
}

// sendPayment repeats a payment that has an idempotency key through random clients, unless no attempt can have been applied.
func (l *paymentLoad) sendPayment(p *payment, hasKey bool) {
	if p.startTime = time.Now(); hasKey {
		p.message.Idempotency = &onelogv1.Idempotency{Key: fmt.Append(nil, "payment-", p.id)}
	}
	for attempt := 0; attempt == 0 || !l.t.Failed() && time.Since(p.startTime) < 2*recoveryTimeout; attempt++ {
		ctx, cancel := context.WithTimeout(l.t.Context(), 10*time.Millisecond<<rand.IntN(9))
		p.response, p.endTime = l.clients[rand.IntN(len(l.clients))].Do(ctx, p.message), time.Now()
		cancel()
		if isDefinite(p.response) {
			return
		}
		time.Sleep(20 * time.Millisecond)
		if !hasKey || attempt == 0 && p.response.Outcome == request.NotApplied && p.id >= paymentAccountCount {
			return
		}
	}
	assert.True(l.t, l.t.Failed(), "payment %v has no definite outcome: %v", p.message, p.response)
}

func (l *paymentLoad) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range paymentWorkerCount {
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(40 * time.Millisecond)) {
				accounts, amount := rand.Perm(paymentAccountCount), 1+rand.Int64N(100)
				if rand.IntN(2) == 0 && accounts[0] != 0 && accounts[1] != 0 {
					accounts[rand.IntN(2)] = 0 // The hot account.
				}
				if rand.IntN(12) == 0 {
					l.holdAndCapture(accounts[0], accounts[1], amount)
					continue
				}
				transfer := l.addPayment()
				transfer.addEntry(accounts[0], -amount)
				transfer.addEntry(accounts[1], amount)
				l.sendPayment(transfer, rand.IntN(3) != 0)
			}
		})
	}
	workers.Wait()
}

func (l *paymentLoad) holdAndCapture(payer, payee int, amount int64) {
	hold := l.addPayment()
	hold.ttl = (100*time.Millisecond + rand.N(maxHoldTTL-100*time.Millisecond)).Truncate(time.Millisecond)
	hold.addEntry(payer, -amount)
	key := getPaymentKey(payer, fmt.Sprint("holds/", hold.id))
	put := newOperation(request.Put, key, "held")
	put.TtlMs = uint64(hold.ttl.Milliseconds())
	_ = request.SetOnExpiry(put, newEntry(payer, hold.id, amount, " refund")) // It fails only for another type than a put.
	hold.message.Operations = append(hold.message.Operations, put)
	if l.sendPayment(hold, true); hold.response.Outcome != request.Applied || rand.IntN(4) == 0 {
		return
	}
	time.Sleep(time.Until(hold.startTime.Add(hold.ttl - 300*time.Millisecond + rand.N(400*time.Millisecond))))
	capture, removal := l.addPayment(), newOperation(request.Delete, key, "")
	capture.hold, removal.Condition = hold, onelogv1.Condition_CONDITION_PRESENT
	capture.addEntry(payee, amount)
	if credit := capture.message.Operations; rand.IntN(2) == 0 {
		capture.message.Operations = append(capture.message.Operations, removal)
	} else {
		capture.message.Operations = append([]*onelogv1.Operation{removal}, credit...)
	}
	l.sendPayment(capture, true)
}

// ledgerState is the payments' part of one state of the cluster.
type ledgerState struct {
	payments []*payment
	records  map[string]string
	// balances and entrySums are indexed by the account's key prefix, and the counts by payment ID.
	balances, entrySums                   map[string]int64
	entryCounts, refundCounts, holdCounts []int
}

func newLedgerState(payments []*payment) *ledgerState {
	return &ledgerState{payments, map[string]string{}, map[string]int64{}, map[string]int64{},
		make([]int, len(payments)), make([]int, len(payments)), make([]int, len(payments))}
}

// setRecord removes the record if value is empty.
func (s *ledgerState) setRecord(key, value string) {
	s.countRecord(key, s.records[key], -1)
	s.countRecord(key, value, 1)
	if s.records[key] = value; value == "" {
		delete(s.records, key)
	}
}

func (s *ledgerState) countRecord(key, value string, sign int) {
	account, suffix, _ := strings.Cut(key, "/")
	kind, name, _ := strings.Cut(suffix, "/")
	parse := func(text string) int { number, _ := strconv.Atoi(text); return number }
	switch fields := strings.Fields(value); {
	case value == "" || !strings.HasPrefix(key, paymentPrefix):
	case kind == "balance":
		s.balances[account] += int64(sign * parse(value))
	case kind == "holds":
		s.holdCounts[parse(name)] += sign
	case kind == "entries":
		s.entrySums[account] += int64(sign * parse(fields[1]))
		if len(fields) == 3 {
			s.refundCounts[parse(fields[0])] += sign
		} else {
			s.entryCounts[parse(fields[0])] += sign
		}
	}
}

// checkState requires a state that the cluster can have had after notBefore and, unless that is zero, before notAfter.
func (s *ledgerState) checkState(r *report, name string, notBefore, notAfter time.Time) {
	for account, balance := range s.balances {
		r.check(ruleBalances, balance == s.entrySums[account] && balance >= 0, "%s: %s has %d, and entries of %d", name, account, balance, s.entrySums[account])
	}
	// A state that has a payment is later than its start.
	captureCounts := map[int]int{}
	for id, p := range s.payments {
		if s.entryCounts[id] != 0 && p.startTime.After(notBefore) {
			notBefore = p.startTime
		}
		if p.hold != nil {
			captureCounts[p.hold.id] += s.entryCounts[id]
		}
	}
	r.check(ruleNoLaterWrite, notAfter.IsZero() || notBefore.Before(notAfter), "%s has a payment of %v, expected none after %v", name, notBefore, notAfter)
	whole, unapplied, acknowledged, holds := r.getResult(ruleWholeAndOnce), r.getResult(ruleNoUnappliedWrite), r.getResult(ruleNoLostWrite), r.getResult(ruleHoldEndsOnce)
	for id, p := range s.payments {
		count, outcome := s.entryCounts[id], p.response.Outcome
		describe := func() string {
			return fmt.Sprintf("%s has %d entries, %d refunds, %d holds and %d captures of %v, which returned %v between %v and %v",
				name, count, s.refundCounts[id], s.holdCounts[id], captureCounts[id], p.message, p.response, p.startTime, p.endTime)
		}
		whole.check(count == 0 || count == p.entryCount, describe)
		if outcome == request.Applied && p.endTime.Before(notBefore) {
			acknowledged.check(count != 0, describe)
		} else if outcome != request.Applied && outcome != request.Unknown {
			unapplied.check(count == 0, describe)
		}
		if p.ttl != 0 {
			holds.check(s.holdCounts[id]+s.refundCounts[id]+captureCounts[id] == count, describe)
		}
	}
}
