package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// timeSourceCount is the number of nodes outside its shards that a starting node asks for the time.
const timeSourceCount = 4

// errClockMargin reports a node that measures a minority of its peers, as it does briefly at its start. Its report lengthens TTLs until the next one.
var errClockMargin = errors.New("the node's latest clock includes the margin for missing peers")

// markerSteadyStore implements clock.SteadyStore. Its conversions can only make the clock earlier.
type markerSteadyStore struct {
	marker *marker.Marker
	// The transport's monotonic time began between these monotonic times of the machine.
	minOrigin, maxOrigin time.Duration
}

func (m markerSteadyStore) LoadSteadyOffset() (offset int64, isKnown bool) {
	machineOffset, isKnown := m.marker.GetSteadyOffset()
	return (machineOffset + m.minOrigin).Milliseconds(), isKnown
}

func (m markerSteadyStore) SaveSteadyOffset(offset int64) {
	m.marker.SetSteadyOffset(time.Duration(offset)*time.Millisecond - m.maxOrigin)
}

func (s *store) attachSteadyStore() {
	if getTime := s.config.GetMonotonicTime; getTime != nil {
		before, elapsed, after := getTime(), time.Since(s.transport.GetStartTime()), getTime()
		s.transport.GetClusterClock().SetStore(markerSteadyStore{marker: s.config.Marker, minOrigin: before - elapsed, maxOrigin: after - elapsed})
	}
}

// requireTimeSources connects to nodes that share no shard with this one, so that
// a copyset that restarts as a whole takes its time from the running cluster.
// A node without other peers stays connected, or it would miss a step of cluster time
// and give the previous time to the next nodes that start.
func (s *store) requireTimeSources() {
	staysConnected := len(s.selectTimeSources(false)) > 0
	for _, nodeID := range s.selectTimeSources(true) {
		peer := s.transport.GetPeer(nodeID)
		if peer.Require(); !staysConnected {
			peer.MarkTimeSource()
		}
	}
	s.startJob(func() {
		for clock.Sleep(s.ctx, transport.RequirementDuration/2) == nil {
			for _, nodeID := range s.selectTimeSources(false) {
				s.transport.GetPeer(nodeID).Require()
			}
		}
	})
}

// updateClockNodes tells the cluster clock whose wall clocks count.
func (s *store) updateClockNodes() {
	var nodeIDs []uint32
	for _, descriptor := range s.node.LoadTopology().Nodes {
		nodeIDs = append(nodeIDs, descriptor.Id)
	}
	s.transport.GetClusterClock().SetNodeIDs(nodeIDs)
}

// findShardPeers returns the set of ownID and the nodes that share a shard with it.
func findShardPeers(topology *nodev1.Topology, ownID uint32) map[uint32]bool {
	sharesShard := map[uint32]bool{ownID: true}
	for _, placement := range topology.Shards {
		if slices.Contains(placement.NodeIds, ownID) {
			for _, nodeID := range placement.NodeIds {
				sharesShard[nodeID] = true
			}
		}
	}
	return sharesShard
}

// measuresOtherClocks reports whether a node has peers that this one lacks.
func (s *store) measuresOtherClocks(nodeID uint32) bool {
	topology := s.node.LoadTopology()
	ownPeers := findShardPeers(topology, s.identity.NodeId)
	for peerID := range findShardPeers(topology, nodeID) {
		if !ownPeers[peerID] {
			return true
		}
	}
	return false
}

func (s *store) selectTimeSources(isStarting bool) (nodeIDs []uint32) {
	topology, ownID := s.node.LoadTopology(), s.identity.NodeId
	sharesShard := findShardPeers(topology, ownID)
	if !isStarting && len(sharesShard) > 1 {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(topology.Nodes), func(other *nodev1.NodeDescriptor) bool { return sharesShard[other.Id] })
	count := min(timeSourceCount, len(others))
	for index := range count {
		nodeIDs = append(nodeIDs, others[(int(ownID)+index*len(others)/count)%len(others)].Id)
	}
	return nodeIDs
}

// addClockStatus sets the fields that recordReportedTime reads.
func (s *store) addClockStatus(status *nodev1.NodeStatus) {
	clusterClock, now := s.transport.GetClusterClock(), s.transport.GetElapsedMilli()
	status.WallClockMs, status.HasEarlyTtls = s.config.Clock.GetUnixMilli(), clusterClock.HasEarlyTTLs()
	if stored, isKnown := clusterClock.GetStoredTime(); isKnown {
		status.StoredTimeMs, status.StoredTimeGeneration = now+stored.Offset, stored.Generation
	}
	if readings := clusterClock.GetReadings(); readings != nil {
		status.ClusterTimeMs, status.LatestClockMs = uint64(max(now+readings.Offset, 0)), now+readings.Latest
		status.AwaitsAcceptClock, status.IsClusterTimeConfirmed = readings.AwaitsAcceptance, !readings.AwaitsAcceptance
	}
}

