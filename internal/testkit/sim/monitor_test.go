package sim

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const monitorInterval = 200 * time.Millisecond

// Names in NodeStatus.counters.
const (
	flushCounter    = "flushes"
	snapshotCounter = "snapshots_installed"
)

type shardTerm struct {
	shard uint32
	term  uint64
	// historyNumber tells the terms after a recovery from the earlier ones.
	historyNumber uint64
}

// monitor polls every node during the whole run. It checks invariants of the
// statuses, collects counters, and keeps injected damage within the promises.
type monitor struct {
	simulation *simulation

	mutex    sync.Mutex
	statuses map[*simNode]*nodev1.NodeStatus // the latest of each node
	counters map[*process]map[string]uint64
	leaders  map[shardTerm]uint64 // replica IDs
	// restoredVersions holds each recovered shard's first membership with a full quorum. It is nil before allowRecovery.
	restoredVersions map[uint32]uint64
	// storeIDs holds the store that each node had before any unrepaired damage.
	storeIDs map[*simNode]uint64
	// damagedNodes may be DAMAGED or EMPTY, and may change their store.
	damagedNodes map[*simNode]bool
	// returnedNodes are damaged only until the cluster is healthy, because they have their intact disk again.
	returnedNodes []*simNode
	// removalCount is the number of injected removals since the cluster was healthy.
	removalCount int
	// flippedTables holds the paths of the tables with a flipped bit, at most one per shard.
	flippedTables map[*simNode]string
}

func newMonitor(s *simulation) *monitor {
	return &monitor{
		simulation: s, statuses: map[*simNode]*nodev1.NodeStatus{}, counters: map[*process]map[string]uint64{},
		leaders: map[shardTerm]uint64{}, storeIDs: map[*simNode]uint64{}, damagedNodes: map[*simNode]bool{},
	}
}

func (m *monitor) startPolling() {
	s := m.simulation
	for _, machine := range s.nodes {
		s.goroutines.Go(func() {
			for clock.Sleep(s.ctx, monitorInterval) == nil {
				_, _ = machine.getStatus()
			}
		})
	}
}

// getStatus asks the node, and shows the answer to the monitor.
func (n *simNode) getStatus() (*nodev1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(n.simulation.ctx, time.Second)
	defer cancel()
	current := n.getProcess()
	status, err := n.getService().GetStatus(ctx, &nodev1.GetStatusRequest{})
	if err == nil && current != nil && current == n.getProcess() {
		n.simulation.monitor.observeStatus(n, current, status)
	}
	return status, err
}

func (n *simNode) getService() nodev1.NodeClient {
	return nodev1.NewNodeClient(n.connection)
}

func (m *monitor) observeStatus(machine *simNode, current *process, status *nodev1.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.simulation
	m.statuses[machine] = status
	if m.counters[current] == nil {
		m.counters[current] = map[string]uint64{}
	}
	for name, value := range status.Counters {
		m.counters[current][name] = max(m.counters[current][name], value)
	}

	isActive, knownStoreID := status.State == nodev1.NodeStatus_STATE_ACTIVE, m.storeIDs[machine]
	if isActive && knownStoreID == 0 {
		m.storeIDs[machine], knownStoreID = status.Node.StoreId, status.Node.StoreId
	}
	hasLostStore := knownStoreID != 0 && (status.State == nodev1.NodeStatus_STATE_EMPTY || isActive && status.Node.StoreId != knownStoreID)
	if (status.State == nodev1.NodeStatus_STATE_DAMAGED || hasLostStore) && !m.damagedNodes[machine] {
		s.reportViolation("%s is %v with store %x, expected store %x: no damage was injected; problem: %q",
			machine.host, status.State, status.Node.GetStoreId(), knownStoreID, status.Problem)
		m.damagedNodes[machine] = true
	}

	if err := s.options.checkLogBudgets(status); err != nil && s.options.checksLogBudgets {
		s.reportViolation("%s: %v", machine.host, err)
	}
	for _, replica := range status.Replicas {
		if replica.FlushedIndex > replica.AppliedIndex || replica.AppliedIndex > replica.LastIndex {
			s.reportViolation("%s: expected flushed_index <= applied_index <= last_index: %v", machine.host, replica)
		}
		replicaCount := s.getReplicaCount(replica.ShardId)
		if err := checkQuorum(replica, replicaCount); !m.isGrowingAfterRecovery(replica, replicaCount) && err != nil {
			s.reportViolation("%s: %v: %v", machine.host, err, replica)
		}
		if !replica.IsLeader {
			continue
		}
		key := shardTerm{replica.ShardId, replica.Term, replica.Membership.GetHistoryNumber()}
		if other, found := m.leaders[key]; found && other != replica.ReplicaId {
			s.reportViolation("replicas %d and %d both lead shard %d in term %d", other, replica.ReplicaId, key.shard, key.term)
		}
		m.leaders[key] = replica.ReplicaId
	}
}

