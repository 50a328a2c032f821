package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Record is the result of one operation, or one record of a scan.
type Record struct {
	// Key is the new record's key after an append.
	Key string
	// Value is set by a get or scan.
	Value []byte
	// Counter is set by an increment.
	Counter int64
	// Version grows with each change of the key. 0 means absent, unless IsErased or IsOmitted is set.
	Version uint64
	// ExpiresAt is set by a get or scan of a record with a TTL.
	ExpiresAt time.Time
	// IsErased is set instead of the fields above, in the repeat of a write whose partition was erased since.
	IsErased bool
	// IsOmitted is set instead of them if the operation has returned nothing of its record, as with OmitResult.
	IsOmitted bool
}

// newRecord copies the value, which would otherwise retain its whole batch. The result's own key replaces key.
func newRecord(key string, result *onelogv1.Result) Record {
	if len(result.Key) > 0 {
		key = string(result.Key)
	}
	record := Record{Key: key, Value: bytes.Clone(result.Value), Counter: result.Counter, Version: result.Version, IsErased: result.IsErased, IsOmitted: result.IsOmitted}
	if result.ExpiresAtMs != 0 {
		record.ExpiresAt = time.UnixMilli(int64(result.ExpiresAtMs))
	}
	return record
}

// Get returns the record of key, or ErrNotFound. It takes WithConsistency.
func (c *Client) Get(ctx context.Context, key string, options ...Option) (Record, error) {
	record, err := c.executeOperation(ctx, Operation{kind: request.Get, key: key, options: options})
	if err == nil && record.Version == 0 {
		return Record{}, ErrNotFound
	}
	return record, err
}

// Put sets key and returns its new version, or 0 in a repeat after the partition's erasure. It takes WithTTL, OnExpiry and one condition.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (version uint64, err error) {
	record, err := c.executeOperation(ctx, Operation{kind: request.Put, key: key, value: value, options: options})
	return record.Version, err
}

// Delete removes key. Without a condition, an absent key is no error.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) error {
	_, err := c.executeOperation(ctx, Operation{kind: request.Delete, key: key, options: options})
	return err
}

// Increment adds delta to the counter at key, and returns the new Counter and
// Version. An absent key counts as 0. It takes WithMin, WithMax, IfPresent and WithTTL.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options ...Option) (Record, error) {
	return c.executeOperation(ctx, Operation{kind: request.Increment, key: key, delta: delta, options: options})
}

// CompareAndSet sets key to value if its value is expected, and returns the new
// version. To compare versions, use Put with IfVersion.
func (c *Client) CompareAndSet(ctx context.Context, key string, expected, value []byte, options ...Option) (version uint64, err error) {
	return c.Put(ctx, key, value, append(slices.Clip(options), IfValue(expected))...)
}

// Append creates a record under prefix plus 20 digits that only grow, and returns its Key and Version. It takes WithTTL.
func (c *Client) Append(ctx context.Context, prefix string, value []byte, options ...Option) (Record, error) {
	return c.executeOperation(ctx, Operation{kind: request.Append, key: prefix, value: value, options: options})
}

// Erase atomically removes every record of the partition of key, without running OnExpiry, and the values in
// the stored results of its idempotency keys. The servers finish an erasure whose outcome is unknown, if it has begun.
func (c *Client) Erase(ctx context.Context, key string, options ...Option) error {
	_, err := c.executeOperation(ctx, Operation{kind: request.Erase, key: key, options: options})
	return err
}

// Resolution is the final result of the write with an idempotency key.
type Resolution struct {
	// Err is nil if the write was applied. Otherwise it matches ErrCancelled, or is the write's own error.
	Err error
	// Records has the results of an applied write, in which only an append has a Key.
	// Results are omitted for a certificate that may not read every key.
	Records []Record
}

// Resolve returns the result of the write with idempotencyKey in the partition of key. If there is none, it cancels
// idempotencyKey, so that no such write takes effect within the retention. It takes WithRetention. Call it within the
// write's own retention, after which an applied write counts as cancelled. An error means that nothing was learned.
//
// key must be in the partition of the write's first operation. Any other partition answers cancelled, even for an applied write.
func (c *Client) Resolve(ctx context.Context, key, idempotencyKey string, options ...Option) (Resolution, error) {
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: []byte(key)}}}
	response, err := c.executeRequest(ctx, message, applyOptions(append(slices.Clip(options), WithIdempotencyKey(idempotencyKey)), message, nil))
	if err != nil {
		return Resolution{}, err
	}
	resolution := Resolution{Err: GetError(&onelogv1.Response{
		Outcome: response.Resolution.GetOutcome(), Error: response.Resolution.GetError(), Results: response.Results, FailedIndex: response.FailedIndex,
	})}
	if resolution.Err == nil {
		for _, result := range response.Results {
			resolution.Records = append(resolution.Records, newRecord("", result))
		}
	}
	return resolution, nil
}

