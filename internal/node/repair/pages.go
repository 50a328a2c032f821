package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Where the damaged blocks of all replicas overlap, none can stream its records. A repair then
// merges what each can still read, one page at a time. See journal/overlapping-damage.md.

// repairPageSize is exceeded by at most one record.
const repairPageSize = 1 << 20

// ReadPage takes a request for an existing shard. It also serves a replica that is behind the request, or not loaded, if the
// request has allows_damage.
func (s *Service) ReadPage(ctx context.Context, request *nodev1.ReplicaRequest) (page *nodev1.RepairPage, err error) {
	if !request.Repair.GetAllowsDamage() {
		if err := s.config.Transfers.WaitUntilApplied(ctx, request); err != nil {
			return nil, err
		}
	}
	err = s.config.Transfers.RunInSendSlot(ctx, func() (err error) {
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

func (s *Service) readLoadedPage(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RepairPage, error) {
	return s.config.Engine.ReadRepairPage(ctx, keyspace.GetSpan(request.ShardId, s.config.ShardCount), repairPageSize, func() (*nodev1.AppliedState, *engine.View, error) {
		source, err := s.config.Transfers.CaptureRequested(request)
		return source.State, source.View, err
	})
}

// fetchPages omits the sources that fail. Fewer pages decide fewer keys.
func (a *attempt) fetchPages(ctx context.Context, sources []*nodev1.Member, position *nodev1.Repair) (pages []*nodev1.RepairPage) {
	fetchPage := func(ctx context.Context, _ context.CancelCauseFunc, client nodev1.NodeClient, request *nodev1.ReplicaRequest) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.ProgressTimeout)
		defer cancel()
		page, err := client.ReadRepairPage(ctx, request)
		if err != nil {
			return err
		}
		a.receivedBytes += int64(page.SizeVT())
		if checksum, err := snapshot.ComputePageChecksum(page); err != nil || checksum != page.Checksum || page.State == nil {
			return errors.Join(err, fmt.Errorf("%w: the page has checksum %016x, expected %016x", snapshot.ErrDamaged, checksum, page.Checksum))
		}
		pages = append(pages, page)
		return nil
	}
	for _, source := range a.listConnectedSources(sources) {
		if err := a.callSource(ctx, source, position, fetchPage); err != nil {
			a.service.config.Logger.Debug("a source of a repair has sent no page", "shard", a.shard, "peer_node_id", source.NodeId, "error", err)
		}
	}
	return pages
}

func isEmptyPage(page *nodev1.RepairPage) bool { return !page.IsLast && len(page.Entries) == 0 }

// mergePages takes the pages of loaded replicas. If those decide no key, it adds the replicas that are behind or not loaded.
func (a *attempt) mergePages(ctx context.Context, pages []*nodev1.RepairPage, position []byte) *nodev1.RepairPage {
	if merged := snapshot.MergePages(pages, position); !isEmptyPage(merged) || len(pages) == 0 {
		return merged
	}
	newest := slices.MaxFunc(pages, func(x, y *nodev1.RepairPage) int { return cmp.Compare(x.State.Index, y.State.Index) })
	return snapshot.MergePages(append(pages, a.fetchUnloadedPages(ctx, newest.State, position)...), position)
}

// addMergedPage adds the next records that the sources decide together, and reports whether those were the last.
func (a *attempt) addMergedPage(ctx context.Context) (isComplete bool, _ error) {
	position := a.getPosition()
	pages := a.fetchPages(ctx, a.sources, &nodev1.Repair{LastKey: position})
	pages = slices.DeleteFunc(pages, func(page *nodev1.RepairPage) bool { return a.acceptState(ctx, page.State) != nil })
	merged := a.mergePages(ctx, pages, position)
	for _, entry := range merged.Entries {
		if a.mergedKey = entry.Key; len(entry.Record) > 0 {
			if err := a.installer.Add(entry.Key, entry.Record); err != nil {
				return false, err
			}
		}
	}
	return merged.IsLast, nil
}
