package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestAcceptReplacement_SucceedsOnlyOnceTheNodeHasANewStore(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine, logPath := s.nodes[0], dataDirectory+"/"+datadir.LogName
		storeID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		require.NoError(s.t, disk.ReplaceFile(machine.getDisk().Mount(), logPath+"/store-0123456789abcdef", nil))
		machine.startProcess()
		admin := s.requireAdminClient(s.adminDialer.Dial)
		err := admin.AcceptReplacement(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 15 * time.Second}), machine.id)
		require.ErrorContains(s.t, err, "belongs to store-0123456789abcdef; restart the node with its own volume, or empty this one")

		machine.crashProcess(simdisk.ProcessCrash)
		require.NoError(s.t, machine.getDisk().Mount().RemoveAll(logPath))
		machine.startProcess()
		require.NoError(s.t, admin.AcceptReplacement(s.newAdminContext(), machine.id))
		status := machine.requireStatus()
		require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, status.State)
		require.NotEqual(s.t, storeID, status.Node.StoreId)
	})
}
