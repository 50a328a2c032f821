// Package engine stores the flushed records and applied state of every local
// shard in one Pebble database.
//
// Invariant: the database is written only by ingestion, which is atomic and
// durable on return. Pebble's memtable stays empty and it has no WAL. Every
// ingestion that changes a shard's visible records also writes its state key.
//
// No error contains a user key, because errors reach the log output and unrelated callers.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	formatVersion    = 1
	formatFileName   = "FORMAT"
	stagingDirectory = "staging"
)

// Options configures Open.
type Options struct {
	FS        disk.FS
	Directory string
	// Create creates a missing engine. Otherwise that is disk.ErrCorrupt.
	Create bool
	// Spans are registered before any compaction, so that no table has keys of two of them.
	Spans []keyspace.Span
	// CacheSize bounds the block cache and the key filters together.
	CacheSize int64
	// RunFilterBudget bounds the memory of the filters of the runs. 0 selects CacheSize.
	RunFilterBudget int64
	// GetFormatVersion returns the format version that the engine may write, and must not block. Nil selects format.CurrentVersion.
	GetFormatVersion func() uint32
	// MaxOpenTableCount, unless 0, lowers the number of descriptors for the reads of lookups, views and compactions.
	MaxOpenTableCount int
	// MemtableBudget is the node's total memtable size. The levels are sized by
	// it, up to maxFlushRoundSize.
	MemtableBudget int64
	// Tuning is GetDefaultTuning if it is the zero value.
	Tuning Tuning
	// Congestion, if not nil, pauses compactions and rewrites.
	Congestion *disk.Congestion
	Logger     *slog.Logger
	// OnDamageChange follows each change of GetDamage. It must not block.
	OnDamageChange func()
	// OnCorruption is called at most once, on damage that is not confined to one shard. It must not block.
	OnCorruption func(error)
	// OnFailure is called at most once, on a fatal I/O error. The engine then
	// changes nothing on disk. It must not block.
	OnFailure func(error)
}

// Engine is safe for concurrent use.
type Engine struct {
	options Options
	tuning  Tuning
	fs      *guardedFS
	// saltedFS is options.FS, which is below fs.
	saltedFS      *saltedFS
	pebbleOptions *pebble.Options
	db            *pebble.DB
	scheduler     *scheduler

	// ctx ends on Close, on corruption and on a fatal error. Its cause is the
	// error of every later call.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// calls counts the calls and goroutines that use db.
	calls          sync.WaitGroup
	ingestLock     chan struct{}
	removals       *removalTracker
	stagingCount   atomic.Uint64
	corruptionOnce sync.Once
	// These are the last arguments of SetShortOfSpace and SetOutOfSpace.
	isShortOfSpace, isOutOfSpace atomic.Bool
	// directory is replaced under mutex.
	directory      atomic.Pointer[shardDirectory]
	hashSeed       maphash.Seed
	filterRequests chan *shard

	// runSets is replaced under mutex.
	runSets                    atomic.Pointer[runSets]
	lastRunID, resultReadCount atomic.Uint64
	// passFlushCount is Stats.FlushCount at the start of the last maintainCandidates.
	passFlushCount atomic.Uint64
	runCandidates  shardQueue
	// runLock serializes the tasks that replace runs. It precedes the lock of a shard.
	runLock chan struct{}
	// purgeLock serializes the copies of purges. It precedes runLock.
	purgeLock                   chan struct{}
	runMaintainer, filterLoader backgroundJob
	isLoadingFilters            atomic.Bool

	mutex  sync.Mutex // Guards the fields below. Never held across I/O.
	closed bool
	// generation grows at the start and at the end of each ingestion, so it is
	// odd during one. It may be read without the mutex.
	generation atomic.Uint64
	iterators  map[*pebble.Iterator]struct{}
	// previousTables is the state before the ingestion in progress, if any.
	previousTables *pebble.Iterator
	damage         damageState
	unreadable     unreadableTables
	positions      tablePositions
	stats          Stats
	// statsChanged is closed and replaced when stats changes.
	statsChanged chan struct{}
	// refreshCount numbers the calls of refreshStats, and storedRefreshNumber is that of stats.
	refreshCount        atomic.Uint64
	storedRefreshNumber uint64
}

