package node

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
func (s *store) watchChunks(receive snapshot.ReceiveFunc, timeout time.Duration, abort context.CancelCauseFunc) snapshot.ReceiveFunc {
	return func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(timeout, func() { abort(snapshot.ErrStalled) }).Stop()
		chunk, err := receive()
		s.node.metrics.snapshotReceivedBytes.Add(uint64(len(chunk.GetRecords())))
		return chunk, err
	}
}

// receiveSnapshot serves InstallSnapshot. It lowers the priority of the goroutine.
func (s *store) receiveSnapshot(ctx context.Context, abort context.CancelCauseFunc, stream nodev1.Node_InstallSnapshotServer) error {
	receive := s.watchChunks(stream.Recv, progressTimeout, abort)
	header, err := receive()
	if err != nil {
		return err
	}
	target := header.Target
	if target.GetClusterId() != s.identity.ClusterId || target.StoreId != s.identity.StoreId || target.ShardId > s.shardCount {
		return fmt.Errorf("%w: the snapshot is for shard %d of store %016x in cluster %016x, but this is store %016x in cluster %016x",
			consensus.ErrRefused, target.GetShardId(), target.GetStoreId(), target.GetClusterId(), s.identity.StoreId, s.identity.ClusterId)
	}
	if err := s.snapshots.receiveSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.snapshots.receiveSlots.Release(1)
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
}

func (s *store) pullSnapshot(ctx context.Context, abort context.CancelCauseFunc, target *nodev1.SnapshotTarget, reportProgress func()) error {
	// A new replica may have no peer connection to any source yet.
	candidates := slices.DeleteFunc(slices.Clone(target.Sources), func(source *nodev1.Member) bool { return s.transport.GetPeer(source.NodeId).GetLiveStoreID() == 0 })
	if len(candidates) == 0 {
		candidates = target.Sources
	}
	member := s.snapshots.sources.acquireSource(candidates)
	defer s.snapshots.sources.releaseSource(member)
	s.watchConnectedPeer(ctx, abort, member.NodeId)
	connection, err := s.dialNode(member.NodeId)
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
			return tail.applyEntries(installed, reportProgress)
		})
	}
	if err != nil {
		return fmt.Errorf("pull from node %d: %w", member.NodeId, err)
	}
	return nil
}

// installSnapshot builds tables from a stream and installs them in one step. See replaceReplica for advance.
func (s *store) installSnapshot(ctx context.Context, target *nodev1.SnapshotTarget, receive snapshot.ReceiveFunc, advance advanceFunc) error {
	installer := s.engine.NewInstaller(keyspace.GetSpan(target.ShardId, s.shardCount))
	defer installer.Abort()
	if err := s.limitSnapshotSize(ctx, target.ShardId, installer); err != nil {
		return err
	}
	state, err := snapshot.Read(ctx, receive, s.snapshots.receiveRate, installer.Add)
	if err == nil {
		err = installer.CheckSize()
	}
	if err != nil {
		return err
	}
	return s.snapshots.recovery.runStep(ctx, target.Condition, func() error {
		return s.replaceReplica(target.ShardId, installer, func(w *worker) (*nodev1.AppliedState, error) {
			next, err := w.decideSnapshot(target, state)
			if next != nil {
				s.node.metrics.snapshotInstalledCount.Add(1)
			}
			return next, err
		}, advance)
	})
}
