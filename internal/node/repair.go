package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A repair replaces the tables of a damaged replica with a peer's records, and keeps its log and its
// votes. It needs no leader, no controller and no membership change. See journal/damaged-replicas.md.

const (
	// The delay after a failed repair doubles between these bounds.
	minRepairDelay, maxRepairDelay = 2 * consensus.TickInterval, 4 * transport.ResponseTimeout
	// failedRepairRate, in bytes per second, bounds the mean traffic of a shard's failed repairs.
	failedRepairRate = 16 << 20
)

// repairTarget is a replica that is being repaired.
type repairTarget interface {
	// acceptState returns nil if records at a source's state can be installed.
	acceptState(ctx context.Context, state *nodev1.AppliedState) error
	// installTables takes the accepted state with the lowest index.
	installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error
}

// repair is one attempt to repair a replica.
type repair struct {
	store  *store
	shard  uint32
	target repairTarget
	// replicaID is the local replica's. sources have an ID of 0 where that is unknown.
	replicaID uint64
	sources   []*nodev1.Member
	minIndex  uint64
	// committedTerm is 0, or the term of the committed entry at minIndex. See journal/repair-source-commit-index.md.
	committedTerm uint64
	// unloadedLog is the log of a target that is not loaded, or the zero value.
	unloadedLog logstore.ShardLog

	installer *engine.Installer
	// mergedKey is the last key that a merge of pages has decided. It may have no record.
	mergedKey []byte
	// state has the lowest index among the sources that were read.
	state         *nodev1.AppliedState
	receivedBytes int64
	// blockage is that of the previous attempt, until this one has passed it or found its own.
	blockage *repairBlockage
}

// repairBlockage is a position after which no source could read.
type repairBlockage struct{ lastKey []byte }

// repairRetry is the schedule of a shard whose repair has failed.
type repairRetry struct {
	dueTime  time.Time
	delay    time.Duration
	blockage *repairBlockage
}

// runRepairs repairs one replica at a time, because a repair holds that replica's flushes.
func (s *store) runRepairs() {
	priority.LowerPermanently()
	for retries := map[uint32]repairRetry{}; s.ctx.Err() == nil; {
		nextRetries := map[uint32]repairRetry{}
		for _, w := range s.workers {
			shards, _ := callWorker(s.ctx, w, w.listDamagedShards)
			for _, shard := range shards {
				if retry, isRepaired := s.attemptRepair(shard, retries[shard]); !isRepaired {
					nextRetries[shard] = retry
				}
			}
		}
		var timeout <-chan time.Time
		if retries = nextRetries; len(retries) > 0 {
			timeout = time.After(minRepairDelay)
		}
		select {
		case <-timeout:
		case <-s.repairWakeup:
		case <-s.ctx.Done():
		}
	}
}

func (s *store) attemptRepair(shard uint32, retry repairRetry) (_ repairRetry, isRepaired bool) {
	startTime := time.Now()
	if startTime.Before(retry.dueTime) {
		return retry, false
	}
	r := &repair{store: s, shard: shard, blockage: retry.blockage, installer: s.engine.NewInstaller(keyspace.GetSpan(shard, s.shardCount))}
	defer r.installer.Abort()
	err := r.replaceTables(s.ctx)
	if target, isUnloaded := r.target.(*unloadedTarget); err != nil && isUnloaded && target.replica.hasState && target.loadOwnState(s.ctx) == nil {
		err = nil
	}
	if err == nil {
		s.node.metrics.repairedCount.Add(1)
		s.logger.Info("repaired a replica", "shard", shard, "received_bytes", r.receivedBytes, "duration", time.Since(startTime))
		return repairRetry{}, true
	}
	// A repair that waits for a source fails many times, so only the attempt that reaches the longest delay is logged.
	delay := min(max(2*retry.delay, minRepairDelay), maxRepairDelay)
	if delay == maxRepairDelay && retry.delay < delay && s.ctx.Err() == nil {
		s.logger.Warn("the repair of a replica failed and will be retried", "shard", shard, "error", err)
	}
	wait := delay - rand.N(delay/2) + time.Duration(r.receivedBytes/failedRepairRate)*time.Second
	return repairRetry{dueTime: time.Now().Add(wait), delay: delay, blockage: r.blockage}, false
}

