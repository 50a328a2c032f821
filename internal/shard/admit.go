package shard

import (
	"time"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// SharedTaskCount is the room for tasks that the shards of a worker share. A shard holds at
	// most as many as remain free, so any number of hot or stalled shards leave room for others.
	SharedTaskCount = 32768
	// loadSampleCount is about the number of tasks that workerLoad.meanClientLoad covers.
	loadSampleCount = 1024
)

// taskKind separates gets from writes, because a shard that takes no writes still serves gets.
type taskKind uint8

const (
	kindGet taskKind = iota
	kindWrite
	kindScan
)

func (t *Task) getKind() taskKind {
	switch {
	case t.IsWrite():
		return kindWrite
	case t.Request.Scan != nil:
		return kindScan
	default:
		return kindGet
	}
}

// workerLoad describes the tasks of all shards of a worker.
type workerLoad struct {
	taskCount int
	// meanClientLoad is a moving average over tasks, so the clients that send most decide it.
	meanClientLoad float32
}

func (l *workerLoad) isLight(task *Task) bool { return 2*float32(task.ClientLoad) <= l.meanClientLoad }

func newBacklogRefusal() *onelogv1.Response {
	return kv.NewTransientRefusal(request.ReasonShardBacklog, "requests arrive faster than the shard finishes them")
}

// getTimeoutMs returns 0 without a timeout. Only the context has that of a unary or HTTP request.
func (t *Task) getTimeoutMs() uint32 {
	if t.TimeoutMs == 0 && t.Context != nil {
		if deadline, hasDeadline := t.Context.Deadline(); hasDeadline {
			return request.ConvertTimeout(time.Until(deadline))
		}
	}
	return t.TimeoutMs
}

// admitTask counts a task until releaseTask, and returns its refusal or nil. Light clients have higher
// limits. Heavy ones are therefore refused first, until their load is near that of the others.
func (s *Shard) admitTask(task *Task) *onelogv1.Response {
	kind, load := task.getKind(), &s.scratch.load
	s.taskCounts[kind]++
	load.taskCount++
	if kind == kindScan {
		return nil
	}
	rules, roomCount := task.getRules(), SharedTaskCount-load.taskCount
	if rules.obeysOverloadLimit {
		load.meanClientLoad += (float32(task.ClientLoad) - load.meanClientLoad) / loadSampleCount
		// Go clients apply the plain limit. A refusal by the node costs it CPU, so it leaves them a margin.
		limitPercent := 150
		if load.isLight(task) {
			roomCount, limitPercent = SharedTaskCount/2, 200
		}
		if s.leader != nil && s.leader.limiters[kind].HasBacklog() {
			s.leader.limiters[kind].RecordTimeout(task.getTimeoutMs())
		}
		if s.leader != nil && !s.leader.limiters[kind].AdmitRequest(s.taskCounts[kind], limitPercent) {
			return newBacklogRefusal()
		}
	}
	if s.GetTaskCount() > roomCount && rules.obeysCountLimit {
		return kv.NewTransientRefusal(request.ReasonShardLimit, "the shard has too many requests in progress")
	}
	return nil
}

// shedTask refuses a queued task of a heavy client, if the shard's tasks far exceed their limit.
func (s *Shard) shedTask(task *Task) (isShed bool) {
	kind := task.getKind()
	if kind == kindScan || s.leader == nil || !s.leader.limiters[kind].IsFarExceeded(s.taskCounts[kind]) ||
		s.scratch.load.isLight(task) || !task.getRules().obeysOverloadLimit {
		return false
	}
	s.finishTask(task, newBacklogRefusal())
	return true
}

func (s *Shard) releaseTask(task *Task, response *onelogv1.Response) {
	kind := task.getKind()
	s.taskCounts[kind]--
	s.scratch.load.taskCount--
	if kind != kindScan && s.leader != nil && !request.IsTransient(response) {
		s.leader.limiters[kind].RecordResult(s.host.GetElapsedMilli() - task.ArrivedAt)
	}
}
