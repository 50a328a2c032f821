package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/wakeup"
	"github.com/dorellpay/onelog/internal/wire"
)

// A damaged table stays in the database, so every read that depends on its damaged block fails
// again, and none returns an older version. A shard is damaged while such a table is live or it
// has a lost range. An installation therefore ends the damage. See journal/damaged-replicas.md.

const (
	// damageFileName lists the damaged tables. A start ignores those that are no longer live.
	damageFileName = "DAMAGE"
	// maxUnreadableKeyCount exceeds the keys of a block.
	maxUnreadableKeyCount = 1024
)

// ErrDamaged reports damage that is confined to one shard. It does not wrap disk.ErrCorrupt.
var ErrDamaged = errors.New("damaged replica")

// damageState is guarded by Engine.mutex, except for its channels, storedTables and hasSuspectedState.
type damageState struct {
	// tables maps the name of a damaged file to its shard.
	tables map[string]*shard
	// lostRanges and descriptions are by shard ID. They are replaced, never modified.
	lostRanges   map[uint32][]keyRange
	descriptions map[uint32]string

	// hasSuspectedState is set once shard.mayLackState has been for any shard.
	hasSuspectedState atomic.Bool

	wakeup chan struct{}
	// lock serializes refreshDamage, and guards storedTables, the content of the file.
	lock         chan struct{}
	storedTables []byte
}

// GetDamage describes each damaged shard. The result has user keys, so it is not for the log output, and must not be modified.
func (e *Engine) GetDamage() map[uint32]string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.damage.descriptions
}

// MayLackState reports whether damage may have hit the shard's state key. A restart needs that key,
// so a loaded replica must flush even without new entries.
func (e *Engine) MayLackState(span keyspace.Span) bool {
	if !e.damage.hasSuspectedState.Load() {
		return false
	}
	owner := e.findShard(span.StateKey)
	return owner != nil && owner.mayLackState.Load()
}

func (e *Engine) suspectState(owner *shard) {
	e.damage.hasSuspectedState.Store(true)
	owner.mayLackState.Store(true)
}

func (e *Engine) hasDamagedTable(owner *shard) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Contains(slices.Collect(maps.Values(e.damage.tables)), owner)
}

// findDamagedShard returns the table's shard, or nil if the table has keys of several.
func (e *Engine) findDamagedShard(info *pebble.DataCorruptionInfo) *shard {
	if info == nil {
		return nil
	}
	owner := e.findShard(info.Bounds.Start)
	if owner == nil || info.Bounds.End.IsUpperBoundFor(bytes.Compare, owner.span.End) {
		return nil
	}
	return owner
}

// recordDamagedTable returns the result of findDamagedShard.
// Pebble cannot excise a part of a table that it cannot read. The caller may hold Pebble's mutex.
func (e *Engine) recordDamagedTable(info *pebble.DataCorruptionInfo) *shard {
	owner := e.findDamagedShard(info)
	if owner != nil {
		e.addDamagedTable(owner, e.fs.PathBase(info.Path), info.Details)
	}
	return owner
}

func (e *Engine) addDamagedTable(owner *shard, name string, cause error) {
	e.mutex.Lock()
	isNew := e.damage.tables[name] == nil
	e.damage.tables[name] = owner
	e.mutex.Unlock()
	if wakeup.Signal(e.damage.wakeup); isNew {
		e.suspectState(owner)
		e.options.Logger.Error("a table is damaged", "shard", owner.span.Shard, "table", e.getStoredName(name), "error", cause.Error())
	}
}

func (e *Engine) runDamageTracker() {
	for {
		select {
		case <-e.damage.wakeup:
			e.refreshDamage()
		case <-e.ctx.Done():
			return
		}
	}
}

