package node

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// unloadedReplica is a replica whose applied state or unflushed entries were unreadable at the start.
// It takes no part in Raft, and its log stays as it was, until a repair loads it or it is erased.
// Its ID is among the worker's tombstones, so that no snapshot creates it again without that log.
type unloadedReplica struct {
	// flushedIndex is the index up to which the log may be truncated. Its entry is committed, and has flushedTerm.
	flushedIndex, flushedTerm uint64
	// minMembershipVersion is a lower bound of the version that the replica has applied.
	minMembershipVersion uint64
	// hasState is set if only the log is damaged.
	hasState bool
	cause    error
}

func (w *worker) addUnloadedReplica(shard uint32, flushedIndex, minMembershipVersion uint64, cause error) {
	stored := w.store.log.GetShards()[shard]
	w.unloaded[shard], w.tombstones[shard] = &unloadedReplica{flushedIndex, findTerm(stored, flushedIndex), minMembershipVersion, false, cause}, stored.ReplicaID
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
		wakeup.Signal(s.repairWakeup)
	}
}

func (s *store) handleDamageChange() {
	s.postToAll(func(w *worker) {
		for _, hosted := range w.replicas {
			w.applyDamage(hosted)
		}
	})
}

// listDamagedShards lists the unloaded replicas first, because they do not vote.
func (w *worker) listDamagedShards() ([]uint32, error) {
	shards := slices.Sorted(maps.Keys(w.unloaded))
	for _, hosted := range w.replicas {
		if hosted.IsDamaged() {
			shards = append(shards, hosted.GetShard())
		}
	}
	return shards, nil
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
			ShardId: shard, ReplicaId: w.tombstones[shard], Damage: unloaded.cause.Error(), LastIndex: stored.LastIndex, LastTerm: lastTerm,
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
