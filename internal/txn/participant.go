package txn

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// queryDelayTicks is the age of a holder at its first query, and the time from a query's response to the next.
const queryDelayTicks = 5

// Participant finds the outcome of the intents and read locks that no message of their home ends, for one term of one shard.
//
// Invariant: an intent is resolved only as its home has answered. No timeout aborts one.
type Participant struct {
	Caller  Caller
	Locks   *lock.Table
	Intents Intents
}

// Intents is the applied state of a participant.
type Intents interface {
	// GetOrigin returns zero values unless the attempt has an intent with writes.
	GetOrigin(attemptID uint64) (origin []byte, preparedAtMs uint64)
	// MayHaveLostResolution reports whether a recovery may have brought the attempt's intent back after its commit.
	MayHaveLostResolution(attemptID uint64) bool
}

// SendWounds tells their homes which holders a request of higher priority has begun to wait for.
func (p Participant) SendWounds() {
	for _, holder := range p.Locks.TakeWounded() {
		if p.isHeld(holder) {
			p.sendQuery(holder, func() {})
		}
	}
}

// Tick asks for the outcome of old holders, and reports whether there is any holder.
func (p Participant) Tick() (isBusy bool) {
	for holder := range p.Locks.ListHolders() {
		isBusy = true
		if holder.TickCount++; holder.TickCount == queryDelayTicks {
			p.sendQuery(holder, func() { holder.TickCount = 0 })
		}
	}
	return isBusy
}

func (p Participant) isHeld(holder *lock.Holder) bool {
	return p.Locks.FindHolder(holder.AttemptID) == holder
}

// sendQuery calls onEnd after the last step that follows from the query.
func (p Participant) sendQuery(holder *lock.Holder, onEnd func()) {
	stepType, slot := request.Query, keyspace.GetSlot(holder.GetFirstKey())
	if holder.IsWounded {
		stepType = request.Wound
	}
	query := newStep(stepType, holder.HomeSlot, holder.AttemptID, holder.IntentID)
	query.SenderSlot = slot
	query.Origin, query.PreparedAtMs = p.Intents.GetOrigin(holder.AttemptID)
	p.Caller.SendStep(request.ClassInternal, query, func(answer *onelogv1.Response) {
		switch {
		case !p.isHeld(holder):
		case !holder.IsLogged && answer.Outcome != request.ConditionFailed:
			// The read has ended, or its home is unreachable.
			p.Locks.Release(holder, 0)
		case answer.Outcome != request.Applied, answer.IntentId != holder.IntentID && !answer.IsAbortProven && p.Intents.MayHaveLostResolution(holder.AttemptID):
			if answer.Outcome != request.ConditionFailed || p.Intents.MayHaveLostResolution(holder.AttemptID) {
				p.Locks.MarkStuck(holder)
			}
			onEnd()
		default:
			outcome := request.Abort
			if answer.IntentId == holder.IntentID {
				outcome = request.Commit
			}
			p.Caller.SendStep(request.ClassInternal, newStep(outcome, slot, holder.AttemptID, holder.IntentID), func(*onelogv1.Response) { onEnd() })
		}
	})
}
