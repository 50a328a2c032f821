package bulk_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestImport_NeitherSucceedsNorResumesAcrossARecovery(t *testing.T) {
	const line = `{"key": "balance", "value": "100"}` + "\n"
	c, inputPath := startCluster(t, devcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "input.jsonl")
	checkpointPath := inputPath + ".checkpoint"
	var output strings.Builder
	command := newPipedCommand(t, c, "import", "-", "--checkpoint", checkpointPath)
	command.Stderr = &output
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	devtest.WaitUntil(t, "the import has begun", func() bool {
		_, err := os.Stat(checkpointPath)
		return err == nil
	})
	require.NoError(t, c.Kill(2))
	require.NoError(t, c.Kill(3))
	c.RequireSuccess("recover", "--lost-nodes", "2,3", "--accept-data-loss")
	require.NoError(t, c.Restart(2))
	require.NoError(t, c.Restart(3))
	c.WaitHealthy()
	_, err = io.WriteString(input, line)
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.Error(t, command.Wait())
	require.Contains(t, output.String(), bulk.ErrRecovered.Error())

	require.NoError(t, os.WriteFile(inputPath, []byte(line), 0o600))
	c.RequireFailure(bulk.ErrRecovered.Error(), "import", inputPath, "--checkpoint", checkpointPath)
	c.RequireSuccess("import", inputPath, "--checkpoint", checkpointPath, "--restart")
}
