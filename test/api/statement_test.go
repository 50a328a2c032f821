package api_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestStatements(t *testing.T) {
	cluster := startCluster(t)
	n, goClient := newHTTPClient(cluster.GetNodes()[0]), newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}

	t.Run("HTTPTransaction", func(t *testing.T) {
		const payment = `{"operations": [{"check": {"key": "{a}/frozen", "if_absent": true}},
			{"increment": {"key": "{a}/balance", "delta": 5, "if_present": true}},
			{"increment": {"key": "{a}/daily", "delta": 5, "ttl": "7d"}},
			{"append": {"prefix": "{a}/entries/", "value": "+5"}}]}`
		declined := n.RequireStatus(t, 412, "POST", "/v1/txn", payment, identityHeader, "1")
		require.Equal(t, "operation 1: the key is absent", getField(t, declined.Body, "message"))
		n.RequireStatus(t, 200, "PUT", "/v1/kv/{a}/balance", "10")
		first := n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "2")
		require.Regexp(t, `"key":"\{a\}/entries/\d{20}"`, first.Body)
		repeat := n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "2")
		require.Equal(t, []string{first.Body, "true"}, []string{repeat.Body, repeat.Header.Get("Idempotent-Replayed")})
		require.Equal(t, "true", n.RequireStatus(t, 412, "POST", "/v1/txn", payment, identityHeader, "1").Header.Get("Idempotent-Replayed"))
		require.Empty(t, n.RequireStatus(t, 422, "PUT", "/v1/kv/{a}", "", identityHeader, "1").Header.Get("Idempotent-Replayed"))

		expiry := n.RequireStatus(t, 200, "GET", "/v1/kv/{a}/daily", "").Header.Get("Expires-At")
		expiresAt, err := time.Parse(time.RFC3339Nano, expiry)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(7*24*time.Hour), expiresAt, time.Hour)
		n.RequireStatus(t, 200, "POST", "/v1/increment/{a}/daily", `{"delta": 1, "ttl": "1h", "if_present": true}`, identityHeader, "3")
		require.Equal(t, expiry, n.RequireStatus(t, 200, "GET", "/v1/kv/{a}/daily", "").Header.Get("Expires-At"))

		require.Equal(t, 200, repeatUntilFinal(t, n, "POST", "/v1/txn", `{"operations": [{"check": {"key": "{a}/balance", "expected_value": "15"}}]}`).Status)
		require.Equal(t, 412, repeatUntilFinal(t, n, "POST", "/v1/txn", `{"operations": [{"check": {"key": "{a}/balance", "if_absent": true}}]}`).Status)
	})

	t.Run("HTTPResolve", func(t *testing.T) {
		resolve := func(identity string) string {
			return n.RequireStatus(t, 200, "POST", "/v1/resolve/{r}/any", "", identityHeader, identity).Body
		}
		n.RequireStatus(t, 200, "POST", "/v1/increment/{r}/balance", `{"delta": 5}`, identityHeader, "applied")
		n.RequireStatus(t, 412, "POST", "/v1/increment/{r}/balance", `{"delta": -6, "min": 0}`, identityHeader, "declined")
		require.Equal(t, "applied", getField(t, resolve("applied"), "outcome"))
		require.Contains(t, resolve(`"applied"`), `"value":"5"`)
		require.Equal(t, "condition_failed", getField(t, resolve("declined"), "outcome"))
		for range 2 {
			require.Equal(t, "cancelled", getField(t, resolve("late"), "outcome"))
			refusal := n.RequireStatus(t, 409, "POST", "/v1/increment/{r}/balance", `{"delta": 1}`, identityHeader, "late").Body
			require.Equal(t, []string{"cancelled", "not_applied"}, []string{getField(t, refusal, "code"), getField(t, refusal, "outcome")})
		}
		require.Equal(t, "5", n.RequireStatus(t, 200, "GET", "/v1/kv/{r}/balance", "").Body)
	})

	t.Run("HTTPReverseScan", func(t *testing.T) {
		var keys []string
		for index := range 5 {
			keys = append(keys, getField(t, n.RequireStatus(t, 200, "POST", "/v1/append/{s}/?ttl=1d", "entry", identityHeader, fmt.Sprint(index)).Body, "key"))
		}
		require.True(t, slices.IsSorted(keys))
		scan := func(query string) (found []string) {
			var page struct{ Records []struct{ Key string } }
			require.NoError(t, json.Unmarshal([]byte(n.RequireStatus(t, 200, "GET", "/v1/scan?prefix="+url.QueryEscape("{s}/")+query, "").Body), &page))
			for _, record := range page.Records {
				found = append(found, record.Key)
			}
			return found
		}
		require.Equal(t, []string{keys[4], keys[3]}, scan("&reverse=true&limit=2"))
		require.Equal(t, []string{keys[2], keys[1]}, scan("&reverse=true&end_before="+keys[3]+"&start_after="+keys[0]))
		require.Equal(t, keys[:2], scan("&end_before="+keys[2]))
		require.Empty(t, scan("&reverse=true&end_before="+keys[0]+"&start_after="+keys[3]))
	})

	t.Run("HTTPBadInput", func(t *testing.T) {
		for operation, expected := range map[string]string{
			`{"append": {"prefix": "entries/", "value": ""}}`:                "no complete partition key",
			`{"append": {"key": "{a}/", "value": ""}}`:                       "requires prefix",
			`{"append": {"prefix": "{a}/"}}`:                                 "requires value",
			`{"append": {"prefix": "{a}/", "value": "", "if_absent": true}}`: "a condition applies only",
			`{"put": {"prefix": "{a}/", "value": ""}}`:                       "every other operation key",
			`{"check": {"key": "{a}"}}`:                                      "requires a condition",
			`{"check": {"key": "{a}", "if_absent": true, "ttl": "1s"}}`:      "ttl_ms applies only",
			`{"increment": {"key": "{a}", "delta": 1, "if_absent": true}}`:   "a condition applies only",
			`{"increment": {"key": "{a}", "delta": 1, "ttl": "seven days"}}`: "not a duration",
		} {
			require.Contains(t, n.RequireStatus(t, 400, "POST", "/v1/txn", `{"operations": [`+operation+`]}`, identityHeader, "bad").Body, expected)
		}
		n.RequireStatus(t, 413, "POST", "/v1/append/{a}"+strings.Repeat("k", 1002), "", identityHeader, "bad")
		require.Contains(t, repeatUntilFinal(t, n, "POST", "/v1/append/{a}/", "").Body, "needs an identity")
		require.Contains(t, repeatUntilFinal(t, n, "POST", "/v1/resolve/{a}/", "").Body, "requires an idempotency key")
		n.RequireStatus(t, 400, "GET", "/v1/scan?prefix={a}&reverse=yes", "")
	})

	t.Run("GoClient", func(t *testing.T) {
		ctx, prefix := devtest.NewContext(t), "{g}"+strings.Repeat("k", 1001)
		operations := slices.Repeat([]client.Operation{client.Append(prefix, []byte("entry"))}, 127)
		var expected []string
		for index := range 9 {
			records, err := goClient.Transact(ctx, append(operations, client.Check("{g}", client.IfAbsent())), client.WithIdempotencyKey(fmt.Sprint(index)))
			require.NoError(t, err)
			for _, record := range records[:127] {
				expected = append(expected, record.Key)
			}
		}
		var actual []string
		for record, err := range goClient.Scan(ctx, prefix, client.Reverse(), client.EndBefore(expected[len(expected)-1])) {
			require.NoError(t, err)
			actual = append(actual, record.Key)
		}
		slices.Reverse(actual)
		require.True(t, slices.Equal(expected[:len(expected)-1], actual), "%d records, expected %d", len(actual), len(expected)-1)

		resolution, err := goClient.Resolve(ctx, "{g}", "0")
		require.NoError(t, err)
		require.NoError(t, resolution.Err)
		require.Equal(t, expected[0], resolution.Records[0].Key)
		resolution, err = goClient.Resolve(ctx, "{g}", "late", client.WithRetention(time.Hour))
		require.NoError(t, err)
		require.ErrorIs(t, resolution.Err, client.ErrCancelled)
		_, err = goClient.Append(ctx, prefix, nil, client.WithIdempotencyKey("late"))
		require.ErrorIs(t, err, client.ErrCancelled)
		require.ErrorIs(t, err, client.ErrNotApplied)
		_, err = goClient.Increment(ctx, "{g}", 1, client.IfPresent(), client.WithTTL(time.Hour))
		require.ErrorIs(t, err, client.ErrConditionFailed)
		_, err = goClient.Get(ctx, "{g}", client.Reverse())
		require.ErrorIs(t, err, client.ErrInvalid)
	})

	t.Run("GRPC", func(t *testing.T) {
		connection, err := rpc.Dialer{Network: network.TCP{}}.Dial(cluster.GetEndpoints()[0])
		require.NoError(t, err)
		defer connection.Close()
		ctx, stub := devtest.NewContext(t), onelogv1.NewKVClient(devtest.RetryingConnection{ClientConnInterface: connection})
		identity := &onelogv1.Idempotency{Key: []byte("1")}
		appended, err := stub.Append(ctx, &onelogv1.AppendRequest{Prefix: []byte("{u}/"), Value: []byte("entry"), Idempotency: identity})
		require.NoError(t, err)
		resolved, err := stub.Resolve(ctx, &onelogv1.ResolveRequest{Key: []byte("u"), Idempotency: identity})
		require.NoError(t, err)
		require.Equal(t, request.Applied, resolved.Resolution.Outcome)
		require.Equal(t, appended.Results[0].Key, resolved.Results[0].Key)
		page, err := stub.Scan(ctx, &onelogv1.ScanRequest{Prefix: []byte("{u}/"), Reverse: true})
		require.NoError(t, err)
		require.True(t, page.IsRanged)
		require.Equal(t, appended.Results[0].Key, page.Results[0].Key)
	})

	t.Run("Commands", func(t *testing.T) {
		first := c.requireStatus(t, 0, "append", "{c}/", "-5", "--ttl", "7d", "--idempotency-key", "1", "--retention", "2d").stdout
		second := c.requireStatus(t, 0, "append", "{c}/", "+7").stdout
		require.Equal(t, strings.TrimSpace(second)+"\t+7\n", c.requireStatus(t, 0, "scan", "{c}/", "--reverse", "--limit", "1", "--timeout", "1d").stdout)
		require.Equal(t, strings.TrimSpace(first)+"\t-5\n", c.requireStatus(t, 0, "scan", "{c}/", "--end-before", strings.TrimSpace(second)).stdout)
		require.Equal(t, "applied\n", c.requireStatus(t, 0, "resolve", "{c}", "--idempotency-key", "1").stdout)
		require.Equal(t, "cancelled", getField(t, c.requireStatus(t, 0, "resolve", "{c}", "--idempotency-key", "2", "--json").stdout, "outcome"))
		require.Equal(t, "cancelled", getField(t, c.requireStatus(t, 1, "incr", "{c}", "--idempotency-key", "2", "--json").stdout, "code"))
		c.requireStatus(t, 2, "incr", "{c}", "--if-present")
		c.requireStatus(t, 0, "incr", "{c}", "--ttl", "1d")
		require.NotEmpty(t, getField(t, c.requireStatus(t, 0, "get", "{c}", "--json").stdout, "expires_at"))
		c.requireStatus(t, 0, "status", "--timeout", "1d")
	})
}
