package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

var counterValue = regexp.MustCompile(`"key":"counter","value":"(\d+)"`)

func listCounterValues(output string) (values []string) {
	for _, match := range counterValue.FindAllStringSubmatch(output, -1) {
		values = append(values, match[1])
	}
	return values
}

func TestFeed_ContinuesFromTheArchiveWhatTheNodesHaveTruncated(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 2, ServerArguments: []string{
		"--log-segment-size=256KiB", "--log-replay-budget=2MiB", "--log-retention-budget=8MiB",
	}})
	store, ctx, directory := c.NewClient(), devtest.NewContext(t), t.TempDir()
	archivePath, cursorPath := filepath.Join(directory, "archive"), filepath.Join(directory, "cursor")
	c.RequireSuccess("feed", "--cursor-file", cursorPath, "--until-cut")
	cursorBeforeArchive, err := os.ReadFile(cursorPath)
	require.NoError(t, err)
	c.RequireSuccess("put", "unarchived", "1")
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "archive", archivePath, "--endpoints", c.Endpoints[0])
	require.NoError(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() })
	var expected []string
	// Each round waits for the archive, which must not fall behind the retention itself.
	runRound := func() {
		for range 30 {
			_, err := store.Put(ctx, "{counter}/filler", make([]byte, 64<<10))
			require.NoError(t, err)
		}
		record, err := store.Increment(ctx, "counter", 1)
		require.NoError(t, err)
		expected = append(expected, fmt.Sprint(record.Counter))
		devtest.WaitUntil(t, "the archive has the counter", func() bool {
			output, _, err := c.RunCommand("export", "-", "--source", archivePath, "--prefix", "counter")
			return err == nil && strings.Contains(output, fmt.Sprintf(`"value":"%d"`, record.Counter))
		})
	}
	runRound()
	c.RequireSuccess("feed", "--cursor-file", cursorPath, "--until-cut")
	expected = nil
	since := time.Now().Format(time.RFC3339Nano)
	runRound()
	until := time.Now().Format(time.RFC3339Nano)
	for range 6 {
		runRound()
	}

	c.RequireFailure("cursor expired", "feed", "--cursor-file", cursorPath, "--until-cut")
	output := c.RequireSuccess("feed", "--cursor-file", cursorPath, "--until-cut", "--prefix", "counter", "--archive", archivePath)
	require.Equal(t, expected, listCounterValues(output))
	c.RequireSuccess("incr", "counter", "100")
	require.Equal(t, []string{"108"}, listCounterValues(c.RequireSuccess("feed", "--cursor-file", cursorPath, "--until-cut")))

	require.Equal(t, expected[:1], listCounterValues(c.RequireSuccess("feed", "--source", archivePath, "--prefix", "counter", "--since", since, "--until", until)))
	c.RequireFailure("lacks the entry of shard", "feed", "--archive", archivePath, "--cursor", string(cursorBeforeArchive))
	c.RequireFailure("needs --since", "feed", "--source", archivePath)
}
