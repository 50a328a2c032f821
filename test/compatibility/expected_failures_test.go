//go:build external

package compatibility_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// This test asserts the present behavior of an entry in docs/reference/known-issues.md, so a fix makes it fail.
func TestExternalExpectedFailure_ClientOfFormat4SeesAnErasedResult(t *testing.T) {
	t.Parallel()
	released := wrapBinary(t, buildReleasedBinary(t, lastFormat4Release))
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	repeatIncrement := func() string {
		c.CommandBinary = released
		defer func() { c.CommandBinary = "" }()
		return strings.TrimSpace(c.RequireSuccess("incr", "{account}/balance", "25", "--idempotency-key", "payment"))
	}
	require.Equal(t, "25", repeatIncrement())
	c.RequireSuccess("erase", "{account}")
	require.Equal(t, "0", repeatIncrement())
}
