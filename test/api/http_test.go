package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const identityHeader = devtest.IdempotencyKeyHeader

func TestHTTP(t *testing.T) {
	cluster := startCluster(t)
	nodes := cluster.GetNodes()
	n := newHTTPClient(nodes[0])

	t.Run("EveryNodeServesEveryKey", func(t *testing.T) {
		for index := range 32 {
			path, value := fmt.Sprintf("/v1/kv/any%d", index), fmt.Sprint(index)
			etag := newHTTPClient(nodes[index%len(nodes)]).RequireStatus(t, 200, "PUT", path, value).Header.Get("ETag")
			require.Regexp(t, `^"[1-9]\d*"$`, etag)
			for _, node := range nodes {
				for _, query := range []string{"", "?consistency=follower"} {
					reply := newHTTPClient(node).RequireStatus(t, 200, "GET", path+query, "")
					require.Equal(t, []string{value, etag}, []string{reply.Body, reply.Header.Get("ETag")})
				}
				devtest.WaitUntil(t, "stale read", func() bool {
					reply, err := newHTTPClient(node).Send(devtest.NewContext(t), "GET", path+"?consistency=stale", "")
					require.NoError(t, err)
					require.Contains(t, []int{200, 404}, reply.Status, reply.Body)
					return reply.Body == value
				})
			}
		}
	})

	t.Run("KeysAndValuesRoundTrip", func(t *testing.T) {
		goClient := newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
		allBytes := make([]byte, 256)
		for index := range allBytes {
			allBytes[index] = byte(index)
		}
		paths := map[string]string{"a//b": "a//b", "..": "..", "../kv/x": "../kv/x", "/": "/", "a/": "a/", "a+b": "a+b"}
		for _, key := range []string{"c//d", ".", "%", "%2F", "ключ 鍵", "?#", string(allBytes), strings.Repeat("k", 1024)} {
			paths[key] = url.PathEscape(key)
		}
		for key, path := range paths {
			n.RequireStatus(t, 200, "PUT", "/v1/kv/"+path, key+string(allBytes))
			record, err := goClient.Get(devtest.NewContext(t), key)
			require.NoError(t, err, "%q", key)
			require.Equal(t, key+string(allBytes), string(record.Value))
			require.Equal(t, key+string(allBytes), n.RequireStatus(t, 200, "GET", "/v1/kv/"+path, "").Body)
		}
		for _, value := range []string{"", "<script>", strings.Repeat("v", 1<<20)} {
			n.RequireStatus(t, 200, "PUT", "/v1/kv/size", value)
			reply := n.RequireStatus(t, 200, "GET", "/v1/kv/size", "")
			require.True(t, value == reply.Body)
			require.Equal(t, "application/octet-stream", reply.Header.Get("Content-Type"))
		}
	})

	t.Run("Conditions", func(t *testing.T) {
		const path = "/v1/kv/conditional"
		require.Equal(t, "not_found", getField(t, n.RequireStatus(t, 404, "GET", path, "").Body, "code"))
		n.RequireStatus(t, 412, "PUT", path, "a", "If-Match", "*", identityHeader, "0")
		first := n.RequireStatus(t, 200, "PUT", path, "a", "If-None-Match", "*", identityHeader, "1").Header.Get("ETag")
		n.RequireStatus(t, 412, "PUT", path, "b", "If-None-Match", "*", identityHeader, "2")
		second := n.RequireStatus(t, 200, "PUT", path, "b", "If-Match", first, identityHeader, "3").Header.Get("ETag")
		mismatch := n.RequireStatus(t, 412, "PUT", path, "c", "If-Match", first, identityHeader, "4").Body
		require.Equal(t, []string{"b", strings.Trim(second, `"`)}, []string{getField(t, mismatch, "value"), getField(t, mismatch, "version")})
		n.RequireStatus(t, 412, "DELETE", path, "", "If-Match", first, identityHeader, "5")
		n.RequireStatus(t, 200, "DELETE", path, "", "If-Match", second, identityHeader, "6")
		n.RequireStatus(t, 404, "GET", path, "")
		n.RequireStatus(t, 200, "DELETE", path, "")
		require.NotContains(t, []string{first, second}, n.RequireStatus(t, 200, "PUT", path, "d").Header.Get("ETag"))
		n.RequireStatus(t, 412, "POST", "/v1/cas/conditional", `{"expected_value": "x", "value": "e"}`, identityHeader, "7")
		n.RequireStatus(t, 200, "POST", "/v1/cas/conditional", `{"expected_value": "d", "value": "null"}`, identityHeader, "8")
		require.Equal(t, "null", n.RequireStatus(t, 200, "GET", path, "").Body)
	})

	// Each key gets one write without identity, so a late duplicate changes nothing.
	t.Run("UnconditionalWritesNeedNoIdentity", func(t *testing.T) {
		for index, node := range nodes {
			written, deleted := fmt.Sprint("/v1/kv/{anonymous}written", index), fmt.Sprint("/v1/kv/{anonymous}deleted", index)
			n.RequireStatus(t, 200, "PUT", deleted, "a")
			require.Equal(t, http.StatusOK, repeatUntilFinal(t, newHTTPClient(node), "PUT", written, "a").Status)
			require.Equal(t, http.StatusOK, repeatUntilFinal(t, newHTTPClient(node), "DELETE", deleted, "").Status)
			require.Equal(t, "a", n.RequireStatus(t, 200, "GET", written, "").Body)
			n.RequireStatus(t, 404, "GET", deleted, "")
		}
	})

	t.Run("TTL", func(t *testing.T) {
		n.RequireStatus(t, 200, "PUT", "/v1/kv/long?ttl=1h", "a")
		require.NotEmpty(t, n.RequireStatus(t, 200, "GET", "/v1/kv/long", "").Header.Get("Expires-At"))
		n.RequireStatus(t, 200, "PUT", "/v1/kv/short?ttl=1us", "a")
		devtest.WaitUntil(t, "expiry", func() bool {
			reply, err := n.SendOnce(devtest.NewContext(t), "GET", "/v1/kv/short", nil)
			return err == nil && reply.Status == http.StatusNotFound
		})
	})

	t.Run("IncrementIsExactlyOnceOnEveryNode", func(t *testing.T) {
		const path, debit = "/v1/increment/balance", `{"delta": -5, "min": 0}`
		decline := n.RequireStatus(t, 412, "POST", path, debit, identityHeader, "early").Body
		n.RequireStatus(t, 200, "POST", path, `{"delta": "100"}`, identityHeader, "credit")
		first := n.RequireStatus(t, 200, "POST", path, debit, identityHeader, "debit").Body
		require.JSONEq(t, fmt.Sprintf(`{"value": "95", "version": %q}`, getField(t, first, "version")), first)
		for _, node := range nodes {
			require.Equal(t, first, newHTTPClient(node).RequireStatus(t, 200, "POST", path, debit, identityHeader, "debit").Body)
			require.Equal(t, decline, newHTTPClient(node).RequireStatus(t, 412, "POST", path, debit, identityHeader, "early").Body)
			newHTTPClient(node).RequireStatus(t, 422, "POST", path, `{"delta": -6, "min": 0}`, identityHeader, "debit")
		}
		require.Equal(t, "95", n.RequireStatus(t, 200, "GET", "/v1/kv/balance", "").Body)
		// A float64 cannot represent this number.
		exact := n.RequireStatus(t, 200, "POST", "/v1/increment/exact", `{"delta": 9007199254740993}`, identityHeader, "1").Body
		require.Equal(t, "9007199254740993", getField(t, exact, "value"))
	})

	t.Run("TransactionAndScan", func(t *testing.T) {
		const document = `{"operations": [{"increment": {"key": "{t}/n", "delta": 5, "min": 0}},
			{"put": {"key": "{t}/hold/1", "value": "text", "if_absent": true, "ttl": "1h"}},
			{"put": {"key": "{t}/hold/2", "value_base64": "/w=="}}, {"get": {"key": "{t}/n"}}, {"get": {"key": "{t}/absent"}}]}`
		require.Regexp(t, `^{"results":\[{"value":"5","version":"\d+"},{"version":"\d+"},{"version":"\d+"},{"value":"5","version":"\d+"},{"version":"0"}\]}`,
			n.RequireStatus(t, 200, "POST", "/v1/txn", document, identityHeader, "1").Body)
		require.Equal(t, "1", getField(t, n.RequireStatus(t, 412, "POST", "/v1/txn", document, identityHeader, "2").Body, "failed_index"))
		require.Equal(t, "5", n.RequireStatus(t, 200, "GET", "/v1/kv/{t}/n", "").Body)
		require.Regexp(t, `^{"records":\[{"key":"{t}/hold/1","value":"text","version":"\d+","expires_at":"[^"]+"}\],"more":true}`,
			n.RequireStatus(t, 200, "GET", "/v1/scan?prefix={t}/hold/&limit=1", "").Body)
		require.Regexp(t, `^{"records":\[{"key":"{t}/hold/2","value_base64":"/w==","version":"\d+"}\],"more":false}`,
			n.RequireStatus(t, 200, "GET", "/v1/scan?prefix={t}/hold/&start_after={t}/hold/1", "").Body)
	})

	t.Run("QuotedIdempotencyKeys", func(t *testing.T) {
		testQuotedIdempotencyKeys(t, n, newClient(t, client.Config{Endpoints: cluster.GetEndpoints()}))
	})

	t.Run("Preconditions", func(t *testing.T) { testPreconditions(t, n) })

	t.Run("BadInputChangesNothing", func(t *testing.T) { testBadHTTPInput(t, n) })

	t.Run("OperationalPaths", func(t *testing.T) {
		n.RequireStatus(t, 200, "GET", "/healthz", "")
		n.RequireStatus(t, 200, "GET", "/readyz", "")
		require.Contains(t, n.RequireStatus(t, 200, "GET", "/metrics", "").Body, `onelog_api_responses_total{outcome="applied",protocol="http"}`)
		require.Contains(t, n.RequireStatus(t, 200, "GET", "/debug/pprof/goroutine?debug=1", "").Body, "goroutine profile")
	})
}

