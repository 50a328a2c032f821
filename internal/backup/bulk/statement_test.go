package bulk_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestStatements_KeepTheirOrderAndCancellationsThroughImportRestoreAndRecover(t *testing.T) {
	source, ctx := startCluster(t, devcluster.Options{ShardCount: 2}), devtest.NewContext(t)
	appendEntry := func(target *clustertest.Cluster) string {
		record, err := target.NewClient().Append(ctx, "{a}/entries/", []byte("entry"))
		require.NoError(t, err)
		return record.Key
	}
	appendEntry(source)
	resolution, err := source.NewClient().Resolve(ctx, "{a}", "late")
	require.NoError(t, err)
	require.ErrorIs(t, resolution.Err, client.ErrCancelled)
	exportPath, backupDirectory := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "backup")
	source.RequireSuccess("export", exportPath)
	source.RequireSuccess("backup", backupDirectory)
	// A caller has seen this key, although the copies lack it.
	lastKey := appendEntry(source)

	imported := startSingleNode(t, 3)
	imported.RequireSuccess("import", exportPath)
	restored := source.StartEmptyNodes(1)
	restored.RequireSuccess("restore", backupDirectory, "--replicas", "1")
	restored.WaitHealthy()
	// The comparison shows that the survivor has every write.
	source.RequireSuccess("verify")
	source.WipeNode(2)
	source.WipeNode(3)
	require.NoError(t, source.Restart(2))
	require.NoError(t, source.Restart(3))
	source.RequireSuccess("recover", "--accept-data-loss")
	source.WaitHealthy()

	ctx = devtest.NewContext(t)
	for name, target := range map[string]*clustertest.Cluster{"import": imported, "restore": restored, "recover": source} {
		require.Greater(t, appendEntry(target), lastKey, name)
		_, err := target.NewClient().Increment(ctx, "{a}/balance", 1, client.WithIdempotencyKey("late"))
		require.ErrorIs(t, err, client.ErrCancelled, name)
	}
}
