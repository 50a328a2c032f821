package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runWithoutWorkload ends the workload and its short TTLs, because its model has no steps.
func runWithoutWorkload(t *testing.T, scenario func(s *simulation)) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		scenario(s)
	})
}

// rebootAll cuts the power of all nodes, and starts them with wall clocks that are off by offset.
func (s *simulation) rebootAll(offset time.Duration) {
	s.crashNodes(simdisk.PowerLoss, s.nodes...)
	setClocks(offset, s.nodes...)
	s.startNodes()
	s.waitUntilHealthy()
}

// requireClusterTime allows for the age of the stored time and for the downtime.
func (s *simulation) requireClusterTime(expectedOffset time.Duration, awaitsAcceptance bool) {
	s.t.Helper()
	for _, machine := range s.nodes {
		status := machine.requireStatus()
		require.InDelta(s.t, time.Now().Add(expectedOffset).UnixMilli(), status.ClusterTimeMs, clock.MaxDeviationMs, machine.host)
		require.Equal(s.t, awaitsAcceptance, status.AwaitsAcceptClock, machine.host)
	}
}

func TestStoredTime_LimitsTheWallClocksOfAStartOfAllNodes(t *testing.T) {
	for offset, isBelieved := range map[time.Duration]bool{14 * time.Minute: true, 16 * time.Minute: false, 8 * time.Hour: false, -time.Minute: false} {
		t.Run(offset.String(), func(t *testing.T) {
			runWithoutWorkload(t, func(s *simulation) {
				requireReplay, key := s.applyPayment(), s.putToken(15*time.Minute)
				s.rebootAll(offset)
				if isBelieved {
					s.requireClusterTime(offset, false)
				} else {
					s.requireClusterTime(0, true)
					setClocks(0, s.nodes...)
					// A node polls one other per second, and needs most of their wall clocks.
					time.Sleep(time.Duration(len(s.nodes)/2+1) * time.Second)
					s.requireClusterTime(0, false)
				}
				s.requireExactTTL()
				requireReplay()
				require.Equal(s.t, "token", s.readValue(key))
			})
		})
	}
}

func TestStoredTime_ServesExactlyOnceAndShortensNoTTLAfterALongOutage(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		// The running clients count downtime, so their estimates of cluster time are ahead by that afterwards.
		const outage, downtime = time.Hour, 5 * time.Minute
		requireReplay, earlierKey := s.applyPayment(), s.putToken(outage/2)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		time.Sleep(downtime)
		s.rebootAll(outage - downtime)
		// No process is left that has seen the start of all nodes.
		for _, machine := range s.nodes {
			machine.crashProcess(simdisk.ProcessCrash)
			machine.startProcess()
			s.waitUntilHealthy()
		}
		s.requireClusterTime(-downtime, true)
		status := s.requireClusterStatus()
		require.True(s.t, status.Healthy)
		require.Contains(s.t, status.Health.Problems[0].Advice, "onelog accept-clock")

		requireReplay()
		require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour))
		require.Equal(s.t, "token", s.readValue(earlierKey))
		s.requireFullTTL(s.acceptWallClocks)
		s.requireClusterTime(outage-downtime, false)
		require.Empty(s.t, s.readValue(earlierKey))
		requireReplay()
		require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour))
	})
}

// A machine without a hardware clock boots with the time of its stop, which agrees with the stored time.
func TestStoredTime_ShortensNoTTLBesideLateWallClocks(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		const outage = time.Hour
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		setClocks(outage, s.nodes[2:]...)
		s.startNodes()
		s.waitUntilHealthy()
		s.requireClusterTime(0, true)
		require.Regexp(t, `differ from it by (59m|1h0m)`, s.requireClusterStatus().Health.Problems[0].Details[0])
		s.requireFullTTL(func() { s.acceptClocks(outage) })
		s.requireClusterTime(outage, false)
	})
}

func TestStoredTime_OfNodesThatMissedAStepDecidesNoStart(t *testing.T) {
	for _, step := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runWithoutWorkload(t, func(s *simulation) {
				s.acceptClocks(-step)
				s.crashNodes(simdisk.PowerLoss, s.nodes[:2]...)
				s.acceptClocks(0)
				// A write that first goes to a stopped node would end as unknown after the step.
				s.readValue(s.getKey(testedShard, "absent"))
				key := s.putToken(time.Hour)
				s.rebootAll(0)
				s.requireClusterTime(0, false)
				require.Equal(s.t, "token", s.readValue(key))
			})
		})
	}
}

