package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// BenchmarkTraces reports the cost of tracing per request, without the stage changes of a replica.
func BenchmarkTraces(b *testing.B) {
	m, err := newMetrics(&Node{})
	require.NoError(b, err)
	tasks, response := make([]shard.Task, 8), &onelogv1.Response{}
	for index := range tasks {
		tasks[index].Shard = 1
	}
	for b.Loop() {
		startTraces(tasks)
		for index := range tasks {
			if task := &tasks[index]; task.Trace != nil {
				m.observeTrace(task, response)
				task.Trace = nil
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(tasks)), "ns/request")
}
