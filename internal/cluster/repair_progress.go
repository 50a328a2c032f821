package cluster

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// receivedBytesCounter is the node's counter of the snapshot bytes that it has received.
const receivedBytesCounter = "snapshot_received_bytes"

// RepairProgress covers the running nodes that lack some of the replicas that are placed on them, and the pending moves.
type RepairProgress struct {
	NodeIDs []uint32 `json:"node_ids"`
	// CurrentCount of the PlacedCount replicas of those nodes are voters that have caught up.
	CurrentCount int `json:"current_count"`
	PlacedCount  int `json:"placed_count"`
	// CopyCount of the others are no voters yet, and are copied from other nodes.
	CopyCount int `json:"copy_count"`
	// MovingShardCount shards have a pending move, for which IncomingCount replicas have yet to be copied to DestinationNodeIDs.
	MovingShardCount   int      `json:"moving_shard_count"`
	IncomingCount      int      `json:"incoming_count"`
	DestinationNodeIDs []uint32 `json:"destination_node_ids"`
	// SecondsLeft is an estimate by a Sampler, or 0 if it has seen no progress.
	SecondsLeft int `json:"seconds_left"`

	nodes []NodeStatus
	// sourceNodeIDs are the dead and the draining nodes that still have placed replicas.
	sourceNodeIDs []uint32
}

// countPlacedReplicas adds the placement of a shard to nodes. A replica that a move removes needs no repair.
func (s *Survey) countPlacedReplicas(shardID uint32, liveVoterIDs []uint32, nodes map[uint32]*NodeStatus) {
	report, target := &s.Shards[shardID], s.targets[shardID]
	hasMajority := planner.HasMajority(report.Membership, func(voter *nodev1.Member) bool { return report.FindReplica(voter) != nil })
	for _, id := range s.Topology.Shards[shardID].NodeIds {
		node := nodes[id]
		if node == nil {
			continue
		}
		node.PlacedCount++
		if !hasMajority {
			node.minorityCount++
		}
		if slices.Contains(liveVoterIDs, id) {
			node.CurrentCount++
		} else if node.State == "active" && node.Problem == "" && report.HasConfirmedLeader() && (target == nil || slices.Contains(target.NodeIds, id)) {
			node.RepairingCount++
			if member := planner.FindMember(report.Membership, id); member == nil || member.Learner || report.FindReplica(member) == nil {
				node.copyCount++
			}
		}
	}
}

// countMovingReplicas adds the new replicas of a shard's pending move to nodes.
func (s *Survey) countMovingReplicas(shardID uint32, voterIDs []uint32, nodes map[uint32]*NodeStatus) {
	for _, id := range s.targets[shardID].GetNodeIds() {
		switch node := nodes[id]; {
		case node == nil || s.isPlaced(shardID, id):
		case slices.Contains(voterIDs, id):
			node.ArrivedCount++
		default:
			node.IncomingCount++
		}
	}
}

// measureRepair returns nil if nothing is repaired or moved.
func measureRepair(nodes []NodeStatus, movingShardCount int) *RepairProgress {
	repair := &RepairProgress{NodeIDs: []uint32{}, DestinationNodeIDs: []uint32{}, MovingShardCount: movingShardCount}
	for _, node := range nodes {
		if node.IncomingCount > 0 {
			repair.IncomingCount, repair.DestinationNodeIDs = repair.IncomingCount+node.IncomingCount, append(repair.DestinationNodeIDs, node.ID)
		}
		if node.PlacementState != "active" && node.PlacedCount > 0 {
			repair.sourceNodeIDs = append(repair.sourceNodeIDs, node.ID)
		}
		if node.RepairingCount > 0 {
			repair.nodes, repair.NodeIDs = append(repair.nodes, node), append(repair.NodeIDs, node.ID)
			repair.PlacedCount += node.PlacedCount
			repair.CurrentCount += node.CurrentCount
			repair.CopyCount += node.copyCount
		}
	}
	if repair.nodes == nil && movingShardCount == 0 {
		return nil
	}
	return repair
}

