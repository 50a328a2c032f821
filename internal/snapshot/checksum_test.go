package snapshot

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func listFields(message protoreflect.MessageDescriptor) (fields []protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		fields = append(fields, message.Fields().Get(index))
	}
	return fields
}

// 9b471f3 checksums its own encoding of the state, in which unknown fields come last. So a field
// that it can receive and does not know needs a higher number than all those that it knows.
func TestAppliedState_HasTheSameEncodingInThePreviousRelease(t *testing.T) {
	releasedNumbers := map[protoreflect.Name][]protoreflect.FieldNumber{
		"AppliedState":   {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 20, 30, 31, 60, 61, 62, 70},
		"Membership":     {1, 2, 3, 60, 61, 62, 63, 64},
		"RecoveryOrigin": {1, 3, 4, 7, 8},
	}
	messages := (&nodev1.AppliedState{}).ProtoReflect().Descriptor().ParentFile().Messages()
	for name, numbers := range releasedNumbers {
		for _, field := range listFields(messages.ByName(name)) {
			if !slices.Contains(numbers, field.Number()) {
				require.Greater(t, field.Number(), slices.Max(numbers), field.FullName())
			}
		}
	}
}

func TestEncodeCanonically_OrdersFieldsThatTheReleaseLacks(t *testing.T) {
	appendField := func(buffer []byte, number protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
	}
	// The numbers 14 and 4 are unknown, and lie between known ones.
	membership := appendField(appendField(appendField(appendField(nil, 1, 7), 4, 2), 4, 1), 62, 7)
	expected := protowire.AppendBytes(protowire.AppendTag(appendField(nil, 1, 9), 3, protowire.BytesType), membership)
	expected = appendField(appendField(expected, 14, 5), 30, 6)
	state := &nodev1.AppliedState{}
	require.NoError(t, state.UnmarshalVT(expected))

	marshaled, err := state.MarshalVT()
	require.NoError(t, err)
	require.NotEqual(t, expected, marshaled, "the marshaler must reorder the fields")
	encoded, err := encodeCanonically(state)
	require.NoError(t, err)
	require.Equal(t, expected, encoded)
}

func TestChecksummedMessages_HaveNoMapField(t *testing.T) {
	for pending := listFields((&nodev1.RepairPage{}).ProtoReflect().Descriptor()); len(pending) > 0; pending = pending[1:] {
		require.False(t, pending[0].IsMap(), pending[0].FullName())
		if message := pending[0].Message(); message != nil {
			pending = append(pending, listFields(message)...)
		}
	}
}

func TestSelectReplicatedState_KeepsEveryFieldThatIsNotListedAsLocal(t *testing.T) {
	localNames := []protoreflect.Name{
		"replica_id", "rewind_bound", "term_starts", "membership_starts", "first_expiry_ms", "last_expiry_ms", "last_inherited_expiry_ms",
		"is_unmodified_copy", "last_write_term", "last_write_index",
	}
	for _, field := range listFields((&nodev1.AppliedState{}).ProtoReflect().Descriptor()) {
		state := &nodev1.AppliedState{}
		switch message := state.ProtoReflect(); {
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			message.Mutable(field)
		default:
			message.Set(field, map[protoreflect.Kind]protoreflect.Value{
				protoreflect.BoolKind: protoreflect.ValueOfBool(true), protoreflect.BytesKind: protoreflect.ValueOfBytes([]byte{1}),
				protoreflect.Uint64Kind: protoreflect.ValueOfUint64(1), protoreflect.Fixed64Kind: protoreflect.ValueOfUint64(1),
				protoreflect.Sint64Kind: protoreflect.ValueOfInt64(1),
			}[field.Kind()])
		}
		require.Equal(t, !slices.Contains(localNames, field.Name()), selectReplicatedState(state).ProtoReflect().Has(field), field.Name())
	}
}
