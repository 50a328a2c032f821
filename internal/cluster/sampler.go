package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// sampleInterval separates the first two polls of a Sampler, and repairSampleInterval does so during a repair.
	sampleInterval       = 250 * time.Millisecond
	repairSampleInterval = time.Second
	// maxSampleInterval is the longest time over which rates are averaged.
	maxSampleInterval = 15 * time.Second
	// electionPollCount further polls, at intervals that double from sampleInterval, give an election 3.75 s.
	electionPollCount = 4
)

// Sample is one poll of all nodes.
type Sample struct {
	Survey *Survey
	Status *Status
	Time   time.Time
}

// Sampler adds to a Status what takes several polls: request rates, the time that a repair has left, and the
// difference between an election and an outage. The zero value is ready. It is not safe for concurrent use.
type Sampler struct {
	previous Sample
	// repairStart is the last sample in which the remaining work of the repair has grown.
	repairStart Sample
}

// SampleStatus returns the first status of a Sampler.
func (c *Client) SampleStatus(ctx context.Context) (*Status, error) {
	_, later, err := new(Sampler).TakeSample(ctx, c)
	return later.Status, err
}

// TakeSample returns the present state, and the earlier sample that its rates refer to.
func (s *Sampler) TakeSample(ctx context.Context, client *Client) (earlier, later Sample, err error) {
	poller := poller{client: client, timeouts: map[string]error{}}
	earlier = s.previous
	var failedShards []uint32
	if time.Since(earlier.Time) <= maxSampleInterval && earlier.Status.ClusterID == client.GetTopology().ClusterId {
		failedShards = earlier.Status.LeaderlessShards
	} else {
		earlier = poller.pollNodes(ctx)
		earlier.Status = earlier.Survey.GetStatus()
		s.repairStart = earlier
		interval := sampleInterval
		if earlier.Status.Repair != nil {
			interval = repairSampleInterval
		}
		_ = clock.Sleep(ctx, interval-time.Since(earlier.Time))
	}
	later = poller.waitForElections(ctx, poller.pollNodes(ctx), failedShards)
	later.Status = later.Survey.GetStatus()
	later.Status.rankByRate(earlier.Status, later.Time.Sub(earlier.Time))
	if later.Status.Repair.getRemainingCount() > earlier.Status.Repair.getRemainingCount() {
		s.repairStart = later
	} else if later.Status.Repair != nil {
		later.Status.estimateTimeLeft(s.repairStart.Status, later.Time.Sub(s.repairStart.Time))
	}
	later.Status.AssessHealth()
	if ctx.Err() != nil {
		// A canceled poll reports every node as unreachable.
		return Sample{}, Sample{}, ctx.Err()
	}
	s.previous = later
	return earlier, later, nil
}

// poller makes the polls of one TakeSample, and waits only once for a node that does not answer.
type poller struct {
	client *Client
	// timeouts is keyed by client address.
	timeouts map[string]error
}

// pollNodes leaves Sample.Status nil.
func (p *poller) pollNodes(ctx context.Context) Sample {
	startTime := time.Now()
	getStatus := func(ctx context.Context, address string, omitReplicas bool) (*nodev1.NodeStatus, error) {
		if err := p.timeouts[address]; err != nil {
			return nil, err
		}
		return p.client.GetStatus(ctx, address, omitReplicas)
	}
	survey := takeSurvey(ctx, p.client.Connections, p.client.GetTopology(), getStatus)
	p.client.offerTopology(survey.Topology)
	for id, err := range survey.Failures {
		if isPollTimeout(err) {
			p.timeouts[survey.GetAddress(id)] = err
		}
	}
	survey.targets = p.fetchTargets(ctx, survey)
	return Sample{Survey: survey, Time: startTime}
}

