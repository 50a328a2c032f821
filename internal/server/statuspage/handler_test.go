package statuspage

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newCountingHandler returns a handler whose pages are their sequence numbers, and take renderDuration.
func newCountingHandler(renderDuration time.Duration) (_ *handler, renderCount *int) {
	renderCount = new(0)
	return &handler{renderPage: func() ([]byte, error) {
		time.Sleep(renderDuration)
		*renderCount++
		return fmt.Append(nil, *renderCount), nil
	}}, renderCount
}

func TestHandler_PollsOncePerIntervalForAllViewersAndNeverWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, renderCount := newCountingHandler(time.Millisecond)
		var viewers sync.WaitGroup
		for range 20 {
			viewers.Go(func() {
				for range 100 {
					h.loadPage(t.Context())
					time.Sleep(minRenderInterval / 10)
				}
			})
		}
		viewers.Wait()
		time.Sleep(time.Hour)
		require.Equal(t, 10, *renderCount)
	})
}

func TestHandler_AnswersDuringASlowPollButNotWithAnOldPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := newCountingHandler(3 * time.Second)
		require.Equal(t, "1", string(h.loadPage(t.Context()).html))
		time.Sleep(minRenderInterval)
		startTime := time.Now()
		require.Equal(t, "1", string(h.loadPage(t.Context()).html))
		require.Equal(t, maxRenderWait, time.Since(startTime))
		time.Sleep(time.Minute)
		require.Equal(t, "3", string(h.loadPage(t.Context()).html))
	})
}
