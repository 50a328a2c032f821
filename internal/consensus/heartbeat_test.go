package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

func TestLeader_SendsFewHeartbeatsForAStalledFollowerAndKeepsItsQuorum(t *testing.T) {
	const checkCount = 5
	g, leader := newLedGroup(t)
	g.tickLeader(1, stableTicks, deliverAll)
	heartbeatCount, term := 0, leader.term
	dropMessagesToFollower := func(m wire.Message) bool {
		if m.To == 3 && m.Kind == kindHeartbeat {
			heartbeatCount++
		}
		return m.To != 3
	}
	g.submitOperation(1, "value")
	g.runUntilIdle(dropMessagesToFollower)
	g.tickLeader(1, checkCount*stableTicks, dropMessagesToFollower)
	require.NotNil(t, leader.leader)
	require.Equal(t, term, leader.term)
	require.GreaterOrEqual(t, heartbeatCount, 2*checkCount)
	require.LessOrEqual(t, heartbeatCount, 2*checkCount+retryTicks+1)
}

func TestLeader_RepeatsALostAppendAfterRetryTicks(t *testing.T) {
	g, leader := newLedGroup(t)
	leader.leader.overdueTicks = 1
	g.submitOperation(1, "value")
	g.runUntilIdle(connectNodes(1))
	g.tickLeader(1, retryTicks+1, deliverAll)
	require.Equal(t, leader.log.lastIndex, leader.findMember(3).Match)
}
