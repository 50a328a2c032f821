package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// candidate is a copy of a shard from which it can be recovered.
type candidate struct {
	planner.Replica
	position planner.HistoryPosition
	address  string
	// isFenced is set for the replica of a store that an earlier recovery has excluded.
	isFenced bool
	// isBackup is set for a file of the backup, which has no node.
	isBackup bool
	// sizeBytes estimates the size of the copy from above.
	sizeBytes uint64
}

func newCandidate(descriptor *nodev1.NodeDescriptor, nodeStatus *nodev1.NodeStatus, replica *nodev1.ReplicaStatus) candidate {
	return candidate{
		Replica: planner.Replica{NodeID: descriptor.Id, Status: replica}, position: planner.GetHistoryPosition(replica),
		address: descriptor.ClientAddress, isFenced: nodeStatus.IsFenced,
		// The memtables lack the entries that are not applied yet, and the log has all that are not flushed.
		sizeBytes: nodeStatus.LargestShardBytes + max(replica.MemtableBytes, replica.UnflushedBytes),
	}
}

// chooseCandidate returns the candidate that Raft would elect: the one whose last entry has the highest term,
// and then the highest index. Among equal logs it prefers an intact copy, and then a running replica.
// With omitsDamaged it omits damaged replicas, whose copy would fail.
func chooseCandidate(candidates []candidate, omitsDamaged bool) (chosen candidate, found bool) {
	current := slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return omitsDamaged && c.Status.Damage != "" })
	if len(current) == 0 {
		return candidate{}, false
	}
	return slices.MaxFunc(current, func(a, b candidate) int {
		return cmp.Or(a.position.CompareTo(b.position),
			cmp.Compare(a.getPreference(), b.getPreference()), cmp.Compare(a.Status.Membership.GetVersion(), b.Status.Membership.GetVersion()))
	}), true
}

// getPreference orders candidates with equal logs.
func (c candidate) getPreference() int {
	switch {
	case c.Status.Damage != "":
		return 0
	case c.isFenced || c.isBackup:
		return 1
	}
	return 2
}

// backupSource supplies the shards for which a backup has the most recent state.
type backupSource struct {
	directory Directory
	manifest  *Manifest
	// isOfEarlierCluster is set if the cluster was restored from the backup, which began a new history.
	isOfEarlierCluster bool
	// verifiedFiles outlives one attempt to plan.
	verifiedFiles map[ShardFile]bool
}

// loadBackupSource returns nil without a backup.
func loadBackupSource(topology *nodev1.Topology, options RecoveryOptions, verifiedFiles map[ShardFile]bool) (*backupSource, error) {
	manifest, err := loadRecoveryManifest(topology, options)
	if manifest == nil || err != nil {
		return nil, err
	}
	digest, err := manifest.computeDigest()
	return &backupSource{*options.Backup, manifest, bytes.Equal(digest, topology.Restore.GetManifestDigest()), verifiedFiles}, err
}

// readCandidate reads only the first chunk of a shard's file.
func (b *backupSource) readCandidate(ctx context.Context, shardID uint32) (candidate, error) {
	var state *nodev1.AppliedState
	err := readShardFile(b.directory, shardID, io.Discard, func(receive snapshot.ReceiveFunc) error {
		_, err := snapshot.Read(ctx, snapshot.ObserveState(receive, func(verified *nodev1.AppliedState) error {
			state = verified
			return errors.New("the state is read")
		}), nil, nil)
		return err
	})
	if state == nil {
		return candidate{}, fmt.Errorf("%w: %w", ErrDamaged, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	membership := state.Membership
	if b.isOfEarlierCluster || membership == nil {
		membership = &nodev1.Membership{}
	}
	status := &nodev1.ReplicaStatus{
		ShardId: shardID, LastIndex: state.Index, LastTerm: state.Term, Membership: membership,
		IsUnmodifiedCopy: state.IsUnmodifiedCopy && !b.isOfEarlierCluster,
		LastWriteTerm:    state.LastWriteTerm, LastWriteIndex: state.LastWriteIndex,
	}
	return candidate{Replica: planner.Replica{Status: status}, position: planner.GetHistoryPosition(status), isBackup: true}, nil
}

func (b *backupSource) verifyFile(ctx context.Context, shardID uint32) error {
	file := b.manifest.Shards[shardID-1]
	if !b.verifiedFiles[file] {
		if err := verifyShardFile(ctx, b.directory, file); err != nil {
			return err
		}
		b.verifiedFiles[file] = true
	}
	return nil
}

// chooseSource returns the most recent copy of a shard. backup may be nil. With a
// backup or discardsDamaged, the result is intact as far as the nodes know.
func chooseSource(ctx context.Context, shardID uint32, replicas []candidate, backup *backupSource, discardsDamaged bool) (candidate, error) {
	survivor, hasSurvivor := chooseCandidate(replicas, backup != nil || discardsDamaged)
	if backup == nil {
		if !hasSurvivor {
			return candidate{}, fmt.Errorf("shard %d has no surviving replica, and no backup is given", shardID)
		}
		return survivor, nil
	}
	file, err := backup.readCandidate(ctx, shardID)
	if err == nil {
		if hasSurvivor {
			if chosen, _ := chooseCandidate([]candidate{survivor, file}, true); !chosen.isBackup {
				return survivor, nil
			}
		}
		err = backup.verifyFile(ctx, shardID)
	}
	switch {
	case err == nil || !hasSurvivor || ctx.Err() != nil:
		return file, err
	case discardsDamaged || file.Status == nil && backup.manifest.Shards[shardID-1].Index <= survivor.Status.LastIndex:
		return survivor, nil
	}
	return candidate{}, fmt.Errorf("the backup of shard %d is more recent than its replicas: %w; add --discard-damaged to use a replica", shardID, err)
}
