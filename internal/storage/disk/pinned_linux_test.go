package disk_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// readTree returns the content of each file by its relative path. A directory has an empty string.
func readTree(t *testing.T, path string) map[string]string {
	tree, root := map[string]string{}, os.DirFS(path)
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = fs.ReadFile(root, name)
		}
		tree[name] = string(content)
		return err
	}))
	return tree
}

func createStore(t *testing.T, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Join(path, "log"), 0o700))
	for _, name := range []string{"identity", "log/a", "log/b"} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte(content), 0o600))
	}
}

func TestPinnedFS_NeverChangesTheDirectoryThatReplacesItsOwn(t *testing.T) {
	for _, replacedPath := range []string{"parent", "parent/data", "parent/data/log"} {
		for kind, replace := range map[string]func(oldPath, newPath string) error{"rename": os.Rename, "symlink": os.Symlink} {
			t.Run(replacedPath+"/"+kind, func(t *testing.T) {
				otherRoot := t.TempDir()
				t.Chdir(t.TempDir())
				createStore(t, "parent/data", "own")
				createStore(t, filepath.Join(otherRoot, "parent/data"), "other")
				pinned := disk.NewPinnedFS("./parent/data/", "log", "tables")
				require.NoError(t, disk.MakeDirectory(pinned, "./parent/data/"))
				require.NoError(t, pinned.CheckPaths())

				require.NoError(t, os.Rename(replacedPath, "hidden"))
				require.ErrorIs(t, pinned.CheckPaths(), disk.ErrDirectoryReplaced)
				require.NoError(t, replace(filepath.Join(otherRoot, replacedPath), replacedPath))
				require.ErrorIs(t, pinned.CheckPaths(), disk.ErrDirectoryReplaced)
				expected := readTree(t, replacedPath)

				require.NoError(t, disk.ReplaceFile(pinned, "parent/data/identity", []byte("new")))
				require.NoError(t, disk.MakeDirectory(pinned, "parent/data/tables"))
				require.NoError(t, pinned.Link("parent/data/log/a", "parent/data/log/c"))
				require.NoError(t, pinned.Remove("parent/data/log/a"))
				reused, err := pinned.ReuseForWrite("parent/data/log/b", "parent/data/log/d", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, reused.Close())
				direct, err := pinned.OpenDirect("parent/data/log/d")
				require.NoError(t, err)
				_, err = direct.WriteAt(disk.NewAlignedBuffer(disk.BlockSize), 0)
				require.NoError(t, err)
				require.NoError(t, direct.Close())
				names, err := pinned.List("parent/data/log")
				require.NoError(t, err)
				require.ElementsMatch(t, []string{"c", "d"}, names)
				require.Equal(t, expected, readTree(t, replacedPath))

				// A symbolic link in the pinned directory is that directory's own entry.
				otherPath := replacedPath
				if replacedPath == "parent/data/log" && kind == "symlink" {
					otherPath = filepath.Join(otherRoot, replacedPath)
				}
				err = pinned.RemoveAll("parent/data/log")
				require.Equal(t, otherPath == "parent/data/log", err != nil, "RemoveAll returned %v", err)
				require.Equal(t, expected, readTree(t, otherPath))
			})
		}
	}
}

func TestPinnedFS_PinsARecreatedSubdirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	createStore(t, ".", "own")
	pinned := disk.NewPinnedFS(".", "log")
	require.NoError(t, disk.MakeDirectory(pinned, "."))
	require.NoError(t, pinned.RemoveAll("log"))
	require.NoDirExists(t, "log")
	require.NoError(t, pinned.CheckPaths())
	require.NoError(t, disk.MakeDirectory(pinned, "log"))
	require.NoError(t, disk.MakeDirectory(pinned, "log/staging"))
	require.NoError(t, pinned.Remove("log/staging"))
	require.NoError(t, pinned.CheckPaths())
	require.NoError(t, os.Rename("log", "hidden"))
	require.NoError(t, disk.ReplaceFile(pinned, "log/a", nil))
	require.FileExists(t, "hidden/a")
}

func TestPinnedFS_NamesTheConfiguredPathInErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	createStore(t, "data", "own")
	pinned := disk.NewPinnedFS("data", "log")
	require.NoError(t, disk.MakeDirectory(pinned, "data"))
	_, err := pinned.Open("data/log/missing")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.EqualError(t, err, "open data/log/missing: no such file or directory")
	require.EqualError(t, pinned.Rename("data/missing", "data/log/c"), "rename data/missing data/log/c: no such file or directory")
	file, err := pinned.Open("data/identity")
	require.NoError(t, err)
	_, err = file.Write([]byte("new"))
	require.EqualError(t, err, "write data/identity: bad file descriptor")
	require.NoError(t, file.Close())
	direct, err := pinned.OpenDirect("data/log/a")
	require.NoError(t, err)
	require.NoError(t, direct.Close())
	require.EqualError(t, direct.Close(), "close data/log/a: file already closed")
}
