package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// laneCount is the number of sets of shards that are written concurrently.
	laneCount = 64

	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// DefaultTimeout is the default of ImportOptions.Timeout.
	DefaultTimeout = 2 * time.Minute
)

// Store is the part of *client.Client that an import needs.
type Store interface {
	Submit(ctx context.Context, request *onelogv1.Request, done func(*onelogv1.Response))
}

// lane writes the records of its shards, one batch at a time. Retries reorder
// concurrent requests, so a key is never in flight twice: its last line wins, or with IsIfAbsent its first.
type lane struct {
	store      Store
	shardCount uint32
	request    putRequest
	// position is that of the current request, or nil for the writes of version counters.
	position *onelogv1.ImportPosition
	// nextIndexes is scratch space: the next index of a batch, by shard ID.
	nextIndexes map[uint32]uint32
	timeout     time.Duration
	// progressTime is when a write was last accepted, within minRetryDelay. All lanes share it, because
	// they compete for the same capacity.
	progressTime *atomic.Pointer[time.Time]
	// limiter is shared too.
	limiter *rate.Limiter
	// Only the lane that writes the version counters has epochs and isRestricted.
	epochs       *epochTable
	isRestricted bool
	// winningLines is scratch space: the line of each key of a batch that takes effect.
	winningLines map[recordID]uint64
	counts       writeCounts
}

// writeCounts counts the records that did not keep their version, and those that found their key present.
type writeCounts struct{ newVersionCount, existingCount uint64 }

type recordID struct{ key, idempotencyKey string }

func (r *record) getID() recordID { return recordID{string(r.key), string(r.idempotencyKey)} }

func newLane(options ImportOptions, progressTime *atomic.Pointer[time.Time]) *lane {
	return &lane{
		store: options.Store, shardCount: options.ShardCount, request: newPutRequest(options.id, options.IsIfAbsent), timeout: cmp.Or(options.Timeout, DefaultTimeout),
		progressTime: progressTime, limiter: options.limiter, winningLines: map[recordID]uint64{}, nextIndexes: map[uint32]uint32{},
	}
}

func (l *lane) getShard(key []byte) uint32 {
	return keyspace.GetShard(keyspace.GetSlot(key), l.shardCount)
}

// writeToAllShards writes line to every shard. A request is routed by its key, so
// this searches for a key of each shard.
func (l *lane) writeToAllShards(ctx context.Context, line numberedRecord) error {
	records := make([]numberedRecord, l.shardCount)
	for candidate, missingCount := int64(0), l.shardCount; missingCount > 0; candidate++ {
		line.key = strconv.AppendInt(nil, candidate, 10)
		if target := &records[l.getShard(line.key)-1]; target.key == nil {
			*target = line
			missingCount--
		}
	}
	return l.writeBatches(ctx, records)
}

