package node

import (
	"slices"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

// clearTailLoss waits until every replica has caught up with what the log's lost frames may have acknowledged.
// A frame has one checksum, so any shard may have had records in them.
func (s *store) clearTailLoss() {
	if s.log.GetTailLoss() != logstore.TailLossNone && s.waitForCurrentReplicas() {
		s.log.ClearTailLoss()
	}
}

// waitForCurrentReplicas returns false if the store closes first.
func (s *store) waitForCurrentReplicas() bool {
	for _, w := range s.workers {
		for {
			if isCurrent, _ := callWorker(s.ctx, w, w.hasOnlyCurrentReplicas); isCurrent {
				break
			} else if clock.Sleep(s.ctx, consensus.TickInterval) != nil {
				return false
			}
		}
	}
	return true
}

func (w *worker) hasOnlyCurrentReplicas() (bool, error) {
	return len(w.unloaded) == 0 && !slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool { return !hosted.evidence.isMarked }), nil
}

// labelWhenCurrent labels a store that has no label yet. After a full disk, the next start tries again.
func (s *store) labelWhenCurrent() {
	d := s.node.directory
	isLabeled, err := d.HasStoreLabel(s.identity.StoreId)
	if err == nil && !isLabeled && s.waitForCurrentReplicas() {
		err = d.AddStoreLabels(s.identity.StoreId)
	}
	if err := disk.IgnoreFullDisk(err); err != nil {
		s.fail(err)
	}
}
