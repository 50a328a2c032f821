package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The claim of a shard whose leader is changing is repeated each claimInterval, for up to claimTimeout.
const claimInterval, claimTimeout = 2 * time.Millisecond, 100 * time.Millisecond

// ErrNoLeader ends an attempt before it holds anything.
var ErrNoLeader = errors.New("has no reachable leader")

// Cut is a state that all data shards had together. shard.Cut has the protocol and its invariants.
type Cut struct {
	// Positions is indexed by shard ID. It has nil for the metadata group.
	Positions []*nodev1.CutPosition
	// ClusterTimeMs is the latest cluster time of the leaders between the two steps of the cut, or 0 if none knows it.
	ClusterTimeMs uint64
	// HasPartialTransactions is set if the cut may have a decision, and only the intent of one of its parts.
	HasPartialTransactions bool
}

// TakeCut makes one attempt with the leaders of survey, which it updates. Each holds its writes for one round trip to the slowest
// of them, and at most for holdTimeout. If a shard has no leader, no other one holds any write.
func (c *Connections) TakeCut(ctx context.Context, survey *Survey, holdTimeout time.Duration) (*Cut, error) {
	return c.takeCut(ctx, survey, holdTimeout, false)
}

// TakeSettledCut is TakeCut after a shard.DecisionHold of up to holdTimeout, so HasPartialTransactions is rarely set.
func (c *Connections) TakeSettledCut(ctx context.Context, survey *Survey, holdTimeout time.Duration) (*Cut, error) {
	return c.takeCut(ctx, survey, holdTimeout, true)
}

// cutAttempt has the streams of one attempt. They end with ctx, which releases the holds.
type cutAttempt struct {
	connections *Connections
	survey      *Survey
	ctx         context.Context
	cancel      context.CancelFunc
	// calls is indexed by node ID.
	calls map[uint32]*cutCall
}

// cutCall is the stream to one node.
type cutCall struct {
	stream   nodev1.Node_TakeCutClient
	response *nodev1.CutResponse
}

func (c *Connections) takeCut(ctx context.Context, survey *Survey, holdTimeout time.Duration, holdsDecisions bool) (*Cut, error) {
	attempt := &cutAttempt{connections: c, survey: survey, calls: map[uint32]*cutCall{}}
	attempt.ctx, attempt.cancel = WithRunningTimeout(ctx, statusTimeout)
	defer attempt.cancel()
	if err := attempt.claimShards(); err != nil {
		return nil, err
	}
	nodeIDs := slices.Sorted(maps.Keys(attempt.calls))
	newStep := func(step nodev1.CutRequest_Step) func(nodeID uint32) error {
		return func(nodeID uint32) error {
			return attempt.sendRequest(nodeID, &nodev1.CutRequest{Step: step, HoldTimeoutMs: uint32(holdTimeout.Milliseconds())})
		}
	}
	beginCut, finishCut := newStep(nodev1.CutRequest_STEP_BEGIN), newStep(nodev1.CutRequest_STEP_FINISH)
	steps := []func(uint32) error{beginCut, finishCut}
	if holdsDecisions {
		steps = slices.Insert(steps, 0, newStep(nodev1.CutRequest_STEP_HOLD_DECISIONS))
	}
	// No node starts a step before all have finished the previous one.
	for _, step := range steps {
		if err := attempt.runStep(nodeIDs, step); err != nil {
			return nil, err
		}
	}
	var responses []*nodev1.CutResponse
	for _, nodeID := range nodeIDs {
		responses = append(responses, attempt.calls[nodeID].response)
	}
	return mergeCutResponses(responses, len(survey.Shards))
}

