package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestReplacementDelay_ContinuesAcrossRestartsOfTheMetadataLeader(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replacementDelay = 6, 20*time.Second
	runIdleCluster(t, options, func(s *simulation) {
		admin := s.requireAdminClient(rpc.Dialer{Network: s.fabric.Start("operator")}.Dial)
		leader := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		target := s.getOtherNodes(leader)[0]
		target.crashProcess(simdisk.PowerLoss)
		// No period of leadership lasts for the delay.
		for range 4 {
			time.Sleep(16 * time.Second)
			leader.stopProcess()
			time.Sleep(time.Second)
			leader.startProcess()
		}
		require.Equal(s.t, nodev1.NodeDescriptor_STATE_DEAD, planner.FindNode(admin.TakeSurvey(s.ctx).Topology, target.id).State)
		target.startProcess()
	})
}
