package server

import (
	"net/http"
	"net/url"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func FuzzDecodeHTTPRequest(f *testing.F) {
	f.Add("PUT", "/v1/kv/a%2F%2Fb?ttl=30s", `"12"`, "id", []byte("value"))
	f.Add("DELETE", "/v1/kv/..", "*", "id", []byte{})
	f.Add("GET", "/v1/kv/%FF?consistency=stale&timeout=1s", "", "", []byte{})
	f.Add("GET", "/v1/scan?prefix=%7Ba%7D&limit=5&start_after=b", "", "", []byte{})
	f.Add("POST", "/v1/increment/k", "", "id", []byte(`{"delta": "-5", "min": 0}`))
	f.Add("POST", "/v1/cas/k", "", "id", []byte(`{"value": "b", "expected_value_base64": "/w=="}`))
	f.Add("POST", "/v1/txn", "", "id", []byte(`{"operations": [{"get": {"key": "{a}1"}}, {"put": {"key": "{a}2", "value": "", "if_absent": true, "ttl": "1h"}}]}`))
	f.Fuzz(func(t *testing.T, method, target, ifMatch, idempotencyKey string, body []byte) {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return
		}
		route, _ := findRoute(method, parsed.EscapedPath())
		if route == nil {
			return
		}
		header := http.Header{}
		for name, value := range map[string]string{"If-Match": ifMatch, "Idempotency-Key": idempotencyKey} {
			if value != "" {
				header.Set(name, value)
			}
		}
		var message *onelogv1.Request
		query, timeout, failure := route.parseQuery(parsed.RawQuery)
		if failure == nil {
			message, failure = route.decodeRequest(&http.Request{Method: method, URL: parsed, Header: header}, query, body)
		}
		if failure == nil {
			_, failure = request.Validate(message)
		}
		if failure != nil {
			require.True(t, failure.Message != "" && utf8.ValidString(failure.Message))
			require.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, getStatusCodes(request.NewRefusal(0, failure)).http)
			return
		}
		require.Equal(t, parsed.Query().Has("timeout"), timeout > 0)
		require.True(t, method != http.MethodGet || request.IsRead(message))
		if route.path[len(route.path)-1] == '/' {
			expectedKey, err := url.PathUnescape(parsed.EscapedPath()[len(route.path):])
			require.NoError(t, err)
			require.Equal(t, expectedKey, string(message.Operations[0].Key))
		}
	})
}
