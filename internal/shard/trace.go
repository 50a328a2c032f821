package shard

import "time"

// Stage is a part of a request's time on a node.
type Stage uint8

// The stages. A request can enter one several times.
const (
	// StageQueue is the wait for the worker, an election or a flush.
	StageQueue Stage = iota
	// StageEngineRead is the wait for records that are in no memtable.
	StageEngineRead
	// StageCommit lasts from evaluation until the entry is durable on a majority and applied.
	StageCommit
	// StageReadConfirmation is the wait for a majority to confirm the leader.
	StageReadConfirmation
	StageCount
)

// Trace records the time that a sampled task spends in each stage.
type Trace struct {
	// Durations is complete after Finish.
	Durations [StageCount]time.Duration
	// Entered is set for each stage that the task has entered.
	Entered [StageCount]bool

	stage      Stage
	stageStart time.Time
}

// NewTrace starts a trace in StageQueue.
func NewTrace() *Trace {
	return &Trace{Entered: [StageCount]bool{StageQueue: true}, stageStart: time.Now()}
}

// Finish ends the current stage.
func (t *Trace) Finish() { t.switchStage(StageQueue) }

// enterStage is inlined, and costs one comparison for a task without a trace.
func (t *Trace) enterStage(stage Stage) {
	if t != nil {
		t.switchStage(stage)
	}
}

func (t *Trace) switchStage(stage Stage) {
	now := time.Now()
	t.Durations[t.stage] += now.Sub(t.stageStart)
	t.stage, t.stageStart, t.Entered[stage] = stage, now, true
}
