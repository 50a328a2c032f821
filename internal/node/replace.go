package node

import (
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type decideFunc = func(*worker) (*nodev1.AppliedState, error)

// runReplacement refuses to run replace beside another installation of a snapshot, repair or erasure of the shard.
func (s *store) runReplacement(shard uint32, replace func() error) error {
	if _, inProgress := s.replacing.LoadOrStore(shard, true); inProgress {
		return fmt.Errorf("%w: shard %d is being replaced", consensus.ErrRefused, shard)
	}
	defer s.replacing.Delete(shard)
	return replace()
}

// replaceReplica replaces all of a shard's local state with the installer's
// records and the state that decide returns: a snapshot, or a tombstone. decide
// runs on the worker, and returns nil if there is nothing to do. advance may be nil.
//
// The old replica is suspended first and its flush is awaited, so that no older
// table lands on top. The engine changes before the log, as recovery expects.
func (s *store) replaceReplica(shard uint32, installer *engine.Installer, decide decideFunc, advance transfer.AdvanceFunc) error {
	return s.runReplacement(shard, func() error { return s.suspendAndReplace(shard, installer, decide, advance) })
}

func (s *store) suspendAndReplace(shard uint32, installer *engine.Installer, decide decideFunc, advance transfer.AdvanceFunc) error {
	// Only the store's own end may interrupt this, or the replica would stay suspended.
	ctx, w := s.ctx, s.getWorker(shard)
	var flushDone chan struct{}
	next, err := callWorker(ctx, w, func() (*nodev1.AppliedState, error) {
		next, err := decide(w)
		if hosted := w.shards[shard]; next != nil && hosted != nil {
			hosted.Deactivate()
			hosted.suspended, flushDone = true, hosted.flush.done
		}
		return next, err
	})
	if next == nil {
		return err
	}
	if flushDone != nil {
		<-flushDone
	}
	commitError := s.checkReadError(installer.Commit(ctx, next))
	if commitError == nil && advance != nil {
		next = advance(next)
	}
	_, err = callWorker(ctx, w, func() (struct{}, error) {
		if commitError == nil {
			return struct{}{}, w.finishReplacement(shard, next)
		}
		if hosted := w.shards[shard]; hosted != nil {
			hosted.suspended = false
		}
		return struct{}{}, commitError
	})
	return err
}

func (w *worker) finishReplacement(shard uint32, next *nodev1.AppliedState) error {
	var hardState logstore.HardState
	isCreated := next.ReplicaId > w.getHighestReplicaID(shard)
	delete(w.unloaded, shard)
	previous := w.shards[shard]
	isSameReplica := previous != nil && previous.GetID() == next.ReplicaId
	if previous != nil {
		if isSameReplica {
			hardState = previous.GetHardState()
		}
		w.removeReplica(previous)
	}
	if next.Erased {
		w.tombstones[shard] = next.ReplicaId
		w.batch.Remove(shard)
		return nil
	}
	// The log of a new replica can only be a copy of retained entries.
	stored := w.store.log.GetDurableLog(shard)
	if !isCreated || stored.ReplicaID != next.ReplicaId || !stored.ContainsEntry(next.Index, next.Term) {
		stored = w.resetLog(shard, next, hardState)
	} else {
		w.store.log.SetFlushedIndex(shard, next.Index)
	}
	hosted, err := w.addReplica(shard, next, stored)
	if err == nil {
		if hosted.evidence.isCreated = isCreated; isCreated {
			// The tables name a replica before any frame does, so no lost frame was of this one.
			hosted.SetTailLoss(logstore.TailLossNone)
		} else if isSameReplica {
			hosted.InheritEvidence(&previous.Group)
		}
		if boot, found := hosted.GetFirstBoot(); w.store.isNew || found && boot.BootID == w.store.log.GetPosition().BootID {
			hosted.AcceptNewLearner()
		}
		err = hosted.Start()
	}
	if err != nil {
		w.store.reportDamage(err)
		return err
	}
	w.activateReplicas()
	return nil
}

// decideSnapshot returns the state to install, or nil if the log can reach it.
func (w *worker) decideSnapshot(target *nodev1.SnapshotTarget, state *nodev1.AppliedState) (*nodev1.AppliedState, error) {
	shard, identity := target.ShardId, w.store.identity
	members := state.GetMembership().GetMembers()
	index := slices.IndexFunc(members, func(m *nodev1.Member) bool {
		return m.ReplicaId == target.ReplicaId && m.NodeId == identity.NodeId && m.StoreId == identity.StoreId
	})
	switch hosted := w.shards[shard]; {
	case index < 0 || state.Erased || state.Index == 0 || state.Term == 0:
		return nil, fmt.Errorf("%w: the snapshot of shard %d is not for replica %d on this store", consensus.ErrRefused, shard, target.ReplicaId)
	case hosted != nil && hosted.GetID() == target.ReplicaId:
		// Processing brings the replica's view of its log up to date.
		if hosted.Process(); hosted.DetectSnapshotDivergence(state) {
			w.markDirty(hosted)
			return nil, fmt.Errorf("%w: replica %d of shard %d has committed other entries than the snapshot", consensus.ErrRefused, target.ReplicaId, shard)
		} else if !hosted.NeedsSnapshot(state.Index, state.Term) {
			return nil, nil
		}
	case target.ReplicaId <= w.getHighestReplicaID(shard):
		return nil, fmt.Errorf("%w: replica %d of shard %d was removed", consensus.ErrRefused, target.ReplicaId, shard)
	case target.Bootstrap:
		if err := w.checkReplicaPosition(target.Condition, shard); err != nil {
			return nil, err
		}
	case !members[index].Learner:
		// A voter that is missing may have voted and acknowledged entries, so it must not return empty.
		return nil, newMissingVoterError(target)
	}
	state.ReplicaId = target.ReplicaId
	return state, nil
}

// eraseReplica erases the local replica of a shard if proof shows that its removal has committed.
func (s *store) eraseReplica(shard uint32, proof *nodev1.Membership) error {
	installer := s.engine.NewInstaller(keyspace.GetSpan(shard, s.shardCount))
	defer installer.Abort()
	return s.replaceReplica(shard, installer, func(w *worker) (*nodev1.AppliedState, error) {
		if w.shards[shard] == nil && w.unloaded[shard] == nil {
			return nil, nil
		}
		replicaID := w.getHighestReplicaID(shard)
		isMember := func(m *nodev1.Member) bool { return m.ReplicaId == replicaID && !m.IsPlaceholder() }
		if replicaID >= proof.GetNextReplicaId() || slices.ContainsFunc(proof.Members, isMember) {
			return nil, fmt.Errorf("%w: membership version %d does not show the removal of replica %d of shard %d",
				consensus.ErrRefused, proof.GetVersion(), replicaID, shard)
		}
		s.logger.Info("erasing a removed replica", "shard", shard, "replica_id", replicaID)
		s.node.metrics.erasedCount.Add(1)
		return &nodev1.AppliedState{ReplicaId: replicaID, Erased: true}, nil
	}, nil)
}
