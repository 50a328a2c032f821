package router

import (
	"context"
	"time"
)

// History is what happened to a write with an idempotency key before it reached the router.
type History struct {
	// StartTime is the start of the call, and has a monotonic reading.
	StartTime time.Time
	// IsUnknown is set if an earlier attempt may have taken effect.
	IsUnknown bool
}

type historyKey struct{}

// WithHistory returns the context for a call that continues history.
func WithHistory(ctx context.Context, history History) context.Context {
	return context.WithValue(ctx, historyKey{}, history)
}

type relayedKey struct{}

// MarkRelayed returns the context for a request that another node relays through this one. The
// router asks no further node to forward it, so it cannot circle among nodes that lack the leader.
func MarkRelayed(ctx context.Context) context.Context {
	return context.WithValue(ctx, relayedKey{}, true)
}

type memoryCheckKey struct{}

// WithMemoryCheck returns the context for a forwarded request. While its shard has no usable leader, the
// call ends after maxHeldTime if isShortOfMemory returns true. That runs under a shard's mutex.
func WithMemoryCheck(ctx context.Context, isShortOfMemory func() bool) context.Context {
	return context.WithValue(ctx, memoryCheckKey{}, isShortOfMemory)
}

type lightKey struct{}

// MarkLight returns the context for a request that a forwarder must not shed, because other callers cause the load.
func MarkLight(ctx context.Context) context.Context { return context.WithValue(ctx, lightKey{}, true) }
