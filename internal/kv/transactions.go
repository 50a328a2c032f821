package kv

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/txn/attempts"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// storedOverhead approximates the memory of an intent or decision beside its encoding.
	storedOverhead = 64
	// slabSize is small, because one unresolved intent retains a whole slab.
	slabSize = 256
)

// storedIntent is an Intent whose attempt ID, ID and time are not in encoded. Most replicas never decode it.
type storedIntent struct {
	id, preparedAtMs uint64
	encoded          []byte
}

// transactionTable holds a shard's unresolved intents and its decisions that are not yet forgotten, by attempt ID.
//
// Invariants: its content depends only on the applied entries, so it is flushed, copied and checksummed with the
// applied state. Its encodings are immutable. An ID is added once, and removed only while it is present.
type transactionTable struct {
	intents attempts.Table[storedIntent]
	// decisions are encoded without their attempt IDs.
	decisions    attempts.Table[[]byte]
	decisionSize int
	// decoded is nil, or has those of intents that a read has examined. Its messages are immutable.
	decoded map[uint64]*nodev1.Intent
	// oldIntents has the intents with an ID of at most maxOldIntentID, and may have resolved ones.
	oldIntents     []*nodev1.Intent
	maxOldIntentID uint64
	// slab is the unused end of the allocation that has the latest encodings.
	slab []byte
}

func (t *transactionTable) copyEncoding(encoded []byte) (copied []byte) {
	size := len(encoded)
	if size > len(t.slab) {
		t.slab = make([]byte, max(size, slabSize))
	}
	copied, t.slab = t.slab[:size:size], t.slab[size:]
	copy(copied, encoded)
	return copied
}

func newTransactionTable(applied *nodev1.AppliedState) transactionTable {
	var table transactionTable
	for _, intent := range applied.Intents {
		table.intents.AddValue(intent.AttemptId, storedIntent{intent.Id, intent.PreparedAtMs, encodeIntent(intent)})
	}
	for _, decision := range applied.Decisions {
		encoded := appendDecision(nil, decision)
		table.decisions.AddValue(decision.AttemptId, encoded)
		table.decisionSize += storedOverhead + len(encoded)
	}
	return table
}

// prefetchEffect prepares applyTransactionEffect, and ignores an effect with another tag.
func (t *transactionTable) prefetchEffect(next *effect) {
	switch next.tag {
	case tagIntent, tagResolution:
		t.intents.PrefetchSlot(next.attemptID)
	case tagDecision, tagNoDecision:
		t.decisions.PrefetchSlot(next.attemptID)
	}
}

// applyTransactionEffect takes an effect with one of the four tags of transactions.
func (s *State) applyTransactionEffect(next *effect) error {
	t := &s.transactions
	var isValid bool
	switch next.tag {
	case tagIntent:
		isValid = t.intents.AddValue(next.attemptID, storedIntent{next.lastVersion, s.time.Deadline, t.copyEncoding(next.message)})
		s.lastVersion = max(s.lastVersion, next.lastVersion)
	case tagResolution:
		if _, isValid = t.intents.RemoveValue(next.attemptID); t.decoded != nil {
			delete(t.decoded, next.attemptID)
		}
	case tagDecision:
		isValid, t.decisionSize = t.decisions.AddValue(next.attemptID, t.copyEncoding(next.message)), t.decisionSize+storedOverhead+len(next.message)
	default:
		var encoded []byte
		encoded, isValid = t.decisions.RemoveValue(next.attemptID)
		t.decisionSize -= storedOverhead + len(encoded)
	}
	if !isValid {
		isPresent := next.tag == tagIntent || next.tag == tagDecision
		return fmt.Errorf("tag %d names attempt %016x, whose presence is %t, expected the opposite", next.tag, next.attemptID, isPresent)
	}
	return nil
}

