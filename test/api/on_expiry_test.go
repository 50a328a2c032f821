package api_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestOnExpiry(t *testing.T) {
	cluster := startCluster(t)
	n, goClient := newHTTPClient(cluster.GetNodes()[0]), newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}
	waitForValue := func(t *testing.T, key, expected string) {
		devtest.WaitUntil(t, key+" is "+expected, func() bool {
			record, _ := goClient.Get(devtest.NewContext(t), key)
			return string(record.Value) == expected
		})
	}

	t.Run("RunsWithoutARequest", func(t *testing.T) {
		const hold = `{"operations": [{"put": {"key": "{a}/hold/%s", "value": "25", "if_absent": true, "ttl": %q,
			"on_expiry": [{"increment": {"key": "{a}/balance", "delta": 25}}, {"put": {"key": "{a}/hold/%[1]s", "value": "expired"}}]}}]}`
		n.RequireStatus(t, 200, "POST", "/v1/txn", fmt.Sprintf(hold, "long", "7d"), identityHeader, "long")
		n.RequireStatus(t, 200, "POST", "/v1/txn", fmt.Sprintf(hold, "short", "100ms"), identityHeader, "short")
		c.requireStatus(t, 0, "put", "{a}/hold/command", "1", "--ttl", "100ms", "--on-expiry", `[{"increment": {"key": "{a}/balance", "delta": 1}}]`)
		waitForValue(t, "{a}/balance", "26")
		require.Equal(t, "expired", n.RequireStatus(t, 200, "GET", "/v1/kv/{a}/hold/short", "").Body)
		require.NotEmpty(t, n.RequireStatus(t, 200, "GET", "/v1/kv/{a}/hold/long", "").Header.Get("Expires-At"))
	})

	t.Run("NoReadShowsADueRecord", func(t *testing.T) {
		ctx, refund := devtest.NewContext(t), client.OnExpiry(client.Increment("{r}/balance", 1))
		for round, consistency := range []client.Consistency{client.Linearizable, client.Follower, client.Stale} {
			for batch := range 3 {
				var holds []client.Operation
				for index := range 128 {
					holds = append(holds, client.Put(fmt.Sprint("{r}/hold/", round, batch, index), nil, client.WithTTL(time.Millisecond), refund))
				}
				_, err := goClient.Transact(ctx, holds)
				require.NoError(t, err)
			}
			// The holds of one transaction have one deadline.
			for batch := range 3 {
				devtest.WaitUntil(t, "a hold of each transaction has expired", func() bool {
					_, err := goClient.Get(ctx, fmt.Sprint("{r}/hold/", round, batch, 0))
					return errors.Is(err, client.ErrNotFound)
				})
			}
			page, err := goClient.ScanPage(ctx, "{r}/hold/", "", 1000, client.WithConsistency(consistency))
			require.NoError(t, err)
			if consistency == client.Linearizable {
				require.Empty(t, page.Records)
				record, err := goClient.Get(ctx, "{r}/balance")
				require.NoError(t, err)
				require.Equal(t, "384", string(record.Value))
			}
		}
		waitForValue(t, "{r}/balance", "1152")
	})

	t.Run("StatusReportsOneThatCannotApply", func(t *testing.T) {
		ctx := devtest.NewContext(t)
		_, err := goClient.Transact(ctx, []client.Operation{
			client.Put("{b}/balance", []byte("text")),
			client.Put("{b}/hold", []byte("5"), client.WithTTL(time.Millisecond), client.OnExpiry(client.Increment("{b}/balance", 5))),
		})
		require.NoError(t, err)
		isReported := func() bool { return strings.Contains(c.requireStatus(t, 0, "status").stdout, "on_expiry cannot apply") }
		devtest.WaitUntil(t, "status reports the record", isReported)
		devtest.WaitUntil(t, "its key is in the JSON", func() bool { return strings.Contains(c.requireStatus(t, 0, "status", "--json").stdout, "{b}/hold") })
		devtest.WaitUntil(t, "its leader has the metric", func() bool {
			return slices.ContainsFunc(cluster.GetNodes(), func(node devcluster.Node) bool {
				return strings.Contains(newHTTPClient(node).RequireStatus(t, 200, "GET", "/metrics", "").Body, "onelog_blocked_expiry_shards 1")
			})
		})
		require.Equal(t, "{b}/hold\t5\n", c.requireStatus(t, 0, "scan", "{b}/hold", "--consistency", "follower").stdout)
		require.Equal(t, "5", c.requireStatus(t, 0, "get", "{b}/hold").stdout)
		c.requireStatus(t, 0, "put", "{b}/balance", "1")
		waitForValue(t, "{b}/balance", "6")
		require.False(t, isReported())
	})

	t.Run("BadInput", func(t *testing.T) {
		const put, removal = `{"put": {"key": "{a}", "value": "", "ttl": "1h", "on_expiry": [%s]}}`, `{"delete": {"key": "{a}"}}`
		send := func(expectedStatus int, operation string) string {
			return n.RequireStatus(t, expectedStatus, "POST", "/v1/txn", `{"operations": [`+operation+`]}`, identityHeader, "bad").Body
		}
		for _, nested := range []string{
			`{"get": {"key": "{a}"}}`, `{"increment": {"key": "{a}", "delta": 1, "min": 0}}`, `{"delete": {"key": "{a}", "if_present": true}}`, fmt.Sprintf(put, removal),
		} {
			require.Contains(t, send(400, fmt.Sprintf(put, nested)), "on_expiry 0: expected an increment")
		}
		require.Contains(t, send(400, fmt.Sprintf(put, `{"delete": {"key": "{other}"}}`)), "partition key")
		require.Contains(t, send(400, `{"put": {"key": "{a}", "value": "", "on_expiry": [`+removal+`]}}`), "requires a ttl")
		require.Contains(t, send(400, `{"delete": {"key": "{a}", "on_expiry": [`+removal+`]}}`), "only to a put")
		require.Contains(t, send(413, fmt.Sprintf(put, strings.Repeat(removal+",", 16)+removal)), "limit of 16")
		require.Contains(t, send(413, fmt.Sprintf(put, `{"put": {"key": "{a}", "value": "`+strings.Repeat("v", 8192)+`"}}`)), "limit of 8192")
		require.Contains(t, send(413, fmt.Sprintf(put, strings.Repeat("{},", 100_000)+"{}")), "count of JSON objects")
	})
}
