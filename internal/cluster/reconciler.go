package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// Rounds are busyPollInterval apart while there is work. Without work or load they are
	// idlePollInterval apart, which sets the idle CPU use (journal/control-plane-scale.md).
	busyPollInterval = 500 * time.Millisecond
	idlePollInterval = 3 * time.Second
	// pollWait is how long a round waits for slow nodes. A later answer counts
	// in a later round.
	pollWait = 200 * time.Millisecond
	// planningDelay batches the actions that finish together into one planning pass.
	planningDelay = 2 * time.Millisecond
	// retryStep and maxRetryDelay shape the delay after a failed action. It
	// grows linearly, so a promotion follows the end of a snapshot closely.
	retryStep     = 5 * time.Millisecond
	maxRetryDelay = time.Second
	// failuresPerWarning is the number of consecutive failures of one shard's
	// actions, about a minute's worth, that is logged as a warning.
	failuresPerWarning = 150
)

type actionResult struct {
	action     planner.Action
	membership *nodev1.Membership
	err        error
}

// reconciler performs the I/O of a planner during one period of leadership. One
// goroutine owns the planner; each poll and action has a goroutine of its own.
type reconciler struct {
	*Controller
	connections *Connections
	tasks       *sync.WaitGroup
	planner     *planner.Planner
	stored      storedPlan
	// isConfirmed is true while the latest access to the plan succeeded.
	isConfirmed   bool
	finishedPolls []planner.Poll
	pollResults   chan planner.Poll
	actionResults chan actionResult
	// scopes holds the context of the actions in flight, by recipient.
	scopes map[uint32]actionScope
	// changeCounts holds each node's count of membership changes at its last poll.
	changeCounts map[uint32]uint64
}

type actionScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newReconciler(controller *Controller, connections *Connections, tasks *sync.WaitGroup, stored storedPlan) *reconciler {
	return &reconciler{
		Controller:    controller,
		connections:   connections,
		tasks:         tasks,
		planner:       planner.New(stored.plan, controller.config.ReplacementDelay),
		stored:        stored,
		pollResults:   make(chan planner.Poll),
		actionResults: make(chan actionResult),
		scopes:        make(map[uint32]actionScope),
		changeCounts:  make(map[uint32]uint64),
	}
}

func (r *reconciler) runRounds(ctx context.Context) {
	var (
		nextRound        = time.After(0)
		update, planning <-chan time.Time
		round            uint64
		awaitedCount     int
	)
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.roundRequests:
			if r.planner.RequestFullPoll(); update == nil {
				nextRound = time.After(0)
			}
		case <-nextRound:
			if !r.config.Node.IsMetadataLeader() {
				return
			}
			update = time.After(pollWait)
			polls := r.planner.StartRound()
			awaitedCount = len(polls)
			for _, poll := range polls {
				round = poll.Round
				r.tasks.Go(func() { r.pollNode(ctx, poll) })
			}
		case poll := <-r.pollResults:
			r.finishedPolls = append(r.finishedPolls, poll)
			if poll.Status == nil {
				r.cancelActions(poll.Node.Id)
			} else {
				r.detectMembershipChanges(poll)
			}
			if poll.Round == round && update != nil {
				if awaitedCount--; awaitedCount == 0 {
					update = time.After(0)
				}
			} else if update == nil && planner.NeedsRebuild(poll.Status) {
				// By the next round, the node may run with its intact store again, which this answer would replace.
				update = time.After(0)
			}
		case <-update:
			update = nil
			err := r.updatePlan(ctx)
			if r.isConfirmed = err == nil; err != nil && ctx.Err() == nil {
				r.config.Logger.Warn("cannot update the cluster plan", "error", err)
			}
			r.unsettledShards.Set(float64(r.planner.GetUnsettledCount()))
			r.startActions(ctx)
			nextRound = time.After(r.getPollInterval())
		case result := <-r.actionResults:
			r.planner.FinishAction(result.action, result.membership, result.err == nil)
			if planning == nil {
				planning = time.After(planningDelay)
			}
		case <-planning:
			planning = nil
			r.startActions(ctx)
		}
	}
}

func (r *reconciler) getPollInterval() time.Duration {
	switch {
	case r.isConfirmed && r.planner.AwaitsShardRates():
		return 0
	case !r.isConfirmed || !r.planner.IsIdle():
		return busyPollInterval
	case r.planner.IsUnderLoad():
		return planner.LoadPollInterval
	}
	return idlePollInterval
}

