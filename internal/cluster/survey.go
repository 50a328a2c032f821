package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// topologyGracePeriod is how long FetchTopology waits for newer answers after
// the first.
const topologyGracePeriod = 200 * time.Millisecond

// FetchTopology returns the newest topology that the endpoints hold.
func FetchTopology(ctx context.Context, connections *Connections, endpoints []string) (*nodev1.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	topologies := make([]*nodev1.Topology, len(endpoints))
	err := RunAll(len(endpoints), func(index int) error {
		topology, err := connections.fetchOwnTopology(ctx, endpoints[index])
		if err == nil && topology.Version == 0 {
			err = errors.New("node has not joined a cluster")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", endpoints[index], err)
		}
		topologies[index] = topology
		_ = clock.Sleep(ctx, topologyGracePeriod*time.Duration(min(1, len(endpoints)-1)))
		cancel()
		return nil
	})
	newest := -1
	for index, topology := range topologies {
		switch {
		case topology == nil:
		case newest >= 0 && topology.ClusterId != topologies[newest].ClusterId:
			return nil, fmt.Errorf("endpoints %s and %s belong to different clusters", endpoints[newest], endpoints[index])
		case newest < 0 || topology.Version > topologies[newest].Version:
			newest = index
		}
	}
	if newest < 0 {
		return nil, errors.Join(fmt.Errorf("none of %d endpoints returned a topology", len(endpoints)), err)
	}
	return topologies[newest], nil
}

// Survey is the state that all nodes report at about one time.
type Survey struct {
	Topology *nodev1.Topology
	// Statuses has an entry, by node ID, for each node that answered, and
	// Failures one for each other node.
	Statuses map[uint32]*nodev1.NodeStatus
	Failures map[uint32]error
	// Shards is indexed by shard ID.
	Shards []planner.ShardReport
}

// TakeSurvey polls all nodes of a topology, or of a newer one that a node holds.
func TakeSurvey(ctx context.Context, connections *Connections, topology *nodev1.Topology) *Survey {
	survey := pollTopology(ctx, connections, topology)
	newest, version := "", topology.Version
	for _, descriptor := range topology.Nodes {
		if nodeStatus := survey.Statuses[descriptor.Id]; nodeStatus.GetTopologyVersion() > version {
			newest, version = descriptor.ClientAddress, nodeStatus.TopologyVersion
		}
	}
	if newest != "" {
		if newer, err := FetchTopology(ctx, connections, []string{newest}); err == nil {
			return pollTopology(ctx, connections, newer)
		}
	}
	return survey
}

func pollTopology(ctx context.Context, connections *Connections, topology *nodev1.Topology) *Survey {
	statuses := make([]*nodev1.NodeStatus, len(topology.Nodes))
	failures := make([]error, len(topology.Nodes))
	_ = RunAll(len(topology.Nodes), func(index int) error {
		descriptor := topology.Nodes[index]
		statuses[index], failures[index] = connections.getStatus(ctx, descriptor.ClientAddress, false)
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
	survey.Shards = planner.MergeReports(topology, survey.Statuses)
	return survey
}

// GetAddress returns the client address of a node of the topology.
func (s *Survey) GetAddress(nodeID uint32) string {
	return planner.FindNode(s.Topology, nodeID).GetClientAddress()
}
