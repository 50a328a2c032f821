package txn

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/attempts"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Host is the leader of a home shard. A transaction belongs to the Coordinator from BeginAttempt, and from an
// EndAttempt that returns true, until one call of ResumeTransaction or FinishTransaction.
type Host interface {
	Caller
	// ResumeTransaction evaluates a transaction again. Without votes that begins another attempt.
	ResumeTransaction(t *Transaction)
	FinishTransaction(t *Transaction, response *onelogv1.Response)
	// CancelLockWait reports whether a transaction waited for a lock in its home, and hands it to the Coordinator if so.
	CancelLockWait(t *Transaction) bool
	// ReserveVotes charges votes of size bytes to a transaction's request. Unless it returns nil, that response ends the request.
	ReserveVotes(t *Transaction, size int) *onelogv1.Response
	GetPeer(shard uint32) Peer
	// GetTimeoutMs returns how long the transaction's caller still waits, or 0 if it has no timeout.
	GetTimeoutMs(t *Transaction) (timeoutMs uint32, isAbandoned bool)
	// CountAbort counts an attempt that is repeated.
	CountAbort()
}

// Coordinator runs two-phase commit with presumed abort, for one term of one home shard.
//
//  1. The home finds no stored result, and begins an attempt with a random ID, which exists only in memory.
//  2. Each other shard evaluates its part, logs an intent, and votes with its results and the intent's ID.
//  3. The home evaluates the request again with those results. One entry has its own effects, the stored result and
//     the decision. The transaction takes effect when that entry commits, and all its keys are locked at that instant.
//  4. The home replies, and sends the commits. Once all are in the participants' logs, a later entry forgets the decision.
//
// A read locks its keys in the other leaders' memory instead, and takes effect when the home reads its own.
// It is answered once each of those leaders has confirmed that its locks and its term have lasted.
//
// A decline is a result like any other. A part that fails locks what it has read. The home keeps the intents of
// all parts up to the failed operation until the decline's entry commits, or confirms their locks if it is a read.
//
// Invariants:
//   - An intent commits only if a committed decision lists its ID. So a repeated prepare cannot apply twice.
//   - Only the term that has begun an attempt can decide it, and only while the attempt is in attempts.
//   - An attempt passes from attempts to decisions in the step that proposes its decision. It stays there, in later
//     terms too, until each listed intent is resolved. So an intent whose attempt a confirmed leader finds in neither aborts.
//   - No intent that a decline depends on aborts while the decline's entry can still commit.
//   - A wounded attempt waits for no lock.
type Coordinator struct {
	host     Host
	attempts attempts.Table[*Transaction]
	decisionTable
}

// NewCoordinator returns a coordinator without attempts. The caller must pass it each decision of the applied state.
func NewCoordinator(host Host) *Coordinator {
	return &Coordinator{host: host}
}

// BeginAttempt asks the other shards for their votes.
func (c *Coordinator) BeginAttempt(t *Transaction) {
	if t.phase != phaseIdle {
		panic(fmt.Sprintf("attempt %016x is in phase %d at the begin of another", t.attemptID, t.phase))
	}
	t.attemptID, t.phase, t.isWounded, t.decision = max(rand.Uint64(), 1), phaseVoting, false, nil
	c.attempts.AddValue(t.attemptID, t)
	for index := range t.parts {
		t.parts[index].vote, t.parts[index].isAwaited = vote{}, false
	}
	c.requestMissingVotes(t)
}

// requestMissingVotes begins a round, or ends the voting. The parts of a large transaction may not fit the budgets of
// the nodes at once, so one that is refused for overload gets another round if any other has voted in this one.
// In any other transaction such a refusal is final, because its shard has too much work.
// A round takes no further part once the results may exceed their limit. If they do, the home fails without the missing votes.
func (c *Coordinator) requestMissingVotes(t *Transaction) {
	t.pendingCount, t.hasNewVote, t.refusal = 0, false, nil
	resultSize := t.GetVoteBytes()
	// Slow shards get a round of their own, so that no other part logs an intent and holds locks while they refuse or time out.
	isSlow := func(p part) bool {
		peer := c.host.GetPeer(p.shard)
		return !p.hasVote() && (peer.IsSilent || peer.IsOverloaded)
	}
	asksOnlySlow := len(t.parts) > 1 && slices.ContainsFunc(t.parts, isSlow)
	timeoutMs, isAbandoned := c.host.GetTimeoutMs(t)
	if isAbandoned {
		c.abortAttempt(t)
		c.host.ResumeTransaction(t)
		return
	}
	for index := range t.parts {
		if p := &t.parts[index]; !p.hasVote() && resultSize <= request.MaxResultSize && (!asksOnlySlow || isSlow(*p)) {
			t.pendingCount, resultSize = t.pendingCount+1, resultSize+int(p.maxResultSize)
			c.requestVote(t, p, timeoutMs)
		}
	}
	if t.pendingCount == 0 {
		t.phase = phaseVoted
		c.host.ResumeTransaction(t)
	}
}

