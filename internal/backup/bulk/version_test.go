package bulk_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func startSingleNode(t *testing.T, shardCount int) *clustertest.Cluster {
	return clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
}

func importText(t *testing.T, target *clustertest.Cluster, text string) {
	command := newPipedCommand(t, target, "import", "-")
	command.Stdin = strings.NewReader(text)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestImport_LetsNoVersionOfAnEarlierClusterWithTheSameUnversionedFileMatch(t *testing.T) {
	earlierVersions := map[string]uint64{}
	for range 2 {
		target := startSingleNode(t, 4)
		importText(t, target, `{"key":"key0","value":"100"}`)
		store := target.NewClient()
		// Most of these keys are in shards without a line.
		for index := range 16 {
			key := fmt.Sprint("key", index)
			version, err := store.Put(devtest.NewContext(t), key, nil)
			require.NoError(t, err)
			require.Greater(t, version, earlierVersions[key], key)
			earlierVersions[key] = version
		}
	}
}

func TestImport_GivesANewVersionToAKeyThatIsListedAgainAfterItsExpiry(t *testing.T) {
	const expired = `{"key":"balance","value":"100","version":"900","expires_at":"2001-01-01T00:00:00Z"}` + "\n"
	const repeated = `{"key":"balance","value":"5000","version":"900"}` + "\n"
	requireNewVersion := func(t *testing.T, target *clustertest.Cluster) {
		_, err := target.NewClient().Put(devtest.NewContext(t), "balance", nil, client.IfVersion(900))
		require.ErrorIs(t, err, client.ErrConditionFailed)
		require.Equal(t, "5000", strings.TrimSpace(target.RequireSuccess("get", "balance")))
	}
	t.Run("in a later chunk", func(t *testing.T) {
		target := startSingleNode(t, 1)
		importText(t, target, expired+strings.Repeat("\n", 40_000)+repeated)
		requireNewVersion(t, target)
	})
	t.Run("in a resumed import", func(t *testing.T) {
		target, path := startSingleNode(t, 1), filepath.Join(t.TempDir(), "input.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(expired+"invalid\n"), 0o600))
		target.RequireFailure("line 2", "import", path, "--checkpoint", path+".checkpoint")
		require.NoError(t, os.WriteFile(path, []byte(expired+repeated), 0o600))
		target.RequireSuccess("import", path, "--checkpoint", path+".checkpoint")
		requireNewVersion(t, target)
	})
}

func TestExport_IsImportedWithItsVersionsAfterAnImportOfTheHighestVersion(t *testing.T) {
	source, target, path := startSingleNode(t, 1), startSingleNode(t, 1), filepath.Join(t.TempDir(), "export.jsonl")
	importText(t, source, fmt.Sprintf(`{"key":"a","value":"1","version":"%d"}`, request.MaxImportedVersion))
	source.RequireSuccess("put", "b", "2")
	source.RequireSuccess("export", path)
	summary := clustertest.DecodeJSON[bulk.ImportSummary](t, target.RequireSuccess("import", path, "--json", "--checkpoint", path+".checkpoint"))
	require.Equal(t, bulk.ImportSummary{RecordCount: 2}, summary)
}

func TestExport_IsImportedAfterAnImportOfTheHighestCounter(t *testing.T) {
	source, directory := startSingleNode(t, 1), t.TempDir()
	importText(t, source, fmt.Sprintf(`{"version_counter":"%d"}`, uint64(request.MaxInputCounter)))
	for round := range 2 {
		source.RequireSuccess("put", fmt.Sprint("key", round), "value")
		target, path := startSingleNode(t, 1), filepath.Join(directory, fmt.Sprint(round, ".jsonl"))
		source.RequireSuccess("export", path)
		summary := clustertest.DecodeJSON[bulk.ImportSummary](t, target.RequireSuccess("import", path, "--json", "--checkpoint", path+".checkpoint"))
		require.EqualValues(t, round+1, summary.RecordCount)
		require.Zero(t, summary.NewVersionCount)
		source = target
	}
	importText(t, source, fmt.Sprintf(`{"version_counter":"%d","export":"continue"}`, uint64(request.MaxVersionCounter)))
	source.RequireFailure("no import accepts a version_counter above", "export", filepath.Join(directory, "last.jsonl"))
}

// The import of a counter begins a history at the time, as a restore does.
func TestRestore_ExceedsTheVersionsAfterALaterImportOfARecentHistory(t *testing.T) {
	source, target, directory := startSingleNode(t, 1), startSingleNode(t, 1), t.TempDir()
	backupPath, exportPath := filepath.Join(directory, "backup"), filepath.Join(directory, "export.jsonl")
	putValue := func(cluster *clustertest.Cluster) uint64 {
		version, err := cluster.NewClient().Put(devtest.NewContext(t), "key", nil)
		require.NoError(t, err)
		return version
	}
	target.RequireSuccess("backup", backupPath)
	importText(t, source, `{"version_counter":"2"}`)
	source.RequireSuccess("export", exportPath)
	target.RequireSuccess("import", exportPath, "--checkpoint", exportPath+".checkpoint")
	lostVersion := putValue(target)

	restored := target.StartEmptyNodes(1)
	restored.RequireSuccess("restore", backupPath)
	require.Greater(t, putValue(restored), lostVersion)
}
