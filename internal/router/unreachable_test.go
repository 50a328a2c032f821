package router_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// readAsFollower returns the node that has served a follower read.
func (f fixture) readAsFollower(timeout time.Duration) uint64 {
	f.t.Helper()
	record, err := f.client.Get(f.newContext(timeout), "key", client.WithConsistency(client.Follower))
	require.NoError(f.t, err)
	return record.Version
}

// Followers redirect the read of a record whose expiry the leader has not logged.
func TestFollowerRead_IsRelayedToAnUnreachableLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Fabric.Partition([]string{servertest.ClientHost}, []string{"node1"})
		for range 20 {
			require.EqualValues(t, 1, f.readAsFollower(2*time.Second))
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestFollowerRead_FindsAShardThatHasMovedWhileItsLeaderWasDown(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		topology := f.Topology.Load().CloneVT()
		for _, placement := range topology.Shards {
			placement.NodeIds = []uint32{1, 2}
		}
		f.Topology.Store(topology)
		f.client = f.NewClient(client.Config{})
		f.Nodes[1].Process.Kill()
		f.SetHandler(servertest.NewLeaderHandler(3))
		require.EqualValues(t, 3, f.readAsFollower(time.Second))
	})
}

func TestFollowerRead_LeavesALeaderWhoseReadsHang(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID != 1 {
				a.Apply()
			}
		})
		for range 30 {
			require.NotEqualValues(t, 1, f.readAsFollower(time.Second))
		}
	})
}

func TestFollowerRead_TakesTheAnswerToAnEarlierAttempt(t *testing.T) {
	runTest(t, func(_ *testing.T, f fixture) {
		f.SetHandler(func(a servertest.Attempt) { time.AfterFunc(3*time.Second, a.Apply) })
		f.readAsFollower(3100 * time.Millisecond)
	})
}

func TestForwarding_RelaysWhenOnlyThisNodeCannotReachTheLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Fabric.Partition([]string{"node2"}, []string{"node1"})
		stub, key := f.NewStub(2), servertest.FindKey(1)
		for range 20 {
			response, err := stub.Put(f.newContext(2*time.Second), &onelogv1.PutRequest{Key: key, Idempotency: &onelogv1.Idempotency{Key: key}})
			require.NoError(t, err)
			requireAppliedBy(t, 1, response)
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestForwarding_RelaysNoRequestTwice(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, 1) })
		f.Fabric.Partition([]string{"node2", "node3"}, []string{"node1"})
		key := servertest.FindKey(1)
		_, err := f.NewStub(2).Put(f.newContext(4*time.Second), &onelogv1.PutRequest{Key: key, Idempotency: &onelogv1.Idempotency{Key: key}})
		require.Error(t, err)
		var forwardedCount float64
		for _, n := range f.Nodes[1:] {
			families, err := n.Registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				if strings.Contains(family.GetName(), "forwarded") {
					forwardedCount += family.Metric[0].GetCounter().GetValue()
				}
			}
		}
		require.EqualValues(t, 2, forwardedCount, "the first node and its relay")
	})
}
