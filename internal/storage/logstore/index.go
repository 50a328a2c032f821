package logstore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

// segment is one use of a segment file. It is spare, then active, then full,
// then sealed, and finally dropped. A moved file may outlive it.
type segment struct {
	sequence, salt uint64
	// size is the file's size, and dataSize is the end of its last frame.
	size, dataSize int64
	// logOffset is the total size of the earlier segments since Open.
	logOffset   int64
	recordCount int64
	// entrySize bounds the end of the last entry. Replay reads nothing after it.
	entrySize int64
	// file is open until the segment is sealed.
	file disk.DirectFile
	// footer is set while the segment is full.
	footer    *footer
	isDropped bool
	// isNewFile is set if this process has created the file for this segment.
	isNewFile bool
	// A placeholder exists only during recovery. It stands for all of one shard's
	// sealed segments, and sequence is the newest of them.
	isPlaceholder bool
	// movedShards are the shards in the moved file. Without that file it is nil.
	movedShards []uint32
	movedSize   int64
}

// logIndex is the state that the durable frames produce.
type logIndex struct {
	shards map[uint32]*shardState
	// segments have consecutive sequence numbers. The last is active.
	segments []*segment
	// movedSegments are those with a moved file.
	movedSegments []*segment
	// unflushedBound is nil, or a segment that no unflushed entry precedes. It stays
	// one, because entries enter only the active segment, and a flushed index never falls.
	unflushedBound *segment
	// frameNumber is the last frame, and shardFrameNumber the last with a shard record.
	frameNumber, shardFrameNumber uint64
	nodeState                     []byte
}

func (x *logIndex) getActiveSegment() *segment { return x.segments[len(x.segments)-1] }

// getAge returns the number of log bytes from the start of s to the end of the log.
func (x *logIndex) getAge(s *segment) int64 {
	active := x.getActiveSegment()
	return active.logOffset + active.dataSize - s.logOffset
}

// applyFrame indexes the frame at the end of the active segment.
func (x *logIndex) applyFrame(frame []byte, records []record) error {
	active := x.getActiveSegment()
	x.frameNumber++
	x.prefetchShards(records)
	for i := range records {
		if err := x.applyRecord(&records[i], frame, active); err != nil {
			return err
		}
	}
	active.recordCount += int64(len(records))
	active.dataSize += alignToBlock(int64(len(frame)))
	active.size = max(active.size, active.dataSize)
	return nil
}

func (x *logIndex) applyRecord(r *record, frame []byte, active *segment) error {
	switch r.kind {
	case kindNodeState:
		x.nodeState = bytes.Clone(r.getBody(frame))
		return nil
	case kindRemove:
		delete(x.shards, r.shard)
	case kindReset:
		x.shards[r.shard] = &shardState{flushedIndex: r.index, ShardLog: ShardLog{
			ReplicaID: r.replicaID, HardState: r.state, TruncatedIndex: r.index, TruncatedTerm: r.term, LastIndex: r.index,
		}}
	default:
		shard := x.shards[r.shard]
		if shard == nil {
			return fmt.Errorf("append to shard %d, which has no log", r.shard)
		}
		if shard.HardState.Commit = r.state.Commit; r.kind != kindAppend {
			shard.HardState = r.state
		}
		if r.entryCount > 0 {
			if err := shard.appendEntries(r, frame, active, active.dataSize); err != nil {
				return err
			}
			active.entrySize = active.dataSize + int64(len(frame))
		}
	}
	x.shardFrameNumber = x.frameNumber
	return nil
}

// addSegment makes next the last segment.
func (x *logIndex) addSegment(next *segment) {
	if len(x.segments) > 0 {
		last := x.getActiveSegment()
		next.logOffset = last.logOffset + last.size
	}
	x.segments = append(x.segments, next)
}

