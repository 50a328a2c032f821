package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// loseMajority replaces the disks of machines, which stay down, and suspends the invariants that a recovery breaks.
func (s *simulation) loseMajority(machines ...*simNode) {
	for _, machine := range machines {
		machine.loseDisk()
	}
	s.monitor.allowRecovery(machines...)
}

func (s *simulation) recoverShards(admin *cluster.Client, lost ...*simNode) error {
	return runRecovery(s.newAdminContext(), admin, lost)
}

func runRecovery(ctx context.Context, admin *cluster.Client, lost []*simNode) error {
	var options backup.RecoveryOptions
	for _, machine := range lost {
		options.LostNodeIDs = append(options.LostNodeIDs, machine.id)
	}
	_, err := backup.Recover(ctx, admin, options, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/"}, nil)
	return err
}

// startDelayedRecovery returns once a recovery waits to call method on any of recipients. finish ends the delay.
func (s *simulation) startDelayedRecovery(method string, recipients, lost []*simNode) (finish func() error) {
	return s.startCancelableRecovery(s.newAdminContext(), method, recipients, lost)
}

// startCancelableRecovery is startDelayedRecovery for a command that the end of ctx kills.
func (s *simulation) startCancelableRecovery(ctx context.Context, method string, recipients, lost []*simNode) (finish func() error) {
	isWaiting, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	reportWaiting := sync.OnceFunc(func() { close(isWaiting) })
	admin := s.requireAdminClient(func(address string) (*grpc.ClientConn, error) {
		delayCall := func(calledMethod string) {
			if calledMethod == method && slices.ContainsFunc(recipients, func(machine *simNode) bool { return machine.getClientAddress() == address }) {
				reportWaiting()
				select {
				case <-isReleased:
				case <-s.ctx.Done():
				}
			}
		}
		return grpc.NewClient("passthrough:///"+address,
			grpc.WithContextDialer(s.adminDialer.Network.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithUnaryInterceptor(func(ctx context.Context, method string, in, out any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				delayCall(method)
				return invoke(ctx, method, in, out, c, options...)
			}),
			grpc.WithStreamInterceptor(func(ctx context.Context, stream *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer,
				options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				delayCall(method)
				return open(ctx, stream, c, method, options...)
			}))
	})
	s.goroutines.Go(func() { result <- runRecovery(ctx, admin, lost) })
	s.waitForEvent(isWaiting, "a call of "+method)
	time.Sleep(2 * transport.ResponseTimeout) // The calls that are not delayed finish.
	return func() error {
		close(isReleased)
		return <-result
	}
}

func (s *simulation) waitForVoters(machine *simNode, expectedCount int) {
	s.waitUntil(recoveryTimeout, fmt.Sprint(expectedCount, " voters in every data shard"), func() error {
		for _, shard := range s.listDataShards() {
			replica := findReplica(machine.requireStatus(), shard)
			if members := replica.GetMembership().GetMembers(); len(members) != expectedCount || slices.ContainsFunc(members, (*nodev1.Member).GetLearner) {
				return fmt.Errorf("shard %d has %v", shard, replica)
			}
		}
		return nil
	})
}

// If the first recovery could continue, its membership would get a majority beside parts of the second one's.
func TestRecover_ThatAnotherOneHasBegunAfterInstallsNothing(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost := s.nodes[:2], s.nodes[2:]
		s.loseMajority(lost...)
		finishFirst := s.startDelayedRecovery(nodev1.Node_InstallSnapshot_FullMethodName, survivors[:1], lost)
		finishSecond := s.startDelayedRecovery(nodev1.Node_SetRecoveryTopology_FullMethodName, survivors, lost)
		require.ErrorContains(s.t, finishFirst(), "another recover command has begun")
		require.NoError(s.t, finishSecond())
		s.startNodes()
	})
}

