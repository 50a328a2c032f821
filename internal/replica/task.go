package replica

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/memtable"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxEntryBytes ends an entry. One request can take it past that.
	maxEntryBytes = 256 << 10
	// maxTaskCount keeps one hot or stuck shard from using the node's whole admission limit.
	maxTaskCount = 16384
	// taskQuotaBytes is about 30 small tasks. It bounds the time for which a hot
	// shard keeps the worker from its other shards.
	taskQuotaBytes = 16 << 10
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

	// response waits for entryNumber to be applied, or for a confirmation.
	response    *onelogv1.Response
	entryNumber uint64
	// A follower read gets readIndex from the request with readSequence.
	readSequence, readIndex uint64
	// term is the term of leadership in which a read began, or 0 if it needs no confirmation.
	term       uint64
	fetchCount int
	// A scan reads a view at viewTime, and must not show what expires by scanTime.
	viewTime, scanTime uint64
	scanStatus         kv.ReadStatus
}

// CapturePage returns the unflushed records for the view of a scan.
func (r *Replica) CapturePage(task *Task, lower, upper []byte) *memtable.Table {
	return r.state.CapturePage(&task.Task, lower, upper, task.scanTime)
}

// RunScan reads the page of a scan. It runs outside the worker.
func (t *Task) RunScan(view kv.RecordWalker) (err error) {
	t.response, t.scanStatus, err = t.ScanRecords(view, t.viewTime, t.scanTime)
	return err
}

// NewRedirect returns the response of a node that cannot serve a shard.
func NewRedirect(leaderNodeID uint32) *onelogv1.Response {
	response := kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, "this node does not lead the shard")
	response.Error.LeaderNodeId = leaderNodeID
	return response
}

// SubmitTask queues a task for StartTasks. The replica ends every task with one Host.Reply.
func (r *Replica) SubmitTask(task *Task) {
	if r.taskCount++; task.Request.Scan != nil {
		r.scanCount++
	} else if r.taskCount > maxTaskCount || (r.leader != nil && !r.leader.limiter.AdmitRequest(r.taskCount-r.scanCount)) {
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "the shard has too many requests in progress"))
		return
	}
	r.backlog.push(task)
}

// StartTasks starts the oldest queued tasks, up to taskQuotaBytes, and reports
// whether any remain. An inactive replica refuses them all.
func (r *Replica) StartTasks() (hasBacklog bool) {
	for size := 0; r.backlog.getCount() > 0 && (size < taskQuotaBytes || !r.active); {
		task := r.backlog.pop()
		size += task.Size
		r.startTask(task)
	}
	return r.backlog.getCount() > 0
}

func (r *Replica) startTask(task *Task) {
	consistency := task.GetConsistency()
	switch {
	case !r.active:
		r.redirectTask(task, 0)
	case consistency == onelogv1.Consistency_CONSISTENCY_STALE && r.IsServing():
		r.runLocalRead(task)
	case consistency == onelogv1.Consistency_CONSISTENCY_FOLLOWER && r.IsServing() && r.leader == nil && r.leaderID != 0:
		task.Trace.enterStage(StageReadConfirmation)
		r.awaitReadIndex(task)
	case r.leader == nil && r.role != raft.StateCandidate:
		r.redirectTask(task, 0)
	case r.leader != nil && !r.hasLiveMajority():
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, fmt.Sprintf("shard %d has no live majority", r.shard)))
	case task.IsWrite() && r.leader != nil && r.leader.isStalled():
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, fmt.Sprintf("a majority of shard %d cannot append, because its disks are full or stalled: see onelog status", r.shard)))
	case task.IsWrite() && r.refusesWrites && r.isThrottled():
		r.finishTask(task, r.newThrottledRefusal())
	case task.IsWrite() && r.mustWait(), !r.isReadyLeader():
		r.waiting = append(r.waiting, task)
	case task.IsWrite():
		r.evaluateTask(task)
	default:
		task.term = r.term
		r.runLocalRead(task)
	}
}

// mustWait reports whether the replica expects to take writes soon, but cannot now.
func (r *Replica) mustWait() bool {
	if r.leader == nil {
		return r.active && r.role == raft.StateCandidate
	}
	return r.leader.evaluator == nil || r.leader.transfer.nodeID != 0 || r.isThrottled() || r.getTime() == 0
}

func (r *Replica) takeWaiting() []*Task {
	tasks := r.waiting
	r.waiting, r.waitingTicks = nil, 0
	return tasks
}

func (r *Replica) restartWaiting() {
	for _, task := range r.takeWaiting() {
		r.startTask(task)
	}
}

// ResumeWaiting starts the tasks and the appends that waited, if the cause has ended.
func (r *Replica) ResumeWaiting() (resumed bool) {
	if r.throttledTerm != 0 {
		r.reportThrottling()
	}
	r.refusesWrites = r.refusesWrites && r.isThrottled()
	if resumed = len(r.waiting) > 0 && !r.mustWait(); resumed {
		r.restartWaiting()
	}
	return resumed
}

