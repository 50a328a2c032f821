package process_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// findValue returns the paths of the files in a data directory that contain value. isComplete is false if a file has vanished meanwhile.
func findValue(directory, value string) (paths []string, isComplete bool) {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(engine.RemoveSalt(path, content), []byte(value)) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err == nil
}

func TestErasure_RemovesTheValuesFromEveryFileOfAnIdleCluster(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{
		NodeCount: 3, ReplicaCount: 3, ShardCount: 1, ServerArguments: []string{"--purge-interval", "1s", "--log-segment-size", "256KiB"},
	})
	nodes := c.GetNodes()
	n := devtest.NewHTTPClient(nodes[0].HTTPAddress, nil)
	send := func(method, path, body string) {
		n.RequireStatus(t, 200, method, path, body, "Idempotency-Key", rand.Text())
	}
	// Random values survive the compression of tables.
	overwritten, flushed, unflushed, kept := rand.Text(), rand.Text(), rand.Text(), rand.Text()
	send("PUT", "/v1/kv/{other}/iban", kept)
	send("PUT", "/v1/kv/{customer}/iban", overwritten)
	send("POST", "/v1/txn", `{"operations": [{"get": {"key": "{customer}/iban"}}, {"put": {"key": "{customer}/iban", "value": "`+flushed+`"}}]}`)
	// A deletion makes an idle shard flush.
	send("DELETE", "/v1/kv/{other}/absent", "")
	for _, node := range nodes {
		for _, value := range []string{overwritten, flushed} {
			devtest.WaitUntil(t, "the value is in the log and in a table", func() bool {
				paths, _ := findValue(node.DataDirectory, value)
				return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "/tables/") }) &&
					slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "/log/") })
			})
		}
	}
	send("PUT", "/v1/kv/{customer}/name", unflushed)

	require.NoError(t, c.Kill(3))
	send("DELETE", "/v1/partition/{customer}", "")
	require.NoError(t, c.Restart(3))
	for _, node := range nodes {
		for _, value := range []string{overwritten, flushed, unflushed} {
			devtest.WaitUntil(t, "no file has the value", func() bool {
				paths, isComplete := findValue(node.DataDirectory, value)
				return isComplete && len(paths) == 0
			})
		}
	}
	require.Equal(t, kept, n.RequireStatus(t, 200, "GET", "/v1/kv/{other}/iban", "").Body)
	c.RequireSuccess("verify")
}
