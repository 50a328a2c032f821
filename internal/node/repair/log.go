package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A shard without a leader may have an acknowledged entry that no replica knows to be committed, and
// that no snapshot has. A repair copies such an entry from a peer's log if the local record is damaged.
// Within one membership's history, entries with equal index and term are equal.

// readIntactEntries reads the start of [low, high), and reports logstore.ErrChecksum only for the entry at low.
func (s *Service) readIntactEntries(shard uint32, low, high uint64) ([]*raftpb.Entry, error) {
	for ; ; high = low + (high-low)/2 {
		if entries, err := s.config.Log.ReadEntries(shard, low, high, entryBatchSize); !errors.Is(err, logstore.ErrChecksum) || high == low+1 {
			return entries, err
		}
	}
}

// SendStoredEntries sends one batch of the durable entries after request.Index, even if they are uncommitted or the replica is not loaded.
func (s *Service) SendStoredEntries(request *nodev1.ReplicaRequest, send func(*nodev1.EntryBatch) error) error {
	replicaID, lastIndex := s.config.Log.GetDurableEnd(request.ShardId)
	entries, err := s.readIntactEntries(request.ShardId, request.Index+1, lastIndex+1)
	// Another replica may replace the log during the read.
	laterReplicaID, _ := s.config.Log.GetDurableEnd(request.ShardId)
	if request.ClusterId != s.config.Identity.ClusterId || replicaID != request.ReplicaId || laterReplicaID != request.ReplicaId {
		return fmt.Errorf("%w: shard %d has no log of replica %d of cluster %016x here",
			consensus.ErrRefused, request.ShardId, request.ReplicaId, request.ClusterId)
	} else if err != nil {
		return err
	}
	return send(snapshot.EncodeEntries(entries))
}

// fetchEntries returns at least one entry of stored, consecutive from firstIndex, from the log of another member.
func (s *Service) fetchEntries(ctx context.Context, shard uint32, stored logstore.ShardLog, firstIndex uint64, membership *nodev1.Membership) ([]*raftpb.Entry, error) {
	failures := []error{fmt.Errorf("entry %d of shard %d is damaged, and no peer has sent one with its term", firstIndex, shard)}
	for _, member := range membership.Members {
		if member.NodeId == s.config.Identity.NodeId || !s.config.Peers.IsConnected(member.NodeId) {
			continue
		}
		entries, err := s.fetchStoredEntries(ctx, shard, member, firstIndex)
		if end := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return !stored.ContainsEntry(e.GetIndex(), e.GetTerm()) }); end >= 0 {
			entries = entries[:end]
		}
		if len(entries) > 0 {
			return entries, nil
		} else if err != nil {
			// The cause is not wrapped, because readSources would take its status code for that of the snapshot's source.
			failures = append(failures, fmt.Errorf("node %d: %s", member.NodeId, err.Error()))
		}
	}
	return nil, errors.Join(failures...)
}

func (s *Service) fetchStoredEntries(ctx context.Context, shard uint32, member *nodev1.Member, firstIndex uint64) ([]*raftpb.Entry, error) {
	connection, err := s.config.Peers.DialNode(member.NodeId)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, transfer.ProgressTimeout)
	defer cancel()
	stream, err := nodev1.NewNodeClient(connection).ReadLogTail(ctx, &nodev1.ReplicaRequest{
		ClusterId: s.config.Identity.ClusterId, ShardId: shard, ReplicaId: member.ReplicaId, Index: firstIndex - 1, Repair: &nodev1.Repair{},
	})
	if err != nil {
		return nil, err
	}
	batch, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	return snapshot.DecodeEntries(batch, firstIndex)
}
