package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// cutFormatVersion is the first format version whose nodes all serve TakeCut.
const cutFormatVersion = 5

// SupportsCuts is false until a rolling upgrade from 9b471f3 is complete.
func SupportsCuts(topology *nodev1.Topology) bool {
	return format.GetVersion(topology) >= cutFormatVersion
}

// Cut is a state that all data shards had together. shard.Cut has the protocol and its invariants.
type Cut struct {
	// Positions is indexed by shard ID. It has nil for the metadata group.
	Positions []*nodev1.CutPosition
	// ClusterTimeMs is the latest cluster time of the leaders at the end of the cut, or 0 if none knows it.
	ClusterTimeMs uint64
	// HasPartialTransactions is set if the cut may have a decision, and only the intent of one of its parts.
	HasPartialTransactions bool
}

// TakeCut makes one attempt with the leaders of survey. Each holds its writes for one round trip to the slowest
// of them, and at most for holdTimeout. If a shard has no leader, no other one holds any write.
func (c *Connections) TakeCut(ctx context.Context, survey *Survey, holdTimeout time.Duration) (*Cut, error) {
	return c.takeCut(ctx, survey, holdTimeout, false)
}

// TakeSettledCut is TakeCut after a shard.DecisionHold of up to holdTimeout, so HasPartialTransactions is rarely set.
func (c *Connections) TakeSettledCut(ctx context.Context, survey *Survey, holdTimeout time.Duration) (*Cut, error) {
	return c.takeCut(ctx, survey, holdTimeout, true)
}

func (c *Connections) takeCut(ctx context.Context, survey *Survey, holdTimeout time.Duration, holdsDecisions bool) (*Cut, error) {
	shardsByNode := make(map[uint32][]uint32)
	for shardID := uint32(1); int(shardID) < len(survey.Shards); shardID++ {
		leader := survey.Shards[shardID].Leader
		if leader.Status == nil {
			return nil, fmt.Errorf("shard %d has no reachable leader", shardID)
		}
		shardsByNode[leader.NodeID] = append(shardsByNode[leader.NodeID], shardID)
	}
	// The end of the streams releases the holds.
	ctx, cancel := WithRunningTimeout(ctx, statusTimeout)
	defer cancel()
	nodeIDs := slices.Sorted(maps.Keys(shardsByNode))
	streams, responses := make([]nodev1.Node_TakeCutClient, len(nodeIDs)), make([]*nodev1.CutResponse, len(nodeIDs))
	runStep := func(step func(index int) error) error {
		group, groupCtx := errgroup.WithContext(ctx)
		for index, nodeID := range nodeIDs {
			group.Go(func() error {
				if err := step(index); err != nil {
					// groupCtx ends once the group has kept its first error, which the cancellation then cannot replace.
					context.AfterFunc(groupCtx, cancel)
					return fmt.Errorf("node %d at %s: %w", nodeID, survey.GetAddress(nodeID), err)
				}
				return nil
			})
		}
		return group.Wait()
	}
	sendRequest := func(index int, request *nodev1.CutRequest) (err error) {
		// Recv returns the cause of a failed Send.
		_ = streams[index].Send(request)
		responses[index], err = streams[index].Recv()
		return err
	}
	openStream := func(index int) (err error) {
		streams[index], err = c.GetNode(survey.GetAddress(nodeIDs[index])).TakeCut(ctx)
		return err
	}
	beginCut := func(index int) error {
		return sendRequest(index, &nodev1.CutRequest{
			ClusterId: survey.Topology.ClusterId, ShardIds: shardsByNode[nodeIDs[index]], HoldTimeoutMs: uint32(holdTimeout.Milliseconds()),
			HoldsDecisions: holdsDecisions,
		})
	}
	finishCut := func(index int) error { return sendRequest(index, &nodev1.CutRequest{}) }
	steps := []func(int) error{openStream, beginCut, finishCut}
	if holdsDecisions {
		// The first request then starts the hold, and an empty one each step.
		steps = append(steps, finishCut)
	}
	// No node starts a step before all have finished the previous one.
	for _, step := range steps {
		if err := runStep(step); err != nil {
			return nil, err
		}
	}
	return mergeCutResponses(responses, len(survey.Shards))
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
