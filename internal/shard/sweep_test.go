package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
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
	require.Equal(t, sweepWindowCount, leader.scratch.sweeps.getLimit(&leader.scratch.load))
}

// timerView has the unflushed records within the bounds of a sweep.
type timerView struct {
	state *kv.State
	task  *Task
}

func (v timerView) WalkStep(_ shardtime.Time, visit func(key, record []byte) bool) (lastKey []byte, _ error) {
	lower, upper := v.task.GetScanBounds()
	for key, record := range v.state.GetMemtables()[0].ListEntries() {
		if bytes.Compare(key, lower) >= 0 && bytes.Compare(key, upper) < 0 && !visit(key, record) {
			break
		}
	}
	return nil, nil
}

// proposeSweep completes the scan of the leader's sweep, and commits nothing.
func proposeSweep(t *testing.T, g *testGroup) {
	replica := g.hosts[1].replica
	task := replica.leader.sweeper.task
	_, err := task.RunScan(timerView{replica.state, task})
	require.NoError(t, err)
	// The tables are empty.
	replica.scratch.Evaluation.MayContain = func([]byte) bool { return false }
	replica.ResumeTask(task, nil)
	require.Less(t, replica.leader.appliedCount, replica.leader.sweeper.minAppliedCount)
}

// Otherwise the latency of commits would bound the rate of a worker's sweeps.
func TestSweepWindow_GrowsWithTheLatencyOfCommits(t *testing.T) {
	for commitMs, hasWaitingSweep := range map[int64]bool{1: true, 30: false} {
		groups := startDueShards(t)
		proposeSweep(t, groups[0])
		groups[0].elapsedMilli += commitMs
		groups[0].runUntilIdle(connectAll)
		require.Equal(t, hasWaitingSweep, slices.ContainsFunc(groups[1:], lacksSweep), "after a commit of %d ms", commitMs)
	}
}

func TestSweepWindow_DoesNotGrowWithTheCommitsThatItsBacklogDelays(t *testing.T) {
	var window sweepWindow
	window.observeCommit(0, 1, true)
	window.observeCommit(1, 50, false)
	window.observeCommit(50, 100, true)
	require.Equal(t, sweepWindowCount, window.getLimit(new(workerLoad)))
	window.observeCommit(70+backlogEndMs, 100+backlogEndMs, true)
	require.Equal(t, 30*sweepCountPerCommitMs, window.getLimit(new(workerLoad)))
}

func TestSweeps_BoundTheChecksOfLockedRecords(t *testing.T) {
	scratch, keys := new(Scratch), slices.Repeat([][]byte{[]byte("{p}/hold")}, maxShardCheckCount)
	var groups []*testGroup
	for index := range maxWorkerCheckCount/maxShardCheckCount + 1 {
		g := startDueShard(t, scratch)
		g.hosts[1].replica.checkLockedRecords(keys)
		g.hosts[1].replica.checkLockedRecords(keys)
		require.Len(t, g.hosts[1].calls, min(maxShardCheckCount, maxWorkerCheckCount-index*maxShardCheckCount))
		groups = append(groups, g)
	}
	for _, g := range groups[:2] {
		g.hosts[1].replica.Tick()
		require.True(t, lacksSweep(g), "the next sweep waits for the checks")
	}
	groups[0].hosts[1].replica.ResumeCall(&groups[0].hosts[1].calls[0], nil)
	require.False(t, lacksSweep(groups[0]))
	groups[1].elapsedMilli += sweepReservationMs
	groups[1].hosts[1].replica.Tick()
	require.False(t, lacksSweep(groups[1]), "checks that do not end delay no other expiry")
	for _, g := range groups {
		g.hosts[1].replica.Deactivate()
	}
	require.Zero(t, scratch.sweeps.checkCount)
}
