package devtest

import (
	"cmp"
	"context"
	"crypto/rand"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/retry"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// RetryingConnection repeats each unary call through lost connections and transient
// errors, until its context ends. A stream waits for the connection, and is not repeated.
//
// An unconditional Put or Delete without an identity gets an idempotency key, so that
// it is applied once. The API refuses every other write without an identity.
type RetryingConnection struct{ grpc.ClientConnInterface }

// Invoke implements grpc.ClientConnInterface.
func (c RetryingConnection) Invoke(ctx context.Context, method string, in, out any, options ...grpc.CallOption) error {
	switch write := in.(type) {
	case *onelogv1.PutRequest:
		if write.Condition == 0 && write.Session == nil && write.Idempotency == nil {
			write = write.CloneVT()
			write.Idempotency, in = newIdempotency(), write
		}
	case *onelogv1.DeleteRequest:
		if write.Condition == 0 && write.Session == nil && write.Idempotency == nil {
			write = write.CloneVT()
			write.Idempotency, in = newIdempotency(), write
		}
	}
	var finalError error
	err := retry.Run(ctx, func() error {
		err := c.ClientConnInterface.Invoke(ctx, method, in, out, options...)
		if IsTransientError(err) {
			return err
		}
		// A wrapped error would change the message of its status.
		finalError = err
		return nil
	})
	return cmp.Or(err, finalError)
}

// NewStream implements grpc.ClientConnInterface.
func (c RetryingConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.ClientConnInterface.NewStream(ctx, description, method, append([]grpc.CallOption{grpc.WaitForReady(true)}, options...)...)
}

// IsTransientError reports whether the API tells a client to repeat the call that returned err.
func IsTransientError(err error) bool {
	for _, detail := range status.Convert(err).Details() {
		if response, isResponse := detail.(*onelogv1.Response); isResponse {
			return request.IsTransient(response)
		}
	}
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

func newIdempotency() *onelogv1.Idempotency { return &onelogv1.Idempotency{Key: []byte(rand.Text())} }
