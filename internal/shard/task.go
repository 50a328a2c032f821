package shard

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxEntryBytes ends an entry. One request can take it past that.
	maxEntryBytes = 256 << 10
	// maxWaitingTicks bounds the wait for an election, a transfer or a flush.
	maxWaitingTicks = 20
	// maxFetchCount bounds the fetches that flushes can invalidate for one task.
	maxFetchCount = 16
)

// Sink receives the response to a request.
type Sink interface {
	// Reply must not block. It owns the response.
	Reply(response *onelogv1.Response)
}

// Task is a request on its way through a replica.
type Task struct {
	kv.Task
	Shard uint32
	Sink  Sink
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
	// A scan reads a view at viewTime, and must not show what expires by scanTime.
	viewTime   *shardtime.Time
	scanTime   uint64
	scanStatus kv.ReadStatus
}

// IsAbandoned reports whether nobody waits for the response at time now.
func (t *Task) IsAbandoned(now int64) bool {
	return t.TimeoutMs != 0 && now-t.ArrivedAt > int64(t.TimeoutMs) || t.Context != nil && t.Context.Err() != nil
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
		if task := s.backlog.popTask(); !s.shedTask(task) {
			startedBytes += task.Size
			s.startTask(task)
		}
	}
	return startedBytes, s.backlog.getCount() > 0
}

func (s *Shard) startTask(task *Task) {
	consistency := task.GetConsistency()
	switch {
	case task.IsAbandoned(s.host.GetElapsedMilli()):
		s.dropTask(task)
	case !s.IsActive(), s.IsDamaged() && s.leader == nil:
		s.redirectTask(task, 0)
	case s.MayBeOldOnlyVoter():
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonNoMajority,
			fmt.Sprintf("shard %d has too few voters for its replica count on this node, whose disk may be old: start the shard's other nodes", s.GetShard())))
	case consistency == onelogv1.Consistency_CONSISTENCY_STALE && s.IsServing() && s.checkFreshness():
		s.runLocalRead(task)
	case consistency == onelogv1.Consistency_CONSISTENCY_STALE && s.IsServing() && s.leader == nil:
		// A leader instead confirms the read like a linearizable one.
		s.refuseStaleRead(task)
	case consistency == onelogv1.Consistency_CONSISTENCY_FOLLOWER && s.IsServing() && s.leader == nil && s.HasLeader():
		task.Trace.enterStage(StageReadConfirmation)
		s.awaitReadIndex(task)
	case s.leader == nil && !s.AwaitsElection():
		s.redirectTask(task, 0)
	case s.leader != nil && !s.HasLiveMajority():
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonNoMajority, fmt.Sprintf("shard %d has no live majority", s.GetShard())))
	case s.LacksWriteQuorum() && task.IsWrite():
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonNoMajority,
			fmt.Sprintf("shard %d has too few voters for its replica count: replace the lost nodes, or run onelog set-replicas", s.GetShard())))
	case s.LacksSpace() && s.leader != nil && request.AddsData(task.Request):
		s.refuseUnlessRepeat(task, "the disks of shard %d are full, so it accepts only reads and deletes until space is free: see onelog status")
	case s.IsOutOfSpace() && s.leader != nil && task.IsWrite() && task.Request.Idempotency != nil:
		// Its record outlasts the shortage, and the rest of the reserve is for the rewrites.
		s.refuseUnlessRepeat(task, "the disks of shard %d have no space for an idempotency record: delete without an idempotency key until space is free")
	case task.IsWrite() && s.leader != nil && s.leader.isStalled():
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonCommitStalled, fmt.Sprintf("a majority of shard %d cannot append, because its disks are full or stalled: see onelog status", s.GetShard())))
	case task.IsWrite() && s.refusesWrites && s.IsThrottled():
		s.finishTask(task, s.newThrottledRefusal())
	case task.IsWrite() && s.mustWait(), !s.IsReadyLeader():
		s.waiting = append(s.waiting, task)
	case task.IsWrite():
		s.evaluateTask(task)
	default:
		task.term = s.GetTerm()
		s.runLocalRead(task)
	}
}

// refuseUnlessRepeat refuses a write for lack of disk space, with a message that formats the shard's ID. It answers a repeat,
// which stores nothing, because retention time advances meanwhile.
func (s *Shard) refuseUnlessRepeat(task *Task, format string) {
	hasResult, isResolved := false, true
	if task.Request.Idempotency != nil && !s.leader.isStalled() && !s.mustWait() {
		hasResult, isResolved = s.leader.evaluator.FindResult(&task.Task, s.getTime(), &s.scratch.Evaluation)
	}
	switch {
	case !isResolved:
		s.fetchRecords(task)
	case hasResult:
		s.evaluateTask(task)
	default:
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonDiskFull, fmt.Sprintf(format, s.GetShard())))
	}
}

// dropTask ends an abandoned task. A retry that has joined it starts instead.
func (s *Shard) dropTask(task *Task) {
	for task != nil && task.IsAbandoned(s.host.GetElapsedMilli()) {
		retry := s.promoteRetry(task)
		s.finishTask(task, request.NewRefusal(0, request.NewAbandonedError()))
		task = retry
	}
	if task != nil {
		s.startTask(task)
	}
}

// mustWait reports whether the replica expects to take writes soon, but cannot now.
func (s *Shard) mustWait() bool {
	if s.leader == nil {
		return s.IsActive() && s.AwaitsElection()
	}
	return s.leader.evaluator == nil || s.IsTransferring() || s.IsThrottled() || s.getTime() == 0
}

