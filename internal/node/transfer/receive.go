package transfer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A receiver pulls a snapshot from one of the sources that the leader offers. Only it knows all
// its transfers, so it can spread them over its peers. It also has a gRPC client's window: a
// server's small one costs a round trip per chunk. Restore and recover offer no source, and push.

// sourceCounts counts the snapshots that are being pulled, by node ID.
type sourceCounts struct {
	mutex  sync.Mutex
	counts map[uint32]int
}

// acquireSource returns a random one of the least used candidates.
func (c *sourceCounts) acquireSource(candidates []*nodev1.Member) *nodev1.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := rand.IntN(len(candidates))
	chosen := slices.MinFunc(slices.Concat(candidates[start:], candidates[:start]), func(a, b *nodev1.Member) int {
		return cmp.Compare(c.counts[a.NodeId], c.counts[b.NodeId])
	})
	c.counts[chosen.NodeId]++
	return chosen
}

func (c *sourceCounts) releaseSource(source *nodev1.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[source.NodeId]--; c.counts[source.NodeId] == 0 {
		delete(c.counts, source.NodeId)
	}
}

// snapshotSource is the replica from which a snapshot and its log tail are pulled.
type snapshotSource struct {
	client nodev1.NodeClient
	member *nodev1.Member
	target *nodev1.SnapshotTarget
}

func (s *snapshotSource) newRequest(index uint64) *nodev1.ReplicaRequest {
	return &nodev1.ReplicaRequest{ClusterId: s.target.ClusterId, ShardId: s.target.ShardId, ReplicaId: s.member.ReplicaId, Index: index}
}

// watchChunks counts the received bytes, and calls abort, which ends a receive that blocks, after timeout.
func (s *Service) watchChunks(receive snapshot.ReceiveFunc, timeout time.Duration, abort context.CancelCauseFunc) snapshot.ReceiveFunc {
	return func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(timeout, func() { abort(snapshot.ErrStalled) }).Stop()
		chunk, err := receive()
		s.config.Counters.ReceivedBytes.Add(uint64(len(chunk.GetRecords())))
		return chunk, err
	}
}

// ReadRecords passes the state of a pulled snapshot to visitState, and its records to add. abort must end the stream.
func (s *Service) ReadRecords(
	ctx context.Context, abort context.CancelCauseFunc, receive snapshot.ReceiveFunc,
	visitState func(*nodev1.AppliedState) error, add func(key, record []byte) error,
) error {
	_, err := snapshot.Read(ctx, snapshot.ObserveState(s.watchChunks(receive, transferTimeout, abort), visitState), s.receiveRate, add)
	return err
}

// ReceiveSnapshot serves InstallSnapshot. It lowers the priority of the goroutine.
func (s *Service) ReceiveSnapshot(ctx context.Context, abort context.CancelCauseFunc, stream nodev1.Node_InstallSnapshotServer) error {
	receive := s.watchChunks(stream.Recv, ProgressTimeout, abort)
	header, err := receive()
	if err != nil {
		return err
	}
	target := header.Target
	return s.runInReceiveSlot(ctx, target, func() error {
		progress := &nodev1.InstallProgress{IsPulling: len(target.Sources) > 0}
		if err := stream.Send(progress); err != nil {
			return err
		}
		if priority.LowerPermanently(); !progress.IsPulling {
			return s.installSnapshot(ctx, target, receive, nil)
		}
		reportTime := time.Now()
		return s.pullSnapshot(ctx, abort, target, func() {
			if time.Since(reportTime) > transport.ResponseTimeout {
				// A failed Send also ends ctx.
				reportTime, _ = time.Now(), stream.Send(progress)
			}
		})
	})
}

// runInReceiveSlot refuses a target of another store, and counts install as one of the node's incoming transfers.
func (s *Service) runInReceiveSlot(ctx context.Context, target *nodev1.SnapshotTarget, install func() error) error {
	if target.GetClusterId() != s.config.Identity.ClusterId || target.StoreId != s.config.Identity.StoreId || target.ShardId > s.config.ShardCount {
		return fmt.Errorf("%w: the snapshot is for shard %d of store %016x in cluster %016x, but this is store %016x in cluster %016x",
			consensus.ErrRefused, target.GetShardId(), target.GetStoreId(), target.GetClusterId(), s.config.Identity.StoreId, s.config.Identity.ClusterId)
	}
	if err := s.config.Host.CheckTarget(ctx, target); err != nil {
		return err
	}
	if err := s.receiveSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.receiveSlots.Release(1)
	return install()
}

func (s *Service) pullSnapshot(ctx context.Context, abort context.CancelCauseFunc, target *nodev1.SnapshotTarget, reportProgress func()) error {
	// A new replica may have no peer connection to any source yet.
	candidates := slices.DeleteFunc(slices.Clone(target.Sources), func(source *nodev1.Member) bool {
		return s.config.Peers.Transport.GetPeer(source.NodeId).GetLiveStoreID() == 0
	})
	if len(candidates) == 0 {
		candidates = target.Sources
	}
	member := s.sources.acquireSource(candidates)
	defer s.sources.releaseSource(member)
	s.config.Peers.WatchConnectedPeer(ctx, abort, member.NodeId)
	connection, err := s.config.Peers.DialNode(member.NodeId)
	if err != nil {
		return err
	}
	defer connection.Close()
	source := &snapshotSource{client: nodev1.NewNodeClient(connection), member: member, target: target}
	chunks, err := source.client.ReadReplica(ctx, source.newRequest(target.MinIndex))
	if err == nil {
		tail := s.newLogTail(ctx, source)
		defer tail.close()
		receive := s.watchChunks(func() (*nodev1.SnapshotChunk, error) {
			defer reportProgress()
			return chunks.Recv()
		}, transferTimeout, abort)
		err = s.installSnapshot(ctx, target, snapshot.ObserveState(receive, tail.startReceiving), func(installed *nodev1.AppliedState) *nodev1.AppliedState {
			flushed := tail.applyEntries(installed, reportProgress)
			s.copyRetainedLog(ctx, target, flushed, reportProgress)
			return flushed
		})
	}
	if err != nil {
		return fmt.Errorf("pull from node %d: %w", member.NodeId, err)
	}
	return nil
}

// installSnapshot builds tables from a stream and installs them in one step. advance may be nil.
func (s *Service) installSnapshot(ctx context.Context, target *nodev1.SnapshotTarget, receive snapshot.ReceiveFunc, advance AdvanceFunc) error {
	installer := s.config.Engine.NewInstaller(keyspace.GetSpan(target.ShardId, s.config.ShardCount))
	defer installer.Abort()
	if err := s.config.Host.LimitSnapshotSize(ctx, target.ShardId, installer); err != nil {
		return err
	}
	state, err := snapshot.Read(ctx, receive, s.receiveRate, installer.Add)
	if err == nil {
		err = installer.CheckSize()
	}
	if err != nil {
		return err
	}
	return s.config.Host.InstallSnapshot(ctx, target, state, installer, advance)
}
