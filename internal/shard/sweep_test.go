package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startDueShards returns the groups of leaders that share a worker. Each has a due record, and they exceed the window by two sweeps.
func startDueShards(t *testing.T) (groups []*testGroup) {
	scratch := new(Scratch)
	for recordCount := 0; recordCount < sweepWindowCount; {
		groups = append(groups, startDueShard(t, scratch))
		recordCount += groups[0].hosts[1].replica.leader.evaluator.GetSweepLimit()
	}
	groups = append(groups, startDueShard(t, scratch), startDueShard(t, scratch))
	for _, g := range groups {
		g.hosts[1].replica.Tick()
	}
	return groups
}

func startDueShard(t *testing.T, scratch *Scratch) *testGroup {
	g, leader := newLedGroup(t)
	put := &onelogv1.Operation{Type: request.Put, Key: []byte("{p}/hold"), Value: []byte("1"), ExpiresAtMs: testClusterTime + 100}
	require.Nil(t, request.SetOnExpiry(put, []*onelogv1.Operation{{Type: request.Increment, Key: []byte("{p}/balance"), Delta: 1}}))
	task := new(Task)
	task.Initialize(1, 1, &onelogv1.Request{Operations: []*onelogv1.Operation{put}})
	leader.scratch = scratch
	leader.SubmitTask(task)
	leader.StartTasks(testQuotaBytes)
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)
	g.hosts[1].clusterTime, g.elapsedMilli = testClusterTime+200, g.elapsedMilli+200
	return g
}

func lacksSweep(g *testGroup) bool { return g.hosts[1].replica.leader.sweeper.task == nil }

func TestSweeps_OfAWorkerTakeTurnsInItsWindow(t *testing.T) {
	groups := startDueShards(t)
	firstWaiting := len(groups) - 2
	require.Equal(t, firstWaiting, slices.IndexFunc(groups, lacksSweep))
	finished := groups[0].hosts[1].replica
	finished.ResumeTask(finished.leader.sweeper.task, nil)
	require.False(t, lacksSweep(groups[firstWaiting]))
	require.True(t, lacksSweep(groups[firstWaiting+1]))
}

func TestSweep_LeavesTheWindowIfItStallsOrItsLeadershipEnds(t *testing.T) {
	groups := startDueShards(t)
	firstWaiting := len(groups) - 2
	groups[0].elapsedMilli += sweepReservationMs
	groups[0].hosts[1].replica.Tick()
	require.False(t, lacksSweep(groups[firstWaiting]))
	require.True(t, lacksSweep(groups[firstWaiting+1]))
	groups[1].hosts[1].replica.Deactivate()
	groups[2].hosts[1].replica.Tick()
	require.False(t, lacksSweep(groups[firstWaiting+1]))
}

func TestSweepWindow_GrowsWithTheOperationsInProgress(t *testing.T) {
	groups := startDueShards(t)
	last := groups[len(groups)-1]
	leader := last.hosts[1].replica
	message := new(onelogv1.Request)
	for index := range leader.leader.evaluator.GetSweepLimit() {
		message.Operations = append(message.Operations, &onelogv1.Operation{Type: request.Put, Key: fmt.Append(nil, "{q}/", index), Value: []byte("1")})
	}
	task := new(Task)
	task.Initialize(1, 1, message)
	leader.SubmitTask(task)
	leader.Tick()
	require.False(t, slices.ContainsFunc(groups, lacksSweep))
	leader.StartTasks(testQuotaBytes)
	last.runUntilIdle(connectAll)
	require.Equal(t, sweepWindowCount, leader.scratch.load.getSweepWindowCount())
}

// The latency of commits therefore bounds the rate of a worker's sweeps. See journal/mass-expiry.md.
func TestExpectedFailure_SweepLeavesTheWindowBeforeItsEntryCommits(t *testing.T) {
	finished := startDueShards(t)[0].hosts[1].replica
	task := new(Task)
	task.Initialize(1, 1, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: []byte("{q}/key"), Value: []byte("1")}}})
	finished.SubmitTask(task)
	finished.StartTasks(testQuotaBytes)
	finished.ResumeTask(finished.leader.sweeper.task, nil)
	require.Less(t, finished.leader.appliedCount, finished.leader.sweeper.minAppliedCount)
	require.NotZero(t, finished.leader.sweeper.reservedCount)
}
