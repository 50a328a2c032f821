package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/feed"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxPointAge is the promised bound on the data at risk.
const maxPointAge = 5 * time.Second

// shareArchive lets the nodes write their own parts to the returned directory.
func (o *options) shareArchive() backup.Directory {
	o.backupLocation, o.backupFS = "/shared", simdisk.New(1).Mount()
	return backup.Directory{FS: o.backupFS, Path: "/shared/archive"}
}

// archiveRun is one process of the archive command.
type archiveRun struct {
	*simulation
	stop        func()
	pointTimeMs atomic.Int64
}

func (s *simulation) startArchive(directory backup.Directory, options backup.ArchiveOptions) *archiveRun {
	return s.startArchiveWith(s.requireAdminClient(s.adminDialer.Dial), directory, options)
}

func (s *simulation) startArchiveWith(admin *cluster.Client, directory backup.Directory, options backup.ArchiveOptions) *archiveRun {
	run := &archiveRun{simulation: s}
	if options.BackupInterval == 0 {
		options.BackupInterval = time.Hour
	}
	options.OnPoint = func(pointTime time.Time) { run.pointTimeMs.Store(pointTime.UnixMilli()) }
	directory.Logger = s.log.newLogger("archive", &atomic.Bool{})
	run.stop = runInBackground(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 5 * time.Second}), func(ctx context.Context) {
		assert.NoError(s.t, backup.RunArchive(ctx, admin, directory, options))
	})
	return run
}

// waitForPoint returns the time of a restore point after the call. It needs correct clocks.
func (r *archiveRun) waitForPoint(timeout time.Duration) time.Time {
	startTime := time.Now()
	r.waitUntil(timeout, "a new restore point", func() error {
		if r.pointTimeMs.Load() <= startTime.Add(50*time.Millisecond).UnixMilli() {
			return errors.New("the newest one is older")
		}
		return nil
	})
	return time.UnixMilli(r.pointTimeMs.Load())
}

// visitPoints passes the records of each restore point to visit, oldest first.
func (s *simulation) visitPoints(directory backup.Directory, visit func(point *archive.Manifest, records map[string]string)) {
	opened, err := directory.Open()
	require.NoError(s.t, err)
	spans, err := backup.Verify(s.ctx, directory, nil)
	require.NoError(s.t, err)
	for _, span := range spans {
		for sequence := span.First.LastSegment; sequence <= span.Last.LastSegment; sequence++ {
			header, err := opened.ReadHeader(s.ctx, span.First.ArchiveID, sequence)
			require.NoError(s.t, err)
			if point := span.First.AdvancePoint(header); point.LastSegment == sequence {
				visit(point, s.readPoint(opened, point))
			}
		}
	}
}

func countSteps(chains []*chain, records map[string]string) []int64 {
	counts := make([]int64, len(chains))
	for index, current := range chains {
		for _, key := range current.keys {
			counter, _ := strconv.ParseInt(records[string(key)], 10, 64)
			counts[index] += counter
		}
	}
	return counts
}

func (l *transactionLoad) checkMoney(records map[string]string) {
	var totalBalance int
	for _, tag := range l.tags {
		balance, err := strconv.Atoi(records[tag+"balance"])
		assert.NoError(l.t, err)
		assert.GreaterOrEqual(l.t, balance, 0)
		totalBalance += balance
	}
	assert.Equal(l.t, initialBalance*len(l.tags), totalBalance, "the sum of all balances")
}

