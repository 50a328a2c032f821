package sim

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// faultyVolume is one process's view of the storage of an archive.
type faultyVolume struct {
	disk.FS
	// hiddenFS is the file system below the mount point, while the volume is not mounted.
	hiddenFS atomic.Pointer[disk.FS]
	// latency delays each request: the creation of an object, a read and a listing.
	latency atomic.Int64
	// pauseEnd holds all requests until it is closed.
	pauseEnd atomic.Pointer[chan struct{}]
}

// newFaultyVolume returns directory as a process sees it through the volume.
func newFaultyVolume(directory backup.Directory) (*faultyVolume, backup.Directory) {
	volume := &faultyVolume{FS: directory.FS}
	directory.FS = volume
	return volume, directory
}

func (v *faultyVolume) getMountedFS() disk.FS {
	if hidden := v.hiddenFS.Load(); hidden != nil {
		return *hidden
	}
	return v.FS
}

func (v *faultyVolume) waitForRequest() disk.FS {
	if pauseEnd := v.pauseEnd.Load(); pauseEnd != nil {
		<-*pauseEnd
	}
	time.Sleep(time.Duration(v.latency.Load()))
	return v.getMountedFS()
}

func (v *faultyVolume) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return v.waitForRequest().Create(name, category)
}

func (v *faultyVolume) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return v.waitForRequest().Open(name, options...)
}
func (v *faultyVolume) List(name string) ([]string, error)     { return v.waitForRequest().List(name) }
func (v *faultyVolume) OpenDir(name string) (vfs.File, error)  { return v.getMountedFS().OpenDir(name) }
func (v *faultyVolume) Stat(name string) (vfs.FileInfo, error) { return v.getMountedFS().Stat(name) }
func (v *faultyVolume) Remove(name string) error               { return v.getMountedFS().Remove(name) }
func (v *faultyVolume) Link(from, to string) error             { return v.getMountedFS().Link(from, to) }
func (v *faultyVolume) Rename(from, to string) error           { return v.getMountedFS().Rename(from, to) }
func (v *faultyVolume) MkdirAll(name string, mode fs.FileMode) error {
	return v.getMountedFS().MkdirAll(name, mode)
}

// storageFaultRun is an archive of one key, whose value is the number of its writes.
type storageFaultRun struct {
	*archiveRun
	random *rand.Rand
	volume *faultyVolume
	// directory bypasses the volume, and faultyDirectory does not.
	directory, faultyDirectory backup.Directory
	writeCount                 int
}

func (s *simulation) startStorageFaultRun(seed uint64) *storageFaultRun {
	r := &storageFaultRun{random: rand.New(rand.NewPCG(seed, 0)), directory: backup.Directory{FS: simdisk.New(seed).Mount(), Path: "/volume/archive"}}
	r.volume, r.faultyDirectory = newFaultyVolume(r.directory)
	r.archiveRun = s.startArchive(r.faultyDirectory, backup.ArchiveOptions{})
	return r
}

func (r *storageFaultRun) writeFor(duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(300 * time.Millisecond) {
		r.writeCount++
		r.applyOnAny(newPut(r.getKey(testedShard, "key"), fmt.Sprint(r.writeCount)), r.nodes...)
	}
}

// requireNextPoint restores the next point that the archiver reports.
func (r *storageFaultRun) requireNextPoint() {
	records := r.readDataRecords(r.directory, r.waitForPoint(recoveryTimeout))
	require.Equal(r.t, fmt.Sprint(r.writeCount), records[string(r.getKey(testedShard, "key"))])
}

func (r *storageFaultRun) restartArchiver(options backup.ArchiveOptions, whileStopped func()) {
	r.stop()
	whileStopped()
	r.archiveRun = r.startArchive(r.faultyDirectory, options)
}

func (r *storageFaultRun) removeObject(name string) {
	require.NoError(r.t, r.directory.FS.Remove(path.Join(r.directory.Path, name)))
}

