//go:build external && linux

package conformance_test

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// alteration turns a valid record into one that breaks rule.
type alteration struct {
	rule  string
	apply func(*runRecord) (undo func())
}

func replaceValue[Value any](target *Value, value Value) (undo func()) {
	original := *target
	*target = value
	return func() { *target = original }
}

// findLast returns the address of the last element that matches, and panics if there is none.
func findLast[Element any](elements []Element, isMatch func(Element) bool) *Element {
	for index, element := range slices.Backward(elements) {
		if isMatch(element) {
			return &elements[index]
		}
	}
	panic("the record has no element to alter")
}

// alterRead gives the key with suffix a value that nobody wrote: in the final read of a partition key, or in an earlier audit of the ledger.
func alterRead(isInLedger bool, suffix string) func(*runRecord) func() {
	return func(record *runRecord) func() {
		read := *findLast(record.calls, func(call *history.Call) bool {
			return call.IsFinalRead != isInLedger && call.IsInLedger == isInLedger && len(call.Request.Operations) > 4 && call.GetOutcome() == request.Applied &&
				strings.HasSuffix(string(call.Request.Operations[0].Key), suffix) && call.Summarize().Response.Results[0].Version != 0
		})
		return replaceValue(&read.Summarize().Response.Results[0].Value, []byte("987654321"))
	}
}

var historyAlterations = []alteration{
	{history.CheckLinearizable, alterRead(false, "balance")},
	{history.CheckExactlyOnce, alterRead(false, "balance")},
	{history.CheckSerializable, alterRead(true, "register")},
	{history.CheckConservation, alterRead(true, "balance")},
}

// alterRecords edits a copy of the state's records.
func alterRecords(state *storedState, edit func(records map[string]string)) func() {
	records := maps.Clone(state.records)
	edit(records)
	return replaceValue(&state.records, records)
}

// findEntryKey returns the key of a refund, or of an entry of a transfer.
func findEntryKey(record *runRecord, records map[string]string, isRefund bool) string {
	for key, value := range records {
		if strings.HasPrefix(key, paymentPrefix) && strings.Contains(key, "/entries/") {
			ledger := storedState{records: map[string]string{key: value}}.loadLedger(record.payments.payments)
			if id := slices.Index(ledger.entryCounts, 1); isRefund && id < 0 || !isRefund && id >= 0 && record.payments.payments[id].entryCount == 2 {
				return key
			}
		}
	}
	panic("the state has no entry to alter")
}

func findLastPayment(record *runRecord, outcome onelogv1.Outcome, isCapture bool) *payment {
	return *findLast(record.payments.payments, func(p *payment) bool { return p.response.Outcome == outcome && (p.hold != nil) == isCapture })
}

var finalStateAlterations = []alteration{
	{ruleNoLostWrite, func(r *runRecord) func() {
		return replaceValue(&findLastPayment(r, request.ConditionFailed, false).response.Outcome, request.Applied)
	}},
	{ruleNoUnappliedWrite, func(r *runRecord) func() {
		return replaceValue(&findLastPayment(r, request.Applied, false).response.Outcome, request.NotApplied)
	}},
	{ruleNoEarlyExpiry, func(r *runRecord) func() {
		return replaceValue(&findLastPayment(r, request.ConditionFailed, true).hold.ttl, time.Hour)
	}},
	{ruleWholeAndOnce, func(r *runRecord) func() {
		return alterRecords(&r.finalState, func(records map[string]string) { delete(records, findEntryKey(r, records, false)) })
	}},
	{ruleHoldEndsOnce, func(r *runRecord) func() {
		return alterRecords(&r.finalState, func(records map[string]string) {
			key := findEntryKey(r, records, true)
			records[key+"0"] = records[key]
		})
	}},
	{ruleBalances, func(r *runRecord) func() {
		return alterRecords(&r.finalState, func(records map[string]string) { records[getPaymentKey(0, "balance")] += "1" })
	}},
	{ruleCounterBounds, func(r *runRecord) func() {
		return alterRecords(&r.finalState, func(records map[string]string) { delete(records, getFloodKey(0)) })
	}},
}

func alterLastRead(isStale bool) func(*runRecord) func() {
	return func(r *runRecord) func() {
		return replaceValue(&findLast(r.probes.reads[1], func(read probeCall) bool { return read.isApplied && read.isStale == isStale }).value, 1)
	}
}