func (r *repair) replaceTables(ctx context.Context) error {
	s, w := r.store, r.store.getWorker(r.shard)
	defer w.post(func() {
		if hosted := w.shards[r.shard]; hosted != nil {
			hosted.flush.isHeld = false
		}
	})
	selectTarget := func() (struct{}, error) { return struct{}{}, r.selectTarget(w) }
	if r.blockage != nil {
		if _, err := callWorker(ctx, w, selectTarget); err != nil {
			return err
		}
		if err := r.probeBlockage(ctx); err != nil {
			return err
		}
	}
	if _, err := callWorker(ctx, w, selectTarget); err != nil {
		return err
	}
	if err := r.readSources(ctx); err != nil {
		return err
	}
	r.state.ReplicaId = r.replicaID
	return s.runReplacement(r.shard, func() error { return s.checkReadError(r.target.installTables(ctx, r.installer, r.state)) })
}

// runReplacement refuses to run replace beside a snapshot's installation or an erasure.
func (s *store) runReplacement(shard uint32, replace func() error) error {
	if _, inProgress := s.replacing.LoadOrStore(shard, true); inProgress {
		return fmt.Errorf("%w: shard %d is being replaced", consensus.ErrRefused, shard)
	}
	defer s.replacing.Delete(shard)
	return replace()
}

func (r *repair) selectTarget(w *worker) error {
	switch hosted, unloaded := w.shards[r.shard], w.unloaded[r.shard]; {
	case hosted != nil && hosted.IsDamaged():
		// A probe installs nothing.
		if r.blockage == nil {
			hosted.flush.isHeld = true
		}
		r.target, r.minIndex = &runningTarget{w, hosted}, hosted.GetAppliedIndex()
		r.sources, r.committedTerm, r.unloadedLog = slices.Clone(hosted.GetMembership().Members), 0, logstore.ShardLog{}
	case unloaded != nil:
		r.target, r.minIndex = &unloadedTarget{worker: w, shard: r.shard, replica: unloaded}, unloaded.flushedIndex
		r.sources, r.committedTerm, r.unloadedLog = nil, unloaded.flushedTerm, r.store.log.GetShards()[r.shard]
		for _, nodeID := range r.store.node.LoadTopology().Shards[r.shard].NodeIds {
			if nodeID != r.store.identity.NodeId {
				r.sources = append(r.sources, &nodev1.Member{NodeId: nodeID})
			}
		}
	default:
		return fmt.Errorf("shard %d has no damaged replica here", r.shard)
	}
	r.replicaID = w.getHighestReplicaID(r.shard)
	return nil
}

// probeBlockage returns nil once a source can read beyond the blockage. Until then a transfer
// is futile, and would hold the flushes of every replica of the shard, since all are damaged.
func (r *repair) probeBlockage(ctx context.Context) error {
	errPassed := errors.New("the source has a record after the blockage")
	failures := []error{fmt.Errorf("no replica of shard %d can read the damaged records", r.shard)}
	for _, source := range r.listConnectedSources(r.sources) {
		err := r.streamRecords(ctx, source, &nodev1.Repair{LastKey: r.blockage.lastKey, AllowsDamage: true},
			func(context.Context, *nodev1.AppliedState) error { return nil }, func(_, _ []byte) error { return errPassed })
		if err == nil || errors.Is(err, errPassed) {
			r.blockage = nil
			return nil
		}
		failures = append(failures, fmt.Errorf("node %d: %w", source.NodeId, err))
	}
	if pages := r.fetchPages(ctx, r.sources, &nodev1.Repair{LastKey: r.blockage.lastKey}); !isEmptyPage(r.mergePages(ctx, pages, r.blockage.lastKey)) {
		r.blockage = nil
		return nil
	}
	return errors.Join(failures...)
}

// getPosition returns the key up to which the installer is complete, or nil.
func (r *repair) getPosition() []byte {
	return bytes.Clone(slices.MaxFunc([][]byte{r.installer.GetLastKey(), r.mergedKey}, bytes.Compare))
}

func (r *repair) listConnectedSources(sources []*nodev1.Member) []*nodev1.Member {
	return slices.DeleteFunc(slices.Clone(sources), func(source *nodev1.Member) bool {
		return source.NodeId != r.store.identity.NodeId && !r.store.peers.IsConnected(source.NodeId)
	})
}

