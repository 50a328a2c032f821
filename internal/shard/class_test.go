package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// submitWrite submits a put of class, whose caller waits for timeoutMs unless that is 0.
func (g *testGroup) submitWrite(class request.Class, timeoutMs uint32) {
	task := newTestTask("value")
	task.Class, task.ArrivedAt, task.TimeoutMs = class, g.elapsedMilli, timeoutMs
	g.hosts[1].responses = nil
	g.hosts[1].replica.SubmitTask(task)
}

func (g *testGroup) runTicks(count int, isDelivered func(wire.Message) bool) {
	for range count {
		g.hosts[1].replica.Tick()
		g.runUntilIdle(isDelivered)
	}
}

func TestClasses_AreRefusedOnlyByTheirOwnRules(t *testing.T) {
	for reason, test := range map[onelogv1.RefusalReason]struct {
		// begin makes the leader refuse the next write of a client, and end lets a waiting one start.
		begin, end func(g *testGroup, leader *Shard)
	}{
		request.ReasonShardLimit: {begin: func(_ *testGroup, leader *Shard) {
			leader.scratch.load.taskCount, leader.taskCounts[kindGet] = SharedTaskCount, SharedTaskCount
		}},
		request.ReasonAbandoned: {begin: func(*testGroup, *Shard) {}},
		request.ReasonDiskFull: {begin: func(g *testGroup, leader *Shard) {
			for _, h := range g.hosts[1:] {
				h.flags = transport.FlagLowOnSpace
			}
			leader.UpdateSpace(transport.FlagLowOnSpace)
		}},
		request.ReasonThrottled: {
			begin: func(g *testGroup, _ *Shard) { g.hosts[1].isThrottled = true },
			end:   func(g *testGroup, _ *Shard) { g.hosts[1].isThrottled = false },
		},
		request.ReasonCommitStalled: {
			begin: func(_ *testGroup, leader *Shard) { leader.leader.stalledTicks = maxStalledTicks + 1 },
			end:   func(_ *testGroup, leader *Shard) { leader.leader.stalledTicks = 0 },
		},
	} {
		for class := range request.ClassCount {
			t.Run(reason.String()+"/"+class.String(), func(t *testing.T) {
				g, leader := newLedGroup(t)
				test.begin(g, leader)
				task := newTestTask("value")
				task.Class, task.ArrivedAt, task.ClientLoad = class, g.elapsedMilli, 1
				if reason == request.ReasonAbandoned {
					task.ArrivedAt, task.TimeoutMs = g.elapsedMilli-2, 1
				}
				leader.SubmitTask(task)
				g.runTasks(leader, 1<<30)
				g.runTicks(2*maxWaitingTicks+2, connectAll)
				if test.end != nil {
					test.end(g, leader)
					g.runTicks(1, connectAll)
				}
				response := g.hosts[1].responsesByTask[task]
				if class == request.ClassInternal {
					require.Equal(t, request.Applied, response.GetOutcome(), "%v", response)
				} else {
					require.Equal(t, reason, response.GetError().GetReason(), "%v", response)
				}
			})
		}
	}
}

func TestInternalTask_WaitsOnlyForAsLongAsItsCaller(t *testing.T) {
	g, leader := newLedGroup(t)
	g.hosts[1].isThrottled = true
	g.submitWrite(request.ClassInternal, 5000)
	g.runTasks(leader, testQuotaBytes)
	g.runTicks(maxWaitingTicks+1, connectAll)
	require.Empty(t, g.hosts[1].responses)
	g.elapsedMilli += 5001
	g.runTicks(maxWaitingTicks+1, connectAll)
	require.Equal(t, request.ReasonAbandoned, g.requireResponse(request.NotApplied).Error.Reason)
	require.Zero(t, leader.GetTaskCount())
}

func TestInternalTask_JoinsNoWriteOfAClient(t *testing.T) {
	g, leader := newBackloggedGroup(t, 0)
	task, message := &Task{Class: request.ClassInternal}, newTestTask("value").Request
	message.Idempotency = &onelogv1.Idempotency{Key: []byte("original")}
	task.Initialize(1, 1, message)
	leader.SubmitTask(task)
	for _, h := range g.hosts[1:] {
		h.flags = transport.FlagLowOnSpace
	}
	leader.UpdateSpace(transport.FlagLowOnSpace)
	g.runTasks(leader, testQuotaBytes)
	require.Equal(t, request.ReasonDiskFull, g.hosts[1].responses[0].Error.GetReason())
	require.Equal(t, request.Applied, g.hosts[1].responsesByTask[task].Outcome)
}