func (r *storageFaultRun) removeLastSegments(count int) {
	names, err := r.directory.FS.List(path.Join(r.directory.Path, "log"))
	require.NoError(r.t, err)
	slices.Sort(names)
	for _, name := range names[max(len(names)-count, 0):] {
		r.removeObject("log/" + name)
	}
}

func (r *storageFaultRun) findNewestPoint() *archive.Manifest {
	_, point, err := r.directory.FindPoint(r.ctx, time.Time{})
	require.NoError(r.t, err)
	return point
}

// unmountVolume requires that every point reported meanwhile is on the volume.
func (r *storageFaultRun) unmountVolume(mountPoint string) {
	hidden := simdisk.New(1).Mount()
	require.NoError(r.t, hidden.MkdirAll(mountPoint, 0o700))
	r.volume.hiddenFS.Store(&hidden)
	r.writeFor(3*time.Second + drawDuration(r.random, 3*time.Second))
	require.LessOrEqual(r.t, r.pointTimeMs.Load(), r.findNewestPoint().CutTime.UnixMilli())
	_, err := hidden.Stat(path.Join(r.directory.Path, "ARCHIVE"))
	require.Error(r.t, err, "a second archive below the mount point")
	r.volume.hiddenFS.Store(nil)
}

// storageFaults each leave a running archiver. Those that delete no object must leave the whole archive intact.
var storageFaults = []struct {
	name          string
	deletesObject bool
	inject        func(*storageFaultRun)
}{
	{"unmounted_parent", false, func(r *storageFaultRun) { r.unmountVolume("/volume") }},
	{"unmounted_root", false, func(r *storageFaultRun) {
		r.unmountVolume(r.directory.Path)
		// The archiver has just started again, so its next audit is seconds away.
		r.requireNextPoint()
		r.unmountVolume(r.directory.Path)
	}},
	{"pause_beyond_a_prune", false, func(r *storageFaultRun) {
		r.restartArchiver(backup.ArchiveOptions{BackupInterval: 10 * time.Second}, func() {})
		r.requireNextPoint()
		pauseEnd := make(chan struct{})
		r.volume.pauseEnd.Store(&pauseEnd)
		successor := r.startArchive(r.directory, backup.ArchiveOptions{BackupInterval: 20 * time.Second, Retention: time.Second})
		// The prune frees more numbers than the paused process has cuts waiting.
		r.writeFor(110 * time.Second)
		successor.stop()
		close(pauseEnd)
		r.writeFor(5 * time.Second)
		require.Greater(r.t, r.findNewestPoint().CutTime.UnixMilli(), successor.pointTimeMs.Load())
		r.restartArchiver(backup.ArchiveOptions{}, func() {})
	}},
	{"last_segments_lost_while_running", true, func(r *storageFaultRun) { r.removeLastSegments(1 + r.random.IntN(3)) }},
	{"last_segments_lost_while_stopped", true, func(r *storageFaultRun) {
		r.restartArchiver(backup.ArchiveOptions{}, func() { r.removeLastSegments(1 + r.random.IntN(3)) })
	}},
	{"segment_of_manifest_lost", true, func(r *storageFaultRun) {
		previous := r.findNewestPoint()
		r.restartArchiver(backup.ArchiveOptions{BackupInterval: time.Since(previous.StartTime) + 3*time.Second}, func() {})
		for r.findNewestPoint().StartTime.Equal(previous.StartTime) {
			r.writeFor(time.Second)
		}
		r.restartArchiver(backup.ArchiveOptions{}, func() {
			r.removeLastSegments(int(r.findNewestPoint().LastSegment - previous.LastSegment))
			_, _, err := r.directory.FindPoint(r.ctx, time.Time{})
			require.ErrorContains(r.t, err, "--until "+archive.FormatTime(previous.CutTime))
		})
	}},
	{"earlier_segment_lost", true, func(r *storageFaultRun) {
		point := r.findNewestPoint()
		r.removeObject(fmt.Sprintf("log/%012d", point.GetFirstSegment()+r.random.Uint64N(point.LastSegment-point.GetFirstSegment())))
	}},
	{"segment_truncated", true, func(r *storageFaultRun) {
		name := path.Join(r.directory.Path, fmt.Sprintf("log/%012d", r.findNewestPoint().LastSegment-r.random.Uint64N(2)))
		info, err := r.directory.FS.Stat(name)
		require.NoError(r.t, err)
		require.NoError(r.t, r.directory.FS.Truncate(name, pickOne(r.random, 0, info.Size()-1)))
	}},
	{"manifest_emptied", true, func(r *storageFaultRun) {
		opened, err := r.directory.Open()
		require.NoError(r.t, err)
		names, err := opened.ListManifests(r.ctx)
		require.NoError(r.t, err)
		require.NoError(r.t, r.directory.FS.Truncate(path.Join(r.directory.Path, names[len(names)-1]), 0))
		r.writeFor(5 * time.Second)
		r.requireNextPoint()
		r.removeObject(names[len(names)-1])
	}},
	{"snapshot_lost", true, func(r *storageFaultRun) { r.removeObject(pickOne(r.random, r.findNewestPoint().Shards...).Name) }},
	{"snapshot_of_lost_log", true, func(r *storageFaultRun) {
		// It is the one that an interrupted backup leaves, if the log after it is lost and written again with more entries.
		opened, point, err := r.directory.FindPoint(r.ctx, time.Time{})
		require.NoError(r.t, err)
		r.restartArchiver(backup.ArchiveOptions{}, func() {
			_, err := opened.WriteSnapshot(r.ctx, archive.NewShardFile(testedShard, point.LastSegment), func(send snapshot.SendFunc) error {
				return opened.ReadSnapshot(r.ctx, point.Shards[testedShard-1], false, func(receive snapshot.ReceiveFunc) error {
					return snapshot.Rewrite(r.ctx, receive, func(*nodev1.AppliedState) {}, send)
				})
			})
			require.NoError(r.t, err)
		})
	}},
}

