package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Where the damaged blocks of all replicas overlap, none can stream its records. A repair then
// merges what each can still read, one page at a time. See journal/overlapping-damage.md.

// repairPageSize is exceeded by at most one record.
const repairPageSize = 1 << 20

// readRepairPage also serves a replica that is behind the request, or not loaded, if the request has allows_damage.
func (s *store) readRepairPage(ctx context.Context, request *nodev1.ReplicaRequest) (page *nodev1.RepairPage, err error) {
	if err := s.checkShard(request.ShardId); err != nil {
		return nil, err
	}
	if !request.Repair.GetAllowsDamage() {
		if err := s.transfers.WaitUntilApplied(ctx, request); err != nil {
			return nil, err
		}
	}
	err = s.transfers.RunInSendSlot(ctx, func() (err error) {
		page, err = s.readLoadedPage(ctx, request)
		if errors.Is(err, consensus.ErrRefused) && request.Repair.GetAllowsDamage() {
			page, err = s.readUnloadedPage(ctx, request)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	page.Checksum, err = snapshot.ComputePageChecksum(page)
	return page, err
}

func (s *store) readLoadedPage(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RepairPage, error) {
	return s.engine.ReadRepairPage(ctx, keyspace.GetSpan(request.ShardId, s.shardCount), repairPageSize, func() (*nodev1.AppliedState, *engine.View, error) {
		source, err := s.transfers.CaptureRequested(request)
		return source.State, source.View, err
	})
}

// fetchPages omits the sources that fail, such as those of earlier releases. Fewer pages decide fewer keys.
func (r *repair) fetchPages(ctx context.Context, sources []*nodev1.Member, position *nodev1.Repair) (pages []*nodev1.RepairPage) {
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
	for _, source := range r.listConnectedSources(sources) {
		if err := r.callSource(ctx, source, position, fetchPage); err != nil {
			r.store.logger.Debug("a source of a repair has sent no page", "shard", r.shard, "peer_node_id", source.NodeId, "error", err)
		}
	}
	return pages
}

func isEmptyPage(page *nodev1.RepairPage) bool { return !page.IsLast && len(page.Entries) == 0 }

// mergePages takes the pages of loaded replicas. If those decide no key, it adds the replicas that are behind or not loaded.
func (r *repair) mergePages(ctx context.Context, pages []*nodev1.RepairPage, position []byte) *nodev1.RepairPage {
	if merged := snapshot.MergePages(pages, position); !isEmptyPage(merged) || len(pages) == 0 {
		return merged
	}
	newest := slices.MaxFunc(pages, func(a, b *nodev1.RepairPage) int { return cmp.Compare(a.State.Index, b.State.Index) })
	return snapshot.MergePages(append(pages, r.fetchUnloadedPages(ctx, newest.State, position)...), position)
}

// addMergedPage adds the next records that the sources decide together, and reports whether those were the last.
func (r *repair) addMergedPage(ctx context.Context) (isComplete bool, _ error) {
	position := r.getPosition()
	pages := r.fetchPages(ctx, r.sources, &nodev1.Repair{LastKey: position})
	pages = slices.DeleteFunc(pages, func(page *nodev1.RepairPage) bool { return r.acceptState(ctx, page.State) != nil })
	merged := r.mergePages(ctx, pages, position)
	for _, entry := range merged.Entries {
		if r.mergedKey = entry.Key; len(entry.Record) > 0 {
			if err := r.installer.Add(entry.Key, entry.Record); err != nil {
				return false, err
			}
		}
	}
	return merged.IsLast, nil
}
