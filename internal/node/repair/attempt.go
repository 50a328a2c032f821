package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// attempt is one try to repair a replica.
type attempt struct {
	service *Service
	shard   uint32
	target  repairTarget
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

func (a *attempt) replaceTables(ctx context.Context) error {
	host := a.service.config.Host
	defer host.ReleaseFlushes(a.shard)
	if a.blockage != nil {
		if err := a.selectTarget(ctx); err != nil {
			return err
		}
		if err := a.probeBlockage(ctx); err != nil {
			return err
		}
	}
	if err := a.selectTarget(ctx); err != nil {
		return err
	}
	if err := a.readSources(ctx); err != nil {
		return err
	}
	a.state.ReplicaId = a.replicaID
	return host.RunReplacement(a.shard, func() error { return host.CheckReadError(a.target.installTables(ctx, a.installer, a.state)) })
}

func (a *attempt) selectTarget(ctx context.Context) error {
	s := a.service
	// A probe installs nothing.
	replica, err := s.config.Host.FindDamagedReplica(ctx, a.shard, a.blockage == nil)
	if err != nil {
		return err
	}
	a.replicaID = replica.ID
	if running := replica.Running; running != nil {
		a.target, a.minIndex = runningTarget{running}, running.AppliedIndex
		a.sources, a.committedTerm, a.unloadedLog = slices.Clone(running.Members), 0, logstore.ShardLog{}
		return nil
	}
	a.target, a.minIndex = &unloadedTarget{service: s, shard: a.shard, replica: replica.Unloaded}, replica.Unloaded.FlushedIndex
	a.sources, a.committedTerm, a.unloadedLog = nil, replica.Unloaded.FlushedTerm, s.config.Log.GetShards()[a.shard]
	for _, nodeID := range s.config.Peers.LoadTopology().Shards[a.shard].NodeIds {
		if nodeID != s.config.Identity.NodeId {
			a.sources = append(a.sources, &nodev1.Member{NodeId: nodeID})
		}
	}
	return nil
}

// probeBlockage returns nil once a source can read beyond the blockage. Until then a transfer
// is futile, and would hold the flushes of every replica of the shard, since all are damaged.
func (a *attempt) probeBlockage(ctx context.Context) error {
	errPassed := errors.New("the source has a record after the blockage")
	failures := []error{fmt.Errorf("no replica of shard %d can read the damaged records", a.shard)}
	for _, source := range a.listConnectedSources(a.sources) {
		err := a.streamRecords(ctx, source, &nodev1.Repair{LastKey: a.blockage.lastKey, AllowsDamage: true},
			func(context.Context, *nodev1.AppliedState) error { return nil }, func(_, _ []byte) error { return errPassed })
		if err == nil || errors.Is(err, errPassed) {
			a.blockage = nil
			return nil
		}
		failures = append(failures, fmt.Errorf("node %d: %w", source.NodeId, err))
	}
	if pages := a.fetchPages(ctx, a.sources, &nodev1.Repair{LastKey: a.blockage.lastKey}); !isEmptyPage(a.mergePages(ctx, pages, a.blockage.lastKey)) {
		a.blockage = nil
		return nil
	}
	return errors.Join(failures...)
}

// getPosition returns the key up to which the installer is complete, or nil.
func (a *attempt) getPosition() []byte {
	return bytes.Clone(slices.MaxFunc([][]byte{a.installer.GetLastKey(), a.mergedKey}, bytes.Compare))
}

func (a *attempt) listConnectedSources(sources []*nodev1.Member) []*nodev1.Member {
	return slices.DeleteFunc(slices.Clone(sources), func(source *nodev1.Member) bool {
		return source.NodeId != a.service.config.Identity.NodeId && !a.service.config.Peers.IsConnected(source.NodeId)
	})
}

// readSources fills the installer. Each source continues after the last key of the previous one.
// Damaged sources, the local replica included, are read only if every connected one is damaged, absent or behind.
func (a *attempt) readSources(ctx context.Context) error {
	rand.Shuffle(len(a.sources), func(i, j int) { a.sources[i], a.sources[j] = a.sources[j], a.sources[i] })
	for allowsDamage := false; ; allowsDamage = true {
		failures := []error{fmt.Errorf("no replica of shard %d has sent all records", a.shard)}
		startKey, hasIntactSource := a.getPosition(), false
		for _, source := range a.listConnectedSources(a.sources) {
			err := a.readSource(ctx, source, allowsDamage)
			if err == nil {
				return nil
			}
			failures = append(failures, fmt.Errorf("node %d: %w", source.NodeId, err))
			code := status.Code(err)
			hasIntactSource = hasIntactSource || code != codes.DataLoss && code != codes.FailedPrecondition
		}
		if allowsDamage && bytes.Equal(startKey, a.getPosition()) {
			if isComplete, err := a.addMergedPage(ctx); isComplete || err != nil {
				return err
			} else if bytes.Equal(startKey, a.getPosition()) {
				a.blockage = &repairBlockage{startKey}
			}
		}
		if a.blockage != nil || !allowsDamage && hasIntactSource {
			return errors.Join(failures...)
		}
	}
}

func (a *attempt) readSource(ctx context.Context, source *nodev1.Member, allowsDamage bool) error {
	position := &nodev1.Repair{LastKey: a.getPosition(), AllowsDamage: allowsDamage}
	return a.streamRecords(ctx, source, position, a.acceptState, a.installer.Add)
}

// callSource passes call a connection to source, and the request for its records after position.
func (a *attempt) callSource(
	ctx context.Context, source *nodev1.Member, position *nodev1.Repair,
	call func(context.Context, context.CancelCauseFunc, nodev1.NodeClient, *nodev1.ReplicaRequest) error,
) error {
	s := a.service
	connection, err := s.config.Peers.DialNode(source.NodeId)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if source.NodeId != s.config.Identity.NodeId {
		s.config.Peers.WatchConnectedPeer(ctx, abort, source.NodeId)
	}
	client, replicaID := nodev1.NewNodeClient(connection), source.ReplicaId
	if replicaID == 0 {
		if replicaID, err = fetchReplicaID(ctx, client, a.shard); err != nil {
			return err
		}
	}
	position.CommittedTerm = a.committedTerm
	return call(ctx, abort, client, &nodev1.ReplicaRequest{
		ClusterId: s.config.Identity.ClusterId, ShardId: a.shard, ReplicaId: replicaID, Index: a.minIndex, Repair: position,
	})
}

// streamRecords passes a source's state to visitState, and its records after position to add.
func (a *attempt) streamRecords(
	ctx context.Context, source *nodev1.Member, position *nodev1.Repair,
	visitState func(context.Context, *nodev1.AppliedState) error, add func(key, record []byte) error,
) error {
	s := a.service
	return a.callSource(ctx, source, position, func(ctx context.Context, abort context.CancelCauseFunc, client nodev1.NodeClient, request *nodev1.ReplicaRequest) error {
		chunks, err := client.ReadReplica(ctx, request)
		if err != nil {
			return err
		}
		visit := func(state *nodev1.AppliedState) error { return visitState(ctx, state) }
		return s.config.Transfers.ReadRecords(ctx, abort, chunks.Recv, visit, func(key, record []byte) error {
			a.receivedBytes += int64(len(key) + len(record))
			return add(key, record)
		})
	})
}

// fetchReplicaID returns the ID of a node's replica of shard, or 0 if it has none.
func fetchReplicaID(ctx context.Context, client nodev1.NodeClient, shard uint32) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, transfer.ProgressTimeout)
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
func (a *attempt) acceptState(ctx context.Context, state *nodev1.AppliedState) error {
	isLocal := func(m *nodev1.Member) bool {
		return m.ReplicaId == a.replicaID && m.StoreId == a.service.config.Identity.StoreId
	}
	if state.Index < a.minIndex || !slices.ContainsFunc(state.GetMembership().GetMembers(), isLocal) {
		return fmt.Errorf("the source is at index %d with members %v, expected at least index %d and replica %d", state.Index, state.Membership, a.minIndex, a.replicaID)
	}
	if err := a.target.acceptState(ctx, state); err != nil {
		return err
	}
	if a.state == nil || state.Index < a.state.Index {
		a.state = state.CloneVT()
	}
	return nil
}
