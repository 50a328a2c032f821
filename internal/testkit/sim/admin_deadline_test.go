package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// adminOutage exceeds every timeout of one attempt, except those of a transfer, and is below recoveryTimeout.
const adminOutage = 40 * time.Second

func (s *simulation) newAdminContext() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *simulation) requireAdminClient(dial cluster.DialFunc) *cluster.Client {
	s.t.Helper()
	admin, err := cluster.Connect(s.newAdminContext(), dial, s.getEndpoints())
	require.NoError(s.t, err)
	context.AfterFunc(s.ctx, admin.Close)
	return admin
}

// requireSuccessAfterOutage calls endOutage after adminOutage, and requires that operation waits for it.
func (s *simulation) requireSuccessAfterOutage(endOutage func(), operation func(context.Context) error) {
	s.t.Helper()
	startTime := time.Now()
	defer runInBackground(s.ctx, func(ctx context.Context) {
		if clock.Sleep(ctx, adminOutage) == nil {
			endOutage()
		}
	})()
	require.NoError(s.t, operation(s.newAdminContext()))
	require.GreaterOrEqual(s.t, time.Since(startTime), adminOutage)
}

// hideFromAdmin makes machines silent for the admin client only.
func (s *simulation) hideFromAdmin(machines ...*simNode) {
	s.fabric.Partition([]string{"admin"}, getHosts(machines...))
}

// responseDropper loses the first successful response of each method from each address.
type responseDropper struct {
	simulation *simulation
	// droppedCalls has the keys "METHOD ADDRESS".
	droppedCalls sync.Map
}

func (d *responseDropper) dropFirstResponse(method, address string) bool {
	_, wasDropped := d.droppedCalls.LoadOrStore(method+" "+address, true)
	return !wasDropped
}

func (d *responseDropper) requireDropped(methods ...string) {
	for _, method := range methods {
		isDropped := false
		for call := range d.droppedCalls.Range {
			isDropped = isDropped || strings.HasPrefix(call.(string), method+" ")
		}
		require.True(d.simulation.t, isDropped, "no response of %s was dropped", method)
	}
}

var errResponseDropped = status.Error(codes.Unavailable, "the response was dropped")

// droppingStream loses the status that ends a stream.
type droppingStream struct {
	grpc.ClientStream
	dropResponse func() bool
}

func (s droppingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if errors.Is(err, io.EOF) && s.dropResponse() {
		return errResponseDropped
	}
	return err
}

func (d *responseDropper) dialNode(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(d.simulation.adminDialer.Network.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, in, out any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, in, out, c, options...)
			if err == nil && d.dropFirstResponse(method, address) {
				return errResponseDropped
			}
			return err
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, c, method, options...)
			return droppingStream{stream, func() bool { return d.dropFirstResponse(method, address) }}, err
		}))
}

func (s *simulation) newInitOptions(dial cluster.DialFunc) cluster.InitOptions {
	return cluster.InitOptions{Addresses: s.getEndpoints(), ShardCount: s.options.shardCount, ReplicaCount: s.options.replicaCount, Dial: dial}
}

func callWithNode(ctx context.Context, admin *cluster.Client, machine *simNode,
	method func(adminv1.AdminClient, context.Context, *adminv1.NodeSelection, ...grpc.CallOption) (*adminv1.Plan, error),
) error {
	_, err := admin.CallAdmin(ctx, func(ctx context.Context, service adminv1.AdminClient) (*adminv1.Plan, error) {
		return method(service, ctx, &adminv1.NodeSelection{NodeIds: []uint32{machine.id}})
	})
	return err
}

func addKnownNode(ctx context.Context, admin *cluster.Client, machine *simNode) error {
	_, err := admin.CallAdmin(ctx, func(ctx context.Context, service adminv1.AdminClient) (*adminv1.Plan, error) {
		return service.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: []string{machine.getClientAddress()}})
	})
	return err
}

// runIdleCluster is runSimulation for a scenario that needs no workload during its outage.
func runIdleCluster(t *testing.T, options options, scenario func(s *simulation)) {
	t.Parallel()
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		scenario(s)
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

func newSpareNodeOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount = 6, 3
	return options
}

func TestAdminConnect_WaitsForARestartOfAllNodes(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.requireSuccessAfterOutage(s.startNodes, func(ctx context.Context) error {
			admin, err := cluster.Connect(ctx, s.adminDialer.Dial, s.getEndpoints())
			if err == nil {
				admin.Close()
			}
			return err
		})
	})
}

