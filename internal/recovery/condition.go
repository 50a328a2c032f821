package recovery

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A recovery gives every running store its ID, and executes only a plan from a survey in which
// all of them report that ID. No step of another recovery can follow that survey, so a shard
// never gets parts of two memberships of which the older one can still form a majority.

// chooseRecoveryID exceeds the IDs in the survey. Its random part separates two commands that saw the same ones.
func chooseRecoveryID(survey *cluster.Survey) (recoveryID uint64) {
	for _, nodeStatus := range survey.Statuses {
		recoveryID = max(recoveryID, nodeStatus.RecoveryId)
	}
	return recoveryID + 1 + rand.Uint64N(math.MaxUint32)
}

// beginOnStores sends the recovery's ID to the stores that did not report it. It
// returns nil only if there are none, because otherwise the plan needs a new survey.
func (r *Recovery) beginOnStores(ctx context.Context, client *cluster.Client) error {
	serving := r.listServingNodes()
	pending := slices.DeleteFunc(slices.Clone(serving), func(descriptor *nodev1.NodeDescriptor) bool {
		return r.survey.Statuses[descriptor.Id].RecoveryId == r.recoveryID
	})
	if len(pending) == 0 {
		return nil
	}
	if err := changeNodes(ctx, client, pending, func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.BeginRecovery(ctx, &nodev1.BeginRecoveryRequest{StoreId: descriptor.StoreId, RecoveryId: r.recoveryID})
	}); err != nil {
		return retry.MarkPermanent(fmt.Errorf("begin the recovery: %w", err))
	}
	// A node that keeps restarting must not extend the timeout.
	err := fmt.Errorf("%d nodes have not reported recovery ID %d yet", len(pending), r.recoveryID)
	if len(pending) == len(serving) {
		return cluster.MarkProgress(err)
	}
	return err
}

func (r *Recovery) listServingNodes() (descriptors []*nodev1.NodeDescriptor) {
	for _, descriptor := range r.survey.Topology.Nodes {
		if planner.IsServing(descriptor, r.survey.Statuses[descriptor.Id]) {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// newCondition returns what the survey found of the shards on a node.
func (r *Recovery) newCondition(nodeID uint32, shards ...Shard) *nodev1.RecoveryCondition {
	condition := &nodev1.RecoveryCondition{RecoveryId: r.recoveryID, Replicas: make(map[uint32]*nodev1.ReplicaPosition)}
	for _, shard := range shards {
		for _, replica := range r.survey.Shards[shard.ShardID].Replicas {
			if replica.NodeID == nodeID {
				condition.Replicas[shard.ShardID] = replica.Status.GetPosition()
			}
		}
	}
	return condition
}

func changeNodes(ctx context.Context, client *cluster.Client, descriptors []*nodev1.NodeDescriptor,
	change func(context.Context, nodev1.NodeClient, *nodev1.NodeDescriptor) (*nodev1.Empty, error),
) error {
	return cluster.RunAll(len(descriptors), func(index int) error {
		descriptor := descriptors[index]
		if err := client.ChangeNode(ctx, descriptor.ClientAddress, func(ctx context.Context, node nodev1.NodeClient) (*nodev1.Empty, error) {
			response, err := change(ctx, node, descriptor)
			return response, cluster.MarkFinalRefusal(err)
		}); err != nil {
			return fmt.Errorf("node %d: %w", descriptor.Id, err)
		}
		return nil
	})
}
