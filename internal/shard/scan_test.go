package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// ScanRecords finds no record. The test resumes the task.
func (h *testHost) ScanRecords(_ *Shard, task *Task) {
	task.response = &onelogv1.Response{Outcome: request.Applied}
}

func TestScan_IsConfirmedByARoundThatBeganAfterItsView(t *testing.T) {
	g, leader := newLedGroup(t)
	startScan := func() *Task {
		task := new(Task)
		task.Initialize(1, 1, &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{key}")}})
		g.hosts[1].responses = nil
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
		return task
	}
	slowScan := startScan()
	g.runUntilIdle(connectAll)
	require.Empty(t, g.hosts[1].responses)
	leader.ResumeTask(slowScan, nil)
	g.requireResponse(request.Applied)

	leader.ResumeTask(startScan(), nil)
	require.Empty(t, g.hosts[1].responses)
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)

	isolatedScan := startScan()
	g.runUntilIdle(connectNodes())
	leader.ResumeTask(isolatedScan, nil)
	g.runUntilIdle(connectNodes())
	require.Empty(t, g.hosts[1].responses)
}
