// Package txn commits transactions across shards. It does no I/O and is not concurrent: the leader of a shard has one
// Coordinator for the transactions whose home it is, and one Participant for its parts of the others.
// Package kv evaluates the parts, and package lock orders their conflicts.
package txn

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// CallTimeout bounds one step, with the search for the recipient's leader and the wait for its locks.
	CallTimeout = time.Second
	// MaxWaitMs is the time after its arrival from which a request starts no attempt, and waits for no lock.
	MaxWaitMs = 2000
	// MaxStepWaitMs replaces MaxWaitMs for a step, so that its sender can tell a locked key from a shard without a leader.
	MaxStepWaitMs = 800
)

// Peer is what the calls of a worker have shown of another shard.
type Peer struct {
	// VotedAt is the time of the latest vote, in the worker's monotonic milliseconds. A shard that cannot commit still refuses, and answers queries.
	VotedAt int64
	// IsSilent is set if the latest call has timed out, and IsOverloaded if the shard has refused a small part for overload within CallTimeout.
	IsSilent, IsOverloaded bool
}

// phase is the progress of a transaction's current attempt.
type phase uint8

const (
	// phaseIdle has no attempt, or one whose decision is proposed.
	phaseIdle phase = iota
	phaseVoting
	// phaseVoted lasts while the home evaluates its own operations, or waits for that.
	phaseVoted
	// phaseUnlocking checks that the locks of a read have lasted.
	phaseUnlocking
)

// part is the operations of a transaction in one shard other than its home.
type part struct {
	shard uint32
	slot  uint16
	// firstIndex is that of the first operation in the request.
	firstIndex uint8
	// isAwaited is set from a prepare or lock until its response, and from an unlock on.
	isAwaited     bool
	operations    []*onelogv1.Operation
	maxResultSize uint32
	vote          vote
}

// vote has the fields of a shard's response to its part. It is zero until that shard has evaluated the operations in the current attempt.
type vote struct {
	outcome     onelogv1.Outcome
	failedIndex uint32
	intentID    uint64
	// results is empty if the operations have succeeded, and all omit their results.
	results []*onelogv1.Result
	failure *onelogv1.Error
}

func (p *part) hasVote() bool { return p.vote.outcome != onelogv1.Outcome_OUTCOME_UNSPECIFIED }

// isReportedBy reports whether response depends on the state that the part has read.
func (p *part) isReportedBy(response *onelogv1.Response) bool {
	return response.Outcome == request.Applied || uint32(p.firstIndex) <= response.FailedIndex
}

// route locates an operation in Transaction.parts.
type route struct {
	// partNumber is 0 for an operation of the home, and otherwise 1 more than an index.
	partNumber, position uint8
}

// Transaction is a request with operations in other shards than that of its first, which is its home.
type Transaction struct {
	// Owner is the request, for the Host.
	Owner any
	// Priority is set before the first attempt, and later ones keep it.
	Priority uint64
	// Origin is set before each attempt, for its prepares. It may be nil.
	Origin []byte
	// QueueDelayMs is the highest that a vote has reported, in any attempt.
	QueueDelayMs uint32
	// IsLarge is set if the parts together may exceed a budget for calls.
	IsLarge  bool
	homeSlot uint16
	isRead   bool
	parts    []part
	// routes is parallel to the request's operations.
	routes []route

	attemptID uint64
	phase     phase
	// pendingCount counts the steps of this phase that have no response.
	pendingCount int
	// hasNewVote and refusal describe the present round of requestMissingVotes.
	hasNewVote bool
	refusal    *onelogv1.Response
	// hasLargeVote is set once a part has a maxResultSize.
	hasLargeVote bool
	// isWounded is set if a request of higher priority waits for the attempt.
	isWounded bool
	decision  *decision

	// These back the slices above, so that a transfer needs one allocation.
	inlineParts      [1]part
	inlineRoutes     [2]route
	inlineOperations [1]*onelogv1.Operation
}

// New returns a transaction in which every operation of message belongs to the home, until AddOperation.
func New(message *onelogv1.Request, homeSlot uint16) *Transaction {
	t := &Transaction{homeSlot: homeSlot, isRead: request.IsRead(message)}
	t.parts, t.routes = t.inlineParts[:0], append(t.inlineRoutes[:0], make([]route, len(message.Operations))...)
	return t
}