// The shard has no entry from the later time, and nobody measures the delay of the call.
func TestStoredTime_LetsNoHeldCallApplyAgainAfterAStartWithEarlierClocks(t *testing.T) {
	t.Parallel()
	runBubble(t, newOptions(), func(s *simulation) {
		const step, retention = 75 * time.Second, 10 * time.Second
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		s.rebootAll(step)
		repeat := newIncrement(s.getKey(testedShard, "balance"))
		repeat.Idempotency = newIdempotency(0, retention)
		held := repeat.CloneVT()
		held.RetryDeadlineMs = uint64(time.Now().Add(step + request.MinRetryDuration).UnixMilli())
		s.rebootAll(0)
		s.applyRequest(repeat)
		for endTime := time.Now().Add(retention + request.MinRetryDuration + 24*time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
			s.applyRequest(newIncrement(s.getKey(testedShard, "other")))
		}
		err := s.nodes[0].sendOnNewStream(s.ctx, held)
		require.Equal(s.t, "1", s.readValue(repeat.Operations[0].Key))
		require.ErrorIs(s.t, err, client.ErrUnknown)
	})
}

func TestStoredTime_IsKeptOnFullDisksWithFewWrites(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		exhaustDisks(s.nodes)
		var writeCount atomic.Int64
		s.nodes[0].setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindWrite && strings.Contains(operation.Path, "cluster-time") {
				writeCount.Add(1)
			}
			return nil
		})
		time.Sleep(time.Minute)
		require.InDelta(s.t, 24, writeCount.Load(), 2)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		restoreDisks(s.nodes)
		s.rebootAll(8 * time.Hour)
		s.requireClusterTime(0, true)
	})
}

func (s *simulation) stopWithPreviousStoredTime() {
	const path, previousPayloadSize = dataDirectory + "/cluster-time", 24
	s.crashNodes(simdisk.PowerLoss, s.nodes...)
	for _, machine := range s.nodes {
		fs := machine.getDisk().Mount()
		payload, err := disk.ReadInPlace(fs, path)
		require.NoError(s.t, err)
		require.NoError(s.t, disk.WriteInPlace(fs, path, payload[:previousPayloadSize]))
	}
}

func TestStoredTime_OfThePreviousReleaseBelievesAShortOutage(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		s.stopWithPreviousStoredTime()
		s.rebootAll(14 * time.Minute)
		s.requireClusterTime(14*time.Minute, false)
	})
}

// A stop right after a start must not leave the flag, which would keep the next start from believing the wall clocks.
func TestHasEarlyTTLs_IsUnsetOnceAClusterWithRightClocksIsHealthy(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 7, 3
	t.Parallel()
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		for minuteCount := range time.Duration(3) {
			s.rebootAll((minuteCount + 1) * time.Minute)
			s.requireClusterTime((minuteCount+1)*time.Minute, false)
		}
	})
}

// Release 992f56b7 may have started TTLs at that time, and no upgraded node has seen whether it did.
func TestStoredTime_OfThePreviousReleaseRefusesAStepForward(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		key := s.putToken(10 * time.Minute)
		s.stopWithPreviousStoredTime()
		for range 2 {
			s.rebootAll(time.Hour)
			require.ErrorContains(s.t, s.acceptWallClocksWith(cluster.AcceptOptions{}), "--end-early-ttls")
			// The command of that release has no check of its own.
			for _, machine := range s.nodes {
				_, err := machine.getService().AcceptWallClock(s.ctx, &nodev1.AcceptWallClockRequest{})
				require.ErrorContains(s.t, err, "--end-early-ttls")
			}
			time.Sleep(10 * time.Second)
			require.Equal(s.t, "token", s.readValue(key))
		}
		require.NoError(s.t, s.acceptWallClocksWith(cluster.AcceptOptions{EndsEarlyTTLs: true}))
		s.requireClusterTime(time.Hour, false)
	})
}

func TestStoredTime_ThatIsUnreadableComesFromThePeers(t *testing.T) {
	runWithoutWorkload(t, func(s *simulation) {
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.nodes[1:] {
			require.NoError(s.t, disk.ReplaceFile(machine.getDisk().Mount(), dataDirectory+"/cluster-time", make([]byte, 2*disk.BlockSize)))
		}
		s.rebootAll(8 * time.Hour)
		s.requireClusterTime(0, true)
	})
}