func testBadHTTPInput(t *testing.T, n devtest.HTTPClient) {
	const maxCounter = "9223372036854775807"
	etags := map[string]string{}
	for key, value := range map[string]string{"{bad}text": "text", "{bad}max": maxCounter} {
		etags[key] = n.RequireStatus(t, 200, "PUT", "/v1/kv/"+key, value).Header.Get("ETag")
	}
	newPuts := func(count, valueSize int) string {
		put := fmt.Sprintf(`{"put": {"key": "{bad}text", "value": %q}}`, strings.Repeat("v", valueSize))
		return `{"operations": [` + put + strings.Repeat(","+put, count-1) + `]}`
	}
	const text, counter = "/v1/kv/{bad}text", "/v1/increment/{bad}max"
	for index, test := range []struct {
		status                      int
		message, method, path, body string
		headers                     []string
	}{
		{413, "1025, which exceeds the limit of 1024", "PUT", "/v1/kv/" + strings.Repeat("k", 1025), "", nil},
		{413, "1048577, which exceeds the limit of 1048576", "PUT", text, strings.Repeat("v", 1<<20+1), []string{"Expect", "100-continue"}},
		{413, "1048577, which exceeds the limit of 1048576", "POST", "/v1/txn", newPuts(1, 1<<20+1), nil},
		{413, "129, which exceeds the limit of 128", "POST", "/v1/txn", newPuts(129, 1), nil},
		{413, "9000, which exceeds the limit of 128", "POST", "/v1/txn", newPuts(9000, 1), nil},
		{413, "5242925, which exceeds the limit of 4194304", "POST", "/v1/txn", newPuts(5, 1<<20), nil},
		{400, "key is empty", "PUT", "/v1/kv/", "", nil},
		{400, "integer", "POST", "/v1/increment/{bad}text", `{"delta": 1}`, nil},
		{400, "overflow", "POST", counter, `{"delta": 1}`, nil},
		{400, "invalid JSON", "POST", counter, `{"delta": -1`, nil},
		{400, "invalid JSON", "POST", counter, `{"delta": -1} {}`, nil},
		{400, "invalid JSON", "POST", counter, `{"delta": -1.5}`, nil},
		{400, "invalid JSON", "POST", counter, `{"delta": -9223372036854775809}`, nil},
		{400, "duplicate", "POST", counter, `{"delta": -1, "delta": -2}`, nil},
		{400, "minimum", "POST", counter, `{"delta": -1, "minimum": 0}`, nil},
		{400, "requires delta", "POST", counter, `{}`, nil},
		{400, "greater than max", "POST", counter, `{"delta": -1, "min": 2, "max": 1}`, nil},
		{400, "invalid JSON", "POST", "/v1/txn", `{"operations": [{"put": {"key": "{bad}text", "value": "\ud800"}}]}`, nil},
		{400, "requires value", "POST", "/v1/txn", `{"operations": [{"put": {"key": "{bad}text"}}]}`, nil},
		{400, "neither operations", "POST", "/v1/txn", `{"operations": []}`, nil},
		{400, "tll", "PUT", text + "?tll=1s", "", nil},
		{400, "not a duration", "PUT", text + "?ttl=30", "", nil},
		{400, "not positive", "PUT", text + "?ttl=0s", "", nil},
		{400, "100 years", "PUT", text + "?ttl=999999h", "", nil},
		{400, "consistency", "GET", text + "?consistency=eventual", "", nil},
		{400, "partition key", "GET", "/v1/scan?prefix=plain", "", nil},
		{400, "If-Match", "PUT", text, "", []string{"If-Match", `"1`}},
		{400, "If-Match", "PUT", text, "", []string{"If-Match", ""}},
		{400, "1 to 63 entity tags", "PUT", text, "", []string{"If-Match", strings.Repeat(`"1",`, 64)}},
		{400, "If-None-Match", "PUT", text, "", []string{"If-None-Match", `"1", *`}},
		{400, "Content-Range", "PUT", text, "ex", []string{"Content-Range", "bytes 1-2/4"}},
		{415, "gzip", "PUT", text, "", []string{"Content-Encoding", "gzip"}},
		{415, "br", "POST", counter, `{"delta": -1}`, []string{"Content-Encoding", "Identity, br"}},
		{400, "/min is null", "POST", counter, `{"delta": -1, "min": null}`, nil},
		{400, "/ttl is null", "POST", "/v1/cas/{bad}text", `{"expected_value": "text", "value": "null", "ttl": null}`, nil},
		{400, "/operations/0/delete/if_version is null", "POST", "/v1/txn", `{"operations": [{"delete": {"key": "{bad}text", "if_version": null}}]}`, nil},
		{400, "If-Match", "POST", counter, `{"delta": -1}`, []string{"If-Match", `"1"`}},
		{403, "cross-origin", "PUT", text, "", []string{"Sec-Fetch-Site", "cross-site"}},
		{404, "not part of the API", "GET", "/v1/unknown", "", nil},
		{405, "DELETE, GET, HEAD, PUT", "POST", text, "", nil},
	} {
		reply := n.RequireStatus(t, test.status, test.method, test.path, test.body, append(test.headers, identityHeader, fmt.Sprint(index))...)
		require.NotEmpty(t, getField(t, reply.Body, "code"))
		require.Contains(t, reply.Body, test.message, "case %d", index)
	}
	for _, reply := range []devtest.HTTPReply{
		n.RequireStatus(t, 400, "POST", counter, `{"delta": -1}`),
		n.RequireStatus(t, 400, "PUT", text, "", "If-Match", etags["{bad}text"]),
		n.RequireStatus(t, 400, "POST", "/v1/txn", newPuts(1, 1)),
	} {
		require.Contains(t, reply.Body, "Idempotency-Key")
	}
	require.Equal(t, http.StatusRequestEntityTooLarge, repeatUntilFinal(t, n, "PUT", text, strings.Repeat("v", 1<<20+1)).Status)
	// The whole body is sent before anything is read.
	oversized, err := http.NewRequest(http.MethodPut, n.BaseURL+text, strings.NewReader(strings.Repeat("v", 16<<20)))
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, oversized.Write(&encoded))
	const discardTimeout = 2 * time.Second
	var statusLine string
	requireExchange(t, discardTimeout, func() error {
		connection, err := net.Dial("tcp", oversized.Host)
		require.NoError(t, err)
		defer connection.Close()
		if _, err = connection.Write(encoded.Bytes()); err == nil {
			statusLine, err = bufio.NewReader(connection).ReadString('\n')
		}
		return err
	})
	require.Contains(t, statusLine, "413")
	for key, etag := range etags {
		require.Equal(t, etag, n.RequireStatus(t, 200, "GET", "/v1/kv/"+key, "").Header.Get("ETag"))
	}
}
