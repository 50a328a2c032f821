package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RestoreOptions describes a restore.
type RestoreOptions struct {
	// Cluster names the new cluster's empty nodes. A ShardCount or ReplicaCount of 0 means that of the backup.
	Cluster cluster.InitOptions
	// Until selects the restore point, as in archive.FindPoint.
	Until time.Time
	// OnPoint, OnVerify and OnInstall may be nil.
	OnPoint             func(*archive.Manifest)
	OnVerify, OnInstall cluster.ProgressFunc
}

// Restore verifies all objects of a restore point, and only then builds a new cluster from it. The nodes read them, if all
// can. The metadata group comes last, so no controller runs until all data is in place.
//
// It resumes an interrupted restore of the same restore point into the same nodes. It
// only creates replicas that a store never had, so it overwrites nothing.
func Restore(ctx context.Context, directory Directory, options RestoreOptions) (*nodev1.Topology, error) {
	opened, point, err := directory.FindPoint(ctx, options.Until)
	if err != nil {
		return nil, err
	}
	options.Cluster.ShardCount, options.Cluster.MinFormatVersion = cmp.Or(options.Cluster.ShardCount, len(point.Shards)), point.GetFormatVersion()
	options.Cluster.ReplicaCount = cmp.Or(options.Cluster.ReplicaCount, point.ReplicaCount)
	if count := options.Cluster.ShardCount; count < 0 || count%len(point.Shards) != 0 || count > int(keyspace.MaxShardCount) {
		return nil, fmt.Errorf("--shards %d must be a multiple of the backup's %d shards, and at most %d", count, len(point.Shards), keyspace.MaxShardCount)
	}
	if options.OnPoint != nil {
		options.OnPoint(point)
	}
	connections := cluster.NewConnections(options.Cluster.Dial)
	defer connections.Close()
	reader := &pointReader{directory: directory, archive: opened, point: point, connections: connections}
	if err := reader.verifyPoint(ctx, options.Cluster.Addresses, options.OnVerify); err != nil {
		return nil, err
	}
	digest, err := computeDigest(point)
	if err != nil {
		return nil, err
	}
	restore := &nodev1.Restore{ManifestDigest: digest, VersionGap: computeVersionGap(point), TimeUs: time.Now().UnixMicro(), SourceClusterId: point.ClusterID}
	topology, err := cluster.CreateEmpty(ctx, options.Cluster, restore)
	if err != nil {
		return nil, err
	}
	var missing map[uint32][]*nodev1.Member
	if err := cluster.Retry(ctx, func() (err error) {
		survey := cluster.TakeSurvey(ctx, connections, topology)
		if err := checkNodesHaveStarted(topology, survey); err != nil {
			return err
		}
		missing, err = findMissingMembers(topology, survey)
		return retry.MarkPermanent(err)
	}); err != nil {
		return nil, err
	}
	if err = reader.installShards(ctx, topology, missing, options.OnInstall); err == nil {
		err = reader.newInstallation(topology, keyspace.MetadataShard, nil).InstallMembers(ctx, missing[keyspace.MetadataShard])
	}
	if err != nil {
		return nil, fmt.Errorf("restore is incomplete; the same command resumes it: %w", err)
	}
	if err := waitForLeaders(ctx, connections, topology); err != nil {
		return nil, fmt.Errorf("all replicas are installed, but the cluster does not serve; see onelog status: %w", err)
	}
	if err := addEmptyNodes(ctx, cluster.NewClient(connections, topology)); err != nil {
		return nil, fmt.Errorf(`the cluster serves, but its empty nodes need "onelog node add": %w`, err)
	}
	return topology, nil
}

// addEmptyNodes accepts the nodes that have lost their stores since an earlier run. They cannot name the new cluster yet.
func addEmptyNodes(ctx context.Context, client *cluster.Client) error {
	survey, request := client.TakeSurvey(ctx), &adminv1.AddNodesRequest{}
	for _, descriptor := range survey.Topology.Nodes {
		if planner.NeedsRebuild(survey.Statuses[descriptor.Id]) {
			request.ClientAddresses = append(request.ClientAddresses, descriptor.ClientAddress)
		}
	}
	if len(request.ClientAddresses) == 0 {
		return nil
	}
	_, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.AddNodes(ctx, request)
	})
	return err
}

// waitForLeaders trusts the disks of replicas that wait for a comparison after a restart. No
// client may write before the restore ends, so even an old disk has lost no acknowledged write.
func waitForLeaders(ctx context.Context, connections *cluster.Connections, topology *nodev1.Topology) error {
	client, lowestCount := cluster.NewClient(connections, topology), len(topology.Shards)
	return cluster.Retry(ctx, func() error {
		survey := client.TakeSurvey(ctx)
		leaderless := survey.GetStatus().LeaderlessShards
		if len(leaderless) == 0 {
			return nil
		}
		if err := client.TrustDisks(ctx, survey, survey.ListWaitingReplicas(nil)); err != nil {
			return err
		}
		err := fmt.Errorf("%d shards have no leader, among them shard %d", len(leaderless), leaderless[0])
		if len(leaderless) < lowestCount {
			lowestCount, err = len(leaderless), cluster.MarkProgress(err)
		}
		return err
	})
}

// checkNodesHaveStarted returns a permanent error if a controller has changed the topology.
func checkNodesHaveStarted(topology *nodev1.Topology, survey *cluster.Survey) error {
	if survey.Topology.Version != topology.Version {
		return retry.MarkPermanent(cluster.ErrAlreadyRestored)
	}
	for _, descriptor := range topology.Nodes {
		err := survey.Failures[descriptor.Id]
		if survey.Statuses[descriptor.Id].GetState() == nodev1.NodeStatus_STATE_STARTING {
			err = errors.New("node is starting")
		}
		if err != nil {
			return fmt.Errorf("restore is incomplete; the same command resumes it: node %d at %s: %w", descriptor.Id, descriptor.ClientAddress, err)
		}
	}
	return nil
}

// findMissingMembers returns, by shard ID, the members that remain to be installed.
// It omits those whose store is lost, which the controller replaces afterwards.
func findMissingMembers(topology *nodev1.Topology, survey *cluster.Survey) (map[uint32][]*nodev1.Member, error) {
	hasStore := func(member *nodev1.Member) bool {
		return planner.IsServing(planner.FindNode(topology, member.NodeId), survey.Statuses[member.NodeId])
	}
	// A replica of the metadata group proves that the data shards were complete, so
	// a controller may have changed their members.
	shards := topology.Shards
	if len(survey.Shards[keyspace.MetadataShard].Replicas) > 0 {
		shards = shards[:keyspace.MetadataShard+1]
	}
	missing := make(map[uint32][]*nodev1.Member)
	for index, placement := range shards {
		shardID, membership := uint32(index), CreateMembership(topology, placement.NodeIds, 1, topology.ClusterId)
		if !planner.HasMajority(membership, hasStore) {
			return nil, fmt.Errorf("restore cannot resume: most of the nodes %v of shard %d have lost their store; restore into empty nodes", placement.NodeIds, shardID)
		}
		for _, member := range membership.Members {
			isInstalled := slices.ContainsFunc(survey.Shards[shardID].Replicas, func(replica planner.Replica) bool { return replica.NodeID == member.NodeId })
			if hasStore(member) && !isInstalled {
				missing[shardID] = append(missing[shardID], member)
			}
		}
	}
	if len(missing) == 0 {
		return nil, cluster.ErrAlreadyRestored
	}
	return missing, nil
}
