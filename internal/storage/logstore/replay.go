package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// replayExtent is an extent to replay from index low on.
type replayExtent struct {
	extentSource
	shard uint32
	low   uint64
}

// DamagedShardsError maps each shard whose replay has ended early to its ErrChecksum.
// Replay has visited all entries of the other shards.
type DamagedShardsError map[uint32]error

func (d DamagedShardsError) Error() string { return errors.Join(d.Unwrap()...).Error() }

func (d DamagedShardsError) Unwrap() []error { return slices.Collect(maps.Values(d)) }

// recordError returns err unless it is confined to the shard.
func (d DamagedShardsError) recordError(shard uint32, path string, err error) error {
	if err == nil {
		return nil
	}
	if err = fmt.Errorf("shard %d in %s: %w", shard, path, err); !errors.Is(err, ErrChecksum) {
		return err
	}
	d[shard] = err
	return nil
}

// Replay visits, for each shard in after, the live entries with an index above
// after[shard], in index order per shard. It reads only the files that hold
// them, each with one sequential read. data is valid during the call only.
// Replay is for startup: call it before the first Submit.
func (s *Store) Replay(after map[uint32]uint64, visit func(shard uint32, index, term uint64, entryType raftpb.EntryType, data []byte) error) error {
	s.mutex.Lock()
	s.isReplaying = true
	files := s.index.planReplay(after)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		s.isReplaying = false
		s.mutex.Unlock()
		wakeup.Signal(s.maintainer.wake)
	}()
	if err := s.directory.replayFiles(files, visit); err != nil {
		return fmt.Errorf("replay log: %w", err)
	}
	return nil
}

func (x *logIndex) planReplay(after map[uint32]uint64) map[fileID][]replayExtent {
	files := map[fileID][]replayExtent{}
	for _, id := range slices.Sorted(maps.Keys(after)) {
		if shard := x.shards[id]; shard != nil {
			for i := shard.findExtentAfter(after[id]); i < len(shard.extents); i++ {
				source := shard.getSource(i)
				files[source.file] = append(files[source.file], replayExtent{source, id, max(after[id]+1, source.firstIndex)})
			}
		}
	}
	return files
}

func (d directory) replayFiles(files map[fileID][]replayExtent, visit func(uint32, uint64, uint64, raftpb.EntryType, []byte) error) (err error) {
	var data []byte
	damaged := DamagedShardsError{}
	for _, id := range slices.SortedFunc(maps.Keys(files), func(a, b fileID) int {
		return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.suffix, b.suffix))
	}) {
		path, extents := d.getPath(id.sequence, id.suffix), files[id]
		var offset int64
		if data, offset, err = d.loadExtents(path, extents, data, damaged); err != nil {
			return err
		}
		for _, e := range extents {
			if damaged[e.shard] != nil {
				continue
			}
			visitEntry := func(index, term uint64, entryType raftpb.EntryType, data []byte) error {
				return visit(e.shard, index, term, entryType, data)
			}
			err := visitBodies(e.locations, 0, len(e.locations), e.lastIndex, data, offset, func(l location, lastIndex uint64, body []byte) error {
				return visitEntries(l, body, e.low, lastIndex, visitEntry)
			})
			if err := damaged.recordError(e.shard, path, err); err != nil {
				return err
			}
		}
		delete(files, id)
	}
	if len(damaged) > 0 {
		return damaged
	}
	return nil
}

// loadExtents sets the locations of the extents in one file, and returns the
// part of the file that covers them.
func (d directory) loadExtents(path string, extents []replayExtent, buffer []byte, damaged DamagedShardsError) (data []byte, offset int64, err error) {
	err = d.useFile(path, func(file vfs.File) (err error) {
		var end int64
		offset = math.MaxInt64
		for i := range extents {
			e := &extents[i]
			if e.locations, err = e.loadLocations(file, e.low, e.lastIndex); err == nil {
				offset, end = min(offset, int64(e.locations[0].offset)), max(end, e.locations[len(e.locations)-1].getEnd())
			} else if err := damaged.recordError(e.shard, path, err); err != nil {
				return err
			}
		}
		offset = min(offset, end)
		data, err = readRange(file, offset, end-offset, buffer)
		return err
	})
	return data, offset, err
}
