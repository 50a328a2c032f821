package request

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestRefusalReasons_AreDocumentedWithTheirCode(t *testing.T) {
	require.Len(t, onelogv1.RefusalReason_name, int(ReasonCount))
	manual, err := os.ReadFile("../../docs/reference/errors.md")
	require.NoError(t, err)
	for reason := onelogv1.RefusalReason(1); reason < ReasonCount; reason++ {
		failure := NewRefusalError(reason, "message")
		require.Contains(t, string(manual), fmt.Sprintf("| `%s` | `%s` |", FormatReason(failure.Reason), FormatCode(failure.Code)))
	}
}
