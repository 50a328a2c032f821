package snapshot

import (
	"context"

	"github.com/cespare/xxhash/v2"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// newSealer returns a function that sends a stream's chunks with new checksums.
func newSealer(send SendFunc) SendFunc {
	digest := xxhash.New()
	return func(chunk *nodev1.SnapshotChunk) (err error) {
		if chunk.Checksum, err = updateChecksum(digest, chunk); err != nil {
			return err
		}
		return send(chunk)
	}
}

// Rewrite sends the stream of receive with edit applied to a copy of its state.
// It sends a chunk only after Read has verified it, so that the new checksums
// never cover damaged data.
func Rewrite(ctx context.Context, receive ReceiveFunc, edit func(*nodev1.AppliedState), send SendFunc) error {
	seal := newSealer(send)
	var previous *nodev1.SnapshotChunk
	sendPrevious := func() error {
		if previous == nil {
			return nil
		}
		chunk := &nodev1.SnapshotChunk{State: previous.State.CloneVT(), Records: previous.Records, Last: previous.Last}
		if chunk.State != nil {
			edit(chunk.State)
		}
		return seal(chunk)
	}
	_, err := Read(ctx, func() (_ *nodev1.SnapshotChunk, err error) {
		if err := sendPrevious(); err != nil {
			return nil, err
		}
		previous, err = receive()
		return previous, err
	}, nil, func(_, _ []byte) error { return nil })
	if err != nil {
		return err
	}
	return sendPrevious()
}

// WriteEmpty sends a snapshot without records.
func WriteEmpty(state *nodev1.AppliedState, send SendFunc) error {
	seal := newSealer(send)
	if err := seal(newFirstChunk(1, state)); err != nil {
		return err
	}
	return seal(&nodev1.SnapshotChunk{Last: true})
}