// ListIntents returns the intents in the same order on every replica.
func (s *State) ListIntents() (intents []*nodev1.Intent) {
	for attemptID, stored := range s.transactions.intents.ListEntries() {
		intents = append(intents, stored.decodeIntent(attemptID))
	}
	slices.SortFunc(intents, func(a, b *nodev1.Intent) int { return cmp.Compare(a.AttemptId, b.AttemptId) })
	return intents
}

// ListDecisions returns the decisions in the same order on every replica.
func (s *State) ListDecisions() (decisions []*nodev1.Decision) {
	for attemptID, encoded := range s.transactions.decisions.ListEntries() {
		decisions = append(decisions, decodeDecision(attemptID, encoded))
	}
	slices.SortFunc(decisions, func(a, b *nodev1.Decision) int { return cmp.Compare(a.AttemptId, b.AttemptId) })
	return decisions
}

// GetTransactionCounts returns the numbers of intents and decisions.
func (s *State) GetTransactionCounts() (intentCount, decisionCount int) {
	return s.transactions.intents.GetCount(), s.transactions.decisions.GetCount()
}

// GetMaxIntentID returns a bound that no intent so far exceeds, and that every later one does.
func (s *State) GetMaxIntentID() uint64 { return s.lastVersion }

// GetOldestIntent returns nil if there is no intent.
func (s *State) GetOldestIntent() *nodev1.Intent {
	var oldest storedIntent
	var oldestAttemptID uint64
	for attemptID, stored := range s.transactions.intents.ListEntries() {
		if oldest.id == 0 || stored.id < oldest.id {
			oldest, oldestAttemptID = stored, attemptID
		}
	}
	if oldest.id == 0 {
		return nil
	}
	return oldest.decodeIntent(oldestAttemptID)
}

// HasIntentWith reports whether matches accepts a write of any intent.
func (s *State) HasIntentWith(matches func(*nodev1.Intent_Write) bool) bool {
	t := &s.transactions
	if t.decoded == nil && t.intents.GetCount() > 0 {
		t.decoded = map[uint64]*nodev1.Intent{}
	}
	for attemptID, stored := range t.intents.ListEntries() {
		intent := t.decoded[attemptID]
		if intent == nil {
			intent = stored.decodeIntent(attemptID)
			t.decoded[attemptID] = intent
		}
		if slices.ContainsFunc(intent.Writes, matches) {
			return true
		}
	}
	return false
}

// MeetsIntent reports whether an intent may have changed a record that a read or scan would return.
func (s *State) MeetsIntent(task *Task) bool {
	if s.transactions.intents.GetCount() == 0 {
		return false
	}
	covers := task.getKeyFilter()
	return s.HasIntentWith(func(write *nodev1.Intent_Write) bool {
		return write.Mode != nodev1.Intent_MODE_SHARED && covers(aliasString(write.Key))
	})
}

// MeetsOldIntent reports whether an intent with an ID of at most maxIntentID writes a record that a read or scan would return.
// maxIntentID is an earlier result of GetMaxIntentID.
func (s *State) MeetsOldIntent(task *Task, maxIntentID uint64) bool {
	t := &s.transactions
	if t.maxOldIntentID != maxIntentID {
		t.maxOldIntentID, t.oldIntents = maxIntentID, nil
		for attemptID, stored := range t.intents.ListEntries() {
			if stored.id <= maxIntentID {
				t.oldIntents = append(t.oldIntents, stored.decodeIntent(attemptID))
			}
		}
	}
	t.oldIntents = slices.DeleteFunc(t.oldIntents, func(old *nodev1.Intent) bool { return t.intents.GetValue(old.AttemptId).id != old.Id })
	if len(t.oldIntents) == 0 {
		return false
	}
	covers := task.getKeyFilter()
	return slices.ContainsFunc(t.oldIntents, func(old *nodev1.Intent) bool {
		return slices.ContainsFunc(old.Writes, func(write *nodev1.Intent_Write) bool {
			return write.OperationType != 0 && covers(aliasString(write.Key))
		})
	})
}
