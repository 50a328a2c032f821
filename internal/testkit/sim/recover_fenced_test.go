package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// interruptRecovery kills the command while it waits to call method on recipients.
func (s *simulation) interruptRecovery(method string, recipients, lost []*simNode) {
	ctx, kill := context.WithCancel(s.newAdminContext())
	finish := s.startCancelableRecovery(ctx, method, recipients, lost)
	kill()
	require.Error(s.t, finish())
}

func (s *simulation) waitUntilFenced(timeout time.Duration, machines ...*simNode) {
	s.waitUntil(timeout, "the lost stores to be fenced", func() error {
		for _, machine := range machines {
			// The monitor must not compare the terms of a lost store with those of a recovered shard.
			status, err := machine.getService().GetStatus(s.ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
			if status.GetState() != nodev1.NodeStatus_STATE_DAMAGED {
				return errors.Join(fmt.Errorf("%s has state %v", machine.host, status.GetState()), err)
			}
		}
		return nil
	})
}

func (s *simulation) requireLinearizableValue(key []byte, expected string, machines ...*simNode) {
	require.Equal(s.t, expected, string(s.applyOnAny(newGet(key, linearizable), machines...).Results[0].Value))
}

// The monitor reports a store that is fenced.
func TestRecover_FencesNothingUnlessEverySurvivorAgrees(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.crashNodes(simdisk.ProcessCrash, lost...)
		finish := s.startDelayedRecovery(nodev1.Node_CheckRecoveryTopology_FullMethodName, survivors[1:], lost)
		survivors[1].crashProcess(simdisk.ProcessCrash)
		survivors[1].startProcess()
		require.ErrorContains(s.t, finish(), "the node has restarted")
		s.startNodes()
		s.applyOnAny(newPut(key, "new"), s.nodes...)
		require.Empty(s.t, s.requireAdminClient(s.adminDialer.Dial).GetTopology().LostStoreIds)
	})
}

// The lost nodes return while every node with the fence is down, and acknowledge a write.
func TestRecover_KeepsTheWritesOfFencedStoresAfterAnInterruption(t *testing.T) {
	for name, test := range map[string]struct {
		method string
		// replacesDisk gives the second survivor a store that the fence's topology lacks.
		isSecondSurvivorDown, replacesDisk, restartsFencedNodes bool
	}{
		"during_the_fence":         {method: nodev1.Node_SetRecoveryTopology_FullMethodName},
		"with_a_new_store":         {method: nodev1.Node_SetRecoveryTopology_FullMethodName, replacesDisk: true},
		"before_the_copies":        {method: nodev1.Node_ReadShard_FullMethodName, isSecondSurvivorDown: true, restartsFencedNodes: true},
		"during_the_installations": {method: nodev1.Node_InstallSnapshot_FullMethodName, isSecondSurvivorDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions().keepMarkers()
			options.shardCount = 1
			runIdleCluster(t, options, func(s *simulation) {
				survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				s.crashNodes(simdisk.ProcessCrash, lost...)
				s.monitor.allowRecovery(s.nodes[1:]...)
				recipients := survivors[1:]
				if test.method == nodev1.Node_ReadShard_FullMethodName {
					recipients = survivors
				}
				// Otherwise one survivor would get the fence from the other.
				s.fabric.Partition(getHosts(survivors[0]), getHosts(survivors[1]))
				s.interruptRecovery(test.method, recipients, lost)
				s.crashNodes(simdisk.ProcessCrash, survivors...)
				s.healNetwork()
				serving := lost
				if !test.isSecondSurvivorDown {
					serving = s.nodes[1:]
				}
				if test.replacesDisk {
					survivors[1].loseDisk()
				}
				for _, machine := range serving {
					machine.startProcess()
				}
				if test.replacesDisk {
					survivors[1].waitUntilReady()
				}
				s.applyOnAny(newPut(key, "new"), serving...)
				survivors[0].startProcess()
				if test.isSecondSurvivorDown {
					survivors[1].startProcess()
				}
				s.waitUntilFenced(rejoinLimit, lost...)
				if test.restartsFencedNodes {
					s.crashNodes(simdisk.ProcessCrash, lost...)
					s.startNodes()
				}
				s.monitor.allowRecovery()
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
				s.monitor.allowRecovery()
				s.requireLinearizableValue(key, "new", s.nodes...)
			})
		})
	}
}

func TestRecover_FencesNothingIfAShardExceedsTheScratchDirectory(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		lost := s.nodes[2:]
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), string(make([]byte, 16<<10))), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, lost...)
		scratch := simdisk.New(1)
		scratch.SetCapacity(8 << 10)
		_, err := backup.Recover(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), newRecoveryOptions(lost...), backup.Directory{FS: scratch.Mount(), Path: "/"}, nil)
		require.ErrorContains(s.t, err, "set TMPDIR")
		s.startNodes()
	})
}

// interruptRecoveryAt kills a command that has done all that it can without a copy of one shard.
func (s *simulation) interruptRecoveryAt(shard uint32, lost ...*simNode) {
	ctx, kill := context.WithCancel(s.newAdminContext())
	defer kill()
	scratch := simdisk.New(1)
	scratch.SetHook(func(operation simdisk.Operation) error {
		if strings.Contains(operation.Path, fmt.Sprintf("shard-%05d", shard)) && ctx.Err() == nil {
			time.Sleep(20 * time.Second)
			kill()
		}
		return nil
	})
	_, err := backup.Recover(ctx, s.requireAdminClient(s.adminDialer.Dial), newRecoveryOptions(lost...), backup.Directory{FS: scratch.Mount(), Path: "/"}, nil)
	require.Error(s.t, ctx.Err(), "the command has ended with %v", err)
}

// runForkedShard interrupts a recovery that has installed testedShard on two survivors, and calls useRecovered.
// The three lost nodes then acknowledge the value "lost side" and become fenced, before repeatRecovery is called.
func runForkedShard(t *testing.T, useRecovered, repeatRecovery func(s *simulation, key []byte)) {
	options := newOptions().keepMarkers()
	options.shardCount = 3
	runIdleCluster(t, options, func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, lost...)
		s.monitor.allowRecovery(lost...)
		s.interruptRecoveryAt(uint32(options.shardCount), lost...)
		s.requireLinearizableValue(key, "old", survivors...)
		useRecovered(s, key)
		s.crashNodes(simdisk.ProcessCrash, survivors...)
		for _, machine := range lost {
			machine.startProcess()
		}
		s.applyOnAny(newPut(key, "lost side"), lost...)
		s.startNodes()
		s.waitUntilFenced(rejoinLimit, lost...)
		s.monitor.allowRecovery()
		repeatRecovery(s, key)
	})
}

func requireLostSideAfterRecovery(s *simulation, key []byte) {
	require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
	s.monitor.allowRecovery()
	s.requireLinearizableValue(key, "lost side", s.nodes...)
}
