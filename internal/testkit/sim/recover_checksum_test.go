package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The recovered log uses the indexes of the previous one again, so verify could compare checksums of two histories.
func TestRecover_LeavesNoChecksumOfTheReplacedReplica(t *testing.T) {
	runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
		survivor, lost := s.nodes[0], s.nodes[2:]
		admin := s.requireAdminClient(s.adminDialer.Dial)
		verification := admin.VerifyShard(s.newAdminContext(), keyspace.MetadataShard)
		require.Equal(s.t, cluster.VerdictConsistent, verification.Verdict)
		getChecksum := func() error {
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			_, err := survivor.getService().GetChecksum(ctx, &nodev1.GetChecksumRequest{ShardId: keyspace.MetadataShard, Index: verification.Index})
			return err
		}
		require.NoError(s.t, getChecksum())

		s.loseMajority(lost...)
		require.NoError(s.t, s.recoverShards(admin, lost...))
		require.Error(s.t, getChecksum())
	})
}
