package kv

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func encodeMessageEffect(t *testing.T, tag byte, message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	return wire.AppendBytes([]byte{tag}, encoded)
}

func encodeIDEffect(tag byte, id uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{tag}, id)
}

// applyEffects applies one entry, and returns the state that a restart after a flush would load.
func applyEffects(t *testing.T, applied *nodev1.AppliedState, effects ...[]byte) (*nodev1.AppliedState, error) {
	state, err := NewState(applied)
	require.NoError(t, err)
	_, err = state.ApplyEntry(append([]byte{0, 1}, slices.Concat(effects...)...))
	return state.Export(), err
}

func TestState_KeepsIntentsAndDecisionsAcrossFlushes(t *testing.T) {
	first, second := &nodev1.Intent{Id: 3, AttemptId: 8}, &nodev1.Intent{Id: 5, AttemptId: 8, Writes: []*nodev1.Intent_Write{{Key: []byte("key")}}}
	decision := &nodev1.Decision{AttemptId: 3, Parts: []*nodev1.Decision_Part{{Slot: 4, IntentId: 6}}}
	applied, err := applyEffects(t, &nodev1.AppliedState{},
		encodeMessageEffect(t, tagRequest, &nodev1.RequestSummary{AttemptId: 3}),
		encodeMessageEffect(t, tagIntent, second), encodeMessageEffect(t, tagIntent, first), encodeMessageEffect(t, tagDecision, decision))
	require.NoError(t, err)
	expected := &nodev1.AppliedState{ShardTimeMs: 1, Intents: []*nodev1.Intent{first, second}, Decisions: []*nodev1.Decision{decision}}
	require.True(t, expected.EqualVT(applied), applied)

	applied, err = applyEffects(t, applied, encodeIDEffect(tagResolution, 3), encodeIDEffect(tagNoDecision, 3))
	require.NoError(t, err)
	expected = &nodev1.AppliedState{ShardTimeMs: 1, Intents: []*nodev1.Intent{second}}
	require.True(t, expected.EqualVT(applied), applied)
}

func TestState_RefusesEntryThatBreaksAnInvariantOfTransactions(t *testing.T) {
	applied := &nodev1.AppliedState{Intents: []*nodev1.Intent{{Id: 3}}}
	for expected, effect := range map[string][]byte{
		"already present": encodeMessageEffect(t, tagIntent, &nodev1.Intent{Id: 3}),
		"Intent 0000000000000004: the ID is absent":   encodeIDEffect(tagResolution, 4),
		"Decision 0000000000000003: the ID is absent": encodeIDEffect(tagNoDecision, 3),
		"decode": wire.AppendBytes([]byte{tagDecision}, []byte{0xFF}),
	} {
		_, err := applyEffects(t, applied, effect)
		require.ErrorContains(t, err, expected)
	}
}
