package kv

import (
	"fmt"
	"maps"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// transactionTable holds a shard's unresolved intents and its decisions that are not yet forgotten.
//
// Invariants: its content depends only on the applied entries, so it is flushed, copied and checksummed with the
// applied state. Its messages are immutable. An ID is added once, and removed only while it is present.
type transactionTable struct {
	intents map[uint64]*nodev1.Intent
	// decisions is indexed by attempt ID.
	decisions map[uint64]*nodev1.Decision
}

func newTransactionTable(applied *nodev1.AppliedState) transactionTable {
	table := transactionTable{intents: map[uint64]*nodev1.Intent{}, decisions: map[uint64]*nodev1.Decision{}}
	for _, intent := range applied.Intents {
		table.intents[intent.Id] = intent
	}
	for _, decision := range applied.Decisions {
		table.decisions[decision.AttemptId] = decision
	}
	return table
}

// applyEffect takes an effect with one of the four tags of transactions.
func (t *transactionTable) applyEffect(next *effect) error {
	switch next.tag {
	case tagIntent:
		return addMessage(t.intents, &nodev1.Intent{}, (*nodev1.Intent).GetId, next.message)
	case tagResolution:
		return removeMessage(t.intents, next.id)
	case tagDecision:
		return addMessage(t.decisions, &nodev1.Decision{}, (*nodev1.Decision).GetAttemptId, next.message)
	default:
		return removeMessage(t.decisions, next.id)
	}
}

func addMessage[M interface{ UnmarshalVT([]byte) error }](messages map[uint64]M, message M, getID func(M) uint64, encoded []byte) error {
	if err := message.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	id := getID(message)
	if _, exists := messages[id]; exists {
		return fmt.Errorf("add %T %016x: the ID is already present", message, id)
	}
	messages[id] = message
	return nil
}

func removeMessage[M any](messages map[uint64]M, id uint64) error {
	if message, exists := messages[id]; !exists {
		return fmt.Errorf("remove %T %016x: the ID is absent", message, id)
	}
	delete(messages, id)
	return nil
}

// listByID returns the messages in the same order on every replica.
func listByID[M any](messages map[uint64]M) (list []M) {
	for _, id := range slices.Sorted(maps.Keys(messages)) {
		list = append(list, messages[id])
	}
	return list
}
