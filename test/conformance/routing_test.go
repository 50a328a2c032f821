//go:build external

package conformance_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The Go client fetches its routing with gRPC, which the proxies do not edit.
func TestRouting_IsCheckedAndReplaced(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 1})
	leaderID := findBusiestLeader(t, cluster)
	runForEachLanguage(t, func(t *testing.T, current library) {
		// Each edit applies to an earlier version, which the client gets only while it connects.
		for name, edit := range map[string]func(*onelogv1.Routing){
			"the leader is a new node": func(routing *onelogv1.Routing) {
				routing.Nodes = slices.DeleteFunc(routing.Nodes, func(node *onelogv1.Routing_Node) bool { return node.Id == leaderID })
				routing.Shards[0].NodeIds = []uint32{routing.Nodes[0].Id, routing.Nodes[1].Id}
			},
			"each address belongs to another node": func(routing *onelogv1.Routing) {
				for _, node := range routing.Nodes {
					node.Id = node.Id%3 + 1
				}
			},
			"the time is a day ahead":  func(routing *onelogv1.Routing) { routing.ClusterTimeMs += 86_400_000 },
			"the time is a day behind": func(routing *onelogv1.Routing) { routing.ClusterTimeMs -= 86_400_000 },
			"it is tentative":          func(routing *onelogv1.Routing) { routing.Tentative = true },
		} {
			to, key := newTarget(cluster).addProxies(t), current.name+name
			to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) {
				if len(batch.Routing.GetNodes()) > 0 {
					batch.Routing.Version--
					edit(batch.Routing)
				}
			})
			d := current.startDriver(t, to)
			to.proxies.editBatch.Store(nil)
			// An election may leave an attempt with a wrong time unknown, so the call is repeated.
			devtest.WaitUntil(t, "a write is applied although "+name, func() bool {
				return len(d.execute(newKeyedRequest("once", newIncrement(key, 1))).Results) > 0
			})
			d.requireValue("1", key)
		}
	})
}

func TestRouting_OfACopiedNodeIsNotUsed(t *testing.T) {
	const copiedAnswerCount = 6
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 1})
	runForEachLanguage(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		var answerCount atomic.Int64
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) {
			if count := answerCount.Add(1); count <= copiedAnswerCount && batch.Routing != nil {
				batch.Routing.ProcessId, batch.Routing.RegisteredAddress = fmt.Sprint(count), to.proxies.getAddress(cluster.GetEndpoints()[1])
			}
		})
		single := to
		single.endpoints, single.clusterID = to.endpoints[:1], 0
		d := current.startDriver(t, single)
		require.Greater(t, answerCount.Load(), int64(copiedAnswerCount))
		d.requireApplied(newIncrement(current.name, 1))
	})
}
