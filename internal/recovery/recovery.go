// Package recovery restarts shards that have lost their majority for good, and copies the survivors of a cluster
// that cannot be restarted.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Options describes a recovery.
type Options struct {
	SourceOptions
	// ReplacedNodeIDs may be rebuilt in the empty or damaged directories with which they run, as after "node replace".
	ReplacedNodeIDs []uint32
}

// Recovery gives a new membership to each shard without a majority of running voters.
//
// A shard never has two memberships that can both commit, because of these invariants:
//
//  1. Each voter of a recovered shard has answered at its registered address, with its store intact, damaged or
//     gone. So no former majority runs behind a partition. A shard with a silent voter is skipped.
//  2. A shard with a running majority is never changed. The first majority of new voters therefore ends a shard's
//     recovery, and the controller completes it. With fewer, a repeated command replaces them.
//  3. The fence precedes every installation. It is a topology that lists the damaged and replaced stores of the
//     recovered shards. Such a store never serves again, is never read, and is erased only by an operator.
//  4. A store executes a step only if it has the command's recovery ID, and its replica is as the survey found it.
//     So of two commands that overlap, at most one continues.
//
// Each installation is atomic and is a whole copy of the source, so an interruption loses nothing more.
type Recovery struct {
	Shards []Shard `json:"shards"`
	// SkippedShards are left as they are. The list grows when a copy finds damage.
	SkippedShards []SkippedShard `json:"skipped_shards,omitempty"`
	// TransactionParts lacks the parts in UnreadShardIDs, whose states could not be read.
	TransactionParts []TransactionPart `json:"transaction_parts,omitempty"`
	UnreadShardIDs   []uint32          `json:"unread_shard_ids,omitempty"`
	// HistoryNumber is that of all Shards. It is 0 in a plan.
	HistoryNumber uint64 `json:"history_number,string,omitempty"`

	survey     *cluster.Survey
	options    Options
	recoveryID uint64
	// startTime follows the survey.
	startTime time.Time
}

// Shard describes the recovery of one shard.
type Shard struct {
	ShardID uint32 `json:"shard_id"`
	Source  Source `json:"source"`
	// SourceNodeID has the surviving replica.
	SourceNodeID uint32 `json:"source_node_id,omitempty"`
	// Index is the last log entry that is kept.
	Index uint64 `json:"index"`
	// DamagedNodeIDs have damaged replicas that are discarded, although their logs may be longer.
	DamagedNodeIDs []uint32 `json:"damaged_node_ids,omitempty"`
	// BackupDamage is why the backup's copy is discarded, although it may have later writes.
	BackupDamage string `json:"backup_damage,omitempty"`
	// NodeIDs are the voters of the new membership.
	NodeIDs []uint32 `json:"node_ids"`
	// RefusesWrites is set if those are too few for the replica count.
	RefusesWrites bool `json:"refuses_writes"`

	source candidate
}

// SkippedShard has no majority, and cannot be recovered.
type SkippedShard struct {
	ShardID uint32 `json:"shard_id"`
	Reason  string `json:"reason"`

	// awaitsNode is set if the reason ends when a node answers.
	awaitsNode bool
}

// maxReasonCount bounds the reasons in one error.
const maxReasonCount = 5

// CheckSkippedShards returns an error that describes the SkippedShards, if there are any.
func (r *Recovery) CheckSkippedShards() error {
	if len(r.SkippedShards) == 0 {
		return nil
	}
	var reasons []string
	for _, shard := range r.SkippedShards[:min(len(r.SkippedShards), maxReasonCount)] {
		reasons = append(reasons, fmt.Sprintf("shard %d: %s", shard.ShardID, shard.Reason))
	}
	return fmt.Errorf("%d shards without a majority are left as they are; %s", len(r.SkippedShards), strings.Join(reasons, "; "))
}

// Plan describes what Run would do, and changes nothing.
func Plan(ctx context.Context, client *cluster.Client, options Options) (*Recovery, error) {
	selector, err := newSourceSelector(ctx, client.GetTopology(), options.SourceOptions)
	if err != nil {
		return nil, err
	}
	defer selector.close()
	recovery, err := waitForPlan(ctx, client, options, selector, func(*Recovery) error { return nil })
	if err == nil {
		recovery.findTransactions(ctx, client)
	}
	return recovery, err
}

// Run plans a recovery and executes it. It stores surviving replicas in scratchDirectory while it installs them.
// A nil error does not exclude SkippedShards.
func Run(ctx context.Context, client *cluster.Client, options Options, scratchDirectory backup.Directory,
	onProgress cluster.ProgressFunc,
) (*Recovery, error) {
	selector, err := newSourceSelector(ctx, client.GetTopology(), options.SourceOptions)
	if err != nil {
		return nil, err
	}
	defer selector.close()
	var recoveryID uint64
	var scratch *scratchSpace
	recovery, err := waitForPlan(ctx, client, options, selector, func(planned *Recovery) (err error) {
		recoveryID = cmp.Or(recoveryID, chooseRecoveryID(planned.survey))
		planned.recoveryID = recoveryID
		if err := planned.beginOnStores(ctx, client); err != nil {
			return err
		}
		if scratch, err = newScratchSpace(scratchDirectory, planned.Shards); err != nil {
			return retry.MarkPermanent(err)
		}
		return planned.joinEmptyNodes(ctx, client)
	})
	if err != nil || len(recovery.Shards) == 0 {
		return recovery, err
	}
	recovery.findTransactions(ctx, client)
	recovery.startTime, recovery.HistoryNumber = time.Now(), recovery.chooseHistoryNumber(time.Now())
	if err := recovery.fenceLostStores(ctx, client, recovery.survey.Topology.CloneVT(), recovery.HistoryNumber); err != nil {
		return recovery, err
	}
	defer client.RequestRepair(ctx)
	return recovery, recovery.installShards(ctx, client, selector.backup, scratch, onProgress)
}

