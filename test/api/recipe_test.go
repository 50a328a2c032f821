package api_test

import (
	"context"
	"errors"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// transactUntilFinal returns nil if the write is applied. Unless isFinal, the payment stays pending.
func transactUntilFinal(ctx context.Context, store *client.Client, operations []client.Operation, idempotencyKey string) (isFinal bool, err error) {
	finalErrors := []error{
		client.ErrConditionFailed, client.ErrNotInteger, client.ErrOverflow, client.ErrTooLarge, client.ErrCancelled, client.ErrIdempotencyMismatch,
	}
	for backoff := 50 * time.Millisecond; ; backoff = min(2*backoff, 5*time.Second) {
		attemptCtx, cancel := context.WithTimeout(ctx, 10*time.Second)
		_, err = store.Transact(attemptCtx, operations, client.WithIdempotencyKey(idempotencyKey))
		cancel()
		if err == nil || slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) }) {
			return true, err
		} else if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrPermissionDenied) {
			return false, err // Correct the certificate and repeat, or resolve the key.
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return false, err
		}
	}
}

func readRecipe(t *testing.T, language string) string {
	page, err := os.ReadFile("../../docs/develop/unknown-outcome.md")
	require.NoError(t, err)
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(string(page))[1]
}

func TestUnknownOutcome(t *testing.T) {
	cluster := startCluster(t)
	n, store := newHTTPClient(cluster.GetNodes()[0]), newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}
	requireFinal := func(t *testing.T, expected error, idempotencyKey string, operations ...client.Operation) {
		isFinal, err := transactUntilFinal(devtest.NewContext(t), store, operations, idempotencyKey)
		require.ErrorIs(t, err, expected)
		require.True(t, isFinal)
	}

	t.Run("TheManualsLoopEndsWithEveryFinalResult", func(t *testing.T) {
		source, err := os.ReadFile("recipe_test.go")
		require.NoError(t, err)
		require.Contains(t, string(source), readRecipe(t, "go"))

		requireFinal(t, nil, "put", client.Put("{a}/balance", []byte("10.00")))
		requireFinal(t, client.ErrNotInteger, "credit", client.Increment("{a}/balance", 1))
		requireFinal(t, nil, "correct", client.Put("{a}/balance", []byte("10")))
		requireFinal(t, client.ErrNotInteger, "credit", client.Increment("{a}/balance", 1))
		requireFinal(t, client.ErrIdempotencyMismatch, "credit", client.Increment("{a}/balance", 2))
		requireFinal(t, client.ErrOverflow, "overflow", client.Increment("{a}/balance", math.MaxInt64))
		requireFinal(t, client.ErrConditionFailed, "debit", client.Increment("{a}/balance", -11, client.WithMin(0)))
		requireFinal(t, client.ErrTooLarge, "large", client.Put("{a}/large", make([]byte, 2<<20)))
		c.requireStatus(t, 0, "resolve", "{a}", "--idempotency-key", "resolved")
		requireFinal(t, client.ErrCancelled, "resolved", client.Increment("{a}/balance", 1))
		isFinal, err := transactUntilFinal(devtest.NewContext(t), store, nil, "empty")
		require.ErrorIs(t, err, client.ErrInvalid)
		require.False(t, isFinal)
		require.Equal(t, "10", n.RequireStatus(t, 200, "GET", "/v1/kv/{a}/balance", "").Body)
	})

	t.Run("TheManualsResolveFindsATransferAndACancellationNamesItsPartition", func(t *testing.T) {
		requireFinal(t, nil, "authorize/20", client.Increment("{acct:7}/balance", -25), client.Increment("{shop}/balance", 25))
		arguments := strings.Fields(strings.ReplaceAll(readRecipe(t, "sh"), "'", ""))[1:]
		require.Equal(t, "applied\n", c.requireStatus(t, 0, arguments...).stdout)

		other := c.requireStatus(t, 0, "resolve", "{shop}/balance", "--idempotency-key", "authorize/20")
		require.Equal(t, "cancelled\n", other.stdout)
		require.Contains(t, other.stderr, `partition key "shop"`)
		require.Contains(t, getField(t, n.RequireStatus(t, 200, "POST", "/v1/resolve/{shop}/x", "", identityHeader, "authorize/20").Body, "message"), `partition key "shop"`)
	})

	t.Run("OmittedErasedAndAbsentResultsDiffer", func(t *testing.T) {
		const transfer = `{"operations": [{"get": {"key": "{b}/absent"}}, {"increment": {"key": "{b}/balance", "delta": -1, "omit_result": true}},
			{"increment": {"key": "{c}/balance", "delta": 1, "max": 1}}, {"append": {"prefix": "{d}/entries/", "value": "1"}}]}`
		n.RequireStatus(t, 200, "POST", "/v1/txn", transfer, identityHeader, "applied")
		n.RequireStatus(t, 412, "POST", "/v1/txn", transfer, identityHeader, "declined")
		require.JSONEq(t, `{"outcome": "applied", "results": [{"version": "0"}, {}, {}, {}]}`,
			n.RequireStatus(t, 200, "POST", "/v1/resolve/b", "", identityHeader, "applied").Body)
		require.JSONEq(t, `{"outcome": "condition_failed", "failed_index": "2", "results": [{}]}`,
			n.RequireStatus(t, 200, "POST", "/v1/resolve/b", "", identityHeader, "declined").Body)

		writes := map[string][]string{
			"incr": {"{b}/balance"}, "append": {"{b}/entries/", "1"}, "put": {"{b}/name", "1"},
			"txn": {`{"operations": [{"increment": {"key": "{b}/balance", "delta": 1}}]}`},
		}
		for _, isErased := range []bool{false, true} {
			for command, arguments := range writes {
				output := c.requireStatus(t, 0, append([]string{command, "--idempotency-key", command}, arguments...)...).stdout
				require.Equal(t, isErased, strings.HasSuffix(output, "erased\n"), "%s: %s", command, output)
			}
			c.requireStatus(t, 0, "erase", "b")
		}
	})
}
