package node

import (
	"context"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/health"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// newHealthMonitor requires the workers.
func newHealthMonitor(s *store) *health.Monitor {
	config := health.Config{
		Logger: s.logger, NodeID: s.identity.NodeId, ShardCount: s.shardCount, ClientAddress: s.config.ClientAddress, Readers: s.readers,
		LoadTopology: s.node.LoadTopology, Dial: s.config.Dial, HasServed: s.hasServed.Load, CheckCredentials: s.config.CheckCredentials,
		GetCoreBusyTime: s.config.GetCoreBusyTime, GetMachineBusyTime: s.config.GetMachineBusyTime,
		FindOwnProcess: func(ctx context.Context, address string) error {
			return s.node.findCallerAt(ctx, address, rpc.Process{ID: s.config.ProcessID})
		},
		GetLogStall:  func() (time.Duration, error) { return s.log.GetStall() },
		IsDiskFull:   func() bool { return s.space.report.Load().isLow() },
		OnSaturation: func() { wakeup.Signal(s.node.saturationEvents) },
	}
	for _, w := range s.workers {
		config.Workers = append(config.Workers, &w.health)
	}
	return health.NewMonitor(config)
}

// checkHealth returns what peers should know about this node.
func (s *store) checkHealth() (flags transport.Flags) {
	wakeup.Signal(s.space.wake)
	flags = s.space.report.Load().flags
	hasChanged := s.health.UpdateFitness(s.stopping.Load())
	if hasChanged {
		s.postToAll(func(*worker) {})
	}
	// A transfer to a voter without a majority would only depose the leader. The node keeps the shards that it leads.
	if s.health.IsUnfit() || slices.ContainsFunc(s.workers, func(w *worker) bool { return w.lacksMajority.Load() }) {
		flags |= transport.FlagUnfit
	}
	missesVoter := slices.ContainsFunc(s.workers, func(w *worker) bool { return w.missesVoter.Load() })
	if missesVoter || s.health.IsReadingTables() || s.engine.IsLoadingFilters() {
		flags |= transport.FlagDeclinesLeadership
	}
	if s.isReady() {
		flags |= transport.FlagReady
	}
	if s.transport.GetElapsedMilli() < s.followerLagEnd.Load() {
		flags |= transport.FlagHasLaggingFollower
	}
	return flags
}

func (s *store) isReady() bool {
	for _, w := range s.workers {
		if !w.ready.Load() {
			return false
		}
	}
	return !s.lacksClusterTime()
}

// updateHealth runs at each tick of the worker.
func (w *worker) updateHealth(summary *tickSummary) {
	w.health.HasShards.Store(len(w.expectedShards) > 0)
	w.health.KnowsLeader.Store(slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool { return hosted.IsActive() && hosted.HasLeader() }))
	w.updateMajority(summary.followsWithoutMajority)
	w.missesVoter.Store(summary.missesVoter)
	w.health.LedDataShardCount.Store(uint32(summary.ledDataShardCount))
	w.health.FollowsMostShards.Store(2*summary.ledDataShardCount <= len(w.replicas))
	w.health.IsThrottled.Store(w.isLogThrottled() || w.flusher.total.exceedsPercent(w.flusher.totalLimit, throttledPercent))
	w.health.HasCompactionDebt.Store(w.GetCompactionProgress() != 0)
}

// updateMajority finds a follower without a majority, or a worker none of whose replicas has had one for a while, as after a start.
func (w *worker) updateMajority(followsWithoutMajority bool) {
	if !slices.ContainsFunc(w.replicas, (*hostedReplica).IsVoter) || slices.ContainsFunc(w.replicas, (*hostedReplica).HasLiveMajority) {
		w.majorityAt = w.now
	}
	w.lacksMajority.Store(followsWithoutMajority || w.now-w.majorityAt > transport.ResponseTimeout.Milliseconds())
}

// handOverLeadership returns when no other replica can take a leadership and
// the requests in progress are answered.
func (s *store) handOverLeadership() {
	s.stopping.Store(true)
	ctx, cancel := context.WithTimeout(s.ctx, progressTimeout/2)
	defer cancel()
	// The first pause lets the peers learn that this node is unfit.
	for pause, busy := 2*transport.TickInterval, true; busy && ctx.Err() == nil; pause = consensus.TickInterval {
		time.Sleep(pause)
		busy = false
		for _, w := range s.workers {
			workerBusy, _ := callWorker(ctx, w, func() (bool, error) { return w.isHandingOver(), nil })
			busy = busy || workerBusy
		}
	}
}
