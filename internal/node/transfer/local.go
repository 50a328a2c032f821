package transfer

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// StoreReplica is SendShard for any replica that has reached position. It calls store once it has a slot.
func (s *Service) StoreReplica(ctx context.Context, position *nodev1.CutPosition, store func(write func(snapshot.SendFunc) error) error) error {
	shard := position.GetShardId()
	if err := s.WaitUntilApplied(ctx, &nodev1.ReplicaRequest{ShardId: shard, Index: position.GetIndex()}); err != nil {
		return err
	}
	if err := s.config.Engine.CheckIntact(shard); err != nil {
		return err
	}
	captureState := func(replica *Replica) (Capture, error) {
		if historyNumber := replica.GetMembership().GetHistoryNumber(); historyNumber != position.HistoryNumber || replica.GetAppliedIndex() < position.Index {
			return Capture{}, fmt.Errorf("%w: shard %d is at index %d of history %d, expected at least index %d of history %d",
				consensus.ErrRefused, shard, replica.GetAppliedIndex(), historyNumber, position.Index, position.HistoryNumber)
		}
		// Before format version 6, a trusted disk changes only the terms.
		if term := replica.GetAppliedTerm(); term < position.Term || consensus.ContradictsHistory(replica.ExportState(), position.Index, position.Term) {
			return Capture{}, fmt.Errorf("%w: shard %d has term %d at index %d, and so lacks the entry with term %d at index %d",
				consensus.ErrRefused, shard, term, replica.GetAppliedIndex(), position.Term, position.Index)
		}
		return s.CaptureApplied(replica)
	}
	return runInReadSlot(ctx, s.shardReadSlots, func() error {
		return store(func(send snapshot.SendFunc) error {
			return s.writeSnapshot(ctx, shard, captureState, send)
		})
	})
}

// InstallReplica is ReceiveSnapshot for a snapshot that this process writes.
func (s *Service) InstallReplica(ctx context.Context, target *nodev1.SnapshotTarget, write func(context.Context, snapshot.SendFunc) error) error {
	return s.runInReceiveSlot(ctx, target, func() error {
		return snapshot.Pipe(ctx, write, func(receive snapshot.ReceiveFunc) error { return s.installSnapshot(ctx, target, receive, nil) })
	})
}
