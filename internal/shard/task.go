package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxFetchCount bounds the fetches that flushes can invalidate for one task.
const maxFetchCount = 16

// ErrScanLimit is the error of a Host.ScanRecords that has not started.
var ErrScanLimit = errors.New("the node runs its maximum of scans")

// Sink receives the response to a request.
type Sink interface {
	// Reply must not block. It owns the response.
	Reply(response *onelogv1.Response)
}

// Task is a request on its way through a replica.
type Task struct {
	kv.Task
	Shard uint32
	// Class selects the rules by which the task may be refused.
	Class    request.Class
	HotState HotState
	Sink     Sink
	// Size is the bytes that the node's admission control counted.
	Size int
	// Trace is nil unless the task is sampled for the latency metrics.
	Trace *Trace
	// Context is nil, or ends when the caller stops waiting.
	Context context.Context
	// ArrivedAt is a time of Host.GetElapsedMilli. TimeoutMs counts from it, unless it is 0.
	ArrivedAt int64
	TimeoutMs uint32
	// ClientLoad is the number of requests that the task's client has in progress on this node.
	ClientLoad uint32

	// nextRetry is the first of the retries that have joined this task, or the next one of them.
	nextRetry *Task
	// operationCount is the task's part of workerLoad.operationCount.
	operationCount uint16
	// isOriginal is set while the task is in Shard.originals, under identityHash.
	isOriginal   bool
	identityHash uint32

	// response waits for entryNumber to be applied, or for a confirmation.
	response    *onelogv1.Response
	entryNumber uint64
	// A follower read gets readIndex from the request with readSequence. A leader's read waits for that round.
	readSequence, readIndex uint64
	// term is the term of leadership in which a read began, or 0 if it needs no confirmation.
	term       uint64
	fetchCount int
	// queueDelayMs is the time from the arrival to the end of the last wait in the backlog or for a lock.
	queueDelayMs uint32
	// waitTickCount belongs to addWaitTicks, voteTickCount to addVoteTicks, and stallTickCount to recordWaitingTick.
	waitTickCount, voteTickCount, stallTickCount uint8
	// A scan reads a view at viewTime, and must not show what expires by scanTime.
	viewTime   *shardtime.Time
	scanTime   uint64
	scanStatus kv.ReadStatus
}

// RunScan runs one step of a scan outside the worker, and reports whether the page needs another.
func (t *Task) RunScan(view kv.RecordWalker) (needsStep bool, err error) {
	t.response, t.scanStatus, err = t.ScanRecords(view, *t.viewTime, t.scanTime)
	return t.scanStatus == kv.ReadNeedsStep, err
}

// NewRedirect returns the response of a node that cannot serve a shard.
func NewRedirect(leaderNodeID uint32) *onelogv1.Response {
	response := kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, "this node does not lead the shard")
	response.Error.LeaderNodeId = leaderNodeID
	return response
}

// SubmitTask queues a task for StartTasks. The replica ends every task with one Host.Reply.
func (s *Shard) SubmitTask(task *Task) {
	if refusal := s.admitTask(task); refusal != nil {
		s.finishTask(task, refusal)
	} else if !s.joinOriginal(task) {
		s.backlog.pushTask(task, s.scratch.load.isLight(task))
	}
}

// StartTasks starts the oldest queued tasks, until they reach quotaBytes, and reports
// whether any remain. An inactive replica refuses them all.
func (s *Shard) StartTasks(quotaBytes int) (startedBytes int, hasBacklog bool) {
	if s.IsActive() {
		s.ApplyCommitted()
	}
	for s.backlog.getCount() > 0 && (startedBytes < quotaBytes || !s.IsActive()) {
		task := s.backlog.popTask()
		startedBytes += task.Size
		s.startQueuedTask(task)
	}
	return startedBytes, s.backlog.getCount() > 0
}

