package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Each increment of the counter logs a copy of the counter's own on_expiry, so one expiry adds 128 KiB.
func TestRequest_SpreadsTheExpiriesOfItsRecordsOverEntries(t *testing.T) {
	const holdCount, incrementCount, counterKey = 40, 16, "{p}/total"
	for name, lastOperation := range map[string]*onelogv1.Operation{
		"read":  {Type: request.Get, Key: []byte(counterKey)},
		"write": {Type: request.Increment, Key: []byte(counterKey)},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader := newLedGroup(t)
			host := g.hosts[1]
			executeOperations := func(operations ...*onelogv1.Operation) *onelogv1.Response {
				task := new(Task)
				task.Initialize(1, 1, &onelogv1.Request{Operations: operations})
				host.responses = nil
				leader.SubmitTask(task)
				leader.StartTasks(testQuotaBytes)
				g.runUntilIdle(connectAll)
				return g.requireResponse(request.Applied)
			}
			putRecord := func(key string, ttlMs uint64, onExpiry ...*onelogv1.Operation) {
				put := &onelogv1.Operation{Type: request.Put, Key: []byte(key), Value: []byte("0"), ExpiresAtMs: testClusterTime + ttlMs}
				require.Nil(t, request.SetOnExpiry(put, onExpiry))
				executeOperations(put)
			}
			putRecord(counterKey, 86_400_000, &onelogv1.Operation{Type: request.Put, Key: []byte("{p}/report"), Value: make([]byte, 8000)})
			increments := slices.Repeat([]*onelogv1.Operation{{Type: request.Increment, Key: []byte(counterKey), Delta: 1}}, incrementCount)
			var gets []*onelogv1.Operation
			for index := range holdCount {
				putRecord(fmt.Sprint("{p}/hold/", index), 100, increments...)
				gets = append(gets, &onelogv1.Operation{Type: request.Get, Key: fmt.Append(nil, "{p}/hold/", index)})
			}
			host.clusterTime, g.elapsedMilli = testClusterTime+200, g.elapsedMilli+200
			results := executeOperations(append(gets, lastOperation)...).Results
			require.Contains(t, []string{string(results[holdCount].Value), fmt.Sprint(results[holdCount].Counter)}, fmt.Sprint(holdCount*incrementCount))
			for _, entry := range host.entries {
				require.Less(t, len(entry.Data), 2*testEntrySizeLimit)
			}
		})
	}
}
