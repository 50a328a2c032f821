package sim

import (
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

var strideFlag = flag.Int("sim.stride", 16, "test one in this many crash points, at an offset given by the seed; 1 tests all")

// crashPoint crashes one node before one of its disk mutations.
type crashPoint struct {
	*simulation
	operationNumber int
	mode            simdisk.CrashMode
	isReached       atomic.Bool
}

// armTarget starts to count the mutations of target. After the crash, the node
// restarts at once.
func (c *crashPoint) armTarget(target *simNode) {
	target.interceptNth(c.operationNumber,
		func(operation simdisk.Operation) bool { return operation.Kind.IsMutation() },
		func(operation simdisk.Operation) error {
			c.logEvent("crash point %d of %s: %s %s", c.operationNumber, target.host, operation.Kind, operation.Path)
			c.isReached.Store(true)
			target.crashProcess(c.mode)
			target.startProcess()
			return nil
		})
}

// runAtEveryCrashPoint repeats procedure with a crash at each later mutation,
// until procedure ends before its crash point. The cluster is idle during
// procedure, so that the mutations are those of the procedure.
func runAtEveryCrashPoint(t *testing.T, procedure func(c *crashPoint)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 1
	options.workload.GroupCount, options.workload.MaxValueSize = 1, 8<<10
	options.workload.MeanInterval = 20 * time.Millisecond
	t.Parallel()
	for _, mode := range []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.PowerLoss, simdisk.TornPowerLoss} {
		t.Run(mode.String(), func(t *testing.T) {
			t.Parallel()
			reachedCount := 0
			for number := 1 + int(options.seed+uint64(mode))%*strideFlag; ; number += *strideFlag {
				point := &crashPoint{operationNumber: number, mode: mode}
				runBubble(t, options, func(s *simulation) {
					point.simulation = s
					procedure(point)
				})
				if !point.isReached.Load() {
					break
				}
				reachedCount++
			}
			t.Logf("tested %d crash points", reachedCount)
			require.Positive(t, reachedCount)
		})
	}
}

// createLoadedCluster returns a follower of testedShard in an idle cluster that
// has flushed and unflushed data.
func (c *crashPoint) createLoadedCluster() (leader, target *simNode) {
	c.startNodes()
	require.NoError(c.t, c.initializeCluster())
	leader = c.waitUntilBalanced().leaders[testedShard]
	c.runWorkloadFor(300 * time.Millisecond)
	return leader, c.getOtherNodes(leader)[0]
}

func (s *simulation) runWorkloadFor(duration time.Duration) {
	s.startWorkload()
	time.Sleep(duration)
	s.stopWorkload()
}

func (s *simulation) waitUntilNothingIsStaged(target *simNode) {
	s.waitUntil(5*time.Second, "no staged files", func() error {
		if files := target.listFiles(isStagedFile); len(files) > 0 {
			return fmt.Errorf("%s has %v", target.host, files)
		}
		return nil
	})
}

// verifyRecovery disarms the crash point, and requires that target has no
// staged tables and keeps all data through a power loss. That also discards
// any unsynced state that recovery trusted after a process crash.
func (c *crashPoint) verifyRecovery(target *simNode) {
	c.waitUntilHealthy()
	target.setInterceptor(nil)
	c.waitUntilNothingIsStaged(target)
	c.runWorkloadFor(50 * time.Millisecond)
	mode := c.mode
	if mode == simdisk.ProcessCrash {
		mode = simdisk.PowerLoss
	}
	c.crashNodes(mode, c.nodes...)
}

func TestBootstrap_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		target := c.nodes[c.operationNumber%2]
		c.armTarget(target)
		c.startNodes()
		c.waitUntil(recoveryTimeout, "init to succeed", func() error {
			if err := c.initializeCluster(); !errors.Is(err, cluster.ErrAlreadyInitialized) {
				return err
			}
			return nil
		})
		c.verifyRecovery(target)
	})
}

func TestRecovery_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		_, target := c.createLoadedCluster()
		c.startWorkload()
		c.waitForEvent(target.crashAtOperation(4, isTableFile, simdisk.ProcessCrash), "a flush")
		c.stopWorkload()
		c.armTarget(target)
		target.startProcess()
		c.verifyRecovery(target)
	})
}

// etcd #10219 saved the commit index before the snapshot.
func TestSnapshotInstallation_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		_, target := c.createLoadedCluster()
		term := findReplica(target.requireStatus(), testedShard).Term
		c.isolateNodes(target)
		for range 8 {
			c.applyRequest(newPut(c.getKey(testedShard, "large"), string(make([]byte, c.options.retentionBudget/4))))
		}
		time.Sleep(2 * time.Second)
		c.armTarget(target)
		c.healNetwork()
		c.waitUntil(rejoinLimit, "a snapshot", func() error {
			status := target.requireStatus()
			require.GreaterOrEqual(c.t, findReplica(status, testedShard).Term, term)
			if !c.isReached.Load() && status.Counters[snapshotCounter] == 0 {
				return errors.New("no snapshot was installed")
			}
			return nil
		})
		c.verifyRecovery(target)
	})
}

// The controller erases the removed replica and creates a new one by snapshot.
func TestReplicaRemoval_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		_, target := c.createLoadedCluster()
		c.armTarget(target)
		c.requireRemoval(testedShard, target)
		c.verifyRecovery(target)
	})
}

func TestStoreErasure_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		_, target := c.createLoadedCluster()
		storeID, backup := target.reserveDamage(), target.getDisk().Clone()
		c.runWorkloadFor(200 * time.Millisecond)
		target.replaceDisk(backup)
		c.armTarget(target)
		target.startProcess()
		target.waitUntilRebuilt(storeID)
		c.verifyRecovery(target)
	})
}
