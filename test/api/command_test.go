package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestDataCommands(t *testing.T) {
	endpoints := strings.Join(startCluster(t).GetEndpoints(), ",")
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + endpoints}}
	withInput := func(stdin string) commandLine { return commandLine{c.environment, stdin} }

	t.Run("PutGetDelete", func(t *testing.T) {
		require.Equal(t, "not_found", getField(t, c.requireStatus(t, 2, "get", "key", "--json").stdout, "code"))
		version := getField(t, c.requireStatus(t, 0, "put", "key", "-5", "--if-absent", "--ttl", "1h", "--json").stdout, "version")
		require.Contains(t, c.requireStatus(t, 2, "put", "key", "b", "--if-absent").stderr, "the key is present")
		require.Equal(t, "-5", commandLine{}.requireStatus(t, 0, "--endpoints", endpoints, "get", "key", "--consistency", "follower").stdout)
		record := c.requireStatus(t, 0, "get", "--json", "key").stdout
		require.Equal(t, version, getField(t, record, "version"))
		require.NotEmpty(t, getField(t, record, "expires_at"))
		withInput("\xff\x00\n").requireStatus(t, 0, "put", "key", "--file", "-", "--if-version", version)
		require.Equal(t, "\xff\x00\n", c.requireStatus(t, 0, "get", "key").stdout)
		require.Equal(t, "/wAK", getField(t, c.requireStatus(t, 0, "get", "key", "--json").stdout, "value_base64"))
		c.requireStatus(t, 2, "delete", "key", "--if-version", version)
		c.requireStatus(t, 0, "delete", "key")
		c.requireStatus(t, 2, "get", "key")
		c.requireStatus(t, 0, "put", "--", "--key", "--value")
		require.Equal(t, "--value", c.requireStatus(t, 0, "get", "--", "--key").stdout)
	})

	t.Run("Increment", func(t *testing.T) {
		require.Equal(t, "1\n", c.requireStatus(t, 0, "incr", "counter").stdout)
		require.Equal(t, "11\n", c.requireStatus(t, 0, "incr", "counter", "--delta", "010").stdout)
		for range 2 {
			require.Equal(t, "-4\n", c.requireStatus(t, 0, "incr", "counter", "-15", "--min", "-4", "--idempotency-key", "1").stdout)
		}
		require.Equal(t, "-4", getField(t, c.requireStatus(t, 2, "incr", "counter", "5", "--max=0", "--json").stdout, "value"))
		require.Equal(t, "idempotency_mismatch", getField(t, c.requireStatus(t, 1, "incr", "counter", "--idempotency-key", "1", "--json").stdout, "code"))
	})

	t.Run("CompareAndSet", func(t *testing.T) {
		c.requireStatus(t, 0, "cas", "state", "a", "--expected-version", "0")
		c.requireStatus(t, 0, "cas", "state", "a", "b")
		c.requireStatus(t, 0, "cas", "state", "b", "--file", writeFile(t, "c"))
		require.Equal(t, "c", getField(t, c.requireStatus(t, 2, "cas", "state", "d", "--expected-value", "b", "--json").stdout, "value"))
	})

	t.Run("TransactionAndScan", func(t *testing.T) {
		const document = `{"operations": [{"increment": {"key": "{t}/1", "delta": 2}}, {"put": {"key": "{t}/2", "value": "a\nb"}}]}`
		require.Regexp(t, `^{t}/1\tversion \d+\t2\n{t}/2\tversion \d+\n$`, c.requireStatus(t, 0, "txn", document).stdout)
		c.requireStatus(t, 0, "txn", writeFile(t, "\uFEFF"+document))
		require.Contains(t, withInput(document).requireStatus(t, 0, "txn", "--json").stdout, `"value": "6"`)
		require.Equal(t, "{t}/1\t6\n{t}/2\t\"a\\nb\"\n", c.requireStatus(t, 0, "scan", "{t}/").stdout)
		require.Equal(t, "{t}/1\t6\n", c.requireStatus(t, 0, "scan", "{t}/", "--limit", "1").stdout)
		require.JSONEq(t, `{"records": [], "more": false}`, c.requireStatus(t, 0, "scan", "{t}/", "--start-after", "{t}/2", "--json").stdout)
	})

	t.Run("BadInput", func(t *testing.T) {
		for message, arguments := range map[string][]string{
			"1048577, which exceeds":   {"put", "bad", "--file", writeFile(t, strings.Repeat("v", 1<<20+1))},
			"one VALUE argument":       {"put", "bad"},
			"at most one condition":    {"put", "bad", "a", "--if-absent", "--if-version", "1"},
			"not a duration":           {"put", "bad", "a", "--ttl", "30"},
			"idempotency key is empty": {"put", "bad", "a", "--idempotency-key", ""},
			"decimal integer":          {"incr", "bad", "1.5"},
			"KEY EXPECTED VALUE":       {"cas", "bad", "a"},
			"invalid JSON":             {"txn", "{"},
			"no complete partition":    {"scan", "bad"},
			"connect to the cluster":   {"put", "bad", "a", "--endpoints", devtest.ReserveAddresses(t)[0], "--timeout", "100ms"},
		} {
			result := c.requireStatus(t, 1, append(arguments, "--json")...)
			require.Contains(t, result.stderr, message)
			require.Contains(t, getField(t, result.stdout, "message"), message)
		}
		require.Contains(t, c.requireStatus(t, 1, "put", "bad", "a", "--ttl").stderr, "needs an argument")
		c.requireStatus(t, 2, "get", "bad")
	})
}

func TestVersion_PrintsOneDocument(t *testing.T) {
	require.NotEmpty(t, getField(t, commandLine{}.requireStatus(t, 0, "version", "--json").stdout, "version"))
}