// readSources fills the installer. Each source continues after the last key of the previous one.
// Damaged sources, the local replica included, are read only if every connected one is damaged, absent or behind.
func (r *repair) readSources(ctx context.Context) error {
	rand.Shuffle(len(r.sources), func(i, j int) { r.sources[i], r.sources[j] = r.sources[j], r.sources[i] })
	for allowsDamage := false; ; allowsDamage = true {
		failures := []error{fmt.Errorf("no replica of shard %d has sent all records", r.shard)}
		startKey, hasIntactSource := r.getPosition(), false
		for _, source := range r.listConnectedSources(r.sources) {
			err := r.readSource(ctx, source, allowsDamage)
			if err == nil {
				return nil
			}
			failures = append(failures, fmt.Errorf("node %d: %w", source.NodeId, err))
			code := status.Code(err)
			hasIntactSource = hasIntactSource || code != codes.DataLoss && code != codes.FailedPrecondition
		}
		if allowsDamage && bytes.Equal(startKey, r.getPosition()) {
			if isComplete, err := r.addMergedPage(ctx); isComplete || err != nil {
				return err
			} else if bytes.Equal(startKey, r.getPosition()) {
				r.blockage = &repairBlockage{startKey}
			}
		}
		if r.blockage != nil || !allowsDamage && hasIntactSource {
			return errors.Join(failures...)
		}
	}
}

func (r *repair) readSource(ctx context.Context, source *nodev1.Member, allowsDamage bool) error {
	position := &nodev1.Repair{LastKey: r.getPosition(), AllowsDamage: allowsDamage}
	return r.streamRecords(ctx, source, position, r.acceptState, r.installer.Add)
}

// callSource passes call a connection to source, and the request for its records after position.
func (r *repair) callSource(
	ctx context.Context, source *nodev1.Member, position *nodev1.Repair,
	call func(context.Context, context.CancelCauseFunc, nodev1.NodeClient, *nodev1.ReplicaRequest) error,
) error {
	s := r.store
	connection, err := s.peers.DialNode(source.NodeId)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if source.NodeId != s.identity.NodeId {
		s.peers.WatchConnectedPeer(ctx, abort, source.NodeId)
	}
	client, replicaID := nodev1.NewNodeClient(connection), source.ReplicaId
	if replicaID == 0 {
		if replicaID, err = fetchReplicaID(ctx, client, r.shard); err != nil {
			return err
		}
	}
	position.CommittedTerm = r.committedTerm
	return call(ctx, abort, client, &nodev1.ReplicaRequest{
		ClusterId: s.identity.ClusterId, ShardId: r.shard, ReplicaId: replicaID, Index: r.minIndex, Repair: position,
	})
}

// streamRecords passes a source's state to visitState, and its records after position to add.
func (r *repair) streamRecords(
	ctx context.Context, source *nodev1.Member, position *nodev1.Repair,
	visitState func(context.Context, *nodev1.AppliedState) error, add func(key, record []byte) error,
) error {
	s := r.store
	return r.callSource(ctx, source, position, func(ctx context.Context, abort context.CancelCauseFunc, client nodev1.NodeClient, request *nodev1.ReplicaRequest) error {
		chunks, err := client.ReadReplica(ctx, request)
		if err != nil {
			return err
		}
		visit := func(state *nodev1.AppliedState) error { return visitState(ctx, state) }
		return s.transfers.ReadRecords(ctx, abort, chunks.Recv, visit, func(key, record []byte) error {
			// A source of format version 2 starts at the first key.
			if r.receivedBytes += int64(len(key) + len(record)); bytes.Compare(key, position.LastKey) <= 0 {
				return nil
			}
			return add(key, record)
		})
	})
}

// fetchReplicaID returns the ID of a node's replica of shard, or 0 if it has none.
func fetchReplicaID(ctx context.Context, client nodev1.NodeClient, shard uint32) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	nodeStatus, err := client.GetStatus(ctx, &nodev1.GetStatusRequest{})
	for _, replica := range nodeStatus.GetReplicas() {
		if replica.ShardId == shard {
			return replica.ReplicaId, nil
		}
	}
	return 0, err
}

// acceptState requires the local replica among the members. After recover, a shard has another history and other replicas.
func (r *repair) acceptState(ctx context.Context, state *nodev1.AppliedState) error {
	isLocal := func(m *nodev1.Member) bool {
		return m.ReplicaId == r.replicaID && m.StoreId == r.store.identity.StoreId
	}
	if state.Index < r.minIndex || !slices.ContainsFunc(state.GetMembership().GetMembers(), isLocal) {
		return fmt.Errorf("the source is at index %d with members %v, expected at least index %d and replica %d", state.Index, state.Membership, r.minIndex, r.replicaID)
	}
	if err := r.target.acceptState(ctx, state); err != nil {
		return err
	}
	if r.state == nil || state.Index < r.state.Index {
		r.state = state.CloneVT()
	}
	return nil
}

// runningTarget is a replica that goes on applying entries, and starts no flush. Its memtables have
// every key that has changed since its flushed index. So records of any index from that one to the
// applied index give the right state beneath them, and the tables can change while it runs.
type runningTarget struct {
	worker *worker
	hosted *hostedReplica
}

