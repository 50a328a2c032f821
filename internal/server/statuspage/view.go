package statuspage

import (
	"cmp"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/node"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// listedShardCount is the length of the shard tables.
	listedShardCount = 8
	// linkedNodeCount is the number of other nodes to which a warning links.
	linkedNodeCount = 5
	// hotFactor is the multiple of the mean request rate above which a shard is hot.
	hotFactor = 4
	// A hot shard also has over minHotRequestCount requests in the interval. Uniform random keys exceed both limits with a probability below 1e-7.
	minHotRequestCount = 20
)

// rates are successful requests per second.
type rates struct{ WriteRate, ReadRate float64 }

func (r *rates) addRates(other rates) {
	r.WriteRate += other.WriteRate
	r.ReadRate += other.ReadRate
}

func (r rates) getTotal() float64 { return r.WriteRate + r.ReadRate }

// latencies are the durations that were observed between two samples.
type latencies struct{ WriteLatency, ReadLatency, SyncLatency histogram }

type nodeView struct {
	cluster.NodeStatus
	rates
	latencies
	// NeedsAttention is set unless the node is ready, active and without a problem.
	NeedsAttention bool
}

type shardView struct {
	cluster.ShardStatus
	rates
	IsHot bool
}

type stateGroup struct {
	State      cluster.ShardState
	ShardCount int
}

// view is the input of the template.
type view struct {
	Status        *cluster.Status
	ServingNodeID uint32
	Time          time.Time
	Interval      time.Duration
	rates
	latencies
	RefusalRate                          float64
	ReadyNodeCount                       int
	LogBytes, MaxReplayBytes, TableBytes uint64
	// Nodes lists those that need attention first. Shards is indexed by shard ID.
	Nodes                              []nodeView
	Shards, HotShards, UnhealthyShards []shardView
	StateGroups                        []stateGroup
	// OtherNodes are a few that answer, whose pages replace this one if the serving node fails.
	OtherNodes []cluster.NodeStatus
	// IsIsolated is set if the cluster has other nodes, and none of them answers.
	IsIsolated bool
}

func newView(servingNodeID uint32, earlier, later cluster.Sample) *view {
	status := later.Status
	v := &view{Status: status, ServingNodeID: servingNodeID, Time: later.Time.UTC(), Interval: later.Time.Sub(earlier.Time)}
	for _, shard := range status.Shards {
		v.Shards = append(v.Shards, shardView{ShardStatus: shard})
	}
	for _, summary := range status.Nodes {
		v.addNode(summary, earlier.Survey.Statuses[summary.ID], later.Survey.Statuses[summary.ID])
	}
	slices.SortStableFunc(v.Nodes, func(a, b nodeView) int { return cmp.Compare(b.getUrgency(), a.getUrgency()) })
	v.groupShards()
	v.selectOtherNodes(later.Survey)
	v.HotShards = slices.DeleteFunc(slices.Clone(v.Shards[1:]), func(shard shardView) bool { return shard.getTotal() == 0 })
	slices.SortStableFunc(v.HotShards, func(a, b shardView) int { return cmp.Compare(b.getTotal(), a.getTotal()) })
	v.HotShards = v.HotShards[:min(len(v.HotShards), listedShardCount)]
	for _, shard := range status.ListWorstShards(listedShardCount) {
		v.UnhealthyShards = append(v.UnhealthyShards, v.Shards[shard.ID])
	}
	return v
}

// selectOtherNodes prefers the nodes that answer. Consecutive nodes are usually in different zones.
func (v *view) selectOtherNodes(survey *cluster.Survey) {
	var silentNodes []cluster.NodeStatus
	for _, other := range v.Status.Nodes {
		switch {
		case other.ID == v.ServingNodeID:
		case survey.Statuses[other.ID] != nil:
			v.OtherNodes = append(v.OtherNodes, other)
		default:
			silentNodes = append(silentNodes, other)
		}
	}
	if v.OtherNodes == nil {
		v.OtherNodes, v.IsIsolated = silentNodes, silentNodes != nil
	}
	v.OtherNodes = v.OtherNodes[:min(len(v.OtherNodes), linkedNodeCount)]
}

func (n nodeView) getUrgency() int {
	if n.NeedsAttention {
		return 1
	}
	return 0
}

// addNode adds a node's row, and its share of the totals. earlier and later are
// nil if the node did not answer.
func (v *view) addNode(summary cluster.NodeStatus, earlier, later *nodev1.NodeStatus) {
	row := nodeView{NodeStatus: summary, NeedsAttention: !summary.Ready || summary.Problem != "" || summary.SlowReason != "" ||
		summary.PlacementState != "active" || summary.RepairingCount > 0}
	if earlier != nil && later != nil {
		row.rates = v.addReplicaRates(earlier.Replicas, later.Replicas)
		for _, target := range []*latencies{&row.latencies, &v.latencies} {
			target.WriteLatency.addCounters(node.WriteLatencyPrefix, earlier.Counters, later.Counters)
			target.ReadLatency.addCounters(node.ReadLatencyPrefix, earlier.Counters, later.Counters)
			target.SyncLatency.addCounters(node.SyncLatencyPrefix, earlier.Counters, later.Counters)
		}
		for _, name := range []string{node.OverloadCounter, node.UnavailableCounter} {
			v.RefusalRate += v.computeRate(earlier.Counters[name], later.Counters[name])
		}
	}
	if summary.Ready {
		v.ReadyNodeCount++
	}
	v.addRates(row.rates)
	v.LogBytes += summary.LogBytes
	v.TableBytes += summary.TableBytes
	v.MaxReplayBytes = max(v.MaxReplayBytes, summary.ReplayBytes)
	v.Nodes = append(v.Nodes, row)
}

// addReplicaRates adds one node's rates to its data shards, and returns their
// sum. It compares replica by replica, because counts leave with their replica.
func (v *view) addReplicaRates(earlier, later []*nodev1.ReplicaStatus) (total rates) {
	earlierByShard := make(map[uint32]*nodev1.ReplicaStatus, len(earlier))
	for _, replica := range earlier {
		earlierByShard[replica.ShardId] = replica
	}
	for _, replica := range later {
		if previous := earlierByShard[replica.ShardId]; previous != nil && replica.ShardId != 0 && int(replica.ShardId) < len(v.Shards) {
			current := rates{v.computeRate(previous.WriteCount, replica.WriteCount), v.computeRate(previous.ReadCount, replica.ReadCount)}
			v.Shards[replica.ShardId].addRates(current)
			total.addRates(current)
		}
	}
	return total
}

func (v *view) computeRate(earlier, later uint64) float64 {
	return float64(computeIncrease(earlier, later)) / v.Interval.Seconds()
}

// computeIncrease takes a decrease for a restart from 0.
func computeIncrease(earlier, later uint64) uint64 {
	if later < earlier {
		return later
	}
	return later - earlier
}

func (v *view) groupShards() {
	counts := map[cluster.ShardState]int{}
	for id := range v.Shards {
		shard := &v.Shards[id]
		shard.IsHot = shard.getTotal() > max(hotFactor*v.getTotal()/float64(v.Status.ShardCount), minHotRequestCount/v.Interval.Seconds())
		counts[shard.State]++
	}
	for _, state := range cluster.ListShardStates() {
		if counts[state] > 0 {
			v.StateGroups = append(v.StateGroups, stateGroup{state, counts[state]})
		}
	}
}
