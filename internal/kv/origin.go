package kv

import (
	"encoding/binary"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// LossFormatVersion is the first format version with origins, and with decisions in idempotency records.
const LossFormatVersion = 6

// Origin tells an attempt's outcome after a shard has lost entries. The home sends it with each prepare, the intent
// stores it, and each query returns it.
//
// Invariants:
//   - If an attempt with an idempotency key commits, the entry of its decision stores that decision in the idempotency
//     record. So a record that lists an intent proves its commit, however long ago the decision was forgotten.
//   - That record lasts beyond RetentionEndMs, and nothing replaces it. So until then any other record, or none,
//     proves that the home's present log has no effect of the attempt.
//   - A decision can be lost only together with the history in which its attempt began.
type Origin struct {
	// PartSlot is the slot by which the decision names the intent, also after the shards are multiplied. A prepare has it as Step.slot.
	PartSlot uint32
	// HistoryNumber is the home's.
	HistoryNumber uint64
	// RetentionEndMs is a retention time of the home. It and the keys are absent for a request without an idempotency key.
	RetentionEndMs               uint64
	PartitionKey, IdempotencyKey []byte
}

// EncodeOrigin returns the Step.origin for the prepares of a write, or nil before LossFormatVersion.
func (e *Evaluator) EncodeOrigin(task *Task, historyNumber uint64) []byte {
	if !task.isWrite || e.host.GetFormatVersion() < LossFormatVersion {
		return nil
	}
	idempotency := task.Request.Idempotency
	if idempotency == nil {
		return binary.AppendUvarint(nil, historyNumber)
	}
	partitionKey, key := keyspace.GetPartitionKey(task.Request.Operations[0].Key), getStoredIdempotencyKey(idempotency)
	encoded := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+2+len(partitionKey)+len(key)), historyNumber)
	encoded = binary.AppendUvarint(encoded, e.getMeasuredTime()+request.GetRetentionMs(idempotency))
	return append(wire.AppendBytes(encoded, partitionKey), key...)
}

// DecodeOrigin takes the origin of an intent or a query, and returns fields that alias it. isValid is false if there is none.
func DecodeOrigin(encoded []byte) (origin Origin, isValid bool) {
	decoder := wire.NewDecoder(encoded)
	origin.PartSlot, origin.HistoryNumber = readSlot(&decoder), decoder.ReadUvarint()
	if decoder.Len() > 0 {
		origin.RetentionEndMs, origin.PartitionKey = decoder.ReadUvarint(), decoder.ReadBytes()
		origin.IdempotencyKey = decoder.ReadRaw(decoder.Len())
	}
	if decoder.Err() != nil {
		return Origin{}, false
	}
	return origin, true
}

// IsRetained reports whether a home at homeTime still has the idempotency record of a commit.
func (o Origin) IsRetained(homeTime shardtime.Time) bool {
	return len(o.IdempotencyKey) > 0 && !homeTime.HasExpired(keyspace.KindIdempotency, keyspace.Record{ExpiresAt: o.RetentionEndMs})
}

// appendStoredDecision extends the encoded response of the transaction that logDecision has just committed.
func appendStoredDecision(record []byte, task *Task, scratch *Scratch) []byte {
	scratch.response = appendDecision(binary.LittleEndian.AppendUint64(scratch.response[:0], task.Transaction.GetAttemptID()), &scratch.decision)
	return appendResponse(record, &onelogv1.Response{Decision: scratch.response})
}

// provesCommit reports whether the value of an idempotency record lists the intent of a query.
func provesCommit(value []byte, query *onelogv1.Step, origin Origin) bool {
	var stored onelogv1.Response
	if len(value) < fingerprintSize || stored.UnmarshalVTUnsafe(value[fingerprintSize:]) != nil {
		return false
	}
	// The record may come from an import, which can store any bytes.
	decoder := wire.NewDecoder(stored.Decision)
	if decoder.ReadUint64() != query.AttemptId {
		return false
	}
	decision := readDecision(query.AttemptId, &decoder)
	return decoder.Err() == nil &&
		slices.ContainsFunc(decision.Parts, func(part *nodev1.Decision_Part) bool { return part.NamesIntent(origin.PartSlot, query.IntentId) })
}

// ReviseAbort takes the response that presumes the abort of an attempt which the home does not know, and adds what
// its state proves or may have lost. It returns false if Task.FetchRecords must run first.
func (s *State) ReviseAbort(task *Task, response *onelogv1.Response, historyNumber uint64, scratch *Scratch) (isResolved bool) {
	query := task.Request.Step
	origin, _ := DecodeOrigin(query.Origin)
	if len(origin.IdempotencyKey) > 0 {
		if len(task.lookups) == 0 {
			task.addLookup(lookupOriginResult, uint16(query.Slot))
		}
		if !s.resolveRecords(task, nil, &s.time, 0, scratch) {
			return false
		}
		if provesCommit(scratch.records[0].Value, query, origin) {
			response.IntentId = query.IntentId
			return true
		}
	}
	if MayHaveLostDecision(s.suspension, historyNumber, query.PreparedAtMs, query.Origin) {
		response.Outcome = request.ConditionFailed
	} else {
		response.IsAbortProven = origin.IsRetained(s.time)
	}
	return true
}
