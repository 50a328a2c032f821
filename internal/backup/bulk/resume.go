package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// Resume starts all that imports, a restore or a recovery have suspended in the shards of options.Store.
func Resume(ctx context.Context, options ImportOptions) error {
	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	err := newLane(options, &progressTime).writeToAllShards(ctx, numberedRecord{record: record{isResume: true}})
	if lineError, ok := errors.AsType[*LineError](err); ok {
		return fmt.Errorf("resume on_expiry: %w", lineError.Err)
	}
	return err
}
