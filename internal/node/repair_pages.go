package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Where the damaged blocks of all replicas overlap, none can stream its records. A repair then
// merges what each can still read, one page at a time. See journal/overlapping-damage.md.

// repairPageSize is exceeded by at most one record.
const repairPageSize = 1 << 20

func (s *store) readRepairPage(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RepairPage, error) {
	if err := s.waitUntilApplied(ctx, request); err != nil {
		return nil, err
	}
	if err := s.snapshots.sendSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.snapshots.sendSlots.Release(1)
	page, err := s.engine.ReadRepairPage(ctx, keyspace.GetSpan(request.ShardId, s.shardCount), repairPageSize, func() (*nodev1.AppliedState, *engine.View, error) {
		source, err := s.captureShard(request.ShardId, s.captureRequestedKeys(request))
		return source.state, source.view, err
	})
	if err != nil {
		return nil, err
	}
	page.Checksum, err = snapshot.ComputePageChecksum(page)
	return page, err
}

// fetchPages omits the sources that fail, such as those of earlier releases. Fewer pages decide fewer keys.
func (r *repair) fetchPages(ctx context.Context, position []byte) (pages []*nodev1.RepairPage) {
	fetchPage := func(ctx context.Context, _ context.CancelCauseFunc, client nodev1.NodeClient, request *nodev1.ReplicaRequest) error {
		ctx, cancel := context.WithTimeout(ctx, progressTimeout)
		defer cancel()
		page, err := client.ReadRepairPage(ctx, request)
		if err != nil {
			return err
		}
		r.receivedBytes += int64(page.SizeVT())
		if checksum, err := snapshot.ComputePageChecksum(page); err != nil || checksum != page.Checksum || page.State == nil {
			return errors.Join(err, fmt.Errorf("%w: the page has checksum %016x, expected %016x", snapshot.ErrDamaged, checksum, page.Checksum))
		}
		pages = append(pages, page)
		return nil
	}
	for _, source := range r.listConnectedSources() {
		if err := r.callSource(ctx, source, &nodev1.Repair{LastKey: position}, fetchPage); err != nil {
			r.store.logger.Debug("a source of a repair has sent no page", "shard", r.shard, "peer_node_id", source.NodeId, "error", err)
		}
	}
	return pages
}

// addMergedPage adds the next records that the sources decide together, and reports whether those were the last.
func (r *repair) addMergedPage(ctx context.Context) (isComplete bool, _ error) {
	position := r.getPosition()
	pages := slices.DeleteFunc(r.fetchPages(ctx, position), func(page *nodev1.RepairPage) bool { return r.acceptState(ctx, page.State) != nil })
	merged := snapshot.MergePages(pages, position)
	for _, entry := range merged.Entries {
		if r.mergedKey = entry.Key; len(entry.Record) > 0 {
			if err := r.installer.Add(entry.Key, entry.Record); err != nil {
				return false, err
			}
		}
	}
	return merged.IsLast, nil
}
