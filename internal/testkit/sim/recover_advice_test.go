package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The metadata group keeps three of five voters, which cannot elect a leader after a reboot.
func TestRecover_NamesTrustDisksIfTheMetadataGroupWaits(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		_, lost := s.selectReplicaNodes(2, 2)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.monitor.allowRecovery(lost...)
		for _, machine := range s.getOtherNodes(lost...) {
			machine.startProcess()
		}
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.ErrorContains(s.t, s.recoverShards(admin, lost...), "onelog trust-disks")
		_, err := admin.TrustDisksUntilLed(s.newAdminContext(), admin.TakeSurvey(s.ctx), []uint32{0})
		require.NoError(s.t, err)
		require.NoError(s.t, s.recoverShards(admin, lost...))
		s.startNodes()
	})
}

func TestAcceptReplacement_FailsForAKeptStore(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, key []byte) {
		s.startNodes()
		s.requireStoresAreKept(lost...)
		require.ErrorContains(s.t, s.requireAdminClient(s.adminDialer.Dial).AcceptReplacement(s.newAdminContext(), lost[0].id), "the store is kept")
		requireLostSideAfterRecovery(s, key)
	})
}
