package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// checksumTimeout bounds one attempt to get a replica's throttled checksum of one shard.
const checksumTimeout = 30 * time.Minute

var errDiverged = errors.New("the shard has stopped, because its replicas have diverged")

// Verdict is the result of comparing one shard's replicas.
type Verdict string

// The verdicts.
const (
	VerdictConsistent Verdict = "consistent"
	VerdictDivergent  Verdict = "divergent"
	// VerdictIncomplete: some voter gave no checksum, and the others agree.
	VerdictIncomplete Verdict = "incomplete"
)

// ReplicaChecksum is one voter's part of a Verification.
type ReplicaChecksum struct {
	NodeID      uint32 `json:"node_id"`
	ReplicaID   uint64 `json:"replica_id"`
	Checksum    string `json:"checksum,omitempty"`
	RecordCount uint64 `json:"record_count"`
	// Divergent is true if a majority of the voters agrees on another checksum.
	Divergent bool `json:"divergent,omitempty"`
	// Removed is true once the divergent replica has left the membership. The
	// controller then copies a new one.
	Removed bool   `json:"removed,omitempty"`
	Error   string `json:"error,omitempty"`

	// isRetryable is true if the node runs but gave no checksum, as after a
	// move, a snapshot, a restart or a concurrent comparison.
	isRetryable bool
}

// Verification is the comparison of one shard's voters at one log index.
type Verification struct {
	ShardID  uint32            `json:"shard_id"`
	Index    uint64            `json:"index"`
	Verdict  Verdict           `json:"verdict"`
	Replicas []ReplicaChecksum `json:"replicas"`
	Error    string            `json:"error,omitempty"`
	// refusal is set if the caller may not verify any shard.
	refusal error
}

// VerifyShards calls VerifyShard for distinct shards, one at a time per node. Once it has
// waited in vain for one shard's leader, it waits for no other shard that has none at that time.
func (c *Client) VerifyShards(ctx context.Context, shardIDs []uint32, onProgress ProgressFunc) ([]Verification, error) {
	shards := c.GetTopology().Shards
	for _, shardID := range shardIDs {
		if err := CheckShardID(c.GetTopology(), shardID); err != nil {
			return nil, err
		}
	}
	results := make([]Verification, len(shardIDs))
	getNodeIDs := func(shardID uint32) []uint32 { return shards[shardID].NodeIds }
	var surveyAfterTimeout atomic.Pointer[Survey]
	err := ForEachShard(ctx, shardIDs, getNodeIDs, 1, onProgress, func(ctx context.Context, shardID uint32) error {
		result := &results[slices.Index(shardIDs, shardID)]
		if survey := surveyAfterTimeout.Load(); survey != nil && isWaitingForLeader(&survey.Shards[shardID]) {
			*result = Verification{ShardID: shardID, Verdict: VerdictIncomplete, Error: fmt.Sprintf("shard %d has no reachable leader", shardID)}
		} else if *result = c.VerifyShard(ctx, shardID); result.refusal == nil && result.Verdict == VerdictIncomplete && result.Error != "" {
			surveyAfterTimeout.Store(c.TakeSurvey(ctx))
		}
		return result.refusal
	})
	return results, err
}

// isWaitingForLeader excludes a diverged shard, whose verification ends at once.
func isWaitingForLeader(report *planner.ShardReport) bool {
	return report.Leader.Status == nil && !slices.ContainsFunc(report.Replicas, func(replica planner.Replica) bool { return replica.Status.Divergence != "" })
}

// VerifyShard compares the checksums of a shard's voters, and removes those
// that differ from a majority. Without a majority it removes nothing.
func (c *Client) VerifyShard(ctx context.Context, shardID uint32) Verification {
	var result Verification
	// The result describes the failure of the last attempt.
	_ = Retry(ctx, func() error {
		result = c.compareReplicas(ctx, shardID)
		index := slices.IndexFunc(result.Replicas, func(replica ReplicaChecksum) bool { return replica.isRetryable })
		if result.Verdict != VerdictIncomplete || index < 0 {
			return nil
		}
		return fmt.Errorf("checksum of shard %d on node %d: %s", shardID, result.Replicas[index].NodeID, result.Replicas[index].Error)
	})
	for index := range result.Replicas {
		if replica := &result.Replicas[index]; replica.Divergent {
			err := c.removeReplica(ctx, shardID, replica, result.Replicas)
			if replica.Removed = err == nil; err != nil {
				replica.Error = err.Error()
			}
			c.RequestRepair(ctx)
		}
	}
	return result
}

