package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Call leaves the response to the test.
func (h *testHost) Call(_ *Shard, call Call) { h.calls = append(h.calls, call) }

func TestResumeCall_DiscardsTheResponseToAnEarlierTerm(t *testing.T) {
	g, leader := newLedGroup(t)
	responseCount := 0
	startCall := func() *Call {
		call := &Call{Class: request.ClassInternal, Timeout: time.Second, OnResponse: func(*onelogv1.Response) { responseCount++ }}
		leader.StartCall(call)
		return call
	}
	answered, lateForFollower, lateForLeader := startCall(), startCall(), startCall()
	leader.ResumeCall(answered, &onelogv1.Response{})
	require.Equal(t, 1, responseCount)

	term := leader.GetTerm()
	leader.Deactivate()
	leader.ResumeCall(lateForFollower, &onelogv1.Response{})
	require.Panics(t, func() { startCall() })

	leader.AssumeCurrent()
	leader.Activate()
	for tickCount := 0; !leader.IsReadyLeader(); tickCount++ {
		require.Less(t, tickCount, 200, "replica 1 does not lead again")
		for _, h := range g.hosts[1:] {
			h.replica.Tick()
		}
		g.runUntilIdle(connectAll)
	}
	require.Greater(t, leader.GetTerm(), term)
	leader.ResumeCall(lateForLeader, &onelogv1.Response{})
	require.Equal(t, 1, responseCount)
}
