package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestTransactionAcrossShards(t *testing.T) {
	cluster := startCluster(t)
	n, goClient := newHTTPClient(cluster.GetNodes()[0]), newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}
	// So many partition keys are in the home and in every other shard.
	newOperations := func(build func(index int) client.Operation) (operations []client.Operation) {
		for index := range request.MaxOperationCount {
			operations = append(operations, build(index))
		}
		return operations
	}

	t.Run("ReturnsResultsOnlyInTheFirstPartition", func(t *testing.T) {
		const payment = `{"operations": [
			{"increment": {"key": "{acct:7}/balance", "delta": -100, "min": 0}},
			{"increment": {"key": "{shop:9}/balance", "delta": 97, "if_present": true}},
			{"increment": {"key": "{fee}/balance", "delta": 3}},
			{"append": {"prefix": "{shop:9}/entries/", "value": "+97 acct:7"}},
			{"get": {"key": "{fee}/balance"}}]}`
		n.RequireStatus(t, 200, "PUT", "/v1/kv/{acct:7}/balance", "150")
		require.JSONEq(t, `{"code": "condition_failed", "outcome": "condition_failed", "failed_index": "1", "message": "operation 1: the key is absent"}`,
			n.RequireStatus(t, 412, "POST", "/v1/txn", payment, identityHeader, "early").Body)
		n.RequireStatus(t, 200, "PUT", "/v1/kv/{shop:9}/balance", "0")
		first := n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "payment")
		require.Regexp(t, `^\{"results":\[\{"value":"50","version":"\d+"\},\{\},\{\},\{\},\{"value":"3","version":"\d+"\}\]\}`, first.Body)
		repeat := n.RequireStatus(t, 200, "POST", "/v1/txn", payment, identityHeader, "payment")
		require.Equal(t, first.Body+"true", repeat.Body+repeat.Header.Get("Idempotent-Replayed"))
		require.Contains(t, n.RequireStatus(t, 412, "POST", "/v1/txn", payment, identityHeader, "overdraft").Body, "counter 50 plus delta -100")
		require.Regexp(t, `"value":"50".*"value":"97"`,
			n.RequireStatus(t, 200, "POST", "/v1/txn", `{"operations": [{"get": {"key": "{acct:7}/balance"}}, {"get": {"key": "{shop:9}/balance"}}]}`).Body)
		require.Equal(t, 1, strings.Count(n.RequireStatus(t, 200, "GET", "/v1/scan?prefix={shop:9}/entries/", "").Body, "+97"))
	})

	t.Run("OmitsAResultOnRequest", func(t *testing.T) {
		require.JSONEq(t, "{}", n.RequireStatus(t, 200, "POST", "/v1/increment/quiet", `{"delta": 1, "omit_result": true}`, identityHeader, "1").Body)
		n.RequireStatus(t, 422, "POST", "/v1/increment/quiet", `{"delta": 1}`, identityHeader, "1")
		n.RequireStatus(t, 400, "POST", "/v1/txn", `{"operations": [{"get": {"key": "quiet", "omit_result": true}}]}`)
		c.requireStatus(t, 0, "txn", `{"operations": [{"increment": {"key": "quiet", "delta": 1, "omit_result": true}}, {"increment": {"key": "other", "delta": 1}}]}`)
		require.Equal(t, "2", n.RequireStatus(t, 200, "GET", "/v1/kv/quiet", "").Body)
	})

	t.Run("NamesTheFirstOperationThatFails", func(t *testing.T) {
		ctx := devtest.NewContext(t)
		for firstFailure := range 8 {
			_, err := goClient.Transact(ctx, newOperations(func(index int) client.Operation {
				if index >= firstFailure {
					return client.Delete(fmt.Sprint("failing", index), client.IfPresent())
				}
				return client.Put(fmt.Sprint("failing", index), nil, client.IfAbsent())
			}))
			failure, _ := errors.AsType[*client.ConditionError](err)
			require.NotNil(t, failure, err)
			require.Equal(t, firstFailure, failure.Index)

			key := fmt.Sprint("full", firstFailure)
			_, err = goClient.Put(ctx, key, []byte(strconv.Itoa(math.MaxInt64)))
			require.NoError(t, err)
			_, err = goClient.Transact(ctx, []client.Operation{client.Put("failing0", nil), client.Increment(key, 1)})
			require.ErrorIs(t, err, client.ErrOverflow)
		}
	})

	t.Run("TakesTheLargestRequestAndResults", func(t *testing.T) {
		ctx, value := devtest.NewContext(t), bytes.Repeat([]byte("v"), request.MaxRequestSize/request.MaxOperationCount-16)
		written, err := goClient.Transact(ctx, newOperations(func(index int) client.Operation { return client.Put(fmt.Sprint("large", index), value) }))
		require.NoError(t, err)
		reads := newOperations(func(index int) client.Operation { return client.Get(fmt.Sprint("large", index)) })
		for _, first := range []client.Operation{reads[0], client.Put("large0", bytes.Repeat(value, 2))} {
			reads[0] = first
			records, err := goClient.Transact(ctx, reads)
			require.NoError(t, err)
			for index, record := range records[1:] {
				require.True(t, record.Version == written[index+1].Version && bytes.Equal(record.Value, value), "record %d", index+1)
			}
		}
		reads[0] = client.Get("large0")
		_, err = goClient.Transact(ctx, reads)
		require.ErrorIs(t, err, client.ErrTooLarge)
	})

	t.Run("AnswersConcurrentLargeReadsOrRefusesThemAsTooLarge", func(t *testing.T) {
		ctx, reads := devtest.NewContext(t), newOperations(func(index int) client.Operation { return client.Get(fmt.Sprint("oversized", index%16)) })
		for index := range 16 {
			_, err := goClient.Put(ctx, fmt.Sprint("oversized", index), make([]byte, request.MaxValueSize))
			require.NoError(t, err)
		}
		for operationCount, expected := range map[int]error{4: nil, 6: client.ErrTooLarge, len(reads): client.ErrTooLarge} {
			errs := make([]error, 12)
			var group sync.WaitGroup
			for index := range errs {
				group.Go(func() { _, errs[index] = goClient.Transact(ctx, reads[:operationCount]) })
			}
			group.Wait()
			for _, err := range errs {
				require.ErrorIs(t, err, expected, "%d operations", operationCount)
			}
		}
	})

	t.Run("RefusesAStepFromAClient", func(t *testing.T) {
		for _, stepType := range []onelogv1.Step_Type{request.Commit, request.Abort, request.Query} {
			response := goClient.Do(devtest.NewContext(t), &onelogv1.Request{Step: &onelogv1.Step{Type: stepType, AttemptId: 1}})
			require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, response.Error.GetCode(), response)
		}
	})
}
