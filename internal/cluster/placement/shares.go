package placement

import (
	"maps"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxShareRatio is the multiple of the mean load above which a node of a
	// small zone counts as overloaded.
	maxShareRatio = 2
	// epsilon absorbs floating-point error in values that are exact integers.
	epsilon = 1e-6
)

// shares is the ideal distribution of replicas over a set of nodes.
type shares struct {
	// zoneLimit is the highest number of one shard's replicas in one zone.
	zoneLimit int
	// byZone is the fraction of all shards that each node of a zone holds.
	byZone map[string]float64
}

// computeShares picks the lowest zone limit that fits replicaCount replicas. It
// raises the limit to relieve a small zone only if that does not change whether
// a shard survives the loss of one zone.
func computeShares(nodes []*nodev1.NodeDescriptor, replicaCount int) shares {
	sizes := countByZone(nodes)
	replicaCount = min(replicaCount, len(nodes))
	safeLimit := (replicaCount - 1) / 2
	for limit := 1; ; limit++ {
		capacity := 0
		for _, size := range sizes {
			capacity += min(size, limit)
		}
		if capacity < replicaCount {
			continue
		}
		byZone, highest := distributeReplicas(sizes, limit, replicaCount)
		if limit == safeLimit || highest*float64(len(nodes)) <= maxShareRatio*float64(replicaCount)+epsilon {
			return shares{zoneLimit: limit, byZone: byZone}
		}
	}
}

// distributeReplicas gives all nodes equal shares, except that no zone exceeds limit.
func distributeReplicas(sizes map[string]int, limit, replicaCount int) (byZone map[string]float64, highest float64) {
	zones := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return sizes[b] - sizes[a] })
	nodeCount := 0
	for _, size := range sizes {
		nodeCount += size
	}
	byZone = make(map[string]float64, len(zones))
	remaining := float64(replicaCount)
	for _, zone := range zones {
		size := sizes[zone]
		share := min(remaining/float64(nodeCount), float64(min(size, limit))/float64(size))
		byZone[zone], highest = share, max(highest, share)
		remaining -= share * float64(size)
		nodeCount -= size
	}
	return byZone, highest
}

func countByZone(nodes []*nodev1.NodeDescriptor) map[string]int {
	sizes := make(map[string]int)
	for _, node := range nodes {
		sizes[node.Zone]++
	}
	return sizes
}