// rollOver captures the active segment's footer and makes next active.
func (x *logIndex) rollOver(next *segment) {
	full := x.getActiveSegment()
	full.footer = &footer{dataSize: full.dataSize}
	checkpoint := wire.AppendBytes(appendUvarints(nil, x.frameNumber, x.shardFrameNumber), x.nodeState)
	for _, id := range slices.Sorted(maps.Keys(x.shards)) {
		shard := x.shards[id]
		checkpoint = appendShardCheckpoint(checkpoint, id, shard)
		shard.expectedLocationCount = 0
		if i := len(shard.extents) - 1; i >= 0 && shard.extents[i].segment == full {
			shard.expectedLocationCount = len(shard.extents[i].locations) * 5 / 4
			full.footer.extents = append(full.footer.extents, footerExtent{
				shard: id, firstIndex: shard.extents[i].firstIndex, previousSequence: shard.getPreviousSequence(i), locations: shard.extents[i].locations,
			})
		}
	}
	full.footer.checkpoint = checkpoint
	x.addSegment(next)
}

func appendShardCheckpoint(buffer []byte, id uint32, s *shardState) []byte {
	buffer = appendUvarints(buffer, uint64(id), s.ReplicaID, s.HardState.Term, s.HardState.Vote, s.HardState.Commit,
		s.TruncatedIndex, s.TruncatedTerm, s.LastIndex, s.getPreviousSequence(len(s.extents)), uint64(len(s.Terms)))
	for _, run := range s.Terms {
		buffer = appendUvarints(buffer, run.FirstIndex-s.TruncatedIndex, run.Term)
	}
	return buffer
}

// loadCheckpoint restores everything but the segments. Each shard's entries get
// one placeholder extent.
func (x *logIndex) loadCheckpoint(checkpoint []byte) error {
	decoder := wire.NewDecoder(checkpoint)
	x.frameNumber, x.shardFrameNumber, x.nodeState = decoder.ReadUvarint(), decoder.ReadUvarint(), bytes.Clone(decoder.ReadBytes())
	for decoder.Len() > 0 {
		id := readUint32(&decoder)
		log := ShardLog{
			ReplicaID:      decoder.ReadUvarint(),
			HardState:      HardState{Term: decoder.ReadUvarint(), Vote: decoder.ReadUvarint(), Commit: decoder.ReadUvarint()},
			TruncatedIndex: decoder.ReadUvarint(), TruncatedTerm: decoder.ReadUvarint(), LastIndex: decoder.ReadUvarint(),
		}
		lastSequence := decoder.ReadUvarint()
		for range decoder.ReadCount() {
			log.Terms = append(log.Terms, TermRun{FirstIndex: log.TruncatedIndex + decoder.ReadUvarint(), Term: decoder.ReadUvarint()})
		}
		if log.LastIndex < log.TruncatedIndex || (log.LastIndex > log.TruncatedIndex && (len(log.Terms) == 0 || log.Terms[0].FirstIndex != log.TruncatedIndex+1)) {
			decoder.Fail()
		}
		x.shards[id] = &shardState{ShardLog: log}
		if log.LastIndex > log.TruncatedIndex {
			x.shards[id].extents = []extent{{segment: &segment{sequence: lastSequence, isPlaceholder: true}, firstIndex: log.TruncatedIndex + 1}}
		}
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("decode checkpoint: %w: %w", err, disk.ErrCorrupt)
	}
	return nil
}

func (x *logIndex) copyShardLogs() map[uint32]ShardLog {
	logs := make(map[uint32]ShardLog, len(x.shards))
	for id, shard := range x.shards {
		log := shard.ShardLog
		log.Terms = append([]TermRun(nil), log.Terms...)
		logs[id] = log
	}
	return logs
}

// findExtent returns a shard and the position of its extent in a segment. The
// shard is nil if it has no live entries there.
func (x *logIndex) findExtent(id uint32, target *segment) (*shardState, int) {
	if shard := x.shards[id]; shard != nil {
		if i, found := shard.findExtentIn(target); found {
			return shard, i
		}
	}
	return nil, 0
}

// findPinnedSegment returns the oldest segment that holds the only copy of an
// unflushed entry, or nil.
func (x *logIndex) findPinnedSegment() *segment {
	var oldest *segment
	for _, shard := range x.shards {
		unflushed := shard.extents[shard.findExtentAfter(shard.flushedIndex):]
		i := slices.IndexFunc(unflushed, func(e extent) bool { return !e.isMoved() })
		if i >= 0 && (oldest == nil || unflushed[i].segment.sequence < oldest.sequence) {
			oldest = unflushed[i].segment
		}
	}
	return oldest
}
