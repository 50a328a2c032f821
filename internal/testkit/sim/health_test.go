package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// survey is the state of a healthy cluster.
type survey struct {
	topology *nodev1.Topology
	statuses map[*simNode]*nodev1.NodeStatus
	leaders  []*simNode // by shard ID
}

func (s *simulation) checkHealth() error {
	_, err := s.surveyHealthyNodes(s.nodes)
	return err
}

// surveyHealthyNodes returns an error unless machines are ready, agree on the
// topology, and hold exactly the replicas that it places, as caught-up voters.
func (s *simulation) surveyHealthyNodes(machines []*simNode) (*survey, error) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	topology, err := machines[0].getService().GetTopology(ctx, &nodev1.Empty{})
	if err != nil {
		return nil, fmt.Errorf("get topology of %s: %w", machines[0].host, err)
	}
	result := &survey{topology: topology, statuses: map[*simNode]*nodev1.NodeStatus{}}
	for _, machine := range machines {
		status, err := machine.getStatus()
		if err != nil {
			return nil, fmt.Errorf("get status of %s: %w", machine.host, err)
		}
		if status.State != nodev1.NodeStatus_STATE_ACTIVE || !status.Ready || status.TopologyVersion != topology.Version {
			return nil, fmt.Errorf("%s is %v with ready=%t, topology version %d of %d, problem %q",
				machine.host, status.State, status.Ready, status.TopologyVersion, topology.Version, status.Problem)
		}
		if descriptor := topology.Nodes[machine.id-1]; descriptor.StoreId != status.Node.StoreId || descriptor.State != nodev1.NodeDescriptor_STATE_ACTIVE {
			return nil, fmt.Errorf("%s has store %d, and the topology says %v", machine.host, status.Node.StoreId, descriptor)
		}
		result.statuses[machine] = status
	}
	for shard, placement := range topology.Shards {
		if len(placement.NodeIds) < s.options.replicaCount {
			return nil, fmt.Errorf("shard %d is placed on %v, expected %d nodes", shard, placement.NodeIds, s.options.replicaCount)
		}
		leader, err := s.checkShard(result.statuses, uint32(shard), placement.NodeIds)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		result.leaders = append(result.leaders, leader)
	}
	s.monitor.observeHealth(result.statuses)
	return result, nil
}

// checkShard returns the leader of a shard that has exactly the replicas nodeIDs.
func (s *simulation) checkShard(statuses map[*simNode]*nodev1.NodeStatus, shard uint32, nodeIDs []uint32) (leader *simNode, err error) {
	for machine, status := range statuses {
		replica := findReplica(status, shard)
		if isPlaced := slices.Contains(nodeIDs, machine.id); isPlaced != (replica != nil) {
			return nil, fmt.Errorf("placement is %v, and %s has replica %v", nodeIDs, machine.host, replica)
		}
		if replica == nil {
			continue
		}
		if replica.Damage != "" {
			return nil, fmt.Errorf("the replica on %s is damaged: %s", machine.host, replica.Damage)
		}
		if !replica.CaughtUp || len(replica.Membership.Members) != len(nodeIDs) {
			return nil, fmt.Errorf("placement is %v, and %s has not caught up with it: %v", nodeIDs, machine.host, replica)
		}
		for _, member := range replica.Membership.Members {
			if member.IsPlaceholder() {
				return nil, fmt.Errorf("member %v on %s is a placeholder", member, machine.host)
			}
			memberStatus := statuses[s.nodes[member.NodeId-1]]
			if member.Learner || member.StoreId != memberStatus.GetNode().GetStoreId() || member.ReplicaId != findReplica(memberStatus, shard).GetReplicaId() {
				return nil, fmt.Errorf("member %v on %s is not a live voter", member, machine.host)
			}
		}
		if replica.IsLeader {
			leader = machine
		}
	}
	if leader == nil {
		return nil, fmt.Errorf("none of the nodes %v is the leader", nodeIDs)
	}
	return leader, nil
}

// waitUntilBalanced waits until the cluster is healthy and each shard has its
// preferred leader, so that leadership is stable.
func (s *simulation) waitUntilBalanced() (result *survey) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, "a healthy cluster with its preferred leaders", func() (err error) {
		if result, err = s.surveyHealthyNodes(s.nodes); err != nil {
			return err
		}
		for shard, leader := range result.leaders {
			if preferredID := result.topology.Shards[shard].NodeIds[0]; leader.id != preferredID {
				return fmt.Errorf("%s leads shard %d, expected node %d", leader.host, shard, preferredID)
			}
		}
		return nil
	})
	return result
}

// getTerm returns the term of the shard's leader.
func (v *survey) getTerm(shard uint32) uint64 {
	return findReplica(v.statuses[v.leaders[shard]], shard).Term
}

func (s *simulation) writeToAllShards() error {
	for shard := range uint32(s.options.shardCount) {
		if response := s.sendThroughClient(newPut(s.getKey(shard+1, "progress"), "value"), time.Second); response.Outcome != onelogv1.Outcome_OUTCOME_APPLIED {
			return fmt.Errorf("shard %d: %v", shard+1, response)
		}
	}
	return nil
}

// compareReplicas reports a violation if two replicas of a shard differ at one
// log index. An error means that the comparison could not be completed.
func (s *simulation) compareReplicas() error {
	healthy, err := s.surveyHealthyNodes(s.nodes)
	if err != nil {
		return err
	}
	timeout := 10 * time.Second
	if s.options.snapshotRate != 0 {
		// At that rate, a checksum of a few megabytes takes longer.
		timeout = recoveryTimeout
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	for shard, leader := range healthy.leaders {
		started, err := leader.getService().StartChecksum(ctx, &nodev1.ShardRequest{ShardId: uint32(shard)})
		if err != nil {
			return fmt.Errorf("start checksum of shard %d on %s: %w", shard, leader.host, err)
		}
		nodeIDs := healthy.topology.Shards[shard].NodeIds
		checksums := make([]*nodev1.Checksum, len(nodeIDs))
		// The scrub replaces a checksum that nobody waits for.
		if err := cluster.RunAll(len(nodeIDs), func(index int) (err error) {
			checksums[index], err = s.nodes[nodeIDs[index]-1].getService().GetChecksum(ctx, &nodev1.GetChecksumRequest{ShardId: uint32(shard), Index: started.Index})
			return err
		}); err != nil {
			return fmt.Errorf("get checksums of shard %d from nodes %v: %w", shard, nodeIDs, err)
		}
		for index, actual := range checksums {
			if !checksums[0].EqualVT(actual) {
				s.reportViolation("shard %d on node %d has checksum %v, expected %v", shard, nodeIDs[index], actual, checksums[0])
			}
		}
	}
	return s.checkHealth()
}
