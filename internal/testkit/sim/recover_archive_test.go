package sim

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func (s *simulation) listShardNodes(shard uint32) (machines []*simNode) {
	for _, nodeID := range s.getPublishedNodes(shard) {
		machines = append(machines, s.nodes[nodeID-1])
	}
	return machines
}

func (s *simulation) findShardWithoutNodes(machines []*simNode) uint32 {
	shards := s.listDataShards()
	return shards[slices.IndexFunc(shards, func(shard uint32) bool {
		return !slices.ContainsFunc(s.listShardNodes(shard), func(machine *simNode) bool { return slices.Contains(machines, machine) })
	})]
}

// The archive has no new snapshot of the shard with the gap yet, and goes on copying the log of both shards.
func TestRecover_UsesTheArchivedLogOfEachShardUpToItsOwnGap(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 9, 3, 6
	runIdleCluster(t, options, func(s *simulation) {
		nodes, key := s.listShardNodes(testedShard), s.getKey(testedShard, "key")
		busyShard := s.findShardWithoutNodes(nodes)
		busyNodes, busyKey := s.listShardNodes(busyShard), s.getKey(busyShard, "key")
		device := simdisk.New(1)
		directory := backup.Directory{FS: device.Mount(), Path: "/archive"}
		run := s.startArchive(directory, backup.ArchiveOptions{})
		s.applyOnAny(newPut(busyKey, "before the gap"), busyNodes...)
		run.waitForPoint(recoveryTimeout)
		run.stop()

		const valueSize = 16 << 10
		for range 4 * s.options.retentionBudget / valueSize {
			s.applyOnAny(newPut(s.getKey(busyShard, "filler"), strings.Repeat("x", valueSize)), busyNodes...)
			time.Sleep(10 * time.Millisecond)
		}
		isStopping := make(chan struct{})
		device.SetHook(func(operation simdisk.Operation) error {
			if strings.Contains(operation.Path, ".snapshot") && operation.Kind == simdisk.KindWrite {
				<-isStopping
				return errors.New("the snapshot is not stored")
			}
			return nil
		})
		run = s.startArchive(directory, backup.ArchiveOptions{})
		for range 10 {
			time.Sleep(time.Second)
			s.applyOnAny(newPut(key, "only in the log"), nodes...)
			s.applyOnAny(newPut(busyKey, "after the gap"), busyNodes...)
		}
		time.Sleep(3 * time.Second)
		close(isStopping)
		run.stop()
		s.loseMajority(slices.Concat(nodes, busyNodes)...)
		s.startNodes()
		time.Sleep(10 * time.Second)

		_, err := s.recoverWithOptions(recovery.SourceOptions{Backup: &directory})
		require.NoError(s.t, err)
		s.requireLinearizableValue(key, "only in the log", nodes...)
		s.requireLinearizableValue(busyKey, "before the gap", busyNodes...)
	})
}

// The outage of another shard has ended the restore points, and the archive has gone on copying the log.
func TestRecover_UsesTheArchivedLogAfterTheLastRestorePoint(t *testing.T) {
	for name, selectsPoint := range map[string]bool{"whole log": false, "until": true} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount, options.shardCount = 9, 3, 6
			runIdleCluster(t, options, func(s *simulation) {
				lost, key := s.listShardNodes(testedShard), s.getKey(testedShard, "key")
				stopped := s.listShardNodes(s.findShardWithoutNodes(lost))
				directory := newMemoryDirectory()
				run := s.startArchive(directory, backup.ArchiveOptions{})
				s.applyOnAny(newPut(key, "in a restore point"), lost...)
				pointTime := run.waitForPoint(recoveryTimeout)

				s.crashNodes(simdisk.ProcessCrash, stopped...)
				time.Sleep(3 * time.Second)
				for range 15 {
					s.applyOnAny(newPut(key, "only in the log"), lost...)
					time.Sleep(time.Second)
				}
				run.stop()
				s.loseMajority(lost...)
				s.startNodes()
				time.Sleep(10 * time.Second)

				sources, expected := recovery.SourceOptions{Backup: &directory}, "only in the log"
				if selectsPoint {
					sources.Until, expected = pointTime, "in a restore point"
				}
				_, err := s.recoverWithOptions(sources)
				require.NoError(s.t, err)
				s.requireLinearizableValue(key, expected, lost...)
			})
		})
	}
}

func TestRecover_DiscardsABackupOnlyForDamageAndReportsThat(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, survivors...)
		s.applyOnAny(newPut(key, "new"), lost...)
		device := simdisk.New(1)
		directory := backup.Directory{FS: device.Mount(), Path: "/backup"}
		manifest, err := backup.Create(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), directory, nil)
		require.NoError(s.t, err)
		s.loseMajority(lost...)
		s.startNodes()

		name, sources := manifest.Shards[testedShard-1].Name, recovery.SourceOptions{Backup: &directory, DiscardsDamaged: true}
		device.SetHook(func(operation simdisk.Operation) error {
			if strings.HasSuffix(operation.Path, name) {
				return errors.New("the volume is unreachable")
			}
			return nil
		})
		result, err := s.recoverWithOptions(sources)
		require.ErrorContains(s.t, err, "the backup could not be read")
		require.Len(s.t, result.SkippedShards, 1)

		device.SetHook(nil)
		require.NoError(s.t, directory.FS.Remove(filepath.Join(directory.Path, name)))
		result, err = s.recoverWithOptions(sources)
		require.NoError(s.t, err)
		require.Len(s.t, result.Shards, 1)
		require.Contains(s.t, result.Shards[0].BackupDamage, name)
		s.requireLinearizableValue(key, "old", survivors...)
	})
}
