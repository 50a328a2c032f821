package api_test

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// variableFields are those that differ between runs.
var variableFields = regexp.MustCompile(`"(shard|index|time|version|expires_at)":"[1-9][^"]*"`)

// listChangeLines returns the lines with changes, with * for the values of variableFields.
func listChangeLines(output string) (lines []string) {
	for line := range strings.Lines(output) {
		if strings.Contains(line, `"changes":`) {
			lines = append(lines, strings.TrimPrefix(variableFields.ReplaceAllString(strings.TrimSpace(line), `"$1":*`), `{"shard":*,"index":*,"time":*,`))
		}
	}
	return lines
}

// readHTTPFeed returns the lines up to the first cut, and its cursor.
func readHTTPFeed(t *testing.T, node devtest.HTTPClient, method, query, body string) (output, cursor string) {
	t.Helper()
	devtest.WaitUntil(t, "a cut in the feed", func() bool {
		message, err := http.NewRequestWithContext(devtest.NewContext(t), method, node.BaseURL+"/v1/changes?"+query, strings.NewReader(body))
		require.NoError(t, err)
		response, err := node.Client.Do(message)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode == http.StatusServiceUnavailable {
			return false
		}
		require.Equal(t, http.StatusOK, response.StatusCode)
		output = ""
		for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
			require.True(t, json.Valid(scanner.Bytes()), scanner.Text())
			if output += scanner.Text() + "\n"; strings.HasPrefix(scanner.Text(), `{"cut":`) {
				cursor = getField(t, scanner.Text(), "cursor")
				return true
			}
		}
		return false
	})
	return output, cursor
}

func readFramedBatch(t *testing.T, started *devcluster.Cluster, message *onelogv1.ChangesRequest) *onelogv1.ChangeBatch {
	connection, err := net.Dial("tcp", started.GetEndpoints()[0])
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(devtest.GetTimeout(t))))
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	preamble := append(binary.LittleEndian.AppendUint64([]byte("\x89CHANGE\x01"), started.GetShape().ClusterID), 0, 0)
	_, err = connection.Write(append(binary.LittleEndian.AppendUint32(preamble, uint32(len(encoded))), encoded...))
	require.NoError(t, err)
	for header := make([]byte, rpc.FrameHeaderSize); ; {
		_, err := io.ReadFull(connection, header)
		require.NoError(t, err)
		frame, batch := make([]byte, binary.LittleEndian.Uint32(header)), &onelogv1.ChangeBatch{}
		_, err = io.ReadFull(connection, frame)
		require.NoError(t, err)
		require.NoError(t, batch.UnmarshalVT(frame))
		if len(batch.ChangeSets) > 0 || batch.Failure != nil {
			return batch
		}
	}
}

