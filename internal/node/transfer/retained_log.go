package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ErrHasReplica is returned by Host.WriteNewLog.
var ErrHasReplica = errors.New("the node has a replica of the shard")

// retainedLog is what one voter keeps for feeds and archives. A snapshot lacks those entries, so rebuilds in turn would lose
// them. Unless a majority has them, a new replica copies them into its own log, which then starts before its snapshot.
//
// Invariants:
//   - The copy follows the installation in the engine, and precedes the start of the replica. It has only committed entries,
//     up to the flushed index, so none is ever replayed.
//   - The log reaches that index only with an entry of the flushed term. After a failure or a crash it does not, and is reset.
//   - It is within the snapshot rate and the budgets of the log, and its failure does not fail the snapshot.
//   - Its erased values are purged when those of the source are.
type retainedLog struct {
	*nodev1.RetainedLog
	source *snapshotSource
	// requestTime is the start of PurgeDelayMs.
	requestTime time.Time
}

// GetRetainedLog serves the call of that name.
func (s *Service) GetRetainedLog(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RetainedLog, error) {
	err := s.config.Host.CallReplica(ctx, request.ShardId, func(replica *Replica) error { return s.checkSource(request, replica) })
	if err != nil {
		return nil, err
	}
	// A purge that ends after this has only shortened the range.
	purgeTime, err := s.config.Host.GetLogPurgeTime(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	// This log is read first, so it is truncated no further than the range.
	stored, retained := s.config.Log.GetDurableLog(request.ShardId), &nodev1.RetainedLog{}
	retained.FirstIndex, retained.FirstRetainedIndex = s.config.Log.GetRetainedRange(request.ShardId)
	if !purgeTime.IsZero() {
		retained.PurgeDelayMs = uint64(max(time.Until(purgeTime).Milliseconds(), 0))
	}
	isPurgeDue := !purgeTime.IsZero() && retained.PurgeDelayMs == 0
	if isPurgeDue || stored.ReplicaID != request.ReplicaId || retained.FirstRetainedIndex > stored.LastIndex+1 {
		retained.FirstRetainedIndex = 0
	} else if retained.FirstRetainedIndex != 0 {
		retained.PreviousTerm = stored.FindTerm(retained.FirstRetainedIndex - 1)
	}
	return retained, nil
}

// copyRetainedLog takes the state that the engine has of target.
func (s *Service) copyRetainedLog(ctx context.Context, target *nodev1.SnapshotTarget, flushed *nodev1.AppliedState, reportProgress func()) {
	if target.ShardId == keyspace.MetadataShard || s.config.Host.WriteNewLog(ctx, target.ShardId, func(*logstore.Batch) {}) != nil {
		return
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	logs := s.listRetainedLogs(ctx, target, flushed.Membership)
	first := selectRetainedLog(logs, s.config.Peers.LoadTopology().GetEffectiveReplicaCount(target.ShardId))
	if first == nil || first.FirstRetainedIndex > flushed.Index {
		return
	}
	if first.PurgeDelayMs != 0 {
		defer s.config.Host.ScheduleLogPurge(target.ShardId, first.requestTime.Add(time.Duration(first.PurgeDelayMs)*time.Millisecond))
	}
	s.config.Peers.WatchConnectedPeer(ctx, abort, first.source.member.NodeId)
	if err := s.copyEntries(ctx, abort, first, flushed, reportProgress); err != nil {
		s.config.Logger.Warn("a new replica lacks the entries that are retained for feeds and archives",
			"shard", target.ShardId, "peer_node_id", first.source.member.NodeId, "error", cmp.Or(context.Cause(ctx), err))
	}
}

// listRetainedLogs omits the voters that do not answer. Its connections end with ctx.
func (s *Service) listRetainedLogs(ctx context.Context, target *nodev1.SnapshotTarget, membership *nodev1.Membership) []*retainedLog {
	logs := make([]*retainedLog, len(membership.Members))
	var group sync.WaitGroup
	for index, member := range membership.Members {
		isOffered := slices.ContainsFunc(target.Sources, func(source *nodev1.Member) bool { return source.ReplicaId == member.ReplicaId })
		if member.Learner || member.IsPlaceholder() || member.NodeId == s.config.Identity.NodeId || !isOffered && !s.config.Peers.IsConnected(member.NodeId) {
			continue
		}
		connection, err := s.config.Peers.DialNode(member.NodeId)
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		group.Go(func() {
			callCtx, abort := context.WithCancelCause(ctx)
			defer abort(nil)
			defer time.AfterFunc(ProgressTimeout, func() { abort(snapshot.ErrStalled) }).Stop()
			s.config.Peers.WatchConnectedPeer(callCtx, abort, member.NodeId)
			source := &snapshotSource{client: nodev1.NewNodeClient(connection), member: member, target: target}
			requestTime := time.Now()
			if retained, err := source.client.GetRetainedLog(callCtx, source.newRequest(0)); err == nil {
				logs[index] = &retainedLog{retained, source, requestTime}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(logs, func(log *retainedLog) bool { return log == nil })
}

// selectRetainedLog returns the log with the earliest retained entry, or nil if there is none or a majority of replicaCount has it.
func selectRetainedLog(logs []*retainedLog, replicaCount int) (first *retainedLog) {
	for _, log := range logs {
		if log.FirstRetainedIndex != 0 && (first == nil || log.FirstRetainedIndex < first.FirstRetainedIndex) {
			first = log
		}
	}
	completeCount := 0
	for _, log := range logs {
		if first != nil && log.FirstIndex <= first.FirstRetainedIndex {
			completeCount++
		}
	}
	if 2*completeCount > replicaCount {
		return nil
	}
	return first
}

func (s *Service) copyEntries(ctx context.Context, abort context.CancelCauseFunc, from *retainedLog, flushed *nodev1.AppliedState, reportProgress func()) error {
	shard, lastIndex := from.source.target.ShardId, from.FirstRetainedIndex-1
	stream, err := from.source.client.ReadLogTail(ctx, from.source.newRequest(lastIndex))
	if err == nil {
		err = s.config.Host.WriteNewLog(ctx, shard, func(batch *logstore.Batch) {
			batch.Reset(shard, flushed.ReplicaId, logstore.HardState{Term: flushed.Term, Commit: lastIndex}, lastIndex, from.PreviousTerm)
		})
	}
	if err != nil {
		return err
	}
	s.config.Log.RetainEntries(logstore.ReaderOfStream, map[uint32]uint64{shard: lastIndex})
	for lastIndex < flushed.Index {
		reportProgress()
		timer := time.AfterFunc(ProgressTimeout, func() { abort(snapshot.ErrStalled) })
		batch, err := stream.Recv()
		if timer.Stop(); err != nil {
			return err
		}
		s.config.Counters.ReceivedBytes.Add(uint64(len(batch.Entries)))
		entries, err := snapshot.DecodeEntries(batch, lastIndex+1)
		if err != nil {
			return err
		}
		entries = entries[:min(uint64(len(entries)), flushed.Index-lastIndex)]
		if lastIndex += uint64(len(entries)); lastIndex == flushed.Index && entries[len(entries)-1].GetTerm() != flushed.Term {
			return fmt.Errorf("entry %d has term %d, expected %d", lastIndex, entries[len(entries)-1].GetTerm(), flushed.Term)
		}
		if err := snapshot.WaitForBytes(ctx, s.receiveRate, len(batch.Entries)); err != nil {
			return err
		}
		if err := s.appendFlushedEntries(ctx, shard, flushed.Term, entries); err != nil {
			return err
		}
	}
	return nil
}

// appendFlushedEntries leaves half of the log's room to the running replicas, and waits while that is low.
func (s *Service) appendFlushedEntries(ctx context.Context, shard uint32, term uint64, entries []*raftpb.Entry) error {
	for deadline := time.Now().Add(ProgressTimeout); len(entries) > 0; {
		room, isLow := s.config.Log.GetRoom(0)
		if s.config.Log.LacksSpace() || isLow && time.Now().After(deadline) {
			return fmt.Errorf("the log lacks disk space, or its room of %d bytes has been low for %s", room, ProgressTimeout)
		} else if isLow {
			if err := clock.Sleep(ctx, consensus.TickInterval); err != nil {
				return err
			}
			continue
		}
		count := 0
		for size := 0; count < len(entries) && int64(size) <= room/2; count++ {
			size += wire.GetEntrySize(entries[count])
		}
		part, lastIndex := entries[:count], entries[count-1].GetIndex()
		err := s.config.Host.WriteNewLog(ctx, shard, func(batch *logstore.Batch) {
			batch.Append(shard, logstore.HardState{Term: term, Commit: lastIndex}, part)
		})
		if err != nil {
			return err
		}
		s.config.Log.SetFlushedIndex(shard, lastIndex)
		entries = entries[count:]
	}
	return nil
}