// endStep follows a vote, or a refusal for overload or for the size of the results.
func (c *Coordinator) endStep(t *Transaction) {
	switch t.pendingCount--; {
	case t.pendingCount > 0:
	case t.hasNewVote && c.reserveVotes(t):
		c.requestMissingVotes(t)
	default:
		c.abortAttempt(t)
		c.host.FinishTransaction(t, t.refusal)
	}
}

// reserveVotes sets t.refusal if it fails.
func (c *Coordinator) reserveVotes(t *Transaction) (isReserved bool) {
	if !t.hasLargeVote {
		return true
	}
	size := 0
	for index := range t.parts {
		size += int(t.parts[index].maxResultSize)
	}
	t.refusal = c.host.ReserveVotes(t, size)
	return t.refusal == nil
}

func (c *Coordinator) requestVote(t *Transaction, p *part, timeoutMs uint32) {
	attemptID, stepType := t.attemptID, request.Prepare
	if t.isRead {
		stepType = request.Lock
	}
	step := newStep(stepType, p.slot, attemptID, 0)
	step.Operations, step.MaxResultSize, step.SenderSlot, step.Priority = p.operations, p.maxResultSize, t.homeSlot, t.Priority
	step.Origin, step.TimeoutMs, p.isAwaited = t.Origin, timeoutMs, true
	c.host.SendStep(request.ClassParticipant, step, func(vote *onelogv1.Response) { c.handleVote(t, p, attemptID, vote) })
}

func (c *Coordinator) handleVote(t *Transaction, p *part, attemptID uint64, vote *onelogv1.Response) {
	isCurrent, isValid := t.hasAttempt(attemptID), isValidVote(vote, len(p.operations))
	if vote.Outcome == request.Unknown || vote.IntentId != 0 && (!isCurrent || !isValid) {
		c.abortPart(t, p, attemptID, vote.IntentId)
	}
	if isCurrent {
		p.isAwaited, t.QueueDelayMs = false, max(t.QueueDelayMs, vote.QueueDelayMs)
	}
	switch requiredSize := vote.Error.GetRequiredResultSize(); {
	case !isCurrent:
	case isValid:
		p.vote, t.hasNewVote = copyVote(vote), true
		c.endStep(t)
	case vote.Outcome == request.NotApplied && requiredSize > p.maxResultSize:
		p.maxResultSize, t.hasNewVote, t.hasLargeVote = requiredSize, true, true
		c.endStep(t)
	case vote.Outcome == request.Unknown && vote.Error.GetCode() != onelogv1.ErrorCode_ERROR_CODE_TIMEOUT:
		c.repeatAttempt(t)
	case t.IsLarge && vote.Outcome == request.NotApplied && IsOverload(vote.Error):
		t.refusal = newParticipantRefusal(p.shard, vote.Error)
		c.endStep(t)
	default:
		c.abortAttempt(t)
		c.host.FinishTransaction(t, newParticipantRefusal(p.shard, vote.Error))
	}
}

func copyVote(response *onelogv1.Response) vote {
	return vote{outcome: response.Outcome, failedIndex: response.FailedIndex, intentID: response.IntentId, results: response.Results, failure: response.Error}
}

// isValidVote reports whether a shard has evaluated operationCount operations, to whatever outcome.
func isValidVote(vote *onelogv1.Response, operationCount int) bool {
	if vote.Outcome == request.Applied {
		return vote.IntentId != 0 && (len(vote.Results) == operationCount || len(vote.Results) == 0)
	}
	return request.IsStorable(vote) && int(vote.FailedIndex) < operationCount
}

// IsOverload reports whether a shard has refused a step for its load. An abandoned step may have waited for anything.
func IsOverload(failure *onelogv1.Error) bool {
	reason := failure.GetReason()
	return request.GetReasonCode(reason) == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED && reason != request.ReasonAbandoned
}

// newParticipantRefusal hides a reason that a client would take for the state of the home's leader or connection.
// It keeps those of overload, after which a client repeats a request only a few times.
func newParticipantRefusal(shard uint32, failure *onelogv1.Error) *onelogv1.Response {
	reason := failure.GetReason()
	if !IsOverload(failure) && reason != request.ReasonKeyLocked {
		reason = request.ReasonParticipantFailed
	}
	return request.NewRefusal(0, request.NewRefusalError(reason, fmt.Sprintf("shard %d has not evaluated its part: %s", shard, failure.GetMessage())))
}

// abortPart only shortens the wait for the participant's query, so it is not repeated. The attempt must not be decided afterwards.
func (c *Coordinator) abortPart(t *Transaction, p *part, attemptID, intentID uint64) {
	stepType := request.Abort
	if t.isRead {
		stepType = request.Unlock
	}
	c.host.SendStep(request.ClassInternal, newStep(stepType, p.slot, attemptID, intentID), ignoreResponse)
}

func (c *Coordinator) removeAttempt(t *Transaction) {
	c.attempts.RemoveValue(t.attemptID)
	t.phase = phaseIdle
}

