package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// feedSilenceTimeout bounds the wait for a byte of a batch. A node sends one every second, and the first within 8 s.
	feedSilenceTimeout, firstBatchTimeout = 5 * time.Second, 10 * time.Second
	minFeedBackoff, maxFeedBackoff        = 20 * time.Millisecond, 2 * time.Second
	// maxQueuedBatchCount batches are decoded while the caller handles an earlier one. They leave room in the window, so a
	// node that waits for an acknowledgement does not count as silent.
	maxQueuedBatchCount = rpc.FeedWindow / 2
)

var (
	// ErrCursorExpired means that the nodes no longer have the changes after a cursor. An archive may.
	ErrCursorExpired = errors.New("cursor expired")
	// ErrHistoryChanged means that a cursor is of another cluster, or from before a recovery that may have lost changes.
	ErrHistoryChanged = errors.New("history changed")
)

// permanentFeedErrors are the failures that another node would repeat.
var permanentFeedErrors = map[string]error{
	"invalid": ErrInvalid, "permission_denied": ErrPermissionDenied, "cursor_expired": ErrCursorExpired, "history_changed": ErrHistoryChanged,
}

// FeedOptions select the changes of [Client.ReadChanges]. The zero value is all changes from now on.
type FeedOptions struct {
	// Prefix selects keys. The client needs read permission for it.
	Prefix string
	// Cursor is that of the last batch that the caller has processed.
	Cursor string
	// FromSnapshot starts a feed without a Cursor with the existing records.
	FromSnapshot bool
	// ConsumerCount consumers share the shards, and this is the one with ConsumerIndex, from 0.
	ConsumerIndex, ConsumerCount uint32
	// OnRetry, if set, receives each failure after which the feed continues on another node.
	OnRetry func(error)
}

// ReadChanges passes handle every committed change once, in order per partition key, and at least one batch per second
// while a node answers. A slow handle gets larger batches and fewer cuts.
// Without a cursor or a snapshot, it has every write that begins after the first call of handle. To apply each change exactly once, store a batch's cursor atomically with its effects.
//
// It continues through any failure of nodes, and returns only the error of handle or ctx, or one that matches
// [ErrCursorExpired], [ErrHistoryChanged], [ErrPermissionDenied] or [ErrInvalid].
func (c *Client) ReadChanges(ctx context.Context, options FeedOptions, handle func(*onelogv1.ChangeBatch) error) error {
	request := &onelogv1.ChangesRequest{
		Prefix: []byte(options.Prefix), Cursor: options.Cursor, FromSnapshot: options.FromSnapshot,
		ConsumerIndex: options.ConsumerIndex, ConsumerCount: options.ConsumerCount, SendsAcknowledgements: true,
	}
	// These cover the attempts since the last batch, and at most one for each address.
	var failureCount int
	var alerts []error
	for turn, backoff := rand.Uint32()/2, minFeedBackoff; ; turn, backoff = turn+1, min(2*backoff, maxFeedBackoff) {
		addresses := slices.Compact(slices.Sorted(slices.Values(append(c.router.GetAddresses(), c.endpoints...))))
		address, batchCount := addresses[int(turn)%len(addresses)], 0
		var handleErr error
		err := c.readNodeChanges(ctx, address, request.CloneVT(), func(batch *onelogv1.ChangeBatch) error {
			// A node may send one batch before it reads the log.
			if request.Cursor, batchCount = batch.Cursor, batchCount+1; batchCount > 1 {
				backoff = minFeedBackoff
			}
			failureCount, alerts, handleErr = 0, nil, handle(batch)
			return handleErr
		})
		if failureCount++; failureCount > len(addresses) {
			failureCount, alerts = 1, nil
		}
		if router.IsCertificateAlert(err) {
			alerts = append(alerts, err)
		}
		switch failure, isFailure := errors.AsType[*feedError](err); {
		case handleErr != nil:
			return handleErr
		case ctx.Err() != nil:
			return ctx.Err()
		case isFailure && permanentFeedErrors[failure.Code] != nil:
			return fmt.Errorf("%w: %s", permanentFeedErrors[failure.Code], failure.Message)
		case 2*len(alerts) > len(addresses):
			// A minority of the nodes may have a wrong clock or CA.
			return fmt.Errorf("%w: most nodes refuse the client's certificate, which may be revoked or expired: %w", ErrPermissionDenied, alerts[0])
		case options.OnRetry != nil:
			options.OnRetry(fmt.Errorf("%s: %w", address, err))
		}
		if err := clock.Sleep(ctx, backoff/2+rand.N(backoff/2)); err != nil {
			return err
		}
	}
}

// readNodeChanges returns a *feedError for the node's failure.
func (c *Client) readNodeChanges(ctx context.Context, address string, request *onelogv1.ChangesRequest, handle func(*onelogv1.ChangeBatch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silence silenceTimer
	expire := func() { cancel(errors.New("the node has sent no batch in time")) }
	silence.start(firstBatchTimeout, expire)
	defer silence.stop()
	dialer := c.dialer
	dialer.Network, dialer.IsFeed = observedNetwork{dialer.Network, &silence}, true
	stream, err := dialer.OpenFramedStream(ctx, address, c.finder.ClusterID)
	if err == nil {
		frame := make([]byte, rpc.FrameHeaderSize+request.SizeVT())
		_, err = request.MarshalToSizedBufferVT(frame[rpc.FrameHeaderSize:])
		err = cmp.Or(err, stream.SendFrame(frame))
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	batches := make(chan *onelogv1.ChangeBatch, maxQueuedBatchCount)
	var receiveErr error
	go func() {
		defer close(batches)
		for {
			batch := onelogv1.ChangeBatchFromVTPool()
			receiveErr = stream.ReceiveMessage(batch)
			if silence.stop(); receiveErr != nil {
				return
			} else if batch.Failure != nil {
				receiveErr = &feedError{batch.Failure}
				return
			}
			batches <- batch
			silence.start(feedSilenceTimeout, expire)
		}
	}()
	for batch := range batches {
		if ctx.Err() != nil {
			continue
		}
		needsAcknowledgement := batch.NeedsAcknowledgement
		batch.NeedsAcknowledgement = false
		if err := handle(batch); err != nil {
			cancel(err)
		} else if needsAcknowledgement {
			// ReceiveMessage reports a failure of the connection.
			_ = stream.SendFrame(make([]byte, rpc.FrameHeaderSize))
		}
	}
	return cmp.Or(context.Cause(ctx), receiveErr)
}

// feedError is the last batch of a node.
type feedError struct{ *onelogv1.FeedFailure }

func (e *feedError) Error() string { return e.Message }
