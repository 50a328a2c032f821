package api_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func testQuotedIdempotencyKeys(t *testing.T, n devtest.HTTPClient, store *client.Client) {
	requireBalance := func(expected, header string) {
		t.Helper()
		reply := n.RequireStatus(t, 200, "POST", "/v1/increment/quoted", `{"delta": 1}`, identityHeader, header)
		require.Equal(t, expected, getField(t, reply.Body, "value"), header)
	}
	incrementLiterally := func(key string) string {
		record, err := store.Increment(devtest.NewContext(t), "quoted", 1, client.WithIdempotencyKey(key))
		require.NoError(t, err)
		return strconv.FormatInt(record.Counter, 10)
	}
	longKey := strings.Repeat("k", 256)
	for index, test := range []struct{ key, firstHeader, secondHeader string }{
		{"pay-1", `pay-1`, `"pay-1"`},
		{"pay-2", `"pay-2"`, `pay-2`},
		{"pay-with-parameter", `"pay-with-parameter";a=1`, `pay-with-parameter`},
		{`a"b\c`, `"a\"b\\c"`, `a"b\c`},
		{"платёж", `"платёж"`, `платёж`},
		{longKey, `"` + longKey + `"`, longKey},
		{`"unclosed`, `"unclosed`, `"\"unclosed"`},
	} {
		expected := strconv.Itoa(index + 1)
		requireBalance(expected, test.firstHeader)
		requireBalance(expected, test.secondHeader)
		require.Equal(t, expected, incrementLiterally(test.key))
	}
	n.RequireStatus(t, 422, "POST", "/v1/increment/quoted", `{"delta": 2}`, identityHeader, `"pay-2"`)
	n.RequireStatus(t, 400, "POST", "/v1/increment/quoted", `{"delta": 2}`, identityHeader, `""`)

	// Format version 1 stored the header's literal text, and so could store both forms.
	quotedResult := incrementLiterally(`"released"`)
	requireBalance(quotedResult, `"released"`)
	requireBalance(quotedResult, `released`)
	unquotedResult := incrementLiterally(`released`)
	requireBalance(quotedResult, `"released"`)
	requireBalance(unquotedResult, `released`)
	require.Equal(t, unquotedResult, n.RequireStatus(t, 200, "GET", "/v1/kv/quoted", "").Body)
}

func testPreconditions(t *testing.T, n devtest.HTTPClient) {
	// V stands for the key's version, or for one that the absent key had.
	for index, test := range []struct {
		ifMatch, ifNoneMatch        string
		getStatus                   int
		writesPresent, writesAbsent bool
	}{
		{`"V"`, ``, 200, true, false},
		{`V`, ``, 200, true, false},
		{`*`, ``, 200, true, false},
		{`"0"`, ``, 412, false, false},
		{`0`, ``, 412, false, false},
		{`"0V"`, ``, 412, false, false},
		{`W/"V"`, ``, 412, false, false},
		{`"text"`, ``, 412, false, false},
		{`"x,V"`, ``, 412, false, false},
		{`"0", "V0",, "V"`, ``, 200, true, false},
		{`"V0", "V1"`, ``, 412, false, false},
		{``, `*`, 304, false, true},
		{``, `"V"`, 304, false, true},
		{``, `"V0", W/"V"`, 304, false, true},
		{``, `"V0"`, 200, true, true},
		{``, `"0"`, 200, true, true},
		{`*`, `*`, 304, false, false},
		{`*`, `"V0"`, 200, true, false},
		{`"V"`, `"V"`, 304, false, false},
		{`"V0"`, `"V"`, 412, false, false},
	} {
		for _, method := range []string{"PUT", "DELETE"} {
			for isPresent, isWritten := range map[bool]bool{true: test.writesPresent, false: test.writesAbsent} {
				path := fmt.Sprintf("/v1/kv/precondition/%d/%s/%t", index, method, isPresent)
				etag := n.RequireStatus(t, 200, "PUT", path, "old").Header.Get("ETag")
				headers := []string{identityHeader, "1"}
				for name, template := range map[string]string{"If-Match": test.ifMatch, "If-None-Match": test.ifNoneMatch} {
					if template != "" {
						headers = append(headers, name, strings.ReplaceAll(template, "V", strings.Trim(etag, `"`)))
					}
				}
				getStatus := test.getStatus
				if isPresent {
					require.Equal(t, etag, n.RequireStatus(t, getStatus, "HEAD", path, "", headers...).Header.Get("ETag"))
				} else {
					n.RequireStatus(t, 200, "DELETE", path, "")
					getStatus = http.StatusNotFound
				}
				before := n.RequireStatus(t, getStatus, "GET", path, "", headers...)
				require.Equal(t, getStatus == 200, before.Body == "old")

				writeStatus, body := map[bool]int{true: 200, false: 412}[isWritten], map[string]string{"PUT": "new"}[method]
				first := n.RequireStatus(t, writeStatus, method, path, body, headers...)
				require.Equal(t, first.Body, n.RequireStatus(t, writeStatus, method, path, body, headers...).Body)
				expectedETag := before.Header.Get("ETag")
				if isWritten {
					expectedETag = first.Header.Get("ETag")
				}
				after, err := n.Send(devtest.NewContext(t), "GET", path, "")
				require.NoError(t, err)
				require.Equal(t, expectedETag, after.Header.Get("ETag"), path)
			}
		}
	}
	n.RequireStatus(t, 412, "PUT", "/v1/kv/list", "", "If-Match", `"1", "2"`, identityHeader, "1")
	n.RequireStatus(t, 422, "PUT", "/v1/kv/list", "", "If-Match", `"1", "3"`, identityHeader, "1")
}

func TestHTTP_ReportsRefusedReplayOfAppliedWriteAsUnknown(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	n := newHTTPClient(cluster.GetNodes()[0])
	n.RequireStatus(t, 200, "POST", "/v1/increment/balance", `{"delta": 100}`, identityHeader, "pay")
	require.NoError(t, cluster.Kill(2))
	require.NoError(t, cluster.Kill(3))
	devtest.WaitUntil(t, "a write without identity is refused", func() bool {
		reply, err := n.SendOnce(devtest.NewContext(t), "DELETE", "/v1/kv/{balance}other?timeout=100ms", nil)
		return err == nil && reply.Status == http.StatusServiceUnavailable
	})
	replay := requireTransientStatus(t, n, 504, "POST", "/v1/increment/balance?timeout=100ms", `{"delta": 100}`, identityHeader, "pay")
	require.Equal(t, "unknown", getField(t, replay.Body, "outcome"))
}

func TestHTTP_RefusesUnknownHostWithoutTLS(t *testing.T) {
	server := newServerProcess(t)
	server.startProcess(t, commandLine{}, server.getArguments("--http-allowed-hosts", "balancer.test,second.test"))
	n := server.newHTTPClient(nil)
	for _, host := range []string{server.httpAddress, "localhost:80", "[::1]:7402", "Balancer.test.:8080", "second.test"} {
		n.RequireStatus(t, 200, "GET", "/healthz", "", "Host", host)
	}
	for _, host := range []string{"other.test", "other.test:7402", "localhost.other.test", "127.0.0.1.other.test"} {
		for _, path := range []string{"/v1/kv/key", "/", "/metrics", "/debug/pprof/"} {
			require.Equal(t, "unknown_host", getField(t, n.RequireStatus(t, 421, "GET", path, "", "Host", host).Body, "code"))
		}
		n.RequireStatus(t, 421, "PUT", "/v1/kv/key", "value", "Host", host, "Origin", "http://"+host, "Sec-Fetch-Site", "same-origin")
	}
}