// Two archivers share the destination. Each is killed at random, and the destination has outages and loses unsynced data.
func TestArchive_HasOnlyPrefixesOfTheHistoryUnderRandomFaults(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2}
	if *seedFlag != 0 {
		seeds = []uint64{*seedFlag}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options, device := newCopysetOptions(), simdisk.New(seed)
			options.seed, options.workload.GroupCount, options.retentionBudget = seed, 1, 4<<20
			directory := backup.Directory{FS: device.Mount(), Path: "/shared/archive"}
			if seed%2 == 1 {
				options.backupLocation, options.backupFS = "/shared", directory.FS
			}
			runSimulation(t, options, func(s *simulation) {
				s.requireSeveralLeaders()
				load := s.startTransactions(8, 3, 60*time.Millisecond)
				chains, stopChains := s.startChains()
				defer stopChains()
				admin, schedule := s.requireAdminClient(s.adminDialer.Dial), backup.ArchiveOptions{BackupInterval: 6 * time.Second}
				first := s.startArchiveWith(admin, directory, schedule)
				first.waitForPoint(recoveryTimeout)
				first.stop()
				var isFailing atomic.Bool
				device.SetHook(func(operation simdisk.Operation) error {
					if isFailing.Load() && operation.Kind != simdisk.KindRead && rand.IntN(4) == 0 && !isCalledFrom("loadState") && !isCalledFrom("CheckExclusive") {
						return syscall.EIO
					}
					return nil
				})
				var stops []func()
				for index := range uint64(2) {
					random := rand.New(rand.NewPCG(seed, 100+index))
					stops = append(stops, runInBackground(s.ctx, func(ctx context.Context) {
						for clock.Sleep(ctx, drawDuration(random, 3*time.Second)) == nil {
							run := s.startArchiveWith(admin, directory, schedule)
							_ = clock.Sleep(ctx, drawDuration(random, 12*time.Second))
							isFailing.Store(random.IntN(3) == 0)
							_ = clock.Sleep(ctx, time.Second)
							isFailing.Store(false)
							run.stop()
						}
					}))
				}
				s.runFaultSchedule(rand.New(rand.NewPCG(seed, 0)))
				for _, stop := range stops {
					stop()
				}
				load.healAndCheck()
				stopChains()
				// The faults may have moved cluster time, so the last restore point is found by its content.
				finalCounts, last := listStepCounts(chains), s.startArchiveWith(admin, directory, backup.ArchiveOptions{})
				s.waitUntil(recoveryTimeout, "a restore point with all steps", func() error {
					time.Sleep(time.Second)
					for index, count := range countSteps(chains, s.readDataRecords(directory, time.Time{})) {
						if count < finalCounts[index] {
							return fmt.Errorf("chain %d has %d steps, expected %d", index, count, finalCounts[index])
						}
					}
					return nil
				})
				last.stop()
				minCounts, pointCount := make([]int64, len(chains)), 0
				s.visitPoints(directory, func(_ *archive.Manifest, records map[string]string) {
					s.checkChainRecords(chains, records, minCounts, finalCounts)
					load.checkMoney(records)
					minCounts, pointCount = countSteps(chains, records), pointCount+1
				})
				s.t.Logf("checked %d restore points", pointCount)
			})
		})
	}
}

func TestArchive_HasARecentPointForEachTimeWhileLeadersDieAndReplicasMove(t *testing.T) {
	options := newCopysetOptions()
	options.nodeCount, options.retentionBudget, options.workload.GroupCount = 7, 32<<20, 1
	directory := options.shareArchive()
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		chains, stopChains := s.startChains()
		defer stopChains()
		admin, snapshotCount := s.requireSnapshotCounter()
		run := s.startArchiveWith(admin, directory, backup.ArchiveOptions{})
		run.waitForPoint(maxPointAge)
		var times []time.Time
		var counts [][]int64
		const interval = 500 * time.Millisecond
		stopSampling := runInBackground(s.ctx, func(ctx context.Context) {
			for clock.Sleep(ctx, interval) == nil {
				times, counts = append(times, time.Now()), append(counts, listStepCounts(chains))
				if opened, err := directory.Open(); assert.NoError(s.t, err) {
					point, err := opened.FindPoint(s.ctx, time.Time{})
					assert.NoError(s.t, err)
					assert.LessOrEqual(s.t, time.Since(point.CutTime), maxPointAge)
				}
			}
		})
		leader.crashProcess(simdisk.ProcessCrash)
		time.Sleep(6 * time.Second)
		leader.startProcess()
		s.waitUntilHealthy()
		run.stop()
		time.Sleep(time.Second)
		run = s.startArchiveWith(admin, directory, backup.ArchiveOptions{})
		defer run.stop()
		require.NoError(s.t, s.drainNode(time.Minute, followers[0]))
		time.Sleep(6 * time.Second)
		stopSampling()
		stopChains()
		const lagCount = int(maxPointAge / interval)
		for index := lagCount; index < len(times); index += 3 {
			s.checkChainRecords(chains, s.readDataRecords(directory, times[index]), counts[index-lagCount], counts[index])
		}
		spans, err := backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
		require.Len(s.t, spans, 1)
		require.Zero(s.t, snapshotCount.Load(), "snapshots through the command")
	})
}

