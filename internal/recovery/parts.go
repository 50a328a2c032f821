package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// PartState is what a loss of entries does to one shard's part of a transaction.
type PartState string

const (
	// PartCommits has a decision, and needs nothing.
	PartCommits PartState = "commits"
	// PartPending is decided by its home's stored result, or has a home whose state could not be read.
	PartPending PartState = "pending"
	// PartWaits has a home that may have lost the decision. It commits if that home has its own writes, so it is never sent again.
	PartWaits PartState = "waits"
	// PartUnknown has a home that may have committed it, and has no proof of that any more.
	PartUnknown PartState = "unknown"
	// PartLost belongs to a committed transaction, and is not in the shard's copy.
	PartLost PartState = "lost"
	// PartMayBeLost belongs to a committed transaction, and the shard's copy has either all of it or nothing.
	PartMayBeLost PartState = "may_be_lost"
)

// TransactionPart belongs to an unfinished transaction of which a shard may have lost entries.
type TransactionPart struct {
	TransactionID string    `json:"transaction_id"`
	State         PartState `json:"state"`
	ShardID       uint32    `json:"shard_id"`
	HomeShardID   uint32    `json:"home_shard_id"`
	// HomePartitionKey and IdempotencyKey identify the request, if the intent has them. Keys that are not UTF-8 are in base64 instead.
	HomePartitionKey       string `json:"home_partition_key,omitempty"`
	HomePartitionKeyBase64 []byte `json:"home_partition_key_base64,omitempty"`
	IdempotencyKey         string `json:"idempotency_key,omitempty"`
	IdempotencyKeyBase64   []byte `json:"idempotency_key_base64,omitempty"`
	// Transaction is the input of "onelog txn" with the part's writes. It is absent if the part is lost.
	Transaction json.RawMessage `json:"transaction,omitempty"`
}

// ShardCopy is the state of a shard, by which its parts are listed.
type ShardCopy struct {
	// State is nil if it could not be read.
	State *nodev1.AppliedState
	// IsIncomplete is set if the shard continues from State, and so loses the later entries.
	IsIncomplete bool
	// MayHaveUncommitted is set if State may include entries that a later leader has replaced, with other writes of the same versions.
	MayHaveUncommitted bool
}

// trimState returns the fields of state that ListParts needs, so that those of all shards fit in memory.
func trimState(state *nodev1.AppliedState) *nodev1.AppliedState {
	return &nodev1.AppliedState{
		Membership: state.Membership, ShardTimeMs: state.ShardTimeMs, RetentionLagMs: state.RetentionLagMs, LastVersion: state.LastVersion,
		Intents: state.Intents, Decisions: state.Decisions, Suspension: state.Suspension,
	}
}

// ListParts takes the copies of all data shards, by shard ID minus 1. It omits the transactions that no loss affects.
func ListParts(copies []ShardCopy) (parts []TransactionPart) {
	cut, shardCount, now := kv.NewCut(), uint32(len(copies)), time.Now()
	for index, shard := range copies {
		if shard.State != nil {
			cut.AddShard(uint32(index+1), shard.State)
		}
	}
	for index, shard := range copies {
		shardID := uint32(index + 1)
		for _, intent := range shard.State.GetIntents() {
			homeShardID := keyspace.GetShard(uint16(intent.HomeSlot), shardCount)
			state := classifyIntent(intent, shard, copies[homeShardID-1])
			if state == "" {
				continue
			} else if cut.IsCommitted(intent) {
				state = PartCommits
			}
			part := TransactionPart{
				TransactionID: formatTransactionID(intent.AttemptId), State: state, ShardID: shardID, HomeShardID: homeShardID, Transaction: encodeWrites(intent, now),
			}
			origin, _ := kv.DecodeOrigin(intent.Origin)
			part.HomePartitionKey, part.HomePartitionKeyBase64 = encodeKey(origin.PartitionKey)
			part.IdempotencyKey, part.IdempotencyKeyBase64 = encodeKey(origin.IdempotencyKey)
			parts = append(parts, part)
		}
		for _, decision := range shard.State.GetDecisions() {
			for _, decided := range decision.Parts {
				partShardID := keyspace.GetShard(uint16(decided.Slot), shardCount)
				if state := classifyDecidedPart(decision.AttemptId, decided.IntentId, copies[partShardID-1], shard); state != "" {
					parts = append(parts, TransactionPart{TransactionID: formatTransactionID(decision.AttemptId), State: state, ShardID: partShardID, HomeShardID: shardID})
				}
			}
		}
	}
	slices.SortFunc(parts, func(a, b TransactionPart) int {
		return cmp.Or(cmp.Compare(a.TransactionID, b.TransactionID), cmp.Compare(a.ShardID, b.ShardID))
	})
	return parts
}

