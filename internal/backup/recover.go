package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// These refusals of a plan end when a node has started.
var (
	errNodeNotRunning = errors.New("is not running")
	errNodeStarting   = errors.New("is starting")
)

var errSourceDamaged = errors.New("the replica is damaged")

// fenceFormatVersion identifies the first release whose lost stores ask for the fence.
const fenceFormatVersion = 2

var errReleaseIgnoresFence = errors.New("the cluster has format version 1, so the lost nodes may run release 1.0.0, which cannot be fenced and would " +
	"answer with old data; nothing was changed: make sure that they cannot run until they are erased or upgraded, and add --accept-unfenced-nodes")

// Source is where a recovered shard's data comes from.
type Source string

// The sources.
const (
	SourceReplica Source = "replica"
	// SourceFencedReplica is in a store that an earlier recovery has declared lost.
	SourceFencedReplica Source = "fenced replica"
	SourceBackup        Source = "backup"
	// SourceTopology is for the metadata group, which needs no other data.
	SourceTopology Source = "topology"
)

// ShardRecovery describes the recovery of one shard.
type ShardRecovery struct {
	ShardID uint32 `json:"shard_id"`
	Source  Source `json:"source"`
	// SourceNodeID has the surviving replica.
	SourceNodeID uint32 `json:"source_node_id,omitempty"`
	// Index is the last log entry that is kept.
	Index uint64 `json:"index"`
	// DamagedNodeIDs have damaged replicas that are discarded, although their logs may be longer.
	DamagedNodeIDs []uint32 `json:"damaged_node_ids,omitempty"`
	// NodeIDs are the voters of the new membership.
	NodeIDs []uint32 `json:"node_ids"`
	// RefusesWrites is set if those are too few for the replica count.
	RefusesWrites bool `json:"refuses_writes"`

	source     candidate
	membership *nodev1.Membership
	// isServing is set for an outdated copy that has a running majority.
	isServing bool
}

// BlockedShard is not recovered, because the replica with its most recent log is damaged.
type BlockedShard struct {
	ShardID uint32 `json:"shard_id"`
	NodeID  uint32 `json:"node_id"`
}

// Recovery gives new memberships to shards that lost their majority for good.
type Recovery struct {
	Shards []ShardRecovery `json:"shards"`
	// BlockedShards grows when a copy finds damage.
	BlockedShards []BlockedShard `json:"blocked_shards,omitempty"`

	survey       *recoverySurvey
	backup       *Directory
	lostStoreIDs []uint64
	recoveryID   uint64
	// startTime follows the survey.
	startTime time.Time
}

// RecoveryOptions describes a recovery.
type RecoveryOptions struct {
	// LostNodeIDs are the unreachable nodes that the recovery does not wait for.
	LostNodeIDs []uint32
	// Backup may be nil, and is used for the shards of which no intact replica is as recent.
	Backup *Directory
	// DiscardsDamaged lets an intact copy replace a more recent one that is damaged.
	DiscardsDamaged bool
	// AcceptsUnidentifiedBackup confirms that a Backup without a cluster ID is of this cluster.
	AcceptsUnidentifiedBackup bool
	// AcceptsUnfencedNodes confirms that no lost node will run again with a release of format version 1, which ignores the fence.
	AcceptsUnfencedNodes bool
}

// PlanRecovery finds the shards without a majority of running voters. It changes
// nothing. It waits for their unreachable voters, except the lost ones.
func PlanRecovery(ctx context.Context, client *cluster.Client, options RecoveryOptions) (*Recovery, error) {
	return waitForPlan(ctx, client, options, func(*Recovery) error { return nil })
}

// Recover plans a recovery and executes it. It stores surviving replicas in scratch while it
// installs them. Each installation is atomic, so an interrupted recovery loses nothing more and
// can be repeated. Of two that overlap, at most one continues to change the cluster.
func Recover(ctx context.Context, client *cluster.Client, options RecoveryOptions, scratch Directory, onProgress cluster.ProgressFunc) (*Recovery, error) {
	var recoveryID uint64
	recovery, err := waitForPlan(ctx, client, options, func(planned *Recovery) error {
		if err := planned.checkReleases(); err != nil {
			return err
		}
		if err := planned.survey.stopUnfencedStores(ctx, client); err != nil {
			return err
		}
		if err := planned.survey.joinEmptyNodes(ctx, client); err != nil {
			return err
		}
		if recoveryID == 0 {
			recoveryID = chooseRecoveryID(planned.survey.Survey)
		}
		planned.recoveryID = recoveryID
		return planned.beginOnStores(ctx, client)
	})
	if err == nil && len(recovery.Shards) > 0 {
		err = recovery.executePlan(ctx, client, scratch, onProgress)
	}
	if err != nil {
		return recovery, err
	}
	return recovery, recovery.CheckBlockedShards()
}

