package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// witnessList keeps the file of a store that an operator has trusted. A witness is a peer's store that has compared its sighting
// at or after the last trust. It has seen none of the positions whose loss the operator accepted, except in its excused boot.
//
// Invariants:
//   - A position that the log lacks makes a trusted store damaged only if a witness presents it outside its excused boot, and has
//     accepted this store's sighting of it: another copy of its disk has the same store ID. Any other peer is only refused,
//     because the store has the only copies of the later writes.
//   - A boot is excused only if checkNoSharedShard passes, so no replica that the two stores connect depends on the lost
//     positions. The excuse is durable before the handshake ends, because the peer may present that sighting again.
type witnessList struct {
	// fileLock serializes the changes of the file.
	fileLock *semaphore.Weighted
	wake     chan struct{}
	warnings rate.Sometimes
	// refused holds the IDs of the nodes that share a shard with this store, and have not connected since their refusal.
	refused sync.Map
}

func (l *witnessList) initialize() {
	l.fileLock, l.wake, l.warnings.Interval = semaphore.NewWeighted(1), make(chan struct{}, 1), 10*time.Second
}

func (l *witnessList) listRefusedNodes() (nodeIDs []uint32) {
	for nodeID := range l.refused.Range {
		nodeIDs = append(nodeIDs, nodeID.(uint32))
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

func findWitness(witnesses []datadir.Witness, storeID uint64) (witness datadir.Witness, isWitness bool) {
	if index := slices.IndexFunc(witnesses, func(other datadir.Witness) bool { return other.StoreID == storeID }); index >= 0 {
		return witnesses[index], true
	}
	return datadir.Witness{StoreID: storeID}, false
}

// listConnectedStores keeps the excused boots of known.
func (s *store) listConnectedStores(known []datadir.Witness) (connected []datadir.Witness) {
	for _, descriptor := range s.node.LoadTopology().Nodes {
		if descriptor.Id == s.identity.NodeId {
			continue
		}
		if storeID := s.transport.GetPeer(descriptor.Id).GetVerifiedStoreID(); storeID != 0 {
			witness, _ := findWitness(known, storeID)
			connected = append(connected, witness)
		}
	}
	return connected
}

// recordTrust makes the connected peers the only witnesses.
func (s *store) recordTrust(ctx context.Context) error {
	if err := s.witnesses.fileLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.witnesses.fileLock.Release(1)
	known, err := s.node.directory.ReadTrust()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return s.node.directory.WriteTrust(s.listConnectedStores(known))
}

// raiseTrustNumber raises the routing version of every node that answers, so that an import notices the loss wherever it asks.
// The other nodes take the number from their next query of a topology.
func (s *store) raiseTrustNumber(ctx context.Context) error {
	if _, err := s.node.changeDirectory(ctx, func(*phase) error {
		topology := s.node.LoadTopology().CloneVT()
		topology.TrustNumber = format.ChooseNextTrustNumber(topology.TrustNumber, s.getEpochTime())
		return s.replaceTopology(topology)
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	var group sync.WaitGroup
	topology := s.node.LoadTopology()
	for _, descriptor := range topology.Nodes {
		if descriptor.Id == s.identity.NodeId {
			continue
		}
		group.Go(func() {
			if connection, err := s.config.Dial(descriptor.ClientAddress); err == nil {
				defer connection.Close()
				_, _ = nodev1.NewNodeClient(connection).SetTopology(ctx, topology)
			}
		})
	}
	group.Wait()
	return nil
}

// trackWitnesses adds the peers of new connections to the witnesses of a trusted store.
func (s *store) trackWitnesses() {
	for {
		select {
		case <-s.witnesses.wake:
		case <-s.ctx.Done():
			return
		}
		for _, nodeID := range s.witnesses.listRefusedNodes() {
			if s.transport.GetPeer(nodeID).GetVerifiedStoreID() != 0 {
				s.witnesses.refused.Delete(nodeID)
			}
		}
		if err := s.addWitnesses(s.listConnectedStores(nil)); err != nil && !errors.Is(err, os.ErrNotExist) && s.ctx.Err() == nil {
			s.logger.Warn("cannot record the peers of the trusted store", "error", err)
		}
	}
}

// addWitnesses ignores the candidates whose stores are witnesses already.
func (s *store) addWitnesses(candidates []datadir.Witness) error {
	if err := s.witnesses.fileLock.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.witnesses.fileLock.Release(1)
	known, err := s.node.directory.ReadTrust()
	if err != nil {
		return err
	}
	added := slices.DeleteFunc(candidates, func(candidate datadir.Witness) bool {
		_, isWitness := findWitness(known, candidate.StoreID)
		return isWitness
	})
	if len(added) == 0 {
		return nil
	}
	return s.node.directory.WriteTrust(append(known, added...))
}

// handleOldDisk decides about a peer that has seen a position which the log lacks. It is refused unless isExcused.
func (s *store) handleOldDisk(proof transport.OldDiskProof) (isExcused bool) {
	witnesses, err := s.node.directory.ReadTrust()
	switch witness, isWitness := findWitness(witnesses, proof.StoreID); {
	case isWitness && witness.ExcusedBootID == proof.BootID:
		return true
	case err != nil, isWitness && proof.IsAnswer:
		s.reportDamage(proof.Err)
	case isWitness:
		// This node dials it, which makes it compare first.
		s.transport.GetPeer(proof.NodeID).Require()
	default:
		if err = s.checkNoSharedShard(proof); err == nil {
			// The next handshake finds the excuse.
			s.witnesses.refused.Delete(proof.NodeID)
			err = s.addWitnesses([]datadir.Witness{{StoreID: proof.StoreID, ExcusedBootID: proof.BootID}})
		}
		if err != nil {
			s.witnesses.warnings.Do(func() {
				s.logger.Error("refused a peer that has seen this store before the loss that trust-disks accepted; the peer may have the only copies of other "+
					"shards, so keep its data directory, and follow docs/runbooks/waiting-for-trust-disks.md", "peer_id", proof.NodeID, "error", errors.Join(proof.Err, err))
			})
		}
	}
	return false
}

// checkNoSharedShard fails if this store and the peer's have replicas of one shard, unless those are consistent.
func (s *store) checkNoSharedShard(proof transport.OldDiskProof) error {
	connection, err := s.config.Dial(s.node.LoadTopology().FindNode(proof.NodeID).GetClientAddress())
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(s.ctx, transport.ResponseTimeout)
	defer cancel()
	remote, err := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitLoad: true})
	if err != nil {
		return err
	}
	if remote.State != nodev1.NodeStatus_STATE_ACTIVE || remote.Node.GetStoreId() != proof.StoreID {
		return fmt.Errorf("the peer reports store %016x in state %s, expected the active store %016x", remote.Node.GetStoreId(), remote.State, proof.StoreID)
	}
	local := &nodev1.NodeStatus{}
	if err := s.addReplicaStatus(ctx, local); err != nil {
		return err
	}
	for _, replica := range remote.Replicas {
		if slices.ContainsFunc(local.Replicas, func(own *nodev1.ReplicaStatus) bool {
			return own.ShardId == replica.ShardId && !areReplicasConsistent(own, replica)
		}) {
			s.witnesses.refused.Store(proof.NodeID, true)
			return fmt.Errorf("both stores have a replica of shard %d", replica.ShardId)
		}
	}
	return nil
}

// areReplicasConsistent reports whether two replicas are in one history, and have caught up in one term, or one is a learner to the other.
func areReplicasConsistent(own, remote *nodev1.ReplicaStatus) bool {
	hasLearner := func(membership *nodev1.Membership, replicaID uint64) bool {
		return slices.ContainsFunc(membership.GetMembers(), func(member *nodev1.Member) bool { return member.ReplicaId == replicaID && member.Learner })
	}
	return own.Membership.GetHistoryNumber() == remote.Membership.GetHistoryNumber() && (own.CaughtUp && remote.CaughtUp && own.Term == remote.Term ||
		hasLearner(own.Membership, remote.ReplicaId) || hasLearner(remote.Membership, own.ReplicaId))
}
