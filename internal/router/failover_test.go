package router_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const electionDelay = 600 * time.Millisecond

func TestDo_FollowsLeaderHintOnce(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.SetHandler(servertest.NewLeaderHandler(3))
		requireAppliedBy(t, 3, f.sendWrite(1, 15*time.Millisecond))
		requireAppliedBy(t, 3, f.sendWrite(1, 15*time.Millisecond))
		require.Len(t, f.TakeWrites(), 3)
	})
}

func TestSubmit_ResumesSoonAfterElectionWhenLeaderFails(t *testing.T) {
	for name, injectFault := range map[string]func(fixture){
		"kill":  func(f fixture) { f.Nodes[1].Process.Kill() },
		"pause": func(f fixture) { f.Nodes[1].Process.SetPaused(true) },
		"pause of a follower too": func(f fixture) {
			f.Nodes[1].Process.SetPaused(true)
			f.Nodes[2].Process.SetPaused(true)
		},
		"power loss": func(f fixture) { f.Nodes[1].Process.PowerOff() },
		"one-way":    func(f fixture) { f.Fabric.Block([]string{"node1"}, []string{servertest.ClientHost, "node2", "node3"}) },
		"responsive but stalled": func(f fixture) {
			f.SetHandler(func(a servertest.Attempt) {
				if a.NodeID != 1 {
					a.Fail(request.NotApplied, notLeader, 1)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				const count = 100
				injectFault(f)
				responses := f.submitWrites(1, count, electionDelay+250*time.Millisecond)
				time.Sleep(electionDelay)
				f.SetHandler(func(a servertest.Attempt) {
					if a.NodeID != 1 {
						servertest.NewLeaderHandler(3)(a)
					}
				})
				f.PushLeader(3)
				for range count {
					requireAppliedBy(t, 3, <-responses)
				}
				require.LessOrEqual(t, f.client.GetStats().RetryCount, uint64(2*count+20), "two repeats per call, and the search")
			})
		})
	}
}

func TestDo_AvoidsNodeThatIsKnownToBeSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.SetPaused(true)
		f.ElectLeader(3)
		requireAppliedBy(t, 3, f.sendWrite(1, 320*time.Millisecond))
		requireAppliedBy(t, 3, f.sendWrite(2, 20*time.Millisecond))

		f.Nodes[1].Process.SetPaused(false)
		f.SetHandler(servertest.NewLeaderHandler(1))
		requireAppliedBy(t, 1, f.sendWrite(1, 50*time.Millisecond))
	})
}

func TestSubmit_SendsNoDuplicateWhenLeaderIsSlow(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const count = 500
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(5*time.Second, a.Apply) })
		responses := f.submitWrites(1, count, time.Minute)
		for range count {
			requireAppliedBy(t, 1, <-responses)
		}
		require.Len(t, f.TakeWrites(), count)
		require.Less(t, f.client.GetStats().ProbeCount, uint64(15))
	})
}

func TestSubmit_DoesNotAmplifyLoadWhenAllNodesSeemSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		// Saturation delays connections, pings and probes alike.
		f.client = f.NewClient(client.Config{})
		f.Fabric.SetLatency(400*time.Millisecond, 600*time.Millisecond)
		const count = 20
		for range count {
			requireAppliedBy(t, 1, <-f.submitWrites(1, 1, time.Minute))
		}
		// The attempts of a search count as writes.
		require.Less(t, len(f.TakeWrites()), count*3/2)
	})
}

func TestSubmit_FailsOverPromptlyAfterLongWaitForSlowLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(servertest.Attempt) {})
		responses := f.submitWrites(1, 1, time.Minute+300*time.Millisecond)
		time.Sleep(time.Minute)
		f.SetHandler(servertest.NewLeaderHandler(3))
		f.Nodes[1].Process.Kill()
		requireAppliedBy(t, 3, <-responses)
	})
}

func TestSubmit_HoldsRequestsWhileShardHasNoLeader(t *testing.T) {
	for name, handler := range map[string]servertest.Handler{
		"no hint":        servertest.NewLeaderHandler(0),
		"circular hints": func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, a.NodeID%3+1) },
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				const count = 200
				f.SetHandler(handler)
				responses := f.submitWrites(1, count, 5*time.Second)
				for range count {
					requireFailure(t, request.NotApplied, timeout, <-responses)
				}
				require.LessOrEqual(t, len(f.TakeWrites()), 3*count+100)
			})
		})
	}
}

