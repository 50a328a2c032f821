package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollower_TakesOnlyTheEntriesThatItsLogHasRoomFor(t *testing.T) {
	g, leader := newLedGroup(t)
	follower := g.hosts[3]
	for range 8 {
		g.submitOperation(1, "0123456789")
		g.runUntilIdle(connectNodes(1, 2))
	}
	follower.records, follower.logRoom, follower.isThrottled = nil, 5, true
	leader.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.Equal(t, leader.GetLastIndex()-8, follower.replica.GetLastIndex())

	// Without throttling, even an entry that exceeds the room must pass.
	follower.isThrottled = false
	for range 8 {
		leader.broadcastHeartbeat()
		g.runUntilIdle(deliverAll)
	}
	require.Equal(t, leader.GetLastIndex(), follower.replica.GetLastIndex())
	for _, record := range follower.records {
		require.LessOrEqual(t, len(record.entries), 1)
	}
}