// Open opens the engine in options.Directory. All that it recovers is durable
// on return.
func Open(options Options) (*Engine, error) {
	e := newEngine(options)
	if err := e.openDatabase(); err != nil {
		e.cancel(ErrClosed)
		return nil, fmt.Errorf("open tables %s: %w", options.Directory, err)
	}
	e.fs.startRuntime(func(err error) {
		e.options.Logger.Error("engine failed", "error", err)
		if options.OnFailure != nil {
			options.OnFailure(err)
		}
	})
	markLoadedTableStats(e.db)
	e.refreshStats()
	e.refreshDamage()
	e.calls.Go(e.runMaintenance)
	e.calls.Go(func() { e.runJob(&e.runMaintainer, e.maintainCandidates) })
	e.calls.Go(func() { e.runJob(&e.filterLoader, e.fitFilters) })
	e.calls.Go(e.runDamageTracker)
	e.calls.Go(e.runRereads)
	e.calls.Go(e.runFilterBuilder)
	return e, nil
}

func newEngine(options Options) *Engine {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CacheSize = cmp.Or(options.CacheSize, defaultCacheSize)
	options.RunFilterBudget = cmp.Or(options.RunFilterBudget, options.CacheSize)
	options.MaxOpenTableCount = min(cmp.Or(options.MaxOpenTableCount, maxOpenTableCount), maxOpenTableCount)
	options.MemtableBudget = min(cmp.Or(options.MemtableBudget, maxFlushRoundSize), maxFlushRoundSize)
	if options.GetFormatVersion == nil {
		options.GetFormatVersion = func() uint32 { return format.CurrentVersion }
	}
	salted := &saltedFS{FS: options.FS, getFormatVersion: options.GetFormatVersion, salts: map[string]uint64{}}
	options.FS = salted
	e := &Engine{
		options:        options,
		saltedFS:       salted,
		tuning:         cmp.Or(options.Tuning, GetDefaultTuning()),
		scheduler:      newScheduler(),
		ingestLock:     make(chan struct{}, 1),
		hashSeed:       maphash.MakeSeed(),
		filterRequests: make(chan *shard),
		runLock:        make(chan struct{}, 1),
		purgeLock:      make(chan struct{}, 1),
		runMaintainer:  backgroundJob{wakeup: make(chan struct{}, 1)},
		filterLoader:   backgroundJob{wakeup: make(chan struct{}, 1)},
		iterators:      map[*pebble.Iterator]struct{}{},
		statsChanged:   make(chan struct{}),
		unreadable:     unreadableTables{failures: map[string]readFailure{}, wakeup: make(chan struct{}, 1)},
		positions:      tablePositions{lock: make(chan struct{}, 1)},
		damage: damageState{
			tables: map[string]*shard{}, lostRanges: map[uint32][]keyRange{}, wakeup: make(chan struct{}, 1), lock: make(chan struct{}, 1),
		},
	}
	e.tuning.MinExpiredBytes = min(e.tuning.MinExpiredBytes, uint64(options.MemtableBudget/64+1))
	e.directory.Store(new(shardDirectory))
	e.runSets.Store(&runSets{})
	for _, span := range options.Spans {
		e.registerShard(span)
	}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.removals = &removalTracker{FS: options.FS}
	e.fs = &guardedFS{FS: e.removals, ctx: e.ctx, cancel: e.cancel, pauseCompaction: e.pauseMaintenance, pauseRemoval: e.pauseRemoval}
	e.fs.descriptors = newDescriptorCache(options.MaxOpenTableCount)
	e.pebbleOptions = e.makePebbleOptions()
	return e
}

// HasDatabase reports whether the names in a directory include the file that completes a database.
func HasDatabase(names []string) bool { return slices.Contains(names, formatFileName) }

// RefuseNewerFormat changes nothing, and returns only disk.ErrNewerFormat. Open reports every other error.
func RefuseNewerFormat(options Options) error {
	if _, err := disk.ReadFile(options.FS, options.FS.PathJoin(options.Directory, formatFileName), formatVersion); errors.Is(err, disk.ErrNewerFormat) {
		return err
	}
	return nil
}