// waitForPlan repeats the survey until its plan is empty or passes checkPlan.
func waitForPlan(ctx context.Context, client *cluster.Client, options RecoveryOptions, checkPlan func(*Recovery) error) (recovery *Recovery, err error) {
	verifiedFiles := make(map[ShardFile]bool)
	err = cluster.Retry(ctx, func() (err error) {
		survey, err := takeRecoverySurvey(ctx, client)
		if err != nil {
			return err
		}
		survey.adoptEmptyNodes(options.LostNodeIDs)
		isPlanSuperseded, err := detectSupersededPlan(ctx, client, survey.Survey)
		if err != nil {
			return err
		}
		recovery, err = planFromSurvey(ctx, survey, options, isPlanSuperseded, verifiedFiles)
		switch {
		case errors.Is(err, errNodeNotRunning) || errors.Is(err, errNodeStarting) || errors.Is(err, errVotersChanging):
			return err
		case err != nil || len(recovery.Shards) == 0:
			return retry.MarkPermanent(err)
		default:
			return checkPlan(recovery)
		}
	})
	return recovery, err
}

// planFromSurvey verifies the backup's files that the plan needs, and adds them to verifiedFiles.
func planFromSurvey(ctx context.Context, sources *recoverySurvey, options RecoveryOptions, isPlanSuperseded bool, verifiedFiles map[ShardFile]bool) (*Recovery, error) {
	survey, lostNodeIDs := sources.Survey, options.LostNodeIDs
	for _, nodeID := range lostNodeIDs {
		// A removed node may be named, because it can have a fenced store.
		isAssigned := nodeID > 0 && nodeID < survey.Topology.NextNodeId
		if descriptor := planner.FindNode(survey.Topology, nodeID); descriptor == nil && survey.Failures[nodeID] == nil && !isAssigned {
			return nil, fmt.Errorf("lost node %d is not in the cluster", nodeID)
		} else if planner.IsServing(descriptor, survey.Statuses[nodeID]) {
			return nil, fmt.Errorf("node %d is named as lost, but is running", nodeID)
		} else if survey.Statuses[nodeID].GetState() == nodev1.NodeStatus_STATE_STARTING {
			return nil, fmt.Errorf("node %d is named as lost, but %w: wait for it, or stop it", nodeID, errNodeStarting)
		}
	}
	for _, descriptor := range survey.Topology.Nodes {
		if status := survey.Statuses[descriptor.Id]; planner.IsServing(descriptor, status) && planner.HasOtherHistory(survey.Topology, status) {
			return nil, fmt.Errorf("node %d has replicas of another recovery; nothing was changed: stop it, keep its data directory, and name it as lost", descriptor.Id)
		}
	}
	backup, err := loadBackupSource(survey.Topology, options, verifiedFiles)
	if err != nil {
		return nil, err
	}
	recovery := &Recovery{Shards: []ShardRecovery{}, survey: sources, backup: options.Backup, lostStoreIDs: listLostStores(survey, lostNodeIDs)}
	omitsDamaged := backup != nil || options.DiscardsDamaged
	for index := range survey.Shards {
		shardID, report := uint32(index), &survey.Shards[index]
		isServing := hasRunningMajority(survey, shardID) && (shardID != keyspace.MetadataShard || !isPlanSuperseded)
		if isServing {
			if isOutdated, err := sources.isOutdatedCopy(ctx, shardID, backup, omitsDamaged); err != nil {
				return nil, err
			} else if !isOutdated {
				continue
			}
		}
		if err := checkNodesAreLost(survey, shardID, lostNodeIDs); err != nil {
			return nil, err
		}
		shard := ShardRecovery{ShardID: shardID, Source: SourceTopology, NodeIDs: chooseNodes(survey, shardID), isServing: isServing}
		if len(shard.NodeIDs) == 0 {
			return nil, fmt.Errorf("no running node can take shard %d; if a store is fenced, start an empty node at another node's address "+
				"and do not name it as lost, and otherwise restore a backup into a new cluster", shardID)
		}
		if isServing {
			if err := checkMajoritiesIntersect(shardID, report, shard.NodeIDs); err != nil {
				return nil, err
			}
		}
		if shardID != keyspace.MetadataShard {
			source, err := chooseSource(ctx, shardID, sources.candidates[shardID], backup, options.DiscardsDamaged)
			if err != nil {
				return nil, err
			}
			if source.Status.Membership == nil {
				recovery.BlockedShards = append(recovery.BlockedShards, BlockedShard{shardID, source.NodeID})
				if isServing {
					// The shard would take writes beside the source's once the other shards are recovered.
					return nil, recovery.CheckBlockedShards()
				}
				continue
			}
			if err := checkSingleHistory(source, sources.candidates[shardID], omitsDamaged); err != nil {
				return nil, err
			}
			shard.setSource(source)
		}
		for _, replica := range sources.candidates[shardID] {
			if replica.Status.Damage != "" && replica.NodeID != shard.SourceNodeID {
				shard.DamagedNodeIDs = append(shard.DamagedNodeIDs, replica.NodeID)
			}
		}
		valid := survey.Topology.FindValidReplicas(shardID)
		highestNumber := max(report.Membership.GetVersion(), report.Membership.GetNextReplicaId(), valid.GetMembershipVersion(), valid.GetNextReplicaId(),
			shard.source.Status.GetMembership().GetVersion())
		shard.membership = createMembership(survey.Topology, shard.NodeIDs, raiseVersion(highestNumber, time.Now(), sources.getVersionSlot()))
		if shardID != keyspace.MetadataShard {
			shard.membership.Origin = shard.source.position.NewOrigin()
			shard.RefusesWrites = !shard.membership.HasWriteQuorum(survey.Topology.GetEffectiveReplicaCount(shardID))
		}
		recovery.Shards = append(recovery.Shards, shard)
	}
	if len(recovery.Shards) == 0 {
		return recovery, nil
	}
	if err := recovery.checkRepairSources(lostNodeIDs); err != nil && !options.DiscardsDamaged {
		return nil, err
	}
	if len(lostNodeIDs) > 0 && format.GetVersion(survey.Topology) < fenceFormatVersion && !options.AcceptsUnfencedNodes {
		return nil, errReleaseIgnoresFence
	}
	return recovery, nil
}

