package process_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestImport_NeitherSucceedsNorResumesAcrossTrustDisks(t *testing.T) {
	t.Parallel()
	const line = `{"key": "{acct:7}/balance", "value": "100"}` + "\n"
	inputPath := filepath.Join(t.TempDir(), "input.jsonl")
	// One import stops at its second line. The other has read no end of its input, and has written only its first chunk.
	require.NoError(t, os.WriteFile(inputPath, []byte(line+"invalid\n"), 0o600))
	arguments := []string{"import", inputPath, "--checkpoint", inputPath + ".checkpoint"}
	var running *exec.Cmd
	var input io.WriteCloser
	var output strings.Builder
	c := startClusterWithLostWrites(t, func(c *testCluster) {
		c.RequireFailure("resumes after line 1", arguments...)
		running = exec.CommandContext(t.Context(), devtest.BuildBinary(t), "import", "-", "--endpoints", c.Endpoints[2], "--timeout", devtest.GetTimeout(t).String())
		running.Stderr = &output
		var err error
		input, err = running.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, running.Start())
		_, err = io.WriteString(input, strings.Repeat(`{"key": "{piped}", "value": "1"}`+"\n", 100_000))
		require.NoError(t, err)
		waitForOutput(t, c.Cluster, "piped", "scan", "{piped}")
	})
	c.RequireSuccess("trust-disks", "--accept-data-loss")
	require.Empty(t, c.RequireSuccess("scan", "{acct:7}/"))

	require.NoError(t, input.Close())
	require.Error(t, running.Wait())
	require.Contains(t, output.String(), bulk.ErrRecovered.Error())

	require.NoError(t, os.WriteFile(inputPath, []byte(line+`{"key": "{acct:7}/second", "value": "1"}`+"\n"), 0o600))
	c.RequireFailure(bulk.ErrRecovered.Error()+" (see --checkpoint and --restart)", arguments...)
	require.Empty(t, c.RequireSuccess("scan", "{acct:7}/"))
	c.RequireSuccess(append(arguments, "--restart")...)
	require.Equal(t, "100", c.RequireSuccess("get", "{acct:7}/balance"))
}