func TestFeed_HasEachKindOfChangeOnEveryInterface(t *testing.T) {
	started := startCluster(t)
	node, cli := newHTTPClient(started.GetNodes()[0]), commandLine{environment: []string{"ONELOG_ENDPOINTS=" + started.GetEndpoints()[1]}}
	_, cursor := readHTTPFeed(t, node, http.MethodGet, "", "")
	send := func(status int, idempotencyKey, operations string) {
		node.RequireStatus(t, status, http.MethodPost, "/v1/txn", `{"operations":[`+operations+`]}`, devtest.IdempotencyKeyHeader, idempotencyKey)
	}
	payment := `{"increment":{"key":"{a}/balance","delta":-25}},{"get":{"key":"{a}/x"}},{"put":{"key":"{a}/token","value":"\"\n\u2028é","ttl":"1h"}}`
	send(http.StatusOK, "first", payment)
	send(http.StatusOK, "first", payment)
	send(http.StatusPreconditionFailed, "declined", `{"increment":{"key":"{a}/balance","delta":-1,"min":0}}`)
	cli.requireStatus(t, 0, "put", "{a}/\xff", "\xfe")
	send(http.StatusOK, "second", `{"delete":{"key":"{a}/token"}},
		{"put":{"key":"{a}/hold","value":"","ttl":"1ms","on_expiry":[{"increment":{"key":"{a}/balance","delta":25}}]}}`)
	devtest.WaitUntil(t, "the hold is refunded", func() bool { return cli.requireStatus(t, 0, "get", "{a}/balance").stdout == "0" })
	expected := []string{
		`"idempotency_key":"first","changes":[{"type":"increment","key":"{a}/balance","value":"-25","delta":"-25","version":*},` +
			`{"type":"put","key":"{a}/token","value":"\"\u000a\u2028é","version":*,"expires_at":*}]}`,
		`"changes":[{"type":"put","key_base64":"e2F9L/8=","value_base64":"/g==","version":*}]}`,
		`"idempotency_key":"second","changes":[{"type":"delete","key":"{a}/token","version":"0"},` +
			`{"type":"put","key":"{a}/hold","value":"","version":*,"expires_at":*,"has_on_expiry":true}]}`,
		`"changes":[{"type":"expire","key":"{a}/hold","version":"0"},{"type":"increment","key":"{a}/balance","value":"0","delta":"25","version":*}]}`,
	}

	output, _ := readHTTPFeed(t, node, http.MethodGet, "cursor="+cursor, "")
	require.Equal(t, expected, listChangeLines(output))
	output, _ = readHTTPFeed(t, newHTTPClient(started.GetNodes()[3]), http.MethodPost, "prefix="+url.QueryEscape("{a}/"), cursor+"\n")
	require.Equal(t, expected, listChangeLines(output))
	require.Equal(t, expected, listChangeLines(cli.requireStatus(t, 0, "feed", "--cursor", cursor, "--until-cut").stdout))
	require.Equal(t, "first", string(readFramedBatch(t, started, &onelogv1.ChangesRequest{Cursor: cursor}).ChangeSets[0].IdempotencyKey))
	output, _ = readHTTPFeed(t, node, http.MethodGet, "from_snapshot=true&prefix="+url.QueryEscape("{a}/b"), "")
	require.Equal(t, []string{`"snapshot":true,"changes":[{"type":"put","key":"{a}/balance","value":"0","version":*}]}`}, listChangeLines(output))

	require.Equal(t, "invalid", readFramedBatch(t, started, &onelogv1.ChangesRequest{Cursor: "x"}).Failure.GetCode())
	for _, query := range []string{
		"cursor=", "cursor=" + cursor[:len(cursor)-2], "from_snapshot=yes", "consumer_index=1", "consumer_count=-1", "consumer_count=70000", "since=1", "timeout=1s",
	} {
		require.Equal(t, "invalid", getField(t, node.RequireStatus(t, http.StatusBadRequest, http.MethodGet, "/v1/changes?"+query, "").Body, "code"), query)
	}
	other := newHTTPClient(devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3}).GetNodes()[0])
	require.Equal(t, "history_changed", getField(t, other.RequireStatus(t, http.StatusConflict, http.MethodGet, "/v1/changes?cursor="+cursor, "").Body, "code"))
}

