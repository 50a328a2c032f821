//go:build external && linux

package conformance_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The rules that a record must keep. The numbers are those of docs/concepts/guarantees.md.
const (
	ruleNoLostWrite             = "1: an acknowledged write is present"
	ruleNoUnappliedWrite        = "2: a refused or declined write is absent"
	ruleCounterBounds           = "2: an overloaded counter matches its outcomes"
	ruleCurrentRead             = "2: a replica's linearizable read is current"
	ruleReturnedBalance         = "2: a returned balance is the feed's"
	ruleNoEarlyExpiry           = "2: a hold lasts for its TTL"
	ruleHoldEndsOnce            = "2: a hold is open, captured or refunded"
	ruleCaughtUp                = "3: a stale read has the writes before the restart"
	ruleStaleAge                = "3: a stale read is at most 10 s old"
	ruleNoMinorityAnswer        = "4: a minority gives no answer"
	ruleRejoin                  = "5: a node is ready within 30 s"
	ruleNoVoteOfLostDisk        = "6: an empty or old disk completes no majority"
	ruleSharedSyncs             = "7: shards share syncs"
	ruleLogBudgets              = "8: the log keeps its size beside a held flush"
	ruleProgressBesideHeldFlush = "8: other shards write beside a held flush"
	ruleProgressInRebuild       = "9: all shards write during a rebuild"
	ruleWholeAndOnce            = "10: a transaction is applied whole and once"
	ruleBalances                = "10: a balance is the sum of its entries"
	ruleOtherShardsProgress     = "10: a shard with a majority writes"
	ruleFeedOrder               = "11: changes are in order, and none repeats"
	ruleFeedComplete            = "11: the feed ends in the final state"
	ruleFeedIdentity            = "11: a change has its request's idempotency key"
	ruleNoLaterWrite            = "12: a restore point has no later write"
)

const (
	maxRejoinDuration = 30 * time.Second
	maxStaleAge       = 10 * time.Second
	// maxWriteGap is the longest time without a write that counts as progress.
	maxWriteGap = 5 * time.Second
)

type ruleResult struct {
	checkedCount, violationCount int
	examples                     []string
}

func (r *ruleResult) check(isValid bool, describe func() string) {
	if r.checkedCount++; !isValid {
		if r.violationCount++; len(r.examples) < 5 {
			r.examples = append(r.examples, describe())
		}
	}
}

// report has the result of each rule, and measurements.
type report struct {
	results map[string]*ruleResult
	notes   []string
}

func (r *report) getResult(rule string) *ruleResult {
	r.results[rule] = cmp.Or(r.results[rule], &ruleResult{})
	return r.results[rule]
}

func (r *report) check(rule string, isValid bool, format string, arguments ...any) {
	r.getResult(rule).check(isValid, func() string { return fmt.Sprintf(format, arguments...) })
}

func (r *report) addNote(format string, arguments ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, arguments...))
}

func (r *report) countViolations() (count int) {
	for _, result := range r.results {
		count += result.violationCount
	}
	return count
}

func (r *report) String() string {
	lines := slices.Clone(r.notes)
	for _, rule := range slices.Sorted(maps.Keys(r.results)) {
		result := r.results[rule]
		lines = append(lines, fmt.Sprintf("%-52s %10d checked, %d violations", rule, result.checkedCount, result.violationCount))
		lines = append(lines, result.examples...)
	}
	return strings.Join(lines, "\n")
}

type promiseCheck struct {
	name        string
	checkRecord func(*runRecord, *report)
	alterations []alteration
}

func (c promiseCheck) run(record *runRecord) *report {
	r := &report{results: map[string]*ruleResult{}}
	c.checkRecord(record, r)
	return r
}

var promiseChecks = []promiseCheck{
	{"history", checkHistory, historyAlterations},
	{"final state", checkFinalState, finalStateAlterations},
	{"replicas and outages", checkProbes, probeAlterations},
	{"nodes", checkNodes, nodeAlterations},
	{"feeds", checkFeeds, feedAlterations},
	{"backups, exports and restores", checkCopies, copyAlterations},
}

func checkHistory(record *runRecord, r *report) {
	checked, _ := history.Check(record.calls, history.CheckOptions{}) // It writes no files.
	r.addNote("%d calls; writes: %d acknowledged, %d unknown, %d not applied",
		checked.OperationCount, checked.AcknowledgedWriteCount, checked.UnknownWriteCount, checked.NotAppliedWriteCount)
	for _, result := range checked.Checks {
		r.results[result.Name] = &ruleResult{result.CheckedCount, result.ViolationCount, result.Examples}
	}
}

