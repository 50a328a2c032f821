package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/transport"
)

// witnessList keeps the file of a store that an operator has trusted. A witness is a peer's store that has compared its sighting
// at or after the last trust, and so has seen none of the positions whose loss the operator accepted.
//
// Invariant: a position that the log lacks makes a trusted store damaged only if a witness presents it, and has accepted this
// store's sighting of it: another copy of its disk has the same store ID. Any other peer is only refused, because the store has
// the only copies of the later writes.
type witnessList struct {
	// fileLock serializes the changes of the file.
	fileLock *semaphore.Weighted
	wake     chan struct{}
	warnings rate.Sometimes
}

func (l *witnessList) initialize() {
	l.fileLock, l.wake, l.warnings.Interval = semaphore.NewWeighted(1), make(chan struct{}, 1), 10*time.Second
}

func (s *store) listConnectedStores() (storeIDs []uint64) {
	for _, descriptor := range s.node.LoadTopology().Nodes {
		if descriptor.Id == s.identity.NodeId {
			continue
		}
		if storeID := s.transport.GetPeer(descriptor.Id).GetVerifiedStoreID(); storeID != 0 {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

// recordTrust makes the connected peers the only witnesses.
func (s *store) recordTrust(ctx context.Context) error {
	if err := s.witnesses.fileLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.witnesses.fileLock.Release(1)
	return s.node.directory.WriteTrust(s.listConnectedStores())
}

// trackWitnesses adds the peers of new connections to the witnesses of a trusted store.
func (s *store) trackWitnesses() {
	for {
		select {
		case <-s.witnesses.wake:
		case <-s.ctx.Done():
			return
		}
		if err := s.addWitnesses(); err != nil && !errors.Is(err, os.ErrNotExist) && s.ctx.Err() == nil {
			s.logger.Warn("cannot record the peers of the trusted store", "error", err)
		}
	}
}

func (s *store) addWitnesses() error {
	if err := s.witnesses.fileLock.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.witnesses.fileLock.Release(1)
	known, err := s.node.directory.ReadTrust()
	if err != nil {
		return err
	}
	added := slices.DeleteFunc(s.listConnectedStores(), func(storeID uint64) bool { return slices.Contains(known, storeID) })
	if len(added) == 0 {
		return nil
	}
	return s.node.directory.WriteTrust(append(known, added...))
}

// handleOldDisk follows the refusal of a peer that has seen a position which the log lacks.
func (s *store) handleOldDisk(proof transport.OldDiskProof) {
	witnesses, err := s.node.directory.ReadTrust()
	switch isWitness := slices.Contains(witnesses, proof.StoreID); {
	case err != nil, isWitness && proof.IsAnswer:
		s.reportDamage(proof.Err)
	case isWitness:
		// This node dials it, which makes it compare first.
		s.transport.GetPeer(proof.NodeID).Require()
	default:
		s.witnesses.warnings.Do(func() {
			s.logger.Error("refused a peer that has seen this store before the loss that trust-disks accepted; the peer may have the only copies of "+
				"other shards, so keep its data directory, and follow docs/runbooks/waiting-for-trust-disks.md", "peer_id", proof.NodeID, "error", proof.Err)
		})
	}
}
