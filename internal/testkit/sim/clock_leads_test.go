package sim

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// advanceTwoClocks puts the steady clocks of the first two nodes, and then all wall clocks, 8 s ahead.
func (s *simulation) advanceTwoClocks() {
	setClocks(8*time.Second, s.nodes[:2]...)
	s.acceptWallClocks()
	time.Sleep(2 * time.Second)
	setClocks(8*time.Second, s.nodes...)
}

// exhaustDisks leaves no free space, whichever files the nodes delete, until restoreDisks.
func exhaustDisks(machines []*simNode) {
	for _, machine := range machines {
		machine.fillDisk(-machine.getDisk().GetUsedBytes())
	}
}

// failClockLeadWrites lasts until restoreDisks.
func failClockLeadWrites(machines []*simNode) {
	for _, machine := range machines {
		machine.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindWrite || !strings.Contains(operation.Path, "clock-leads") {
				return nil
			}
			if current := machine.getProcess(); current != nil {
				current.mayFail.Store(true)
			}
			return syscall.EIO
		})
	}
}

func restoreDisks(machines []*simNode) {
	for _, machine := range machines {
		machine.restoreDiskSpace()
		machine.setInterceptor(nil)
	}
}

func TestTTL_IsNotShortenedByARunWhoseDiskRefusesWrites(t *testing.T) {
	for name, refuseWrites := range map[string]func([]*simNode){"no_space": exhaustDisks, "io_error": failClockLeadWrites} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				rebooted := s.nodes[2:]
				s.requireFullTTL(func() {
					s.advanceTwoClocks()
					s.crashNodes(simdisk.PowerLoss, rebooted...)
					refuseWrites(rebooted)
					s.startNodes()
					time.Sleep(3 * time.Second)
					s.crashNodes(simdisk.PowerLoss, rebooted...)
					restoreDisks(rebooted)
					s.startNodes()
				})
			})
		})
	}
}

func TestReboot_KeepsClusterTimeIfTheClocksHaveDivergedOnFullDisks(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		rebooted := s.nodes[2:]
		exhaustDisks(rebooted)
		s.advanceTwoClocks()
		s.crashNodes(simdisk.PowerLoss, rebooted...)
		restoreDisks(rebooted)
		s.startNodes()
		s.waitUntilHealthy()
		time.Sleep(time.Second)
		require.InDelta(s.t, time.Now().UnixMilli(), rebooted[0].requireStatus().ClusterTimeMs, 500)
	})
}

func TestClockLeads_StopANodeWhoseDiskFailsToStoreThem(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		failClockLeadWrites(s.nodes[4:])
		s.advanceTwoClocks()
		require.Contains(s.t, s.nodes[4].getExitErrors(), "store the leads of the peers' clocks")
		restoreDisks(s.nodes[4:])
	})
}

func TestClockLeads_AreReplacedByAStartThatCannotReadThem(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		machine := s.nodes[4]
		s.crashNodes(simdisk.PowerLoss, machine)
		var hasFailedRead atomic.Bool
		machine.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindRead || !strings.HasSuffix(operation.Path, "clock-leads") {
				return nil
			}
			hasFailedRead.Store(true)
			return syscall.EIO
		})
		s.startNodes()
		s.waitUntilHealthy()
		require.True(s.t, hasFailedRead.Load())
		require.NotContains(s.t, machine.getExitErrors(), "clock-leads")
		machine.setInterceptor(nil)
	})
}
