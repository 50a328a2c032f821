package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/internal/retry"
)

// ExtendPoint takes the newest restore point, and returns it with all later segments that continue its snapshots.
// Those have only committed entries, but end at no cut, so the result may have parts of transactions.
func (a *Archive) ExtendPoint(ctx context.Context, point *Manifest) (*Manifest, error) {
	end, err := a.findSpanEnd(ctx, point, nil)
	if err != nil {
		return nil, err
	}
	extended := *point
	// No segment continues a snapshot after one that does not.
	for high := end.LastSegment; extended.LastSegment < high; {
		middle := high - (high-extended.LastSegment)/2
		header, err := a.ReadHeader(ctx, point.ArchiveID, middle)
		if errors.Is(err, ErrDamaged) {
			return nil, retry.MarkPermanent(fmt.Errorf("%w; --until %s selects the last restore point before that", err, FormatTime(point.CutTime)))
		} else if err != nil {
			return nil, err
		}
		isContinued := len(header.Ranges) == len(point.Shards)
		for index := 0; isContinued && index < len(point.Shards); index++ {
			isContinued = point.Shards[index].IsContinuedBy(header.Ranges[index])
		}
		if isContinued {
			extended.LastSegment = middle
		} else {
			high = middle - 1
		}
	}
	return &extended, nil
}
