package transfer

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// logTail holds the entries that commit while a snapshot is transferred. The receiver copies
// them from the source's log as they commit, so a transfer of any length pins no log, and
// ends within the leader's retention. They bypass the snapshot rate, as replication does.
//
// After any error the replica starts from the last flushed state, and Raft continues from there.
type logTail struct {
	service *Service
	source  *snapshotSource
	spool   *engine.Spool

	ctx      context.Context
	cancel   context.CancelFunc
	start    sync.Once
	receiver sync.WaitGroup
}

// newLogTail returns an empty tail, which the caller closes.
func (s *Service) newLogTail(ctx context.Context, source *snapshotSource) *logTail {
	t := &logTail{service: s, source: source, spool: s.config.Engine.NewSpool()}
	t.ctx, t.cancel = context.WithCancel(ctx)
	return t
}

func (t *logTail) close() {
	t.cancel()
	t.receiver.Wait()
	t.spool.Close()
}

// startReceiving spools the entries after state.
func (t *logTail) startReceiving(state *nodev1.AppliedState) error {
	t.start.Do(func() { t.receiver.Go(func() { t.reportError(t.receiveEntries(state.Index)) }) })
	return nil
}

func (t *logTail) reportError(err error) {
	if err != nil && t.ctx.Err() == nil {
		t.service.config.Logger.Warn("the log tail of a snapshot is incomplete",
			"shard", t.source.target.ShardId, "peer_node_id", t.source.member.NodeId, "error", err)
	}
}

func (t *logTail) receiveEntries(snapshotIndex uint64) error {
	stream, err := t.source.client.ReadLogTail(t.ctx, t.source.newRequest(snapshotIndex))
	if err != nil {
		return err
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		message, err := batch.MarshalVT()
		if err != nil {
			return err
		}
		if err := t.spool.AppendMessage(message); err != nil {
			return err
		}
	}
}

// applyEntries flushes the spooled entries on top of the installed snapshot, while the replica is
// suspended. It returns the state that the engine then has. reportProgress follows each flush.
func (t *logTail) applyEntries(flushed *nodev1.AppliedState, reportProgress func()) *nodev1.AppliedState {
	for isDrained := false; !isDrained; reportProgress() {
		request, err := t.readFlushRequest(flushed)
		if isDrained = errors.Is(err, io.EOF); isDrained {
			if err = nil; request.State.Index == flushed.Index {
				break
			}
		}
		if err == nil {
			err = t.service.config.Host.CheckReadError(t.service.config.Engine.Flush(t.ctx, []engine.FlushRequest{request}))
		}
		if err != nil {
			t.reportError(err)
			break
		}
		flushed = request.State
	}
	return flushed
}

// readFlushRequest applies entries to a new memtable, up to the size at which a replica
// flushes. With io.EOF, the request is valid and has every entry that was spooled.
func (t *logTail) readFlushRequest(flushed *nodev1.AppliedState) (request engine.FlushRequest, err error) {
	replayer, err := kv.NewReplayer(flushed, consensus.AdvancePosition)
	if err != nil {
		return request, err
	}
	shard := t.source.target.ShardId
	maxSize := t.service.config.MaxFlushSize
	for appliedSize := 0; err == nil && int64(appliedSize) < maxSize; {
		var message []byte
		if message, err = t.spool.ReadMessage(); err == nil {
			appliedSize, err = appliedSize+len(message), applyBatch(message, replayer)
		}
	}
	request.Span = keyspace.GetSpan(shard, t.service.config.ShardCount)
	request.State, request.Table = replayer.Export()
	return request, err
}

// applyBatch applies an encoded EntryBatch.
func applyBatch(message []byte, replayer *kv.Replayer) error {
	batch := &nodev1.EntryBatch{}
	if err := batch.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	entries, err := snapshot.DecodeEntries(batch, replayer.GetIndex()+1)
	if err != nil {
		return err
	}
	return replayer.ApplyEntries(entries)
}

// SendLogTail sends a replica's entries as they commit, until ctx ends or the log has truncated the next one.
func (s *Service) SendLogTail(ctx context.Context, request *nodev1.ReplicaRequest, send func(*nodev1.EntryBatch) error) error {
	for nextIndex := request.Index + 1; ; {
		pollTime := time.Now()
		lastIndex, err := s.readIndex(ctx, request.ShardId, func(replica *Replica) (uint64, error) {
			if err := s.checkSource(request, replica); err != nil {
				return 0, err
			}
			return replica.GetStoredCommitIndex(nextIndex)
		})
		if err != nil {
			return err
		}
		for nextIndex <= lastIndex {
			entries, err := s.config.Host.ReadAppliedEntries(request.ShardId, nextIndex, lastIndex+1)
			if err != nil {
				return err
			}
			if err := send(snapshot.EncodeEntries(entries)); err != nil {
				return err
			}
			nextIndex += uint64(len(entries))
		}
		if err := clock.Sleep(ctx, time.Until(pollTime.Add(consensus.TickInterval))); err != nil {
			return err
		}
	}
}