// answerRefusedWrite turns a write that rule refuses into a success.
func answerRefusedWrite(rule string) alteration {
	return alteration{rule, func(r *runRecord) func() {
		isRefused := func(write probeCall) bool {
			return slices.ContainsFunc(r.faults.windows, func(w faultWindow) bool {
				return w.findRefusalRule(write, r.probes.cluster.placement[write.shard-1]) == rule
			})
		}
		writes := *findLast(r.probes.writes, func(writes []probeCall) bool { return slices.ContainsFunc(writes, isRefused) })
		return replaceValue(&findLast(writes, isRefused).isApplied, true)
	}}
}

func removeWrites(rule string) alteration {
	return alteration{rule, func(r *runRecord) func() { return replaceValue(&r.probes.writes, nil) }}
}

var probeAlterations = []alteration{
	{ruleCurrentRead, alterLastRead(false)}, {ruleCaughtUp, alterLastRead(true)}, {ruleStaleAge, alterLastRead(true)},
	answerRefusedWrite(ruleNoMinorityAnswer), answerRefusedWrite(ruleNoVoteOfLostDisk),
	removeWrites(ruleOtherShardsProgress), removeWrites(ruleProgressInRebuild), removeWrites(ruleProgressBesideHeldFlush),
}

var nodeAlterations = []alteration{
	{ruleRejoin, func(r *runRecord) func() {
		return replaceValue(&r.faults.rejoins[0].duration, maxRejoinDuration+time.Second)
	}},
	{ruleSharedSyncs, func(r *runRecord) func() { return replaceValue(&r.faults.entriesPerSync, 1) }},
	{ruleLogBudgets, func(r *runRecord) func() { return replaceValue(&r.faults.logSamples[0].logBytes, 2*retentionBytes) }},
}

// alterFeed keeps only the first feed, with edited batches.
func alterFeed(edit func([]*onelogv1.ChangeBatch) []*onelogv1.ChangeBatch) func(*runRecord) func() {
	return func(r *runRecord) func() {
		altered := *r.feeds[0]
		altered.consumer = &consumer{batches: edit(slices.Clone(altered.batches))}
		return replaceValue(&r.feeds, []*recordedFeed{&altered})
	}
}

func findBatchWithChanges(batches []*onelogv1.ChangeBatch) int {
	return slices.IndexFunc(batches, func(batch *onelogv1.ChangeBatch) bool {
		return len(batch.ChangeSets) > 0 && !batch.ChangeSets[0].IsSnapshot
	})
}

var feedAlterations = []alteration{
	{ruleFeedOrder, alterFeed(func(batches []*onelogv1.ChangeBatch) []*onelogv1.ChangeBatch {
		index := findBatchWithChanges(batches)
		return slices.Insert(batches, index, batches[index])
	})},
	{ruleFeedComplete, alterFeed(func(batches []*onelogv1.ChangeBatch) []*onelogv1.ChangeBatch {
		return batches[:findBatchWithChanges(batches)]
	})},
	// A cut after every batch divides transactions.
	{ruleWholeAndOnce, alterFeed(func(batches []*onelogv1.ChangeBatch) []*onelogv1.ChangeBatch {
		for index, batch := range batches[:min(len(batches), 500)] {
			batches[index] = &onelogv1.ChangeBatch{ChangeSets: batch.ChangeSets, Cut: &onelogv1.Cut{}}
		}
		return batches
	})},
	{ruleFeedIdentity, alterFeed(func(batches []*onelogv1.ChangeBatch) []*onelogv1.ChangeBatch {
		index := findBatchWithChanges(batches)
		batches[index] = batches[index].CloneVT()
		batches[index].ChangeSets[0].IdempotencyKey = []byte("payment-0")
		return batches
	})},
	{ruleReturnedBalance, func(r *runRecord) func() {
		last := *findLast(r.payments.payments[:500], func(p *payment) bool {
			return p.response.Outcome == request.Applied && p.response.Results[0].Counter != 0
		})
		return replaceValue(&last.response.Results[0].Counter, -1)
	}},
}

var copyAlterations = []alteration{
	{ruleNoLostWrite, func(r *runRecord) func() { return replaceValue(&r.copies[0].notBefore, r.finalState.notBefore) }},
	{ruleNoLaterWrite, func(r *runRecord) func() {
		return replaceValue(&r.copies[0].notAfter, r.payments.payments[0].startTime)
	}},
	{ruleWholeAndOnce, func(r *runRecord) func() {
		return alterRecords(&r.copies[0], func(records map[string]string) { delete(records, findEntryKey(r, records, false)) })
	}},
}