func checkFinalState(record *runRecord, r *report) {
	state, outcomeCounts := record.finalState, map[onelogv1.Outcome]int{}
	state.loadLedger(record.payments.payments).checkState(r, state.name, state.notBefore, time.Time{})
	for _, p := range record.payments.payments {
		if outcomeCounts[p.response.Outcome]++; p.hold != nil && p.response.Outcome == request.ConditionFailed {
			age := p.endTime.Sub(p.hold.startTime)
			r.check(ruleNoEarlyExpiry, age > p.hold.ttl-50*time.Millisecond, "hold %d with a TTL of %v was gone after %v", p.hold.id, p.hold.ttl, age)
		}
	}
	var appliedSum, unknownSum int64
	for index := range floodCounterCount {
		// An export lists every key, so only a counter without increments is absent.
		value, _ := strconv.ParseInt(state.records[getFloodKey(index)], 10, 64)
		applied, unknown := record.flood.appliedCounts[index].Load(), record.flood.unknownCounts[index].Load()
		r.check(ruleCounterBounds, value >= applied && value <= applied+unknown, "%s is %d after %d applied and %d unknown increments", getFloodKey(index), value, applied, unknown)
		appliedSum, unknownSum = appliedSum+applied, unknownSum+unknown
	}
	r.addNote("payments: %v; flood: %d applied, %d unknown, %d refused as overloaded", outcomeCounts, appliedSum/2, unknownSum/2, record.flood.overloadedCount.Load())
}

func checkProbes(record *runRecord, r *report) {
	acknowledged := make([][]probeCall, promiseShardCount+1)
	for shard, writes := range record.probes.writes {
		acknowledged[shard] = slices.DeleteFunc(slices.Clone(writes), func(write probeCall) bool { return !write.isApplied })
	}
	getValueAt := func(shard uint32, moment time.Time) int64 {
		writes := acknowledged[shard]
		if count := sort.Search(len(writes), func(index int) bool { return !writes[index].endTime.Before(moment) }); count > 0 {
			return writes[count-1].value
		}
		return 0
	}
	for _, call := range slices.Concat(slices.Concat(record.probes.writes...), slices.Concat(record.probes.reads...)) {
		requireValue := func(rule string, expected int64) {
			r.getResult(rule).check(call.value >= expected, func() string { return fmt.Sprintf("%+v, expected at least %d", call, expected) })
		}
		switch {
		case !call.isApplied:
		case call.nodeID == 0:
			requireValue(ruleNoLostWrite, getValueAt(call.shard, call.startTime)+1)
		case !call.isStale:
			requireValue(ruleCurrentRead, getValueAt(call.shard, call.startTime))
		default:
			requireValue(ruleStaleAge, getValueAt(call.shard, call.startTime.Add(-maxStaleAge)))
			for _, start := range slices.Backward(record.faults.starts) {
				if start.nodeID == call.nodeID && start.time.Before(call.startTime) {
					requireValue(ruleCaughtUp, getValueAt(call.shard, start.time))
					break
				}
			}
		}
		for _, window := range record.faults.windows {
			if rule := window.findRefusalRule(call, record.probes.cluster.placement[call.shard-1]); rule != "" {
				r.getResult(rule).check(!call.isApplied, func() string { return fmt.Sprintf("%+v in %+v", call, window) })
			}
		}
	}
	for _, window := range record.faults.windows {
		if window.progressRule != "" {
			window.checkProgress(r, acknowledged, record.probes.cluster.placement)
		}
	}
}

// hasMajority considers only the group of nodeID, unless that is 0.
func (w faultWindow) hasMajority(replicas []uint32, nodeID uint32) bool {
	return slices.ContainsFunc(w.groups, func(group []uint32) bool {
		voters := slices.DeleteFunc(slices.Clone(replicas), func(replica uint32) bool { return replica == w.lostNodeID || !slices.Contains(group, replica) })
		return len(voters) > len(replicas)/2 && (nodeID == 0 || slices.Contains(group, nodeID))
	})
}

// findRefusalRule returns the rule by which call must fail, or "".
func (w faultWindow) findRefusalRule(call probeCall, replicas []uint32) string {
	switch {
	case call.isStale || call.startTime.Before(w.startTime) || call.endTime.After(w.endTime) || w.hasMajority(replicas, call.nodeID):
		return ""
	case slices.Contains(replicas, w.lostNodeID):
		return ruleNoVoteOfLostDisk
	}
	return ruleNoMinorityAnswer
}

