package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
)

// maxExpirySampleCount bounds an expirySample.
const maxExpirySampleCount = 128

// runSummary is what maintenance knows about a run. Its times are in the clock of the run's kind.
type runSummary struct {
	keyCount uint64
	// size is that of the keys and values.
	size uint64
	// startTime is the shard's time when the oldest of the records was flushed.
	startTime uint64
	// A sixteenth of size has expired at earlyExpiry, half of it at medianExpiry, and all of it at lastExpiry.
	earlyExpiry, medianExpiry, lastExpiry uint64
	// filterSize is the memory of the filter with wide fingerprints.
	filterSize uint64
}

func (s *runSummary) listFields() []*uint64 {
	return []*uint64{&s.keyCount, &s.size, &s.startTime, &s.earlyExpiry, &s.medianExpiry, &s.lastExpiry, &s.filterSize}
}

func (s *runSummary) encodeFields() (encoded []byte) {
	for _, field := range s.listFields() {
		encoded = binary.AppendUvarint(encoded, *field)
	}
	return encoded
}

func decodeRunSummary(encoded []byte) (*runSummary, error) {
	summary, decoder := &runSummary{}, wire.NewDecoder(encoded)
	for _, field := range summary.listFields() {
		*field = decoder.ReadUvarint()
	}
	return summary, decoder.Err()
}

// expirySample holds the expiry time of every 2^shift-th byte of a sequence of records.
type expirySample struct {
	times       []uint64
	size, shift uint64
}

func (s *expirySample) addRecord(size int, expiresAt uint64) {
	for s.size += uint64(size); uint64(len(s.times))<<s.shift < s.size; {
		if s.times = append(s.times, expiresAt); len(s.times) == maxExpirySampleCount {
			for index := range maxExpirySampleCount / 2 {
				s.times[index] = s.times[2*index]
			}
			s.times, s.shift = s.times[:maxExpirySampleCount/2], s.shift+1
		}
	}
}

// getQuantile returns the time at which 1/divisor of the bytes has expired.
func (s *expirySample) getQuantile(divisor int) uint64 {
	return slices.Sorted(slices.Values(s.times))[len(s.times)/divisor]
}

// runWriter builds the staged tables of one run.
type runWriter struct {
	run      *run
	tables   tableWriter
	summary  runSummary
	expiries expirySample
	filter   filterBuilder
	key      []byte
}

func (e *Engine) newRunWriter(span keyspace.Span, kind keyspace.Kind) *runWriter {
	return &runWriter{run: e.newRun(span, kind), tables: tableWriter{engine: e, tableSize: uint64(e.tuning.TableSize), isRun: true}}
}

// addEntry adds a key that is above all others. expiresAt is that of the record in value.
func (w *runWriter) addEntry(key, value []byte, expiresAt uint64) error {
	expiresAt = cmp.Or(expiresAt, math.MaxUint64)
	w.summary.keyCount, w.summary.lastExpiry = w.summary.keyCount+1, max(w.summary.lastExpiry, expiresAt)
	w.expiries.addRecord(len(key)+len(value), expiresAt)
	if err := w.filter.addKey(key); err != nil {
		return err
	}
	w.key = append(append(w.key[:0], w.run.prefix...), key...)
	return w.tables.addEntry(w.key, value)
}

// finishRun returns the run, or none if it has no entry.
func (w *runWriter) finishRun(startTime uint64) ([]*run, error) {
	if w.summary.keyCount == 0 {
		return nil, nil
	}
	filter, err := w.filter.finishFilter()
	if err != nil {
		return nil, err
	}
	summary := w.summary
	summary.size, summary.startTime, summary.filterSize = w.expiries.size, startTime, filter.size
	summary.earlyExpiry, summary.medianExpiry = w.expiries.getQuantile(16), w.expiries.getQuantile(2)
	// The summary and the filter confine the damage of a block of records, so they must not share one. The zeros compress to a few bytes.
	err = w.tables.addEntry(w.run.makeKey(trailerPrefix), make([]byte, w.tables.engine.tuning.BlockSize))
	if err == nil && w.run.getKind() == keyspace.KindIdempotency {
		// Either the filter or the records show that a key is new, so they must not share an index or a footer either.
		err = w.tables.finishTable()
	}
	if err != nil {
		return nil, err
	}
	if err := w.tables.addEntry(w.run.makeKey(summaryKey), summary.encodeFields()); err != nil {
		return nil, err
	}
	if err := w.filter.writeParts(w.run, &w.tables); err != nil {
		return nil, err
	}
	w.run.summary.Store(&summary)
	w.run.filter.Store(filter)
	w.run.hasExactHiddenBytes.Store(true)
	return []*run{w.run}, w.tables.finishTable()
}

