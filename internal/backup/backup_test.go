package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func connectAdmin(t *testing.T, c *clustertest.Cluster) *cluster.Client {
	admin, err := cluster.Connect(devtest.NewContext(t), c.GetDialer().Dial, c.Endpoints)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	return admin
}

// findFile returns the last name that matches pattern, relative to directory.
func findFile(t *testing.T, directory, pattern string) string {
	names, err := fs.Glob(os.DirFS(directory), pattern)
	require.NoError(t, err)
	require.NotEmpty(t, names, pattern)
	return names[len(names)-1]
}

func putLargeValues(t *testing.T, writer *client.Client, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("{large}/%03d", index))
		_, err := writer.Put(devtest.NewContext(t), keys[index], bytes.Repeat([]byte{byte(index)}, 300<<10))
		require.NoError(t, err)
	}
	return keys
}

func TestRestore_KeepsRecordsOfBackupUnderLoadOnOtherNodeCount(t *testing.T) {
	t.Parallel()
	ctx, directory := devtest.NewContext(t), filepath.Join(t.TempDir(), "backup")
	source := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	writer := source.NewClient()
	keys := append(putLargeValues(t, writer, 8), "hold", "\x00\xffbinary")
	for _, key := range keys[8:] {
		_, err := writer.Put(ctx, key, []byte(key), client.WithTTL(time.Hour))
		require.NoError(t, err)
	}
	payment, err := writer.Increment(ctx, "balance", 5, client.WithIdempotencyKey("payment-1"))
	require.NoError(t, err)
	load := source.StartLoad()
	before := load.GetCounts()
	require.NoError(t, source.Kill(1)) // The backup must find the new leaders.
	source.RequireSuccess("backup", directory)
	after := load.GetCounts()
	source.RequireFailure("is not empty", "backup", directory)
	lostVersion, err := writer.Put(ctx, "later", nil)
	require.NoError(t, err)

	require.NoError(t, source.Restart(1))
	source.RequireFailure("is not empty", "restore", directory)
	restored := source.StartEmptyNodes(4)
	restored.RequireSuccess("restore", directory)
	require.Len(t, restored.WaitHealthy().Nodes, 4)
	for index, count := range restored.ReadCounts() {
		require.True(t, before[index] <= count && count <= after[index]+1, "counter %d is %d, expected %d to %d", index, count, before[index], after[index]+1)
	}
	reader := restored.NewClient()
	for _, key := range keys {
		expected, expectedErr := writer.Get(ctx, key)
		actual, actualErr := reader.Get(ctx, key)
		require.NoError(t, errors.Join(expectedErr, actualErr))
		require.Equal(t, expected, actual)
	}
	repeated, err := reader.Increment(ctx, "balance", 5, client.WithIdempotencyKey("payment-1"))
	require.NoError(t, err)
	require.Equal(t, payment, repeated)
	version, err := reader.Put(ctx, "later", nil, client.IfAbsent())
	require.NoError(t, err)
	require.Greater(t, version, lostVersion)
	load.Stop()

	// The restored cluster has a working controller.
	require.NoError(t, restored.SetClusterID(4, restored.WaitHealthy().ClusterID))
	restored.WipeNode(4)
	require.NoError(t, restored.Restart(4))
	restored.WaitHealthy()
	restored.RequireSuccess("verify")
}

func TestRestore_RefusesDamagedBackupAndLeavesNodesEmpty(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 2})
	intact, later := filepath.Join(t.TempDir(), "intact"), filepath.Join(t.TempDir(), "later")
	c.RequireSuccess("put", "key", "value")
	c.RequireSuccess("backup", intact)
	c.RequireSuccess("backup", later)
	c.RequireSuccess("backup", "--check", intact)
	empty := c.StartEmptyNodes(1)
	shardFile := findFile(t, intact, "shard-00002-*")
	data, err := os.ReadFile(filepath.Join(intact, shardFile))
	require.NoError(t, err)
	laterData, err := os.ReadFile(filepath.Join(later, findFile(t, later, "shard-00002-*")))
	require.NoError(t, err)
	for name, damage := range map[string]func(directory string) error{
		"no manifest":    func(directory string) error { return os.Remove(filepath.Join(directory, "MANIFEST")) },
		"short manifest": func(directory string) error { return os.Truncate(filepath.Join(directory, "MANIFEST"), 40) },
		"no shard":       func(directory string) error { return os.Remove(filepath.Join(directory, shardFile)) },
		"no segment": func(directory string) error {
			return os.Remove(filepath.Join(directory, findFile(t, directory, "log/*")))
		},
		"segment of another backup": func(directory string) error {
			data, err := os.ReadFile(filepath.Join(later, findFile(t, later, "log/*")))
			return errors.Join(err, os.WriteFile(filepath.Join(directory, findFile(t, directory, "log/*")), data, 0o600))
		},
		"short shard": func(directory string) error {
			return os.Truncate(filepath.Join(directory, shardFile), int64(len(data)-1))
		},
		"trailing byte": func(directory string) error {
			return os.WriteFile(filepath.Join(directory, shardFile), append(slices.Clip(data), 0), 0o600)
		},
		"another backup": func(directory string) error {
			return os.WriteFile(filepath.Join(directory, shardFile), laterData, 0o600)
		},
	} {
		directory := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
		require.NoError(t, damage(directory))
		empty.RequireFailure("damaged or incomplete backup", "restore", directory)
	}

	location := backup.Directory{FS: disk.NewOS(), Path: intact}
	for _, name := range []string{shardFile, findFile(t, intact, "log/*"), "MANIFEST"} {
		data, err := os.ReadFile(filepath.Join(intact, name))
		require.NoError(t, err)
		for bit := range 8 * len(data) {
			flipped := slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, os.WriteFile(filepath.Join(intact, name), flipped, 0o600))
			_, err := backup.Verify(t.Context(), location, nil)
			require.ErrorIs(t, err, archive.ErrDamaged, "bit %d of %s", bit, name)
		}
		require.NoError(t, os.WriteFile(filepath.Join(intact, name), data, 0o600))
	}
	require.NoError(t, disk.WriteFile(location.FS, filepath.Join(intact, "MANIFEST"), format.CurrentVersion+1, []byte("{}")))
	empty.RequireFailure("unsupported format version", "restore", intact)
	empty.RequireFailure("replica count 3 exceeds node count 1", "restore", later, "--replicas", "3")
	empty.RequireSuccess("restore", later)
	require.Contains(t, empty.RequireSuccess("get", "key"), "value")
}