// reserveDamage reports whether the store of machine may be damaged, or with a
// nil machine, whether a replica may be removed. Both together stay below half
// of a shard's replicas until observeHealth, because losing a majority for good
// is outside the promises.
func (m *monitor) reserveDamage(machine *simNode) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.damagedNodes[machine] || !m.toleratesDamage() {
		return false
	}
	if machine == nil {
		m.removalCount++
	} else {
		m.damagedNodes[machine] = true
	}
	return true
}

// allowDamage lets a scenario exceed the limit of reserveDamage.
func (m *monitor) allowDamage(machine *simNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.damagedNodes[machine] = true
}

// allowRecovery lets the stores of lost be fenced, and the recovered shards start with few voters.
func (m *monitor) allowRecovery(lost ...*simNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restoredVersions = map[uint32]uint64{}
	for _, machine := range lost {
		m.damagedNodes[machine] = true
	}
}

func (m *monitor) recordReturn(machine *simNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.returnedNodes = append(m.returnedNodes, machine)
}

func (m *monitor) toleratesDamage() bool {
	return len(m.damagedNodes)+m.removalCount+min(len(m.flippedTables), 1) < (m.simulation.options.replicaCount-1)/2
}

// reserveTableDamage is reserveDamage for one table of each shard. It lasts until those files are deleted.
func (m *monitor) reserveTableDamage(paths map[*simNode]string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.flippedTables) > 0 || !m.toleratesDamage() {
		return false
	}
	m.flippedTables = paths
	return true
}

// observeHealth records that every shard has all its replicas. A damaged node
// that still has its store remains damaged: a flipped bit can stay unread.
func (m *monitor) observeHealth(statuses map[*simNode]*nodev1.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, machine := range m.returnedNodes {
		delete(m.damagedNodes, machine)
	}
	m.removalCount, m.returnedNodes = 0, nil
	maps.DeleteFunc(m.flippedTables, func(machine *simNode, path string) bool { return len(machine.listFiles(newPathFilter(path))) == 0 })
	for machine, status := range statuses {
		if m.storeIDs[machine] != status.Node.StoreId {
			m.storeIDs[machine] = status.Node.StoreId
			delete(m.damagedNodes, machine)
		}
	}
}

// findLatestLeader returns the node that was last seen to lead shard, or nil.
func (m *monitor) findLatestLeader(shard uint32) (leader *simNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var term uint64
	for machine, status := range m.statuses {
		if replica := findReplica(status, shard); replica.GetIsLeader() && replica.Term > term {
			leader, term = machine, replica.Term
		}
	}
	return leader
}

func (m *monitor) findLatestReplica(machine *simNode, shard uint32) *nodev1.ReplicaStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return findReplica(m.statuses[machine], shard)
}

func findReplica(status *nodev1.NodeStatus, shard uint32) *nodev1.ReplicaStatus {
	for _, replica := range status.GetReplicas() {
		if replica.ShardId == shard {
			return replica
		}
	}
	return nil
}

// sumCounters adds the counters of all processes so far.
func (m *monitor) sumCounters() map[string]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sums := map[string]uint64{}
	for _, counters := range m.counters {
		for name, value := range counters {
			sums[name] += value
		}
	}
	return sums
}

func (m *monitor) logStatuses() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, machine := range m.simulation.nodes {
		status := m.statuses[machine]
		m.simulation.logEvent("last status of %s: %v store=%x ready=%t topology=%d problem=%q log_bytes=%d",
			machine.host, status.GetState(), status.GetNode().GetStoreId(), status.GetReady(), status.GetTopologyVersion(), status.GetProblem(), status.GetLogBytes())
		for _, replica := range status.GetReplicas() {
			m.simulation.logEvent("    %v", replica)
		}
	}
}
