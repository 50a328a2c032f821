package recovery

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The lost voters' clocks may have differed from the survivors' by clock.MaxDeviationMs in either direction.
// For late ones, a recovered shard delays its expiries by that much. A record that the lost voters may have
// found expired must not return, so the shard is installed only when its delayed time has passed those expiries.

// maxExpiryWaitMs is the lead of the lost voters plus the delay.
const maxExpiryWaitMs = 2 * clock.MaxDeviationMs

// sourceExpiries describes the data records in the file from which a shard is recovered. A field is 0 without such a record.
type sourceExpiries struct {
	lastMs uint64
	// lastDueMs is the last expiry time that the lost voters may have reached.
	lastDueMs uint64
}

// getClockRange returns the earliest and the latest time in statuses.
func getClockRange(statuses map[uint32]*nodev1.NodeStatus) (earliestMs, latestMs uint64) {
	earliestMs = math.MaxUint64
	for _, status := range statuses {
		for _, timeMs := range []uint64{uint64(max(status.GetWallClockMs(), 0)), status.GetClusterTimeMs()} {
			if timeMs != 0 {
				earliestMs, latestMs = min(earliestMs, timeMs), max(latestMs, timeMs)
			}
		}
		// Without cluster time, a node can later continue a steady clock that is behind its wall clock.
		if wallMs := status.GetWallClockMs(); status.GetClusterTimeMs() == 0 && wallMs > clock.MaxDeviationMs {
			earliestMs = min(earliestMs, uint64(wallMs-clock.MaxDeviationMs))
		}
	}
	return earliestMs, latestMs
}

// readSourceExpiries reads the records, because the bounds in an applied state include deleted records, and earlier releases omit them.
func readSourceExpiries(ctx context.Context, source archive.ShardReader, latestClockMs uint64) (expiries sourceExpiries, err error) {
	err = source(ctx, func(receive snapshot.ReceiveFunc) error {
		state, err := snapshot.Read(ctx, receive, nil, func(key, encoded []byte) error {
			if len(key) < keyspace.PrefixSize || keyspace.GetKind(key) != keyspace.KindData {
				return nil
			}
			record, err := keyspace.DecodeRecord(encoded)
			expiresAtMs := kv.GetVisibleExpiry(record)
			expiries.lastMs = max(expiries.lastMs, expiresAtMs)
			if expiresAtMs <= latestClockMs+clock.MaxDeviationMs {
				expiries.lastDueMs = max(expiries.lastDueMs, expiresAtMs)
			}
			return err
		})
		expiries.lastMs = max(expiries.lastMs, kv.GetLastIntentExpiry(state.GetIntents()))
		return err
	})
	return expiries, err
}

// computeWait returns the time from a clock reading of earliestClockMs until the delayed time has passed lastDueMs.
func (e sourceExpiries) computeWait(earliestClockMs uint64) time.Duration {
	endMs := e.lastDueMs + clock.MaxDeviationMs
	return time.Duration(min(endMs-min(endMs, earliestClockMs), maxExpiryWaitMs)) * time.Millisecond
}

// waitForDueExpiries returns the last expiry time in source, once no record can return by its installation.
func (r *Recovery) waitForDueExpiries(ctx context.Context, source archive.ShardReader) (lastExpiryMs uint64, err error) {
	earliestMs, latestMs := getClockRange(r.survey.Statuses)
	expiries, err := readSourceExpiries(ctx, source, latestMs)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errSourceDamaged, err)
	}
	if wait := time.Until(r.startTime.Add(expiries.computeWait(earliestMs))); wait > 0 {
		err = clock.Sleep(ctx, wait)
	}
	return expiries.lastMs, err
}
