package archive

import (
	"bytes"
	"container/heap"
	"fmt"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/wire"
)

// blockSize is the memory that a merge needs for each run, apart from one record.
const blockSize = 64 << 10

// ScratchFile is an empty temporary file, which Close deletes.
type ScratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// runFile holds sorted runs of records, as compressed blocks. It is safe for concurrent use.
type runFile struct {
	create func() (ScratchFile, error)
	mutex  sync.Mutex
	// file is nil until the first run.
	file ScratchFile
	size int64
}

type runBlock struct {
	offset   int64
	size     int
	checksum uint64
}

func (f *runFile) appendBlock(records []byte) (block runBlock, err error) {
	compressed := s2.Encode(nil, records)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		file, err := f.create()
		if err != nil {
			return block, err
		}
		f.file = file
	}
	block = runBlock{offset: f.size, size: len(compressed), checksum: xxhash.Sum64(compressed)}
	f.size += int64(block.size)
	_, err = f.file.WriteAt(compressed, block.offset)
	return block, err
}

func (f *runFile) writeRun(readRecord snapshot.RecordReader) (run []runBlock, _ error) {
	for records := []byte(nil); ; {
		key, record, err := readRecord()
		if key != nil {
			records = wire.AppendBytes(wire.AppendBytes(records, key), record)
		}
		if err == nil && (len(records) >= blockSize || key == nil && len(records) > 0) {
			var block runBlock
			block, err = f.appendBlock(records)
			run, records = append(run, block), records[:0]
		}
		if err != nil || key == nil {
			return run, err
		}
	}
}

// newRunReader must follow the last writeRun.
func (f *runFile) newRunReader(run []runBlock) snapshot.RecordReader {
	var decoder wire.Decoder
	var records []byte
	return func() (key, record []byte, err error) {
		if decoder.Len() == 0 {
			if len(run) == 0 {
				return nil, nil, nil
			}
			compressed := make([]byte, run[0].size)
			if _, err := f.file.ReadAt(compressed, run[0].offset); err != nil {
				return nil, nil, fmt.Errorf("read the temporary file of a replay at offset %d: %s", run[0].offset, err.Error())
			}
			if xxhash.Sum64(compressed) != run[0].checksum {
				return nil, nil, fmt.Errorf("the temporary file of a replay fails its checksum at offset %d", run[0].offset)
			}
			if records, err = s2.Decode(records[:cap(records)], compressed); err != nil {
				return nil, nil, err
			}
			decoder, run = wire.NewDecoder(records), run[1:]
		}
		return decoder.ReadBytes(), decoder.ReadBytes(), decoder.Err()
	}
}

func (f *runFile) close() {
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}

type runCursor struct {
	key, record []byte
	readRecord  snapshot.RecordReader
	runIndex    int
}

// cursorHeap has the lowest key first, and for equal keys the newest run.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(any)     { panic("cursorHeap only shrinks") }

func (h cursorHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || order == 0 && h[i].runIndex > h[j].runIndex
}

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// mergeRuns returns each key's record from the last run that has it.
func mergeRuns(runs []snapshot.RecordReader) snapshot.RecordReader {
	// Each cursor begins at the empty key, which no record has, and which counts as returned.
	cursors, lastKey := make(cursorHeap, len(runs)), []byte{}
	for index, run := range runs {
		cursors[index] = &runCursor{readRecord: run, runIndex: index}
	}
	heap.Init(&cursors)
	return func() (_, _ []byte, err error) {
		for len(cursors) > 0 {
			first := cursors[0]
			if !bytes.Equal(first.key, lastKey) {
				lastKey = append(lastKey[:0], first.key...)
				return first.key, first.record, nil
			}
			if first.key, first.record, err = first.readRecord(); err != nil {
				return nil, nil, err
			} else if first.key == nil {
				heap.Pop(&cursors)
			} else {
				heap.Fix(&cursors, 0)
			}
		}
		return nil, nil, nil
	}
}
