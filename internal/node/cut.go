package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxHoldTimeout bounds the delay of a write by one cut, whatever its coordinator and the other nodes do.
// It is half of the wait after which a shard refuses a write.
const maxHoldTimeout = 500 * time.Millisecond

// maxDecisionHoldTimeout is the further delay of a transaction across shards. The sum stays below that wait.
const maxDecisionHoldTimeout = 400 * time.Millisecond

// maxClaimDuration bounds the delay of a planned transfer by one cut.
const maxClaimDuration = time.Second

// heldShard is a local shard of a cut. Only its worker changes it. replica and cut are nil if the first step has failed.
type heldShard struct {
	shardID uint32
	// leaderNodeID is the answer to a claim that has not set isClaimed.
	isClaimed    bool
	leaderNodeID uint32

	replica *shard.Shard
	cut     *shard.Cut
	// releaseDecisions is nil without a hold of decisions.
	releaseDecisions func()
}

// stepResult is the result of one step of a cut on one shard.
type stepResult struct {
	position *nodev1.CutPosition
	err      error
}

func (v *service) RetainLog(ctx context.Context, request *nodev1.RetainLogRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(_ context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		err := s.checkClusterID(request.ClusterId)
		for shard := range request.Indexes {
			err = cmp.Or(err, s.checkShard(shard))
		}
		if err != nil {
			return nil, err
		}
		kind := logstore.ReaderOfCopy
		if request.DelaysMoves {
			kind = logstore.ReaderOfStream
		}
		s.log.RetainEntries(kind, request.Indexes)
		return &nodev1.Empty{}, nil
	})
}

func (v *service) TakeCut(stream nodev1.Node_TakeCutServer) error {
	_, err := runOnStore(stream.Context(), v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return nil, s.takeCut(ctx, stream)
	})
	return err
}

// claimShards serves the claims at the start of a stream, and returns their shards and the next request. The caller
// ends the deferral of their transfers, also after an error.
func (s *store) claimShards(ctx context.Context, stream nodev1.Node_TakeCutServer) (shards []*heldShard, _ *nodev1.CutRequest, _ error) {
	for isClaimed := map[uint32]bool{}; ; {
		request, err := stream.Recv()
		if err != nil || request.Step != nodev1.CutRequest_STEP_CLAIM {
			return shards, request, err
		}
		var candidates []*heldShard
		err = s.checkClusterID(request.ClusterId)
		for _, shardID := range slices.Compact(slices.Sorted(slices.Values(request.ShardIds))) {
			if err = cmp.Or(err, s.checkShard(shardID)); !isClaimed[shardID] {
				candidates = append(candidates, &heldShard{shardID: shardID})
			}
		}
		if err != nil {
			return shards, nil, err
		}
		results := make(chan stepResult, len(candidates))
		s.postToShards(candidates, func(w *worker, held *heldShard) {
			switch hosted := w.shards[held.shardID]; {
			case hosted == nil:
			case hosted.IsReadyLeader() && !hosted.IsTransferring():
				held.isClaimed = true
				hosted.DeferTransfers(maxClaimDuration)
			default:
				held.leaderNodeID = hosted.GetNextLeaderNodeID()
			}
			results <- stepResult{}
		})
		if _, err := collectResults(ctx, results, len(candidates)); err != nil {
			return append(shards, candidates...), nil, err
		}
		response := &nodev1.CutResponse{LeaderNodeIds: map[uint32]uint32{}}
		for _, held := range candidates {
			if isClaimed[held.shardID] = held.isClaimed; held.isClaimed {
				shards = append(shards, held)
			} else {
				response.LeaderNodeIds[held.shardID] = held.leaderNodeID
			}
		}
		if err := stream.Send(response); err != nil {
			return shards, nil, err
		}
	}
}

