package request

import (
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestCheckFormatVersion_RefusesWhatThePreviousReleaseLacks(t *testing.T) {
	for _, message := range []*onelogv1.Request{
		{Scan: &onelogv1.ScanRequest{Reverse: true}},
		{Scan: &onelogv1.ScanRequest{EndBefore: []byte("k")}},
		{Operations: []*onelogv1.Operation{{Type: Put}, {Type: Check}}},
		{Operations: []*onelogv1.Operation{{Type: Append}}},
		{Operations: []*onelogv1.Operation{{Type: Get, Key: []byte("a")}, {Type: Get, Key: []byte("b")}}},
		{Operations: []*onelogv1.Operation{{Type: Increment, OmitsResults: true}}},
		{Operations: []*onelogv1.Operation{{Type: Resolve}}},
		{Operations: []*onelogv1.Operation{{Type: PutWithOnExpiry}}},
		{Operations: []*onelogv1.Operation{{Type: Increment, TtlMs: 1}}},
		{Operations: []*onelogv1.Operation{{Type: Increment, Condition: onelogv1.Condition_CONDITION_PRESENT}}},
	} {
		require.Contains(t, CheckFormatVersion(message, 4).GetMessage(), "needs format version 5", message)
		require.Nil(t, CheckFormatVersion(message, 5))
	}
	require.Nil(t, CheckFormatVersion(&onelogv1.Request{Scan: &onelogv1.ScanRequest{}}, 4))
	require.Nil(t, CheckFormatVersion(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: Put, TtlMs: 1}, {Type: Increment}}}, 4))
}
