package snapshot

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Checksums cover each side's own encoding of the state, in which unknown fields come last. So a
// field that a release does not know needs a higher number than all those that it knows.
func TestAppliedState_HasTheSameEncodingInTheReleaseOfFormatVersion4(t *testing.T) {
	releasedNumbers := map[protoreflect.Name][]protoreflect.FieldNumber{
		"AppliedState":   {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 20, 30, 31, 60},
		"Membership":     {1, 2, 3, 60},
		"RecoveryOrigin": {1, 3, 4},
	}
	messages := (&nodev1.AppliedState{}).ProtoReflect().Descriptor().ParentFile().Messages()
	for name, numbers := range releasedNumbers {
		fields := messages.ByName(name).Fields()
		for index := range fields.Len() {
			if field := fields.Get(index); !slices.Contains(numbers, field.Number()) {
				require.Greater(t, field.Number(), slices.Max(numbers), field.FullName())
			}
		}
	}
}
