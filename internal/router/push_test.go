package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// pushLeader lets the senders push a leader of shard 1, and waits for the delivery.
func (f fixture) pushLeader(leader leaders.Leader, senderIDs ...uint32) {
	for _, id := range senderIDs {
		f.Nodes[id].Leaders.SetLeader(1, leader)
	}
	time.Sleep(30 * time.Millisecond)
}

// connectStandby makes the client open its second connection.
func (f fixture) connectStandby() {
	f.pushLeader(leaders.Leader{NodeID: 1, Term: 1}, 1, 2, 3)
	requireAppliedBy(f.t, 1, f.sendWrite(1, time.Second))
	time.Sleep(100 * time.Millisecond)
	f.TakeWrites()
}

func TestPush_MovesAnUnansweredWriteToTheSuccessor(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.connectStandby()
		require.EqualValues(t, 2, f.client.GetStats().ConnectionCount)
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(servertest.NewLeaderHandler(3))
		responses := f.submitWrites(1, 1, 50*time.Millisecond)
		time.Sleep(10 * time.Millisecond)
		f.pushLeader(leaders.Leader{NodeID: 3, Term: 2}, 2, 3)
		requireAppliedBy(t, 3, <-responses)
		require.Zero(t, f.client.GetStats().ProbeCount)
	})
}

func TestPush_OfALowerTermIsIgnored(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.connectStandby()
		f.SetHandler(servertest.NewLeaderHandler(3))
		f.pushLeader(leaders.Leader{NodeID: 3, Term: 3}, 2, 3)
		f.pushLeader(leaders.Leader{NodeID: 2, Term: 2}, 1)
		requireAppliedBy(t, 3, f.sendWrite(1, time.Second))
		require.Len(t, f.TakeWrites(), 1)
	})
}

func TestPush_OfAWrongLeaderCostsOneRedirect(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Leaders.SetLeader(servertest.ShardCount+1, leaders.Leader{NodeID: 1, Term: 1})
		f.Nodes[1].Leaders.SetLeader(2, leaders.Leader{NodeID: 99, Term: 1})
		f.pushLeader(leaders.Leader{NodeID: 2, Term: 1 << 60}, 1)
		for _, shard := range []uint32{1, 1, 2} {
			requireAppliedBy(t, 1, f.sendWrite(shard, time.Second))
		}
		require.Len(t, f.TakeWrites(), 4)
	})
}

func TestPush_FromTheLastLeaderRepeatsNoWrite(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(50*time.Millisecond, a.Apply) })
		responses := f.submitWrites(1, 1, time.Second)
		f.pushLeader(leaders.Leader{NodeID: 2, Term: 2}, 1)
		requireAppliedBy(t, 1, <-responses)
		requireAppliedBy(t, 2, f.sendWrite(1, time.Second))
		require.Len(t, f.TakeWrites(), 2)
	})
}

func TestPush_LeavesASlowWriteWhereItIs(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.connectStandby()
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(1900*time.Millisecond, a.Apply) })
		requireAppliedBy(t, 1, f.sendWrite(1, time.Minute))
		require.Zero(t, f.client.GetStats().ProbeCount)
	})
}