// acceptState waits until the replica has applied the state's index, and a restart would too.
func (t *runningTarget) acceptState(ctx context.Context, state *nodev1.AppliedState) error {
	w, hosted := t.worker, t.hosted
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for {
		ticket, err := callWorker(ctx, w, func() (*uint64, error) {
			if w.shards[hosted.GetShard()] != hosted || hosted.suspended {
				return nil, fmt.Errorf("replica %d of shard %d was replaced", hosted.GetID(), hosted.GetShard())
			}
			// It may need the flush that this repair holds in order to get there.
			if hosted.GetAppliedIndex() < state.Index && w.IsFull(&hosted.Group) {
				return nil, fmt.Errorf("replica %d of shard %d takes no entries at index %d", hosted.GetID(), hosted.GetShard(), hosted.GetAppliedIndex())
			}
			if hosted.GetAppliedIndex() < state.Index || hosted.flush.request != nil {
				return nil, nil
			}
			hosted.StoreCommitIndex()
			return new(w.submitBatch()), nil
		})
		if err == nil && ticket != nil {
			return w.store.log.WaitDurable(ctx, *ticket)
		} else if err == nil {
			err = clock.Sleep(ctx, consensus.TickInterval/8)
		}
		if err != nil {
			return fmt.Errorf("wait for index %d: %w", state.Index, err)
		}
	}
}

func (t *runningTarget) installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error {
	// A snapshot or an erasure may have replaced the replica during the transfer.
	if err := t.acceptState(ctx, state); err != nil {
		return err
	}
	return installer.Commit(ctx, state)
}

// unloadedTarget is loaded as at a start, from a state of one index and the later entries of its own log.
type unloadedTarget struct {
	worker  *worker
	shard   uint32
	replica *unloadedReplica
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
	s := t.worker.store
	stored := s.log.GetShards()[t.shard]
	var entries []*raftpb.Entry
	for next := state.Index + 1; containsEntry(stored, state.Index, state.Term) && next <= stored.LastIndex; {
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

// checkUnloaded runs on the worker.
func (t *unloadedTarget) checkUnloaded() error {
	if t.worker.unloaded[t.shard] != t.replica {
		return fmt.Errorf("the replica of shard %d was replaced", t.shard)
	}
	return nil
}

func (t *unloadedTarget) installTables(ctx context.Context, installer *engine.Installer, state *nodev1.AppliedState) error {
	w := t.worker
	if _, err := callWorker(ctx, w, func() (struct{}, error) { return struct{}{}, t.checkUnloaded() }); err != nil {
		return err
	}
	// The marker needs witnesses in each membership since the log's own, and a state beyond the log may skip some.
	// It is cleared first, so that no restart finds it beside that state. See journal/repair-admits-old-disk.md.
	if state.Membership.Version > t.replica.minMembershipVersion && w.store.config.Marker.IsCurrent(t.shard) && w.store.maySkipMembership(ctx, t.shard, state) {
		w.store.config.Marker.ClearCurrent(t.shard)
	}
	if err := installer.Commit(ctx, state); err != nil {
		return err
	}
	return t.loadReplica(ctx, state)
}

// loadOwnState keeps the tables, and takes only the damaged entries from the peers. It needs no loaded source.
func (t *unloadedTarget) loadOwnState(ctx context.Context) error {
	s := t.worker.store
	state, err := s.engine.LoadState(keyspace.GetSpan(t.shard, s.shardCount))
	if err != nil {
		return err
	}
	t.index, t.entries = 0, nil
	if err := t.acceptState(ctx, state); err != nil {
		return err
	}
	return s.runReplacement(t.shard, func() error { return t.loadReplica(ctx, state) })
}

// loadReplica takes the accepted state, which the tables have.
func (t *unloadedTarget) loadReplica(ctx context.Context, state *nodev1.AppliedState) error {
	w := t.worker
	_, err := callWorker(ctx, w, func() (struct{}, error) {
		if err := t.checkUnloaded(); err != nil {
			return struct{}{}, err
		}
		delete(w.unloaded, t.shard)
		hosted, _, err := w.loadReplica(t.shard, state, w.store.log.GetShards()[t.shard])
		for index := 0; err == nil && index < len(t.entries); index++ {
			entry := t.entries[index]
			err = hosted.RecoverEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data)
		}
		if err == nil {
			err = hosted.Start()
		}
		if err != nil {
			w.store.reportDamage(err)
			return struct{}{}, err
		}
		// The damaged record stays in the log, where no start reads it after a flush.
		hosted.space.dueIndex = t.damagedIndex
		w.markDirty(hosted)
		w.activateReplicas()
		return struct{}{}, nil
	})
	return err
}
