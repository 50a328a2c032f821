package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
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
				for range count {
					requireAppliedBy(t, 3, <-responses)
				}
				require.LessOrEqual(t, f.client.GetStats().RetryCount, uint64(2*count))
			})
		})
	}
}

// A candidate holds probes until its election ends, which is no sign of saturation.
func TestSubmit_ResumesSoonAfterElectionWhenCandidateHoldsProbesAndLoses(t *testing.T) {
	// Probes are 40 ms apart, so these durations hold one, two and three of them.
	for _, holdDuration := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(holdDuration.String(), func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				const candidacy = 250 * time.Millisecond
				f.SetHandler(func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, 1) })
				f.Nodes[1].Process.PowerOff()
				responses := f.submitWrites(1, 1, time.Second)
				time.Sleep(440*time.Millisecond - holdDuration)
				f.SetHandler(func(a servertest.Attempt) {
					time.AfterFunc(candidacy, func() { a.Fail(request.NotApplied, notLeader, 0) })
				})
				time.Sleep(holdDuration)
				f.SetHandler(func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, 0) })
				time.Sleep(candidacy + 20*time.Millisecond)
				f.SetHandler(servertest.NewLeaderHandler(3))
				requireAppliedBy(t, 3, <-responses)
			})
		})
	}
}

func TestDo_AvoidsNodeThatIsKnownToBeSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.SetPaused(true)
		f.SetHandler(servertest.NewLeaderHandler(3))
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
		require.Len(t, f.TakeWrites(), count)
		require.Less(t, f.client.GetStats().ProbeCount, uint64(2*count))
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
				require.LessOrEqual(t, len(f.TakeWrites()), 3*count)
				require.Less(t, f.client.GetStats().ProbeCount, uint64(250))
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

func TestSubmit_ReplaysTheBacklogsOfAllShardsOldestFirst(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(servertest.NewLeaderHandler(0))
		var responses []<-chan *onelogv1.Response
		for range 3 {
			responses = append(responses, f.submitWrites(1, 1, time.Second), f.submitWrites(2, 1, time.Second))
			time.Sleep(150 * time.Millisecond)
		}
		shards := make(chan uint32, len(responses))
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID == 3 && a.IsWrite() {
				shards <- a.Shard
			}
			servertest.NewLeaderHandler(3)(a)
		})
		for _, response := range responses {
			requireAppliedBy(t, 3, <-response)
		}
		for range 3 {
			require.ElementsMatch(t, []uint32{1, 2}, []uint32{<-shards, <-shards})
		}
	})
}

// A new leader answers probes only after the backlogs of its other shards.
func TestSubmit_FollowsHintWithoutProbeWhenLeaderIsSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID != 3 || a.IsWrite() {
				servertest.NewLeaderHandler(3)(a)
			}
		})
		requireAppliedBy(t, 3, f.sendWrite(1, 400*time.Millisecond))
	})
}

func TestSubmit_ReplaysALongBacklogAtTwiceItsArrivalRate(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const stepCount, stepWriteCount = 300, 4
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(servertest.NewLeaderHandler(0))
		for range stepCount {
			f.submitWrites(1, stepWriteCount, 5*time.Second)
			time.Sleep(time.Millisecond)
		}
		// The leader answers no write, so the oldest calls stay at the head of the shard's list.
		arrivalTimes := make(chan time.Time, stepCount*stepWriteCount)
		f.SetHandler(func(a servertest.Attempt) {
			if a.NodeID == 3 && a.IsWrite() {
				arrivalTimes <- time.Now()
			} else {
				servertest.NewLeaderHandler(3)(a)
			}
		})
		firstTime := <-arrivalTimes
		for index := 1; index < cap(arrivalTimes); index++ {
			expectedDelay := time.Duration(index/stepWriteCount) * time.Millisecond / 2
			require.WithinDuration(t, firstTime.Add(expectedDelay), <-arrivalTimes, 8*time.Millisecond, "write %d", index)
		}
	})
}

func TestSubmit_MovesABacklogToTheSuccessorThatAnotherShardHasFound(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].Process.PowerOff()
		f.SetHandler(func(a servertest.Attempt) {
			if a.Shard == 1 || a.IsWrite() {
				servertest.NewLeaderHandler(3)(a)
			}
		})
		responses := f.submitWrites(2, 2, 400*time.Millisecond)
		requireAppliedBy(t, 3, f.sendWrite(1, 400*time.Millisecond))
		requireAppliedBy(t, 3, <-responses)
		requireAppliedBy(t, 3, <-responses)
	})
}
