package engine

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spoolHeaderSize = 4
	spoolSuffix     = ".spool"
)

// Spool is a queue of messages in a staged file, for one writing and one reading
// goroutine. It is not durable, and has no checksums.
type Spool struct {
	engine *Engine
	path   string
	// file is set before size first grows.
	file       vfs.File
	size       atomic.Int64
	readOffset int64
}

// NewSpool returns an empty spool, which the caller closes. It does no I/O.
func (e *Engine) NewSpool() *Spool {
	return &Spool{engine: e, path: e.fs.PathJoin(e.options.Directory, stagingDirectory, fmt.Sprint(e.stagingCount.Add(1), spoolSuffix))}
}

func (s *Spool) createFile() error {
	file, err := s.engine.options.FS.Create(s.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		s.file = file
	}
	return err
}

// AppendMessage never uses the free-space reserve.
func (s *Spool) AppendMessage(message []byte) error {
	if err := s.engine.checkFreeSpace(uint64(len(message))); err != nil {
		return err
	}
	if s.file == nil {
		if err := s.createFile(); err != nil {
			return err
		}
	}
	frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message...)
	if _, err := s.file.WriteAt(frame, s.size.Load()); err != nil {
		return err
	}
	s.size.Add(int64(len(frame)))
	return nil
}

// ReadMessage returns the next message, or io.EOF while there is none.
func (s *Spool) ReadMessage() ([]byte, error) {
	remainingSize := s.size.Load() - s.readOffset - spoolHeaderSize
	if remainingSize < 0 {
		return nil, io.EOF
	}
	var header [spoolHeaderSize]byte
	if _, err := s.file.ReadAt(header[:], s.readOffset); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header[:]))
	if size > remainingSize {
		return nil, fmt.Errorf("%s: the message at offset %d has size %d, expected at most %d", s.path, s.readOffset, size, remainingSize)
	}
	message := make([]byte, size)
	_, err := s.file.ReadAt(message, s.readOffset+spoolHeaderSize)
	s.readOffset += spoolHeaderSize + size
	return message, err
}

// Close deletes the file, once both goroutines have finished. Open deletes any that remains.
func (s *Spool) Close() {
	if s.file == nil {
		return
	}
	// After Engine.Close, the name may belong to the next engine in the directory.
	if _ = s.file.Close(); s.engine.ctx.Err() == nil {
		_ = s.engine.fs.Remove(s.path)
	}
}
