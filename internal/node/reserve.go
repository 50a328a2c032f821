package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
)

// A node keeps a reserve of free disk space for what frees space: deletes, flushes, rewrites
// and changes of membership. See journal/full-disks.md.

// minSpareSpace exceeds what a node writes between two samples. With less above its targets, each sample measures the shards.
const minSpareSpace = 512 << 20

// newReplicaDelay follows a new replica that did not fit, because each attempt takes the reserve for a moment.
const newReplicaDelay = 10 * time.Second

var errNoSpaceForReplica = fmt.Errorf("no space for another replica: %w", engine.ErrNoSpace)

// spaceReport is the result of one measurement. The zero value reports no problem.
type spaceReport struct {
	// flags has FlagLowOnSpace and FlagOutOfSpace.
	flags transport.Flags
	// The node is low on space while freeBytes is below reserveBytes.
	freeBytes, reserveBytes int64
	// diskBytes is the size of the file system. Its reserved blocks are in neither usedBytes nor freeBytes.
	diskBytes, usedBytes uint64
}

func (r *spaceReport) isLow() bool { return r.flags&transport.FlagLowOnSpace != 0 }

func (r *spaceReport) describeProblem() string {
	return fmt.Sprintf("%v: %s are free, and the reserve is %s; delete records, enlarge the disk or add nodes",
		syscall.ENOSPC, humanize.IBytes(uint64(r.freeBytes)), humanize.IBytes(uint64(r.reserveBytes)))
}

// spaceSample is the input of a spaceReport.
type spaceSample struct {
	freeBytes            int64
	diskBytes, usedBytes uint64
	// The accepted writes need a flush, and the log may need a further segment.
	memtableBytes, segmentSize int64
	// workspace is the largest shard, whose snapshot is staged beside its tables, and baseBytes is the part of the reserve for all else.
	workspace, baseBytes int64
	// droppableBytes is what the log can free after flushes.
	droppableBytes int64
}

func newSpaceSample(usage vfs.DiskUsage, segmentSize int64) spaceSample {
	return spaceSample{
		freeBytes: int64(usage.AvailBytes), diskBytes: usage.TotalBytes, usedBytes: usage.UsedBytes,
		segmentSize: segmentSize, baseBytes: logstore.GetFreeSpaceTarget(usage.TotalBytes) * 5 / 8,
	}
}

func (s *spaceSample) getReserve() int64 {
	return s.memtableBytes + s.segmentSize + s.workspace + s.baseBytes
}

// getAppendLimit returns the bytes that the log may take until the next sample, so that no burst
// overruns the reserve. Each is written twice. The minimum is for deletes and elections.
func (s *spaceSample) getAppendLimit() int64 {
	return max(s.freeBytes-s.getReserve(), 0)/2 + s.baseBytes/32
}

func (s *spaceSample) buildReport(previous transport.Flags) *spaceReport {
	getHysteresis := func(flag transport.Flags) int64 {
		if previous&flag == 0 {
			return 0
		}
		return s.baseBytes / 8
	}
	report := &spaceReport{freeBytes: s.freeBytes, diskBytes: s.diskBytes, usedBytes: s.usedBytes, reserveBytes: s.getReserve() + getHysteresis(transport.FlagLowOnSpace)}
	if s.freeBytes < s.getReserve()-s.baseBytes/2+getHysteresis(transport.FlagOutOfSpace) {
		report.flags = transport.FlagOutOfSpace
	} else {
		// The flushes fit, so the log will shrink.
		report.reserveBytes = max(report.reserveBytes-s.droppableBytes, 0)
	}
	if s.freeBytes < report.reserveBytes {
		report.flags |= transport.FlagLowOnSpace
	}
	return report
}

// selectFullerVolume returns the report with the smaller share of its disk above the reserve, with the flags of both.
func selectFullerVolume(tables, log *spaceReport) *spaceReport {
	getSpareShare := func(r *spaceReport) float64 { return float64(r.freeBytes-r.reserveBytes) / float64(r.diskBytes) }
	fuller := *tables
	if getSpareShare(log) < getSpareShare(tables) {
		fuller = *log
	}
	fuller.flags = tables.flags | log.flags
	return &fuller
}

// spaceMonitor measures the free space on its own goroutine, because that can block.
type spaceMonitor struct {
	wake   chan struct{}
	report atomic.Pointer[spaceReport]
	// newReplicaTime is the elapsed time until which no new replica is received.
	newReplicaTime atomic.Int64
	// shardSizeBase is nil, or the last measured size of the largest shard minus the bytes that had been added to the tables by then.
	shardSizeBase atomic.Pointer[int64]
}

