package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcquireTemporaryLock_KeepsAFileWithContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts"+LockSuffix)
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	_, err := AcquireTemporaryLock(path)
	require.ErrorContains(t, err, "has content")
	require.FileExists(t, path)
}
