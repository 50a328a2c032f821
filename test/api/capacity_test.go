package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func transactInChunks(t *testing.T, store *client.Client, operations []client.Operation) {
	for chunk := range slices.Chunk(operations, request.MaxOperationCount) {
		_, err := store.Transact(devtest.NewContext(t), chunk)
		require.NoError(t, err)
	}
}

// scanHTTP returns the keys of all pages, and the number of empty pages before the last.
func scanHTTP(t *testing.T, node devtest.HTTPClient, query string) (keys []string, emptyCount int) {
	for startAfter := ""; ; {
		var page jsonapi.Page
		reply := node.RequireStatus(t, 200, "GET", "/v1/scan?"+query+"&start_after="+url.QueryEscape(startAfter), "")
		require.NoError(t, json.Unmarshal([]byte(reply.Body), &page))
		for _, record := range page.Records {
			keys, startAfter = append(keys, *record.Key), *record.Key
		}
		if !page.More {
			return keys, emptyCount
		} else if len(page.Records) == 0 {
			emptyCount++
			require.NotNil(t, page.NextStartAfter, "an empty page has no next_start_after")
		}
		if page.NextStartAfter != nil {
			startAfter = *page.NextStartAfter
		}
	}
}

func TestScan_ReturnsEveryRecordBetweenManyDeletedOnes(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{
		Binary: devtest.BuildPackage(t, faultnode.MainPackage), NodeCount: 4, ReplicaCount: 3, ServerArguments: []string{"--log-replay-budget", "32MiB"},
	})
	store := newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	var puts, deletes []client.Operation
	var expected []string
	for number := range 60_000 {
		key := fmt.Sprintf("{a}/hold/%05d", number)
		if puts = append(puts, client.Put(key, []byte("1"))); number%20_000 == 19_000 {
			expected = append(expected, key)
		} else {
			deletes = append(deletes, client.Delete(key))
		}
	}
	transactInChunks(t, store, puts)
	// After a flush, a rewrite would remove the deleted records at a time that the test does not control.
	for _, node := range cluster.GetNodes() {
		require.NoError(t, faultnode.SetFaults(cluster, node.ID, faultnode.Faults{HoldAllShards: true}))
	}
	transactInChunks(t, store, deletes)

	var keys []string
	for record, err := range store.Scan(devtest.NewContext(t), "{a}/hold/") {
		require.NoError(t, err)
		keys = append(keys, record.Key)
	}
	require.Equal(t, expected, keys)
	page, err := store.ScanPage(devtest.NewContext(t), "{a}/hold/", expected[0], 1)
	require.NoError(t, err)
	require.Equal(t, expected[1], page.Records[0].Key)

	for _, node := range cluster.GetNodes() {
		keys, _ := scanHTTP(t, newHTTPClient(node), "prefix={a}/hold/")
		require.Equal(t, expected, keys)
		keys, emptyCount := scanHTTP(t, newHTTPClient(node), "prefix={a}/hold/&allow_empty=true")
		require.Equal(t, expected, keys)
		require.Positive(t, emptyCount)
	}

	command := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}
	require.Equal(t, strings.Join(expected, "\t1\n")+"\t1\n", command.requireStatus(t, 0, "scan", "{a}/hold/").stdout)
	require.Equal(t, len(expected), strings.Count(command.requireStatus(t, 0, "export", "-").stdout, "{a}/hold/"))
}

func TestSession_AdmitsWritesAfterManyFailuresOnLargeValue(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	store, value := newClient(t, client.Config{Endpoints: cluster.GetEndpoints()}), bytes.Repeat([]byte("v"), request.MaxValueSize)
	_, err := store.Put(devtest.NewContext(t), "{a}/large", value)
	require.NoError(t, err)
	command := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + strings.Join(cluster.GetEndpoints(), ",")}}
	for range 40 {
		command.requireStatus(t, 2, "cas", "{a}/large", "other", "new")
	}
	command.requireStatus(t, 0, "incr", "{a}/balance", "1")
	// Two records, but no session record.
	require.Equal(t, 2, strings.Count(command.requireStatus(t, 0, "export", "-").stdout, `{"key`))
}
