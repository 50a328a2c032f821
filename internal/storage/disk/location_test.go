package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescribeMount_NamesTheMountPointAndSourceButNoDevice(t *testing.T) {
	const mountInfo = `2 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
23 2 8:16 / /data rw - xfs /dev/sdb rw
24 2 8:32 / /data rw shared:4 master:2 - xfs /dev/sdc rw
25 2 8:1 /mnt/data /data rw - ext4 /dev/sda1 rw
`
	for mountID, expected := range map[string]string{
		"2":  ` (ext4 mounted at "/")`,
		"23": ` (xfs mounted at "/data")`,
		"24": ` (xfs mounted at "/data")`,
		"25": ` (directory "/mnt/data" of ext4 mounted at "/data")`,
		"26": "",
	} {
		require.Equal(t, expected, describeMount("pos:\t0\nmnt_id:\t"+mountID+"\nino:\t3\n", mountInfo))
	}
}

func TestGetLocation_ChangesWithLinksButNotWithContent(t *testing.T) {
	root := t.TempDir()
	path, target := filepath.Join(root, "data"), filepath.Join(root, "target")
	getLocation := func() string {
		fs := NewPinnedFS(path, "log")
		require.NoError(t, fs.MkdirAll(path, 0o700))
		return fs.GetLocation()
	}
	initial := getLocation()
	require.NoError(t, os.Mkdir(filepath.Join(path, "log"), 0o700))
	require.Equal(t, initial, getLocation())
	require.NoError(t, os.RemoveAll(path))
	require.Equal(t, initial, getLocation())

	require.NoError(t, os.Mkdir(target, 0o700))
	require.NoError(t, os.Symlink(target, filepath.Join(path, "log")))
	require.Contains(t, getLocation(), initial+" with log/ in ")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(target, path))
	require.NotEqual(t, initial, getLocation())
}
