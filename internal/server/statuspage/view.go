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
	// hotFactor is the multiple of the mean request rate above which a shard is hot.
	hotFactor = 4
)

// health is the state of a shard. A higher value is more urgent.
type health int

const (
	healthy health = iota
	moving
	pinning
	underReplicated
	damaged
	throttled
	leaderless
	healthCount
)

func (h health) String() string {
	return [healthCount]string{"healthy", "moving", "pinning", "under-replicated", "damaged", "throttled", "leaderless"}[h]
}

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
	Health health
	IsHot  bool
}

type healthGroup struct {
	Health     health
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
	HealthGroups                       [healthCount]healthGroup
	WorstHealth                        health
}

func newView(servingNodeID uint32, earlier, later sample) *view {
	status := later.survey.GetStatus()
	v := &view{Status: status, ServingNodeID: servingNodeID, Time: later.startTime.UTC(), Interval: later.startTime.Sub(earlier.startTime)}
	for _, shard := range status.Shards {
		v.Shards = append(v.Shards, shardView{ShardStatus: shard})
	}
	for _, summary := range status.Nodes {
		v.addNode(summary, earlier.survey.Statuses[summary.ID], later.survey.Statuses[summary.ID])
	}
	slices.SortStableFunc(v.Nodes, func(a, b nodeView) int { return cmp.Compare(b.getUrgency(), a.getUrgency()) })
	v.classifyShards()
	v.HotShards = selectShards(v.Shards[1:], shardView.getTotal)
	v.UnhealthyShards = selectShards(v.Shards, func(shard shardView) float64 { return float64(shard.Health) })
	return v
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
	row := nodeView{NodeStatus: summary, NeedsAttention: !summary.Ready || summary.Problem != "" || summary.SlowReason != "" || summary.PlacementState != "active"}
	if earlier != nil && later != nil {
		row.rates = v.addReplicaRates(earlier.Replicas, later.Replicas)
		for _, target := range []*latencies{&row.latencies, &v.latencies} {
			target.WriteLatency.addCounters(node.WriteLatencyPrefix, earlier.Counters, later.Counters)
			target.ReadLatency.addCounters(node.ReadLatencyPrefix, earlier.Counters, later.Counters)
			target.SyncLatency.addCounters(node.SyncLatencyPrefix, earlier.Counters, later.Counters)
		}
		v.RefusalRate += v.computeRate(earlier.Counters["refused_requests"], later.Counters["refused_requests"])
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

func (v *view) classifyShards() {
	status := v.Status
	var damagedShards []uint32
	for _, replica := range status.DamagedReplicas {
		damagedShards = append(damagedShards, replica.ShardID)
	}
	for state, shardIDs := range [healthCount][]uint32{
		moving: status.MovingShards, pinning: status.PinningShards, underReplicated: status.UnderReplicatedShards,
		damaged: damagedShards, throttled: status.ThrottledShards, leaderless: status.LeaderlessShards,
	} {
		v.HealthGroups[state].Health = health(state)
		for _, id := range shardIDs {
			v.Shards[id].Health, v.WorstHealth = health(state), health(state)
		}
	}
	for id := range v.Shards {
		shard := &v.Shards[id]
		shard.IsHot = shard.getTotal() > hotFactor*v.getTotal()/float64(status.ShardCount)
		v.HealthGroups[shard.Health].ShardCount++
	}
}

// selectShards returns the few shards with the highest scores above 0.
func selectShards(shards []shardView, getScore func(shardView) float64) []shardView {
	selected := slices.DeleteFunc(slices.Clone(shards), func(shard shardView) bool { return getScore(shard) == 0 })
	slices.SortStableFunc(selected, func(a, b shardView) int { return cmp.Compare(getScore(b), getScore(a)) })
	return selected[:min(len(selected), listedShardCount)]
}
