package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// recoverySurvey adds the stores that an earlier recovery has excluded to a survey. They
// are no voters, but have the most recent logs if they served while that recovery was incomplete.
type recoverySurvey struct {
	*cluster.Survey
	// candidates is indexed by shard ID.
	candidates [][]candidate
	// unfencedNodes still run an excluded store.
	unfencedNodes []*nodev1.NodeDescriptor
	// emptyNodes are shown as running, but have yet to join.
	emptyNodes []*nodev1.NodeDescriptor
}

// takeRecoverySurvey also polls the nodes that only the fenced stores know. They may have joined since the fence was planned.
// It polls the addresses of removed lost nodes too.
func takeRecoverySurvey(ctx context.Context, client *cluster.Client) (*recoverySurvey, error) {
	survey := newRecoverySurvey(client.TakeCompleteSurvey(ctx))
	var unlisted []*nodev1.NodeDescriptor
	addIfUnlisted := func(descriptor *nodev1.NodeDescriptor) {
		hasAddress := func(other *nodev1.NodeDescriptor) bool { return other.ClientAddress == descriptor.ClientAddress }
		if !slices.ContainsFunc(survey.Topology.Nodes, hasAddress) && !slices.ContainsFunc(unlisted, hasAddress) {
			unlisted = append(unlisted, descriptor)
		}
	}
	for _, descriptor := range survey.Topology.Nodes {
		status := survey.Statuses[descriptor.Id]
		if status.GetIsFenced() && status.TopologyVersion > survey.Topology.Version {
			return nil, fmt.Errorf("node %d has topology version %d, but the survey has version %d", descriptor.Id, status.TopologyVersion, survey.Topology.Version)
		}
		if status.GetState() == nodev1.NodeStatus_STATE_STARTING && status.Node.GetId() != 0 && survey.Topology.FencesStore(status.Node.Id, status.Node.StoreId) {
			return nil, fmt.Errorf("node %d has a fenced store, which may have the most recent logs, and %w", descriptor.Id, errNodeStarting)
		}
		for _, former := range status.GetFormerNodes() {
			addIfUnlisted(former)
		}
	}
	for _, address := range survey.Topology.LostAddresses {
		addIfUnlisted(&nodev1.NodeDescriptor{ClientAddress: address})
	}
	statuses, failures := make([]*nodev1.NodeStatus, len(unlisted)), make([]error, len(unlisted))
	_ = cluster.RunAll(len(unlisted), func(index int) error {
		statuses[index], failures[index] = client.GetStatus(ctx, unlisted[index].ClientAddress, false)
		return nil
	})
	for index, descriptor := range unlisted {
		status := statuses[index]
		if status.GetState() == nodev1.NodeStatus_STATE_STARTING {
			failures[index] = errNodeStarting
		}
		if failures[index] == nil && status.ClusterId == survey.Topology.ClusterId {
			descriptor.Id = cmp.Or(descriptor.Id, status.Node.GetId())
			survey.addStore(descriptor, status)
		} else if failures[index] != nil && descriptor.Id != 0 && planner.FindNode(survey.Topology, descriptor.Id) == nil {
			survey.Failures[descriptor.Id] = failures[index]
		}
	}
	return survey, ctx.Err()
}

func newRecoverySurvey(base *cluster.Survey) *recoverySurvey {
	survey := &recoverySurvey{Survey: base, candidates: make([][]candidate, len(base.Shards))}
	for _, descriptor := range base.Topology.Nodes {
		if status := base.Statuses[descriptor.Id]; status != nil {
			survey.addStore(descriptor, status)
		}
	}
	return survey
}

// addStore adds a store's replicas to the candidates. It shows a running store that is excluded as fenced.
func (s *recoverySurvey) addStore(descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) {
	if s.Topology.FencesStore(status.Node.GetId(), status.Node.GetStoreId()) && status.TopologyVersion < s.Topology.Version &&
		(status.State == nodev1.NodeStatus_STATE_ACTIVE || status.State == nodev1.NodeStatus_STATE_STOPPING) {
		status.State, status.IsFenced, s.unfencedNodes = nodev1.NodeStatus_STATE_DAMAGED, true, append(s.unfencedNodes, descriptor)
		for index := range s.Shards {
			report := &s.Shards[index]
			report.Replicas = slices.DeleteFunc(report.Replicas, func(replica planner.Replica) bool { return slices.Contains(status.Replicas, replica.Status) })
		}
	}
	if !status.IsFenced && (planner.FindNode(s.Topology, descriptor.Id) != descriptor || !planner.IsServing(descriptor, status)) {
		return
	}
	for _, replica := range status.Replicas {
		if int(replica.ShardId) >= len(s.Shards) {
			continue
		}
		s.candidates[replica.ShardId] = append(s.candidates[replica.ShardId], newCandidate(descriptor, status, replica))
		if report := &s.Shards[replica.ShardId]; replica.Membership.GetVersion() > report.Membership.GetVersion() {
			report.Membership = replica.Membership
		}
	}
}

// stopUnfencedStores returns nil only if there are none. Their logs may still grow, so the plan needs a new survey.
func (s *recoverySurvey) stopUnfencedStores(ctx context.Context, client *cluster.Client) error {
	if len(s.unfencedNodes) == 0 {
		return nil
	}
	if err := changeNodes(ctx, client, s.unfencedNodes, func(ctx context.Context, node nodev1.NodeClient, _ *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		if status, err := node.GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true}); err != nil || status.State == nodev1.NodeStatus_STATE_DAMAGED {
			return nil, err
		}
		return node.SetTopology(ctx, s.Topology)
	}); err != nil {
		return err
	}
	return fmt.Errorf("%d nodes have not reported the fence of an earlier recovery yet", len(s.unfencedNodes))
}
