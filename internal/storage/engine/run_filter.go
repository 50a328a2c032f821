package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/FastFilter/xorfilter"
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// maxFilterPartKeyCount bounds the memory that builds a filter, at about 32 bytes per key.
const maxFilterPartKeyCount = 1 << 17

// runFilter is a binary fuse filter of a run's keys, which the run stores with wide fingerprints of 16 bits.
// Those pass one absent key in 65,536. Their low bytes are a narrow filter of half the size, which passes one in 256.
type runFilter struct {
	// parts are in key order.
	parts []filterPart
	size  uint64
}

// filterPart has the keys from firstKey to that of the next part.
type filterPart struct {
	firstKey []byte
	hashes   interface{ Contains(hash uint64) bool }
}

// hashRunKey is part of the disk format.
func hashRunKey(key []byte) uint64 { return xxhash.Sum64(key) }

// mayContain returns false only if the run lacks key.
func (r *run) mayContain(key []byte, hash uint64) bool {
	filter := r.filter.Load()
	return filter == nil || filter.parts[filter.findPart(key)].hashes.Contains(hash)
}

// findPart returns the index of the only part that can have key.
func (f *runFilter) findPart(key []byte) int {
	later := f.parts[1:]
	return sort.Search(len(later), func(index int) bool { return bytes.Compare(later[index].firstKey, key) > 0 })
}

// filterBuilder takes ascending keys.
type filterBuilder struct {
	filter runFilter
	// encodedParts is parallel to filter.parts.
	encodedParts [][]byte
	firstKey     []byte
	hashes       []uint64
}

func (b *filterBuilder) addKey(key []byte) error {
	if len(b.hashes) == 0 {
		b.firstKey = bytes.Clone(key)
	}
	if b.hashes = append(b.hashes, hashRunKey(key)); len(b.hashes) < maxFilterPartKeyCount {
		return nil
	}
	return b.finishPart()
}

func (b *filterBuilder) finishPart() error {
	if len(b.hashes) == 0 {
		return nil
	}
	hashes, err := xorfilter.NewBinaryFuse[uint16](b.hashes)
	if err != nil {
		return fmt.Errorf("build a filter of %d keys: %w", len(b.hashes), err)
	}
	var encoded bytes.Buffer
	err = hashes.Save(&encoded)
	b.filter.addPart(b.firstKey, hashes, false)
	b.encodedParts, b.hashes = append(b.encodedParts, encoded.Bytes()), b.hashes[:0]
	return err
}

func (b *filterBuilder) finishFilter() (*runFilter, error) {
	err := b.finishPart()
	return new(b.filter), err
}

func (b *filterBuilder) writeParts(owner *run, tables *tableWriter) error {
	for index, part := range b.filter.parts {
		if err := tables.addEntry(append(owner.makeKey(filterPrefix), part.firstKey...), b.encodedParts[index]); err != nil {
			return err
		}
	}
	return nil
}

func (f *runFilter) addPart(firstKey []byte, wide *xorfilter.BinaryFuse[uint16], isNarrow bool) {
	part, size := filterPart{firstKey: firstKey, hashes: wide}, uint64(2*len(wide.Fingerprints))
	if isNarrow {
		part.hashes, size = makeNarrowFilter(wide), size/2
	}
	f.parts, f.size = append(f.parts, part), f.size+size
}

func makeNarrowFilter(wide *xorfilter.BinaryFuse[uint16]) *xorfilter.BinaryFuse[uint8] {
	narrow := &xorfilter.BinaryFuse[uint8]{
		Seed: wide.Seed, SegmentLength: wide.SegmentLength, SegmentLengthMask: wide.SegmentLengthMask,
		SegmentCount: wide.SegmentCount, SegmentCountLength: wide.SegmentCountLength, Fingerprints: make([]uint8, len(wide.Fingerprints)),
	}
	for index, fingerprint := range wide.Fingerprints {
		narrow.Fingerprints[index] = uint8(fingerprint)
	}
	return narrow
}

func (f *runFilter) getSize() uint64 {
	if f == nil {
		return 0
	}
	return f.size
}

