package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/node/transfer"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The recover command plans from a survey, and its steps may arrive any time later. A
// store executes a step only if no other recovery has begun on it, and its replicas are
// as the survey found them. The recovery ID is not stored, so a restart ends a recovery too.

// errConditionFailed reports a step whose plan is outdated. Repeating the step cannot succeed.
var errConditionFailed = errors.New("the store has changed since the command planned this step")

// recoveryGuard keeps the steps of two recoveries from interleaving.
type recoveryGuard struct {
	// recoveryID changes only while all of stepSlots are held.
	recoveryID atomic.Uint64
	stepSlots  *semaphore.Weighted
	// largestShardBytes is measured when a recovery begins, because that may read tables.
	largestShardBytes atomic.Uint64
}

func newRecoveryGuard() *recoveryGuard {
	return &recoveryGuard{stepSlots: semaphore.NewWeighted(transfer.MaxCount)}
}

// beginRecovery waits for the steps in progress, so a status with recoveryID shows their results.
func (g *recoveryGuard) beginRecovery(ctx context.Context, recoveryID uint64) error {
	if err := g.stepSlots.Acquire(ctx, transfer.MaxCount); err != nil {
		return err
	}
	defer g.stepSlots.Release(transfer.MaxCount)
	g.recoveryID.Store(max(recoveryID, g.recoveryID.Load()))
	return g.checkRecoveryID(recoveryID)
}

func (g *recoveryGuard) checkRecoveryID(expectedID uint64) error {
	switch actualID := g.recoveryID.Load(); actualID {
	case expectedID:
		return nil
	case 0:
		return fmt.Errorf("%w: the node has restarted", errConditionFailed)
	default:
		return fmt.Errorf("%w: another recover command has begun, with recovery ID %d, expected %d", errConditionFailed, actualID, expectedID)
	}
}

// runStep runs step if condition is nil or has the current recovery ID.
func (g *recoveryGuard) runStep(ctx context.Context, condition *nodev1.RecoveryCondition, step func() error) error {
	if condition == nil {
		return step()
	}
	if err := g.stepSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.stepSlots.Release(1)
	if err := g.checkRecoveryID(condition.RecoveryId); err != nil {
		return err
	}
	return step()
}

// checkReplicaPosition returns an error if the shard has a replica that differs from that in
// condition, which may be nil. An absent replica passes, because it has nothing to lose.
func (w *worker) checkReplicaPosition(condition *nodev1.RecoveryCondition, shard uint32) error {
	hosted := w.shards[shard]
	if hosted == nil {
		return nil
	}
	if !hosted.suspended {
		// Processing brings the replica's view of its log up to date.
		w.processReplica(hosted)
	}
	actual, expected := hosted.GetStatus().GetPosition(), condition.GetReplicas()[shard]
	if !actual.EqualVT(expected) {
		return fmt.Errorf("%w: shard %d has replica %d with last index %d and last term %d, expected replica %d with %d and %d", errConditionFailed,
			shard, actual.ReplicaId, actual.LastIndex, actual.LastTerm, expected.GetReplicaId(), expected.GetLastIndex(), expected.GetLastTerm())
	}
	return nil
}

func (v *service) BeginRecovery(ctx context.Context, request *nodev1.BeginRecoveryRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.StoreId != s.identity.StoreId {
			return nil, fmt.Errorf("%w: store ID %016x, expected %016x", errConditionFailed, s.identity.StoreId, request.StoreId)
		}
		s.recovery.largestShardBytes.Store(s.engine.GetLargestRawShardSize())
		return &nodev1.Empty{}, s.recovery.beginRecovery(ctx, request.RecoveryId)
	})
}