// canLogTimeForRead reports whether even a throttled leader can propose an entry without effects, which the read
// of an expired record needs. It has one in flight, and proposes one per tick at most.
func (s *Shard) canLogTimeForRead() bool {
	l := s.leader
	return l != nil && l.evaluator != nil && !s.IsTransferring() && s.getTime() != 0 && l.appliedCount == l.sealedCount &&
		s.host.GetElapsedMilli()-l.sealTime >= consensus.TickInterval.Milliseconds() && s.host.HasReserveFor(&s.Group, nil)
}

func (s *Shard) restartWaitingReads() {
	tasks, waitingTicks := s.waiting, s.waitingTicks
	s.waiting, s.waitingTicks = nil, 0
	for _, task := range tasks {
		if task.IsWrite() {
			s.waiting, s.waitingTicks = append(s.waiting, task), waitingTicks
		} else {
			s.startTask(task)
		}
	}
}

func (s *Shard) takeWaiting() []*Task {
	tasks := s.waiting
	s.waiting, s.waitingTicks = nil, 0
	return tasks
}

func (s *Shard) restartWaiting() {
	for _, task := range s.takeWaiting() {
		s.startTask(task)
	}
}

// ResumeWaiting starts the tasks and the appends that waited, if the cause has ended.
func (s *Shard) ResumeWaiting() (resumed bool) {
	s.ReportThrottlingEnd()
	s.refusesWrites = s.refusesWrites && s.IsThrottled()
	return s.resumeWaiting()
}

func (s *Shard) resumeWaiting() (resumed bool) {
	if resumed = len(s.waiting) > 0 && !s.mustWait(); resumed {
		s.restartWaiting()
	}
	return resumed
}

func (s *Shard) tickWaiting() {
	if s.ResumeWaiting() || len(s.waiting) == 0 {
		return
	}
	if s.canLogTimeForRead() {
		if s.restartWaitingReads(); len(s.waiting) == 0 {
			return
		}
	}
	if s.waitingTicks++; s.waitingTicks <= maxWaitingTicks {
		return
	}
	s.refusesWrites = s.IsThrottled()
	for _, task := range s.takeWaiting() {
		if s.refusesWrites {
			s.finishTask(task, s.newThrottledRefusal())
		} else {
			s.finishTask(task, kv.NewTransientRefusal(request.ReasonLeaderChange, fmt.Sprintf("shard %d is changing its leader", s.GetShard())))
		}
	}
}

func (s *Shard) newThrottledRefusal() *onelogv1.Response {
	return kv.NewTransientRefusal(request.ReasonThrottled, fmt.Sprintf("shard %d is throttled until its disks catch up", s.GetShard()))
}

// evaluateTask adds a write, or a read that must advance shard time, to the open entry.
func (s *Shard) evaluateTask(task *Task) {
	l, now := s.leader, s.getEntryTime()
	l.evaluator.SetClockBounds(s.getClockBounds())
	if task.Request.Scan != nil {
		l.evaluator.OpenEntry(now)
	} else if task.response = l.evaluator.EvaluateRequest(&task.Task, now, &s.scratch.Evaluation); task.response == nil {
		s.fetchRecords(task)
		return
	} else if !task.ReserveResponse(task.response) {
		// Only a replay, which has no effect, exceeds what evaluation has reserved.
		s.finishTask(task, task.NewMemoryRefusal())
		return
	}
	task.entryNumber = l.sealedCount
	task.Trace.enterStage(StageCommit)
	l.proposed.Push(task)
	if l.evaluator.GetEntrySize() >= min(maxEntryBytes, s.host.GetEntrySizeLimit()) {
		s.proposeEntry()
	}
}

func (s *Shard) finishProposedTask(task *Task) {
	if task.Request.Scan == nil {
		s.finishTask(task, task.response)
		return
	}
	// The scan waited for shard time, and cannot need more of it.
	task.scanTime = min(task.scanTime, s.state.GetShardTime().Deadline)
	s.runLocalRead(task)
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

// runLocalRead reads the applied state.
func (s *Shard) runLocalRead(task *Task) {
	now := s.getTime()
	if now == 0 {
		// Without a majority's clocks, expiry cannot be decided.
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonNoClusterTime, fmt.Sprintf("shard %d has not reached a majority", s.GetShard())))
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
	s.continueRead(task, status)
}

func (s *Shard) continueRead(task *Task, status kv.ReadStatus) {
	if status == kv.ReadNeedsTime && task.term == 0 && s.IsReadyLeader() {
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
	case s.mustWait() && !s.canLogTimeForRead():
		s.waiting = append(s.waiting, task)
	default:
		s.evaluateTask(task)
	}
}

// ResumeTask continues a task after Host.FetchRecords or Host.ScanRecords.
func (s *Shard) ResumeTask(task *Task, err error) {
	task.Trace.enterStage(StageQueue)
	switch {
	case err != nil:
		s.finishTask(task, kv.NewTransientRefusal(request.ReasonReadFailed, fmt.Sprintf("read shard %d: %s", s.GetShard(), task.DescribeReadError(err))))
	case task.IsAbandoned(s.host.GetElapsedMilli()):
		s.dropTask(task)
	case task.LacksMemory():
		s.finishTask(task, task.NewMemoryRefusal())
	case !s.IsActive():
		// A snapshot or an erasure may have replaced the records meanwhile.
		s.redirectTask(task, 0)
	case task.IsWrite():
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

func (s *Shard) finishTask(task *Task, response *onelogv1.Response) {
	if task.isOriginal {
		s.finishRetries(task, response)
	}
	s.releaseTask(task, response)
	if response.Error == nil {
		if task.IsWrite() {
			s.writeCount++
		} else {
			s.readCount++
		}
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