// readTrailer visits the entries of a run whose keys have prefix. It visits none if the run has been removed.
func (e *Engine) readTrailer(owner *run, prefix string, visit func(keySuffix, value []byte) error) error {
	if damage := owner.trailerDamage.Load(); damage != nil {
		return *damage
	}
	lower := owner.makeKey(prefix)
	upper := bytes.Clone(lower)
	upper[len(upper)-1]++
	pinned, err := e.pinTables(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := pinned.iterator.First(); isValid && err == nil; isValid = pinned.iterator.Next() {
		var value []byte
		if value, err = pinned.iterator.ValueAndErr(); err == nil {
			err = visit(pinned.iterator.Key()[len(lower):], value)
		}
	}
	if err = cmp.Or(pinned.Close(), e.checkError(err)); errors.Is(err, ErrDamaged) {
		owner.trailerDamage.Store(&err)
	}
	return err
}

// loadSummaries returns the first error that is not damage.
func (e *Engine) loadSummaries(owner *shard) (firstError error) {
	for _, member := range e.getRunSet(owner).listRuns() {
		if member.summary.Load() != nil || member.trailerDamage.Load() != nil {
			continue
		}
		err := e.readTrailer(member, summaryKey, func(_, value []byte) error {
			summary, err := decodeRunSummary(value)
			if err == nil {
				member.summary.Store(summary)
			}
			return err
		})
		if member.summary.Load() != nil || member.trailerDamage.Load() != nil {
			e.addRunCandidate(owner)
		}
		firstError = cmp.Or(firstError, e.ignoreDamage(err))
	}
	return firstError
}

// readFilter returns nil if the run has been removed.
func (e *Engine) readFilter(owner *run, isNarrow bool) (*runFilter, error) {
	filter := &runFilter{}
	err := e.readTrailer(owner, filterPrefix, func(firstKey, value []byte) error {
		wide, err := xorfilter.LoadBinaryFuse[uint16](bytes.NewReader(value))
		if err == nil {
			filter.addPart(bytes.Clone(firstKey), wide, isNarrow)
		}
		return err
	})
	if err != nil || len(filter.parts) == 0 {
		return nil, err
	}
	return filter, nil
}

// filterPlan is the memory that one run's filter gets: none, half of wideSize, or all of it.
type filterPlan struct {
	run            *run
	wideSize, size uint64
}

// planFilters divides budget. Every run costs a lookup the same reads whatever its size, so the smallest
// get their filters first, and none gets a wide one before all have a narrow one.
func planFilters(plans []filterPlan, budget uint64) {
	slices.SortStableFunc(plans, func(a, b filterPlan) int { return cmp.Compare(a.wideSize, b.wideSize) })
	for range 2 {
		for index := range plans {
			plan := &plans[index]
			if plan.wideSize/2 > budget {
				return
			}
			plan.size, budget = plan.size+plan.wideSize/2, budget-plan.wideSize/2
		}
	}
}

// IsLoadingFilters reports whether the engine has yet to read the filters of the runs that it found at Open.
// Until then the lookup of a new idempotency key reads every run of its shard.
func (e *Engine) IsLoadingFilters() bool { return e.isLoadingFilters.Load() }

// fitFilters loads and drops the filters of the runs, so that they fit Options.RunFilterBudget.
func (e *Engine) fitFilters() (err error) {
	defer e.isLoadingFilters.Store(false)
	var plans []filterPlan
	var wideSize, size uint64
	for _, owner := range e.listShards() {
		err = cmp.Or(err, e.loadSummaries(owner))
		for _, member := range e.getRunSet(owner).listRuns() {
			if summary := member.summary.Load(); summary != nil {
				plans, wideSize = append(plans, filterPlan{run: member, wideSize: summary.filterSize}), wideSize+summary.filterSize
			}
		}
	}
	planFilters(plans, uint64(e.options.RunFilterBudget))
	// The largest come first, because only they shrink.
	for _, plan := range slices.Backward(plans) {
		if plan.size == 0 {
			plan.run.filter.Store(nil)
		} else if plan.size < plan.run.filter.Load().getSize() {
			err = cmp.Or(err, e.applyFilterPlan(plan))
		}
	}
	for _, plan := range plans {
		if plan.size > plan.run.filter.Load().getSize() {
			err = cmp.Or(err, e.applyFilterPlan(plan))
		}
		size += plan.run.filter.Load().getSize()
	}
	e.updateStats(func(stats *Stats) {
		stats.RunCount, stats.RunFilterBytes, stats.WideRunFilterBytes = uint64(len(plans)), size, wideSize
	})
	return err
}

func (e *Engine) applyFilterPlan(plan filterPlan) error {
	filter, err := e.readFilter(plan.run, plan.size < plan.wideSize)
	if filter != nil {
		plan.run.filter.Store(filter)
	}
	return e.ignoreDamage(err)
}
