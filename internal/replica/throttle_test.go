package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var connectAll = connectNodes(1, 2, 3)

func newLedGroup(t *testing.T) (*testGroup, *Replica) {
	g := newTestGroup(t, 3)
	g.startCampaign(1)
	g.runUntilIdle(connectAll)
	return g, g.hosts[1].replica
}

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
	g.submitOperation(1, "in flight")
	g.runUntilIdle(connectAll)
	g.requireResponse(1, request.Applied)

	g.submitOperation(1, "waits")
	for range maxWaitingTicks + 1 {
		require.Empty(t, g.hosts[1].responses)
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, g.requireResponse(1, request.NotApplied).Error.Code)
	g.submitOperation(1, "refused at once")
	g.requireResponse(1, request.NotApplied)

	g.setFollowerState(false, false)
	g.submitOperation(1, "applied")
	g.runUntilIdle(connectAll)
	g.requireResponse(1, request.Applied)
}

func TestFollower_GetsDroppedAppendWithoutTickWhenThrottlingEnds(t *testing.T) {
	g, _ := newLedGroup(t)
	g.setFollowerState(true, true)
	g.submitOperation(1, "value")
	g.runUntilIdle(connectAll)
	require.Empty(t, g.hosts[1].responses)
	g.setFollowerState(false, false)
	g.requireResponse(1, request.Applied)
}

func TestLeader_ResumesWhenReportOfEndedThrottlingIsLost(t *testing.T) {
	g, leader := newLedGroup(t)
	g.setFollowerState(true, false)
	g.submitOperation(1, "first")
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
	g.submitOperation(1, "second")
	leader.Tick()
	g.runUntilIdle(connectAll)
	g.requireResponse(1, request.Applied)
}
