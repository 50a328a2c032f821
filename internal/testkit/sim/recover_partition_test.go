package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// recoverFromPartition cuts off a copyset that shares no shard with the other nodes, and recovers its shards from a backup.
func (s *simulation) recoverFromPartition() (lost, survivors []*simNode) {
	_, lost = s.selectReplicaNodes(5, 0)
	survivors = s.getOtherNodes(lost...)
	options := newRecoveryOptions(lost...)
	options.Backup = s.createBackup()
	// The connections that the nodes have opened at their start end.
	time.Sleep(2 * transport.RequirementDuration)
	s.fabric.Partition(getHosts(lost...), append(getHosts(survivors...), "admin"))
	s.monitor.allowRecovery(lost...)
	_, err := s.recoverWithOptions(options)
	require.NoError(s.t, err)
	return lost, survivors
}

// One lost node reaches one survivor, which runs no controller. The other lost nodes reach only that lost node.
func TestRecover_FencesRunningNodesThroughASingleLink(t *testing.T) {
	runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
		lost, survivors := s.recoverFromPartition()
		time.Sleep(5 * time.Second)
		follower := survivors[slices.IndexFunc(survivors, func(machine *simNode) bool {
			return !findReplica(machine.requireStatus(), keyspace.MetadataShard).GetIsLeader()
		})]
		s.healNetwork()
		s.fabric.Partition(getHosts(lost[1:]...), getHosts(survivors...))
		s.fabric.Partition(getHosts(lost[0]), getHosts(s.getOtherNodes(append(lost, follower)...)...))
		// The controller would otherwise use that survivor as a relay.
		s.fabric.Partition(getHosts(follower), getHosts(s.getOtherNodes(append(lost, follower)...)...))
		s.waitUntilFenced(3*transport.ResponseTimeout, lost[0])
		s.waitUntilFenced(time.Duration(len(lost)+1)*time.Second, lost...)
		s.healNetwork()
	})
}

// The client reaches both sides of the partition.
func TestRecover_RoutesNoClientToLostNodes(t *testing.T) {
	runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
		lost, _ := s.recoverFromPartition()
		dialer := rpc.Dialer{Network: s.fabric.Start("observer")}
		for attempt := range 20 {
			finder := discovery.Finder{Dial: dialer.Dial, ClusterID: s.clusterID.Load()}
			routing, err := finder.FindCluster(s.ctx, s.getEndpoints())
			require.NoError(s.t, err)
			for _, machine := range lost {
				message := fmt.Sprint("attempt ", attempt, " has ", machine.host)
				require.False(s.t, slices.ContainsFunc(routing.Nodes, func(node *onelogv1.Routing_Node) bool { return node.Id == machine.id }), message)
				require.False(s.t, slices.ContainsFunc(routing.Shards, func(shard *onelogv1.Routing_Shard) bool { return slices.Contains(shard.NodeIds, machine.id) }), message)
			}
		}
		s.healNetwork()
	})
}
