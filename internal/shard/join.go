package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// minJoinCount writes in progress make a shard look for retries. With fewer,
// the evaluator's deduplication costs less than an index of all writes would.
const minJoinCount = 32

// joinOriginal reports whether task repeats a pending write, and now waits for that one's response.
// Such a retry costs no read and no evaluation, and keeps the original's position in the queues.
func (s *Shard) joinOriginal(task *Task) bool {
	if task.Request.Idempotency == nil || !task.IsWrite() || !s.isJoinable(task) && len(s.originals) == 0 {
		return false
	}
	task.identityHash = uint32(xxhash.Sum64(task.Request.Idempotency.Key))
	original := s.originals[task.identityHash]
	if original == nil {
		if s.isJoinable(task) {
			s.addOriginal(task)
		}
		return false
	}
	// A task of another class must not share a refusal.
	if original.Class != task.Class || !isSameWrite(original.Request, task.Request) || !s.dropOtherCalls(original, task) {
		return false
	}
	task.nextRetry, original.nextRetry = original.nextRetry, task
	return true
}

// isJoinable is always true for a transaction across shards, whose second attempt would wait for the locks of its first.
func (s *Shard) isJoinable(task *Task) bool {
	return s.taskCounts[kindWrite] >= minJoinCount || task.Transaction != nil
}

func isSameWrite(first, second *onelogv1.Request) bool {
	return first.Idempotency.EqualVT(second.Idempotency) && first.MaxResultSize == second.MaxResultSize &&
		slices.EqualFunc(first.Operations, second.Operations, (*onelogv1.Operation).EqualVT)
}

// dropOtherCalls ends the abandoned retries of original that have another retry deadline than task, and reports whether no
// such task can be evaluated. The deadline decides whether a stored result is definite, so each one needs its own evaluation.
func (s *Shard) dropOtherCalls(original, task *Task) bool {
	now := s.host.GetElapsedMilli()
	isOtherCall := func(other *Task) bool {
		return other.Request.RetryDeadlineMs != task.Request.RetryDeadlineMs || other.Request.RetryTimeEpoch != task.Request.RetryTimeEpoch
	}
	// All retries of an original belong to one call.
	for retry := original.nextRetry; retry != nil && isOtherCall(retry); retry = original.nextRetry {
		if !retry.IsAbandoned(now) {
			return false
		}
		original.nextRetry, retry.nextRetry = retry.nextRetry, nil
		s.finishTask(retry, request.NewRefusal(0, request.NewAbandonedError()))
	}
	return !isOtherCall(original) || original.response == nil && original.IsAbandoned(now)
}

func (s *Shard) addOriginal(task *Task) {
	if s.originals == nil {
		s.originals = map[uint32]*Task{}
	}
	task.isOriginal, s.originals[task.identityHash] = true, task
}

// promoteRetry makes the latest retry of task the original of the others, and returns it, or nil.
func (s *Shard) promoteRetry(task *Task) *Task {
	retry := task.nextRetry
	if retry != nil {
		task.isOriginal, task.nextRetry = false, nil
		s.addOriginal(retry)
	}
	return retry
}

// finishRetries gives each retry of original a copy of its response.
func (s *Shard) finishRetries(original *Task, response *onelogv1.Response) {
	delete(s.originals, original.identityHash)
	for original.isOriginal = false; original.nextRetry != nil; {
		retry := original.nextRetry
		original.nextRetry, retry.nextRetry = retry.nextRetry, nil
		if retry.ReserveResponse(response) {
			repeated := response.CloneVT()
			repeated.IsReplayed = response.IsReplayed || request.IsStorable(response) && response.Error.GetCode() != onelogv1.ErrorCode_ERROR_CODE_CANCELLED
			s.finishTask(retry, repeated)
		} else {
			s.finishTask(retry, retry.NewMemoryRefusal())
		}
	}
}
