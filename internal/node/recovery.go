package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// recoverReplicas loads each shard's flushed state and replays only the later entries.
//
// Creation, snapshot installation and erasure all change the engine first and
// the log second. So the engine may be ahead of the log, and is then right. A
// log that is ahead of the engine means that tables were lost.
func (s *store) recoverReplicas() error {
	logs, flushedIndexes := s.log.GetShards(), map[uint32]uint64{}
	s.engine.LoadPositions(s.log.GetPosition().BootID)
	for shard := range s.shardCount + 1 {
		applied, err := s.engine.LoadState(keyspace.GetSpan(shard, s.shardCount))
		stored, hasLog := logs[shard]
		w := s.getWorker(shard)
		switch {
		case errors.Is(err, engine.ErrDamaged) && hasLog:
			w.addUnloadedReplica(shard, s.log.AssumeFlushed(shard), 1, err)
			continue
		case errors.Is(err, engine.ErrDamaged):
			// The state may be a tombstone, without which an erased replica could return.
			return fmt.Errorf("shard %d has no log: %w: %w", shard, err, disk.ErrCorrupt)
		case err != nil:
			return fmt.Errorf("load the state of shard %d: %w", shard, err)
		case stored.ReplicaID > applied.GetReplicaId():
			return fmt.Errorf("shard %d: the log has replica %d, but the tables have replica %d: %w",
				shard, stored.ReplicaID, applied.GetReplicaId(), disk.ErrCorrupt)
		case applied == nil:
			continue
		case applied.Erased:
			w.tombstones[shard] = applied.ReplicaId
			if hasLog {
				s.log.SetFlushedIndex(shard, stored.HardState.Commit)
				w.batch.Remove(shard)
			}
			continue
		}
		hosted, keepsLog, err := w.loadReplica(shard, applied, stored)
		if err != nil {
			return err
		}
		if hosted.recoveredIndex = applied.Index; keepsLog {
			flushedIndexes[shard] = applied.Index
		} else {
			// The tables have replaced these entries, so they pin no segment while the reset is pending.
			s.log.SetFlushedIndex(shard, min(stored.HardState.Commit, applied.Index))
		}
	}
	s.log.SetFlushedIndexes(flushedIndexes)
	if err := s.engine.StorePositions(); err != nil {
		return fmt.Errorf("store the positions of the tables: %w", err)
	}

	err := s.log.Replay(flushedIndexes, func(shard uint32, index, term uint64, entryType raftpb.EntryType, data []byte) error {
		hosted := s.getWorker(shard).shards[shard]
		hosted.replayedCount++
		return hosted.RecoverEntry(index, term, entryType, data)
	})
	damagedShards, isConfined := errors.AsType[logstore.DamagedShardsError](err)
	if err != nil && !isConfined {
		return fmt.Errorf("replay log: %w", err)
	}
	for shard, cause := range damagedShards {
		w := s.getWorker(shard)
		hosted := w.shards[shard]
		w.removeReplica(hosted)
		w.addUnloadedReplica(shard, flushedIndexes[shard], hosted.GetMembership().Version, cause)
		w.unloaded[shard].HasState = true
	}
	for _, w := range s.workers {
		for _, hosted := range w.replicas {
			if err := hosted.Start(); err != nil {
				return err
			}
			w.markDirty(hosted)
		}
	}
	return nil
}

// loadReplica adds the replica that has the engine's state.
// If it keeps its log, the caller sets the log's flushed index and replays the later entries.
func (w *worker) loadReplica(shard uint32, applied *nodev1.AppliedState, stored logstore.ShardLog) (_ *hostedReplica, keepsLog bool, _ error) {
	switch {
	case stored.ReplicaID < applied.ReplicaId:
		stored = w.resetLog(shard, applied, logstore.HardState{})
	case stored.TruncatedIndex > applied.Index:
		return nil, false, fmt.Errorf("shard %d: the log starts after index %d, but the tables end at index %d: %w",
			shard, stored.TruncatedIndex, applied.Index, disk.ErrCorrupt)
	case !stored.ContainsEntry(applied.Index, applied.Term):
		stored = w.resetLog(shard, applied, stored.HardState)
	default:
		keepsLog = true
	}
	hosted, err := w.addReplica(shard, applied, stored)
	return hosted, keepsLog, err
}

// resetLog makes a shard's log start after the engine's state. The term never decreases.
func (w *worker) resetLog(shard uint32, applied *nodev1.AppliedState, state logstore.HardState) logstore.ShardLog {
	if state.Term < applied.Term {
		state = logstore.HardState{Term: applied.Term}
	}
	state.Commit = applied.Index
	w.batch.Reset(shard, applied.ReplicaId, state, applied.Index, applied.Term)
	return logstore.ShardLog{
		ReplicaID: applied.ReplicaId, HardState: state,
		TruncatedIndex: applied.Index, TruncatedTerm: applied.Term, LastIndex: applied.Index,
	}
}

// createStore writes a new store. After an error the directory holds the discard marker.
func (n *Node) createStore(ctx context.Context, identity *nodev1.Identity, request *nodev1.JoinRequest) error {
	if err := n.directory.BeginCreation(identity.StoreId); err != nil {
		return err
	}
	logOptions := n.config.buildLogOptions(n.directory)
	logOptions.Create = true
	log, err := logstore.Open(logOptions)
	if err != nil {
		return err
	}
	// A disk that supplied the store ID may be a copy from before an earlier Join, so it is no evidence.
	if !n.phase.Load().isStoreIDFromDisk {
		n.config.Marker.StartNewLog(log)
		n.createdStoreID.Store(identity.StoreId)
	}
	n.isAddressConfirmed.Store(true)
	if err := log.Close(); err != nil {
		return err
	}
	engineOptions := n.config.buildEngineOptions(n.directory)
	engineOptions.Create = true
	engineOptions.GetFormatVersion = func() uint32 { return format.GetVersion(request.Topology) }
	tables, err := engine.Open(engineOptions)
	if err != nil {
		return err
	}
	if request.Bootstrap {
		err = tables.CreateShards(ctx, buildInitialStates(request.Topology, identity.NodeId))
	}
	if err := errors.Join(err, tables.Close()); err != nil {
		return err
	}
	return n.directory.FinishCreation(identity, request.Topology)
}

// buildInitialStates returns the empty replicas that a new cluster places on a node.
func buildInitialStates(topology *nodev1.Topology, nodeID uint32) (shards []engine.EmptyShard) {
	for shard, placement := range topology.Shards {
		position := slices.Index(placement.NodeIds, nodeID)
		if position < 0 {
			continue
		}
		membership := &nodev1.Membership{Version: 1, NextReplicaId: uint64(len(placement.NodeIds)) + 1}
		for index, memberNodeID := range placement.NodeIds {
			membership.Members = append(membership.Members, &nodev1.Member{
				ReplicaId: uint64(index) + 1, NodeId: memberNodeID, StoreId: topology.FindNode(memberNodeID).GetStoreId(),
			})
		}
		shards = append(shards, engine.EmptyShard{
			Span:  keyspace.GetSpan(uint32(shard), uint32(len(topology.Shards)-1)),
			State: &nodev1.AppliedState{Index: 1, Term: 1, Membership: membership, ReplicaId: uint64(position) + 1},
		})
	}
	return shards
}
