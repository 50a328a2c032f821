package kv

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func encodeIntentEffect(attemptID, intentID uint64, intent *nodev1.Intent) []byte {
	return wire.AppendBytes(binary.AppendUvarint(appendAttemptEffect(nil, tagIntent, attemptID), intentID), encodeIntent(intent))
}

// applyEffects applies one entry, and returns the state that a restart after a flush would load.
func applyEffects(t *testing.T, applied *nodev1.AppliedState, effects ...[]byte) (*nodev1.AppliedState, error) {
	state, err := NewState(applied)
	require.NoError(t, err)
	_, err = state.ApplyEntry(append([]byte{0, 1}, slices.Concat(effects...)...))
	return state.Export(), err
}

func TestState_KeepsIntentsAndDecisionsAcrossFlushes(t *testing.T) {
	writes := []*nodev1.Intent_Write{
		{Key: []byte("read")}, {Key: []byte("put"), Mode: nodev1.Intent_MODE_EXCLUSIVE, OperationType: uint32(request.PutWithOnExpiry), Record: []byte("record")},
		{Key: []byte("counter"), Mode: nodev1.Intent_MODE_ESCROW, OperationType: uint32(request.Increment), Delta: -3, Min: new(int64(0)), Max: new(int64(math.MinInt64))},
	}
	parts := []*nodev1.Decision_Part{{Slot: 4, IntentId: 6}, {Slot: 300, LastSlot: 65534, IntentId: math.MaxUint64}}
	applied, err := applyEffects(t, &nodev1.AppliedState{},
		encodeIntentEffect(8, 5, &nodev1.Intent{HomeSlot: 2, Writes: writes}), encodeIntentEffect(7, 6, &nodev1.Intent{}),
		wire.AppendBytes(appendAttemptEffect(nil, tagDecision, 7), appendDecision(nil, &nodev1.Decision{HomeSlot: 1, Parts: parts})))
	require.NoError(t, err)
	first, second := &nodev1.Intent{AttemptId: 7, Id: 6, PreparedAtMs: 1}, &nodev1.Intent{AttemptId: 8, Id: 5, PreparedAtMs: 1, HomeSlot: 2, Writes: writes}
	expected := &nodev1.AppliedState{
		ShardTimeMs: 1, LastVersion: 6, Intents: []*nodev1.Intent{first, second}, Decisions: []*nodev1.Decision{{AttemptId: 7, HomeSlot: 1, Parts: parts}},
	}
	require.True(t, expected.EqualVT(applied), applied)

	applied, err = applyEffects(t, applied)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(applied), applied)

	applied, err = applyEffects(t, applied, appendAttemptEffect(nil, tagResolution, 7), appendAttemptEffect(nil, tagNoDecision, 7))
	require.NoError(t, err)
	expected = &nodev1.AppliedState{ShardTimeMs: 1, LastVersion: 6, Intents: []*nodev1.Intent{second}}
	require.True(t, expected.EqualVT(applied), applied)
}

func TestState_RefusesEntryThatBreaksAnInvariantOfTransactions(t *testing.T) {
	applied := &nodev1.AppliedState{Intents: []*nodev1.Intent{{AttemptId: 3, Id: 1}}}
	for expected, effect := range map[string][]byte{
		"tag 7 names attempt 0000000000000003, whose presence is true":   encodeIntentEffect(3, 2, &nodev1.Intent{}),
		"tag 8 names attempt 0000000000000004, whose presence is false":  appendAttemptEffect(nil, tagResolution, 4),
		"tag 10 names attempt 0000000000000003, whose presence is false": appendAttemptEffect(nil, tagNoDecision, 3),
		"decode": {tagDecision, 1},
	} {
		_, err := applyEffects(t, applied, effect)
		require.ErrorContains(t, err, expected)
	}
}
