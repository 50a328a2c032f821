package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

// splitByCopyset returns the nodes that have the first data shard, and the others.
func (s *simulation) splitByCopyset() (first, second []*simNode) {
	for _, nodeID := range s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[1].NodeIds {
		first = append(first, s.nodes[nodeID-1])
	}
	return first, s.getOtherNodes(first...)
}

func TestArchive_HasARecentPointInAPartitionBetweenCopysets(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget, options.workload.GroupCount = 32<<20, 1
	runSimulation(t, options, func(s *simulation) {
		s.requireSeveralLeaders()
		load, directory := s.startTransactions(8, 3, 60*time.Millisecond), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		defer run.stop()
		run.waitForPoint(maxPointAge)
		first, _ := s.splitByCopyset()
		s.isolateNodes(first...)
		run.requireRecentPoints(20 * time.Second)
		_, err := backup.Create(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second}), s.requireAdminClient(s.adminDialer.Dial), newBackupDirectory(), nil)
		require.NoError(s.t, err)
		s.healNetwork()
		run.requireRecentPoints(10 * time.Second)
		run.stop()
		load.healAndCheck()
		s.visitPoints(directory, func(_ *archive.Manifest, records map[string]string) { load.checkMoney(records) })
	})
}

func TestArchive_HasWholeTransactionsAtEachPoint(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget, options.workload.GroupCount = 32<<20, 1
	runSimulation(t, options, func(s *simulation) {
		s.requireSeveralLeaders()
		load, directory := s.startTransactions(8, 6, time.Millisecond), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		for range 10 {
			opened, point, err := directory.FindPoint(s.ctx, run.waitForPoint(maxPointAge))
			require.NoError(s.t, err)
			header, err := opened.ReadHeader(s.ctx, point.ArchiveID, point.LastSegment)
			require.NoError(s.t, err)
			require.True(s.t, header.HasWholeTransactions)
		}
		run.stop()
		load.healAndCheck()
	})
}

func TestArchive_TakesOverFromAWriterThatStoresSegmentsButNoPoints(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget, options.workload.GroupCount = 32<<20, 1
	runSimulation(t, options, func(s *simulation) {
		_, stopChains := s.startChains()
		defer stopChains()
		directory, hosts := newBackupDirectory(), []string{"archiver1", "archiver2"}
		var runs []*archiveRun
		for _, host := range hosts {
			run := s.startArchiveWith(s.requireAdminClient(rpc.Dialer{Network: s.fabric.Start(host)}.Dial), directory, backup.ArchiveOptions{})
			defer run.stop()
			run.waitForPoint(maxPointAge)
			runs = append(runs, run)
		}
		_, second := s.splitByCopyset()
		// Whichever writes at first, the second round cuts off the writer.
		for index, host := range hosts {
			// The archiver's own host refuses the connections.
			for _, machine := range second {
				s.fabric.ResolveName([]string{host}, machine.host, host)
			}
			s.fabric.ResetConnections(host, "")
			runs[1-index].requireRecentPoints(15 * time.Second)
			for _, machine := range second {
				s.fabric.ResolveName([]string{host}, machine.host, machine.host)
			}
			runs[index].waitForPoint(recoveryTimeout)
		}
	})
}

func TestArchive_HasARecentPointWithLeadersInDistantRegions(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		s.requireSeveralLeaders()
		run := s.startArchive(newBackupDirectory(), backup.ArchiveOptions{})
		defer run.stop()
		run.waitForPoint(maxPointAge)
		s.fabric.SetLatency(60*time.Millisecond, 62*time.Millisecond)
		time.Sleep(15 * time.Second)
		run.requireRecentPoints(40 * time.Second)
	})
}

// startCutReader reports the cuts of a reader as restore points. It takes none itself, so it shows the delay of the publishers.
func (s *simulation) startCutReader(admin *cluster.Client) *archiveRun {
	start, err := logreader.TakeCut(s.ctx, admin)
	require.NoError(s.t, err)
	reader, run := logreader.Open(s.ctx, admin, logreader.Options{RetainsEntries: true, Positions: start.Positions}), &archiveRun{simulation: s}
	run.stop = runInBackground(s.ctx, func(ctx context.Context) {
		defer reader.Close()
		for batch, err := reader.Read(ctx); err == nil; batch, err = reader.Read(ctx) {
			if batch.Cut != nil {
				run.pointTimeMs.Store(int64(batch.Cut.ClusterTimeMs))
			}
		}
	})
	run.waitForPoint(maxPointAge)
	return run
}

