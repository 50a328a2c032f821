package kv

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/txn/lock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxSessionLifetimeMs is the documented hour, plus a margin for clock differences.
	maxSessionLifetimeMs = 65 * 60 * 1000
	fingerprintSize      = request.FingerprintSize
	// initialEntryCapacity fits one typical payment write.
	initialEntryCapacity = 320
	// An entry of a busy shard begins with room for the previous one, if that has at most maxInitialEntrySize.
	maxInitialEntrySize = 32 << 10
)

// overlayRecord is a proposed record, and the number of its entry.
type overlayRecord struct {
	record      []byte
	entryNumber uint64
}

type sessionKey struct{ clientID, sequence uint64 }

// Evaluator turns requests into entries during one term of leadership.
//
// It reads through an overlay of effects that are proposed and not yet applied,
// so writes to one key pipeline. Every response that it returns may reveal the
// overlay: the caller must hold it until the open entry has been applied.
type Evaluator struct {
	// Epoch is that of the leader's term. The put of a version counter returns it.
	Epoch uint64

	state *State
	host  Host
	// The keys and values of both maps alias entries, which are append-only.
	overlay        map[string]overlayRecord
	pendingResults map[sessionKey][]byte
	locks          lock.Table
	overdue        overdueIntents

	// entry is the open entry, or nil.
	entry      []byte
	summary    pendingSummary
	sealedSize int
	time       shardtime.Time
	// measuredTime is the retention time at the start of the term plus the service
	// time since, until measuredAt. Retentions count from it.
	measuredTime uint64
	measuredAt   int64
	// beforeOutage is the time of the last entry after which retention time stood still for minOutageMs, or zero.
	beforeOutage    shardtime.Time
	requestTime     requestTime
	lastObservation timeSample
	observedRewind  ObservedRewind
	lastVersion     uint64
	// minAppendVersion is above the keys that appends of this term have found in the tables.
	minAppendVersion uint64
	timers           sweepState
	cleanup          timerCleanup
	// suspension and erasures include the proposals.
	suspension      *nodev1.Suspension
	erasures        erasureList
	erasurePosition erasurePosition
	// waitingErasureCount of the erasures waited for a transaction when the last one was chosen.
	waitingErasureCount int
	// importFence is immutable, or nil.
	importFence *nodev1.ImportFence
	graceBounds graceBounds
	// overflowExpiry is the expiry of the session of overflowClientID, proposals included.
	overflowExpiry uint64
	// lastExpiry is the latest expiry of the data records that this term has proposed.
	lastExpiry uint64
	// The open entry has the number sealedCount.
	sealedCount, retiredCount uint64
}

// NewEvaluator starts a term. state must have applied every earlier entry.
func NewEvaluator(state *State, host Host) *Evaluator {
	e := &Evaluator{
		state:          state,
		overlay:        map[string]overlayRecord{},
		pendingResults: map[sessionKey][]byte{},
		host:           host,
		time:           state.time,
		measuredTime:   state.time.GetRetention(),
		measuredAt:     host.GetServiceMilli(),
		lastVersion:    state.lastVersion,
		importFence:    state.importFence,
		erasures:       state.erasures,
		suspension:     state.suspension,
		graceBounds:    state.graceBounds,
		overflowExpiry: state.sessions.getOverflowExpiry(),
	}
	e.inheritIntents()
	return e
}

// OpenEntry opens an entry at cluster time now, unless one is open.
func (e *Evaluator) OpenEntry(now uint64) {
	if e.entry == nil {
		setsLag := e.advanceTime(now)
		e.entry = appendEntryHeader(make([]byte, 0, max(e.sealedSize+e.sealedSize/4, initialEntryCapacity)), &e.time, setsLag)
	}
}

// GetEntrySize returns the size of the open entry, or 0.
func (e *Evaluator) GetEntrySize() int { return len(e.entry) }

// IsEntryFull reports whether the open entry must be sealed before it takes more.
//
// Invariant: the effects of one request, on_expiry or step of an erasure begin only in an entry that is not
// full. So no entry exceeds the limit by more than one on_expiry and one request, whose sizes validation bounds.
func (e *Evaluator) IsEntryFull() bool { return len(e.entry) >= e.host.GetEntrySizeLimit() }

