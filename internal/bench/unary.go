package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// attemptTimeout lets a request move on from a silent node.
	attemptTimeout = 5 * time.Second
	// retentionMargin keeps an idempotency key beyond the request's last retry.
	retentionMargin = time.Minute
)

// sendAttempt sends one attempt of message to a node, with the given identity.
type sendAttempt func(ctx context.Context, nodeIndex int, message *onelogv1.Request, identity *onelogv1.Idempotency) *onelogv1.Response

// newRetryingExecute behaves like a caller without the Go client: it sends to any
// node, gives each write an idempotency key, and retries with that key.
func newRetryingExecute(nodeCount int, send sendAttempt) Execute {
	return func(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
		identity, isWrite, isUnknown := message.Idempotency, !request.IsRead(message), false
		if isWrite && identity == nil {
			deadline, _ := ctx.Deadline()
			identity = &onelogv1.Idempotency{
				Key:         appendHex(nil, rand.Uint64(), 8),
				RetentionMs: uint64((max(time.Until(deadline), 0) + retentionMargin).Milliseconds()),
			}
		}
		for {
			attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
			response := send(attemptContext, rand.IntN(nodeCount), message, identity)
			cancel()
			if isUnknown = isWrite && (isUnknown || response.Outcome == request.Unknown); isUnknown {
				router.KeepUnknown(response)
			}
			if !request.IsTransient(response) || classifyResponse(response) == resultRefused || clock.Sleep(ctx, drawRetryDelay()) != nil {
				return response
			}
		}
	}
}

func newUnaryExecute(nodes []onelogv1.KVClient) Execute {
	return newRetryingExecute(len(nodes), func(ctx context.Context, nodeIndex int, message *onelogv1.Request, identity *onelogv1.Idempotency) *onelogv1.Response {
		response, err := callUnary(ctx, nodes[nodeIndex], message, identity)
		if err == nil {
			return response
		}
		for _, detail := range status.Convert(err).Details() {
			if response, isResponse := detail.(*onelogv1.Response); isResponse {
				return response
			}
		}
		return NewFailure(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err)
	})
}

func callUnary(ctx context.Context, node onelogv1.KVClient, message *onelogv1.Request, identity *onelogv1.Idempotency) (*onelogv1.Response, error) {
	if message.Scan != nil {
		return node.Scan(ctx, message.Scan)
	}
	switch first := message.Operations[0]; {
	case len(message.Operations) > 1:
		return node.Transact(ctx, &onelogv1.TransactRequest{Operations: message.Operations, Idempotency: identity})
	case first.Type == request.Get:
		return node.Get(ctx, &onelogv1.GetRequest{Key: first.Key})
	case first.Type == request.Increment:
		return node.Increment(ctx, &onelogv1.IncrementRequest{Key: first.Key, Delta: first.Delta, Min: first.Min, Idempotency: identity})
	case first.Condition == onelogv1.Condition_CONDITION_VERSION:
		return node.CompareAndSet(ctx, &onelogv1.CompareAndSetRequest{
			Key: first.Key, Value: first.Value, TtlMs: first.TtlMs, Idempotency: identity,
			Expected: &onelogv1.CompareAndSetRequest_ExpectedVersion{ExpectedVersion: first.ExpectedVersion},
		})
	default:
		return node.Put(ctx, &onelogv1.PutRequest{Key: first.Key, Value: first.Value, TtlMs: first.TtlMs, Condition: first.Condition, Idempotency: identity})
	}
}