// detectMembershipChanges asks for the replicas after a change that an idle
// poll, which omits them, would not show.
func (r *reconciler) detectMembershipChanges(poll planner.Poll) {
	count := poll.Status.Counters["membership_changes"]
	if count != r.changeCounts[poll.Node.Id] && poll.OmitReplicas {
		r.planner.RequestFullPoll()
	}
	r.changeCounts[poll.Node.Id] = count
}

func (r *reconciler) pollNode(ctx context.Context, poll planner.Poll) {
	poll.Status, _ = r.connections.GetStatus(ctx, poll.Node.ClientAddress, poll.OmitReplicas)
	select {
	case r.pollResults <- poll:
	case <-ctx.Done():
	}
}

// updatePlan reads the plan after the polls have finished, as the planner
// requires, and commits the changes that they call for.
func (r *reconciler) updatePlan(ctx context.Context) error {
	polls := r.finishedPolls
	r.finishedPolls = nil
	stored, err := r.metadata.loadPlan(ctx, r.stored)
	if err != nil {
		r.planner.Discard(polls)
		return err
	}
	r.stored = stored
	r.planner.Update(stored.plan, polls, time.Now())
	if err := r.planner.CheckPlanIsCurrent(); err != nil {
		return err
	}
	if descriptor := r.planner.FindNewerTopology(); descriptor != nil {
		return r.rebasePlan(ctx, descriptor)
	}
	proposed := r.planner.ProposePlan(time.Now())
	if proposed = r.planner.RecordDowntimes(proposed, time.Now()); proposed == nil {
		return nil
	}
	if r.stored, err = r.metadata.storePlan(ctx, proposed, stored.version); err != nil {
		return err
	}
	for index, node := range proposed.Topology.Nodes {
		if !node.EqualVT(stored.plan.Topology.Nodes[index]) {
			r.config.Logger.Info("updated node", "node", node.Id, "state", formatState(node.State.String()), "store", node.StoreId,
				"peer_address", node.PeerAddress, "zone", node.Zone, "pending_moves", len(proposed.Targets))
		}
	}
	if spreadCount := len(listSpreadShards(proposed.Topology)); spreadCount != len(listSpreadShards(stored.plan.Topology)) {
		r.config.Logger.Info("rearranged leaders", "spread_shard_count", spreadCount, "saturation_rates", proposed.SaturationRates)
	}
	if movedCount := countPinnedMoves(stored.plan.Topology, proposed.Topology); movedCount > 0 {
		r.config.Logger.Info("moved leaders by load", "shard_count", movedCount)
	}
	if len(proposed.Targets) > 0 && len(stored.plan.Targets) == 0 {
		r.config.Logger.Info("planned moves", "shard_count", len(proposed.Targets))
	}
	r.planner.Update(proposed, nil, time.Now())
	return nil
}

// rebasePlan commits a plan that continues from the topology of a node.
func (r *reconciler) rebasePlan(ctx context.Context, source *nodev1.NodeDescriptor) error {
	current := r.stored.plan.Topology
	newer, err := fetchNewestTopology(ctx, r.connections, []string{source.ClientAddress}, current.ClusterId)
	if err != nil {
		return err
	}
	if newer.Version <= current.Version || planner.IsSuperseded(current.Version, newer.Version) {
		return fmt.Errorf("node %d has topology version %d, which does not continue the plan's version %d", source.Id, newer.Version, current.Version)
	}
	if r.stored, err = r.metadata.storePlan(ctx, planner.RebasePlan(r.stored.plan, newer), r.stored.version); err != nil {
		return err
	}
	r.config.Logger.Warn("continued the plan from a newer topology", "node", source.Id, "plan_version", current.Version, "topology_version", newer.Version)
	r.planner.Update(r.stored.plan, nil, time.Now())
	return nil
}

// countPinnedMoves returns the number of shards that get another preferred leader because of their load.
func countPinnedMoves(previous, next *nodev1.Topology) (count int) {
	for id, placed := range next.Shards {
		if placed.IsLeaderPinned && placed.NodeIds[0] != previous.Shards[id].NodeIds[0] {
			count++
		}
	}
	return count
}