func TestAdminConnect_NamesAWrongAddressAtItsDeadlineAndAMalformedOneAtOnce(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		ctx, startTime := s.newAdminContext(), time.Now()
		_, err := cluster.Connect(ctx, s.adminDialer.Dial, []string{"node1:1"})
		require.ErrorIs(s.t, err, context.DeadlineExceeded)
		require.ErrorContains(s.t, err, "node1:1")
		require.Equal(s.t, recoveryTimeout, time.Since(startTime))

		startTime = time.Now()
		_, err = cluster.Connect(s.newAdminContext(), s.adminDialer.Dial, []string{"node1"})
		require.ErrorContains(s.t, err, "node1")
		require.Less(s.t, time.Since(startTime), normalLatencyLimit)
	})
}

func TestAdminSurvey_ReportsASilentNodeAfterThreeSeconds(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.hideFromAdmin(s.nodes[0])
		startTime := time.Now()
		survey := admin.TakeSurvey(s.newAdminContext())
		require.InDelta(s.t, 3, time.Since(startTime).Seconds(), 0.1)
		require.Equal(s.t, codes.DeadlineExceeded, status.Code(survey.Failures[1]))
		require.Len(s.t, survey.Failures, 1)
		s.healNetwork()
	})
}

func TestAdminCall_WaitsForAMetadataLeader(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		s.requireSuccessAfterOutage(s.startNodes, func(ctx context.Context) error { return addKnownNode(ctx, admin, s.nodes[4]) })
	})
}

func TestAdminAdd_WaitsForItsNode(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[4])
		s.requireSuccessAfterOutage(s.startNodes, func(ctx context.Context) error { return addKnownNode(ctx, admin, s.nodes[4]) })
	})
}

func TestAdminDrain_WaitsForAnElectionButRefusesAnInvalidChangeAtOnce(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		startTime := time.Now()
		require.ErrorContains(s.t, callWithNode(s.newAdminContext(), admin, &simNode{id: 9}, adminv1.AdminClient.DrainNodes), "node 9 is not in the cluster")
		require.Less(s.t, time.Since(startTime), normalLatencyLimit)

		// The voters run and reach the other nodes, but not each other.
		var voters []*simNode
		for _, nodeID := range admin.GetTopology().Shards[testedShard].NodeIds {
			s.fabric.Partition([]string{s.nodes[nodeID-1].host}, getHosts(voters...))
			voters = append(voters, s.nodes[nodeID-1])
		}
		s.waitUntil(rejoinLimit, "the shard to lose its leader", func() error {
			if admin.TakeSurvey(s.ctx).Shards[testedShard].HasConfirmedLeader() {
				return errors.New("it has a leader")
			}
			return nil
		})
		s.requireSuccessAfterOutage(s.healNetwork, func(ctx context.Context) error {
			return callWithNode(ctx, admin, voters[0], adminv1.AdminClient.DrainNodes)
		})
		require.NoError(s.t, addKnownNode(s.newAdminContext(), admin, voters[0]))
	})
}

func TestAdminChanges_SucceedWhenRepeatedAfterALostResponse(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		dropper := &responseDropper{simulation: s}
		ctx, admin, machine := s.newAdminContext(), s.requireAdminClient(dropper.dialNode), s.nodes[5]
		require.NoError(s.t, callWithNode(ctx, admin, machine, adminv1.AdminClient.DrainNodes))
		require.NoError(s.t, addKnownNode(ctx, admin, machine))
		require.Equal(s.t, nodev1.NodeDescriptor_STATE_ACTIVE, planner.FindNode(admin.GetTopology(), machine.id).State)
		_, err := admin.CallAdmin(ctx, func(ctx context.Context, service adminv1.AdminClient) (*adminv1.Plan, error) {
			return service.SetNodeAddress(ctx, &adminv1.SetNodeAddressRequest{NodeId: machine.id, ClientAddress: machine.getClientAddress()})
		})
		require.NoError(s.t, err)
		_, err = admin.AcceptWallClocks(ctx)
		require.NoError(s.t, err)
		require.NoError(s.t, admin.TrustDisks(ctx, admin.TakeSurvey(ctx), []cluster.ShardProblem{{ShardID: testedShard, NodeID: machine.id}}))

		// The second round is a repeated "node remove". The first RemoveNodes arrives before the moves have ended.
		for range 2 {
			require.NoError(s.t, callWithNode(ctx, admin, machine, adminv1.AdminClient.DrainNodes))
			require.NoError(s.t, callWithNode(ctx, admin, machine, adminv1.AdminClient.RemoveNodes))
			require.Nil(s.t, planner.FindNode(admin.GetTopology(), machine.id))
		}
		dropper.requireDropped(adminv1.Admin_DrainNodes_FullMethodName, adminv1.Admin_AddNodes_FullMethodName, adminv1.Admin_RemoveNodes_FullMethodName,
			adminv1.Admin_SetNodeAddress_FullMethodName, nodev1.Node_AcceptWallClock_FullMethodName, nodev1.Node_TrustDisk_FullMethodName)
		machine.crashProcess(simdisk.ProcessCrash)
		require.NoError(s.t, machine.connection.Close())
		s.nodes = slices.Clip(s.nodes[:5])
	})
}

