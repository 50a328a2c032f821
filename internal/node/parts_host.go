package node

import (
	"cmp"
	"context"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/node/parts"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// GetArchiveService returns the service by which the node writes and reads its parts of backups.
func (n *Node) GetArchiveService() nodev1.ArchiveServer {
	return &parts.Service{
		Location: n.config.BackupLocation, FS: cmp.Or(n.config.BackupFS, disk.NewOS()),
		RunOnStore: func(ctx context.Context, job func(context.Context, parts.Store) error) error {
			_, err := runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
				return nil, job(ctx, parts.Store{
					Transfers: s.transfers, Topology: n.LoadTopology(), ShardCount: s.shardCount,
					// The replicas of a restore take no writes yet, so their memtables are empty.
					Replay: archive.ReplayOptions{MemoryBytes: s.config.MemtableBudget / 2, CreateScratchFile: func() (archive.ScratchFile, error) {
						return s.engine.CreateScratchFile()
					}},
				})
			})
			return err
		},
	}
}