func TestFeedCommand_ContinuesFromItsCursorFile(t *testing.T) {
	cli := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + startCluster(t).GetEndpoints()[0]}}
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	readChanges := func() []string {
		return listChangeLines(cli.requireStatus(t, 0, "feed", "--cursor-file", cursorPath, "--from-snapshot", "--until-cut").stdout)
	}
	cli.requireStatus(t, 0, "put", "existing", "1")
	require.Equal(t, []string{`"snapshot":true,"changes":[{"type":"put","key":"existing","value":"1","version":*}]}`}, readChanges())

	running := cli.newCommand(devtest.NewContext(t), t, "feed", "--cursor-file", cursorPath)
	output, err := running.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, running.Start())
	cli.requireStatus(t, 0, "put", "printed", "2")
	for scanner := bufio.NewScanner(output); !strings.Contains(scanner.Text(), "printed"); {
		require.True(t, scanner.Scan())
	}
	require.Contains(t, cli.requireStatus(t, 1, "feed", "--cursor-file", cursorPath).stderr, "in use by another process")
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	require.NoError(t, running.Wait())

	// An editor may add a byte order mark and a CRLF.
	content, err := os.ReadFile(cursorPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cursorPath, []byte("\uFEFF"+strings.TrimSpace(string(content))+"\r\n"), 0o600))
	cli.requireStatus(t, 0, "delete", "existing")
	require.Equal(t, []string{`"changes":[{"type":"delete","key":"existing","version":"0"}]}`}, readChanges())
	require.Empty(t, readChanges())

	for content, expected := range map[string]string{"": "is empty", "some other file": "is no cursor"} {
		require.NoError(t, os.WriteFile(cursorPath, []byte(content), 0o600))
		require.Contains(t, cli.requireStatus(t, 1, "feed", "--cursor-file", cursorPath).stderr, expected)
		kept, err := os.ReadFile(cursorPath)
		require.NoError(t, err)
		require.Equal(t, content, string(kept))
	}
	require.Contains(t, cli.requireStatus(t, 1, "feed", "--cursor=").stderr, "is empty")
}

func TestFeed_ShowsOnlyWhatTheCertificateMayRead(t *testing.T) {
	c := startSecureCluster(t)
	for _, name := range []string{"writer", "monitor", "other", "nightly"} {
		require.Contains(t, c.runCommand(t, name, 1, "feed", "--prefix", "{a}/", "--until-cut").stderr, "no read permission", name)
	}
	c.servers[0].newHTTPClient(c.loadConfig(t, "reader")).RequireStatus(t, http.StatusForbidden, http.MethodGet, "/v1/changes?prefix=%7Ba%7D", "")

	admin := c.servers[0].newHTTPClient(c.loadConfig(t, "admin"))
	_, cursor := readHTTPFeed(t, admin, http.MethodGet, "", "")
	for _, write := range [][2]string{
		{"foreign", `{"put":{"key":"{a}x","value":"1"}}`},
		{"shared", `{"put":{"key":"{a}/own","value":"2"}},{"put":{"key":"{a}x","value":"2"}}`},
		{"own", `{"put":{"key":"{a}/own","value":"3"}},{"put":{"key":"{a}/unselected","value":"3"}}`},
	} {
		admin.RequireStatus(t, http.StatusOK, http.MethodPost, "/v1/txn", `{"operations":[`+write[1]+`]}`, devtest.IdempotencyKeyHeader, write[0])
	}
	expected := []string{
		`"changes":[{"type":"put","key":"{a}/own","value":"2","version":*}]}`,
		`"idempotency_key":"own","changes":[{"type":"put","key":"{a}/own","value":"3","version":*}]}`,
	}
	// This idempotency key belongs to another partition key of the same shard, which the request only checks.
	neighbor := "b"
	for keyspace.GetShard(keyspace.GetSlot([]byte(neighbor)), 2) != keyspace.GetShard(keyspace.GetSlot([]byte("a")), 2) {
		neighbor += "b"
	}
	admin.RequireStatus(t, http.StatusOK, http.MethodPost, "/v1/txn",
		`{"operations":[{"check":{"key":"`+neighbor+`","if_absent":true}},{"put":{"key":"{a}/own","value":"2"}}]}`, devtest.IdempotencyKeyHeader, "neighbor")
	require.Equal(t, append(expected, expected[0]), listChangeLines(c.runCommand(t, "reader", 0, "feed", "--prefix", "{a}/own", "--cursor", cursor, "--until-cut").stdout))
	output := c.runCommand(t, "reader", 0, "feed", "--prefix", "{a}/", "--from-snapshot", "--until-cut").stdout
	require.Len(t, listChangeLines(output), 3)
	require.NotContains(t, output, "{a}x")
}
