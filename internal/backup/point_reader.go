package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// pointReader brings a restore point to the nodes of a new cluster. Either each node reads its own parts, or this process all.
type pointReader struct {
	directory   Directory
	archive     *archive.Archive
	point       *archive.Manifest
	connections *cluster.Connections
	// encodedPoint is nil unless the nodes read.
	encodedPoint []byte
}

// verifyPoint also decides who reads.
func (p *pointReader) verifyPoint(ctx context.Context, addresses []string, onProgress cluster.ProgressFunc) error {
	// On a node, a long listing would look like a stall.
	if err := p.archive.CheckPoint(ctx, p.point); err != nil {
		return err
	}
	encoded, err := json.Marshal(p.point)
	if err != nil {
		return err
	}
	counter := newShardCounter(len(p.point.Shards), onProgress)
	group, groupCtx := errgroup.WithContext(ctx)
	for index, address := range addresses {
		request := &nodev1.VerifyPartRequest{Location: p.directory.getAbsolutePath(), Manifest: encoded, PartIndex: uint32(index), PartCount: uint32(len(addresses))}
		group.Go(func() error { return p.verifyOnNode(groupCtx, address, request, counter) })
	}
	if err = group.Wait(); err == nil && len(addresses) > 0 {
		p.encodedPoint = encoded
	} else if err == nil || errors.Is(err, errRefused) {
		if err != nil {
			p.directory.reportRefusal(err)
		}
		return p.archive.VerifyPart(ctx, p.point, 0, 1, counter.addShard)
	}
	return err
}

func (p *pointReader) verifyOnNode(ctx context.Context, address string, request *nodev1.VerifyPartRequest, counter *shardCounter) error {
	return cluster.Retry(ctx, func() error {
		err := callArchive(ctx, p.connections, address,
			func(ctx context.Context, node nodev1.ArchiveClient) (progressStream, error) {
				return node.VerifyPart(ctx, request)
			},
			func(message *nodev1.ArchiveProgress) {
				if message.FinishedShardId != 0 {
					counter.addShard(message.FinishedShardId)
				}
			})
		if status.Code(err) == codes.DataLoss {
			return retry.MarkPermanent(err)
		}
		return err
	})
}

func (p *pointReader) newInstallation(topology *nodev1.Topology, shardID uint32, source archive.ShardReader) Installation {
	// Each restore draws a cluster ID, and keeps it when it is resumed.
	membership := CreateMembership(topology, topology.Shards[shardID].NodeIds, 1, topology.ClusterId)
	return Installation{
		Connections: p.connections, Topology: topology, ShardID: shardID,
		NewHistory: p.point.NewRestoredHistory(topology, membership, source),
	}
}

// installShards installs the missing members of the data shards.
func (p *pointReader) installShards(ctx context.Context, topology *nodev1.Topology, missing map[uint32][]*nodev1.Member, onProgress cluster.ProgressFunc) error {
	shardCount := len(topology.Shards) - 1
	shardIDs := slices.DeleteFunc(listDataShards(shardCount), func(shardID uint32) bool { return len(missing[shardID]) == 0 })
	if p.encodedPoint != nil {
		return p.installOnNodes(ctx, topology, shardIDs, missing, newShardCounter(len(shardIDs), onProgress))
	}
	source, err := p.archive.Replay(ctx, p.point, p.point.ListParents(shardIDs, uint32(shardCount)), NewReplayOptions(""))
	if err != nil {
		return err
	}
	defer source.Close()
	getNodeIDs := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds }
	return cluster.ForEachShard(ctx, shardIDs, getNodeIDs, InstallsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		return p.newInstallation(topology, shardID, source.NewShardReader(shardID, uint32(shardCount))).InstallMembers(ctx, missing[shardID])
	})
}

// missingReplica is a member that its node has to install.
type missingReplica struct {
	Installation
	member *nodev1.Member
}

func (p *pointReader) installOnNodes(ctx context.Context, topology *nodev1.Topology, shardIDs []uint32, missing map[uint32][]*nodev1.Member,
	counter *shardCounter,
) error {
	var mutex sync.Mutex
	replicasByNode, remainingCounts := make(map[uint32][]missingReplica), make(map[uint32]int)
	for _, shardID := range shardIDs {
		remainingCounts[shardID] = len(missing[shardID])
		for _, member := range missing[shardID] {
			replicasByNode[member.NodeId] = append(replicasByNode[member.NodeId], missingReplica{p.newInstallation(topology, shardID, nil), member})
		}
	}
	onInstalled := func(shardID uint32) {
		mutex.Lock()
		defer mutex.Unlock()
		if remainingCounts[shardID]--; remainingCounts[shardID] == 0 {
			counter.addShard(shardID)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, descriptor := range topology.Nodes {
		group.Go(func() error {
			return p.installOnNode(ctx, descriptor.ClientAddress, replicasByNode[descriptor.Id], onInstalled)
		})
	}
	return group.Wait()
}

// installOnNode calls onInstalled once for each of replicas.
func (p *pointReader) installOnNode(ctx context.Context, address string, replicas []missingReplica, onInstalled func(shardID uint32)) error {
	removeReplicas := func(isInstalled func(missingReplica) bool) {
		replicas = slices.DeleteFunc(replicas, func(replica missingReplica) bool {
			if !isInstalled(replica) {
				return false
			}
			onInstalled(replica.ShardID)
			return true
		})
	}
	openCall := func(ctx context.Context, node nodev1.ArchiveClient) (progressStream, error) {
		request := &nodev1.RestoreReplicasRequest{
			Location: p.directory.getAbsolutePath(), Manifest: p.encodedPoint, Identities: p.directory.Keys.Identities,
		}
		for _, replica := range replicas {
			request.Replicas = append(request.Replicas, &nodev1.RestoreReplicasRequest_Replica{Target: replica.newTarget(replica.member), Membership: replica.Membership})
		}
		stream, err := node.RestoreReplicas(ctx)
		if err == nil {
			// Recv returns the cause of a failed Send.
			_, _ = stream.Send(request), stream.CloseSend()
		}
		return stream, err
	}
	return cluster.Retry(ctx, func() error {
		previousCount := len(replicas)
		if previousCount == 0 {
			return nil
		}
		err := callArchive(ctx, p.connections, address, openCall, func(message *nodev1.ArchiveProgress) {
			removeReplicas(func(replica missingReplica) bool { return replica.ShardID == message.FinishedShardId })
		})
		if err != nil {
			nodeStatus, _ := p.connections.GetStatus(ctx, address, false)
			removeReplicas(func(replica missingReplica) bool { return replica.hasMember(nodeStatus, replica.member) })
		}
		if len(replicas) < previousCount {
			return cluster.MarkProgress(err)
		}
		return err
	})
}
