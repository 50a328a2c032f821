package engine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// A table whose reads keep failing makes its shard damaged, so that another replica leads and this one is repaired.
// An I/O error is no evidence about the content, so no salvage follows, and the damage ends once the table is readable.

const (
	// minRereadDelay is the time from a failed read of a table until the whole file is read.
	// The delay quadruples while that fails, because a failing disk takes long for each read.
	minRereadDelay = 2 * time.Second
	maxRereadDelay = 256 * minRereadDelay
)

type readFailure struct {
	// err is nil until a reread has failed too.
	err     error
	delay   time.Duration
	dueTime time.Time
}

// unreadableTables is guarded by Engine.mutex, except for its channel.
type unreadableTables struct {
	// failures is by file name.
	failures map[string]readFailure
	wakeup   chan struct{}
}

// recordFailedRead does nothing unless err is an EIO of a table. The caller may hold Pebble's mutex.
func (e *Engine) recordFailedRead(err error) {
	pathError, found := errors.AsType[*os.PathError](err)
	if !found || !errors.Is(pathError, syscall.EIO) || !strings.HasSuffix(pathError.Path, ".sst") {
		return
	}
	name, _ := splitSalt(e.fs.PathBase(pathError.Path))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, isKnown := e.unreadable.failures[name]; !isKnown {
		e.unreadable.failures[name] = readFailure{delay: minRereadDelay, dueTime: time.Now().Add(minRereadDelay)}
		wakeup.Signal(e.unreadable.wakeup)
	}
}

func (e *Engine) getUnreadableTables() map[string]readFailure {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return maps.Clone(e.unreadable.failures)
}

func (e *Engine) runRereads() {
	for {
		select {
		case <-e.unreadable.wakeup:
		case <-e.ctx.Done():
			return
		}
		for tables := e.getUnreadableTables(); len(tables) > 0 && clock.Sleep(e.ctx, minRereadDelay) == nil; tables = e.getUnreadableTables() {
			for _, name := range slices.Sorted(maps.Keys(tables)) {
				if !time.Now().Before(tables[name].dueTime) {
					e.rereadTable(name, tables[name])
				}
			}
		}
	}
}

func (e *Engine) rereadTable(name string, previous readFailure) {
	var err error
	owner := e.findTableOwner(name)
	if owner != nil {
		err = e.readWholeFile(e.fs.PathJoin(e.options.Directory, name))
	}
	isFailing, hasFailed, delay := errors.Is(err, syscall.EIO), previous.err != nil, min(4*previous.delay, maxRereadDelay)
	e.mutex.Lock()
	if isFailing {
		e.unreadable.failures[name] = readFailure{err: err, delay: delay, dueTime: time.Now().Add(delay)}
	} else {
		delete(e.unreadable.failures, name)
	}
	e.mutex.Unlock()
	if isFailing && !hasFailed {
		e.suspectState(owner)
		e.options.Logger.Error("a table is unreadable", "table", e.getStoredName(name), "error", err)
	}
	if isFailing != hasFailed {
		wakeup.Signal(e.damage.wakeup)
	}
}

func (e *Engine) readWholeFile(path string) error {
	file, err := disk.BypassPageCache(e.options.FS, deviceReadSize).Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, deviceReadSize)
	for offset := int64(0); err == nil && e.ctx.Err() == nil; offset += int64(len(buffer)) {
		_, err = file.ReadAt(buffer, offset)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// findTableOwner returns the shard of a live table's first key, or nil. It does no I/O.
func (e *Engine) findTableOwner(name string) *shard {
	// The only error is for a live table that Pebble has no file for.
	levels, _ := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if getFileName(table) == name {
			return e.findShard(table.Smallest.UserKey)
		}
	}
	return nil
}

// describeUnreadableTables adds the shards that have no other damage to descriptions.
func (e *Engine) describeUnreadableTables(descriptions map[uint32]string) {
	tables := e.getUnreadableTables()
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if tables[name].err == nil {
			continue
		}
		if owner := e.findTableOwner(name); owner != nil && descriptions[owner.span.Shard] == "" {
			descriptions[owner.span.Shard] = fmt.Sprintf("table %s is unreadable: %v", e.getStoredName(name), tables[name].err)
		}
	}
}
