package sim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// After a reboot a voter needs the logs of three others, and only two others still have their disks.
func TestRestore_ServesIfVotersCannotCompareTheirDisks(t *testing.T) {
	t.Parallel()
	runBubble(t, newOptions(), func(s *simulation) {
		source, directory := clustertest.StartSimulatedNode(s.t, s.options.shardCount), backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}
		_, err := source.Client.Put(s.ctx, "restored", []byte("value"))
		require.NoError(s.t, err)
		_, err = backup.Create(s.newAdminContext(), source.Admin, directory, nil)
		require.NoError(s.t, err)

		s.startNodes()
		options := backup.RestoreOptions{Cluster: s.newInitOptions(s.adminDialer.Dial)}
		ctx, interrupt := context.WithCancel(s.newAdminContext())
		defer interrupt()
		_, err = backup.Restore(ctx, directory, backup.RestoreOptions{Cluster: options.Cluster, OnInstall: func(int, int) { interrupt() }})
		require.Error(s.t, err)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.nodes[3:] {
			s.monitor.allowDamage(machine)
			machine.loseDisk()
		}
		s.startNodes()
		_, err = backup.Restore(s.newAdminContext(), directory, options)
		require.NoError(s.t, err)
		s.requireLinearizableValue([]byte("restored"), "value", s.nodes[:3]...)
		s.waitUntilHealthy()
		s.startWorkload()
	})
}