// abortAttempt leaves a part without a vote to handleVote.
func (c *Coordinator) abortAttempt(t *Transaction) {
	for index := range t.parts {
		if p := &t.parts[index]; p.vote.intentID != 0 && t.phase != phaseUnlocking {
			c.abortPart(t, p, t.attemptID, p.vote.intentID)
		}
	}
	c.removeAttempt(t)
}

func (c *Coordinator) repeatAttempt(t *Transaction) {
	c.host.CountAbort()
	c.abortAttempt(t)
	c.host.ResumeTransaction(t)
}

// YieldIfWounded takes a transaction that is about to wait for a lock in its home, and reports whether it has repeated it instead.
func (c *Coordinator) YieldIfWounded(t *Transaction) bool {
	if !t.HasVotes() || !t.isWounded {
		return false
	}
	c.host.CancelLockWait(t)
	c.repeatAttempt(t)
	return true
}

// RecordEvaluation follows the evaluation of a transaction to response in the entry with entryNumber, which ends the attempt of a write.
func (c *Coordinator) RecordEvaluation(t *Transaction, response *onelogv1.Response, entryNumber uint64) {
	switch {
	case t.isRead || t.phase == phaseIdle:
	case t.decision != nil:
		c.removeAttempt(t)
		c.addProposedDecision(t.decision, entryNumber)
	case response.Outcome == request.Applied || c.keepReportedParts(t, response) == 0:
		// Without a decision, an applied response is a stored one.
		c.abortAttempt(t)
	default:
		c.removeAttempt(t)
		c.addProposedDecision(t.newDecline(), entryNumber)
	}
}

// keepReportedParts aborts the parts on which response does not depend, and counts the others that hold locks.
// A failed part on a node of format version 5 holds none.
func (c *Coordinator) keepReportedParts(t *Transaction, response *onelogv1.Response) (keptCount int) {
	for index := range t.parts {
		switch p := &t.parts[index]; {
		case p.vote.intentID == 0:
		case p.isReportedBy(response):
			keptCount++
		default:
			c.abortPart(t, p, t.attemptID, p.vote.intentID)
			p.vote.intentID = 0
		}
	}
	return keptCount
}

// EndAttempt precedes the response to a transaction. It returns true if it takes the transaction, which is a read, to check its locks.
func (c *Coordinator) EndAttempt(t *Transaction, response *onelogv1.Response) (isTaken bool) {
	switch {
	case t.phase == phaseIdle:
		return false
	case !t.isRead || response.Error != nil || c.keepReportedParts(t, response) == 0:
		c.abortAttempt(t)
		return false
	}
	t.phase, t.pendingCount = phaseUnlocking, 0
	attemptID := t.attemptID
	onResponse := func(unlocked *onelogv1.Response) {
		switch {
		case !t.hasAttempt(attemptID):
		case unlocked.Outcome != request.Applied:
			c.repeatAttempt(t)
		case t.pendingCount == 1:
			c.removeAttempt(t)
			c.host.FinishTransaction(t, response)
		default:
			t.pendingCount--
		}
	}
	for index := range t.parts {
		if p := &t.parts[index]; p.vote.intentID != 0 {
			t.pendingCount, p.isAwaited = t.pendingCount+1, true
			c.host.SendStep(request.ClassInternal, newStep(request.Unlock, p.slot, attemptID, p.vote.intentID), onResponse)
		}
	}
	return true
}

// AnswerQuery returns the response to a query or a wound. One that aborts an intent of an unknown
// attempt is valid only once a majority has confirmed the term, which needsConfirmation then demands.
func (c *Coordinator) AnswerQuery(query *onelogv1.Step) (response *onelogv1.Response, needsConfirmation bool) {
	response = &onelogv1.Response{Outcome: request.ConditionFailed}
	if t := c.attempts.GetValue(query.AttemptId); t != nil {
		if query.Type == request.Wound {
			c.woundAttempt(t)
		}
		return response, false
	}
	current := c.decisions.GetValue(query.AttemptId)
	if current != nil && !current.isApplied {
		return response, false
	}
	response.Outcome = request.Applied
	if current != nil && current.listsIntent(query) {
		response.IntentId = query.IntentId
	}
	return response, current == nil
}

// woundAttempt spares an attempt that cannot be waiting for a lock, because that one ends sooner than its abort would.
func (c *Coordinator) woundAttempt(t *Transaction) {
	t.isWounded = true
	// The sender has the only part, or else another one may wait.
	if t.phase == phaseVoting && len(t.parts) > 1 || t.HasVotes() && c.host.CancelLockWait(t) {
		c.repeatAttempt(t)
	}
}

// ListAttempts returns the transactions that have an attempt, in any order. No attempt may begin or end meanwhile.
func (c *Coordinator) ListAttempts() iter.Seq[*Transaction] { return c.attempts.ListValues() }

// Close ends the term, and with it every attempt. It returns the transactions that belong to the Coordinator.
func (c *Coordinator) Close() (owned []*Transaction) {
	for _, t := range slices.Collect(c.attempts.ListValues()) {
		if !t.HasVotes() {
			owned = append(owned, t)
		}
		c.removeAttempt(t)
	}
	return owned
}