// confirmationFormatVersion is the first format version in which all nodes read NodeStatus.IsClusterTimeConfirmed.
const confirmationFormatVersion = 6

// withholdConfirmation changes a status for a peer. An earlier release takes an unset AwaitsAcceptClock for a
// confirmation of its own time, whatever time the status has.
func withholdConfirmation(status *nodev1.NodeStatus, topology *nodev1.Topology) {
	if status.ClusterTimeMs != 0 && format.GetVersion(topology) < confirmationFormatVersion {
		status.AwaitsAcceptClock = true
	}
}

// recordReportedTime takes the clocks from a status that was requested at the monotonic requestTime.
// Every node is asked before a replica serves, so one running node keeps the time of a cluster of any size.
func (s *store) recordReportedTime(nodeID uint32, status *nodev1.NodeStatus, requestTime int64) error {
	now := s.transport.GetElapsedMilli()
	// Only a pause makes a status so late, and every node is asked again after one.
	if status.WallClockMs == 0 || now-requestTime > clock.MaxSampleDelayMs {
		return nil
	}
	report := clock.Report{
		Wall: status.WallClockMs - now, HasClusterTime: status.ClusterTimeMs != 0, Offset: int64(status.ClusterTimeMs) - now,
		Latest: math.MinInt64, IsConfirmed: status.IsClusterTimeConfirmed, HasEarlyTTLs: status.HasEarlyTtls,
		IsConfirmedByPreviousRelease: status.MaxFormatVersion == format.PreviousVersion && !status.AwaitsAcceptClock,
	}
	// This node's own readings are more recent.
	if s.measuresOtherClocks(nodeID) {
		report.Latest = status.LatestClockMs - now
	}
	if status.StoredTimeMs != 0 {
		report.Stored = &clock.StoredTime{Generation: status.StoredTimeGeneration, Offset: status.StoredTimeMs - now}
	}
	s.transport.GetClusterClock().RecordReport(nodeID, report)
	if report.HasClusterTime && report.Latest >= report.Offset+clock.MaxDeviationMs {
		return errClockMargin
	}
	return nil
}

// allowWallClocks runs before the worker reports that it is ready. A replica that
// has caught up proves that a majority of its shard has been heard.
func (w *worker) allowWallClocks() {
	s := w.store
	if !s.hasServed.Load() && slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool { return hosted.IsServing() }) {
		s.hasServed.Store(true)
	}
	// A peer that has just connected may have a later stored time.
	if clusterClock := s.transport.GetClusterClock(); !clusterClock.AreWallClocksAllowed() && s.hasServed.Load() && s.hasQueriedTopologies() {
		clusterClock.AllowWallClocks()
	}
}

// lacksClusterTime reports whether replicas refuse requests because cluster time is unknown.
func (s *store) lacksClusterTime() bool {
	_, isKnown := s.transport.GetClusterClock().GetOffset()
	return !isKnown && s.hasServed.Load()
}

// getClusterTime returns cluster time at a monotonic time, or 0 while it is unknown.
func (s *store) getClusterTime(elapsed int64) uint64 {
	if offset, isKnown := s.transport.GetClusterClock().GetOffset(); isKnown {
		return uint64(max(elapsed+offset, 0))
	}
	return 0
}

// GetClusterTime implements shard.Host.
func (w *worker) GetClusterTime() uint64 {
	if w.clockReadings == nil {
		return 0
	}
	return uint64(max(w.now+w.clockReadings.Offset, 0))
}

// GetClockReadings implements shard.Host.
func (w *worker) GetClockReadings() *clock.Readings { return w.clockReadings }

// GetClusterTime returns cluster time in Unix milliseconds, or the wall clock while that is unknown.
func (n *Node) GetClusterTime() uint64 {
	wallTime := uint64(n.config.Clock.GetUnixMilli())
	if s := n.phase.Load().store; s != nil {
		return cmp.Or(s.getClusterTime(s.transport.GetElapsedMilli()), wallTime)
	}
	return wallTime
}

func (v *service) AcceptWallClock(ctx context.Context, request *nodev1.AcceptWallClockRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(_ context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		status := &nodev1.NodeStatus{}
		s.addClockStatus(status)
		if err := clock.CheckEarlyTTLs(s.identity.NodeId, status.HasEarlyTtls, status.GetWallClockAheadMs()); err != nil && !request.EndsEarlyTtls {
			return nil, fmt.Errorf("%w: %w", consensus.ErrRefused, err)
		}
		s.logger.Info("accepting the wall clock as cluster time", "wall_clock_ms", s.config.Clock.GetUnixMilli(), "cluster_time_ms", v.node.GetClusterTime())
		s.transport.GetClusterClock().AcceptWallClock(s.transport.GetWallOffset())
		return &nodev1.Empty{}, nil
	})
}