// refreshDamage forgets the damaged tables that are no longer live, which an older reader may also
// report, and stores and publishes the rest.
func (e *Engine) refreshDamage() {
	d := &e.damage
	if e.acquireLock(e.ctx, d.lock) != nil {
		return
	}
	defer func() { <-d.lock }()
	e.mutex.Lock()
	tables, lostRanges := maps.Clone(d.tables), d.lostRanges
	e.mutex.Unlock()

	descriptions := map[uint32]string{}
	for shardID, ranges := range lostRanges {
		descriptions[shardID] = fmt.Sprintf("the records %v are lost (range 1 of %d)", ranges[0], len(ranges))
	}
	var obsoleteNames []string
	var liveTables []byte
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		span := tables[name].span
		if bounds, isLive := e.findLiveTable(name, span); isLive {
			descriptions[span.Shard] = cmp.Or(descriptions[span.Shard], fmt.Sprintf("table %s fails a checksum; it has keys %v", e.getStoredName(name), bounds))
			liveTables = wire.AppendBytes(wire.AppendBytes(liveTables, []byte(name)), span.StateKey)
		} else {
			obsoleteNames = append(obsoleteNames, name)
			e.removeUnreadableKeys(tables[name], nil)
		}
	}
	e.describeUnreadableTables(descriptions)

	e.mutex.Lock()
	for _, name := range obsoleteNames {
		delete(d.tables, name)
	}
	hasChanged := !maps.Equal(descriptions, d.descriptions)
	d.descriptions = descriptions
	e.mutex.Unlock()
	if len(obsoleteNames) > 0 {
		wakeup.Signal(e.scheduler.retryWakeup)
	}
	if hasChanged && e.options.OnDamageChange != nil {
		e.options.OnDamageChange()
	}
	if bytes.Equal(liveTables, d.storedTables) {
		return
	}
	// Without the file, the next read of the block finds the damage again.
	if err := disk.WriteFile(e.options.FS, e.getDamagePath(), formatVersion, liveTables); err != nil {
		e.options.Logger.Warn("cannot store the list of damaged tables", "error", err)
		return
	}
	d.storedTables = liveTables
}

func (e *Engine) getDamagePath() string { return e.fs.PathJoin(e.options.Directory, damageFileName) }

// findLiveTable returns the keys of span that the database reads from a file. It does no I/O.
func (e *Engine) findLiveTable(name string, span keyspace.Span) (bounds keyRange, isLive bool) {
	// The only error is for a live table that Pebble has no file for.
	levels, _ := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	for _, table := range slices.Concat(levels...) {
		if getFileName(table) == name {
			return keyRange{table.Smallest.UserKey, table.Largest.UserKey}, true
		}
	}
	return keyRange{}, false
}

// loadDamage restores the damaged tables of an earlier process. A damaged list counts as empty.
func (e *Engine) loadDamage() error {
	stored, err := disk.ReadFile(e.options.FS, e.getDamagePath(), formatVersion)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil
	}
	for decoder := wire.NewDecoder(stored); decoder.Len() > 0; {
		if name, owner := decoder.ReadBytes(), e.findShard(decoder.ReadBytes()); owner != nil {
			e.damage.tables[string(name)] = owner
		}
	}
	e.damage.storedTables = stored
	return err
}

// unreadableKeys remembers the lookups that have failed a checksum, until a flush or an installation changes the key.
// A damaged block never enters the cache, so each retry would read it from the disk.
type unreadableKeys map[string]error

func (s *shard) findUnreadableKey(key []byte) error {
	if s == nil {
		return nil
	}
	if keys := s.unreadableKeys.Load(); keys != nil {
		return (*keys)[string(key)]
	}
	return nil
}

// addUnreadableKey takes the result of a reader of the given generation.
func (e *Engine) addUnreadableKey(owner *shard, key []byte, generation uint64, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if generation != e.generation.Load() {
		return
	}
	keys := unreadableKeys{string(key): err}
	if previous := owner.unreadableKeys.Load(); previous != nil && len(*previous) < maxUnreadableKeyCount {
		maps.Copy(keys, *previous)
	}
	owner.unreadableKeys.Store(&keys)
}

// removeUnreadableKeys follows the ingestion of a memtable, or with nil, the removal of a damaged table.
func (e *Engine) removeUnreadableKeys(owner *shard, flushed *memtable.Table) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if previous := owner.unreadableKeys.Swap(nil); previous != nil && flushed != nil {
		keys := maps.Clone(*previous)
		maps.DeleteFunc(keys, func(key string, _ error) bool {
			_, isFlushed := flushed.Get([]byte(key))
			return isFlushed
		})
		owner.unreadableKeys.Store(&keys)
	}
}

// keyRange is the engine keys from first to last, inclusive.
type keyRange struct{ first, last []byte }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(r.first, key) <= 0 && bytes.Compare(key, r.last) <= 0
}

func (r keyRange) String() string {
	return fmt.Sprintf("from %s to %s", formatKey(r.first), formatKey(r.last))
}

// formatKey names an engine key by its user key and its slot, by which the tables are sorted.
func formatKey(key []byte) string {
	kind := "key"
	if keyspace.GetKind(key) != keyspace.KindData {
		kind = "internal key"
	}
	return fmt.Sprintf("%s %.128q in slot %d", kind, key[keyspace.PrefixSize:], binary.BigEndian.Uint16(key))
}

// CheckIntact returns ErrDamaged if GetDamage lists shard.
func (e *Engine) CheckIntact(shard uint32) error {
	if e.GetDamage()[shard] != "" {
		return fmt.Errorf("%w of shard %d", ErrDamaged, shard)
	}
	return nil
}
