package bulk_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const importedLine = `{"key": "balance", "value": "100"}` + "\n"

func TestImport_NeitherSucceedsNorResumesAcrossARecovery(t *testing.T) {
	c, inputPath := startCluster(t, devcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "input.jsonl")
	checkpointPath := inputPath + ".checkpoint"
	var output strings.Builder
	command := newPipedCommand(t, c, "import", "-", "--checkpoint", checkpointPath)
	command.Stderr = &output
	input := startImport(t, command, checkpointPath)
	c.WipeNode(2)
	c.WipeNode(3)
	require.NoError(t, c.Restart(2))
	require.NoError(t, c.Restart(3))
	c.RequireSuccess("recover", "--accept-data-loss")
	c.WaitHealthy()
	_, err := io.WriteString(input, importedLine)
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.Error(t, command.Wait())
	require.Contains(t, output.String(), bulk.ErrRecovered.Error())

	require.NoError(t, os.WriteFile(inputPath, []byte(importedLine), 0o600))
	c.RequireFailure(bulk.ErrRecovered.Error(), "import", inputPath, "--checkpoint", checkpointPath)
	c.RequireSuccess("import", inputPath, "--checkpoint", checkpointPath, "--restart")
}

func TestImport_SucceedsAfterItsOnlyEndpointHasStopped(t *testing.T) {
	c, checkpointPath := startCluster(t, devcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "checkpoint")
	var output strings.Builder
	command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "import", "-", "--checkpoint", checkpointPath,
		"--endpoints", c.Endpoints[0], "--timeout", devtest.GetTimeout(t).String())
	command.Stderr = &output
	input := startImport(t, command, checkpointPath)
	require.NoError(t, c.Kill(1))
	_, err := io.WriteString(input, importedLine)
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait(), &output)
}

// startImport returns the command's standard input once it has connected.
func startImport(t *testing.T, command *exec.Cmd, checkpointPath string) io.WriteCloser {
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	devtest.WaitUntil(t, "the import has begun", func() bool {
		_, err := os.Stat(checkpointPath)
		return err == nil
	})
	return input
}