func TestArchive_StandsByUntilTheOtherProcessStops(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		directory := newBackupDirectory()
		runs := []*archiveRun{s.startArchive(directory, backup.ArchiveOptions{}), s.startArchive(directory, backup.ArchiveOptions{})}
		for round := range 4 {
			s.applyOnAny(newPut(s.getKey(testedShard, "key"), fmt.Sprint(round)), s.nodes...)
			runs[0].waitForPoint(maxPointAge)
			runs[round%2].stop()
			runs[1-round%2].waitForPoint(maxPointAge)
			require.Equal(s.t, fmt.Sprint(round), s.readDataRecords(directory, time.Time{})[string(s.getKey(testedShard, "key"))])
			runs[round%2] = s.startArchive(directory, backup.ArchiveOptions{})
		}
		runs[0].stop()
		runs[1].stop()
		spans, err := backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
		require.Len(s.t, spans, 1)
	})
}

// readArchivedValues returns the values that the log after cut gives to key, and the error that ends it.
func (s *simulation) readArchivedValues(directory backup.Directory, cut *cluster.Cut, key []byte) (values []string, cutCount int, _ error) {
	reader, err := directory.OpenLog(s.ctx, cut.Positions)
	require.NoError(s.t, err)
	defer reader.Close()
	for {
		batch, err := reader.Read(s.ctx)
		if err != nil {
			return values, cutCount, err
		} else if batch.Cut != nil {
			cutCount++
		}
		for _, shard := range batch.Shards {
			for _, entry := range shard.Entries {
				require.NoError(s.t, kv.VisitChanges(entry, func(change kv.Change) {
					if record, _ := keyspace.DecodeRecord(change.Record); string(change.Key[keyspace.PrefixSize:]) == string(key) {
						values = append(values, string(record.Value))
					}
				}))
			}
		}
	}
}

