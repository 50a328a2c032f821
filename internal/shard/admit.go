package shard

import (
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// SharedTaskCount is the room for tasks that the shards of a worker share. A shard holds at
	// most as many as remain free, so any number of hot or stalled shards leave room for others.
	SharedTaskCount = 32768
	// stuckWaitDivisor keeps the requests that wait for stuck holders below half of a client's window, and far below the shard's limit.
	stuckWaitDivisor = 8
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
	taskCount, operationCount int
	// meanClientLoad is a moving average over tasks, so the clients that send most decide it.
	meanClientLoad float32
}

func (l *workerLoad) isLight(task *Task) bool { return 2*float32(task.ClientLoad) <= l.meanClientLoad }

// admitTask counts a task until releaseTask, and returns its refusal or nil. Light clients have higher
// limits. Heavy ones are therefore refused first, until their load is near that of the others.
func (s *Shard) admitTask(task *Task) *onelogv1.Response {
	kind, load := task.getKind(), &s.scratch.load
	s.taskCounts[kind]++
	task.operationCount = uint16(max(len(task.Request.Operations), 1))
	load.taskCount++
	load.operationCount += int(task.operationCount)
	if task.Transaction != nil && task.Request.Step != nil {
		return request.NewRefusal(0, request.NewInvalidError("a step for shard %d has a key of another shard", s.GetShard()))
	}
	rules, roomCount := task.getRules(), SharedTaskCount-load.taskCount
	if rules.hasClientShare {
		load.meanClientLoad += (float32(task.ClientLoad) - load.meanClientLoad) / loadSampleCount
		if load.isLight(task) {
			roomCount = SharedTaskCount / 2
		}
	}
	if s.GetTaskCount() > roomCount && rules.obeysCountLimit {
		return kv.NewTransientRefusal(request.ReasonShardLimit, "the shard has too many requests in progress")
	}
	return nil
}

// hasRoomForStuckWait bounds the waits that last as long as another shard's failure. Clients repeat them until
// their deadlines, so they would otherwise take all room from the shard's other keys.
func (s *Shard) hasRoomForStuckWait() bool {
	return s.GetTaskCount() <= (SharedTaskCount-s.scratch.load.taskCount)/stuckWaitDivisor
}

func (s *Shard) releaseTask(task *Task) {
	s.taskCounts[task.getKind()]--
	s.scratch.load.taskCount--
	s.scratch.load.operationCount -= int(task.operationCount)
}
