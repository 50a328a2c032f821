package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const callTimeout = 3 * time.Second

// callSource is the leader of one shard, and another shard that has no replica on the nodes of the first.
type callSource struct {
	*simNode
	shard, remoteShard uint32
	remoteNodes        []*simNode
}

func runCallScenario(t *testing.T, scenario func(s *simulation, source callSource)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 4
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		placements := leader.getProcess().node.Load().LoadTopology().Shards
		isSourceNode := func(nodeID uint32) bool { return slices.Contains(placements[testedShard].NodeIds, nodeID) }
		for _, remoteShard := range s.listDataShards() {
			if nodeIDs := placements[remoteShard].NodeIds; !slices.ContainsFunc(nodeIDs, isSourceNode) {
				remoteNodes := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return !slices.Contains(nodeIDs, machine.id) })
				scenario(s, callSource{leader, testedShard, remoteShard, remoteNodes})
				return
			}
		}
		require.FailNow(s.t, "no shard is disjoint from the tested one", "%v", placements)
	})
}

// executeCall returns a response with only the error's message if the source has not answered.
func (c callSource) executeCall(class request.Class, message *onelogv1.Request) *onelogv1.Response {
	ctx, cancel := context.WithTimeout(c.simulation.ctx, 2*callTimeout)
	defer cancel()
	response, err := c.getProcess().node.Load().ExecuteCall(ctx, c.shard, shard.Call{Class: class, Request: message.CloneVT(), Timeout: callTimeout})
	if err != nil {
		return &onelogv1.Response{Error: &onelogv1.Error{Message: err.Error()}}
	}
	return response
}

func (c callSource) requireApplied(class request.Class, message *onelogv1.Request) {
	c.simulation.t.Helper()
	response := c.executeCall(class, message)
	require.Equal(c.simulation.t, outcomeApplied, response.Outcome, "%v", response)
}

func TestCall_ReachesEveryShardAndBoundsItsResults(t *testing.T) {
	runCallScenario(t, func(s *simulation, source callSource) {
		value := string(make([]byte, 2*request.SmallResultSize))
		for _, target := range s.listDataShards() {
			for _, class := range []request.Class{request.ClassParticipant, request.ClassInternal} {
				key := s.getKey(target, class.String())
				source.requireApplied(class, newPut(key, value))
				require.Equal(s.t, value, s.readValue(key))

				get := newGet(key, linearizable)
				response := source.executeCall(class, get)
				require.Equal(s.t, onelogv1.ErrorCode_ERROR_CODE_RESULT_LIMIT, response.Error.GetCode(), "%v", response)
				// The stored record is larger than the result, so a flush in between raises the required size.
				for response.Error.GetRequiredResultSize() > get.MaxResultSize {
					get.MaxResultSize = response.Error.RequiredResultSize
					response = source.executeCall(class, get)
				}
				require.Equal(s.t, outcomeApplied, response.Outcome, "%v", response)
				require.Equal(s.t, value, string(response.Results[0].Value))
			}
		}
		require.Equal(s.t, onelogv1.ErrorCode_ERROR_CODE_INVALID, source.executeCall(request.ClassInternal, &onelogv1.Request{}).Error.GetCode())
	})
}

func TestCall_AppliesOnceWhileTheTargetsNodesCrash(t *testing.T) {
	runCallScenario(t, func(s *simulation, source callSource) {
		key := s.getKey(source.remoteShard, "counter")
		var callCount atomic.Int64
		stopCalls := runInBackground(s.ctx, func(ctx context.Context) {
			var callers sync.WaitGroup
			defer callers.Wait()
			for range 4 {
				callers.Go(func() {
					for ctx.Err() == nil {
						increment := newIncrement(key)
						increment.Idempotency = &onelogv1.Idempotency{Key: fmt.Append(nil, callCount.Add(1))}
						for s.ctx.Err() == nil && source.executeCall(request.ClassInternal, increment).Outcome != outcomeApplied {
							time.Sleep(pollInterval)
						}
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
		})
		for _, machine := range source.remoteNodes {
			time.Sleep(time.Second)
			machine.crashProcess(simdisk.PowerLoss)
			previousCount := callCount.Load()
			s.waitUntil(recoveryTimeout, "calls without one node", func() error {
				if callCount.Load() < previousCount+20 {
					return errors.New("fewer than 20 calls have ended")
				}
				return nil
			})
			machine.startProcess()
			s.waitUntilHealthy()
		}
		stopCalls()
		require.Equal(s.t, fmt.Sprint(callCount.Load()), s.readValue(key))
	})
}

// fillRemoteDisks returns once the remote shard refuses new data.
func (c callSource) fillRemoteDisks() {
	s := c.simulation
	put := newPut(s.getKey(c.remoteShard, "key"), "value")
	s.waitUntil(10*time.Minute, "a refusal for lack of space", func() error {
		// The reserve shrinks with the disk, and a node first frees its log.
		for _, machine := range c.remoteNodes {
			machine.fillDisk(int64(machine.requireStatus().ReserveBytes) * 7 / 8)
		}
		time.Sleep(2 * time.Second)
		if response := c.executeCall(request.ClassParticipant, put); response.Error.GetReason() != request.ReasonDiskFull {
			return fmt.Errorf("response %v", response)
		}
		return nil
	})
}

func TestCall_KeepsItsClassOnAnotherNode(t *testing.T) {
	runCallScenario(t, func(s *simulation, source callSource) {
		put := newPut(s.getKey(source.remoteShard, "key"), "value")
		s.stopWorkload()
		source.fillRemoteDisks()
		source.requireApplied(request.ClassInternal, put)
		require.Equal(s.t, request.ReasonDiskFull, source.executeCall(request.ClassParticipant, put).Error.GetReason())
	})
}

func TestCall_ToAShardWithoutNodesIsBoundedAndDelaysNoOther(t *testing.T) {
	const callCount, resultSize = 40, 256 << 10
	runCallScenario(t, func(s *simulation, source callSource) {
		s.crashNodes(simdisk.ProcessCrash, source.remoteNodes...)
		get := newGet(s.getKey(source.remoteShard, "key"), linearizable)
		get.MaxResultSize = resultSize
		// The second round shows that the first has released its charges.
		for range 2 {
			responses := make(chan *onelogv1.Response, callCount)
			for range callCount {
				go func() { responses <- source.executeCall(request.ClassInternal, get) }()
			}
			time.Sleep(callTimeout / 10)
			// A class has 4 MiB of the worker, and one shard half of that.
			refusedCount := len(responses)
			require.Equal(s.t, callCount-(2<<20)/resultSize, refusedCount)

			source.requireApplied(request.ClassInternal, newPut(s.getKey(source.shard, "key"), "value"))
			require.Len(s.t, responses, refusedCount, "the calls to the other shard have ended first")
			for index := range callCount {
				response := <-responses
				require.Equal(s.t, request.NotApplied, response.Outcome, "%v", response)
				require.Equal(s.t, index < refusedCount, response.Error.Reason == request.ReasonWorkerLimit, "%v", response)
			}
		}
	})
}
