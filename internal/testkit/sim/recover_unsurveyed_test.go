package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The monitor reports an unnamed store that is fenced.
func TestRecover_ListsAnUnnamedStoreUntilItReturns(t *testing.T) {
	for name, metadataCount := range map[string]int{"metadata_survives": 0, "metadata_is_replaced": 5} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newFleetOptions(10).keepMarkers(), func(s *simulation) {
				getTopology := func() *nodev1.Topology { return s.requireAdminClient(s.adminDialer.Dial).GetTopology() }
				shard, placed := s.selectReplicaNodes(5, metadataCount)
				lost, unnamed := placed[:3], s.getOtherNodes(placed...)[0]
				status := unnamed.requireStatus()
				s.crashNodes(simdisk.ProcessCrash, unnamed, lost[0], lost[1], lost[2])
				s.monitor.allowRecovery(lost...)
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				unsurveyed, replica := getTopology().Unsurveyed, status.Replicas[len(status.Replicas)-1]
				require.Equal(s.t, []uint64{status.Node.StoreId}, unsurveyed.GetStoreIds())
				require.Equal(s.t, replica.Membership.Version, unsurveyed.MembershipVersions[replica.ShardId])
				require.Zero(s.t, unsurveyed.MembershipVersions[shard])
				s.startNodes()
				s.waitUntil(recoveryTimeout, "the check of the unnamed store", func() error {
					if remaining := getTopology().Unsurveyed; remaining != nil {
						return fmt.Errorf("the topology has %v", remaining)
					}
					return nil
				})
				require.NotContains(s.t, getTopology().LostStoreIds, status.Node.StoreId)
			})
		})
	}
}