func (l *lane) writeBatches(ctx context.Context, records []numberedRecord) error {
	for batch := range slices.Chunk(records, request.MaxImportBatchSize) {
		if err := l.writeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// maxCounterWait covers the export of a cluster that has just begun a history, by a clock that agrees with this one.
const maxCounterWait = 2 * clock.MaxDeviationMs * time.Millisecond

// raiseCounters treats a version_counter line as a restore treats its copy. So a later import of one export, into any cluster,
// starts above the versions that were assigned after an earlier one. For MinVersionCounter the shards use their own time.
func (l *lane) raiseCounters(ctx context.Context, counter numberedRecord) error {
	if counter.versionCounter != request.MinVersionCounter {
		// No restore of an earlier backup would exceed a counter that is ahead of the time.
		if lead := kv.GetVersionLead(counter.versionCounter, time.Now()); lead > 0 && lead <= maxCounterWait {
			if err := clock.Sleep(ctx, lead); err != nil {
				return err
			}
		}
		counter.versionCounter = min(kv.SkipIssuedVersions(counter.versionCounter, time.Now()), request.MaxVersionCounter)
	}
	err := l.writeToAllShards(ctx, counter)
	if counter.versionCounter == request.MinVersionCounter && errors.Is(err, client.ErrPermissionDenied) {
		l.isRestricted = true
		return nil
	}
	return err
}

// writeRecords may modify records. A batch has the number of its first line, and
// every run that repeats a chunk gives its records the same positions.
func (l *lane) writeRecords(ctx context.Context, records []numberedRecord) error {
	for batch := range slices.Chunk(records, request.MaxImportBatchSize) {
		firstLineNumber := batch[0].lineNumber
		if batch = l.removeSuperseded(batch); l.position != nil {
			l.position.Batch = firstLineNumber
			l.assignIndexes(batch)
		}
		for part := range slices.Chunk(batch, l.limiter.Burst()) {
			err := l.limiter.WaitN(ctx, len(part))
			if err == nil {
				err = l.writeBatch(ctx, part)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *lane) assignIndexes(batch []numberedRecord) {
	clear(l.nextIndexes)
	for index := range batch {
		shardID := l.getShard(batch[index].key)
		batch[index].index = l.nextIndexes[shardID]
		l.nextIndexes[shardID]++
	}
}

func (l *lane) removeSuperseded(batch []numberedRecord) []numberedRecord {
	clear(l.winningLines)
	isIfAbsent := l.request.condition == onelogv1.Condition_CONDITION_ABSENT
	for index := range batch {
		if id := batch[index].getID(); isIfAbsent && l.winningLines[id] != 0 {
			l.counts.existingCount++
		} else {
			l.winningLines[id] = batch[index].lineNumber
		}
	}
	if len(l.winningLines) == len(batch) {
		return batch
	}
	return slices.DeleteFunc(batch, func(r numberedRecord) bool { return l.winningLines[r.getID()] != r.lineNumber })
}

// writeBatch repeats refused and timed-out writes, so that an import slows to the cluster's pace.
func (l *lane) writeBatch(ctx context.Context, batch []numberedRecord) error {
	delay, startTime := minRetryDelay, time.Now()
	for {
		refused, responses := batch[:0], l.submitBatch(ctx, batch)
		if slices.ContainsFunc(responses, func(response *onelogv1.Response) bool { return response.Error == nil }) {
			delay = minRetryDelay
		}
		mayRetry := min(time.Since(startTime), time.Since(*l.progressTime.Load())) < l.timeout
		for index, response := range responses {
			switch {
			case response.Outcome == request.Applied && batch[index].versionCounter != 0:
				key := batch[index].key
				if err := l.epochs.recordEpoch(l.getShard(key), key, response.Results[0].Version); err != nil {
					return err
				}
			case response.Outcome == request.Applied:
				if version := batch[index].version; version != 0 && batch[index].idempotencyKey == nil && response.Results[0].Version != version {
					l.counts.newVersionCount++
				}
			case response.Outcome == request.ConditionFailed:
				l.counts.existingCount++
			// A shard applies each position once, so a repeat also resolves an unknown outcome.
			case (response.Outcome == request.NotApplied || l.position != nil) && request.IsTransient(response) && mayRetry:
				refused = append(refused, batch[index])
			default:
				return &LineError{batch[index].lineNumber, client.GetError(response)}
			}
		}
		if len(refused) == 0 {
			return nil
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
		batch, delay = refused, min(2*delay, maxRetryDelay)
	}
}

func (l *lane) submitBatch(ctx context.Context, batch []numberedRecord) []*onelogv1.Response {
	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	responses := make([]*onelogv1.Response, len(batch))
	var pending sync.WaitGroup
	pending.Add(len(batch))
	done := func(response *onelogv1.Response) {
		// Another lane can reach its timeout before this batch has ended.
		if response.Error == nil && time.Since(*l.progressTime.Load()) >= minRetryDelay {
			l.progressTime.Store(new(time.Now()))
		}
		responses[response.Id] = response
		pending.Done()
	}
	for index := range batch {
		message := l.request.setRecord(&batch[index].record)
		message.Id, message.ImportPosition = uint64(index), l.position
		if l.position != nil {
			l.position.Index = batch[index].index
		}
		l.store.Submit(ctx, message, done)
	}
	pending.Wait()
	return responses
}
