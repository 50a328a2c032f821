package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// hasExpired reports whether the inputs can be dropped without a read.
func (t *runTask) hasExpired() bool {
	return !slices.ContainsFunc(t.inputs, func(input *run) bool {
		summary := input.summary.Load()
		return summary == nil || !summary.hasExpired(getRunTime(input.getKind(), t.shardTime))
	})
}

// replaceRuns does a task. It requires e.runLock, and takes the shard's lock only for the result, because runs do not change.
func (e *Engine) replaceRuns(ctx context.Context, owner *shard, task runTask) error {
	writer := e.newRunWriter(owner.span, task.inputs[0].getKind())
	defer writer.tables.removeTables()
	previousHiddenBytes := sumHiddenBytes(task.inputs)
	if !task.hasExpired() {
		if err := e.copyRuns(ctx, owner, &task, writer.addEntry); err != nil {
			return err
		}
	}
	startTime := uint64(math.MaxUint64)
	for _, input := range task.inputs {
		if summary := input.summary.Load(); summary != nil {
			startTime = min(startTime, summary.startTime)
		}
	}
	outputs, err := writer.finishRun(startTime)
	if err != nil {
		return err
	}
	if err := e.acquireLock(ctx, owner.lock); err != nil {
		return err
	}
	defer owner.unlock()
	runs := e.getRunSet(owner).listRuns()
	if !slices.Contains(runs, task.inputs[0]) {
		return nil // An installation or a salvage has replaced all runs.
	}
	for _, output := range outputs {
		// The copy may have passed the values that flushes have hidden since its start.
		output.hiddenBytes.Store(sumHiddenBytes(task.inputs) - previousHiddenBytes)
		output.hasExactHiddenBytes.Store(output.hiddenBytes.Load() == 0)
	}
	// One step removes one key range. The first adds the output, so a crash leaves only duplicates.
	for _, inputs := range groupAdjacentRuns(runs, task.inputs) {
		excise := pebble.KeyRange{Start: inputs[0].prefix, End: getRunEnd(inputs[len(inputs)-1].prefix)}
		next := runSets{getLastSlot(owner.span): e.getRunSet(owner).replaceRuns(inputs, outputs...)}
		if err := e.ingestTables(e.ctx, writer.tables.paths, excise, next); err != nil {
			return err
		}
		writer.tables.paths, outputs = nil, nil
	}
	e.updateStats(func(stats *Stats) { stats.RunMergeBytes += writer.tables.size })
	return nil
}

// groupAdjacentRuns divides selected into the groups between whose members none of runs lies.
func groupAdjacentRuns(runs, selected []*run) (groups [][]*run) {
	for index, member := range runs {
		if !slices.Contains(selected, member) {
			continue
		}
		if index == 0 || !slices.Contains(selected, runs[index-1]) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], member)
	}
	return groups
}

// runEntryVisitor takes an entry of a run, and the expiry time of its record.
type runEntryVisitor func(key, entry []byte, expiresAt uint64) error

// copyRuns passes addEntry the entries of the inputs that a reader can still need.
func (e *Engine) copyRuns(ctx context.Context, owner *shard, task *runTask, addEntry runEntryVisitor) error {
	files, err := e.retainTables(task.inputs[0].prefix, getRunEnd(task.inputs[len(task.inputs)-1].prefix))
	if err != nil {
		return err
	}
	defer files.close()
	_, runs := groupRunTables(files.levels)
	runs = slices.DeleteFunc(runs, func(tables []pebble.SSTableInfo) bool {
		return !slices.ContainsFunc(task.inputs, func(input *run) bool { return bytes.Equal(input.prefix, getRunPrefix(tables[0])) })
	})
	merger, err := e.newRunMerger(runs, owner.span.Start, owner.span.End, stopAtDamage)
	if err != nil {
		return err
	}
	defer merger.closeTables()
	for merger.key != nil && ctx.Err() == nil {
		startTime := time.Now()
		if err := e.copyRunEntries(owner, task, merger, addEntry); err != nil {
			return err
		}
		e.pauseRunTask(startTime)
	}
	return context.Cause(ctx)
}

// copyRunEntries reads about writebackSize bytes. Its reader pins the tables of all shards only for that time.
func (e *Engine) copyRunEntries(owner *shard, task *runTask, merger *runMerger, addEntry runEntryVisitor) error {
	reader, err := e.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	others := reader.runSets.getRunSet(owner).replaceRuns(task.inputs).results
	for size := 0; merger.key != nil && size < writebackSize; {
		key, entry, record := merger.key, merger.value, merger.value
		if keyspace.GetKind(key) == keyspace.KindData {
			_, tagSize := binary.Uvarint(entry)
			record = entry[max(tagSize, 0):]
		}
		_, isNeeded := getExpiry(key, record, task.shardTime)
		if isNeeded && (keyspace.GetKind(key) == keyspace.KindData || task.dropsOldVersions) {
			isNeeded, err = reader.isNewestEntry(others, key, entry)
		}
		if expiresAt, _ := binary.Uvarint(record); isNeeded && err == nil {
			err = addEntry(key, entry, expiresAt)
		}
		if size += len(key) + len(entry); err != nil {
			return err
		} else if err := merger.advanceKey(); err != nil {
			return err
		}
	}
	return nil
}

// isNewestEntry reports whether a stub refers to an entry of a data key, or none of otherResults has a newer one of an idempotency key.
func (p *pinnedIterator) isNewestEntry(otherResults []*run, key, entry []byte) (bool, error) {
	if keyspace.GetKind(key) == keyspace.KindIdempotency {
		other, err := p.findRunEntry(otherResults, key)
		return other == nil || getRank(other) <= getRank(entry), err
	}
	value, err := p.seekValue(key)
	found, isStub := decodeStub(value)
	return isStub && found.resolveEntry(entry) != nil, err
}