func TestArchive_ReportsAGapAndContinuesAfterIt(t *testing.T) {
	// Each interruption runs after the value "before" and the value "lost" are archived.
	for name, test := range map[string]struct {
		interrupt     func(s *simulation, oldDisks []*simdisk.Disk)
		isStopped     bool
		expectedValue string
		expectedError error
	}{
		"log_is_truncated": {isStopped: true, expectedValue: "lost", expectedError: logreader.ErrTruncated, interrupt: func(s *simulation, _ []*simdisk.Disk) {
			const valueSize = 16 << 10
			for range 4 * s.options.retentionBudget / valueSize {
				s.applyOnAny(newPut(s.getKey(testedShard, "filler"), strings.Repeat("x", valueSize)), s.nodes...)
				time.Sleep(10 * time.Millisecond)
			}
		}},
		"recover": {expectedValue: "before", expectedError: logreader.ErrHistoryChanged, interrupt: func(s *simulation, oldDisks []*simdisk.Disk) {
			s.crashNodes(simdisk.ProcessCrash, s.nodes...)
			s.loseMajority(s.nodes[1:]...)
			s.monitor.allowRecovery(s.nodes[0])
			s.nodes[0].replaceDisk(oldDisks[0])
			s.startNodes()
			require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
		}},
		// The new log may be longer than the lost one when the archive continues, so either error is right.
		"trust_disks": {expectedValue: "before", interrupt: func(s *simulation, oldDisks []*simdisk.Disk) {
			s.crashNodes(simdisk.PowerLoss, s.nodes...)
			s.monitor.allowRecovery(s.nodes...)
			for index, machine := range s.nodes[:2] {
				machine.replaceDisk(oldDisks[index])
				machine.startProcess()
			}
			time.Sleep(3 * time.Second)
			require.NoError(s.t, s.trustDisksUntilLed(append(s.listDataShards(), keyspace.MetadataShard)...))
			s.nodes[2].loseDisk()
			s.nodes[2].startProcess()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			directory := options.shareArchive()
			runIdleCluster(t, options, func(s *simulation) {
				key, run := s.getKey(testedShard, "key"), s.startArchive(directory, backup.ArchiveOptions{})
				_, firstCut, err := directory.FindCut(s.ctx, run.waitForPoint(maxPointAge))
				require.NoError(s.t, err)
				s.applyOnAny(newPut(key, "before"), s.nodes...)
				run.waitForPoint(maxPointAge)
				var oldDisks []*simdisk.Disk
				for _, machine := range s.nodes {
					oldDisks = append(oldDisks, machine.getDisk().Clone())
				}
				s.applyOnAny(newPut(key, "lost"), s.nodes...)
				lastTime := run.waitForPoint(maxPointAge)
				if test.isStopped {
					run.stop()
				}
				test.interrupt(s, oldDisks)
				gapTime := time.Now()
				if test.isStopped {
					run = s.startArchive(directory, backup.ArchiveOptions{})
				}
				defer run.stop()
				nextTime := run.waitForPoint(recoveryTimeout)

				require.Equal(s.t, "lost", s.readDataRecords(directory, lastTime)[string(key)])
				require.Equal(s.t, test.expectedValue, s.readDataRecords(directory, nextTime)[string(key)])
				_, _, err = directory.FindPoint(s.ctx, lastTime.Add(gapTime.Sub(lastTime)/4))
				require.ErrorContains(s.t, err, "has a gap")
				require.ErrorContains(s.t, err, "--until "+archive.FormatTime(lastTime))
				values, cutCount, err := s.readArchivedValues(directory, firstCut, key)
				require.ErrorAs(s.t, err, new(*logreader.ShardError))
				if test.expectedError != nil {
					require.ErrorIs(s.t, err, test.expectedError)
				}
				require.Equal(s.t, []string{"before", "lost"}, values)
				require.GreaterOrEqual(s.t, cutCount, 2)

				_, nextCut, err := directory.FindCut(s.ctx, nextTime)
				require.NoError(s.t, err)
				s.applyOnAny(newPut(key, "after"), s.nodes...)
				run.waitForPoint(recoveryTimeout)
				require.Equal(s.t, "after", s.readDataRecords(directory, time.Time{})[string(key)])
				values, _, err = s.readArchivedValues(directory, nextCut, key)
				require.ErrorIs(s.t, err, io.EOF)
				require.Equal(s.t, []string{"after"}, values)
			})
		})
	}
}

func TestArchive_KeepsEveryPointOfItsRetentionAndDeletesTheRest(t *testing.T) {
	const retention, interval = 10 * time.Second, 4 * time.Second
	runIdleCluster(t, newOptions(), func(s *simulation) {
		key, directory := s.getKey(testedShard, "key"), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{BackupInterval: interval, Retention: retention})
		var times []time.Time
		for index := range 40 {
			s.applyOnAny(newPut(key, fmt.Sprint(index)), s.nodes...)
			times = append(times, run.waitForPoint(maxPointAge))
			if keepTime := time.Now().Add(time.Second - retention); keepTime.After(times[0]) {
				_, _, err := directory.FindPoint(s.ctx, keepTime)
				require.NoError(s.t, err)
			}
		}
		run.stop()
		for index, pointTime := range times {
			if age := time.Since(pointTime); age <= retention {
				require.Equal(s.t, fmt.Sprint(index), s.readDataRecords(directory, pointTime)[string(key)])
			} else if age > retention+3*interval {
				_, _, err := directory.FindPoint(s.ctx, pointTime)
				require.ErrorContains(s.t, err, "has no restore point at or before")
			}
		}
		spans, err := backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
		segments, err := directory.FS.List("/log")
		require.NoError(s.t, err)
		require.Equal(s.t, fmt.Sprintf("%012d", spans[0].First.GetFirstSegment()), slices.Min(segments))
		names, err := directory.FS.List("/")
		require.NoError(s.t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".snapshot") })
		require.LessOrEqual(s.t, len(names), (len(spans)+1)*s.options.shardCount)
	})
}

