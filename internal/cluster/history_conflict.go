package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ListConflictingReplicas returns the replicas whose shards wait for KeepHistory.
func (s *Survey) ListConflictingReplicas() []ShardProblem {
	return s.listProblems(func(replica *nodev1.ReplicaStatus) string {
		conflict, historyNumber := s.Topology.HistoryConflicts[replica.ShardId], replica.Membership.GetHistoryNumber()
		if conflict.GetKeptHistoryNumber() != 0 || !slices.Contains(conflict.GetHistoryNumbers(), historyNumber) {
			return ""
		}
		if len(replica.Membership.EarlierHistoryNumbers) == 0 {
			return fmt.Sprintf("history %d, which recover began", historyNumber)
		}
		return fmt.Sprintf("history %d, which trust-disks began at %s by a node's wall clock", historyNumber, formatTime(format.GetEpochTime(historyNumber).UnixMilli()))
	})
}

// getTrustNumber returns the highest Topology.TrustNumber of the nodes.
func (s *Survey) getTrustNumber() (trustNumber uint64) {
	for _, status := range s.Statuses {
		trustNumber = max(trustNumber, status.GetTrustNumber())
	}
	return trustNumber
}

// KeepHistory ends the conflict of a shard's histories, and waits for its leader. The writes of the other histories are lost.
func (c *Client) KeepHistory(ctx context.Context, shardID uint32, historyNumber uint64) error {
	plan, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.KeepHistory(ctx, &adminv1.KeepHistoryRequest{ShardId: shardID, HistoryNumber: historyNumber})
	})
	if err != nil {
		return err
	}
	return Retry(ctx, func() error {
		if report := c.TakeSurvey(ctx).Shards[shardID]; !report.HasConfirmedLeader() || plan.Topology.HistoryConflicts[shardID].Covers(report.Membership) {
			return fmt.Errorf(`history %d is kept, but shard %d has no leader yet: see "onelog status"`, historyNumber, shardID)
		}
		return nil
	})
}

func (s *adminService) KeepHistory(ctx context.Context, request *adminv1.KeepHistoryRequest) (*adminv1.Plan, error) {
	var survey *Survey
	return s.editPlan(ctx, 1, surveyInto(ctx, &survey), func(plan *adminv1.Plan) error {
		conflict := plan.Topology.HistoryConflicts[request.ShardId]
		switch {
		case !slices.Contains(conflict.GetHistoryNumbers(), request.HistoryNumber):
			return fmt.Errorf("history %d is not among the conflicting histories %v of shard %d", request.HistoryNumber, conflict.GetHistoryNumbers(), request.ShardId)
		case conflict.KeptHistoryNumber == request.HistoryNumber:
			return nil
		case conflict.KeptHistoryNumber != 0:
			return fmt.Errorf("shard %d has already kept history %d", request.ShardId, conflict.KeptHistoryNumber)
		case precedesRecovery(&survey.Shards[request.ShardId], request.HistoryNumber):
			return fmt.Errorf("history %d of shard %d comes from disks that precede a recovery, so it cannot be kept: "+
				"copy the data directories of its nodes if you need its writes, and keep the other history", request.HistoryNumber, request.ShardId)
		case !hasRunningMajority(&survey.Shards[request.ShardId], request.HistoryNumber):
			return fmt.Errorf("history %d of shard %d has no running majority of its voters: start their nodes with their data", request.HistoryNumber, request.ShardId)
		}
		conflict.KeptHistoryNumber = request.HistoryNumber
		plan.Topology.TrustNumber = format.ChooseNextTrustNumber(max(plan.Topology.TrustNumber, survey.getTrustNumber()), time.Now())
		return nil
	})
}

// findLatestMembership returns nil if no running replica has historyNumber.
func findLatestMembership(report *planner.ShardReport, historyNumber uint64) (latest *nodev1.Membership) {
	for _, replica := range report.Replicas {
		if membership := replica.Status.Membership; membership.GetHistoryNumber() == historyNumber && membership.IsLaterThan(latest) {
			latest = membership
		}
	}
	return latest
}

// precedesRecovery reports whether no epoch can raise the history above the shard's latest one.
func precedesRecovery(report *planner.ShardReport, historyNumber uint64) bool {
	latest := findLatestMembership(report, historyNumber)
	return latest != nil && planner.IsSuperseded(latest.Version, report.Membership.GetVersion())
}

func hasRunningMajority(report *planner.ShardReport, historyNumber uint64) bool {
	return planner.HasMajority(findLatestMembership(report, historyNumber), func(voter *nodev1.Member) bool {
		return report.FindReplica(voter).GetMembership().GetHistoryNumber() == historyNumber
	})
}
