// Package shard executes the requests of one shard on its consensus.Group: admission, waiting,
// evaluation and reads. It does no I/O and is not concurrent: one worker calls it, and it acts
// through its Host.
package shard

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/txn"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Host does a shard's I/O, under the rules of consensus.Host.
type Host interface {
	consensus.Host
	// GetElapsedMilli returns monotonic milliseconds.
	GetElapsedMilli() int64
	// GetClusterTime returns Unix milliseconds, or 0 while cluster time is unknown.
	GetClusterTime() uint64
	// GetClockReadings returns the clocks behind GetClusterTime, or nil.
	GetClockReadings() *clock.Readings
	// MayBeRestoring is false once the node knows that no restore of its cluster is incomplete.
	MayBeRestoring() bool
	// GetSessionBudget implements kv.Host.
	GetSessionBudget() int
	// GetEntrySizeLimit implements kv.Host.
	GetEntrySizeLimit() int
	// FetchRecords runs task.FetchRecords and calls s.ResumeTask.
	FetchRecords(s *Shard, task *Task)
	// ScanRecords takes a view now, runs task.RunScan on it and calls s.ResumeTask.
	ScanRecords(s *Shard, task *Task)
	// ComputeChecksum takes a view now, and checksums it in the background.
	ComputeChecksum(s *Shard)
	// Call delivers call.Request or call.Step, and then calls s.ResumeCall exactly once, unless the worker stops.
	Call(s *Shard, call Call)
	// GetPeer describes the latest calls to shard.
	GetPeer(shard uint32) txn.Peer
	// CountAbort counts an attempt of a transaction that its home repeats.
	CountAbort()
	// Reply ends a task.
	Reply(task *Task, response *onelogv1.Response)
}

// Scratch is reusable memory. The shards of one worker share it.
type Scratch struct {
	Evaluation kv.Scratch
	group      consensus.Scratch
	load       workerLoad
	sweeps     sweepWindow
}

// Shard is the local replica of one shard.
type Shard struct {
	consensus.Group
	host    Host
	scratch *Scratch
	state   *kv.State
	// leader is nil unless the group leads.
	leader *leadership

	backlog backlog
	// waiting are tasks that cannot start yet, in order of arrival.
	waiting       []*Task
	waitingTicks  int
	decisionHolds []*DecisionHold
	// refusesWrites is set once writes have waited in vain for throttling to end.
	refusesWrites bool
	// isStarted is false during recovery.
	isStarted bool
	// taskCounts counts the tasks that have no reply yet, by taskKind.
	taskCounts [kindScan + 1]int
	// originals are writes that a retry can join, by a hash of their idempotency key.
	originals                        map[uint32]*Task
	writeCount, readCount, stepCount uint64

	follower    followerReads
	freshness   freshness
	clockBounds clockBounds
	lastRewind  kv.ObservedRewind
}

// New returns an inactive replica. Call RecoverEntry for each entry after the
// applied index, then Start.
func New(config consensus.Config, host Host, scratch *Scratch) (*Shard, error) {
	state, err := kv.NewState(config.Applied)
	if err != nil {
		return nil, fmt.Errorf("load shard %d: %w: %w", config.Shard, err, disk.ErrCorrupt)
	}
	s := &Shard{host: host, scratch: scratch, state: state}
	s.Initialize(config, host, stateMachine{s}, &scratch.group)
	return s, nil
}

// Start ends recovery.
func (s *Shard) Start() error {
	s.isStarted = true
	s.observeRewind()
	return s.Group.Start()
}

// GetState returns the state machine.
func (s *Shard) GetState() *kv.State { return s.state }

// ExportState returns the state that belongs with the records at the applied index.
func (s *Shard) ExportState() *nodev1.AppliedState {
	applied := s.state.Export()
	s.ExportPosition(applied)
	return applied
}

// GetStatus returns the fields of the status that the replica knows.
func (s *Shard) GetStatus() *nodev1.ReplicaStatus {
	status := s.Group.GetStatus()
	status.WriteCount, status.ReadCount, status.StepCount = s.writeCount, s.readCount, s.stepCount
	status.BlockedExpiryKey = s.getBlockedExpiryKey()
	intentCount, decisionCount := s.state.GetTransactionCounts()
	status.IntentCount, status.DecisionCount = uint32(intentCount), uint32(decisionCount)
	if s.IsReadyLeader() {
		status.WriteRefusal = s.getWriteRefusal()
		status.SuspendedExpiryKey = s.leader.evaluator.GetSuspendedExpiryKey()
	}
	return status
}

// HasOutput reports whether Process has anything to do.
func (s *Shard) HasOutput() bool { return s.Group.HasOutput() || s.hasOpenEntry() }

// Tick advances timeouts by consensus.TickInterval, and reports whether the replica has
// any running. An idle replica has none.
func (s *Shard) Tick() (busy bool) {
	if s.leader != nil {
		s.tickServiceClock()
	}
	if !s.IsActive() {
		return s.Group.Tick()
	}
	// A task that resumes needs Process, like one that still waits needs a tick.
	busy = len(s.waiting) > 0
	if s.tickWaiting(); s.leader != nil {
		busy = s.tickLeader() || busy
	} else {
		busy = s.tickFollowerReads() || busy
	}
	busy = s.Group.Tick() || busy
	return s.tickLeaderRefresh() || busy || s.refusesWrites
}

// stateMachine implements consensus.StateMachine, and keeps those methods from the shard's callers.
type stateMachine struct{ *Shard }

func (s stateMachine) ApplyEntry(data []byte) error {
	checksumRequested, err := s.state.ApplyEntry(data)
	if err != nil {
		return err
	}
	if s.isStarted {
		s.observeRewind()
	}
	if checksumRequested && s.isStarted {
		s.host.ComputeChecksum(s.Shard)
	}
	if s.IsReadyLeader() {
		s.finishProposal(data)
	}
	return nil
}

func (s stateMachine) BeginEpoch(term uint64) { s.state.BeginEpoch(term) }

func (s stateMachine) ResumeWork() {
	s.resumeWaiting()
	s.resumeParked()
}

func (s stateMachine) HandleDeactivation() {
	s.failFollowerReads()
	s.restartWaiting()
	s.StartTasks(0)
}
