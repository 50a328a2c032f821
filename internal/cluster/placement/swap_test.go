package placement

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const maxSwapCount = 15

// drawZipfRates distributes 2,000,000 requests per second over the shards, from generatorCount disjoint sets of keys.
func drawZipfRates(seed uint64, shardCount, generatorCount int) []float64 {
	const hotKeyCount, hotShare, totalRate = 10_000, 0.6, 2e6
	random, rates := rand.New(rand.NewPCG(seed, 0)), make([]float64, shardCount+1)
	for range generatorCount {
		for rank := 1.0; rank <= hotKeyCount; rank++ {
			rates[1+random.IntN(shardCount)] += totalRate * hotShare / float64(generatorCount) / rank / (math.Log(hotKeyCount) + 0.577)
		}
	}
	for id := 1; id <= shardCount; id++ {
		rates[id] += totalRate * (1 - hotShare) / float64(shardCount)
	}
	return rates
}

// measureImbalance returns the highest request rate of a node's replicas, divided by the mean.
func measureImbalance(topology *nodev1.Topology, rates []float64) float64 {
	var total, highest float64
	byNode := map[uint32]float64{}
	for id := 1; id < len(rates); id++ {
		for _, nodeID := range topology.Shards[id].NodeIds {
			byNode[nodeID] += rates[id]
			total, highest = total+rates[id], max(highest, byNode[nodeID])
		}
	}
	return highest * float64(len(byNode)) / total
}

func applySwaps(topology *nodev1.Topology, rates []float64) (moveCount int) {
	targets := PlanSwaps(topology.Shards, ListCopysets(topology), ListCopysets(topology), rates, maxSwapCount)
	for id, target := range targets {
		topology.Shards[id] = target
	}
	return len(targets)
}

func newFleetTopology(t *testing.T, isConcentrated bool) *nodev1.Topology {
	return createTopology(t, Options{ShardCount: 1500, ReplicaCount: 5, Concentrate: isConcentrated}, 9, 9, 9, 9, 9)
}

func TestPlanSwaps_EvensOutZipfLoadsWithinTheLimitAndStops(t *testing.T) {
	for generatorCount, expectedImbalance := range map[int]float64{1: 1.25, 3: 1.11, 9: 1.11} {
		for seed := range uint64(5) {
			topology, rates := newFleetTopology(t, false), drawZipfRates(seed, 1500, generatorCount)
			before := measureImbalance(topology, rates)
			moveCount := applySwaps(topology, rates)
			after := measureImbalance(topology, rates)
			t.Logf("%d generators: %d moves change the imbalance from %.2f to %.2f", generatorCount, moveCount, before, after)
			require.LessOrEqual(t, moveCount, 2*maxSwapCount)
			require.LessOrEqual(t, after, min(before, expectedImbalance))
			require.Len(t, ListCopysets(topology), 9)
			require.Zero(t, applyRebalance(topology), "moves of the balance by count")
			for range 3 {
				moveCount = applySwaps(topology, rates)
			}
			require.Zero(t, moveCount, "moves in the fourth round")
		}
	}
}

func TestPlanSwaps_MovesNothingWithoutAGain(t *testing.T) {
	require.Zero(t, applySwaps(newFleetTopology(t, true), drawZipfRates(1, 1500, 1)), "one leader suffices")
	rates := make([]float64, 1501)
	require.Zero(t, applySwaps(newFleetTopology(t, false), rates), "no load")
	rates[1] = 300_000
	require.Zero(t, applySwaps(newFleetTopology(t, false), rates), "one hot shard")
}
