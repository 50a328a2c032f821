package node

import (
	"cmp"
	"context"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type backupService struct {
	nodev1.UnimplementedBackupServer
	node *Node
}

// GetBackupService returns the implementation of the Backup service.
func (n *Node) GetBackupService() nodev1.BackupServer { return &backupService{node: n} }

func (v *backupService) RetainLog(ctx context.Context, request *nodev1.RetainLogRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(_ context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		err := s.checkClusterID(request.ClusterId)
		for shard := range request.Indexes {
			err = cmp.Or(err, s.checkShard(shard))
		}
		if err != nil {
			return nil, err
		}
		return &nodev1.Empty{}, s.log.SetReaderIndexes(request.ReaderId, request.Indexes)
	})
}
