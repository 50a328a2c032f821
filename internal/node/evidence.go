package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// evidence is a replica's progress toward its entry in the marker.
type evidence struct {
	// Once isSubmitted, ticket covers the appends that made the disk current.
	isSubmitted, isMarked bool
	ticket                uint64
	// isCreated is set if this process has created the replica, so that no exchange of directories concerns it.
	isCreated bool
}

// updateMarker marks a shard once the state that makes its disk current is
// durable, and reports whether it waits for that.
func (w *worker) updateMarker(hosted *hostedReplica) (isPending bool) {
	e := &hosted.evidence
	if e.isMarked || !hosted.IsDiskCurrent() {
		return false
	}
	if !e.isSubmitted {
		e.isSubmitted, e.ticket = true, w.submitBatch()
	}
	if e.isMarked = e.ticket <= w.store.log.GetDurableTicket(); e.isMarked {
		w.store.config.Marker.SetCurrent(hosted.GetShard())
	}
	return !e.isMarked
}

// getPossibleLoss returns whether the log may lack entries that this store has acknowledged. A former store that
// returns is under that suspicion, because the directory was exchanged twice, and peers may have been rebuilt meanwhile.
func (s *store) getPossibleLoss() logstore.TailLoss {
	own, storeID := s.node.LoadTopology().FindNode(s.identity.NodeId), s.identity.StoreId
	recorded := own.GetFormerPositions()[storeID]
	switch {
	// The disk's own topology does not show its replacement.
	case !s.hasQueriedTopologies():
		return logstore.TailLossCertain
	case recorded != nil && !s.log.ContainsPosition(logstore.Position{BootNumber: recorded.BootNumber, BootID: recorded.BootId, Offset: recorded.Offset}):
		return logstore.TailLossCertain
	case own != nil && (own.StoreId != storeID || own.HasReturnedStore):
		return max(logstore.TailLossPossible, s.log.GetTailLoss())
	}
	return s.log.GetTailLoss()
}

func (s *store) getLogPosition() *nodev1.LogPosition {
	position := s.log.GetPosition()
	return &nodev1.LogPosition{BootNumber: position.BootNumber, BootId: position.BootID, Offset: position.Offset}
}

// getEpochTime returns the zero time for a format version without epochs, in which only the metadata group is trusted.
func (s *store) getEpochTime() time.Time {
	if format.GetVersion(s.node.LoadTopology()) < format.EpochVersion {
		return time.Time{}
	}
	return time.UnixMilli(s.config.Clock.GetUnixMilli())
}

func (v *service) TrustDisk(ctx context.Context, request *nodev1.TrustDiskRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.StoreId != s.identity.StoreId {
			return nil, fmt.Errorf("%w: the request names store %016x, but the node has store %016x", consensus.ErrRefused, request.StoreId, s.identity.StoreId)
		}
		hasDataShard := slices.ContainsFunc(request.ShardIds, func(shardID uint32) bool { return shardID != keyspace.MetadataShard })
		if version := format.GetVersion(s.node.LoadTopology()); hasDataShard && version < format.EpochVersion {
			return nil, fmt.Errorf(`%w: format version %d has no new history for a trusted disk: run "onelog trust-disks" of this node's release, `+
				`which raises it, or see "onelog backup --from-survivors"`, consensus.ErrRefused, version)
		}
		if err := s.recordTrust(ctx); err != nil {
			return nil, fmt.Errorf("record the trust: %w", err)
		}
		if hasDataShard {
			if err := s.raiseTrustNumber(ctx); err != nil {
				return nil, fmt.Errorf("raise the trust number: %w", err)
			}
		}
		for _, w := range s.workers {
			if _, err := callWorker(ctx, w, func() (struct{}, error) {
				for _, hosted := range w.replicas {
					if epochTime := s.getEpochTime(); slices.Contains(request.ShardIds, hosted.GetShard()) && hosted.TrustDisk(epochTime) {
						hosted.awaitsEpoch = epochTime.IsZero()
						s.logger.Warn("trusting the disk without evidence, at an operator's request", "shard", hosted.GetShard())
					}
				}
				return struct{}{}, nil
			}); err != nil {
				return nil, err
			}
		}
		return &nodev1.Empty{}, nil
	})
}