func (r *storageFaultRun) injectFault(index int) {
	r.writeFor(4 * time.Second)
	r.requireNextPoint()
	r.logEvent("storage fault %s", storageFaults[index].name)
	storageFaults[index].inject(r)
	// The next audit finds a lost object.
	r.writeFor(4 * time.Second)
	r.requireNextPoint()
}

func TestArchive_ReportsOnlyRestorablePointsAfterEachStorageFault(t *testing.T) {
	t.Parallel()
	for index, fault := range storageFaults {
		t.Run(fault.name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				r := s.startStorageFaultRun(1)
				defer func() { r.stop() }()
				r.injectFault(index)
				if !fault.deletesObject {
					r.stop()
					_, err := backup.Verify(s.ctx, r.directory, nil)
					require.NoError(s.t, err)
				}
			})
		})
	}
}

func TestArchive_ReportsOnlyRestorablePointsUnderRandomStorageFaults(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		// REPLAY_SEED selects the faults.
		r := s.startStorageFaultRun(rand.Uint64())
		defer func() { r.stop() }()
		for range 8 {
			r.injectFault(r.random.IntN(len(storageFaults)))
		}
	})
}

func TestArchive_HasARecentPointOnSlowStorage(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		r := s.startStorageFaultRun(1)
		r.waitForPoint(maxPointAge)
		r.restartArchiver(backup.ArchiveOptions{BackupInterval: 10 * time.Second}, func() {})
		defer r.stop()
		r.waitForPoint(maxPointAge)
		r.volume.latency.Store(int64(1200 * time.Millisecond))
		for range 150 {
			r.writeFor(300 * time.Millisecond)
			require.LessOrEqual(s.t, time.Since(r.findNewestPoint().CutTime), maxPointAge)
		}
		r.requireNextPoint()
		r.stop()
		previousCount, manifestTimes := 0, map[time.Time]bool{}
		s.visitPoints(r.directory, func(point *archive.Manifest, records map[string]string) {
			manifestTimes[point.StartTime] = true
			count, _ := strconv.Atoi(records[string(s.getKey(testedShard, "key"))])
			require.GreaterOrEqual(s.t, count, previousCount)
			previousCount = count
		})
		require.Greater(s.t, len(manifestTimes), 1)
	})
}
