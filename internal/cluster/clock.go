package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// acceptTimeout bounds one attempt's wait for cluster time to follow the nodes' step.
const acceptTimeout = 10 * time.Second

// AcceptWallClocks steps cluster time to the wall clocks, and returns a survey
// after the step. It changes nothing unless a majority of the nodes is running, and
// all running nodes' wall clocks agree.
func (c *Client) AcceptWallClocks(ctx context.Context) (*Survey, error) {
	return c.AcceptWallClocksWith(ctx, AcceptOptions{})
}

// AcceptOptions changes the checks of AcceptWallClocks.
type AcceptOptions struct {
	// EndsEarlyTTLs allows the step although nodes with late wall clocks or of release 992f56b7 may have started TTLs too early.
	EndsEarlyTTLs bool
}

// AcceptWallClocksWith is AcceptWallClocks with options.
func (c *Client) AcceptWallClocksWith(ctx context.Context, options AcceptOptions) (*Survey, error) {
	if err := Retry(ctx, func() error { return c.stepClusterTime(ctx, options) }); err != nil {
		return nil, err
	}
	return c.TakeSurvey(ctx), nil
}

// stepClusterTime is one attempt. Each compares the wall clocks again.
func (c *Client) stepClusterTime(ctx context.Context, options AcceptOptions) error {
	startTime := time.Now()
	survey := c.TakeSurvey(ctx)
	running := slices.DeleteFunc(slices.Clone(survey.Topology.Nodes), func(node *nodev1.NodeDescriptor) bool {
		return !planner.IsServing(node, survey.Statuses[node.Id])
	})
	if 2*len(running) <= len(survey.Topology.Nodes) {
		return fmt.Errorf("%d of %d nodes are running, expected a majority", len(running), len(survey.Topology.Nodes))
	}
	if err := checkWallClocks(survey, running); err != nil {
		if time.Since(startTime) > statusTimeout+retry.MinPause {
			return err // The nodes have read their clocks at different times.
		}
		return retry.MarkPermanent(err)
	}
	if err := checkPreviousRelease(survey, running); err != nil {
		return retry.MarkPermanent(err)
	}
	if err := checkEarlyTTLs(survey, running); err != nil && !options.EndsEarlyTTLs {
		return retry.MarkPermanent(err)
	}
	ctx, cancel := WithRunningTimeout(ctx, LimitAttemptTimeout(ctx, acceptTimeout))
	defer cancel()
	return RunAll(len(running), func(index int) error {
		node := running[index]
		_, err := c.GetNode(node.ClientAddress).AcceptWallClock(ctx, &nodev1.AcceptWallClockRequest{EndsEarlyTtls: options.EndsEarlyTTLs})
		if err == nil {
			err = clock.WaitUntil(ctx, confirmationInterval, func() error { return c.checkClusterTime(ctx, node.ClientAddress) })
		}
		if err != nil {
			return fmt.Errorf("accept the wall clock of node %d: %w", node.Id, err)
		}
		return nil
	})
}

func checkWallClocks(survey *Survey, nodes []*nodev1.NodeDescriptor) error {
	getWallClock := func(node *nodev1.NodeDescriptor) int64 { return survey.Statuses[node.Id].WallClockMs }
	if index := slices.IndexFunc(nodes, func(node *nodev1.NodeDescriptor) bool { return getWallClock(node) == 0 }); index >= 0 {
		return fmt.Errorf("node %d reports no wall clock; upgrade it first", nodes[index].Id)
	}
	compareWallClocks := func(a, b *nodev1.NodeDescriptor) int { return cmp.Compare(getWallClock(a), getWallClock(b)) }
	earliest, latest := slices.MinFunc(nodes, compareWallClocks), slices.MaxFunc(nodes, compareWallClocks)
	if !clock.IsAgreement(getWallClock(earliest), getWallClock(latest)) {
		return fmt.Errorf("the wall clock of node %d is %s, but that of node %d is %s; correct the wrong one first",
			earliest.Id, formatTime(getWallClock(earliest)), latest.Id, formatTime(getWallClock(latest)))
	}
	return nil
}

// checkPreviousRelease fails if a node of release 992f56b7 starts TTLs at a cluster time that a long outage may have left
// behind. A node that has outlasted the outage makes it do so, and the step would end those records early.
func checkPreviousRelease(survey *Survey, nodes []*nodev1.NodeDescriptor) error {
	for _, node := range nodes {
		status := survey.Statuses[node.Id]
		if lead := status.GetWallClockAheadMs(); status.MaxFormatVersion == format.PreviousVersion && !status.AwaitsAcceptClock && clock.MayFollowLongOutage(lead) {
			return fmt.Errorf("nothing was changed: node %d runs release 992f56b7, and starts TTLs %s before its wall clock, so they would end early: "+
				"upgrade all nodes, wait for your longest TTL, and repeat the command with --end-early-ttls", node.Id, (time.Duration(lead) * time.Millisecond).Round(time.Second))
		}
	}
	return nil
}

// checkEarlyTTLs fails if TTLs may have started before the time of the step. No record tells when its TTL has started, so
// only the operator knows when those have ended.
func checkEarlyTTLs(survey *Survey, nodes []*nodev1.NodeDescriptor) error {
	isRunning, awaitsStep := map[uint32]bool{}, false
	for _, node := range nodes {
		status := survey.Statuses[node.Id]
		if err := clock.CheckEarlyTTLs(node.Id, status.HasEarlyTtls, status.GetWallClockAheadMs()); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		if status.AwaitsAcceptClock && status.GetWallClockAheadMs() > clock.MaxDeviationMs {
			awaitsStep = true
		}
		isRunning[node.Id] = true
	}
	for shardID, placement := range survey.Topology.GetShards() {
		absentIDs := slices.DeleteFunc(slices.Clone(placement.NodeIds), func(nodeID uint32) bool { return isRunning[nodeID] })
		if awaitsStep && 2*len(absentIDs) > len(placement.NodeIds) {
			return fmt.Errorf("nothing was changed: nodes %v of shard %d are not running, and may have started TTLs with late wall clocks: "+
				"start them, or repeat the command with --end-early-ttls", absentIDs, shardID)
		}
	}
	return nil
}

func (c *Client) checkClusterTime(ctx context.Context, address string) error {
	status, err := c.GetStatus(ctx, address, true)
	if err == nil && !clock.IsAgreement(status.WallClockMs, int64(status.ClusterTimeMs)) {
		return fmt.Errorf("cluster time has not followed the wall clock %s", formatTime(status.WallClockMs))
	}
	return err
}

func formatTime(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }
