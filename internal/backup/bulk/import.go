package bulk

import (
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// pipelineDepth bounds the chunks that are being decoded, and those being written.
const pipelineDepth = 3

// ImportOptions configures Import.
type ImportOptions struct {
	// Store receives the records. Nil only validates them.
	Store Store
	// ShardCount is the number of the store's data shards.
	ShardCount uint32
	// ID is random, and equal in all calls that resume one import.
	ID uint64
	// Start is the prefix that an earlier call has imported, or zero.
	Start Position
	// Timeout bounds the wait for one write, and the retries while no write is accepted. 0 means DefaultTimeout.
	Timeout time.Duration
	// OnProgress, if set, is called whenever a longer prefix is durable. Its
	// error ends the import.
	OnProgress func(Position) error
}

// NewImportID returns an ImportOptions.ID.
func NewImportID() uint64 { return rand.Uint64() | 1 }

// ImportSummary counts the work of one call of Import.
type ImportSummary struct {
	// RecordCount includes ExpiredCount, the records whose expires_at had passed.
	RecordCount  uint64 `json:"record_count"`
	ExpiredCount uint64 `json:"expired_count"`
	// NewVersionCount counts the records whose version the cluster could not keep.
	NewVersionCount uint64 `json:"new_version_count"`
	// SkippedLineCount is the length of ImportOptions.Start.
	SkippedLineCount uint64 `json:"skipped_line_count"`
}

// laneJob is one lane's part of a chunk. Once it is durable, done receives the
// number of its records that got a new version.
type laneJob struct {
	records []numberedRecord
	done    chan<- uint64
}

// pendingChunk is a chunk whose jobs have been queued.
type pendingChunk struct {
	*chunk
	done <-chan uint64
}

// Import writes the records of input. At an invalid line it returns a *LineError
// after it has written all earlier lines, and no later one. After an error, a
// read of input may still be in progress.
func Import(ctx context.Context, input io.Reader, options ImportOptions) (ImportSummary, error) {
	group, ctx := errgroup.WithContext(ctx)
	chunks, pending := make(chan *chunk, pipelineDepth), make(chan pendingChunk, pipelineDepth)
	// The group does not wait for this goroutine: a read of a pipe cannot be canceled.
	go readChunks(ctx, input, options.Start, chunks)

	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	var lanes [laneCount]chan laneJob
	for index := range lanes {
		lanes[index] = make(chan laneJob, pipelineDepth+1)
		group.Go(func() error { return runLane(ctx, newLane(options, &progressTime), lanes[index]) })
	}
	group.Go(func() error { return dispatchChunks(ctx, newLane(options, &progressTime), chunks, &lanes, pending) })
	summary := ImportSummary{SkippedLineCount: options.Start.LineCount}
	group.Go(func() error { return confirmChunks(ctx, pending, options.OnProgress, &summary) })
	err := group.Wait()
	return summary, err
}

// readChunks starts the decoding of each chunk, and closes chunks after the last.
func readChunks(ctx context.Context, input io.Reader, start Position, chunks chan<- *chunk) {
	reader := newChunkReader(input)
	if err := reader.skipPrefix(start); err != nil {
		failed := &chunk{err: err, decoded: make(chan struct{})}
		close(failed.decoded)
		chunks <- failed
		return
	}
	for !reader.isAtEnd {
		next := reader.readChunk()
		go next.decodeLines()
		if sendValue(ctx, chunks, next) != nil {
			return
		}
	}
	close(chunks)
}

// dispatchChunks passes the chunks to the lanes in order, up to the first with an error.
func dispatchChunks(ctx context.Context, counterWriter *lane, chunks <-chan *chunk, lanes *[laneCount]chan laneJob, pending chan<- pendingChunk) error {
	defer func() {
		close(pending)
		for _, jobs := range lanes {
			close(jobs)
		}
	}()
	for {
		next, err := receiveValue(ctx, chunks)
		if next == nil {
			return err
		}
		<-next.decoded
		// The counter precedes the records, because some of them may get new versions.
		if next.counter.versionCounter != 0 && counterWriter.store != nil {
			if err := counterWriter.raiseCounters(ctx, next.counter); err != nil {
				return err
			}
		}
		done := make(chan uint64, laneCount)
		for index, jobs := range lanes {
			if err := sendValue(ctx, jobs, laneJob{next.lanes[index], done}); err != nil {
				return err
			}
		}
		if err := sendValue(ctx, pending, pendingChunk{next, done}); err != nil || next.err != nil {
			return err
		}
	}
}

func runLane(ctx context.Context, writer *lane, jobs <-chan laneJob) error {
	for job := range jobs {
		writer.newVersionCount = 0
		if writer.store != nil {
			if err := writer.writeRecords(ctx, job.records); err != nil {
				return err
			}
		}
		job.done <- writer.newVersionCount
	}
	return nil
}

// confirmChunks waits for each chunk in order, and reports the durable prefix.
func confirmChunks(ctx context.Context, pending <-chan pendingChunk, onProgress func(Position) error, summary *ImportSummary) error {
	for next := range pending {
		for range laneCount {
			newVersionCount, err := receiveValue(ctx, next.done)
			if err != nil {
				return err
			}
			summary.NewVersionCount += newVersionCount
		}
		summary.RecordCount += next.recordCount
		summary.ExpiredCount += next.expiredCount
		if next.err != nil {
			return next.err
		}
		if onProgress != nil {
			if err := onProgress(next.end); err != nil {
				return err
			}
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