// classifyDecidedPart returns "" if shard has the intent or its commit.
func classifyDecidedPart(attemptID, intentID uint64, shard, home ShardCopy) PartState {
	switch {
	case shard.State == nil || slices.ContainsFunc(shard.State.Intents, func(intent *nodev1.Intent) bool { return intent.AttemptId == attemptID && intent.Id == intentID }):
		return ""
	case shard.IsIncomplete && intentID > shard.State.LastVersion:
		// The ID of an intent is a version of its shard.
		return PartLost
	case shard.MayHaveUncommitted, home.MayHaveUncommitted:
		// A later leader of the home aborts the part, if it has replaced the decision.
		return PartMayBeLost
	}
	return ""
}

// classifyIntent returns the state of an intent without a decision, or "" if presumed abort is right for it.
func classifyIntent(intent *nodev1.Intent, shard, home ShardCopy) PartState {
	mayLackResolution := shard.IsIncomplete || kv.MayHaveLostResolution(shard.State.Suspension, intent)
	mayLackDecision := home.IsIncomplete ||
		kv.MayHaveLostDecision(home.State.GetSuspension(), home.State.GetMembership().GetHistoryNumber(), intent.PreparedAtMs, intent.Origin)
	origin, _ := kv.DecodeOrigin(intent.Origin)
	switch {
	case !kv.HasWrites(intent), !mayLackResolution && !mayLackDecision:
		return ""
	case home.State == nil:
		return PartPending
	case mayLackResolution && !origin.IsRetained(shardtime.FromState(home.State)):
		return PartUnknown
	case mayLackDecision:
		return PartWaits
	default:
		return PartPending
	}
}

func formatTransactionID(attemptID uint64) string { return fmt.Sprintf("%016x", attemptID) }

func encodeKey(key []byte) (text string, binary []byte) {
	if utf8.Valid(key) {
		return string(key), nil
	}
	return "", key
}

// encodeWrites gives a record with an expiry the TTL that it has left at now, or the shortest one.
func encodeWrites(intent *nodev1.Intent, now time.Time) json.RawMessage {
	var operations []*onelogv1.Operation
	for _, write := range intent.Writes {
		if write.OperationType == 0 {
			continue
		}
		record, _ := keyspace.DecodeRecord(write.Record) // A malformed record has no value.
		operation := &onelogv1.Operation{
			Type: onelogv1.OperationType(write.OperationType), Key: write.Key, Value: record.Value, Delta: write.Delta, OnExpiry: kv.GetOnExpiry(record),
		}
		if operation.Type == request.Append {
			operation.Key = write.Key[:len(write.Key)-request.AppendDigitCount]
		}
		if expiresAtMs := kv.GetVisibleExpiry(record); expiresAtMs != 0 {
			operation.TtlMs = uint64(max(int64(expiresAtMs)-now.UnixMilli(), 1))
		}
		operations = append(operations, operation)
	}
	return fmt.Appendf(nil, `{"operations":%s}`, jsonapi.EncodeWrites(operations))
}