func (s *ShardRecovery) setSource(source candidate) {
	s.source, s.SourceNodeID, s.Index = source, source.NodeID, source.Status.LastIndex
	switch {
	case source.isBackup:
		s.Source = SourceBackup
	case source.isFenced:
		s.Source = SourceFencedReplica
	default:
		s.Source = SourceReplica
	}
}

// CheckBlockedShards returns an error that names the BlockedShards, if there are any.
func (r *Recovery) CheckBlockedShards() error {
	if len(r.BlockedShards) == 0 {
		return nil
	}
	var descriptions []string
	for _, shard := range r.BlockedShards {
		descriptions = append(descriptions, fmt.Sprintf("shard %d on node %d", shard.ShardID, shard.NodeID))
	}
	return fmt.Errorf("%d shards are left as they are, because a damaged replica has their most recent log: %s; "+
		"to discard its later writes, plan again with --backup or --discard-damaged", len(descriptions), strings.Join(descriptions, ", "))
}

// hasRunningMajority omits the replicas that are not loaded, which report no membership and do not vote.
func hasRunningMajority(survey *cluster.Survey, shardID uint32) bool {
	report := &survey.Shards[shardID]
	return planner.HasMajority(report.Membership, func(member *nodev1.Member) bool {
		// A replica in a store that its membership does not name gets no comparison requests, so it may never catch up.
		replica, isInNamedStore := report.FindReplica(member), survey.Statuses[member.NodeId].GetNode().GetStoreId() == member.StoreId
		return replica.GetMembership() != nil && (isInNamedStore || replica.CaughtUp) && !survey.Topology.IsRevoked(shardID, member.ReplicaId)
	})
}

func loadRecoveryManifest(topology *nodev1.Topology, options RecoveryOptions) (*Manifest, error) {
	if options.Backup == nil {
		return nil, nil
	}
	manifest, err := readManifest(*options.Backup)
	if err != nil {
		return nil, err
	}
	if manifest.GetFormatVersion() > format.GetReservedVersion(topology) {
		return nil, fmt.Errorf("backup has format version %d, but the cluster has format version %d", manifest.GetFormatVersion(), format.GetVersion(topology))
	}
	return manifest, checkBackupOrigin(topology, manifest, options.AcceptsUnidentifiedBackup)
}

