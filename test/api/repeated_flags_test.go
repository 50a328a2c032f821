package api_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestCommand_RefusesARequestFlagWithTwoValues(t *testing.T) {
	for _, flag := range []string{"--idempotency-key", "--min"} {
		// With --help, a command that accepts its flags sends no request.
		runCommand := func(secondValue string) ([]byte, error) {
			return exec.CommandContext(t.Context(), devtest.BuildBinary(t), "incr", "balance", flag, "0", flag, secondValue, "--help").CombinedOutput()
		}
		output, err := runCommand("-1000")
		require.Error(t, err)
		require.Contains(t, string(output), "repeated with another value")
		_, err = runCommand("0")
		require.NoError(t, err)
	}
}