// evaluateTask adds a write, or a read that must advance shard time, to the open entry.
func (s *Shard) evaluateTask(task *Task) {
	if s.awaitErasure(task) {
		return
	}
	l, now := s.leader, s.getEntryTime()
	l.evaluator.SetClockBounds(s.getClockBounds())
	if task.Request.Scan != nil {
		isDone := l.evaluator.ExpireRecords(&task.Task, now, &s.scratch.Evaluation) && l.evaluator.AdmitScan(&task.Task, now)
		if !isDone {
			s.suspendTask(task)
			return
		}
		task.fetchCount = 0
		l.evaluator.OpenEntry(now)
	} else if task.response = l.evaluator.EvaluateRequest(&task.Task, now, &s.scratch.Evaluation); task.response == nil {
		s.suspendTask(task)
		return
	}
	task.LeaveQueues()
	if task.Transaction != nil {
		l.coordinator.RecordEvaluation(task.Transaction, task.response, l.sealedCount)
	}
	if task.Request.Scan == nil && !task.ReserveResponse(task.response) {
		// Only a replay, which has no effect, exceeds what evaluation has reserved.
		s.proposeFullEntry()
		s.finishTask(task, task.NewMemoryRefusal())
		return
	}
	task.entryNumber = l.sealedCount
	task.Trace.enterStage(StageCommit)
	l.proposed.Push(task)
	s.proposeFullEntry()
}

func (s *Shard) finishProposedTask(task *Task) {
	if request.IsErase(task.Request) && s.state.IsErasing(&task.Task) {
		s.leader.erasure.erasing = append(s.leader.erasure.erasing, task)
		s.startSweep()
		return
	} else if task.Request.Scan == nil {
		s.finishTask(task, task.response)
		return
	}
	// The scan waited for shard time or for locks, and cannot need more of them.
	task.scanTime = min(task.scanTime, s.state.GetShardTime().Deadline)
	s.readAppliedState(task)
}

func (s *Shard) fetchRecords(task *Task) {
	if task.LacksMemory() {
		s.finishTask(task, task.NewMemoryRefusal())
		return
	}
	if task.fetchCount++; task.fetchCount > maxFetchCount {
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonFlushRate, "the shard flushes faster than its records can be read"))
		return
	}
	task.Trace.enterStage(StageEngineRead)
	s.host.FetchRecords(s, task)
}

// runLocalRead reads the applied state, unless an intent may be ahead of that.
func (s *Shard) runLocalRead(task *Task) {
	if s.meetsIntent(task) {
		s.continueRead(task, kv.ReadNeedsOrder)
		return
	}
	s.readAppliedState(task)
}

func (s *Shard) readAppliedState(task *Task) {
	now := s.getTime()
	if now == 0 {
		// Without a majority's clocks, expiry cannot be decided.
		s.refuseTask(task, request.ReasonNoClusterTime, "shard %d has not reached a majority")
		return
	}
	if s.state.IsErasing(&task.Task) {
		s.continueRead(task, kv.ReadNeedsExpiry)
		return
	}
	if task.Request.Scan != nil {
		task.viewTime, task.scanTime = new(s.state.GetShardTime()), cmp.Or(task.scanTime, now)
		if s.leader != nil && task.term == s.GetTerm() {
			// The view is of this moment, so its confirmation can run during the scan.
			task.readSequence = s.RequestConfirmation()
		}
		task.Trace.enterStage(StageEngineRead)
		s.host.ScanRecords(s, task)
		return
	}
	var status kv.ReadStatus
	task.response, status = s.state.ReadRecords(&task.Task, now, &s.scratch.Evaluation)
	if status == kv.ReadDone && task.Request.Step != nil {
		s.lockRead(task, now)
		return
	}
	s.continueRead(task, status)
}

func (s *Shard) continueRead(task *Task, status kv.ReadStatus) {
	needsWrite := status == kv.ReadNeedsExpiry || status == kv.ReadNeedsOrder
	if (status == kv.ReadNeedsTime || needsWrite) && task.term == 0 && s.IsReadyLeader() {
		// Only a logged expiry is final, so a stale read continues as a linearizable one.
		task.term = s.GetTerm()
	}
	stillLeads := s.leader != nil && task.term == s.GetTerm()
	switch {
	case status == kv.ReadNeedsFetch:
		s.fetchRecords(task)
	case status == kv.ReadDone && task.term == 0:
		s.finishTask(task, task.response)
	case !stillLeads:
		s.redirectTask(task, 0)
	case status == kv.ReadDone && task.Request.Scan != nil && task.readSequence <= s.leader.confirmedRound:
		// Without these waits of length 0, the stage's histogram would have only the slow confirmations.
		task.Trace.enterStage(StageReadConfirmation)
		s.finishTask(task, task.response)
	case status == kv.ReadDone:
		if task.Trace.enterStage(StageReadConfirmation); task.Request.Scan == nil {
			task.readSequence = s.RequestConfirmation()
		}
		s.leader.unconfirmed.Push(task)
	case needsWrite && s.LacksWriteQuorum():
		s.refuseTask(task, request.ReasonNoMajority, "shard %d has too few voters for its replica count, so it cannot finish the on_expiry or the transaction that the read needs")
	case s.mustWait() && (needsWrite || !s.canLogTimeForRead()):
		s.addWaiting(task)
	default:
		s.evaluateTask(task)
	}
}

