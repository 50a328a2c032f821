package sim

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// A recovery gives one shard a gap, which lasts because another shard allows no cut, or because no snapshot can be stored.
func TestArchive_CopiesTheLogOfOtherShardsWhileOneHasAGap(t *testing.T) {
	for name, skipsShard := range map[string]bool{"no cut": true, "no snapshot": false} {
		for ending, losesShard := range map[string]bool{"loss": true, "new restore point": false} {
			t.Run(name+", then "+ending, func(t *testing.T) {
				options := newOptions()
				options.nodeCount, options.replicaCount, options.shardCount = 9, 3, 6
				runIdleCluster(t, options, func(s *simulation) { s.checkArchiveDuringGap(skipsShard, losesShard) })
			})
		}
	}
}

func (s *simulation) checkArchiveDuringGap(skipsShard, losesShard bool) {
	healthy, key := s.listShardNodes(testedShard), s.getKey(testedShard, "key")
	stopped := s.listShardNodes(s.findShardWithoutNodes(s.listShardNodes(keyspace.MetadataShard)))
	recovered := s.listShardNodes(s.findShardWithoutNodes(slices.Concat(stopped, healthy)))
	device := simdisk.New(1)
	var refusesSnapshots atomic.Bool
	device.SetHook(func(operation simdisk.Operation) error {
		if refusesSnapshots.Load() && strings.Contains(operation.Path, ".snapshot") && operation.Kind == simdisk.KindWrite {
			return errors.New("the snapshot is not stored")
		}
		return nil
	})
	directory := backup.Directory{FS: device.Mount(), Path: "/archive"}
	run := s.startArchive(directory, backup.ArchiveOptions{})
	s.applyOnAny(newPut(key, "before the gap"), healthy...)
	run.waitForPoint(recoveryTimeout)

	if refusesSnapshots.Store(!skipsShard); skipsShard {
		s.crashNodes(simdisk.ProcessCrash, stopped...)
	}
	recoverNodes := func(machines []*simNode, sources recovery.SourceOptions) *recovery.Recovery {
		s.replaceMachines(machines...)
		time.Sleep(10 * time.Second)
		result, err := s.recoverWithOptions(sources)
		require.NotNil(s.t, result, "%v", err)
		require.NotEmpty(s.t, result.Shards, "%v", err)
		return result
	}
	require.Equal(s.t, skipsShard, len(recoverNodes(recovered[1:], recovery.SourceOptions{}).SkippedShards) > 0)
	time.Sleep(10 * time.Second)
	s.applyOnAny(newPut(key, "during the gap"), healthy...)
	time.Sleep(maxPointAge)

	if losesShard {
		run.stop()
		s.startNodes()
		require.Empty(s.t, recoverNodes(healthy, recovery.SourceOptions{Backup: &directory}).SkippedShards)
		s.requireLinearizableValue(key, "during the gap", healthy...)
		return
	}
	refusesSnapshots.Store(false)
	s.startNodes()
	run.waitForPoint(recoveryTimeout)
	run.stop()
}