// The monitor reports a store that is fenced.
func TestRecover_FencesNoStoreThatHasReturnedSinceThePlan(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost := s.nodes[:2], s.nodes[2:]
		s.crashNodes(simdisk.ProcessCrash, lost...)
		finish := s.startDelayedRecovery(nodev1.Node_SetRecoveryTopology_FullMethodName, survivors, lost)
		s.startNodes()
		s.waitUntilHealthy()
		require.ErrorContains(s.t, finish(), "is named as lost, but is running")

		require.ErrorContains(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.FenceStores(ctx, &adminv1.FenceStoresRequest{StoreIds: []uint64{lost[0].requireStatus().Node.StoreId}})
		}), "node 3 is named as lost, but is running")
	})
}

// A restore sends such snapshots, and so does the recover command of an earlier release.
func TestInstallSnapshot_WithoutAConditionReplacesNoReplica(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		before := machine.requireStatus()
		member := &nodev1.Member{ReplicaId: 100, NodeId: machine.id, StoreId: before.Node.StoreId}
		target := &nodev1.SnapshotTarget{ClusterId: before.ClusterId, StoreId: member.StoreId, ShardId: testedShard, ReplicaId: member.ReplicaId, Bootstrap: true}
		err := snapshot.Install(s.ctx, machine.getService(), target, recoveryTimeout, func(send snapshot.SendFunc) error {
			return snapshot.WriteEmpty(&nodev1.AppliedState{Index: 1, Term: 1, Membership: &nodev1.Membership{Members: []*nodev1.Member{member}}}, send)
		})
		require.Equal(s.t, codes.Aborted, status.Code(err), "%v", err)
		require.Equal(s.t, findReplica(before, testedShard).ReplicaId, findReplica(machine.requireStatus(), testedShard).ReplicaId)
	})
}

func TestRecover_TakesNoWriteUntilTheQuorumIsThree(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.loseMajority(lost...)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.NoError(s.t, s.recoverShards(admin, lost...))
		for index, replacement := range lost[:2] {
			s.waitForVoters(survivors[0], len(survivors)+index)
			_, err := backup.Create(s.newAdminContext(), admin, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}, nil)
			require.NoError(s.t, err)
			s.waitUntil(recoveryTimeout, "a refusal by the leader", func() error {
				for _, machine := range s.nodes[:len(survivors)+index] {
					response := machine.sendRequest(newPut(key, "new"), time.Second)
					require.Equal(s.t, outcomeNotApplied, response.Outcome, "%v", response)
					if response.Error.Reason == request.ReasonNoMajority {
						return nil
					}
				}
				return fmt.Errorf("no node leads shard %d", testedShard)
			})
			require.Equal(s.t, "old", string(s.applyOnAny(newGet(key, linearizable), s.nodes...).Results[0].Value))
			replacement.startProcess()
		}
		s.applyOnAny(newPut(key, "new"), s.nodes[:4]...)
		s.waitForVoters(survivors[0], 4)
		s.startNodes()
	})
}

// The replacement delay is longer than the simulation.
func TestRecover_BecomesWritableOnSpareNodesWithoutAnOperator(t *testing.T) {
	options := newOptions()
	options.nodeCount = 7
	runIdleCluster(t, options, func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		var lost []*simNode
		for _, nodeID := range admin.GetTopology().Shards[testedShard].NodeIds[:3] {
			lost = append(lost, s.nodes[nodeID-1])
		}
		s.loseMajority(lost...)
		require.NoError(s.t, s.recoverShards(admin, lost...))
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), s.getOtherNodes(lost...)...)
		s.startNodes()
	})
}

func TestVerify_WaitsOnceForAllShardsWithoutALeader(t *testing.T) {
	options := newOptions()
	options.shardCount = 6
	runIdleCluster(t, options, func(s *simulation) {
		const timeout = 10 * time.Second
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		startTime := time.Now()
		results, err := admin.VerifyShards(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: timeout}), s.listDataShards(), nil)
		require.NoError(s.t, err)
		require.Less(s.t, time.Since(startTime), 2*timeout)
		for index, result := range results {
			require.Equal(s.t, cluster.VerdictIncomplete, result.Verdict)
			require.Contains(s.t, result.Error, fmt.Sprintf("shard %d has no reachable leader", index+1))
		}
		s.startNodes()
	})
}
