package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (g *testGroup) setFollowerState(isThrottled, isFull bool) {
	for _, h := range g.hosts[2:] {
		h.isThrottled, h.isFull = isThrottled, isFull
		h.replica.ResumeWaiting()
	}
	g.runUntilIdle(connectAll)
}

func TestLeader_CommitsWritesInFlightAndRefusesLaterOnesWhenMajorityIsThrottled(t *testing.T) {
	g, leader := newLedGroup(t)
	g.setFollowerState(true, false)
	g.submitOperation("in flight")
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)

	g.submitOperation("waits")
	for range maxWaitingTicks + 1 {
		require.Empty(t, g.hosts[1].responses)
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	failure := g.requireResponse(request.NotApplied).Error
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, failure.Code)
	require.Equal(t, request.ReasonThrottled, failure.Reason)
	g.submitOperation("refused at once")
	g.requireResponse(request.NotApplied)

	g.setFollowerState(false, false)
	g.submitOperation("applied")
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)
}

func TestFollower_GetsDroppedAppendWithoutTickWhenThrottlingEnds(t *testing.T) {
	g, _ := newLedGroup(t)
	g.setFollowerState(true, true)
	g.submitOperation("value")
	g.runUntilIdle(connectAll)
	require.Empty(t, g.hosts[1].responses)
	g.setFollowerState(false, false)
	g.requireResponse(request.Applied)
}

func TestLeader_ResumesWhenReportOfEndedThrottlingIsLost(t *testing.T) {
	g, leader := newLedGroup(t)
	g.setFollowerState(true, false)
	g.submitOperation("first")
	g.runUntilIdle(connectAll)
	for range 3 {
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	for _, h := range g.hosts[2:] {
		h.isThrottled = false
		h.replica.ResumeWaiting()
	}
	g.runUntilIdle(connectNodes())
	g.submitOperation("second")
	leader.Tick()
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)
}