func (r *RepairProgress) getRemainingCount() int {
	if r == nil {
		return 0
	}
	return r.PlacedCount - r.CurrentCount + r.IncomingCount
}

func (r *RepairProgress) listProblems() (problems []Problem) {
	if r == nil {
		return nil
	}
	if len(r.nodes) > 0 {
		problems = append(problems, r.describeRepair())
	}
	if r.MovingShardCount > 0 {
		problems = append(problems, r.describeMoves())
	}
	return problems
}

// describeMoves names no destination in its summary, because those nodes are not at fault.
func (r *RepairProgress) describeMoves() Problem {
	summary := "replicas are moving"
	if len(r.sourceNodeIDs) > 0 {
		summary += " off " + formatNodeIDs(r.sourceNodeIDs)
	}
	detail := fmt.Sprintf("Shards still to move: %d. ", r.MovingShardCount)
	if r.IncomingCount > 0 {
		detail += fmt.Sprintf("Replicas still to copy: %d, to %s. %s", r.IncomingCount, formatNodeIDs(r.DestinationNodeIDs), r.describeTimeLeft())
	} else {
		detail += "Their copies are complete. A move ends once they are verified, and the feeds and the archive have read the old replicas' logs."
	}
	return Problem{Severity: SeverityDegraded, Summary: summary, Details: []string{detail}}
}

func (r *RepairProgress) describeRepair() Problem {
	summary := describeNodes(r.nodes, "is catching up", "are catching up")
	if r.CopyCount > 0 {
		summary = describeNodes(r.nodes, "is receiving replicas", "are receiving replicas")
	}
	detail := fmt.Sprintf("Current replicas: %d of %d (%d%%).", r.CurrentCount, r.PlacedCount, 100*r.CurrentCount/r.PlacedCount)
	if r.CopyCount > 0 {
		detail += fmt.Sprintf(" Still to copy from other nodes: %d.", r.CopyCount)
	}
	return Problem{Severity: SeverityDegraded, Summary: summary, Details: []string{detail + " " + r.describeTimeLeft()}}
}

func (r *RepairProgress) describeTimeLeft() string {
	if r.SecondsLeft == 0 {
		return "Time left: unknown until there is progress."
	}
	return "Time left: about " + formatTimeLeft(r.SecondsLeft) + "."
}

func formatTimeLeft(seconds int) string {
	if seconds < 100 {
		return fmt.Sprint(seconds, " s")
	}
	return fmt.Sprint((seconds+30)/60, " min")
}

// estimateTimeLeft extrapolates the progress of the repair since start. Replicas finish in batches, so over a short time
// their count overstates the rate. The received bytes omit the fixed cost of each replica. So the slower rate applies.
func (s *Status) estimateTimeLeft(start *Status, elapsed time.Duration) {
	remainingCount := s.Repair.getRemainingCount()
	var ratio float64
	if finishedCount := start.Repair.getRemainingCount() - remainingCount; finishedCount > 0 {
		ratio = float64(remainingCount) / float64(finishedCount)
	}
	startCounts := map[uint32]uint64{}
	for _, node := range start.Nodes {
		startCounts[node.ID] = node.Counters[receivedBytesCounter]
	}
	var receivedBytes, storedBytes, replicaCount float64
	for _, node := range s.Nodes {
		if count := node.Counters[receivedBytesCounter]; node.RepairingCount+node.IncomingCount+node.ArrivedCount > 0 {
			receivedBytes += float64(count - min(count, startCounts[node.ID]))
		}
		storedBytes += float64(node.TableBytes + node.MemtableBytes)
		replicaCount += float64(node.ReplicaCount)
	}
	if receivedBytes > 0 && replicaCount > 0 {
		ratio = max(ratio, float64(s.Repair.CopyCount+s.Repair.IncomingCount)*storedBytes/replicaCount/receivedBytes)
	}
	s.Repair.SecondsLeft = int(math.Ceil(ratio * elapsed.Seconds()))
}
