package snapshot

import (
	"context"
	"io"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Writer sends a snapshot that is derived from another one.
type Writer struct {
	seal    SendFunc
	records []byte
	// isSilent: a chunk of records was received since the last one was sent.
	isSilent bool
}

// NewWriter returns a Writer whose chunks go to send.
func NewWriter(send SendFunc) *Writer { return &Writer{seal: newSealer(send)} }

// CopyState returns a stream for Read. Before the first record, it sends the result of edit with the format version of receive.
// Each further chunk of receive causes at least one, which may be empty, so that the receiver sees progress while records are omitted.
func (w *Writer) CopyState(receive ReceiveFunc, edit func(*nodev1.AppliedState) (*nodev1.AppliedState, error)) ReceiveFunc {
	var version uint64
	observeChunks := func() (*nodev1.SnapshotChunk, error) {
		if w.isSilent {
			if err := w.sendRecords(); err != nil {
				return nil, err
			}
		}
		chunk, err := receive()
		if w.isSilent = chunk.GetState() == nil; !w.isSilent {
			version = GetVersion(chunk)
		}
		return chunk, err
	}
	return ObserveState(observeChunks, func(state *nodev1.AppliedState) error {
		state, err := edit(state)
		if err != nil {
			return err
		}
		return w.seal(newFirstChunk(uint32(version), state))
	})
}

// AddRecord takes the records in key order.
func (w *Writer) AddRecord(key, record []byte) error {
	if w.records = wire.AppendBytes(wire.AppendBytes(w.records, key), record); len(w.records) < chunkSize {
		return nil
	}
	return w.sendRecords()
}

func (w *Writer) sendRecords() error {
	chunk := &nodev1.SnapshotChunk{Records: w.records}
	w.records, w.isSilent = w.records[:0], false
	return w.seal(chunk)
}

// Finish sends the last chunk.
func (w *Writer) Finish() error { return w.seal(&nodev1.SnapshotChunk{Records: w.records, Last: true}) }

// CountRecords returns the number of records in a chunk.
func CountRecords(chunk *nodev1.SnapshotChunk) (recordCount uint64, err error) {
	if chunk.State == nil {
		err = decodeRecords(chunk.Records, func(_, _ []byte) error {
			recordCount++
			return nil
		})
	}
	return recordCount, err
}

// Pipe runs write on another goroutine, and passes its stream to consume. That gets the last chunk only once write has succeeded.
func Pipe(ctx context.Context, write func(context.Context, SendFunc) error, consume func(ReceiveFunc) error) error {
	ctx, cancel := context.WithCancel(ctx)
	chunks := make(chan *nodev1.SnapshotChunk, 2)
	var lastChunk *nodev1.SnapshotChunk
	var writeErr error
	go func() {
		defer close(chunks)
		writeErr = write(ctx, func(chunk *nodev1.SnapshotChunk) error {
			if chunk = chunk.CloneVT(); chunk.Last {
				lastChunk = chunk
			} else {
				chunks <- chunk
			}
			return ctx.Err()
		})
	}()
	defer func() {
		cancel()
		for range chunks { //nolint:revive // This waits for write, which may be blocked in a send.
		}
	}()
	return consume(func() (*nodev1.SnapshotChunk, error) {
		chunk := <-chunks
		switch {
		case chunk != nil:
		case writeErr != nil:
			return nil, writeErr
		case lastChunk == nil:
			return nil, io.EOF
		default:
			chunk, lastChunk = lastChunk, nil
		}
		return chunk, nil
	})
}