func TestFindPoint_ReportsAMissingSegmentAndOffersThePointBeforeIt(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		directory := newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		var times []time.Time
		for range 8 {
			times = append(times, run.waitForPoint(maxPointAge))
		}
		run.stop()
		opened, missing, err := directory.FindPoint(s.ctx, times[4])
		require.NoError(s.t, err)
		require.NoError(s.t, directory.FS.Remove(fmt.Sprintf("/log/%012d", missing.LastSegment)))
		for index, pointTime := range times {
			_, point, err := directory.FindPoint(s.ctx, pointTime)
			if err == nil {
				require.True(s.t, point.CutTime.Equal(pointTime), "point %d", index)
				err = opened.VerifyPart(s.ctx, point, 0, 1, func(uint32) {})
			}
			if index < 4 {
				require.NoError(s.t, err)
			} else {
				require.ErrorIs(s.t, err, archive.ErrDamaged, "point %d", index)
			}
		}
		_, _, err = directory.FindPoint(s.ctx, times[4])
		require.ErrorContains(s.t, err, "--until "+archive.FormatTime(times[3]))
		_, err = backup.Verify(s.ctx, directory, nil)
		require.ErrorIs(s.t, err, archive.ErrDamaged)
	})
}

func TestFindPoint_ReportsMissingLastSegmentsUntilAWriterHasContinued(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		key, directory := s.getKey(testedShard, "key"), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		remainingTime := run.waitForPoint(maxPointAge)
		s.applyOnAny(newPut(key, "late"), s.nodes...)
		lostTime := run.waitForPoint(maxPointAge)
		run.stop()
		opened, remaining, err := directory.FindPoint(s.ctx, remainingTime)
		require.NoError(s.t, err)
		lastSegment, err := opened.FindLastSegment(s.ctx, 0)
		require.NoError(s.t, err)
		for sequence := remaining.LastSegment + 1; sequence <= lastSegment; sequence++ {
			require.NoError(s.t, directory.FS.Remove(fmt.Sprintf("/log/%012d", sequence)))
		}
		requireDamage := func(name string) {
			for _, until := range []time.Time{{}, lostTime} {
				_, _, err := directory.FindPoint(s.ctx, until)
				require.ErrorIs(s.t, err, archive.ErrDamaged)
				require.ErrorContains(s.t, err, name)
				require.ErrorContains(s.t, err, "--until "+archive.FormatTime(remainingTime))
			}
			_, err := backup.Verify(s.ctx, directory, nil)
			require.ErrorContains(s.t, err, name)
			consumer := feed.Consumer{Request: &onelogv1.ChangesRequest{}, Send: func(*onelogv1.ChangeBatch) error { return nil }}
			require.ErrorContains(s.t, feed.Replay(s.ctx, directory, consumer, remainingTime, time.Time{}), name)
			require.NoError(s.t, feed.Replay(s.ctx, directory, consumer, remainingTime, remainingTime))
			require.NotContains(s.t, s.readDataRecords(directory, remainingTime), string(key))
		}
		requireDamage(fmt.Sprintf("/log/%012d", remaining.LastSegment+1))
		require.NoError(s.t, directory.FS.Remove("/END"))
		requireDamage("/END")

		run = s.startArchive(directory, backup.ArchiveOptions{})
		defer run.stop()
		run.waitForPoint(recoveryTimeout)
		require.Equal(s.t, "late", s.readDataRecords(directory, time.Time{})[string(key)])
		_, err = backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
	})
}

func TestWriteSnapshot_RefusesEveryLocationButAnArchiveOfItsClusterBelowItsSetting(t *testing.T) {
	options := newOptions()
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		createLabel := func(path string, clusterID uint64) uint64 {
			opened, err := archive.Open(directory.FS, path, archive.Keys{})
			require.NoError(s.t, err)
			label, err := opened.CreateLabel(s.ctx, clusterID, archive.FirstFormatVersion)
			require.NoError(s.t, err)
			return label.ArchiveID
		}
		clusterID := admin.GetTopology().ClusterId
		ownID, outsideID := createLabel(directory.Path, clusterID), createLabel("/shared-not", clusterID)
		for _, test := range []struct {
			location, expectedRefusal string
			archiveID                 uint64
		}{
			{"/shared-not", "its backup-location is /shared", outsideID},
			{"/shared/../shared-not", "its backup-location is /shared", outsideID},
			{"shared/archive", "its backup-location is /shared", ownID},
			{"/shared/empty", "does not exist", ownID},
			{"/shared/other", "another cluster", createLabel("/shared/other", clusterID+1)},
			{directory.Path, "another archive", ownID + 1},
			{directory.Path, "", ownID},
		} {
			stream, err := nodev1.NewArchiveClient(admin.GetConnection(s.nodes[0].getClientAddress())).WriteSnapshot(s.ctx, &nodev1.WriteSnapshotRequest{
				Location: test.location, ArchiveId: test.archiveID, Position: &nodev1.CutPosition{ShardId: testedShard},
			})
			var last *nodev1.ArchiveProgress
			for message := last; err == nil; message, err = stream.Recv() {
				last = message
			}
			require.ErrorIs(s.t, err, io.EOF)
			require.Contains(s.t, last.Refusal, test.expectedRefusal)
			names, _ := directory.FS.List(test.location)
			require.Equal(s.t, test.expectedRefusal == "", len(names) > 1, "%s has %v", test.location, names)
		}
	})
}

