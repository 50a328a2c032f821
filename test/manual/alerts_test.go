//go:build external

package manual_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExternalAlerts_FireForDownAndMissingTargets(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
