package kv

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func newIncrements(identity string, keys ...string) *onelogv1.Request {
	message := &onelogv1.Request{Idempotency: &onelogv1.Idempotency{Key: []byte(identity)}}
	for _, key := range keys {
		message.Operations = append(message.Operations, &onelogv1.Operation{Type: request.Increment, Key: []byte(key), Delta: 1})
	}
	return message
}

func TestLookups_UseTheSlotOfEachKeyAndThatOfTheFirstForTheIdentity(t *testing.T) {
	shard, keys := newTestShard(t), []string{"{a}/balance", "{b}/balance"}
	require.Equal(t, request.Applied, shard.executeRequest(newIncrements("payment", keys...)).Outcome)
	shard.flushAll()
	require.Len(t, shard.engine, 3)
	for _, key := range keys {
		require.Contains(t, shard.engine, string(keyspace.AppendKey(nil, keyspace.GetSlot([]byte(key)), keyspace.KindData, []byte(key))))
	}
	require.Contains(t, shard.engine, string(appendResultKey(nil, keyspace.GetSlot([]byte("a")), []byte("a"), []byte("payment"))))

	// The second key has the same record when it comes first.
	require.EqualValues(t, 2, shard.executeRequest(newIncrements("payment", keys[1])).Results[0].Counter)
}

func TestLookups_CostNoMemoryBeyondTheirRecord(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(lookup{}), unsafe.Sizeof([]byte{})+8)
	var task Task
	for expected, message := range []*onelogv1.Request{{Operations: newIncrements("", "key").Operations}, newIncrements("payment", "key")} {
		require.EqualValues(t, expected, testing.AllocsPerRun(10, func() {
			task = Task{}
			task.Initialize(1, 1, message)
		}))
	}
}

// BenchmarkEvaluateRequest covers a write on the leader from Initialize to RetireEntry, without the log.
func BenchmarkEvaluateRequest(b *testing.B) {
	for _, keys := range [][]string{{"{acct:7}/balance"}, {"{acct:7}/balance", "{acct:7}/held", "{acct:7}/count"}} {
		b.Run(fmt.Sprint("operations=", len(keys)), func(b *testing.B) {
			message, shard := newIncrements("", keys...), newTestShard(b)
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				message.Idempotency.Key = fmt.Appendf(message.Idempotency.Key[:0], "%016d", count)
				shard.executeRequest(message)
				if count%8192 == 0 {
					shard = newTestShard(b)
				} else if count%16 == 0 {
					shard.applyAll()
				}
			}
		})
	}
}
