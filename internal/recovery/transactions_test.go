package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestListParts_NamesOnlyTheDecidedPartsThatARecoveredCopyLacks(t *testing.T) {
	const shardCount = 3
	newDecision := func(attemptID uint64, shardID uint32, intentID uint64) *nodev1.Decision {
		part := &nodev1.Decision_Part{Slot: uint32(keyspace.GetFirstSlot(shardID, shardCount)), IntentId: intentID}
		return &nodev1.Decision{AttemptId: attemptID, Parts: []*nodev1.Decision_Part{part}}
	}
	states := map[uint32]*nodev1.AppliedState{
		1: {Decisions: []*nodev1.Decision{newDecision(1, 2, 10), newDecision(2, 2, 11), newDecision(3, 3, 11)}},
		2: {LastVersion: 10},
		3: {LastVersion: 10, Intents: []*nodev1.Intent{{AttemptId: 4, Id: 9}}},
	}
	expected := []TransactionPart{{TransactionID: "0000000000000002", State: PartLost, ShardID: 2, HomeShardID: 1}}
	require.Equal(t, expected, listParts(states, map[uint32]bool{2: true}, shardCount))
}