func (c *Client) executeOperation(ctx context.Context, operation Operation) (Record, error) {
	records, err := c.Transact(ctx, []Operation{operation})
	if err != nil {
		return Record{}, err
	}
	return records[0], nil
}

// Transact applies all operations or none, and returns one record for each. Later operations see earlier ones.
// The keys can be in any shards. Outside the partition key of the first operation, which also scopes
// the idempotency key, an increment or append behaves as with OmitResult.
func (c *Client) Transact(ctx context.Context, operations []Operation, options ...Option) ([]Record, error) {
	message := &onelogv1.Request{}
	failure := applyOptions(options, message, nil)
	if failure == nil {
		failure = addOperations(message, operations)
	}
	response, err := c.executeRequest(ctx, message, failure)
	if conditionError, ok := errors.AsType[*ConditionError](err); ok {
		conditionError.Current.Key = operations[conditionError.Index].key
	}
	if err != nil {
		return nil, err
	}
	records := make([]Record, len(operations))
	for index, operation := range operations {
		records[index] = newRecord(operation.key, response.Results[index])
	}
	return records, nil
}

// Page is one page of a scan.
type Page struct {
	Records []Record
	// More is set if another page may follow.
	More bool
}

// ScanPage returns, in key order, up to limit records whose keys have prefix and
// are greater than startAfter. prefix must contain a complete partition key, as
// "{acct:7}/hold/" does. A limit of 0 means 100. It takes WithConsistency, EndBefore and Reverse.
// A page with More has at least one record, but may have fewer than limit. With Reverse, the
// next page has the same startAfter, and EndBefore with the key of the last record.
func (c *Client) ScanPage(ctx context.Context, prefix, startAfter string, limit uint32, options ...Option) (Page, error) {
	return c.readPage(ctx, &onelogv1.ScanRequest{Prefix: []byte(prefix), StartAfter: []byte(startAfter), Limit: limit}, options)
}

// readPage adds options to scan, reads one page, and advances scan to the next.
func (c *Client) readPage(ctx context.Context, scan *onelogv1.ScanRequest, options []Option) (Page, error) {
	message := &onelogv1.Request{Scan: scan}
	response, err := c.executeRequest(ctx, message, applyOptions(options, message, nil))
	if err != nil {
		return Page{}, err
	}
	page := Page{Records: make([]Record, len(response.Results)), More: response.More}
	for index, result := range response.Results {
		page.Records[index] = newRecord("", result)
	}
	request.AdvanceScan(scan, response)
	return page, nil
}

// scanPageLimit is the page size of Scan.
const scanPageLimit = 1000

// Scan iterates over all records with prefix, and ends after an error. Each page
// is consistent by itself, but writes may take effect between pages. It takes the options of ScanPage.
func (c *Client) Scan(ctx context.Context, prefix string, options ...Option) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scan := &onelogv1.ScanRequest{Prefix: []byte(prefix), Limit: scanPageLimit, AllowEmpty: true}
		// The scan keeps its options. A second EndBefore would undo its progress.
		for pendingOptions := options; ; pendingOptions = nil {
			page, err := c.readPage(ctx, scan, pendingOptions)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range page.Records {
				if !yield(record, nil) {
					return
				}
			}
			if !page.More {
				return
			}
		}
	}
}

// executeRequest sends message, unless building it ended in failure.
func (c *Client) executeRequest(ctx context.Context, message *onelogv1.Request, failure *onelogv1.Error) (*onelogv1.Response, error) {
	isGet := len(message.Operations) == 1 && message.Operations[0].GetType() == request.Get
	if failure == nil && message.Idempotency != nil && (isGet || message.Scan != nil) {
		failure = request.NewInvalidError("a get or scan takes no idempotency key and no retention")
	}
	if failure != nil {
		return nil, GetError(request.NewRefusal(0, failure))
	}
	response := c.Do(ctx, message)
	err := GetError(response)
	if requestError, ok := errors.AsType[*Error](err); ok && requestError.Code == onelogv1.ErrorCode_ERROR_CODE_TIMEOUT {
		requestError.contextError = ctx.Err()
	}
	return response, err
}