func (r *Replica) tickWaiting() {
	if r.ResumeWaiting() || len(r.waiting) == 0 {
		return
	}
	if r.waitingTicks++; r.waitingTicks <= maxWaitingTicks {
		return
	}
	r.refusesWrites = r.isThrottled()
	for _, task := range r.takeWaiting() {
		if r.refusesWrites {
			r.finishTask(task, r.newThrottledRefusal())
		} else {
			r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, fmt.Sprintf("shard %d is changing its leader", r.shard)))
		}
	}
}

func (r *Replica) newThrottledRefusal() *onelogv1.Response {
	return kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, fmt.Sprintf("shard %d is throttled until its disks catch up", r.shard))
}

// evaluateTask adds a write, or a read that must advance shard time, to the open entry.
func (r *Replica) evaluateTask(task *Task) {
	l := r.leader
	if task.Request.Scan != nil {
		l.evaluator.OpenEntry(r.getTime())
	} else if task.response = l.evaluator.EvaluateRequest(&task.Task, r.getTime(), &r.scratch.Evaluation); task.response == nil {
		r.fetchRecords(task)
		return
	}
	task.entryNumber = l.sealedCount
	task.Trace.enterStage(StageCommit)
	l.proposed.push(task)
	if l.evaluator.GetEntrySize() >= maxEntryBytes {
		r.proposeEntry()
	}
}

func (r *Replica) finishProposedTask(task *Task) {
	if task.Request.Scan == nil {
		r.finishTask(task, task.response)
		return
	}
	// The scan waited for shard time, and cannot need more of it.
	task.scanTime = min(task.scanTime, r.state.GetShardTime())
	r.runLocalRead(task)
}

func (r *Replica) fetchRecords(task *Task) {
	if task.fetchCount++; task.fetchCount > maxFetchCount {
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "the shard flushes faster than its records can be read"))
		return
	}
	task.Trace.enterStage(StageEngineRead)
	r.host.FetchRecords(r, task)
}

// runLocalRead reads the applied state.
func (r *Replica) runLocalRead(task *Task) {
	now := r.getTime()
	if now == 0 {
		// Without a majority's clocks, expiry cannot be decided.
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, fmt.Sprintf("shard %d has not reached a majority", r.shard)))
		return
	}
	if task.Request.Scan != nil {
		task.viewTime, task.scanTime = r.state.GetShardTime(), cmp.Or(task.scanTime, now)
		task.Trace.enterStage(StageEngineRead)
		r.host.ScanRecords(r, task)
		return
	}
	var status kv.ReadStatus
	task.response, status = r.state.ReadRecords(&task.Task, now, &r.scratch.Evaluation)
	r.continueRead(task, status)
}

func (r *Replica) continueRead(task *Task, status kv.ReadStatus) {
	stillLeads := r.leader != nil && task.term == r.term
	switch {
	case status == kv.ReadNeedsFetch:
		r.fetchRecords(task)
	case status == kv.ReadDone && task.term == 0:
		r.finishTask(task, task.response)
	case !stillLeads:
		r.redirectTask(task, 0)
	case status == kv.ReadDone:
		task.Trace.enterStage(StageReadConfirmation)
		r.awaitConfirmation(confirmation{task: task})
	case r.mustWait():
		r.waiting = append(r.waiting, task)
	default:
		r.evaluateTask(task)
	}
}

// ResumeTask continues a task after Host.FetchRecords or Host.ScanRecords.
func (r *Replica) ResumeTask(task *Task, err error) {
	task.Trace.enterStage(StageQueue)
	switch {
	case err != nil:
		r.finishTask(task, kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, fmt.Sprintf("read shard %d: %v", r.shard, err)))
	case !r.active:
		// A snapshot or an erasure may have replaced the records meanwhile.
		r.redirectTask(task, 0)
	case task.IsWrite():
		r.startTask(task)
	case task.Request.Scan != nil:
		r.continueRead(task, task.scanStatus)
	default:
		r.runLocalRead(task)
	}
}

// redirectTask names the known leader, or else expectedNodeID.
func (r *Replica) redirectTask(task *Task, expectedNodeID uint32) {
	r.finishTask(task, NewRedirect(cmp.Or(r.getLeaderNodeID(), expectedNodeID)))
}

func (r *Replica) finishTask(task *Task, response *onelogv1.Response) {
	if r.taskCount--; task.Request.Scan != nil {
		r.scanCount--
	} else if r.leader != nil && response.Outcome != onelogv1.Outcome_OUTCOME_NOT_APPLIED {
		r.leader.limiter.RecordResult()
	}
	if response.Error == nil {
		if task.IsWrite() {
			r.writeCount++
		} else {
			r.readCount++
		}
	}
	r.host.Reply(task, response)
}

// GetTaskCount returns the number of tasks that have no reply yet.
func (r *Replica) GetTaskCount() int { return r.taskCount }

// ProposeChecksum proposes an entry at which every replica checksums its state,
// and returns its index.
func (r *Replica) ProposeChecksum() (uint64, error) {
	if !r.isReadyLeader() || r.mustWait() {
		return 0, ErrNotLeader
	}
	r.leader.evaluator.OpenEntry(r.getTime())
	r.leader.evaluator.RequestChecksum()
	r.proposeEntry()
	r.needsReady = false
	r.handleReady()
	return r.log.lastIndex, nil
}
