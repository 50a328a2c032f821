package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ErrStalled ends a transfer after a timeout.
var ErrStalled = errors.New("the snapshot transfer made no progress")

// ErrNotAdmitted means that a node started no transfer within the timeout, as when it needs many shards.
var ErrNotAdmitted = errors.New("the node had no free slot for the snapshot within the timeout")

// Install returns once node has installed a snapshot. It calls write when the node is
// ready, unless that pulls from one of target.Sources. timeout bounds each wait for the node.
func Install(ctx context.Context, node nodev1.NodeClient, target *nodev1.SnapshotTarget, timeout time.Duration, write func(SendFunc) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(timeout, func() { cancel(ErrStalled) })
	defer watchdog.Stop()
	stream, err := node.InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	// A failed Send returns io.EOF, and Recv then returns the cause.
	_ = stream.Send(&nodev1.SnapshotChunk{Target: target})
	admission, err := stream.Recv()
	if err != nil && errors.Is(context.Cause(ctx), ErrStalled) {
		return fmt.Errorf("%w: %w", ErrNotAdmitted, ErrStalled)
	} else if err != nil {
		return fmt.Errorf("wait for admission: %w", cmp.Or(context.Cause(ctx), err))
	}
	if watchdog.Stop(); !admission.IsPulling {
		err := write(func(chunk *nodev1.SnapshotChunk) error {
			watchdog.Reset(timeout)
			defer watchdog.Stop()
			return stream.Send(chunk)
		})
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	_ = stream.CloseSend()
	for {
		watchdog.Reset(timeout)
		if _, err := stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("install: %w", cmp.Or(context.Cause(ctx), err))
		}
	}
}
