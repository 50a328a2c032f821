package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// spreadClocks puts the clocks at -6, -6, 0, 6 and 6 s, which leaves cluster time as it is.
func (s *simulation) spreadClocks() {
	setClocks(-6*time.Second, s.nodes[:2]...)
	setClocks(6*time.Second, s.nodes[3:]...)
	// The steps stand in for a drift. accept-clock would refuse these wall clocks.
	for _, machine := range s.nodes {
		_, err := machine.getService().AcceptWallClock(s.ctx, &nodev1.AcceptWallClockRequest{})
		require.NoError(s.t, err)
	}
}

func TestTTL_IsNotShortenedByClocksOnBothSidesOfClusterTime(t *testing.T) {
	for name, fault := range map[string]func(s *simulation){
		"failure": func(s *simulation) {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[1:3]...)
			// The wall clock completes the majority that outvotes the steady clock.
			setClocks(6*time.Second, s.nodes[0])
		},
		"restart": func(s *simulation) {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
			s.nodes[0].startProcess()
		},
		"reboot": func(s *simulation) {
			s.crashNodes(simdisk.PowerLoss, s.nodes[:3]...)
			s.startNodes()
		},
	} {
		options := newOptions()
		options.keepsMarkers = name != "reboot"
		t.Run(name+"/earlier TTL", func(t *testing.T) {
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				s.requireFullTTL(func() {
					s.spreadClocks()
					time.Sleep(4 * time.Second)
					fault(s)
				})
			})
		})
		t.Run(name+"/later TTL", func(t *testing.T) {
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				s.spreadClocks()
				// No clock has stepped back yet.
				time.Sleep(time.Second)
				s.requireFullTTL(func() { fault(s) })
			})
		})
	}
}
