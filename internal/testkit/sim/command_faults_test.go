package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (s *simulation) backUpWithTimeout(admin *cluster.Client, timeout time.Duration) error {
	ctx := cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: timeout})
	_, err := backup.Create(ctx, admin, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}, nil)
	return err
}

// The node still answers a status call that needs no worker.
func TestBackupAndVerify_DoNotWaitForABlockedPreferredLeader(t *testing.T) {
	const blockTime = time.Minute
	options := newOptions()
	options.workerCount, options.shardCount = 1, 12
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		leader.blockWorker(blockTime)
		s.stopWorkload()
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		require.NoError(s.t, s.backUpWithTimeout(admin, recoveryTimeout))
		require.Equal(s.t, cluster.VerdictIncomplete, admin.VerifyShard(s.newAdminContext(), testedShard).Verdict)
		require.Less(s.t, time.Since(startTime), 10*time.Second)
		time.Sleep(blockTime)
	})
}

// The client's placement lacks the leader, as the published one does during a move.
func TestCallLeader_FindsALeaderOutsideThePlacement(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		leader := s.waitUntilBalanced().leaders[testedShard]
		topology := s.requireAdminClient(s.adminDialer.Dial).GetTopology().CloneVT()
		topology.Version += 100
		placed := topology.Shards[testedShard]
		placed.NodeIds = slices.DeleteFunc(placed.NodeIds, func(nodeID uint32) bool { return nodeID == leader.id })
		admin := cluster.NewClient(cluster.NewConnections(s.adminDialer.Dial), topology)
		defer admin.Close()
		require.NoError(s.t, s.backUpWithTimeout(admin, 10*time.Second))
	})
}

func TestCallLeader_AsksTheEndpointsWhenAllKnownNodesHaveLeft(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 6, 3
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		s.mayHaveDrains.Store(true)
		previous, next := s.nodes[:3], s.nodes[3:]
		_, err := cluster.Initialize(s.ctx, cluster.InitOptions{Addresses: s.getEndpoints()[:3], ShardCount: options.shardCount, ReplicaCount: 3, Dial: s.adminDialer.Dial})
		require.NoError(s.t, err)
		exporter, err := cluster.ConnectExpecting(s.ctx, s.adminDialer.Dial, s.getEndpoints(), previous[0].requireStatus().ClusterId)
		require.NoError(s.t, err)
		defer exporter.Close()
		operator := cluster.NewClient(cluster.NewConnections(s.adminDialer.Dial), exporter.GetTopology())
		defer operator.Close()
		ctx := s.newAdminContext()
		for _, machine := range next {
			require.NoError(s.t, addKnownNode(ctx, operator, machine))
		}
		require.NoError(s.t, operator.WaitForMoves(ctx, func(cluster.Progress) {}))
		for _, machine := range previous {
			require.NoError(s.t, callWithNode(ctx, operator, machine, adminv1.AdminClient.DrainNodes))
		}
		require.NoError(s.t, operator.WaitForMoves(ctx, func(cluster.Progress) {}))
		for _, machine := range previous {
			machine.stopProcess()
		}
		require.NoError(s.t, s.backUpWithTimeout(exporter, 10*time.Second))
		s.startNodes()
		s.startWorkload()
	})
}

// Two commands with slow consumers ask for all send slots of the leader, each for longer than the backup's timeout.
func newLargeShardOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 1, 1, 1
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 16<<20, 4<<20, 64<<20, 64<<20
	return options
}

func (s *simulation) fillLargeShard() {
	for index := range 32 {
		s.applyOnAny(newPut(fmt.Append(nil, "key", index), string(make([]byte, 512<<10))), s.nodes...)
	}
}

func TestBackup_DoesNotWaitForTheSnapshotsOfSlowFeeds(t *testing.T) {
	options := newLargeShardOptions()
	options.workload.GroupCount = 1
	runSimulation(t, options, func(s *simulation) {
		s.stopWorkload()
		s.fillLargeShard()
		var batchCounts [3]atomic.Int64
		for index := range batchCounts {
			defer runInBackground(s.ctx, func(ctx context.Context) {
				err := s.clients[0].ReadChanges(ctx, client.FeedOptions{FromSnapshot: true}, func(*onelogv1.ChangeBatch) error {
					batchCounts[index].Add(1)
					return clock.Sleep(ctx, 2*time.Second)
				})
				assert.Error(s.t, ctx.Err(), err)
			})()
		}
		time.Sleep(5 * time.Second)
		for index := range batchCounts {
			require.Greater(s.t, batchCounts[index].Load(), int64(1))
		}
		startTime := time.Now()
		require.NoError(s.t, s.backUpWithTimeout(s.requireAdminClient(s.adminDialer.Dial), 2*time.Second))
		require.Less(s.t, time.Since(startTime), 3*time.Second)
	})
}

// The error is as permanent as that for an expired certificate.
func TestBackup_SucceedsWhileAnyOneNodeIsRefused(t *testing.T) {
	options := newOptions()
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		topology := s.requireAdminClient(s.adminDialer.Dial).GetTopology()
		ctx := cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second})
		for _, machine := range s.nodes {
			admin := cluster.NewClient(cluster.NewConnections(func(address string) (*grpc.ClientConn, error) {
				if address == machine.getClientAddress() {
					return nil, errors.New("the certificate has expired")
				}
				return s.adminDialer.Dial(address)
			}), topology)
			directory.Path = "/shared/" + machine.host
			_, err := backup.Create(ctx, admin, directory, nil)
			admin.Close()
			require.NoError(s.t, err, machine.host)
		}
	})
}

// occupyReadSlots starts more slow exports of the tested shard than its leader serves at a time.
func (s *simulation) occupyReadSlots() *sync.WaitGroup {
	s.fillLargeShard()
	var streams sync.WaitGroup
	for range 2 {
		exporter := s.requireAdminClient(s.adminDialer.Dial)
		for range 2 {
			streams.Go(func() {
				assert.NoError(s.t, clustertest.ReadRecords(s.ctx, exporter, testedShard,
					func(keyspace.Kind, []byte, keyspace.Record) error {
						time.Sleep(time.Second)
						return nil
					}))
			})
		}
	}
	time.Sleep(time.Second)
	return &streams
}

func TestListWaitingParts_WaitsForNoStreamOfAnotherCommand(t *testing.T) {
	runIdleCluster(t, newLargeShardOptions(), func(s *simulation) {
		defer s.occupyReadSlots().Wait()
		ctx := cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 2 * time.Second})
		parts, err := recovery.ListWaitingParts(ctx, s.requireAdminClient(s.adminDialer.Dial))
		require.NoError(s.t, err)
		require.Empty(s.t, parts)
	})
}

func TestBackup_WaitsForTheStreamsOfOtherCommands(t *testing.T) {
	runIdleCluster(t, newLargeShardOptions(), func(s *simulation) {
		defer s.occupyReadSlots().Wait()
		var isReported atomic.Bool
		ctx := cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 2 * time.Second, OnRetry: func(err error, elapsed time.Duration) {
			isReported.CompareAndSwap(false, errors.Is(err, snapshot.ErrBusy) && elapsed > 2*time.Second)
		}})
		_, err := backup.Create(ctx, s.requireAdminClient(s.adminDialer.Dial), newBackupDirectory(), nil)
		require.NoError(s.t, err)
		require.True(s.t, isReported.Load(), "the reason for the wait")
	})
}
