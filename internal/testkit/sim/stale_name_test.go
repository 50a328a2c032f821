package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/rpc"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The leader restarts at a new IP address. For 4 s, its name leads to the node that has its old one.
func TestStaleHostName_IsResolvedAgainByEveryCaller(t *testing.T) {
	options := newOptions()
	options.replacementDelay = 20 * time.Second
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		dial, hosts := rpc.Dialer{Network: s.fabric.Start("operator")}.Dial, slices.Concat(getHosts(s.nodes...), s.clientHosts, []string{"operator"})
		admin, err := cluster.Connect(s.ctx, dial, s.getEndpoints())
		require.NoError(s.t, err)
		defer admin.Close()
		// Unlike admin, these connections never ask for a status.
		connections := cluster.NewConnections(dial)
		defer connections.Close()
		acceptWallClock := func() error {
			_, err := connections.GetNode(leader.getClientAddress()).AcceptWallClock(s.ctx, &nodev1.AcceptWallClockRequest{}, grpc.WaitForReady(true))
			return err
		}
		key := s.getKey(testedShard, "key")
		forwardWrites := func() {
			for _, machine := range followers {
				_, err := onelogv1.NewKVClient(machine.connection).Put(s.ctx, &onelogv1.PutRequest{Key: key})
				require.NoError(s.t, err, machine.host)
			}
		}
		forwardWrites()

		leader.stopProcess()
		s.fabric.ResolveName(hosts, leader.host, followers[0].host)
		time.Sleep(time.Second)
		require.Contains(s.t, admin.TakeSurvey(s.ctx).Failures, leader.id)
		require.True(s.t, rpc.IsWrongNodeError(acceptWallClock()))
		forwardWrites()
		leader.startProcess()
		time.Sleep(4 * time.Second)
		s.fabric.ResolveName(hosts, leader.host, leader.host)

		time.Sleep(options.replacementDelay)
		require.Equal(s.t, leader, s.waitUntilBalanced().leaders[testedShard])
		stopProbes := s.startProbes(s.listDataShards()...)
		forwardWrites()
		time.Sleep(time.Second)
		s.requireLatency(stopProbes(), time.Second)
		require.NoError(s.t, acceptWallClock())
		survey := admin.TakeSurvey(s.ctx)
		require.Empty(s.t, survey.Failures)
		require.Equal(s.t, nodev1.NodeDescriptor_STATE_ACTIVE, survey.Topology.Nodes[leader.id-1].State)
	})
}