// AddOperation assigns the operation at index to another shard. The indexes of the calls ascend.
func (t *Transaction) AddOperation(index int, operation *onelogv1.Operation, slot uint16, shardCount uint32) {
	shard := keyspace.GetShard(slot, shardCount)
	partIndex := slices.IndexFunc(t.parts, func(other part) bool { return other.shard == shard })
	if partIndex < 0 {
		partIndex, t.parts = len(t.parts), append(t.parts, part{shard: shard, slot: slot, firstIndex: uint8(index)})
	}
	p := &t.parts[partIndex]
	if p.operations == nil && partIndex == 0 {
		p.operations = t.inlineOperations[:0]
	}
	t.routes[index], p.operations = route{uint8(partIndex + 1), uint8(len(p.operations))}, append(p.operations, operation)
}

// HasVotes reports whether every other shard has evaluated its part in the current attempt.
func (t *Transaction) HasVotes() bool { return t.phase == phaseVoted }

// hasAttempt reports whether the transaction is in Coordinator.attempts under attemptID.
func (t *Transaction) hasAttempt(attemptID uint64) bool {
	return t.attemptID == attemptID && t.phase != phaseIdle
}

// HasPartIn reports whether matches accepts one of the other shards.
func (t *Transaction) HasPartIn(matches func(shard uint32) bool) bool {
	return slices.ContainsFunc(t.parts, func(p part) bool { return matches(p.shard) })
}

// AwaitsShard reports whether matches accepts a shard whose response to a step of the current attempt is outstanding.
func (t *Transaction) AwaitsShard(matches func(shard uint32) bool) bool {
	return slices.ContainsFunc(t.parts, func(p part) bool { return p.isAwaited && matches(p.shard) })
}

// GetAttemptID returns the ID of the current attempt.
func (t *Transaction) GetAttemptID() uint64 { return t.attemptID }

// GetVote returns what another shard has answered to the operation at index: its result, or the response that ends the
// transaction. Both are nil if that shard has no results, or if a later one of its operations has failed.
func (t *Transaction) GetVote(index int) (result *onelogv1.Result, failure *onelogv1.Response) {
	if !t.HasVotes() {
		panic("a transaction is evaluated without its votes")
	}
	route := t.routes[index]
	switch p := &t.parts[route.partNumber-1]; {
	case !p.hasVote():
		// No later operation may decline the transaction, because this one may fail.
		return nil, request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE,
			"the values read are at least %d bytes, the limit is %d", t.GetVoteBytes(), request.MaxResultSize))
	case p.vote.outcome == request.Applied && len(p.vote.results) == 0:
		return nil, nil
	case p.vote.outcome == request.Applied:
		return p.vote.results[route.position], nil
	case p.vote.failedIndex == uint32(route.position):
		return nil, &onelogv1.Response{Outcome: p.vote.outcome, Results: p.vote.results, Error: p.vote.failure}
	default:
		return nil, nil
	}
}

// GetVoteBytes returns the size of the values in the votes so far.
func (t *Transaction) GetVoteBytes() (size int) {
	for index := range t.parts {
		for _, result := range t.parts[index].vote.results {
			size += len(result.Value)
		}
	}
	return size
}

// Decide sets logged to the decision, without its attempt ID, that the open entry gets with the effects of the home.
func (t *Transaction) Decide(logged *nodev1.Decision) {
	d := &decision{attemptID: t.attemptID}
	d.parts = d.inlinePointers[:0]
	for index := range t.parts {
		p, decided := &t.parts[index], &d.inlinePart
		if !t.HasVotes() || p.vote.outcome != request.Applied {
			panic("a transaction commits without an intent of each part")
		}
		if index > 0 {
			decided = new(nodev1.Decision_Part)
		}
		decided.Slot, decided.IntentId, d.parts = uint32(p.slot), p.vote.intentID, append(d.parts, decided)
	}
	t.decision, logged.HomeSlot, logged.Parts = d, uint32(t.homeSlot), d.parts
}

// newDecline returns the decision that aborts the remaining intents once the open entry has committed.
func (t *Transaction) newDecline() *decision {
	d := &decision{attemptID: t.attemptID, isDecline: true}
	for index := range t.parts {
		if p := &t.parts[index]; p.vote.intentID != 0 {
			d.parts = append(d.parts, &nodev1.Decision_Part{Slot: uint32(p.slot), IntentId: p.vote.intentID})
		}
	}
	return d
}
