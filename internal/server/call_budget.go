package server

import "sync/atomic"

// callBudget bounds the goroutines and receive windows of gRPC calls. It never waits.
type callBudget struct {
	limit     int64
	usedBytes atomic.Int64
}

// TryAcquire takes size bytes, unless that would exceed the limit.
func (b *callBudget) TryAcquire(size int64) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if usedBytes+size > b.limit {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+size) {
			return true
		}
	}
}

// Release returns size bytes.
func (b *callBudget) Release(size int64) { b.usedBytes.Add(-size) }

func (b *callBudget) isOverHalfUsed() bool { return b.usedBytes.Load() > b.limit/2 }
