package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Resume starts all that imports, a restore or a recovery have suspended in the shards of options.Store.
func Resume(ctx context.Context, options ImportOptions) error {
	return applyToAllShards(ctx, options, request.Resume, "resume on_expiry")
}

// EndWaitingParts lets the shards of options.Store abort the parts of transactions that wait.
func EndWaitingParts(ctx context.Context, options ImportOptions) error {
	return applyToAllShards(ctx, options, request.EndWaitingParts, "end the waiting parts")
}

func applyToAllShards(ctx context.Context, options ImportOptions, operation onelogv1.OperationType, description string) error {
	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	err := newLane(options, &progressTime).writeToAllShards(ctx, numberedRecord{record: record{shardOperation: operation}})
	return replaceLineNumber(err, description)
}

// replaceLineNumber describes the failure of a write that belongs to no line.
func replaceLineNumber(err error, description string) error {
	if lineError, ok := errors.AsType[*LineError](err); ok {
		return fmt.Errorf("%s: %w", description, lineError.Err)
	}
	return err
}
