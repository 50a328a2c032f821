package shard

import "github.com/dorellpay/onelog/internal/request"

// classRules lists the reasons for which a leader refuses the tasks of one request.Class. A replica that
// cannot serve at all, because it does not lead or lacks a majority, refuses those of every class.
//
// Invariant: the tasks of a class without rules are still bounded. The node has a budget for each class,
// and a task waits in the shard only for as long as its caller waits for it.
type classRules struct {
	// hasClientShare applies the shares of heavy and light clients.
	hasClientShare bool
	// obeysCountLimit applies the shard's share of SharedTaskCount.
	obeysCountLimit bool
	// obeysTimeout drops a task that could start, if its caller no longer waits.
	obeysTimeout bool
	// obeysSpaceReserve refuses a write while the disks are within their reserve.
	obeysSpaceReserve bool
	// obeysWaitLimit refuses a write during a long throttling or stall. Otherwise it waits for the end.
	obeysWaitLimit bool
}

var rulesByClass = [request.ClassCount]classRules{
	request.ClassClient:      {hasClientShare: true, obeysCountLimit: true, obeysTimeout: true, obeysSpaceReserve: true, obeysWaitLimit: true},
	request.ClassParticipant: {obeysCountLimit: true, obeysTimeout: true, obeysSpaceReserve: true, obeysWaitLimit: true},
	request.ClassInternal:    {},
}

func (t *Task) getRules() *classRules { return &rulesByClass[t.Class] }

// IsAbandoned reports whether the task must not continue at time now, because nobody waits for its response.
func (t *Task) IsAbandoned(now int64) bool { return t.hasCallerLeft(now) && t.getRules().obeysTimeout }

func (t *Task) hasCallerLeft(now int64) bool {
	return t.TimeoutMs != 0 && now-t.ArrivedAt > int64(t.TimeoutMs) || t.Context != nil && t.Context.Err() != nil
}

// HotState tells whether a client's write has a key in its node's hot slot, and whether credits limit such writes.
type HotState uint8

// The values of HotState.
const (
	NotHot HotState = iota
	HotWithoutCredits
	HotWithCredits
)
