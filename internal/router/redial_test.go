package router

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// With the race detector, a timer for a delay of 0 would crash this test.
func TestWaitUnlessSkipped_ConsumesAPendingSkipIfTheDelayIsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group sync.WaitGroup
		for range 16 {
			l := &link{ctx: t.Context(), backoffSkip: make(chan struct{}, 1)}
			group.Go(func() {
				for range 1000 {
					wakeup.Signal(l.backoffSkip)
					if !assert.True(t, l.waitUnlessSkipped(0, nil)) || !assert.False(t, l.waitUnlessSkipped(0, nil)) {
						return
					}
				}
			})
		}
		group.Wait()
	})
}
