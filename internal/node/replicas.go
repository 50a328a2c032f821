package node

import (
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// hostedReplica is a replica with the worker's bookkeeping for it.
type hostedReplica struct {
	*shard.Shard
	span keyspace.Span
	// dirty and runnable are set while the replica is in the worker's list of that name.
	dirty, runnable bool
	flush           flushState
	space           spaceState
	evidence        evidence
	// publishedTerm is the last term whose leader is in Node.leaders.
	publishedTerm uint64
	// suspended is set while a snapshot or an erasure replaces the replica.
	suspended bool
	// awaitsEpoch is set from a trust below format.EpochVersion until the cluster has that version.
	awaitsEpoch bool
	// recoveredIndex is the flushed index at the start, and replayedCount the entries after it.
	recoveredIndex, replayedCount uint64
}

// addReplica creates an inactive replica, which the caller starts.
func (w *worker) addReplica(shardID uint32, applied *nodev1.AppliedState, log logstore.ShardLog) (*hostedReplica, error) {
	s := w.store
	created, err := shard.New(consensus.Config{
		Logger: s.logger, NodeID: s.identity.NodeId, Shard: shardID, Applied: applied, Log: log,
	}, w, &w.scratch)
	if err != nil {
		return nil, err
	}
	hosted := &hostedReplica{Shard: created, span: keyspace.GetSpan(shardID, s.shardCount)}
	created.GetState().CoverStoredRecords(s.engine.GetLastExpiry(hosted.span))
	s.applyPlacement(hosted)
	w.applyDamage(hosted)
	hosted.flush.flushedIndex = applied.Index
	created.SetTailLoss(s.getPossibleLoss())
	if hosted.evidence.isMarked = s.config.Marker.IsCurrent(shardID); hosted.evidence.isMarked {
		created.AssumeCurrent()
	}
	w.shards[shardID], w.replicas = hosted, append(w.replicas, hosted)
	return hosted, nil
}

// publishLeader passes the leader of the replica's term to the node's clients, once that is known.
func (w *worker) publishLeader(hosted *hostedReplica) {
	if nodeID := hosted.GetLeaderNodeID(); nodeID != 0 && hosted.GetShard() != keyspace.MetadataShard {
		hosted.publishedTerm = hosted.GetTerm()
		table := w.store.node.leaders
		isTransfer := w.store.servesClients(table.GetLeader(hosted.GetShard()).NodeID)
		table.SetLeader(hosted.GetShard(), leaders.Leader{NodeID: nodeID, Term: hosted.publishedTerm, IsTransfer: isTransfer})
	}
}

// servesClients reports whether a node is this one, or a fit peer that is not silent. It is false for 0.
func (s *store) servesClients(nodeID uint32) bool {
	if nodeID == 0 || nodeID == s.identity.NodeId {
		return nodeID != 0
	}
	peer := s.transport.GetPeer(nodeID)
	return !peer.IsSuspect() && peer.GetFlags()&transport.FlagUnfit == 0
}

func (w *worker) removeReplica(hosted *hostedReplica) {
	isRemoved := func(other *hostedReplica) bool { return other == hosted }
	w.replicas, w.dirty = slices.DeleteFunc(w.replicas, isRemoved), slices.DeleteFunc(w.dirty, isRemoved)
	w.shards[hosted.GetShard()] = nil
	w.store.node.leaders.DeleteShard(hosted.GetShard())
	w.flusher.releaseUsage(hosted)
	w.setCurrent(hosted, false)
}

// getHighestReplicaID returns the newest replica of a shard that this store has held, or 0.
func (w *worker) getHighestReplicaID(shard uint32) uint64 {
	if hosted := w.shards[shard]; hosted != nil {
		return hosted.GetID()
	}
	return w.tombstones[shard]
}

func (s *store) getPreferredNode(shard uint32) uint32 {
	return s.node.LoadTopology().Shards[shard].NodeIds[0]
}

func (s *store) applyPlacement(hosted *hostedReplica) {
	topology := s.node.LoadTopology()
	placement := topology.Shards[hosted.GetShard()]
	// The metadata group must store the plan that repairs it, and every node keeps a copy of the topology.
	if hosted.GetShard() != keyspace.MetadataShard {
		hosted.SetReplicaCount(topology.GetEffectiveReplicaCount(hosted.GetShard()))
	}
	hosted.SetPreferredNode(placement.NodeIds[0], placement.IsConcentrated && !placement.IsLeaderPinned)
}

// isRevoked reports whether a replica must stay inactive and answer no message. A recovery can still read it.
func (w *worker) isRevoked(hosted *hostedReplica) bool {
	topology, membership := w.store.node.LoadTopology(), hosted.GetMembership()
	return topology.IsRevoked(hosted.GetShard(), hosted.GetID(), membership) || topology.HistoryConflicts[hosted.GetShard()].Stops(membership)
}

// continueKeptHistory begins the epoch that ends a conflict of histories.
func (w *worker) continueKeptHistory(hosted *hostedReplica) {
	if conflict := w.store.node.LoadTopology().HistoryConflicts[hosted.GetShard()]; hosted.IsActive() && conflict.Keeps(hosted.GetMembership()) {
		hosted.RaiseTerm(conflict.FirstTerm)
		w.markDirty(hosted)
	}
}

func (w *worker) applyTopology() {
	s := w.store
	w.expectedShards = w.expectedShards[:0]
	for shard, placement := range s.node.LoadTopology().Shards {
		if s.getWorker(uint32(shard)) == w && slices.Contains(placement.NodeIds, s.identity.NodeId) {
			w.expectedShards = append(w.expectedShards, uint32(shard))
		}
	}
	for _, hosted := range w.replicas {
		if s.applyPlacement(hosted); hosted.IsActive() && w.isRevoked(hosted) {
			hosted.Deactivate()
			w.markDirty(hosted)
		}
		w.continueKeptHistory(hosted)
		w.beginAwaitedEpoch(hosted)
	}
}

// beginAwaitedEpoch makes the history of a trusted metadata group later than the lost one, whose revocations would stop it.
func (w *worker) beginAwaitedEpoch(hosted *hostedReplica) {
	if !hosted.awaitsEpoch {
		return
	}
	if epochTime := w.store.getEpochTime(); !epochTime.IsZero() {
		if hosted.awaitsEpoch = false; format.GetEpoch(hosted.GetTerm()) == 0 {
			hosted.RaiseTerm(format.ChooseNextEpoch(hosted.GetTerm(), epochTime))
			w.markDirty(hosted)
		}
	}
}

// activateReplicas starts each replica that has evidence of a current disk, once
// no reachable peer has found any of an old one.
func (w *worker) activateReplicas() {
	conditions := w.getActivationConditions()
	for _, hosted := range w.replicas {
		w.activateReplica(hosted, conditions)
	}
}

// activationConditions is the state of the node on which the activation of each replica depends.
type activationConditions struct {
	hasAttemptedAll bool
	loss            logstore.TailLoss
}

func (w *worker) getActivationConditions() activationConditions {
	s := w.store
	return activationConditions{s.transport.HasAttemptedAll() && s.hasQueriedTopologies() && s.ctx.Err() == nil, s.getPossibleLoss()}
}

func (w *worker) activateReplica(hosted *hostedReplica, conditions activationConditions) (isPending bool) {
	if !hosted.evidence.isCreated {
		hosted.SetTailLoss(conditions.loss)
	}
	isPending = w.updateMarker(hosted)
	if hosted.IsActive() || hosted.suspended || w.isRevoked(hosted) {
		return isPending
	}
	if !conditions.hasAttemptedAll || !hosted.CanActivate() {
		return true
	}
	hosted.Activate()
	w.continueKeptHistory(hosted)
	w.markDirty(hosted)
	return isPending
}

func (w *worker) handlePeerChange(nodeID uint32, up bool) {
	changed := w.getLink(nodeID)
	changed.endStreams()
	for _, hosted := range w.replicas {
		hosted.HandlePeerChange(changed, up)
		w.markDirty(hosted)
	}
	w.activateReplicas()
}

func (w *worker) isHandingOver() bool {
	return slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool {
		return hosted.CanHandOver() || hosted.GetTaskCount() > 0
	})
}
