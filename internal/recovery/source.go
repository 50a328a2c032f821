package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Source is where a recovered shard's data comes from.
type Source string

// The sources.
const (
	SourceReplica Source = "replica"
	SourceBackup  Source = "backup"
	// SourceEmpty is for a shard whose records are all lost.
	SourceEmpty Source = "empty"
	// SourceTopology is for the metadata group, which needs no other data.
	SourceTopology Source = "topology"
)

// SourceOptions decides which copies of a shard may be used.
type SourceOptions struct {
	// Backup may be nil, and is used for the shards of which no intact replica is as recent.
	Backup *backup.Directory
	// Until, unless zero, limits Backup to its last restore point at or before that time.
	Until time.Time
	// AcceptsUnidentifiedBackup confirms that a Backup without a cluster ID is of this cluster.
	AcceptsUnidentifiedBackup bool
	// DiscardsDamaged omits the damaged replicas and files of the backup, although they may be the most recent copies.
	DiscardsDamaged bool
	// RecreatesEmpty lets a shard without a copy start empty.
	RecreatesEmpty bool
}

var errSourceDamaged = errors.New("its most recent copy is damaged")

func newDamagedReplicaError(nodeID uint32) error {
	return fmt.Errorf("%w, the replica on node %d: wait for its repair, or discard its later writes with --backup or --discard-damaged", errSourceDamaged, nodeID)
}

func newDamagedFileError(cause error) error {
	return fmt.Errorf("%w, the file of the backup (%w): use another backup, select an earlier restore point with --until, or add --discard-damaged", errSourceDamaged, cause)
}

// candidate is a copy of a shard. A file of the backup has no NodeID and no address.
type candidate struct {
	planner.Replica
	position historyPosition
	address  string
	// sizeBytes estimates the size of a replica's copy from above.
	sizeBytes uint64
	// backupState is nil for a replica.
	backupState *nodev1.AppliedState
}

func listCandidates(survey *cluster.Survey, shardID uint32) (candidates []candidate) {
	for _, replica := range survey.Shards[shardID].Replicas {
		candidates = append(candidates, candidate{
			Replica: replica, position: getHistoryPosition(replica.Status), address: survey.GetAddress(replica.NodeID),
			// The memtables lack the entries that are not applied yet, and the log has all that are not flushed.
			sizeBytes: survey.Statuses[replica.NodeID].LargestShardBytes + max(replica.Status.MemtableBytes, replica.Status.UnflushedBytes),
		})
	}
	for index, c := range candidates {
		if c.Status.Membership == nil {
			candidates[index].position.membershipVersion = inferMembershipVersion(c.Status, candidates)
		}
	}
	return candidates
}

// compareCandidates orders copies as a Raft election does. Among equal logs it prefers an intact one.
func compareCandidates(a, b candidate) int {
	return cmp.Or(a.position.compareTo(b.position), cmp.Compare(min(len(b.Status.Damage), 1), min(len(a.Status.Damage), 1)),
		cmp.Compare(a.Status.Membership.GetVersion(), b.Status.Membership.GetVersion()))
}

// sourceSelector finds the most recent copy of each shard.
type sourceSelector struct {
	options SourceOptions
	// backup is nil without a backup.
	backup *backupReader
}

// newSourceSelector returns a selector that the caller closes.
func newSourceSelector(ctx context.Context, topology *nodev1.Topology, options SourceOptions) (selector *sourceSelector, err error) {
	selector = &sourceSelector{options: options}
	if options.Backup == nil {
		return selector, nil
	}
	selector.backup, err = openBackup(ctx, topology, options)
	return selector, err
}

func (s *sourceSelector) close() {
	if s.backup != nil {
		s.backup.close()
	}
}

// selectSource returns a Shard without voters, or the reason for which the shard has no source.
func (s *sourceSelector) selectSource(ctx context.Context, survey *cluster.Survey, shardID uint32) (Shard, error) {
	replicas := listCandidates(survey, shardID)
	usable := slices.DeleteFunc(slices.Clone(replicas), func(c candidate) bool {
		return c.Status.Damage != "" && (s.backup != nil || s.options.DiscardsDamaged)
	})
	shard := Shard{ShardID: shardID, Source: SourceEmpty}
	if len(usable) > 0 {
		shard.Source, shard.source = SourceReplica, slices.MaxFunc(usable, compareCandidates)
	}
	if s.backup != nil {
		file, err := s.findNewerFile(ctx, survey, shardID, shard.source)
		switch {
		case err != nil && !errors.Is(err, archive.ErrDamaged):
			return shard, fmt.Errorf("the backup could not be read (%w): restore the access to it, make room for the replay of its log "+
				"under TMPDIR, and repeat the command", err)
		case err != nil && !s.options.DiscardsDamaged:
			return shard, newDamagedFileError(err)
		case err != nil:
			shard.BackupDamage = err.Error()
		case file.Status != nil:
			shard.Source, shard.source = SourceBackup, file
		}
	}
	switch {
	case shard.Source == SourceEmpty && !s.options.RecreatesEmpty:
		return shard, errors.New("it has no intact replica and no backup: add --backup, or --recreate-empty to continue without its records")
	case shard.Source == SourceReplica && shard.source.Status.Membership == nil:
		// A loaded replica is tried, because its damage may not reach a live record.
		return shard, newDamagedReplicaError(shard.source.NodeID)
	}
	if err := checkNoTrustedHistoryOmitted(shard.source, replicas, survey.Topology.HistoryConflicts[shardID]); err != nil && !s.options.DiscardsDamaged {
		return shard, err
	}
	shard.SourceNodeID, shard.Index = shard.source.NodeID, shard.source.Status.GetLastIndex()
	for _, replica := range replicas {
		if replica.Status.Damage != "" && replica.NodeID != shard.SourceNodeID {
			shard.DamagedNodeIDs = append(shard.DamagedNodeIDs, replica.NodeID)
		}
	}
	return shard, nil
}

// findNewerFile returns the backup's verified file of a shard, or the zero value if survivor, which may be that, is as recent.
func (s *sourceSelector) findNewerFile(ctx context.Context, survey *cluster.Survey, shardID uint32, survivor candidate) (candidate, error) {
	state, err := s.backup.readState(ctx, survey, shardID)
	if err != nil {
		if survivor.Status != nil && s.backup.isCoveredBy(survivor.Status) {
			err = nil
		}
		return candidate{}, err
	}
	replica := &nodev1.ReplicaStatus{ShardId: shardID, LastIndex: state.Index, LastTerm: state.Term, Membership: state.Membership}
	if s.backup.isOfEarlierCluster || state.Membership == nil {
		replica.Membership = &nodev1.Membership{}
	}
	file := candidate{Replica: planner.Replica{Status: replica}, position: getHistoryPosition(replica), backupState: state}
	if survivor.Status != nil && file.position.compareTo(survivor.position) <= 0 {
		return candidate{}, nil
	}
	return file, s.backup.verifyShard(ctx, shardID)
}

// copyReplica stores the state after a replica's last log entry. condition may be nil.
func copyReplica(ctx context.Context, client *cluster.Client, source candidate, condition *nodev1.RecoveryCondition,
	destination backup.File,
) (archive.ShardFile, error) {
	request := &nodev1.ShardRequest{ShardId: source.Status.ShardId, Local: true, Condition: condition}
	file, err := destination.CopyReplica(ctx, client, source.address, request)
	if status.Code(err) == codes.DataLoss {
		return file, newDamagedReplicaError(source.NodeID)
	}
	return file, err
}