// takeCut releases the holds at the last request, at the timeout or at the end of the stream, whichever is first.
func (s *store) takeCut(ctx context.Context, stream nodev1.Node_TakeCutServer) error {
	shards, request, err := s.claimShards(ctx, stream)
	defer s.postToShards(shards, func(w *worker, held *heldShard) {
		if hosted := w.shards[held.shardID]; hosted != nil {
			hosted.DeferTransfers(0)
		}
	})
	if err != nil {
		return err
	}
	holdTimeout, releaseDecisions := time.Duration(request.HoldTimeoutMs)*time.Millisecond, func() {}
	if request.Step == nodev1.CutRequest_STEP_HOLD_DECISIONS {
		var settled <-chan stepResult
		settled, releaseDecisions = s.holdDecisions(shards)
		defer releaseDecisions()
		defer time.AfterFunc(min(holdTimeout, maxDecisionHoldTimeout), releaseDecisions).Stop()
		if err := finishStep(ctx, stream, settled, len(shards)); err != nil {
			return err
		}
	}
	results := make(chan stepResult, len(shards))
	s.postToShards(shards, func(w *worker, held *heldShard) {
		err := fmt.Errorf("%w: this node has no replica of shard %d", consensus.ErrRefused, held.shardID)
		if hosted := w.shards[held.shardID]; hosted != nil {
			held.replica = hosted.Shard
			held.cut, err = hosted.BeginCut()
		}
		results <- stepResult{err: err}
	})
	releaseDecisions()
	releaseHolds := func() {
		s.postToShards(shards, func(_ *worker, held *heldShard) {
			if held.cut != nil {
				held.replica.ReleaseHold(held.cut)
			}
		})
	}
	defer releaseHolds()
	defer time.AfterFunc(min(holdTimeout, maxHoldTimeout), releaseHolds).Stop()
	if _, err := collectResults(ctx, results, len(shards)); err != nil {
		return err
	}
	// The time is read before any node starts the second step, so the cut has every write that was acknowledged by then.
	clusterTime, err := callWorker(ctx, s.workers[0], func() (uint64, error) { return s.workers[0].GetClusterTime(), nil })
	if err != nil {
		return err
	}
	if err := finishStep(ctx, stream, nil, 0); err != nil {
		return err
	}
	s.postToShards(shards, func(_ *worker, held *heldShard) {
		held.replica.FinishCut(held.cut, func(position *nodev1.CutPosition, err error) { results <- stepResult{position, err} })
	})
	positions, err := collectResults(ctx, results, len(shards))
	if err != nil {
		return err
	}
	return stream.Send(&nodev1.CutResponse{
		Positions: positions, ClusterTimeMs: clusterTime,
		HasPartialTransactions: slices.ContainsFunc(shards, func(held *heldShard) bool { return held.cut.HasPartialTransactions }),
	})
}

// finishStep answers once all shards have a result, and waits for the request of the next step.
func finishStep(ctx context.Context, stream nodev1.Node_TakeCutServer, results <-chan stepResult, count int) error {
	if _, err := collectResults(ctx, results, count); err != nil {
		return err
	}
	if err := stream.Send(&nodev1.CutResponse{}); err != nil {
		return err
	}
	_, err := stream.Recv()
	return err
}

// holdDecisions returns one result per shard, at the latest after release, which is idempotent.
func (s *store) holdDecisions(shards []*heldShard) (_ <-chan stepResult, release func()) {
	settled := make(chan stepResult, len(shards))
	s.postToShards(shards, func(w *worker, held *heldShard) {
		hosted := w.shards[held.shardID]
		if hosted == nil {
			// The first step fails.
			settled <- stepResult{}
			return
		}
		hold := hosted.HoldDecisions(func() { settled <- stepResult{} })
		held.releaseDecisions = func() { hosted.ReleaseDecisions(hold) }
	})
	return settled, sync.OnceFunc(func() {
		s.postToShards(shards, func(_ *worker, held *heldShard) {
			if held.releaseDecisions != nil {
				held.releaseDecisions()
			}
		})
	})
}

// postToShards runs action for each shard on its worker, after the actions of earlier calls. It does not block.
func (s *store) postToShards(shards []*heldShard, action func(*worker, *heldShard)) {
	for _, w := range s.workers {
		w.post(func() {
			for _, held := range shards {
				if s.getWorker(held.shardID) == w {
					action(w, held)
					w.markShardDirty(held.shardID)
				}
			}
		})
	}
}

// collectResults returns at the first error.
func collectResults(ctx context.Context, results <-chan stepResult, count int) (positions []*nodev1.CutPosition, _ error) {
	for range count {
		select {
		case result := <-results:
			if result.err != nil {
				return nil, result.err
			}
			positions = append(positions, result.position)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return positions, nil
}