func (c *Client) compareReplicas(ctx context.Context, shardID uint32) Verification {
	result := Verification{ShardID: shardID, Verdict: VerdictIncomplete}
	err := c.callWithMembership(ctx, shardID, func(ctx context.Context, leader nodev1.NodeClient, replica *nodev1.ReplicaStatus) error {
		started, err := leader.StartChecksum(ctx, &nodev1.ShardRequest{ShardId: shardID})
		result.Index, result.Replicas = started.GetIndex(), nil
		for _, member := range replica.Membership.GetMembers() {
			if !member.Learner && !member.IsPlaceholder() {
				result.Replicas = append(result.Replicas, ReplicaChecksum{NodeID: member.NodeId, ReplicaID: member.ReplicaId})
			}
		}
		return err
	})
	if err != nil {
		if result.Error = err.Error(); errors.Is(err, errDiverged) {
			result.Verdict = VerdictDivergent
		} else if status.Code(err) == codes.PermissionDenied {
			result.refusal = fmt.Errorf("verify writes a log entry and may replace a replica: %w", err)
		}
		return result
	}
	_ = RunAll(len(result.Replicas), func(index int) error {
		replica := &result.Replicas[index]
		if checksum, isRunning, err := c.getChecksum(ctx, replica.NodeID, shardID, result.Index); err != nil {
			replica.Error, replica.isRetryable = err.Error(), isRunning && !retry.IsPermanent(err)
		} else {
			replica.Checksum, replica.RecordCount = fmt.Sprintf("%016x", checksum.Checksum), checksum.RecordCount
		}
		return nil
	})
	result.Verdict = classifyReplicas(result.Replicas)
	return result
}

func (c *Client) getChecksum(ctx context.Context, nodeID, shardID uint32, index uint64) (_ *nodev1.Checksum, isRunning bool, _ error) {
	topology := c.GetTopology()
	descriptor := planner.FindNode(topology, nodeID)
	if descriptor == nil {
		c.RefreshTopology(ctx, shardID)
		return nil, true, fmt.Errorf("node %d is not in topology version %d", nodeID, topology.Version)
	}
	nodeStatus, err := c.checkNode(ctx, topology, descriptor)
	if err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	checksum, err := c.GetNode(descriptor.ClientAddress).GetChecksum(ctx, &nodev1.GetChecksumRequest{ShardId: shardID, Index: index})
	if nodeStatus.IsDiskFull() {
		// A replica on a full disk may get no entries, so it would not reach a later index either.
		err = retry.MarkPermanent(err)
	}
	return checksum, nodeStatus.State == nodev1.NodeStatus_STATE_ACTIVE || nodeStatus.State == nodev1.NodeStatus_STATE_STARTING, err
}

// classifyReplicas marks the replicas that differ from a majority.
func classifyReplicas(replicas []ReplicaChecksum) Verdict {
	counts := make(map[string]int)
	for _, replica := range replicas {
		if replica.Checksum != "" {
			counts[replica.Checksum]++
		}
	}
	for checksum, count := range counts {
		if count == len(replicas) {
			return VerdictConsistent
		}
		if 2*count > len(replicas) {
			for index, replica := range replicas {
				replicas[index].Divergent = replica.Checksum != "" && replica.Checksum != checksum
			}
		}
	}
	if len(counts) > 1 {
		return VerdictDivergent
	}
	return VerdictIncomplete
}

// removeReplica commits the removal of a divergent replica. If that replica
// leads, leadership first moves to one of the majority.
func (c *Client) removeReplica(ctx context.Context, shardID uint32, divergent *ReplicaChecksum, replicas []ReplicaChecksum) error {
	successor := replicas[slices.IndexFunc(replicas, func(replica ReplicaChecksum) bool { return !replica.Divergent && replica.Checksum != "" })]
	return c.callWithMembership(ctx, shardID, func(ctx context.Context, leader nodev1.NodeClient, replica *nodev1.ReplicaStatus) error {
		if planner.FindMember(replica.Membership, divergent.NodeID).GetReplicaId() != divergent.ReplicaID {
			return nil
		}
		request := &nodev1.ChangeMembershipRequest{
			ShardId: shardID, ExpectedVersion: replica.Membership.Version, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: divergent.NodeID,
		}
		if replica.ReplicaId == divergent.ReplicaID {
			if _, err := leader.TransferLeadership(ctx, &nodev1.TransferLeadershipRequest{ShardId: shardID, NodeId: successor.NodeID}); err != nil {
				return err
			}
			// A preferred leader takes leadership back, so the removal must follow at once.
			if err := clock.Sleep(ctx, 20*time.Millisecond); err != nil {
				return err
			}
			leader = c.GetNode(planner.FindNode(c.GetTopology(), successor.NodeID).GetClientAddress())
		}
		_, err := leader.ChangeMembership(ctx, request)
		return err
	})
}

// callWithMembership is CallLeader for a call that needs the leader's status.
func (c *Client) callWithMembership(ctx context.Context, shardID uint32, call func(context.Context, nodev1.NodeClient, *nodev1.ReplicaStatus) error) error {
	return c.CallLeader(ctx, shardID, func(address string) error {
		nodeStatus, err := c.GetStatus(ctx, address, false)
		if err != nil {
			return err
		}
		for _, replica := range nodeStatus.Replicas {
			if replica.ShardId == shardID && replica.Divergence != "" {
				return retry.MarkPermanent(fmt.Errorf("%w: node %d reports: %s", errDiverged, nodeStatus.Node.GetId(), replica.Divergence))
			}
			if replica.ShardId == shardID && replica.WaitReason != "" {
				return errors.New(replica.WaitReason)
			}
			if replica.ShardId == shardID && replica.IsLeader {
				ctx, cancel := withChangeTimeout(ctx)
				defer cancel()
				return call(ctx, c.GetNode(address), replica)
			}
		}
		return errors.New("not the leader")
	})
}