func TestExport_ThatFailsLeavesNoRetentionAfterItsLease(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		time.Sleep(10 * time.Second)
		ctx, interrupt := context.WithCancel(s.ctx)
		defer interrupt()
		_, err := backup.CopyAtCut(ctx, s.requireAdminClient(s.adminDialer.Dial), newBackupDirectory(), backup.CopyOptions{
			IsTemporary: true, OnProgress: func(int, int) { interrupt() },
		})
		require.Error(s.t, err)
		time.Sleep(5*time.Minute + 10*time.Second)
		const valueSize = 16 << 10
		for range 8 * options.replayBudget / valueSize {
			s.applyOnAny(newPut(s.getKey(testedShard, "filler"), strings.Repeat("x", valueSize)), s.nodes...)
			time.Sleep(20 * time.Millisecond)
		}
		require.Less(s.t, int64(s.nodes[0].requireStatus().LogBytes), 4*options.replayBudget)
	})
}

func TestArchive_SelectsPointsByTheirTimeAfterClusterTimeIsSetBack(t *testing.T) {
	const step = 10 * time.Minute
	runIdleCluster(t, newOptions(), func(s *simulation) {
		key, directory := s.getKey(testedShard, "key"), newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		defer run.stop()
		run.waitForPoint(maxPointAge)
		var times []time.Time
		for index, offset := range []time.Duration{step, 0, 0} {
			s.acceptClocks(offset)
			s.applyOnAny(newPut(key, fmt.Sprint(index)), s.nodes...)
			// Most restore points are ahead, so a search of all would begin among them.
			time.Sleep(maxPointAge + offset/20)
			times = append(times, time.Now().Add(offset))
		}
		require.Equal(s.t, "1", s.readDataRecords(directory, times[1])[string(key)])
		require.Equal(s.t, "2", s.readDataRecords(directory, times[2])[string(key)])
		require.WithinDuration(s.t, time.Now(), time.UnixMilli(run.pointTimeMs.Load()), maxPointAge)
	})
}

// manifestHookFS calls onManifest before it creates the temporary file of a manifest.
type manifestHookFS struct {
	disk.FS
	onManifest func()
}

func (fs manifestHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "MANIFEST") {
		fs.onManifest()
	}
	return fs.FS.Create(name, category)
}

// A writer takes over while its predecessor still creates a manifest, and a prune then deletes the snapshots of the one before.
// Both happen after the writer's last read, when it begins to create its own manifest.
func TestArchive_NamesNoPrunedSnapshotAfterItHasMissedAManifest(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		directory := newBackupDirectory()
		opened, err := directory.Open()
		require.NoError(s.t, err)
		var names []string
		waitForManifests := func(count int) {
			s.waitUntil(recoveryTimeout, "another manifest", func() (err error) {
				if names, err = opened.ListManifests(s.ctx); len(names) < count {
					return fmt.Errorf("the manifests are %v", names)
				}
				return err
			})
		}
		predecessor := s.startArchive(directory, backup.ArchiveOptions{BackupInterval: 3 * time.Second})
		waitForManifests(2)
		predecessor.stop()
		require.NoError(s.t, directory.FS.Rename("/"+names[1], "/delayed"))
		delayedName, hooked := names[1], directory
		var isPruned atomic.Bool
		hooked.FS = manifestHookFS{directory.FS, sync.OnceFunc(func() {
			assert.NoError(s.t, directory.FS.Rename("/delayed", "/"+delayedName))
			result, err := opened.Prune(s.ctx, time.Now().Add(time.Hour))
			isPruned.Store(assert.NoError(s.t, err) && result.BackupCount == 1)
		})}
		successor := s.startArchive(hooked, backup.ArchiveOptions{})
		defer successor.stop()
		successor.waitForPoint(maxPointAge)

		// A step back of cluster time needs a new manifest, and no new snapshot.
		s.acceptClocks(time.Minute)
		time.Sleep(2 * time.Second)
		s.acceptClocks(0)
		waitForManifests(2)
		require.True(s.t, isPruned.Load())
		_, err = backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
	})
}