func TestDo_RelaysWhenOnlyClientCannotReachLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Fabric.Partition([]string{servertest.ClientHost}, []string{"node1"})
		requireAppliedBy(t, 1, f.sendWrite(1, 850*time.Millisecond))
		for range 30 {
			requireAppliedBy(t, 1, f.sendWrite(2, 30*time.Millisecond))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestDo_ReconnectsWhenLeaderReturnsAfterLongOutage(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.Kill()
		f.SetHandler(servertest.NewLeaderHandler(2))
		requireAppliedBy(t, 2, f.sendWrite(1, 50*time.Millisecond))
		time.Sleep(time.Minute)
		f.StartNode(1)
		f.SetHandler(servertest.NewLeaderHandler(1))
		requireAppliedBy(t, 1, f.sendWrite(1, 50*time.Millisecond))
	})
}

func TestDo_FindsLeaderOnNewNode(t *testing.T) {
	for name, hint := range map[string]uint32{"with a hint": 3, "without a hint": 0} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				// The client knows only nodes 1 and 2. Node 3 then joins outside the placement.
				complete := f.Topology.Load().CloneVT()
				for _, placement := range complete.Shards {
					placement.NodeIds = []uint32{1, 2}
				}
				initial := complete.CloneVT()
				initial.Nodes, complete.Version = initial.Nodes[:2], 2
				f.Topology.Store(initial)
				f.client = f.NewClient(client.Config{})
				f.Topology.Store(complete)
				f.SetHandler(func(a servertest.Attempt) {
					if a.NodeID == 3 {
						a.Apply()
					} else {
						a.Fail(request.NotApplied, notLeader, hint)
					}
				})
				requireAppliedBy(t, 3, f.sendWrite(1, time.Second))
			})
		})
	}
}

func TestDo_SendsNothingToAnotherCluster(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		topology := f.Topology.Load().CloneVT()
		topology.ClusterId++
		f.Topology.Store(topology)
		f.StartNode(1)
		time.Sleep(time.Second)
		requireFailure(t, request.NotApplied, timeout, f.sendWrite(1, 3*time.Second))
		require.Empty(t, f.TakeWrites())
	})
}

func TestGet_ServesStaleReadWithoutLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.SetPaused(true)
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID == 3 && a.Request.Consistency == onelogv1.Consistency_CONSISTENCY_STALE {
				a.Apply()
			} else {
				a.Fail(request.NotApplied, notLeader, 0)
			}
		})
		for range 20 {
			record, err := f.client.Get(f.newContext(2*time.Second), "key", client.WithConsistency(client.Stale))
			require.NoError(t, err)
			require.EqualValues(t, 3, record.Version)
		}
	})
}

func TestNew_SkipsSilentAndEmptyEndpoints(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[2].Process.SetPaused(true)
		f.Nodes[3].Process.Kill()
		for range 10 {
			startTime := time.Now()
			f.NewClient(client.Config{})
			require.Less(t, time.Since(startTime), 250*time.Millisecond)
		}
		f.Topology.Store(nil)
		_, err := client.New(t.Context(), client.Config{Endpoints: []string{servertest.GetAddress(1)}, DialContext: f.Network.Dial})
		require.ErrorContains(t, err, "has not joined a cluster")
	})
}

// Nodes of an earlier release push nothing.
func TestSubmit_LeavesASilentLeaderAfterASecondWithoutAPush(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const count = 100
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(servertest.NewLeaderHandler(3))
		responses := f.submitWrites(1, count, 1100*time.Millisecond)
		for range count {
			requireAppliedBy(t, 3, <-responses)
		}
		require.LessOrEqual(t, len(f.TakeWrites()), count+1)
	})
}

func TestDo_TakesTheResultOfAWithdrawnWrite(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID == 1 {
				time.AfterFunc(200*time.Millisecond, a.Apply)
			}
		})
		f.Nodes[2].Leaders.SetLeader(1, leaders.Leader{NodeID: 3, Term: 1})
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		require.Len(t, f.TakeWrites(), 2)
	})
}

func TestClient_RefreshesTheRoutingOnAnOpenConnection(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var dialCount atomic.Int64
		store, err := client.New(t.Context(), client.Config{
			Endpoints: []string{servertest.GetAddress(1)},
			DialContext: func(ctx context.Context, address string) (net.Conn, error) {
				dialCount.Add(1)
				return f.Network.Dial(ctx, address)
			},
		})
		require.NoError(t, err)
		defer store.Close()
		requireAppliedBy(t, 1, store.Do(t.Context(), newIncrement(1)))
		time.Sleep(time.Second)
		expectedDialCount := dialCount.Load()
		time.Sleep(10 * time.Minute)
		require.Equal(t, expectedDialCount, dialCount.Load())
	})
}
