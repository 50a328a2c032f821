package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"

	"github.com/dorellpay/onelog/internal/shardtime"
)

// scanPage reads a page of the flushed records, in as many steps as it needs.
func (s *testShard) scanPage(scan *onelogv1.ScanRequest) *onelogv1.Response {
	task := newTask(&onelogv1.Request{Scan: scan})
	view := &boundedView{records: s.engine}
	view.lower, view.upper = task.GetScanBounds()
	for {
		response, status, err := task.ScanRecords(view, shardtime.Time{Deadline: s.now}, s.now)
		require.NoError(s.t, err)
		if status != ReadNeedsStep {
			require.Equal(s.t, ReadDone, status)
			return response
		}
	}
}

func TestScanRecords_ReturnsEveryLiveRecordOnceAcrossPages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newTestShard(t)
		var expected, actual []string
		for index, isLive := range rapid.SliceOfN(rapid.Bool(), 0, 30).Draw(t, "isLive") {
			key, ttl := fmt.Sprintf("{p}/%02d", index), uint64(1)
			if isLive {
				expected, ttl = append(expected, key), 0
			}
			shard.executeRequest(buildPut(key, nil, ttl))
		}
		shard.flushAll()
		shard.now++
		scan := &onelogv1.ScanRequest{Prefix: []byte("{p}/"), Limit: rapid.Uint32Range(1, 4).Draw(t, "limit"), AllowEmpty: rapid.Bool().Draw(t, "allowEmpty")}
		for hasMore := true; hasMore; {
			response := shard.scanPage(scan)
			require.LessOrEqual(t, len(response.Results), int(scan.Limit))
			startAfter := string(scan.StartAfter)
			for _, result := range response.Results {
				actual, scan.StartAfter = append(actual, string(result.Key)), result.Key
			}
			if scan.AllowEmpty && response.NextStartAfter != nil {
				scan.StartAfter = response.NextStartAfter
			}
			hasMore = response.More
			require.True(t, !hasMore || string(scan.StartAfter) > startAfter, "no progress after %q", startAfter)
		}
		require.Equal(t, expected, actual)
	})
}
