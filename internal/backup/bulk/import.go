package bulk

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// pipelineDepth bounds the chunks that are being decoded, and those being written.
const pipelineDepth = 3

// ImportOptions configures Import.
type ImportOptions struct {
	// Store receives the records. Nil only validates them.
	Store Store
	// ShardCount is the number of the store's data shards. 0 means 1.
	ShardCount uint32
	// Checkpoint, if set, resumes the import and records its progress. The caller saves it after an error.
	Checkpoint *Checkpoint
	// Timeout bounds one attempt of a write, and the retries while no write is accepted. 0 means DefaultTimeout.
	Timeout time.Duration
	// IsCSV selects CSV with a header instead of JSON Lines.
	IsCSV bool
	// IsIfAbsent keeps the records that exist.
	IsIfAbsent bool
	// Rate, unless 0, limits the records per second.
	Rate float64
	// OnProgress, if set, is called whenever a longer prefix is durable.
	OnProgress func(Position)

	// id is random, and equal in all calls that resume one import.
	id      uint64
	limiter *rate.Limiter
}

// partsPerSecond divides ImportOptions.Rate, so that a limited import sends no long bursts.
const partsPerSecond = 20

func newLimiter(recordRate float64) *rate.Limiter {
	if recordRate == 0 {
		return rate.NewLimiter(rate.Inf, request.MaxImportBatchSize)
	}
	return rate.NewLimiter(rate.Limit(recordRate), int(min(1+recordRate/partsPerSecond, request.MaxImportBatchSize)))
}

func newImportID() uint64 { return rand.Uint64() | 1 }

// ImportSummary counts the work of one call of Import.
type ImportSummary struct {
	// RecordCount includes ExpiredCount, the records whose expires_at had passed.
	RecordCount  uint64 `json:"record_count"`
	ExpiredCount uint64 `json:"expired_count"`
	// NewVersionCount counts the records whose version the cluster could not keep.
	NewVersionCount uint64 `json:"new_version_count"`
	// ExistingCount counts the records that IsIfAbsent has left out.
	ExistingCount uint64 `json:"existing_count"`
	// SkippedLineCount is the length of the prefix that earlier calls had confirmed.
	SkippedLineCount uint64 `json:"skipped_line_count"`
	// NeedsResume is set if a line has on_expiry, also one in that prefix.
	NeedsResume bool `json:"needs_resume"`
}

// laneJob is one lane's part of a chunk. Once it is durable, done receives its counts.
type laneJob struct {
	records []numberedRecord
	done    chan<- writeCounts
}

// pendingChunk is a chunk whose jobs have been queued.
type pendingChunk struct {
	*chunk
	done <-chan writeCounts
}