// waitForPlan repeats the survey until its plan passes prepare. It waits for a silent node only if no shard can be
// recovered without it.
func waitForPlan(ctx context.Context, client *cluster.Client, options Options, selector *sourceSelector, prepare func(*Recovery) error,
) (recovery *Recovery, err error) {
	err = cluster.Retry(ctx, func() error {
		survey := client.TakeCompleteSurvey(ctx)
		if err := checkSurvey(survey, options); err != nil {
			return err
		}
		isPlanSuperseded, err := detectSupersededPlan(ctx, client, survey)
		if err != nil {
			return err
		}
		recovery = planFromSurvey(ctx, survey, options, selector, isPlanSuperseded)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case len(recovery.Shards) > 0:
			return prepare(recovery)
		case slices.ContainsFunc(recovery.SkippedShards, func(shard SkippedShard) bool { return shard.awaitsNode }):
			return recovery.CheckSkippedShards()
		}
		return nil
	})
	return recovery, err
}

// installShards moves each shard whose source turns out to be unreadable to the SkippedShards.
func (r *Recovery) installShards(ctx context.Context, client *cluster.Client, backupShards *backupReader, scratch *scratchSpace,
	onProgress cluster.ProgressFunc,
) error {
	shards, shardIDs := make(map[uint32]Shard), make([]uint32, len(r.Shards))
	for index, shard := range r.Shards {
		shards[shard.ShardID], shardIDs[index] = shard, shard.ShardID
	}
	getNodeIDs := func(shardID uint32) []uint32 {
		shard := shards[shardID]
		if shard.SourceNodeID != 0 && !slices.Contains(shard.NodeIDs, shard.SourceNodeID) {
			return append([]uint32{shard.SourceNodeID}, shard.NodeIDs...)
		}
		return shard.NodeIDs
	}
	var mutex sync.Mutex
	return cluster.ForEachShard(ctx, shardIDs, getNodeIDs, backup.InstallsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		err := r.installShard(ctx, client, shards[shardID], backupShards, scratch)
		if errors.Is(err, errSourceDamaged) && ctx.Err() == nil {
			mutex.Lock()
			defer mutex.Unlock()
			r.Shards = slices.DeleteFunc(r.Shards, func(shard Shard) bool { return shard.ShardID == shardID })
			r.SkippedShards = append(r.SkippedShards, SkippedShard{ShardID: shardID, Reason: err.Error()})
		} else if err != nil {
			return fmt.Errorf("recover shard %d: %w", shardID, err)
		}
		return nil
	})
}

func (r *Recovery) installShard(ctx context.Context, client *cluster.Client, shard Shard, backupShards *backupReader, scratch *scratchSpace) (err error) {
	now := time.Now()
	installation := backup.Installation{
		Connections: client.Connections, Topology: r.survey.Topology, ShardID: shard.ShardID,
		NewHistory: archive.NewHistory{
			Membership:    backup.CreateMembership(r.survey.Topology, shard.NodeIDs, r.HistoryNumber, r.HistoryNumber),
			RaiseCounter:  func(lastVersion uint64) uint64 { return kv.SkipIssuedVersions(lastVersion, now) },
			FormatVersion: format.GetVersion(r.survey.Topology), LossTime: now,
		},
		Conditions: make(map[uint32]*nodev1.RecoveryCondition),
	}
	for _, nodeID := range shard.NodeIDs {
		installation.Conditions[nodeID] = r.newCondition(nodeID, shard)
	}
	switch shard.Source {
	case SourceBackup:
		installation.Source = backupShards.newShardReader(shard.ShardID)
	case SourceReplica:
		releaseFile, err := scratch.reserveFile(ctx, shard)
		if err != nil {
			return err
		}
		defer releaseFile()
		destination := backup.File{Archive: scratch.archive, ShardID: shard.ShardID, IsPlain: true}
		file, err := copyReplica(ctx, client, shard.source, r.newCondition(shard.SourceNodeID, shard), destination)
		if err != nil {
			return err
		}
		installation.Source = scratch.archive.NewFileReader(file, false)
	}
	if installation.Source != nil {
		installation.Membership.Origin = shard.source.position.newOrigin()
		if installation.LastExpiryMs, err = r.waitForDueExpiries(ctx, installation.Source); err != nil {
			return err
		}
	}
	if historyNumbers := r.listKnownHistories(shard); len(historyNumbers) > 0 {
		installation.Membership.Origin = shard.source.position.newOrigin()
		installation.Membership.Origin.KnownHistoryNumbers = historyNumbers
	}
	return installation.InstallMembers(ctx, installation.Membership.Members)
}

func (r *Recovery) replacesMetadataGroup() bool { return r.Shards[0].ShardID == keyspace.MetadataShard }