// measureWorkspace calls getLargestShardSize, which visits every shard, only if a snapshot of that size may not fit in spareBytes.
func (m *spaceMonitor) measureWorkspace(spareBytes int64, stats engine.Stats, getLargestShardSize func() int64) (size int64, isMeasured bool) {
	sizeBound, addedBytes := int64(stats.TableBytes), int64(stats.FlushBytes+stats.SnapshotBytes)
	if base := m.shardSizeBase.Load(); base != nil {
		sizeBound = min(sizeBound, *base+addedBytes)
	}
	if spareBytes >= minSpareSpace+sizeBound {
		return 0, false
	}
	size = getLargestShardSize()
	m.shardSizeBase.Store(new(size - addedBytes))
	return size, true
}

func (m *spaceMonitor) initialize() {
	m.wake = make(chan struct{}, 1)
	m.report.Store(&spaceReport{})
}

// monitorSpace measures at each tick of the transport.
func (s *store) monitorSpace() {
	for {
		previous := s.space.report.Load()
		// The log and the engine report a failing disk.
		if next, err := s.measureSpace(previous); err == nil {
			if s.space.report.Store(next); next.isLow() && !previous.isLow() {
				s.logger.Warn("the disk is full", "problem", next.describeProblem())
			} else if !next.isLow() && previous.isLow() {
				s.logger.Info("the disk has space again", "free_bytes", next.freeBytes)
			}
		}
		select {
		case <-s.space.wake:
		case <-s.ctx.Done():
			return
		}
	}
}

// measureSpace also tells the log and the engine to free space, well before the node is low on it.
func (s *store) measureSpace(previous *spaceReport) (*spaceReport, error) {
	usage, err := s.config.FS.GetDiskUsage(s.node.directory.JoinPath(datadir.TablesName))
	if err != nil {
		return nil, err
	}
	// The log may be a volume of its own. Otherwise its sample decides nothing, because its reserve is a part of the other's.
	logUsage, err := s.config.FS.GetDiskUsage(s.node.directory.JoinPath(datadir.LogName))
	if err != nil {
		return nil, err
	}
	logTarget := logstore.GetFreeSpaceTarget(usage.TotalBytes)
	sample, logSample := newSpaceSample(usage, s.log.GetSegmentSize()), newSpaceSample(logUsage, s.log.GetSegmentSize())
	if logSample.freeBytes < 2*logSample.getReserve() {
		logSample.droppableBytes = s.log.GetDroppableSize()
	}
	for _, w := range s.workers {
		sample.memtableBytes += w.memtableBytes.Load()
	}
	// A memtable that is being flushed counts twice: in memory, and as a table.
	logMargin := 2*sample.memtableBytes + sample.segmentSize
	if size, isMeasured := s.space.measureWorkspace(sample.freeBytes-logTarget-logMargin, s.engine.GetStats(), s.engine.GetLargestShardSize); isMeasured {
		sample.workspace, sample.droppableBytes = size, s.log.GetDroppableSize()
	}
	logMargin += sample.workspace
	s.log.SetFreeSpaceMargin(logMargin, logSample.freeBytes < logstore.GetFreeSpaceTarget(logUsage.TotalBytes)+logMargin)
	s.log.LimitAppends(min(sample.getAppendLimit(), logSample.getAppendLimit()))
	next := selectFullerVolume(sample.buildReport(previous.flags), logSample.buildReport(previous.flags))
	s.engine.SetShortOfSpace(next.isLow() || s.log.LacksSpace())
	s.engine.SetOutOfSpace(next.flags&transport.FlagOutOfSpace != 0)
	return next, nil
}

// limitSnapshotSize lets an excluded replica install only a snapshot that frees space, and a new
// replica of a data shard only one that does not put the node out of space.
func (s *store) limitSnapshotSize(ctx context.Context, shard uint32, installer *engine.Installer) error {
	w := s.getWorker(shard)
	var isNew bool
	isExcluded, err := callWorker(ctx, w, func() (bool, error) {
		isNew = w.shards[shard] == nil && w.unloaded[shard] == nil
		return w.shards[shard] != nil && w.shards[shard].IsExcluded(), nil
	})
	switch {
	case err != nil:
		return err
	case isExcluded && s.space.report.Load().isLow():
		return installer.ForbidGrowth()
	case isNew && shard != keyspace.MetadataShard:
		if s.transport.GetElapsedMilli() < s.space.newReplicaTime.Load() {
			return errNoSpaceForReplica
		}
		installer.SetSpaceCheck(s.checkSpaceForReplica)
		return s.checkSpaceForReplica()
	default:
		return nil
	}
}

func (s *store) checkSpaceForReplica() error {
	report, err := s.measureSpace(s.space.report.Load())
	if err != nil || report.flags&transport.FlagOutOfSpace == 0 {
		return err
	}
	s.space.newReplicaTime.Store(s.transport.GetElapsedMilli() + newReplicaDelay.Milliseconds())
	return errNoSpaceForReplica
}
