package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// evidence is a replica's progress toward its entry in the marker.
type evidence struct {
	// Once isSubmitted, ticket covers the appends that made the disk current.
	isSubmitted, isMarked bool
	ticket                uint64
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

func (v *service) TrustDisk(ctx context.Context, request *nodev1.TrustDiskRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.StoreId != s.identity.StoreId {
			return nil, fmt.Errorf("%w: the request names store %016x, but the node has store %016x", consensus.ErrRefused, request.StoreId, s.identity.StoreId)
		}
		for _, w := range s.workers {
			if _, err := callWorker(ctx, w, func() (struct{}, error) {
				for _, hosted := range w.replicas {
					if slices.Contains(request.ShardIds, hosted.GetShard()) && hosted.TrustDisk() {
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