// RequestChecksum makes every replica checksum its state after the open entry.
func (e *Evaluator) RequestChecksum() { e.entry[0] |= flagChecksum }

// SealEntry closes the open entry and returns it. If the entry is not proposed,
// the Evaluator must be discarded.
func (e *Evaluator) SealEntry() []byte {
	entry := e.entry
	e.entry, e.summary, e.sealedSize = nil, pendingSummary{}, min(len(entry), maxInitialEntrySize)
	e.sealedCount++
	return entry
}

// RetireEntry removes the oldest sealed entry from the overlay, after State has applied it.
func (e *Evaluator) RetireEntry(entry []byte) {
	reader := newEntryReader(entry)
	var next effect
	for reader.readEffect(&next) {
		if next.tag == tagResult {
			delete(e.pendingResults, sessionKey{next.clientID, next.sequence})
		} else if key := aliasString(next.key); next.tag == tagRecord && e.overlay[key].entryNumber == e.retiredCount {
			delete(e.overlay, key)
		}
	}
	e.locks.RetireEntry(e.retiredCount)
	e.retiredCount++
}

// EvaluateRequest adds a request's effects to the open entry and returns its
// response. It returns nil, and adds no effect of the request, if it meets an obstacle: see Task.TakeObstacle.
func (e *Evaluator) EvaluateRequest(task *Task, now uint64, scratch *Scratch) *onelogv1.Response {
	if task.Request.Step != nil {
		if !task.acquiresLocks() {
			return e.evaluateOutcome(task, now, scratch)
		} else if refusal := e.checkPart(task); refusal != nil {
			e.OpenEntry(now)
			return refusal
		}
	}
	if !e.state.resolveRecords(task, e.overlay, &e.time, now, scratch) {
		return nil
	}
	for scratch.hasExtension && task.findDueRecords(scratch.records, now) {
		if !e.ExpireRecords(task, now, scratch) || !e.state.resolveRecords(task, e.overlay, &e.time, now, scratch) {
			return nil
		}
	}
	if task.hasAppend && !e.assignAppendVersions(task, now, scratch) {
		return nil
	}
	// A repeat must not wait, and a task that waits should open no entry. Only the entry's time tells whether it is a repeat.
	task.isAdmitted = !e.needsAdmission(task)
	if !task.isAdmitted && !e.mayHaveResult(task, scratch) && !e.admitTask(task, task, now, scratch) {
		return nil
	}
	e.beginExecution(task, now, scratch)
	switch {
	case task.hasIdempotencyKey():
		return e.evaluateIdempotent(task, scratch)
	case task.Request.ImportPosition != nil:
		return e.evaluateAtImportPosition(task, scratch)
	case task.isWrite && task.Request.Session != nil:
		return e.evaluateInSession(task, scratch)
	default:
		return e.executeRequest(task, scratch)
	}
}

// beginExecution sets the time for a task with resolved records.
func (e *Evaluator) beginExecution(task *Task, now uint64, scratch *Scratch) {
	e.OpenEntry(now)
	e.beginRequest()
	e.summary.isExpiry = task.isExpiry
	e.requestTime.deadline, e.requestTime.now = e.time.Deadline, now
	clearRewoundRecords(&e.time, task, scratch.records)
}

// executeRequest returns nil, without an effect, if the task meets an obstacle.
func (e *Evaluator) executeRequest(task *Task, scratch *Scratch) *onelogv1.Response {
	if !task.isAdmitted && !e.admitTask(task, task, e.requestTime.now, scratch) {
		return nil
	}
	first := task.Request.Operations[0]
	if first.ImportId != 0 {
		first.ImportId = e.chooseImportGeneration()
	}
	switch {
	case first.Imported != nil:
		return e.executeImport(task, scratch)
	case first.Type == request.Erase:
		return e.executeErase(task)
	case first.Type == request.Resume:
		return e.executeResume()
	case first.Type == request.EndWaitingParts:
		return e.endWaitingParts()
	case task.Request.ImportPosition != nil && scratch.records[task.findLookup(lookupImportProgress)].Version == 0,
		e.mayBeImportWithoutPosition(task.Request):
		// The command of release 992f56b7 raises no counter with a certificate for some prefixes.
		e.raiseCounter(e.importFence.GetImportId(), request.MinVersionCounter)
	}
	response := executeOperations(task, e.requestTime, e.lastVersion, scratch)
	if task.acquiresLocks() {
		e.holdPart(task, response, e.requestTime.now, scratch)
		return response
	}
	if task.Transaction != nil && task.isWrite && response.Outcome == request.Applied {
		e.logDecision(task, scratch)
	}
	e.logWrites(task, scratch)
	return response
}