// Import writes the records of input, which may be compressed with gzip. At an invalid line it returns a *LineError
// after it has written all earlier lines, and no later one. After an error, a
// read of input may still be in progress. No on_expiry of the input runs before a Resume.
func Import(ctx context.Context, input io.Reader, options ImportOptions) (ImportSummary, error) {
	resumed, epochs := checkpointContent{ImportID: newImportID()}, &epochTable{IsComplete: true}
	if options.Checkpoint != nil {
		resumed, epochs = options.Checkpoint.content, &options.Checkpoint.content.Epochs
	}
	options.id, options.ShardCount, options.limiter = resumed.ImportID, max(options.ShardCount, 1), newLimiter(options.Rate)
	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	counterWriter := newLane(options, &progressTime)
	counterWriter.epochs = epochs
	if err := counterWriter.checkEpochs(ctx); err != nil {
		return ImportSummary{}, err
	}
	input = newTextReader(newGzipReader(input))
	if options.IsCSV {
		input = &csvConverter{input: input}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	chunks, pending := make(chan *chunk, pipelineDepth), make(chan pendingChunk, pipelineDepth)
	// The group does not wait for this goroutine: a read of a pipe cannot be canceled.
	expiring := expiringKeys{}
	go readChunks(groupCtx, input, resumed.Position, slices.Clone(resumed.Pending), options.ShardCount, expiring, chunks)

	d := dispatcher{lineCount: resumed.Position.LineCount, hasOnExpiry: resumed.Position.HasOnExpiry, counterWriter: counterWriter, checkpoint: options.Checkpoint, openExportCount: resumed.Position.OpenExportCount, expiring: expiring}
	for index := range d.lanes {
		d.lanes[index] = make(chan laneJob, pipelineDepth+1)
		writer := newLane(options, &progressTime)
		writer.position = &onelogv1.ImportPosition{ImportId: options.id}
		group.Go(func() error { return runLane(groupCtx, writer, d.lanes[index]) })
	}
	group.Go(func() error { return d.dispatchChunks(groupCtx, chunks, pending) })
	summary := ImportSummary{SkippedLineCount: resumed.Position.LineCount}
	group.Go(func() error { return confirmChunks(groupCtx, pending, options, &summary) })
	err := group.Wait()
	if err == nil {
		err = counterWriter.checkEpochs(ctx)
	}
	summary.NeedsResume = d.hasOnExpiry
	// The shards may forget the import only once no run can repeat a chunk. That
	// only frees space, so its failure does not change the outcome.
	if options.Checkpoint == nil || err == nil && options.Checkpoint.Save() == nil {
		counterWriter.position = &onelogv1.ImportPosition{ImportId: options.id, Batch: d.lineCount, EndsImport: true}
		_ = counterWriter.writeToKnownShards(ctx, numberedRecord{})
	}
	return summary, err
}

// readChunks starts the decoding of each chunk, and closes chunks after the last.
// The first chunks end at repeatedEnds, as in the run that sent them before. It uses expiring only before the first.
func readChunks(ctx context.Context, input io.Reader, start Position, repeatedEnds []Position, shardCount uint32, expiring expiringKeys, chunks chan<- *chunk) {
	reader := newChunkReader(input)
	if err := reader.skipPrefix(start, expiring); err != nil {
		failed := &chunk{err: err, decoded: make(chan struct{})}
		close(failed.decoded)
		chunks <- failed
		return
	}
	for !reader.isAtEnd {
		var next *chunk
		if len(repeatedEnds) > 0 {
			next, repeatedEnds = reader.repeatChunk(repeatedEnds[0]), repeatedEnds[1:]
		} else {
			next = reader.readChunk(chunkLineCount)
		}
		go next.decodeLines(shardCount)
		if sendValue(ctx, chunks, next) != nil {
			return
		}
	}
	close(chunks)
}

// dispatcher passes the chunks to the lanes in order.
type dispatcher struct {
	lanes         [laneCount]chan laneJob
	counterWriter *lane
	// checkpoint may be nil.
	checkpoint *Checkpoint
	// lineCount is the end of the last chunk that a lane may have written.
	lineCount uint64
	// versionCounter is the highest one that this run has written.
	versionCounter  uint64
	openExportCount int
	hasOnExpiry     bool
	expiring        expiringKeys
}

// dispatchChunks ends after the first chunk with an error.
func (d *dispatcher) dispatchChunks(ctx context.Context, chunks <-chan *chunk, pending chan<- pendingChunk) error {
	defer func() {
		close(pending)
		for _, jobs := range d.lanes {
			close(jobs)
		}
	}()
	for {
		next, err := receiveValue(ctx, chunks)
		if next == nil {
			return err
		}
		<-next.decoded
		if err := d.prepareChunk(ctx, next); err != nil {
			return err
		}
		d.lineCount = max(d.lineCount, next.end.LineCount)
		done := make(chan writeCounts, laneCount)
		for index, jobs := range d.lanes {
			if err := sendValue(ctx, jobs, laneJob{next.lanes[index], done}); err != nil {
				return err
			}
		}
		if err := sendValue(ctx, pending, pendingChunk{next, done}); err != nil || next.err != nil {
			return err
		}
	}
}

// prepareChunk does what must precede the writes of a chunk's records.
func (d *dispatcher) prepareChunk(ctx context.Context, next *chunk) error {
	next.countOpenExports(d.openExportCount)
	d.hasOnExpiry = d.hasOnExpiry || next.hasOnExpiry
	d.openExportCount, next.end.HasOnExpiry = next.end.OpenExportCount, d.hasOnExpiry
	d.expiring.markRepeats(next)
	// Some of the records may get new versions.
	counter := next.counter
	if counter.versionCounter == 0 && next.recordCount > 0 {
		counter.versionCounter, counter.lineNumber = request.MinVersionCounter, next.start.LineCount+1
	}
	if counter.versionCounter > d.versionCounter && d.counterWriter.store != nil {
		if err := d.counterWriter.raiseCounters(ctx, counter); err != nil {
			return err
		}
		d.versionCounter = counter.versionCounter
	}
	if d.counterWriter.isRestricted {
		if err := d.counterWriter.raiseNewCounters(ctx, next); err != nil {
			return err
		}
	}
	if d.checkpoint == nil || next.isEmpty() {
		return nil
	}
	return d.checkpoint.addPending(next.end)
}

func runLane(ctx context.Context, writer *lane, jobs <-chan laneJob) error {
	for job := range jobs {
		writer.counts = writeCounts{}
		if writer.store != nil {
			if err := writer.writeRecords(ctx, job.records); err != nil {
				return err
			}
		}
		job.done <- writer.counts
	}
	return nil
}

// confirmChunks waits for each chunk in order, and reports the durable prefix.
func confirmChunks(ctx context.Context, pending <-chan pendingChunk, options ImportOptions, summary *ImportSummary) error {
	for next := range pending {
		for range laneCount {
			counts, err := receiveValue(ctx, next.done)
			if err != nil {
				return err
			}
			summary.NewVersionCount += counts.newVersionCount
			summary.ExistingCount += counts.existingCount
		}
		summary.RecordCount += next.recordCount
		summary.ExpiredCount += next.expiredCount
		if options.Checkpoint != nil && !next.isEmpty() {
			options.Checkpoint.position.Store(new(next.end))
		}
		if next.err != nil {
			return next.err
		}
		if options.OnProgress != nil {
			options.OnProgress(next.end)
		}
	}
	return nil
}

func sendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// receiveValue returns the zero value and no error if channel is closed.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
