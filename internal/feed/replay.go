package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
)

// maxSearchedPointCount bounds the search for a restore point with whole transactions.
const maxSearchedPointCount = 100

// Replay sends the feed from an archive, and needs no cluster. It begins at the consumer's cursor, or without one at the
// last restore point up to since. It ends at the last restore point up to until, or with a zero until at the archive's end.
// Both restore points must have whole transactions, so that the changes lead from the export of one to that of the other.
func Replay(ctx context.Context, source backup.Directory, consumer Consumer, since, until time.Time) error {
	if !until.IsZero() && until.Before(since) {
		return newFailure(CodeInvalid, "the end %s is before the start %s", archive.FormatTime(until), archive.FormatTime(since))
	}
	// The archive's end is also found without until, because it may be damaged.
	manifest, last, err := source.FindCut(ctx, until)
	if err != nil {
		return err
	}
	s, err := newStream(consumer, manifest.ClusterID, uint32(len(manifest.Shards)))
	if err != nil {
		return err
	}
	if consumer.Request.Cursor == "" {
		_, first, err := source.FindCut(ctx, since)
		if err != nil {
			return err
		}
		if s.moveToCut(first.Positions); first.HasPartialTransactions {
			return newPartialCutFailure(ctx, source, first, "start with --cursor "+s.cursor.encode()+" and add up no delta")
		}
	}
	if !until.IsZero() && last.HasPartialTransactions {
		return newPartialCutFailure(ctx, source, last, "omit --until")
	}
	reader, err := source.OpenLog(ctx, s.cursor.listPositions())
	if err != nil {
		return describeArchiveError(source, err)
	}
	defer reader.Close()
	if !until.IsZero() {
		until = time.UnixMilli(int64(last.ClusterTimeMs))
		if s.cursor.hasReached(last.Positions) {
			return s.sendBatch(nil, nil)
		}
	}
	for {
		batch, err := reader.Read(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return describeArchiveError(source, err)
		}
		if err := s.sendEntries(batch); err != nil {
			return err
		}
		if batch.Cut != nil && !until.IsZero() && int64(batch.Cut.ClusterTimeMs) >= until.UnixMilli() {
			break
		}
	}
	// The last entries may have had no change to send.
	return s.sendBatch(nil, nil)
}

// newPartialCutFailure describes a restore point at which an export completes transactions whose parts the log has only later.
func newPartialCutFailure(ctx context.Context, source backup.Directory, partial *cluster.Cut, advice string) error {
	getTime := func(cut *cluster.Cut) time.Time { return time.UnixMilli(int64(cut.ClusterTimeMs)) }
	for cut, count := partial, 0; count < maxSearchedPointCount; count++ {
		var err error
		if _, cut, err = source.FindCut(ctx, getTime(cut).Add(-time.Millisecond)); err != nil {
			break
		} else if !cut.HasPartialTransactions {
			advice = fmt.Sprintf("use the time %s, also for an export, or %s", archive.FormatTime(getTime(cut)), advice)
			break
		}
	}
	return newFailure(CodeInvalid, "the restore point at %s has only parts of some transactions; %s", archive.FormatTime(getTime(partial)), advice)
}

func describeArchiveError(source backup.Directory, err error) error {
	if errors.Is(err, logreader.ErrTruncated) {
		lost, _ := errors.AsType[*logreader.ShardError](err)
		return newFailure(CodeCursorExpired, "%s lacks the entry of shard %d after index %d; start from a snapshot", source.Path, lost.ShardID, lost.Index)
	}
	return fmt.Errorf("read %s: %w", source.Path, convertShardError(err))
}