// ResumeTask continues a task after Host.FetchRecords or Host.ScanRecords.
func (s *Shard) ResumeTask(task *Task, err error) {
	task.Trace.enterStage(StageQueue)
	switch {
	case task.IsSweep():
		s.resumeSweep(task, err)
	case errors.Is(err, ErrScanLimit):
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonScanLimit, err.Error()))
	case err != nil:
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonReadFailed, fmt.Sprintf("read shard %d: %s", s.GetShard(), task.DescribeReadError(err))))
	case task.IsAbandoned(s.host.GetElapsedMilli()):
		s.dropTask(task)
	case task.LacksMemory():
		s.finishTask(task, task.NewMemoryRefusal())
	case !s.IsActive():
		// A snapshot or an erasure may have replaced the records meanwhile.
		s.redirectTask(task, 0)
	case task.IsWrite(), task.Transaction != nil, task.Request.Step != nil:
		s.startTask(task)
	case task.Request.Scan != nil:
		s.continueRead(task, task.scanStatus)
	default:
		s.runLocalRead(task)
	}
}

// redirectTask names the known leader, or else expectedNodeID or the candidate that has this replica's vote.
func (s *Shard) redirectTask(task *Task, expectedNodeID uint32) {
	s.finishTask(task, NewRedirect(cmp.Or(s.GetLeaderNodeID(), expectedNodeID, s.GetCandidateNodeID())))
}

// isRefusedForFailedShard takes a refused task. The calls to a shard without votes fill their budget, so further attempts
// are refused before their wait is long. Those are no lost load. A late refusal is, because a slow worker has no votes either.
func (s *Shard) isRefusedForFailedShard(task *Task) bool {
	t, tickMs := task.Transaction, consensus.TickInterval.Milliseconds()
	return t != nil && t.Owner != nil && s.host.GetElapsedMilli()-task.ArrivedAt < longWaitTicks*tickMs &&
		t.HasPartIn(func(shard uint32) bool {
			return task.ArrivedAt-s.host.GetPeer(shard).VotedAt >= maxStallTickCount*tickMs
		})
}

func (s *Shard) finishTask(task *Task, response *onelogv1.Response) {
	task.LeaveQueues()
	if task.Transaction != nil && s.leader != nil && s.leader.coordinator != nil && s.leader.coordinator.EndAttempt(task.Transaction, response) {
		return
	}
	if task.isOriginal {
		s.finishRetries(task, response)
	}
	s.releaseTask(task)
	task.reportQueueDelay(response)
	if response.Error != nil && s.isRefusedForFailedShard(task) {
		task.addWaitTicks(longWaitTicks)
	}
	switch {
	case response.Error != nil:
	case task.Request.Step != nil:
		s.stepCount++
	case task.IsWrite():
		s.writeCount++
	default:
		s.readCount++
	}
	// The tasks of a batch share an allocation, which must not keep the response alive.
	task.response = nil
	s.host.Reply(task, response)
}

// GetTaskCount returns the number of tasks that have no reply yet.
func (s *Shard) GetTaskCount() int {
	return s.taskCounts[kindGet] + s.taskCounts[kindWrite] + s.taskCounts[kindScan]
}

// ProposeChecksum proposes an entry at which every replica checksums its state,
// and returns its index.
func (s *Shard) ProposeChecksum() (uint64, error) {
	if !s.IsReadyLeader() || s.mustWait() {
		return 0, consensus.ErrNotLeader
	}
	s.leader.evaluator.OpenEntry(s.getEntryTime())
	s.leader.evaluator.RequestChecksum()
	s.proposeEntry()
	return s.GetLastIndex(), nil
}