func TestAdminInit_WaitsForASilentNodeAndRepeatsLostJoins(t *testing.T) {
	t.Parallel()
	runBubble(t, newOptions(), func(s *simulation) {
		s.startNodes()
		s.hideFromAdmin(s.nodes[2])
		dropper := &responseDropper{simulation: s}
		var topology *nodev1.Topology
		s.requireSuccessAfterOutage(s.healNetwork, func(ctx context.Context) (err error) {
			topology, err = cluster.Initialize(ctx, s.newInitOptions(dropper.dialNode))
			return err
		})
		dropper.requireDropped(nodev1.Node_PrepareJoin_FullMethodName, nodev1.Node_Join_FullMethodName)
		s.waitUntilHealthy()
		for _, machine := range s.nodes {
			require.Equal(s.t, topology.ClusterId, machine.requireStatus().ClusterId)
		}
		s.startWorkload()
	})
}

func TestAdminRestore_WaitsForASilentNodeAndRepeatsLostInstallations(t *testing.T) {
	t.Parallel()
	runBubble(t, newOptions(), func(s *simulation) {
		source, directory := clustertest.StartSimulatedNode(s.t, s.options.shardCount), backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}
		_, err := source.Client.Put(s.ctx, "restored", []byte("value"))
		require.NoError(s.t, err)
		_, err = backup.Create(s.newAdminContext(), source.Admin, directory, nil)
		require.NoError(s.t, err)

		s.startNodes()
		s.hideFromAdmin(s.nodes[2])
		dropper := &responseDropper{simulation: s}
		s.requireSuccessAfterOutage(s.healNetwork, func(ctx context.Context) error {
			_, err := backup.Restore(ctx, directory, backup.RestoreOptions{Cluster: s.newInitOptions(dropper.dialNode)})
			return err
		})
		dropper.requireDropped(nodev1.Node_Join_FullMethodName, nodev1.Node_InstallSnapshot_FullMethodName)
		s.waitUntilHealthy()
		s.startWorkload()
		require.Equal(s.t, "value", s.readValue([]byte("restored")))
	})
}

func TestAdminBackup_WaitsForALeader(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		s.requireSuccessAfterOutage(s.startNodes, func(ctx context.Context) error {
			_, err := backup.Create(ctx, admin, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}, nil)
			return err
		})
	})
}

func TestAdminRecover_WaitsForSilentAndStartingNodes(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.hideFromAdmin(s.nodes[:3]...)
		s.requireSuccessAfterOutage(s.healNetwork, func(ctx context.Context) error {
			result, err := recovery.Plan(ctx, admin, recovery.Options{})
			if err == nil && len(result.Shards) > 0 {
				return fmt.Errorf("the plan recovers %v", result.Shards)
			}
			return err
		})

		// One refused connection is no evidence that a node is lost, and neither is a slow start.
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		defer runInBackground(s.ctx, func(context.Context) {
			time.Sleep(500 * time.Millisecond)
			for _, machine := range s.nodes[:3] {
				machine.stallDisk(10*time.Second, isLogFile)
			}
			s.startNodes()
		})()
		result, err := recovery.Plan(s.newAdminContext(), admin, recovery.Options{})
		require.NoError(s.t, err)
		require.Empty(s.t, result.Shards)
		require.Empty(s.t, result.SkippedShards)
	})
}
