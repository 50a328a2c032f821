package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
)

func TestListPointRanges_EndsARangeAtAGapOrPauseAndOmitsTimesBeyondAStepBack(t *testing.T) {
	newSpan := func(followsGap bool, seconds ...int64) archive.Span {
		span := archive.Span{First: &archive.Manifest{FollowsGap: followsGap, CutTime: time.Unix(seconds[0], 0)}}
		for _, second := range seconds {
			span.PointTimes = append(span.PointTimes, time.Unix(second, 0))
		}
		return span
	}
	newRange := func(first, last int64, followsGap bool) pointRange {
		return pointRange{time.Unix(first, 0), time.Unix(last, 0), followsGap}
	}
	actual := listPointRanges([]archive.Span{
		newSpan(true, 1, 2, 7, 13, 14), newSpan(false, 14, 15), newSpan(true, 16, 18, 20, 90), newSpan(false, 19, 21), newSpan(false, 40),
	})
	require.Equal(t, []pointRange{newRange(1, 7, false), newRange(13, 15, false), newRange(16, 21, true), newRange(40, 40, false)}, actual)
}
