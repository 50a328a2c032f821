package bulk_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
)

func TestImport_ReadsACompressedCSVFileOfPostgreSQL(t *testing.T) {
	const text = "key,value,expires_at\n{a}/balance,100,\n{a}/hold,\"1,5\",2099-01-31 13:00:00.5+01\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	target, path := startCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "accounts.CSV.gz")
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
	output, err := newPipedCommand(t, target, "import", path, "--checkpoint", path+".checkpoint").CombinedOutput()
	require.NoError(t, err, "%s", output)
	output, err = newPipedCommand(t, target, "export", "-").Output()
	require.NoError(t, err)
	require.Regexp(t, `"key":"{a}/balance","value":"100","version":"\d+"}`, string(output))
	require.Regexp(t, `"key":"{a}/hold","value":"1,5","version":"\d+","expires_at":"2099-01-31T12:00:00.5Z"`, string(output))

	for format, expected := range map[string]string{"": "CSV needs --format csv", "csv": "Validated 2 records", "xml": "expected jsonl or csv"} {
		command := newPipedCommand(t, target, "import", "--check", "-", "--format="+format)
		command.Stdin = strings.NewReader(text)
		output, err = command.CombinedOutput()
		require.Equal(t, format == "csv", err == nil)
		require.Contains(t, string(output), expected)
	}
}