// checkBackupOrigin returns an error unless the backup holds an earlier state of this cluster.
func checkBackupOrigin(topology *nodev1.Topology, manifest *Manifest, acceptsUnidentified bool) error {
	digest, err := manifest.computeDigest()
	switch {
	case err != nil:
		return err
	case bytes.Equal(digest, topology.Restore.GetManifestDigest()):
		// The cluster was restored from this backup, and got a new ID and possibly a new name.
		return nil
	case manifest.ClusterName != topology.ClusterName || len(manifest.Shards) != len(topology.Shards)-1:
		return fmt.Errorf("backup is of cluster %q with %d shards, expected %q with %d",
			manifest.ClusterName, len(manifest.Shards), topology.ClusterName, len(topology.Shards)-1)
	case manifest.ClusterID == 0 && !acceptsUnidentified:
		return fmt.Errorf("backup from %s has no cluster ID, because an earlier release wrote it; if it is of this cluster, add --accept-unidentified-backup",
			manifest.StartTime.Format(time.RFC3339))
	case manifest.ClusterID != 0 && manifest.ClusterID != topology.ClusterId:
		return fmt.Errorf("backup is of another cluster: it has cluster ID %d, expected %d", manifest.ClusterID, topology.ClusterId)
	}
	return nil
}

// checkNodesAreLost refuses while a node that may hold the shard could return.
func checkNodesAreLost(survey *cluster.Survey, shardID uint32, lostNodeIDs []uint32) error {
	nodeIDs := slices.Clone(survey.Topology.Shards[shardID].NodeIds)
	for _, member := range survey.Shards[shardID].Membership.GetMembers() {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	for _, nodeID := range nodeIDs {
		if descriptor := planner.FindNode(survey.Topology, nodeID); descriptor != nil && !slices.Contains(lostNodeIDs, nodeID) {
			if err := planner.CheckReplacement(descriptor, survey.Statuses[nodeID]); err != nil {
				return fmt.Errorf("shard %d has no majority, and the store of its node %d %w, and is not named as lost: %w", shardID, nodeID, errNodeNotRunning, err)
			}
		}
		mayReturn := survey.Failures[nodeID] != nil || survey.Statuses[nodeID].GetState() == nodev1.NodeStatus_STATE_STARTING
		if mayReturn && !slices.Contains(lostNodeIDs, nodeID) {
			return fmt.Errorf("shard %d has no majority, and its node %d %w: start that node, or name it as lost", shardID, nodeID, errNodeNotRunning)
		}
	}
	return nil
}

// checkRepairSources refuses to fence a voter that may have the last readable records of a shard that keeps its majority.
func (r *Recovery) checkRepairSources(lostNodeIDs []uint32) error {
	for index, report := range r.survey.Shards {
		if shardID := uint32(index); shardID == keyspace.MetadataShard || !report.HasOnlyDamagedVoters() || !hasRunningMajority(r.survey.Survey, shardID) {
			continue
		}
		for _, member := range report.Membership.Members {
			if slices.Contains(lostNodeIDs, member.NodeId) && !slices.Contains(r.survey.Topology.LostStoreIds, member.StoreId) {
				return fmt.Errorf("every running voter of shard %d is damaged or lags, and node %d cannot repair them once it is declared lost; "+
					"nothing was changed: start that node, or add --discard-damaged", index, member.NodeId)
			}
		}
	}
	return nil
}

// chooseNodes returns the running nodes of the shard's placement, or else of the whole cluster. It omits nodes
// with a full disk, which could not install the shard, unless all have one. The controller completes the membership.
func chooseNodes(survey *cluster.Survey, shardID uint32) []uint32 {
	var running, withSpace []uint32
	for _, descriptor := range survey.Topology.Nodes {
		if status := survey.Statuses[descriptor.Id]; planner.IsServing(descriptor, status) {
			if running = append(running, descriptor.Id); status.FreeBytes >= status.ReserveBytes {
				withSpace = append(withSpace, descriptor.Id)
			}
		}
	}
	// The omitted nodes keep their replicas for now, which must not be able to elect a leader after a repair.
	isOmitted := func(member *nodev1.Member) bool {
		return slices.Contains(running, member.NodeId) && !slices.Contains(withSpace, member.NodeId)
	}
	if len(withSpace) > 0 && !planner.HasMajority(survey.Shards[shardID].Membership, isOmitted) {
		running = withSpace
	}
	placed := survey.Topology.Shards[shardID].NodeIds
	chosen := slices.DeleteFunc(slices.Clone(placed), func(nodeID uint32) bool { return !slices.Contains(running, nodeID) })
	if len(chosen) == 0 {
		for offset := range min(len(placed), len(running)) {
			chosen = append(chosen, running[(int(shardID)+offset)%len(running)])
		}
	}
	return chosen
}

// executePlan fences the lost stores, and replaces the planned shards.
func (r *Recovery) executePlan(ctx context.Context, client *cluster.Client, directory Directory, onProgress cluster.ProgressFunc) error {
	r.startTime = time.Now()
	scratch, err := newScratchSpace(directory, r.Shards)
	if err != nil {
		return err
	}
	if err := r.fenceLostStores(ctx, client); err != nil {
		return fmt.Errorf("fence the lost stores: %w", err)
	}
	shards := make(map[uint32]ShardRecovery)
	var servingIDs, leaderlessIDs []uint32
	for _, shard := range r.Shards {
		if shards[shard.ShardID] = shard; shard.isServing {
			servingIDs = append(servingIDs, shard.ShardID)
		} else {
			leaderlessIDs = append(leaderlessIDs, shard.ShardID)
		}
	}
	defer client.RequestRepair(ctx)
	getNodeIDs := func(shardID uint32) []uint32 {
		shard := shards[shardID]
		if shard.SourceNodeID != 0 && !slices.Contains(shard.NodeIDs, shard.SourceNodeID) {
			return append([]uint32{shard.SourceNodeID}, shard.NodeIDs...)
		}
		return shard.NodeIDs
	}
	var blockedMutex sync.Mutex
	recoverUnlessDamaged := func(ctx context.Context, shardID uint32) error {
		if err := r.recoverShard(ctx, client, shards[shardID], scratch); errors.Is(err, errSourceDamaged) {
			// The other shards do not depend on this one.
			blockedMutex.Lock()
			defer blockedMutex.Unlock()
			r.BlockedShards = append(r.BlockedShards, BlockedShard{shardID, shards[shardID].SourceNodeID})
		} else if err != nil {
			return fmt.Errorf("recover shard %d: %w", shardID, err)
		}
		return nil
	}
	// The controller of an earlier release erases the fenced stores once every shard has a leader, so the shards without one come last.
	doneCount := 0
	reportProgress := func(int, int) {
		if doneCount++; onProgress != nil {
			onProgress(doneCount, len(r.Shards))
		}
	}
	blockedCount := len(r.BlockedShards)
	if err := cluster.ForEachShard(ctx, servingIDs, getNodeIDs, installsPerNode, reportProgress, recoverUnlessDamaged); err != nil || len(r.BlockedShards) > blockedCount {
		return cmp.Or(err, r.CheckBlockedShards())
	}
	return cluster.ForEachShard(ctx, leaderlessIDs, getNodeIDs, installsPerNode, reportProgress, recoverUnlessDamaged)
}

func (r *Recovery) recoverShard(ctx context.Context, client *cluster.Client, shard ShardRecovery, scratch *scratchSpace) error {
	source := scratch.directory
	switch shard.Source {
	case SourceBackup:
		source = *r.backup
	case SourceReplica, SourceFencedReplica:
		releaseFile, err := scratch.reserveFile(ctx, shard)
		if err != nil {
			return err
		}
		defer releaseFile()
		condition := &nodev1.RecoveryCondition{RecoveryId: r.recoveryID, Replicas: map[uint32]*nodev1.ReplicaPosition{shard.ShardID: shard.source.Status.GetPosition()}}
		request := &nodev1.ShardRequest{ShardId: shard.ShardID, Local: true, Condition: condition}
		var progress transferProgress
		if err := cluster.Retry(ctx, func() error {
			_, err := copyShard(ctx, client, shard.source.address, request, source, &progress)
			if status.Code(err) == codes.DataLoss {
				return retry.MarkPermanent(errSourceDamaged)
			}
			return markFinalRefusal(err)
		}); err != nil {
			return err
		}
	}
	lastExpiryMs, err := r.waitForDueExpiries(ctx, shard, source)
	if err != nil {
		return err
	}
	conditions := make(map[uint32]*nodev1.RecoveryCondition)
	for _, nodeID := range shard.NodeIDs {
		conditions[nodeID] = r.newCondition(nodeID, shard)
	}
	now, slot := time.Now(), r.survey.getVersionSlot()
	raiseCounter := func(lastVersion uint64) uint64 { return computeRecoveredCounter(lastVersion, now, slot) }
	return installation{client.Connections, r.survey.Topology, shard.ShardID, shard.membership, source, raiseCounter, conditions, lastExpiryMs}.installMembers(ctx, shard.membership.Members)
}
