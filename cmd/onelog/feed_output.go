package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/feed"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/storage/disk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// cursorSaveInterval separates two writes of the cursor file while changes arrive.
const cursorSaveInterval = 250 * time.Millisecond

// feedOutput prints batches, and keeps the cursor file.
//
// Invariant: the file has the cursor of a batch whose lines are all written, and synced if the output is a file.
// So a crash can repeat lines, and skips none.
type feedOutput struct {
	writer                   io.Writer
	printsCursors, endsAtCut bool
	// A batch is formatted in lines while the previous one is written from writtenLines.
	lines, writtenLines []byte
	// write is the running write. It owns the remaining fields until finishWrite.
	write errgroup.Group

	// cursor is that of the last batch that was written.
	cursor string

	// cursorPath is empty without a cursor file.
	cursorPath, savedCursor string
	saveTime                time.Time
	lock                    disk.TemporaryLock
}

// openCursorFile loads the cursor, if the file exists. The caller must call closeCursorFile.
func (o *feedOutput) openCursorFile(path string) (err error) {
	if o.lock, err = disk.AcquireTemporaryLock(path + disk.LockSuffix); err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	o.cursor = strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	if err == nil && o.cursor == "" {
		err = fmt.Errorf("%s is empty: remove it to start without a cursor", path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return errors.Join(err, o.lock.Close())
	}
	o.cursorPath, o.savedCursor = path, o.cursor
	return nil
}

func (o *feedOutput) closeCursorFile() error { return errors.Join(o.saveCursor(), o.lock.Close()) }

// getRegularFile returns nil for any other output.
func (o *feedOutput) getRegularFile() (_ *os.File, size int64) {
	if file, isFile := o.writer.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// endIncompleteLine keeps the first line apart from one that an earlier run has left incomplete.
// If the file cannot be read, it may add an empty line.
func (o *feedOutput) endIncompleteLine() error {
	file, size := o.getRegularFile()
	if size == 0 {
		return nil
	}
	// A shell opens the file only for writing.
	lastByte := make([]byte, 1)
	if readable, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil {
		_, _ = readable.ReadAt(lastByte, size-1)
		readable.Close()
	}
	if lastByte[0] == '\n' {
		return nil
	}
	_, err := file.WriteString("\n")
	return err
}

// printBatch releases batch, and returns the error of the previous batch. The caller must call finishWrite after the last one.
func (o *feedOutput) printBatch(batch *onelogv1.ChangeBatch) error {
	defer feed.ReleaseBatch(batch)
	o.lines = jsonapi.AppendChangeLines(o.lines[:0], batch, o.printsCursors)
	if err := o.finishWrite(); err != nil {
		return err
	}
	o.lines, o.writtenLines = o.writtenLines, o.lines
	cursor, hasChanges := batch.Cursor, len(batch.ChangeSets) > 0
	o.write.Go(func() error { return o.writeLines(cursor, hasChanges) })
	if batch.Cut != nil && o.endsAtCut {
		return errCutReached
	}
	return nil
}

// finishWrite returns the first error of any write.
func (o *feedOutput) finishWrite() error { return o.write.Wait() }

func (o *feedOutput) writeLines(cursor string, hasChanges bool) error {
	if len(o.writtenLines) > 0 {
		if _, err := o.writer.Write(o.writtenLines); err != nil {
			return err
		}
	}
	o.cursor = cursor
	// A batch without changes may begin a shard's snapshot, whose records must not precede that cursor.
	if !hasChanges || time.Since(o.saveTime) >= cursorSaveInterval {
		return o.saveCursor()
	}
	return nil
}

func (o *feedOutput) saveCursor() error {
	if o.cursorPath == "" || o.cursor == o.savedCursor {
		return nil
	}
	if file, _ := o.getRegularFile(); file != nil {
		if err := file.Sync(); err != nil {
			o.cursor = o.savedCursor
			return err
		}
	}
	err := disk.ReplaceFile(disk.NewOS(), o.cursorPath, []byte(o.cursor+"\n"))
	o.savedCursor, o.saveTime = o.cursor, time.Now()
	return err
}
