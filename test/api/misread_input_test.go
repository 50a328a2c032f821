package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestAmbiguousInput_IsRefusedOrReadAsWritten(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	store, n := newClient(t, client.Config{Endpoints: cluster.GetEndpoints()}), newHTTPClient(cluster.GetNodes()[0])
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + cluster.GetEndpoints()[0]}}

	t.Run("DecimalFlags", func(t *testing.T) {
		for version := uint64(0); version != 8; {
			var err error
			version, err = store.Put(devtest.NewContext(t), "key", nil)
			require.NoError(t, err)
			require.LessOrEqual(t, version, uint64(8))
		}
		c.requireStatus(t, 2, "put", "key", "new", "--if-version", "010")
		c.requireStatus(t, 2, "cas", "key", "new", "--expected-version", "010")
		require.Contains(t, c.requireStatus(t, 1, "put", "key", "new", "--if-version", "0x8").stderr, "expected a decimal integer")
		c.requireStatus(t, 0, "put", "key", "new", "--if-version", "08")
	})

	t.Run("RepeatedOptions", func(t *testing.T) {
		ctx, key := devtest.NewContext(t), client.WithIdempotencyKey("payment")
		for name, operation := range map[string]client.Operation{
			"the idempotency key": client.Increment("debits", 1, client.WithIdempotencyKey("attempt")),
			"retention":           client.Increment("debits", 1, client.WithRetention(time.Second)),
			"min":                 client.Increment("debits", 1, client.WithMin(5), client.WithMin(0)),
			"max":                 client.Increment("debits", 1, client.WithMax(0), client.WithMax(5)),
			"ttl":                 client.Put("debits", nil, client.WithTTL(time.Hour), client.WithTTL(time.Second)),
		} {
			_, err := store.Transact(ctx, []client.Operation{operation}, key, client.WithRetention(time.Hour))
			require.ErrorIs(t, err, client.ErrInvalid, name)
			require.ErrorContains(t, err, name+" is given twice")
		}
		records, err := store.Transact(ctx, []client.Operation{client.Increment("debits", 1, key)}, key)
		require.NoError(t, err)
		require.EqualValues(t, 1, records[0].Counter)
	})

	t.Run("InvalidNumber", func(t *testing.T) {
		n.RequireStatus(t, 400, "POST", "/v1/increment/counter", `{"delta": 1e}`, identityHeader, "number")
		n.RequireStatus(t, 400, "POST", "/v1/txn", `{"operations": [{"increment": {"key": "counter", "delta": 1e}}]}`, identityHeader, "number")
		n.RequireStatus(t, 404, "GET", "/v1/kv/counter", "")
	})

	t.Run("HiddenOperations", func(t *testing.T) {
		n.RequireStatus(t, 413, "POST", "/v1/txn", `{"operations": [`+strings.Repeat("{},", 30_000)+`{}], "Operations": []}`, identityHeader, "hidden")
	})

	t.Run("TwiceQuotedIdempotencyKey", func(t *testing.T) {
		n.RequireStatus(t, 200, "POST", "/v1/increment/quoted", `{"delta": 1}`, identityHeader, `abc`)
		require.Contains(t, n.RequireStatus(t, 400, "POST", "/v1/increment/quoted", `{"delta": 1}`, identityHeader, `"\"abc\""`).Body, "quoted twice")
	})
}
