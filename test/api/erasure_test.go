package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestErasure(t *testing.T) {
	cluster := startCluster(t)
	n, goClient := newHTTPClient(cluster.GetNodes()[0]), newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}

	t.Run("RemovesRecordsAndStoredValues", func(t *testing.T) {
		neighbor := "0"
		for number := 1; keyspace.GetSlot([]byte(neighbor)) != keyspace.GetSlot([]byte("a")); number++ {
			neighbor = fmt.Sprint(number)
		}
		keys := []string{"a", "{a}/iban", "before/{a}"}
		for _, key := range append(keys, neighbor) {
			n.RequireStatus(t, 200, "PUT", "/v1/kv/"+key, "DE89")
		}
		const payment = `{"operations": [{"get": {"key": "{a}/iban"}}, {"increment": {"key": "{a}/balance", "delta": 77}}]}`
		const declined, mistyped = `{"expected_value": "other", "value": "new"}`, `{"delta": 1}`
		require.Contains(t, n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "1").Body, "DE89")
		require.Contains(t, n.RequireStatus(t, 412, "POST", "/v1/cas/{a}/iban", declined, identityHeader, "2").Body, "DE89")
		n.RequireStatus(t, 400, "POST", "/v1/increment/{a}/iban", mistyped, identityHeader, "3")
		n.RequireStatus(t, 412, "POST", "/v1/cas/"+neighbor, declined, identityHeader, "2")

		n.RequireStatus(t, 200, "DELETE", "/v1/partition/{a}/anything", "")
		require.JSONEq(t, `{"results": [{"version": "0", "erased": true}, {"version": "0", "erased": true}]}`,
			n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "1").Body)
		require.NotContains(t, n.RequireStatus(t, 412, "POST", "/v1/cas/{a}/iban", declined, identityHeader, "2").Body, "DE89")
		require.Equal(t, "not_integer", getField(t, n.RequireStatus(t, 400, "POST", "/v1/increment/{a}/iban", mistyped, identityHeader, "3").Body, "code"))
		require.NotContains(t, n.RequireStatus(t, 200, "POST", "/v1/resolve/a", "", identityHeader, "1").Body, "DE89")
		n.RequireStatus(t, 422, "PUT", "/v1/kv/a", "", identityHeader, "1")
		for _, key := range append(keys, "{a}/balance") {
			n.RequireStatus(t, 404, "GET", "/v1/kv/"+key, "")
		}
		require.Contains(t, n.RequireStatus(t, 412, "POST", "/v1/cas/"+neighbor, declined, identityHeader, "2").Body, "DE89")
		n.RequireStatus(t, 200, "GET", "/v1/kv/"+neighbor, "")
	})

	t.Run("OnEveryInterface", func(t *testing.T) {
		ctx := devtest.NewContext(t)
		connection, err := rpc.Dialer{Network: network.TCP{}}.Dial(cluster.GetEndpoints()[0])
		require.NoError(t, err)
		defer connection.Close()
		for _, erase := range []func(){
			func() { require.NoError(t, goClient.Erase(ctx, "{b}")) },
			func() { require.Equal(t, "erased\n", c.requireStatus(t, 0, "erase", "b").stdout) },
			func() {
				identity := &onelogv1.Idempotency{Key: []byte("erase")}
				_, err := onelogv1.NewKVClient(connection).Erase(ctx, &onelogv1.EraseRequest{Key: []byte("{b}"), Idempotency: identity})
				require.NoError(t, err)
			},
		} {
			_, err := goClient.Put(ctx, "{b}/iban", []byte("DE89"))
			require.NoError(t, err)
			erase()
			_, err = goClient.Get(ctx, "{b}/iban")
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		mixed := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: []byte("b")}, {Type: request.Erase, Key: []byte("b")}}}
		require.ErrorIs(t, client.GetError(goClient.Do(ctx, mixed)), client.ErrInvalid)
		n.RequireStatus(t, 400, "DELETE", "/v1/partition/", "")
	})
}
