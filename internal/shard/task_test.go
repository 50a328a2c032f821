package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
)

const testQuotaBytes = 16 << 10

func TestStartTasks_StartsOneQuotaPerCallAndRefusesTheRestAtDeactivation(t *testing.T) {
	const tasksPerQuota = 4
	g, leader := newLedGroup(t)
	for range 5 * tasksPerQuota {
		task := newTestTask("value")
		task.Size = testQuotaBytes / tasksPerQuota
		leader.SubmitTask(task)
	}
	for callCount := 1; callCount <= 2; callCount++ {
		startedBytes, hasBacklog := leader.StartTasks(testQuotaBytes)
		require.Equal(t, testQuotaBytes, startedBytes)
		require.True(t, hasBacklog)
		g.runUntilIdle(connectAll)
		require.Len(t, g.hosts[1].responses, callCount*tasksPerQuota)
	}

	leader.Deactivate()
	require.Zero(t, leader.GetTaskCount())
	for index, response := range g.hosts[1].responses {
		require.Equal(t, index < 2*tasksPerQuota, response.Outcome == request.Applied)
		require.NotEqual(t, request.Unknown, response.Outcome)
	}
}