// recordRouter divides the ascending records of a flush or an installation between the main keys and new runs.
type recordRouter struct {
	// Each is nil if such records stay under their main keys.
	results, values *runWriter
	// tag is that of the new stubs.
	tag          uint64
	minValueSize int
	entry, stub  []byte
	// runs is set by finishRuns.
	runs []*run
}

// allowsRuns reports whether a shard may get a new run.
func (e *Engine) allowsRuns(set runSet) bool {
	return set.lacksMainResults || !set.isEmpty() || !e.tuning.OmitsRuns
}

func (e *Engine) newRecordRouter(span keyspace.Span, tag uint64) recordRouter {
	return recordRouter{
		results: e.newRunWriter(span, keyspace.KindIdempotency), values: e.newRunWriter(span, keyspace.KindData),
		tag: tag, minValueSize: e.tuning.MinSeparatedSize,
	}
}

func (r *recordRouter) listWriters() []*runWriter {
	return slices.DeleteFunc([]*runWriter{r.results, r.values}, func(writer *runWriter) bool { return writer == nil })
}

func (r *recordRouter) isSeparatedResult(key []byte) bool {
	return r.results != nil && keyspace.GetKind(key) == keyspace.KindIdempotency
}

// makeStub returns the stub of a live record that belongs into a run, or nil. It is valid until the next call.
func (r *recordRouter) makeStub(key, value []byte) []byte {
	if r.values == nil || len(value) < r.minValueSize || keyspace.GetKind(key) != keyspace.KindData {
		return nil
	}
	record, err := keyspace.DecodeRecord(value)
	if err != nil || record.ExpiresAt == 0 {
		return nil
	}
	r.stub = stub{expiresAt: record.ExpiresAt, version: record.Version, tag: r.tag, size: uint64(len(value))}.appendEncoding(r.stub[:0])
	return r.stub
}

// routeRecord takes a live record, and returns the value of its main key, or nil if it has no main key.
func (r *recordRouter) routeRecord(key, value []byte) (mainValue []byte, err error) {
	expiresAt, _ := binary.Uvarint(value)
	if r.isSeparatedResult(key) {
		return nil, r.results.addEntry(key, value, expiresAt)
	}
	if encoded := r.makeStub(key, value); encoded != nil {
		r.entry = append(binary.AppendUvarint(r.entry[:0], r.tag), value...)
		return encoded, r.values.addEntry(key, r.entry, expiresAt)
	}
	return value, nil
}

// finishRuns follows the last record, and stamps the tables with logIndex.
func (r *recordRouter) finishRuns(shardTime *shardtime.Time, logIndex uint64) error {
	for _, writer := range r.listWriters() {
		writer.tables.logIndex = logIndex
		finished, err := writer.finishRun(getRunTime(writer.run.getKind(), shardTime))
		if err != nil {
			return fmt.Errorf("write a run: %w", err)
		}
		r.runs = append(r.runs, finished...)
	}
	return nil
}

// stagedTables is the tables of one shard in one ingestion.
type stagedTables struct {
	writer tableWriter
	router recordRouter
}

func (s *stagedTables) listWriters() []*tableWriter {
	writers := []*tableWriter{&s.writer}
	for _, writer := range s.router.listWriters() {
		writers = append(writers, &writer.tables)
	}
	return writers
}

// listPaths returns the paths of all tables, and the size of the finished ones.
func (s *stagedTables) listPaths() (paths []string, size uint64) {
	for _, writer := range s.listWriters() {
		paths, size = append(paths, writer.paths...), size+writer.size
	}
	return paths, size
}

func (s *stagedTables) countTables() int {
	count := len(s.writer.paths)
	for _, writer := range [...]*runWriter{s.router.results, s.router.values} {
		if writer != nil {
			count += len(writer.tables.paths)
		}
	}
	return count
}

func (s *stagedTables) finishTables() (err error) {
	for _, writer := range s.listWriters() {
		err = errors.Join(err, writer.finishTable())
	}
	return err
}

// markIngested keeps removeTables from deleting the files.
func (s *stagedTables) markIngested() {
	for _, writer := range s.listWriters() {
		writer.paths = nil
	}
}

func (s *stagedTables) removeTables() {
	for _, writer := range s.listWriters() {
		writer.removeTables()
	}
}
