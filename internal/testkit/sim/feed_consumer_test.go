package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// largeWriteCount puts of writeLargeValues exceed the replay budget.
const largeWriteCount = 600

func (s *simulation) writeLargeValues(key []byte) {
	for range largeWriteCount {
		s.applyRequest(newPut(key, strings.Repeat("x", 8<<10)))
	}
}

func TestFeed_RetainsItsCursorOnReplicasThatAreNewerThanItsStart(t *testing.T) {
	options := newCopysetOptions()
	options.nodeCount, options.shardCount, options.retentionBudget = 8, 1, 64<<20
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		admin, replica := s.requireAdminClient(s.adminDialer.Dial), feedtest.NewReplica()
		stopFeed := runInBackground(s.ctx, func(ctx context.Context) {
			_ = s.readFeedUntil(ctx, replica, client.FeedOptions{}, func(*onelogv1.ChangeBatch) bool { return false })
		})
		defer stopFeed()
		time.Sleep(15 * time.Second)
		leader := s.monitor.findLatestLeader(testedShard)
		followerIDs := slices.DeleteFunc(slices.Clone(admin.GetTopology().Shards[testedShard].NodeIds), func(id uint32) bool { return s.nodes[id-1] == leader })
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: followerIDs})
		}))
		require.NoError(s.t, admin.WaitForMoves(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: time.Minute}), func(cluster.Progress) {}))
		time.Sleep(20 * time.Second)
		stopFeed()
		s.writeLargeValues(s.getKey(testedShard, "large"))
		time.Sleep(5 * time.Second)
		s.crashNodes(simdisk.ProcessCrash, leader)
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		require.Equal(s.t, largeWriteCount, replica.ChangeCount)
		leader.startProcess()
		require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
	})
}
