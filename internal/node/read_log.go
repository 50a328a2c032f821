package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// At most maxLogReadCount calls of ReadLog read at a time, each maxLogReadBytes and one more record.
const maxLogReadCount, maxLogReadBytes = 4, 2 << 20

// logService implements nodev1.LogServer.
type logService struct {
	nodev1.UnimplementedLogServer
	node      *Node
	readSlots *semaphore.Weighted
}

// GetLogService returns the interface by which readers outside the shards copy the node's log.
func (n *Node) GetLogService() nodev1.LogServer {
	return &logService{node: n, readSlots: semaphore.NewWeighted(maxLogReadCount)}
}

func (v *logService) ReadLog(ctx context.Context, request *nodev1.ReadLogRequest) (*nodev1.ReadLogResponse, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.ReadLogResponse, error) {
		if err := s.checkLogRequest(request); err != nil {
			return nil, err
		}
		if err := v.readSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer v.readSlots.Release(1)
		return s.readLog(ctx, request)
	})
}

func (s *store) checkLogRequest(request *nodev1.ReadLogRequest) error {
	if len(request.Positions) > int(s.shardCount)+1 {
		return fmt.Errorf("%w: %d positions, expected at most %d", consensus.ErrRefused, len(request.Positions), s.shardCount+1)
	}
	for _, position := range request.Positions {
		if err := s.checkShard(position.ShardId); err != nil {
			return err
		}
	}
	return s.checkClusterID(request.ClusterId)
}

func (s *store) readLog(ctx context.Context, request *nodev1.ReadLogRequest) (*nodev1.ReadLogResponse, error) {
	response := &nodev1.ReadLogResponse{LeaderNodeIds: map[uint32]uint32{}}
	var ranges []logstore.Range
	for _, w := range s.workers {
		// After an error, the action may still run, so nothing else may use its variables.
		_, err := callWorker(ctx, w, func() (struct{}, error) {
			for _, position := range request.Positions {
				if s.getWorker(position.ShardId) != w {
					continue
				}
				if hosted := w.shards[position.ShardId]; request.NamesLeaders && hosted != nil && !hosted.IsLeader() && hosted.GetLeaderNodeID() != 0 {
					response.LeaderNodeIds[position.ShardId] = hosted.GetLeaderNodeID()
				}
				if committed, failure := w.findCommittedRange(position); failure != nodev1.ShardLog_FAILURE_NONE {
					response.Shards = append(response.Shards, &nodev1.ShardLog{ShardId: position.ShardId, Failure: failure})
				} else if committed.FirstIndex <= committed.LastIndex {
					ranges = append(ranges, committed)
				}
			}
			return struct{}{}, nil
		})
		if err != nil {
			return nil, err
		}
	}
	s.log.ReadRanges(ranges, int(min(request.MaxBytes, maxLogReadBytes)))
	for _, read := range ranges {
		result := &nodev1.ShardLog{ShardId: read.Shard}
		if read.Count > 0 {
			result.Batch = snapshot.NewEntryBatch(read.FirstIndex, read.Entries)
		}
		switch {
		case errors.Is(read.Err, logstore.ErrTruncated):
			result.Failure = nodev1.ShardLog_FAILURE_TRUNCATED
		case errors.Is(read.Err, logstore.ErrOtherTerm):
			result.Failure = nodev1.ShardLog_FAILURE_OTHER_HISTORY
		case errors.Is(read.Err, logstore.ErrUnavailable) || s.checkAppliedEntryError(read.Shard, read.Err) != nil:
			result.Failure = nodev1.ShardLog_FAILURE_UNAVAILABLE
		case read.FirstIndex+read.Count <= read.LastIndex:
			response.HasMore = true
		}
		if read.Count > 0 || read.Err != nil {
			response.Shards = append(response.Shards, result)
		}
	}
	return response, nil
}

// findCommittedRange returns the committed entries after position that the local log has durably. There may be none.
func (w *worker) findCommittedRange(position *nodev1.CutPosition) (committed logstore.Range, _ nodev1.ShardLog_Failure) {
	hosted := w.shards[position.ShardId]
	if hosted == nil || hosted.suspended || !hosted.IsActive() {
		return committed, nodev1.ShardLog_FAILURE_UNAVAILABLE
	}
	if hosted.GetMembership().GetHistoryNumber() != position.HistoryNumber {
		// A replica without a leader may be the one with the outdated history.
		if hosted.IsCurrent() {
			return committed, nodev1.ShardLog_FAILURE_OTHER_HISTORY
		}
		return committed, nodev1.ShardLog_FAILURE_UNAVAILABLE
	}
	lastIndex, err := hosted.GetStoredCommitIndex(position.Index + 1)
	if err != nil {
		return committed, nodev1.ShardLog_FAILURE_TRUNCATED
	}
	if lastIndex <= position.Index && !hosted.IsCurrent() {
		return committed, nodev1.ShardLog_FAILURE_UNAVAILABLE
	}
	committed = logstore.Range{
		Shard: position.ShardId, ReplicaID: hosted.GetID(), FirstIndex: position.Index + 1, LastIndex: lastIndex, PreviousTerm: position.Term,
	}
	return committed, nodev1.ShardLog_FAILURE_NONE
}