func (r *reconciler) startActions(ctx context.Context) {
	if !r.isConfirmed {
		return
	}
	for _, action := range r.planner.StartActions() {
		scope, found := r.scopes[action.Recipient.Id]
		if !found {
			scope.ctx, scope.cancel = context.WithCancel(ctx)
			r.scopes[action.Recipient.Id] = scope
		}
		r.tasks.Go(func() {
			result := actionResult{action: action}
			result.membership, result.err = executeAction(scope.ctx, r.connections, action)
			if ctx.Err() != nil {
				return
			}
			r.recordResult(ctx, result)
			if result.err != nil || action.Kind == planner.TransferLeadership {
				_ = clock.Sleep(ctx, min(maxRetryDelay, retryStep*time.Duration(action.FailureCount+1)))
			}
			select {
			case r.actionResults <- result:
			case <-ctx.Done():
			}
		})
	}
}

// cancelActions releases the shards that wait for a node that failed a poll.
func (r *reconciler) cancelActions(nodeID uint32) {
	if scope, found := r.scopes[nodeID]; found {
		scope.cancel()
		delete(r.scopes, nodeID)
	}
}

func (r *reconciler) recordResult(ctx context.Context, result actionResult) {
	action, level := result.action, slog.LevelDebug
	attributes := []slog.Attr{slog.String("action", string(action.Kind)), slog.Uint64("node", uint64(action.NodeID))}
	if !action.Kind.IsNodeAction() {
		attributes = append(attributes, slog.Uint64("shard", uint64(action.ShardID)))
	}
	if result.err != nil {
		if action.Kind.IsNodeAction() || (action.FailureCount+1)%failuresPerWarning == 0 {
			level = slog.LevelWarn
		}
		r.config.Logger.LogAttrs(ctx, level, "controller action failed", append(attributes, slog.Any("error", result.err))...)
		return
	}
	if action.Kind == planner.Join || action.Kind == planner.EraseStore {
		level = slog.LevelInfo
	}
	r.actionCount.WithLabelValues(string(action.Kind)).Inc()
	r.config.Logger.LogAttrs(ctx, level, "controller action completed", attributes...)
}

// executeAction makes the call, and returns the reply of a membership change.
func executeAction(ctx context.Context, connections *Connections, action planner.Action) (membership *nodev1.Membership, err error) {
	if action.Refusal != nil {
		return nil, action.Refusal
	}
	timeout := changeTimeout
	if action.Kind == planner.VerifyShard {
		timeout = checksumTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := connections.GetNode(action.Recipient.ClientAddress)
	changeMembership := func(change nodev1.ChangeMembershipRequest_Action) (*nodev1.Membership, error) {
		return node.ChangeMembership(ctx, &nodev1.ChangeMembershipRequest{
			ShardId: action.ShardID, ExpectedVersion: action.Membership.Version, Action: change, NodeId: action.NodeID, StoreId: action.StoreID,
			FirstBoot: action.FirstBoot,
		})
	}
	switch action.Kind {
	case planner.AddLearner:
		return changeMembership(nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER)
	case planner.Promote:
		return changeMembership(nodev1.ChangeMembershipRequest_ACTION_PROMOTE)
	case planner.RemoveMember:
		return changeMembership(nodev1.ChangeMembershipRequest_ACTION_REMOVE)
	case planner.TransferLeadership:
		_, err = node.TransferLeadership(ctx, &nodev1.TransferLeadershipRequest{ShardId: action.ShardID, NodeId: action.NodeID})
	case planner.EraseReplica:
		_, err = node.EraseReplica(ctx, &nodev1.EraseReplicaRequest{ShardId: action.ShardID, Membership: action.Membership, ClusterId: action.Topology.ClusterId})
	case planner.VerifyShard:
		var started *nodev1.Checksum
		if started, err = node.StartChecksum(ctx, &nodev1.ShardRequest{ShardId: action.ShardID}); err == nil {
			checked := connections.GetNode(planner.FindNode(action.Topology, action.NodeID).ClientAddress)
			_, err = checked.GetChecksum(ctx, &nodev1.GetChecksumRequest{ShardId: action.ShardID, Index: started.Index, VerifiesFiles: true})
		}
	case planner.Join:
		// With the first topology, this completes an interrupted Initialize.
		bootstrap := action.Topology.Version == planner.BootstrapVersion
		_, err = node.Join(ctx, &nodev1.JoinRequest{Topology: action.Topology, NodeId: action.NodeID, Bootstrap: bootstrap})
	case planner.SetTopology:
		_, err = node.SetTopology(ctx, action.Topology)
	case planner.EraseStore:
		_, err = node.EraseStore(ctx, &nodev1.EraseStoreRequest{
			StoreId: action.StoreID, NodeStoreIds: planner.ListErasableStores(action.Topology, action.Recipient),
		})
	default:
		panic(fmt.Sprintf("unknown action %q", action.Kind))
	}
	return nil, err
}
