package repair

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// repairTarget is a replica that is being repaired.
type repairTarget interface {
	// acceptState returns nil if records at a source's state can be installed.
	acceptState(ctx context.Context, state *nodev1.AppliedState) error
	// installTables takes the accepted state with the lowest index.
	installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error
}

// runningTarget is a replica that goes on applying entries, and starts no flush. Its memtables have
// every key that has changed since its flushed index. So records of any index from that one to the
// applied index give the right state beneath them, and the tables can change while it runs.
type runningTarget struct{ replica *RunningReplica }

func (t runningTarget) acceptState(ctx context.Context, state *nodev1.AppliedState) error {
	return t.replica.WaitForIndex(ctx, state.Index)
}

func (t runningTarget) installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error {
	// A snapshot or an erasure may have replaced the replica during the transfer.
	if err := t.acceptState(ctx, state); err != nil {
		return err
	}
	return installer.Commit(ctx, state)
}

// unloadedTarget is loaded as at a start, from a state of one index and the later entries of its own log.
type unloadedTarget struct {
	service *Service
	shard   uint32
	replica *UnloadedReplica
	// entries follow index, which is 0 until a state is accepted.
	index   uint64
	entries []*raftpb.Entry
	// damagedIndex is the last index whose local record has failed its checksum, or 0.
	damagedIndex uint64
}

// acceptState reads the entries, which the replica may have acknowledged. A state that
// its log lacks is committed, so it contradicts or covers all of them.
func (t *unloadedTarget) acceptState(ctx context.Context, state *nodev1.AppliedState) error {
	if t.index == state.Index {
		return nil
	} else if t.index != 0 {
		return fmt.Errorf("the source is at index %d, expected %d", state.Index, t.index)
	}
	s := t.service
	stored := s.config.Log.GetShards()[t.shard]
	var entries []*raftpb.Entry
	for next := state.Index + 1; stored.ContainsEntry(state.Index, state.Term) && next <= stored.LastIndex; {
		batch, err := s.readIntactEntries(t.shard, next, stored.LastIndex+1)
		if errors.Is(err, logstore.ErrChecksum) {
			batch, err = s.fetchEntries(ctx, t.shard, stored, next, state.Membership)
			t.damagedIndex = next
		}
		if err != nil {
			return err
		}
		entries, next = append(entries, batch...), next+uint64(len(batch))
	}
	t.index, t.entries = state.Index, entries
	return nil
}

func (t *unloadedTarget) installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error {
	s := t.service
	replica, err := s.config.Host.FindUnloadedReplica(ctx, t.shard)
	if err != nil {
		return err
	}
	if replica != t.replica {
		return fmt.Errorf("the replica of shard %d was replaced", t.shard)
	}
	// The marker needs witnesses in each membership since the log's own, and a state beyond the log may skip some.
	// It is cleared first, so that no restart finds it beside that state. See journal/repair-admits-old-disk.md.
	if s.config.Marker.IsCurrent(t.shard) && !s.keepsMarker(ctx, t.shard, state, t.replica.MinMembershipVersion) {
		s.config.Marker.ClearCurrent(t.shard)
	}
	if err := installer.Commit(ctx, state); err != nil {
		return err
	}
	return t.loadReplica(ctx, state)
}

// loadOwnState keeps the tables, and takes only the damaged entries from the peers. It needs no loaded source.
func (t *unloadedTarget) loadOwnState(ctx context.Context) error {
	s := t.service
	state, err := s.config.Engine.LoadState(keyspace.GetSpan(t.shard, s.config.ShardCount))
	if err != nil {
		return err
	}
	t.index, t.entries = 0, nil
	if err := t.acceptState(ctx, state); err != nil {
		return err
	}
	return s.config.Host.RunReplacement(t.shard, func() error { return t.loadReplica(ctx, state) })
}

// loadReplica takes the accepted state, which the tables have.
func (t *unloadedTarget) loadReplica(ctx context.Context, state *nodev1.AppliedState) error {
	return t.service.config.Host.LoadReplica(ctx, t.shard, t.replica, state, t.entries, t.damagedIndex)
}
