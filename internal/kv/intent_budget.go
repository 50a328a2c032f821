package kv

import (
	"github.com/dorellpay/onelog/internal/keyspace"
)

const (
	// A shard begins no intent while its recent intents exceed transactionBudgetFactor times its budget for sessions, or
	// maxTransactionBudget. The same holds for attempts and decisions.
	transactionBudgetFactor = 4
	maxTransactionBudget    = 4 << 20
	// overdueAgeMs is the age from which an intent waits for a failure to end, rather than for a commit.
	overdueAgeMs = 250
	// maxOverdueSize exceeds what one failure leaves: a full budget, and the largest part, which may exceed it.
	maxOverdueSize = 3 * maxTransactionBudget
	// overdueRefreshMs separates two passes over all holders.
	overdueRefreshMs = 50
)

// overdueIntents describes the holders that are older than overdueAgeMs. They have a budget of their own, because no
// refusal of another home's transactions would resolve them. It is computed only while all holders exceed the budget.
type overdueIntents struct {
	size       int
	homeShards map[uint32]bool
	// validUntil is a time of Host.GetElapsedMilli.
	validUntil int64
}

func (e *Evaluator) getTransactionBudget() int {
	return transactionBudgetFactor * min(e.host.GetSessionBudget(), maxTransactionBudget/transactionBudgetFactor)
}

// HasRoomForDecision reports whether the shard may begin an attempt of a write.
func (e *Evaluator) HasRoomForDecision() bool {
	return e.state.transactions.decisionSize <= e.getTransactionBudget()
}

// hasRoomForHolder takes a prepare or a lock. Beyond the budget, a home with an overdue intent gets no other.
func (e *Evaluator) hasRoomForHolder(task *Task) bool {
	excessSize := e.locks.GetSize() - e.getTransactionBudget()
	if excessSize <= 0 {
		return true
	}
	if now := e.host.GetElapsedMilli(); now >= e.overdue.validUntil {
		e.overdue = overdueIntents{homeShards: map[uint32]bool{}, validUntil: now + overdueRefreshMs}
		for holder := range e.locks.ListHolders() {
			if holder.OverdueAt <= now {
				e.overdue.size += holder.Size
				e.overdue.homeShards[keyspace.GetShard(holder.HomeSlot, task.shardCount)] = true
			}
		}
	}
	homeShard := keyspace.GetShard(uint16(task.Request.Step.SenderSlot), task.shardCount)
	return excessSize <= min(e.overdue.size, maxOverdueSize) && !e.overdue.homeShards[homeShard]
}