func TestVerifyBackup_OmitsTheBackupsThatAPruneDeletesMeanwhile(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		directory := newBackupDirectory()
		opened, err := directory.Open()
		require.NoError(s.t, err)
		run := s.startArchive(directory, backup.ArchiveOptions{BackupInterval: 3 * time.Second})
		s.waitUntil(recoveryTimeout, "a third manifest", func() error {
			if names, err := opened.ListManifests(s.ctx); len(names) < 3 {
				return errors.Join(fmt.Errorf("the manifests are %v", names), err)
			}
			return nil
		})
		run.stop()

		prune := sync.OnceFunc(func() {
			_, err := opened.Prune(s.ctx, time.Now().Add(time.Hour))
			assert.NoError(s.t, err)
		})
		spans, err := backup.Verify(s.ctx, directory, func(int, int) { prune() })
		require.NoError(s.t, err)
		require.Len(s.t, spans, 1)
	})
}

// The first node publishes the cuts, and each copyset has one leader.
func TestArchive_HasARecentPointWhileAnyOneNodeHangs(t *testing.T) {
	t.Parallel()
	const pauseDuration, interval = 8 * time.Second, 100 * time.Millisecond
	options := newCopysetOptions()
	options.retentionBudget, options.workload.GroupCount = 32<<20, 1
	runSimulation(t, options, func(s *simulation) {
		run := s.startArchive(newBackupDirectory(), backup.ArchiveOptions{})
		defer run.stop()
		for _, machine := range s.nodes {
			s.waitUntilHealthy()
			run.waitForPoint(maxPointAge)
			time.Sleep(rand.N(time.Second))
			s.goroutines.Go(func() { machine.pauseProcess(pauseDuration) })
			var maxAge time.Duration
			for range (pauseDuration + maxPointAge) / interval {
				time.Sleep(interval)
				maxAge = max(maxAge, time.Since(time.UnixMilli(run.pointTimeMs.Load())))
			}
			s.t.Logf("while %s hangs, the age reaches %s", machine.host, maxAge)
			assert.LessOrEqual(s.t, maxAge, maxPointAge, machine.host)
		}
	})
}

func TestArchive_HasNoGapIfAllReplicasMoveWhileItIsStopped(t *testing.T) {
	options := newCopysetOptions()
	options.nodeCount, options.shardCount, options.retentionBudget = 8, 2, 64<<20
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		admin, run := s.requireAdminClient(s.adminDialer.Dial), s.startArchive(directory, backup.ArchiveOptions{})
		run.waitForPoint(recoveryTimeout)
		run.stop()
		s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
		drained := &adminv1.NodeSelection{NodeIds: admin.GetTopology().Shards[testedShard].NodeIds}
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, drained)
		}))
		require.NoError(s.t, admin.WaitForProgress(s.newAdminContext(), cluster.Progress.AwaitsOnlyReaders))
		time.Sleep(30 * time.Second)

		run = s.startArchive(directory, backup.ArchiveOptions{})
		run.waitForPoint(recoveryTimeout)
		run.stop()
		spans, err := backup.Verify(s.ctx, directory, nil)
		require.NoError(s.t, err)
		require.Len(s.t, spans, 1, "a gap begins a second span")
		require.NoError(s.t, admin.WaitForMoves(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: time.Minute}), func(cluster.Progress) {}))
		require.NoError(s.t, admin.CheckDrained(s.ctx, drained.NodeIds))
		require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
	})
}