func TestLogReader_LeavesAPublisherThatIsCutOffFromItsPeers(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		run := s.startCutReader(s.requireAdminClient(s.adminDialer.Dial))
		defer run.stop()
		s.isolateNodes(s.getFirstPublisher())
		run.requireRecentPoints(12 * time.Second)
		s.healNetwork()
	})
}

func TestLogReader_HasARecentCutWhileItsPublisherHangsAfterAnEarlierOutage(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		run := s.startCutReader(admin)
		defer run.stop()
		publisher := s.getFirstPublisher()
		first, second := s.splitByCopyset()
		if slices.Contains(second, publisher) {
			second = first
		}
		// The next publisher keeps running, and so remembers the outage.
		nextID := slices.Sorted(slices.Values(admin.GetTopology().Shards[keyspace.MetadataShard].NodeIds))[1]
		second = slices.DeleteFunc(second, func(machine *simNode) bool { return machine.id == nextID })
		s.crashNodes(simdisk.ProcessCrash, second[:2]...)
		time.Sleep(100 * time.Second)
		second[0].startProcess()
		second[1].startProcess()
		s.waitUntilHealthy()
		time.Sleep(15 * time.Second)
		s.goroutines.Go(func() { publisher.pauseProcess(8 * time.Second) })
		const maxCutAge = 3500 * time.Millisecond
		for range 80 {
			time.Sleep(100 * time.Millisecond)
			require.LessOrEqual(s.t, time.Since(time.UnixMilli(run.pointTimeMs.Load())), maxCutAge)
		}
	})
}

func (s *simulation) getFirstPublisher() *simNode {
	return s.nodes[slices.Min(s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[keyspace.MetadataShard].NodeIds)-1]
}

// One leader confirms its term late, while the other copyset takes writes again.
func TestTakeCut_HasEveryWriteThatWasAcknowledgedBeforeItsTime(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		s.requireSeveralLeaders()
		const otherShard = 4
		leader, key := s.waitUntilBalanced().leaders[1], s.getKey(otherShard, "key")
		first, second := s.splitByCopyset()
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.NotContains(s.t, admin.GetTopology().Shards[otherShard].NodeIds, leader.id)
		for _, machine := range first {
			if machine != leader {
				s.fabric.SetHostFaults(machine.host, simnet.HostFaults{Delay: 100 * time.Millisecond})
			}
		}
		survey := admin.TakeSurvey(s.ctx)
		var acknowledgementTime time.Time
		wait := runInBackground(s.ctx, func(context.Context) {
			time.Sleep(30 * time.Millisecond)
			s.applyOnAny(newPut(key, "value"), second...)
			acknowledgementTime = time.Now()
		})
		cut, err := admin.TakeCut(s.ctx, survey, time.Second)
		require.NoError(s.t, err)
		endTime := time.Now()
		wait()
		next, err := admin.TakeCut(s.ctx, survey, time.Second)
		require.NoError(s.t, err)
		require.Greater(s.t, next.Positions[otherShard].Index, cut.Positions[otherShard].Index, "the first cut lacks the write")
		require.Less(s.t, acknowledgementTime, endTime)
		require.Less(s.t, int64(cut.ClusterTimeMs), acknowledgementTime.UnixMilli())
	})
}

func TestArchive_StoresTheLastEntriesBeforeAnIdlePeriodWithoutCuts(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		key, directory := s.getKey(1, "key"), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		defer run.stop()
		_, cut, err := directory.FindCut(s.ctx, run.waitForPoint(maxPointAge))
		require.NoError(s.t, err)
		first, second := s.splitByCopyset()
		s.crashNodes(simdisk.ProcessCrash, second...)
		time.Sleep(5 * time.Second)
		for _, value := range []string{"first", "last"} {
			s.applyOnAny(newPut(key, value), first...)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		values, _, _ := s.readArchivedValues(directory, cut, key)
		require.Equal(s.t, []string{"first", "last"}, values)
		for _, machine := range second {
			machine.startProcess()
		}
	})
}

func TestArchive_HasTheReplicaCountOfEachPoint(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 5, 3
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		run := s.startArchive(directory, backup.ArchiveOptions{})
		defer run.stop()
		earlierTime := run.waitForPoint(maxPointAge)
		require.NoError(s.t, s.callAdmin(time.Minute, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.SetReplicaCount(ctx, &adminv1.SetReplicaCountRequest{ReplicaCount: 5})
		}))
		time.Sleep(2 * time.Second)
		for pointTime, expected := range map[time.Time]int{earlierTime: 3, run.waitForPoint(recoveryTimeout): 5} {
			_, point, err := directory.FindPoint(s.ctx, pointTime)
			require.NoError(s.t, err)
			require.Equal(s.t, expected, point.ReplicaCount)
		}
	})
}