// logWrites logs scratch.writes.
func (e *Evaluator) logWrites(task *Task, scratch *Scratch) {
	for _, change := range scratch.writes {
		e.lastVersion = max(e.lastVersion, change.record.Version)
		e.lastExpiry = max(e.lastExpiry, change.record.ExpiresAt)
		if change.record.Version == 0 || change.record.ExpiresAt != 0 {
			e.removeFence()
		}
		scratch.record = keyspace.AppendRecord(scratch.record[:0], change.record)
		scratch.key = task.appendKey(scratch.key[:0], change.operationIndex)
		if task.lookups[change.operationIndex].name == lookupAppend {
			scratch.key = appendDigits(scratch.key, change.record.Version)
		}
		operation := task.Request.Operations[change.operationIndex]
		if operation.Type == request.Increment {
			e.logIncrement(operation.Delta, scratch)
		} else {
			e.logRecord(scratch)
		}
		// The sweep deletes the timer of the record that it expires.
		if replaced := scratch.records[change.operationIndex]; len(replaced.Extension) > 0 && operation.Type != request.Increment && !task.isExpiry {
			e.cancelTimer(operation.Key, replaced, scratch)
		}
		if operation.Type == request.PutWithOnExpiry {
			e.startTimer(task, operation.Key, change.record, scratch)
		}
	}
}

// addRecord logs scratch.record under the key of task.lookups[index].
func (e *Evaluator) addRecord(task *Task, index int, scratch *Scratch) {
	scratch.key = task.appendKey(scratch.key[:0], index)
	e.logRecord(scratch)
}

// logRecord logs scratch.record under scratch.key.
func (e *Evaluator) logRecord(scratch *Scratch) {
	e.logSummary()
	e.entry = append(e.entry, tagRecord)
	e.logRecordFields(scratch)
}

func (e *Evaluator) logRecordFields(scratch *Scratch) {
	var key, record []byte
	e.entry, key, record = appendRecordFields(e.entry, scratch.key, scratch.record)
	e.overlay[aliasString(key)] = overlayRecord{record: record, entryNumber: e.sealedCount}
}

func (e *Evaluator) evaluateInSession(task *Task, scratch *Scratch) *onelogv1.Response {
	if response, isResolved := e.findSessionResponse(task, scratch); response != nil || !isResolved {
		return response
	}
	response := e.executeRequest(task, scratch)
	if response != nil {
		scratch.response = appendResponse(scratch.response[:0], response)
		e.storeSessionResponse(task, isForeignResult(response, task.Request.Operations), scratch)
	}
	return response
}

// checkSession is findSessionResponse without session records. For a marker it returns an empty response.
func (e *Evaluator) checkSession(identity *onelogv1.Session) *onelogv1.Response {
	if stored, found := e.pendingResults[sessionKey{identity.ClientId, identity.Sequence}]; found {
		return decodeResponse(stored)
	}
	if current := e.state.sessions.sessions[identity.ClientId]; current != nil {
		if index, found := current.searchResult(identity.Sequence); found {
			return decodeResponse(current.getResponse(current.results[index]))
		}
		if identity.Sequence < current.firstUnanswered {
			return NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
				fmt.Sprintf("sequence %d is below first_unanswered %d", identity.Sequence, current.firstUnanswered))
		}
	}
	return e.checkSessionExpiry(identity)
}

func appendResponse(buffer []byte, response *onelogv1.Response) []byte {
	start, size := len(buffer), response.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := response.MarshalToSizedBufferVT(buffer[start:])
	if err != nil {
		panic(fmt.Sprintf("encode a response of %d bytes: %v", size, err))
	}
	return buffer
}

func decodeResponse(encoded []byte) *onelogv1.Response {
	response := &onelogv1.Response{}
	if err := response.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("decode stored response of %d bytes: %v", len(encoded), err))
	}
	return response
}

// aliasString returns data as a string without a copy. data must not change.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