func (w faultWindow) checkProgress(r *report, acknowledged [][]probeCall, placement [][]uint32) {
	var longestGap time.Duration
	for shard := uint32(1); shard <= promiseShardCount; shard++ {
		if shard == w.heldShard || !w.hasMajority(placement[shard-1], 0) {
			continue
		}
		gap, lastTime := time.Duration(0), w.startTime
		for _, write := range acknowledged[shard] {
			if write.endTime.After(w.startTime) && write.endTime.Before(w.endTime) {
				gap, lastTime = max(gap, write.endTime.Sub(lastTime)), write.endTime
			}
		}
		gap = max(gap, w.endTime.Sub(lastTime))
		r.check(w.progressRule, gap < maxWriteGap && lastTime != w.startTime, "%s: shard %d took no write for %v", w.name, shard, gap)
		longestGap = max(longestGap, gap)
	}
	r.addNote("%s: longest time without a write in a shard with a majority: %v of %v", w.name, longestGap.Round(time.Millisecond), w.endTime.Sub(w.startTime).Round(time.Millisecond))
}

func checkNodes(record *runRecord, r *report) {
	var slowest rejoin
	for _, current := range record.faults.rejoins {
		r.check(ruleRejoin, current.duration <= maxRejoinDuration, "%s took %v", current.name, current.duration)
		if current.duration > slowest.duration {
			slowest = current
		}
	}
	var largest logSample
	for _, sample := range record.faults.logSamples {
		// The budgets are exceeded while flushes are in progress. A pinned log would reach twice the retention budget.
		r.check(ruleLogBudgets, sample.logBytes <= retentionBytes+4*segmentBytes && sample.replayBytes <= 2*replayBytes, "%+v", sample)
		largest = logSample{max(largest.logBytes, sample.logBytes), max(largest.replayBytes, sample.replayBytes)}
	}
	r.check(ruleSharedSyncs, record.faults.entriesPerSync > 1.1, "%.2f entries per sync", record.faults.entriesPerSync)
	r.addNote("slowest rejoin: %s, %v; largest log: %+v; %.2f entries per sync", slowest.name, slowest.duration, largest, record.faults.entriesPerSync)
}

func checkFeeds(record *runRecord, r *report) {
	expected := maps.Clone(record.finalState.records)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, paymentPrefix) })
	for _, feed := range record.feeds {
		replica, ledger, cutCount, balances := feedtest.NewReplica(), newLedgerState(record.payments.payments), 0, map[string]string{}
		for _, batch := range feed.batches {
			err := replica.ApplyBatch(batch)
			r.check(ruleFeedOrder, err == nil, "%s: %v", feed.name, err)
			for _, set := range batch.ChangeSets {
				for _, change := range set.Changes {
					ledger.setRecord(string(change.Key), string(change.Value))
					balances[fmt.Sprintf("%s %d", change.Key, change.Version)] = string(change.Value)
					if id, isKeyed := strings.CutPrefix(string(set.IdempotencyKey), "payment-"); isKeyed && strings.Contains(string(change.Key), "/entries/") {
						r.check(ruleFeedIdentity, strings.HasPrefix(string(change.Value), id+" "), "%s: %v", feed.name, set)
					}
				}
			}
			if batch.Cut != nil {
				cutCount++
				ledger.checkState(r, fmt.Sprint("cut ", cutCount, " of ", feed.name), feed.startTime, time.Time{})
			}
		}
		failure := feed.batches[len(feed.batches)-1].Failure
		r.addNote("%s: %d changes, %d cuts, failure: %v", feed.name, replica.ChangeCount, cutCount, failure)
		// A consumer that falls behind the retention budget is told so.
		if failure.GetCode() != "cursor_expired" {
			r.check(ruleFeedComplete, failure == nil && maps.Equal(ledger.records, expected), "%s has %d records, expected %d: %v", feed.name, len(ledger.records), len(expected), failure)
		}
		for _, p := range record.payments.payments {
			if first := p.message.Operations[0]; p.response.Outcome == request.Applied && first.Type == request.Increment && !first.OmitsResults {
				result := p.response.Results[0]
				if value, found := balances[fmt.Sprintf("%s %d", first.Key, result.Version)]; found {
					r.check(ruleReturnedBalance, value == fmt.Sprint(result.Counter), "%s has %s for %v of %v", feed.name, value, result, p.message)
				}
			}
		}
	}
}

func checkCopies(record *runRecord, r *report) {
	r.addNote("%d states", len(record.copies))
	for _, state := range record.copies {
		state.loadLedger(record.payments.payments).checkState(r, state.name, state.notBefore, state.notAfter)
	}
}