func (e *Engine) openDatabase() error {
	fs, directory := e.options.FS, e.options.Directory
	formatPath := fs.PathJoin(directory, formatFileName)
	if isRestored, err := disk.RestoreFromCopy(fs, formatPath); err != nil {
		return err
	} else if isRestored {
		e.options.Logger.Warn("restored a damaged file from its copy", "path", formatPath)
	}
	_, err := disk.ReadFile(fs, formatPath, formatVersion)
	stagingPath := fs.PathJoin(directory, stagingDirectory)
	isNew := e.options.Create && errors.Is(err, os.ErrNotExist)
	if isNew {
		err = cmp.Or(disk.MakeDirectory(fs, directory), e.saltedFS.loadSalts(directory))
	} else if err == nil {
		// The staged tables may have taken the space that the copy of the MANIFEST needs.
		err = cmp.Or(fs.RemoveAll(stagingPath), e.saltedFS.loadSalts(directory), e.loadDamage(), e.recoverManifest(), disk.UpdateCopy(fs, formatPath))
	}
	if err != nil {
		return markCorruption(err)
	}
	if err := fs.MkdirAll(stagingPath, 0o700); err != nil {
		return err
	}
	e.pebbleOptions.ErrorIfNotExists = !isNew
	if err := e.openPebble(); err != nil {
		return err
	}
	if err := e.discoverRuns(); err != nil {
		return errors.Join(markCorruption(err), e.db.Close())
	}
	if isNew {
		// The format file is last, so that it implies a complete database.
		err = disk.WriteFile(fs, formatPath, formatVersion, nil)
	} else {
		err = e.replaceManifest()
	}
	if err != nil {
		return errors.Join(err, e.db.Close())
	}
	return nil
}

// openPebble sets e.db. An error of pebble.Open that is no I/O error is caused
// by the content of the directory.
func (e *Engine) openPebble() (err error) {
	e.db, err = pebble.Open(e.options.Directory, e.pebbleOptions)
	if failure := e.fs.getFailure(); failure != nil {
		if err == nil {
			_ = e.db.Close()
		}
		return failure
	}
	if err != nil && !isIOError(err) {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return err
}

// Close interrupts and awaits the calls in progress, and releases every Reader
// and View. Later calls fail.
func (e *Engine) Close() error {
	e.cancel(ErrClosed)
	e.mutex.Lock()
	wasClosed := e.closed
	e.closed = true
	e.mutex.Unlock()
	if wasClosed {
		return nil
	}
	e.calls.Wait()
	for iterator := range e.iterators {
		_ = iterator.Close() // Its read errors were returned by the reads.
	}
	if err := e.db.Close(); err != nil && e.fs.getFailure() == nil {
		return fmt.Errorf("close tables %s: %w", e.options.Directory, err)
	}
	return nil
}

// beginCall keeps e.db open until e.calls.Done.
func (e *Engine) beginCall() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return context.Cause(e.ctx)
	}
	e.calls.Add(1)
	return nil
}

// acquireLock takes a lock that may be held across I/O. Receiving from the
// channel releases it.
func (e *Engine) acquireLock(ctx context.Context, lock chan struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

// ingestTables durably adds the staged tables at paths and, if excise is
// valid, removes the previous content of that range in the same step.
// runChanges has the sets of the shards whose runs change, which are locked.
func (e *Engine) ingestTables(ctx context.Context, paths []string, excise pebble.KeyRange, runChanges runSets) error {
	if err := e.acquireLock(ctx, e.ingestLock); err != nil {
		return err
	}
	defer func() { <-e.ingestLock }()
	if err := cmp.Or(context.Cause(e.ctx), ctx.Err()); err != nil {
		return err
	}
	e.fs.ingestContext.Store(&ctx)
	defer e.fs.ingestContext.Store(nil)
	// Pebble installs the new tables before it makes their sequence numbers
	// visible. An iterator created in between sees neither them nor the records
	// that they replace, so readers clone this one until the ingestion returns.
	previous, err := e.db.NewIter(nil)
	if err != nil {
		return err
	}
	e.setPreviousTables(previous, nil)
	if excise.Valid() {
		err = e.ingestAndExcise(paths, excise, previous)
	} else {
		err = e.db.Ingest(context.Background(), paths)
	}
	if err != nil {
		runChanges = nil
	}
	e.setPreviousTables(nil, runChanges)
	_ = previous.Close() // It has read nothing, so it has no error.
	// Pebble does not see a failed MANIFEST write: see guardedFS.
	if err = cmp.Or(e.fs.getFailure(), err); err != nil {
		return e.checkError(err)
	}
	e.refreshStats()
	return nil
}

func (e *Engine) setPreviousTables(iterator *pebble.Iterator, runChanges runSets) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.previousTables = iterator
	e.publishRunSets(runChanges)
	e.generation.Add(1)
}
