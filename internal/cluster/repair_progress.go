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

// RepairProgress covers the running nodes that lack some of the replicas that are placed on them.
type RepairProgress struct {
	NodeIDs []uint32 `json:"node_ids"`
	// CurrentCount of the PlacedCount replicas of those nodes are voters that have caught up.
	CurrentCount int `json:"current_count"`
	PlacedCount  int `json:"placed_count"`
	// CopyCount of the others are no voters yet, and are copied from other nodes.
	CopyCount int `json:"copy_count"`
	// SecondsLeft is an estimate by a Sampler, or 0 if it has seen no progress.
	SecondsLeft int `json:"seconds_left"`

	nodes []NodeStatus
}

// countPlacedReplicas adds the placement of a shard to nodes.
func (s *Survey) countPlacedReplicas(shardID uint32, liveVoterIDs []uint32, nodes map[uint32]*NodeStatus) {
	report := &s.Shards[shardID]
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
		} else if node.State == "active" && node.Problem == "" && report.HasConfirmedLeader() {
			node.RepairingCount++
			if member := planner.FindMember(report.Membership, id); member == nil || member.Learner || report.FindReplica(member) == nil {
				node.copyCount++
			}
		}
	}
}

// measureRepair returns nil if nothing is repaired.
func measureRepair(nodes []NodeStatus) *RepairProgress {
	repair := &RepairProgress{}
	for _, node := range nodes {
		if node.RepairingCount > 0 {
			repair.nodes, repair.NodeIDs = append(repair.nodes, node), append(repair.NodeIDs, node.ID)
			repair.PlacedCount += node.PlacedCount
			repair.CurrentCount += node.CurrentCount
			repair.CopyCount += node.copyCount
		}
	}
	if repair.nodes == nil {
		return nil
	}
	return repair
}

func (r *RepairProgress) getRemainingCount() int {
	if r == nil {
		return 0
	}
	return r.PlacedCount - r.CurrentCount
}

func (r *RepairProgress) listProblems() []Problem {
	if r == nil {
		return nil
	}
	summary := describeNodes(r.nodes, "is catching up", "are catching up")
	if r.CopyCount > 0 {
		summary = describeNodes(r.nodes, "is receiving replicas", "are receiving replicas")
	}
	detail := fmt.Sprintf("Current replicas: %d of %d (%d%%).", r.CurrentCount, r.PlacedCount, 100*r.CurrentCount/r.PlacedCount)
	if r.CopyCount > 0 {
		detail += fmt.Sprintf(" Still to copy from other nodes: %d.", r.CopyCount)
	}
	if r.SecondsLeft > 0 {
		detail += " Time left: about " + formatTimeLeft(r.SecondsLeft) + "."
	} else {
		detail += " Time left: unknown until there is progress."
	}
	return []Problem{{Severity: SeverityDegraded, Summary: summary, Details: []string{detail}}}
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
		if count := node.Counters[receivedBytesCounter]; node.RepairingCount > 0 {
			receivedBytes += float64(count - min(count, startCounts[node.ID]))
		}
		storedBytes += float64(node.TableBytes + node.MemtableBytes)
		replicaCount += float64(node.ReplicaCount)
	}
	if receivedBytes > 0 && replicaCount > 0 {
		ratio = max(ratio, float64(s.Repair.CopyCount)*storedBytes/replicaCount/receivedBytes)
	}
	s.Repair.SecondsLeft = int(math.Ceil(ratio * elapsed.Seconds()))
}
