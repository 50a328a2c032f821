package api_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestCommand_RefusesARequestFlagWithTwoValues(t *testing.T) {
	for _, prefix := range []string{
		"incr balance --idempotency-key", "incr balance --min", "put key value --if-absent", "delete key --if-present",
		"put key value --cluster-name", "node remove 1 --cluster-id", "import file --restart", "recover --backup", "scan prefix --start-after",
	} {
		arguments := strings.Fields(prefix)
		command, flag := arguments[:len(arguments)-1], arguments[len(arguments)-1]
		// With --help, a command that accepts its flags sends no request.
		runCommand := func(secondValue string) ([]byte, error) {
			return exec.CommandContext(t.Context(), devtest.BuildBinary(t), append(command, flag+"=1", flag+"="+secondValue, "--help")...).CombinedOutput()
		}
		output, err := runCommand("0")
		require.Error(t, err, prefix)
		require.Contains(t, string(output), "repeated with another value")
		_, err = runCommand("1")
		require.NoError(t, err, prefix)
	}
}
