package node

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/node/repair"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (w *worker) addUnloadedReplica(shard uint32, flushedIndex, minMembershipVersion uint64, cause error) {
	stored := w.store.log.GetShards()[shard]
	w.unloaded[shard] = &repair.UnloadedReplica{
		FlushedIndex: flushedIndex, FlushedTerm: stored.FindTerm(flushedIndex), MinMembershipVersion: minMembershipVersion, Cause: cause,
	}
	// The tombstone keeps a snapshot from creating the replica again without its log.
	w.tombstones[shard] = stored.ReplicaID
	w.store.logger.Error("the replica cannot be loaded, and will be repaired from its peers", "shard", shard, "error", cause)
}

// applyDamage gives a replica the engine's present finding.
func (w *worker) applyDamage(hosted *hostedReplica) {
	s := w.store
	isDamaged := s.engine.GetDamage()[hosted.GetShard()] != ""
	if hosted.IsDamaged() == isDamaged {
		return
	}
	if hosted.SetDamaged(isDamaged); isDamaged {
		s.logger.Error("the replica is damaged, and will be repaired from its peers", "shard", hosted.GetShard())
		s.repairs.ReportDamage()
	}
}

func (s *store) handleDamageChange() {
	s.postToAll(func(w *worker) {
		for _, hosted := range w.replicas {
			w.applyDamage(hosted)
		}
	})
}

func (w *worker) describeUnloadedReplicas() (replicas []*nodev1.ReplicaStatus) {
	for shard, unloaded := range w.unloaded {
		// A recovery must know whether it would discard the most recent log.
		stored := w.store.log.GetShards()[shard]
		lastTerm := stored.TruncatedTerm
		if len(stored.Terms) > 0 {
			lastTerm = stored.Terms[len(stored.Terms)-1].Term
		}
		replicas = append(replicas, &nodev1.ReplicaStatus{
			ShardId: shard, ReplicaId: w.tombstones[shard], Damage: unloaded.Cause.Error(), LastIndex: stored.LastIndex, LastTerm: lastTerm,
		})
	}
	return replicas
}

// readAppliedEntries reads the start of [low, high) for a peer.
func (s *store) readAppliedEntries(shard uint32, low, high uint64) ([]*raftpb.Entry, error) {
	entries, err := s.log.ReadEntries(shard, low, high, loadBytes)
	return entries, s.checkAppliedEntryError(shard, err)
}

// checkAppliedEntryError returns err. The replica has applied a damaged record, so it needs
// no repair, but only a flush, after which no restart reads that record.
func (s *store) checkAppliedEntryError(shard uint32, err error) error {
	if !errors.Is(err, logstore.ErrChecksum) {
		return s.checkReadError(err)
	}
	w := s.getWorker(shard)
	w.post(func() {
		if hosted := w.shards[shard]; hosted != nil {
			hosted.space.dueIndex = hosted.GetAppliedIndex()
		}
	})
	return err
}
