package kv

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A response that does not fit the session table is stored as a session record,
// which expires with its request. The table then holds a marker, which is an
// empty response: either under the request's own identity or, if the table is
// full, under overflowClientID. Only a request that has a marker looks for a record.
const (
	maxTableResponseSize = 1 << 10
	maxSessionTableSize  = 4 << 20
	// overflowClientID is no client's ID. Its session is a marker for all requests.
	overflowClientID = 0
)

func (t *sessionTable) getOverflowExpiry() uint64 {
	if overflow := t.sessions[overflowClientID]; overflow != nil {
		return overflow.expiresAt
	}
	return 0
}

// findSessionResponse returns the response to a request that must not execute,
// or nil. isResolved is false if Task.FetchRecords must run first.
func (e *Evaluator) findSessionResponse(task *Task, scratch *Scratch) (response *onelogv1.Response, isResolved bool) {
	identity := task.Request.Session
	response = e.checkSession(identity)
	isMarker := response != nil && response.Outcome == onelogv1.Outcome_OUTCOME_UNSPECIFIED
	if !isMarker && e.overflowExpiry <= e.time.Deadline {
		return response, true
	}
	index := task.findLookup(lookupSessionResult)
	if index < 0 {
		index = task.addLookup(lookupSessionResult, task.slot)
		if !e.state.resolveRecords(task, e.overlay, &e.time, e.time.Deadline, scratch) {
			return nil, false
		}
		clearRewoundRecords(&e.time, task, scratch.records)
	}
	if stored := scratch.records[index]; stored.Version != 0 && !e.time.HasExpired(keyspace.KindSession, stored) {
		return decodeResponse(stored.Value), true
	} else if isMarker {
		return NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
			fmt.Sprintf("the result of sequence %d has expired at shard time %d", identity.Sequence, e.time.Deadline)), true
	}
	return response, true
}

// storeSessionResponse logs scratch.response as the result of task. A foreign result gets a record,
// because later requests prolong a session in the table.
func (e *Evaluator) storeSessionResponse(task *Task, isForeign bool, scratch *Scratch) {
	identity, response := task.Request.Session, scratch.response
	isFull := e.state.sessions.size > min(maxSessionTableSize, e.host.GetSessionBudget())
	if isForeign {
		e.logForeignResult(keyspace.KindSession, identity.ExpiresAtMs)
	}
	if isFull || isForeign || len(response) > maxTableResponseSize {
		scratch.record = keyspace.AppendRecord(scratch.record[:0], keyspace.Record{Version: e.getTimeEpoch(), ExpiresAt: identity.ExpiresAtMs, Value: response})
		// Only a task with a marker has the lookup.
		scratch.key = appendSessionKey(scratch.key[:0], task.slot, identity)
		e.logRecord(scratch)
		if isFull {
			e.extendOverflow(identity.ExpiresAtMs)
			return
		}
		response = nil
	}
	e.entry = appendResultEffect(e.entry, &effect{
		clientID:        identity.ClientId,
		sequence:        identity.Sequence,
		firstUnanswered: min(identity.FirstUnanswered, identity.Sequence),
		expiresAt:       identity.ExpiresAtMs,
		response:        response,
	}, e.time.Deadline)
	e.pendingResults[sessionKey{identity.ClientId, identity.Sequence}] = e.entry[len(e.entry)-len(response):]
}

func (e *Evaluator) extendOverflow(expiresAt uint64) {
	if expiresAt > e.overflowExpiry {
		e.overflowExpiry = expiresAt
		e.entry = appendResultEffect(e.entry, &effect{clientID: overflowClientID, expiresAt: expiresAt}, e.time.Deadline)
	}
}
