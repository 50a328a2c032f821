package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// topologyGracePeriod is how long FetchTopology waits for the other nodes of a
// topology after the first answer.
const topologyGracePeriod = 200 * time.Millisecond

// FetchTopology makes one attempt to get the newest topology that the endpoints hold. It waits
// longer for an endpoint that the topology does not list, which may belong to another cluster.
func FetchTopology(ctx context.Context, connections *Connections, endpoints []string) (*nodev1.Topology, error) {
	return fetchNewestTopology(ctx, connections, endpoints, 0)
}

// fetchNewestTopology skips the endpoints of other clusters, unless expectedID is 0.
func fetchNewestTopology(ctx context.Context, connections *Connections, endpoints []string, expectedID uint64) (*nodev1.Topology, error) {
	if len(endpoints) == 0 {
		return nil, retry.MarkPermanent(errors.New("no endpoints are configured"))
	}
	topologies, failures := make([]*nodev1.Topology, len(endpoints)), make([]error, len(endpoints))
	contexts, cancels := make([]context.Context, len(endpoints)), make([]context.CancelFunc, len(endpoints))
	for index := range endpoints {
		contexts[index], cancels[index] = context.WithCancel(ctx)
		defer cancels[index]()
	}
	var startGracePeriod sync.Once
	_ = RunAll(len(endpoints), func(index int) error {
		var topology *nodev1.Topology
		if err := ProbeNode(contexts[index], statusTimeout, func(ctx context.Context) (err error) {
			topology, err = connections.fetchOwnTopology(ctx, endpoints[index])
			return err
		}); err != nil {
			failures[index] = fmt.Errorf("%s: %w", endpoints[index], err)
			return nil
		}
		if expectedID != 0 && topology.ClusterId != expectedID {
			failures[index] = retry.MarkPermanent(fmt.Errorf("%s belongs to cluster %q (ID %d), expected ID %d",
				endpoints[index], topology.ClusterName, topology.ClusterId, expectedID))
			return nil
		}
		topologies[index] = topology
		startGracePeriod.Do(func() {
			graceCtx, cancel := WithRunningTimeout(contexts[index], topologyGracePeriod)
			context.AfterFunc(graceCtx, func() {
				cancel()
				for _, descriptor := range topology.Nodes {
					if listed := slices.Index(endpoints, descriptor.ClientAddress); listed >= 0 {
						cancels[listed]()
					}
				}
			})
		})
		return nil
	})
	newest := -1
	for index, topology := range topologies {
		switch {
		case topology == nil:
		case newest >= 0 && topology.ClusterId != topologies[newest].ClusterId:
			return nil, retry.MarkPermanent(fmt.Errorf("endpoints %s and %s belong to different clusters", endpoints[newest], endpoints[index]))
		case newest < 0 || topology.Version > topologies[newest].Version:
			newest = index
		}
	}
	if newest < 0 {
		return nil, fmt.Errorf("none of %d endpoints returned a topology: %w", len(endpoints), errors.Join(failures...))
	}
	return topologies[newest], nil
}

// Survey is the state that all nodes report at about one time.
type Survey struct {
	// Topology names the former stores that have returned as the current ones.
	Topology *nodev1.Topology
	// Statuses has an entry, by node ID, for each node that answered, and
	// Failures one for each other node.
	Statuses map[uint32]*nodev1.NodeStatus
	Failures map[uint32]error
	// Shards is indexed by shard ID.
	Shards []planner.ShardReport

	// targets has the pending moves by shard ID. Only a Sampler sets it, and only while the metadata group has a leader.
	targets map[uint32]*nodev1.Placement
}

// TakeSurvey polls all nodes of a topology, or of a newer one that a node holds.
func TakeSurvey(ctx context.Context, connections *Connections, topology *nodev1.Topology) *Survey {
	return takeSurvey(ctx, connections, topology, connections.GetStatus)
}

type statusFunc func(ctx context.Context, address string, omitReplicas bool) (*nodev1.NodeStatus, error)

func takeSurvey(ctx context.Context, connections *Connections, topology *nodev1.Topology, getStatus statusFunc) *Survey {
	survey := pollTopology(ctx, topology, getStatus)
	// A fenced node may have the newest version, and yet be refused as an endpoint.
	var newest []string
	version := topology.Version
	for _, descriptor := range topology.Nodes {
		if nodeStatus := survey.Statuses[descriptor.Id]; nodeStatus.GetTopologyVersion() > version {
			newest, version = []string{descriptor.ClientAddress}, nodeStatus.TopologyVersion
		} else if len(newest) > 0 && nodeStatus.GetTopologyVersion() == version {
			newest = append(newest, descriptor.ClientAddress)
		}
	}
	if len(newest) > 0 {
		if newer, err := FetchTopology(ctx, connections, newest); err == nil {
			return pollTopology(ctx, newer, getStatus)
		}
	}
	return survey
}

func pollTopology(ctx context.Context, topology *nodev1.Topology, getStatus statusFunc) *Survey {
	statuses := make([]*nodev1.NodeStatus, len(topology.Nodes))
	failures := make([]error, len(topology.Nodes))
	_ = RunAll(len(topology.Nodes), func(index int) error {
		descriptor := topology.Nodes[index]
		statuses[index], failures[index] = getStatus(ctx, descriptor.ClientAddress, false)
		if failures[index] == nil {
			failures[index] = planner.CheckIdentity(topology, descriptor.Id, statuses[index])
		}
		return nil
	})
	survey := &Survey{Topology: topology, Statuses: make(map[uint32]*nodev1.NodeStatus), Failures: make(map[uint32]error)}
	for index, descriptor := range topology.Nodes {
		if failures[index] != nil {
			survey.Failures[descriptor.Id] = failures[index]
		} else {
			survey.Statuses[descriptor.Id] = statuses[index]
		}
	}
	survey.Topology = planner.AdoptReturnedStores(topology, survey.Statuses)
	survey.Shards = planner.MergeReports(survey.Topology, survey.Statuses)
	return survey
}

// FindSilentMajority returns the nodes that have not answered with their stores if they can be a majority of a shard, or else nil. Without
// the metadata group, the survey's topology and memberships may be outdated, and such nodes may have taken over a shard.
func (s *Survey) FindSilentMajority() (silentIDs []uint32) {
	for _, descriptor := range s.Topology.Nodes {
		if status := s.Statuses[descriptor.Id]; status == nil || status.State == nodev1.NodeStatus_STATE_STARTING {
			silentIDs = append(silentIDs, descriptor.Id)
		}
	}
	if len(silentIDs) <= int(s.Topology.ReplicaCount)/2 {
		return nil
	}
	return silentIDs
}

// GetAddress returns the client address of a node of the topology.
func (s *Survey) GetAddress(nodeID uint32) string {
	return planner.FindNode(s.Topology, nodeID).GetClientAddress()
}
