package kv

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A shard suspends the work that it starts by itself while its state may be incomplete: the on_expiry of imported
// records, whose counters may come with another import, and of those that a restore or a recovery has brought back, whose
// capture may be lost. A recovery also suspends presumed abort, because it may have lost a decision or a resolution.
//
// Invariants:
//   - A suspended record behaves as if its deadline had not come. It keeps its timer, which sweeps pass.
//   - Each change of the nodev1.Suspension replaces it, and one that lifts anything sends the sweeps back to the first timer.
//   - No on_expiry that was put after a restore or a recovery is suspended by it. An increment of an earlier record lifts nothing.
//   - Only a resume of the whole shard lifts the suspension of an imported record, and no later import suspends it again.

func (s *State) applySuspension(encoded []byte) error {
	next := &nodev1.Suspension{}
	err := next.UnmarshalVT(encoded)
	if err != nil {
		return fmt.Errorf("decode suspension of %d bytes: %w", len(encoded), err)
	}
	if previous := s.suspension; next.MaxVersion < previous.GetMaxVersion() || len(next.ImportIds) <= len(previous.GetImportIds()) {
		s.coverTimer(1)
	}
	if s.suspension = next; len(encoded) == 0 {
		s.suspension = nil
	}
	return nil
}

// isSuspended takes a record with on_expiry.
func (e *Evaluator) isSuspended(record keyspace.Record) bool {
	if e.suspension == nil {
		return false
	}
	extension := decodeExtension(record)
	return cmp.Or(extension.PutVersion, record.Version) <= e.suspension.MaxVersion || slices.Contains(e.suspension.ImportIds, extension.ImportId)
}

// HasWrites is false for an intent whose commit and abort have the same effect. It never waits for an operator.
func HasWrites(intent *nodev1.Intent) bool {
	return slices.ContainsFunc(intent.Writes, func(write *nodev1.Intent_Write) bool { return write.OperationType != 0 })
}

// MayHaveLostResolution reports whether presumed abort is suspended for an intent of the shard with suspension,
// because its home may have forgotten its commit.
func MayHaveLostResolution(suspension *nodev1.Suspension, intent *nodev1.Intent) bool {
	return suspension.GetLossTimeMs() != 0 && intent.Id <= suspension.MaxVersion && HasWrites(intent)
}

// MayHaveLostDecision reports whether presumed abort is suspended for an intent whose home has suspension and historyNumber.
// encodedOrigin is empty for an intent from before LossFormatVersion, and preparedAtMs is also 0 for a part without writes.
func MayHaveLostDecision(suspension *nodev1.Suspension, historyNumber, preparedAtMs uint64, encodedOrigin []byte) bool {
	if origin, isValid := DecodeOrigin(encodedOrigin); isValid {
		return suspension.GetLossTimeMs() != 0 && origin.HistoryNumber != historyNumber
	}
	return preparedAtMs != 0 && preparedAtMs <= suspension.GetLossTimeMs()
}

// findWritingIntent returns nil unless the attempt has an intent with writes.
func (s *State) findWritingIntent(attemptID uint64) *nodev1.Intent {
	if stored := s.transactions.intents.GetValue(attemptID); stored.id != 0 {
		if intent := stored.decodeIntent(attemptID); HasWrites(intent) {
			return intent
		}
	}
	return nil
}

// MayHaveLostResolution implements txn.Intents.
func (s *State) MayHaveLostResolution(attemptID uint64) bool {
	intent := s.findWritingIntent(attemptID)
	return intent != nil && MayHaveLostResolution(s.suspension, intent)
}

// GetOrigin implements txn.Intents.
func (s *State) GetOrigin(attemptID uint64) (origin []byte, preparedAtMs uint64) {
	intent := s.findWritingIntent(attemptID)
	return intent.GetOrigin(), intent.GetPreparedAtMs()
}

// chooseImportGeneration returns the ID that all records share which are imported until the next resume. It is
// even, and the IDs that the previous release logs and lifts one by one are odd.
func (e *Evaluator) chooseImportGeneration() uint64 {
	for _, importID := range e.suspension.GetImportIds() {
		if importID%2 == 0 {
			return importID
		}
	}
	return max(rand.Uint64()&^1, 2)
}

// suspendImport accompanies the put of a record with on_expiry. generation is 0 unless that is imported.
func (e *Evaluator) suspendImport(generation uint64) {
	if importIDs := e.suspension.GetImportIds(); generation != 0 && !slices.Contains(importIDs, generation) {
		e.logSuspension(&nodev1.Suspension{
			MaxVersion: e.suspension.GetMaxVersion(), LossTimeMs: e.suspension.GetLossTimeMs(), ImportIds: append(slices.Clip(importIDs), generation),
		})
	}
}

// executeResume lifts the whole suspension, unless an intent waits. That may lock a hold whose capture has committed.
func (e *Evaluator) executeResume() *onelogv1.Response {
	if e.suspension == nil {
		return newResponse(request.Applied, 1)
	}
	for _, intent := range e.state.ListIntents() {
		if MayHaveLostResolution(e.suspension, intent) {
			return request.NewRefusal(0, request.NewInvalidError(`a part of transaction %016x waits: run "onelog resume --end-parts" first`, intent.AttemptId))
		}
	}
	e.logSuspension(&nodev1.Suspension{})
	return newResponse(request.Applied, 1)
}

// endWaitingParts lifts only the suspension of presumed abort.
func (e *Evaluator) endWaitingParts() *onelogv1.Response {
	if e.suspension.GetLossTimeMs() != 0 {
		e.logSuspension(&nodev1.Suspension{MaxVersion: e.suspension.MaxVersion, ImportIds: e.suspension.ImportIds})
	}
	return newResponse(request.Applied, 1)
}

func (e *Evaluator) logSuspension(next *nodev1.Suspension) {
	// Marshaling cannot fail.
	encoded, _ := next.MarshalVT()
	e.entry = wire.AppendBytes(append(e.entry, tagSuspension), encoded)
	if e.suspension = next; len(encoded) == 0 {
		e.suspension = nil
	}
}

// GetSuspendedExpiryKey returns the key of a due record whose on_expiry is suspended, if the sweeps have passed one.
func (e *Evaluator) GetSuspendedExpiryKey() []byte {
	if e.suspension == nil {
		return nil
	}
	return e.timers.suspendedKey
}
