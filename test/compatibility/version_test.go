package compatibility_test

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// readDirectory returns the digest of each file, by path.
func readDirectory(t *testing.T, directory string) map[string][sha256.Size]byte {
	digests := make(map[string][sha256.Size]byte)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		digests[path] = sha256.Sum256(content)
		return err
	}))
	return digests
}

func TestServer_MarksNewDirectoryAndRefusesNewerVersionWithoutChange(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	require.Equal(t, format.CurrentVersion, c.WaitHealthy().FormatVersion)
	require.NoError(t, c.Kill(1))
	path := filepath.Join(c.GetDataDirectory(1), "topology")
	payload, err := disk.ReadFile(disk.NewOS(), path, format.CurrentVersion)
	require.NoError(t, err)
	require.NoError(t, disk.WriteFile(disk.NewOS(), path, format.CurrentVersion+1, payload))

	before := readDirectory(t, c.GetDataDirectory(1))
	c.RequireFailure("unsupported format version", c.GetNodes()[0].Command[1:]...)
	require.Equal(t, before, readDirectory(t, c.GetDataDirectory(1)))
}

func TestServer_RefusesNewerTablesWithoutChangingTheLog(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	require.NoError(t, c.Kill(1))
	require.NoError(t, disk.WriteFile(disk.NewOS(), filepath.Join(c.GetDataDirectory(1), "tables", "FORMAT"), 99, nil))

	before := readDirectory(t, c.GetDataDirectory(1))
	c.RequireFailure("unsupported format version", c.GetNodes()[0].Command[1:]...)
	require.Equal(t, before, readDirectory(t, c.GetDataDirectory(1)))
}