// fetchTargets returns the moves that were pending at the time of survey, or nil if the controller does not answer.
func (p *poller) fetchTargets(ctx context.Context, survey *Survey) map[uint32]*nodev1.Placement {
	report := &survey.Shards[keyspace.MetadataShard]
	if !report.HasConfirmedLeader() {
		return nil
	}
	ctx, cancel := WithRunningTimeout(ctx, statusTimeout)
	defer cancel()
	admin := adminv1.NewAdminClient(addressConnection{p.client.Connections, survey.GetAddress(report.Leader.NodeID)})
	plan, err := admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
	if err != nil || len(plan.Topology.GetShards()) != len(survey.Shards) {
		return nil
	}
	// A target can also have been published since the survey, or change only the preferred leader.
	targets := map[uint32]*nodev1.Placement{}
	for id, published := range survey.Topology.Shards {
		if target := cmp.Or(plan.Targets[uint32(id)], plan.Topology.Shards[id]); !hasSameNodes(target, published) {
			targets[uint32(id)] = target
		}
	}
	return targets
}

// waitForElections polls again while a shard other than failedShards may be electing a leader. Nodes answer at different
// times, so a poll during a routine transfer finds no confirmed leader either. A shard that has had one keeps that report.
// Such a poll can also find voters that do not know the new leader yet, so those count only in two polls in a row.
func (p *poller) waitForElections(ctx context.Context, sample Sample, failedShards []uint32) Sample {
	previous := make([]planner.ShardReport, len(sample.Survey.Shards))
	for attempt := range electionPollCount {
		isWaiting := false
		for id := range sample.Survey.Shards {
			_, hasFailed := slices.BinarySearch(failedShards, uint32(id))
			report := &sample.Survey.Shards[id]
			isWaiting = isWaiting || !hasFailed && isElecting(report) || hasNewDisconnectedVoter(&previous[id], report)
		}
		if !isWaiting || clock.Sleep(ctx, sampleInterval<<attempt) != nil {
			break
		}
		next := p.pollNodes(ctx)
		for id, report := range sample.Survey.Shards {
			later := &next.Survey.Shards[id]
			if (isElecting(later) || hasNewDisconnectedVoter(&report, later)) && report.HasConfirmedLeader() &&
				next.Survey.GetAddress(report.Leader.NodeID) != "" && hasSameNodes(sample.Survey.Topology.Shards[id], next.Survey.Topology.Shards[id]) {
				*later = report
			}
		}
		previous, sample = sample.Survey.Shards, next
	}
	return sample
}

func hasSameNodes(a, b *nodev1.Placement) bool {
	return placement.GetCopysetKey(a.NodeIds) == placement.GetCopysetKey(b.NodeIds)
}

func hasNewDisconnectedVoter(earlier, later *planner.ShardReport) bool {
	return slices.ContainsFunc(listDisconnectedNodes(later), func(nodeID uint32) bool { return !slices.Contains(listDisconnectedNodes(earlier), nodeID) })
}

// isElecting reports whether a shard has no confirmed leader, although a majority of its voters can elect one.
func isElecting(report *planner.ShardReport) bool {
	return !report.HasConfirmedLeader() && planner.HasMajority(report.Membership, func(voter *nodev1.Member) bool {
		replica := report.FindReplica(voter)
		return replica != nil && replica.WaitReason == "" && replica.Divergence == ""
	})
}

// rankByRate ranks the hottest shards by their request rate. In an idle cluster they stay ranked by their counts.
func (s *Status) rankByRate(earlier *Status, elapsed time.Duration) {
	for id := range s.Shards {
		// A replica that restarts or leaves takes its counts with it.
		count := s.Shards[id].getRequestCount()
		s.Shards[id].RequestsPerSecond = uint64(float64(count-min(count, earlier.Shards[id].getRequestCount())) / elapsed.Seconds())
	}
	if hottest := RankShards(s.Shards[1:], func(shard ShardStatus) uint64 { return shard.RequestsPerSecond }); len(hottest) > 0 {
		s.HottestShards = hottest
	}
}
