package engine

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestExpiry_AfterAnOutageReclaimsEachKindOfRecordByItsOwnClock(t *testing.T) {
	span := testSpans[0]
	for _, kind := range []keyspace.Kind{keyspace.KindData, keyspace.KindIdempotency} {
		for _, lag := range []int64{0, 7} {
			synctest.Test(t, func(t *testing.T) {
				device, records := simdisk.New(1), map[string]string{}
				for number := range 1000 {
					records[string(keyspace.AppendKey(nil, binary.BigEndian.Uint16(span.Start), kind, fmt.Append(nil, number)))] = string(makeRecord(uint64(1+number), 50_000, 500))
				}
				engine, _ := openTestEngine(t, device)
				state := &nodev1.AppliedState{Index: 1, ShardTimeMs: 1000, RetentionLagMs: lag}
				require.NoError(t, engine.Flush(t.Context(), []FlushRequest{{Span: span, Table: makeTable(records), State: state}}))
				require.NoError(t, engine.Close())

				engine, _ = openTestEngine(t, device)
				defer engine.Close()
				_, err := engine.LoadState(span)
				require.NoError(t, err)
				state = &nodev1.AppliedState{Index: 2, ShardTimeMs: 60_000, RetentionLagMs: 40_000}
				needsFlush, err := engine.ReclaimIdle(t.Context(), span, new(shardtime.FromState(state)))
				require.NoError(t, err)
				require.Equal(t, kind == keyspace.KindData, needsFlush)
				require.NoError(t, engine.Flush(t.Context(), []FlushRequest{{Span: span, State: state}}))
				time.Sleep(time.Minute)
				require.Equal(t, kind == keyspace.KindData, engine.GetStats().ExpiryBytes > 0)
				require.Equal(t, kind == keyspace.KindData, engine.GetStats().TableBytes < 10_000)
			})
		}
	}
}

func TestExpiryHistogram_CountsRecordsThatExpiredBeforeARewind(t *testing.T) {
	histogram := newExpiryHistogram().cloneAt(&shardtime.Time{Deadline: 1_001_000, RetentionLag: 1_000_000})
	histogram.deadlines.addRecord(100, 1_002_000, 1_001_000)
	histogram.deadlines.addRecord(7, 1_500_000, 1_001_000)
	shardTime := shardtime.Time{Deadline: 1_005_000}
	shardTime.SetDeadline(5000, 1)
	histogram = histogram.cloneAt(&shardTime)
	require.EqualValues(t, 100, histogram.expiredBytes)
	shardTime.SetDeadline(1_400_000, 1)
	require.EqualValues(t, 100, histogram.getExpiredBytesAt(&shardTime))
}