// claimShards finds the leader of each data shard, and notes it in the survey. A claimed shard keeps its leader during the
// attempt unless that fails, so the transfers that are running end, and no further ones begin. It holds no write.
func (a *cutAttempt) claimShards() error {
	pendingShards := map[uint32][]uint32{}
	addShard := func(shardID, nodeID uint32) error {
		if a.survey.Statuses[nodeID] == nil {
			return fmt.Errorf("shard %d %w", shardID, ErrNoLeader)
		}
		a.survey.Shards[shardID].Leader.NodeID, pendingShards[nodeID] = nodeID, append(pendingShards[nodeID], shardID)
		return nil
	}
	for shardID := uint32(1); int(shardID) < len(a.survey.Shards); shardID++ {
		report := a.survey.Shards[shardID]
		if report.Leader.NodeID == 0 && 2*len(report.Replicas) > len(a.survey.Topology.Shards[shardID].NodeIds) {
			// The survey may have fallen into a transfer.
			report.Leader = report.Replicas[0]
		}
		if err := addShard(shardID, report.Leader.NodeID); err != nil {
			return err
		}
	}
	for endTime := time.Now().Add(claimTimeout); ; {
		requestedShards, nodeIDs, isLastRound := pendingShards, slices.Sorted(maps.Keys(pendingShards)), time.Now().After(endTime)
		for _, nodeID := range nodeIDs {
			a.calls[nodeID] = cmp.Or(a.calls[nodeID], &cutCall{})
		}
		err := a.runStep(nodeIDs, func(nodeID uint32) error {
			return a.sendRequest(nodeID, &nodev1.CutRequest{ClusterId: a.survey.Topology.ClusterId, ShardIds: requestedShards[nodeID]})
		})
		pendingShards = map[uint32][]uint32{}
		for _, nodeID := range nodeIDs {
			for _, shardID := range requestedShards[nodeID] {
				if leaderID, isRefused := a.calls[nodeID].response.GetLeaderNodeIds()[shardID]; isRefused && isLastRound {
					err = cmp.Or(err, fmt.Errorf("shard %d %w", shardID, ErrNoLeader))
				} else if isRefused {
					err = cmp.Or(err, addShard(shardID, cmp.Or(leaderID, nodeID)))
				}
			}
		}
		if err != nil || len(pendingShards) == 0 {
			return err
		}
		if err := clock.Sleep(a.ctx, claimInterval); err != nil {
			return err
		}
	}
}

// runStep ends all streams at the first error.
func (a *cutAttempt) runStep(nodeIDs []uint32, step func(nodeID uint32) error) error {
	group, groupCtx := errgroup.WithContext(a.ctx)
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			if err := step(nodeID); err != nil {
				// groupCtx ends once the group has kept its first error, which the cancellation then cannot replace.
				context.AfterFunc(groupCtx, a.cancel)
				return fmt.Errorf("node %d at %s: %w", nodeID, a.survey.GetAddress(nodeID), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (a *cutAttempt) sendRequest(nodeID uint32, request *nodev1.CutRequest) (err error) {
	call := a.calls[nodeID]
	if call.stream == nil {
		if call.stream, err = a.connections.GetNode(a.survey.GetAddress(nodeID)).TakeCut(a.ctx); err != nil {
			return err
		}
	}
	// Recv returns the cause of a failed Send.
	_ = call.stream.Send(request)
	call.response, err = call.stream.Recv()
	return err
}

func mergeCutResponses(responses []*nodev1.CutResponse, shardCount int) (*Cut, error) {
	cut := &Cut{Positions: make([]*nodev1.CutPosition, shardCount)}
	for _, response := range responses {
		cut.ClusterTimeMs = max(cut.ClusterTimeMs, response.ClusterTimeMs)
		cut.HasPartialTransactions = cut.HasPartialTransactions || response.HasPartialTransactions
		for _, position := range response.Positions {
			if int(position.ShardId) < shardCount {
				cut.Positions[position.ShardId] = position
			}
		}
	}
	if index := slices.Index(cut.Positions[1:], nil); index >= 0 {
		return nil, fmt.Errorf("the leader of shard %d has reported no position", index+1)
	}
	return cut, nil
}
