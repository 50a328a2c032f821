package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestListParts_NamesOnlyTheDecidedPartsThatARecoveredCopyLacks(t *testing.T) {
	const shardCount = 3
	newDecision := func(attemptID uint64, shardID uint32, intentID uint64) *nodev1.Decision {
		part := &nodev1.Decision_Part{Slot: uint32(keyspace.GetFirstSlot(shardID, shardCount)), IntentId: intentID}
		return &nodev1.Decision{AttemptId: attemptID, Parts: []*nodev1.Decision_Part{part}}
	}
	intent := &nodev1.Intent{AttemptId: 4, Id: 9, Writes: []*nodev1.Intent_Write{{Key: []byte("key"), OperationType: uint32(request.Delete)}}}
	copies := []ShardCopy{
		{State: &nodev1.AppliedState{Decisions: []*nodev1.Decision{newDecision(1, 2, 10), newDecision(2, 2, 11), newDecision(3, 3, 11)}}},
		{State: &nodev1.AppliedState{LastVersion: 10}, IsIncomplete: true},
		{State: &nodev1.AppliedState{LastVersion: 10, Intents: []*nodev1.Intent{intent}}},
	}
	expected := []TransactionPart{{TransactionID: "0000000000000002", State: PartLost, ShardID: 2, HomeShardID: 1}}
	require.Equal(t, expected, ListParts(copies))

	// Version 10 may be that of another write, which no majority had.
	copies[1].MayHaveUncommitted = true
	require.Equal(t, append([]TransactionPart{{TransactionID: "0000000000000001", State: PartMayBeLost, ShardID: 2, HomeShardID: 1}}, expected...), ListParts(copies))

	// The decisions may be uncommitted, so that intact shards have aborted their parts.
	copies[0].IsIncomplete, copies[0].MayHaveUncommitted = true, true
	require.Contains(t, ListParts(copies), TransactionPart{TransactionID: "0000000000000003", State: PartMayBeLost, ShardID: 3, HomeShardID: 1})
}

// The home may return with the decision.
func TestListParts_ListsThePartOfASilentHomeAsPending(t *testing.T) {
	intent := &nodev1.Intent{AttemptId: 4, Id: 9, Writes: []*nodev1.Intent_Write{{Key: []byte("key"), OperationType: uint32(request.Delete)}}}
	parts := ListParts([]ShardCopy{{}, {State: &nodev1.AppliedState{Intents: []*nodev1.Intent{intent}}, IsIncomplete: true}})
	require.Len(t, parts, 1)
	require.Equal(t, PartPending, parts[0].State)
}
