package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A scenario is a scripted fault. It runs under the workload, and is followed
// by the same checks as a random schedule.

const (
	// testedShard is the shard that a scenario directs its faults at.
	testedShard uint32 = 1
	// truncationDelay is the time in which the workload writes more than the
	// retention budget, so that a node which is down needs snapshots.
	truncationDelay = 8 * time.Second
	// rejoinLimit is the promised time from a restart to readiness.
	rejoinLimit = 30 * time.Second
	// normalLatencyLimit is far above a commit and below every failure timeout.
	normalLatencyLimit = 100 * time.Millisecond
)

// runScenario passes the leader of testedShard and the other nodes to scenario.
func runScenario(t *testing.T, options options, scenario func(s *simulation, leader *simNode, followers []*simNode)) {
	if testing.Short() {
		t.Skip("-short runs only the random schedules and the crash points")
	}
	t.Parallel()
	runSimulation(t, options, func(s *simulation) {
		time.Sleep(time.Second)
		leader := s.waitUntilBalanced().leaders[testedShard]
		scenario(s, leader, s.getOtherNodes(leader))
	})
}

func (n *simNode) requireStatus() *nodev1.NodeStatus {
	n.simulation.t.Helper()
	var status *nodev1.NodeStatus
	n.simulation.waitUntil(rejoinLimit, "the status of "+n.host, func() (err error) {
		if status, err = n.getStatus(); status.GetState() == nodev1.NodeStatus_STATE_STARTING {
			return errors.New("the node is starting")
		}
		return err
	})
	return status
}

func (n *simNode) waitUntilReady() *nodev1.NodeStatus {
	n.simulation.t.Helper()
	var status *nodev1.NodeStatus
	n.simulation.waitUntil(rejoinLimit, n.host+" to be ready", func() error {
		if status = n.requireStatus(); !status.Ready {
			return fmt.Errorf("state %v, problem %q", status.State, status.Problem)
		}
		return nil
	})
	return status
}

func (s *simulation) waitForEvent(event <-chan struct{}, description string) {
	s.t.Helper()
	select {
	case <-event:
	case <-time.After(recoveryTimeout):
		s.t.Fatalf("expected %s within %v", description, recoveryTimeout)
	}
}

// applyOnAny sends request to each of machines in turn until one applies it.
func (s *simulation) applyOnAny(request *onelogv1.Request, machines ...*simNode) (response *onelogv1.Response) {
	s.t.Helper()
	s.waitUntil(rejoinLimit, fmt.Sprintf("one of %v to apply %v", getHosts(machines...), request), func() error {
		for _, machine := range machines {
			if response = machine.sendRequest(request, time.Second); response.Outcome == outcomeApplied {
				return nil
			}
		}
		return fmt.Errorf("last response: %v", response)
	})
	return response
}

// applyAsLeader moves the leadership of testedShard to machine and sends it request.
func (s *simulation) applyAsLeader(machine *simNode, request *onelogv1.Request) (response *onelogv1.Response) {
	s.t.Helper()
	s.waitUntil(rejoinLimit, machine.host+" to answer as the leader", func() error {
		for _, other := range s.getOtherNodes(machine) {
			if other.transferLeadership(testedShard, machine) == nil {
				break
			}
		}
		time.Sleep(20 * time.Millisecond)
		if response = machine.sendRequest(request, time.Second); response.Error != nil {
			return fmt.Errorf("last response: %v", response)
		}
		return nil
	})
	return response
}

// reserveDamage allows machine to lose its store, and returns the store's ID.
func (n *simNode) reserveDamage() uint64 {
	n.simulation.t.Helper()
	storeID := n.requireStatus().Node.StoreId
	require.True(n.simulation.t, n.simulation.monitor.reserveDamage(n))
	return storeID
}

// waitUntilRebuilt waits until the node has a new store and the cluster is healthy.
func (n *simNode) waitUntilRebuilt(oldStoreID uint64) {
	n.simulation.t.Helper()
	n.simulation.waitUntil(recoveryTimeout, "a new store on "+n.host, func() error {
		if n.requireStatus().Node.StoreId == oldStoreID {
			return fmt.Errorf("the node has store %x", oldStoreID)
		}
		return n.simulation.checkHealth()
	})
}

// fallBehind keeps the node down until its peers have truncated the entries that it needs.
func (n *simNode) fallBehind() {
	n.crashProcess(simdisk.ProcessCrash)
	time.Sleep(truncationDelay)
}

func (n *simNode) requireCounterAtLeast(name string, minimum int) {
	n.simulation.t.Helper()
	require.GreaterOrEqual(n.simulation.t, n.requireStatus().Counters[name], uint64(minimum), "counter %s of %s", name, n.host)
}

func isStagedFile(path string) bool { return strings.HasPrefix(path, dataDirectory+"/tables/staging/") }

func isLogSync(operation simdisk.Operation) bool {
	return operation.Kind == simdisk.KindSync && isLogFile(operation.Path)
}

func (n *simNode) listFiles(matchesPath func(string) bool) (files []simdisk.FileSize) {
	for _, file := range n.getDisk().ListFiles() {
		if matchesPath(file.Path) {
			files = append(files, file)
		}
	}
	return files
}

// requireBoundedLog compares the log files of machines with the budgets. The
// margin is for the active segment, spare segments and moved entries.
func (s *simulation) requireBoundedLog(machines ...*simNode) {
	s.t.Helper()
	margin := 6 * s.options.segmentSize
	for _, machine := range machines {
		var size int64
		for _, file := range machine.listFiles(isLogFile) {
			size += file.Size
		}
		replayBytes := int64(machine.requireStatus().ReplayBytes)
		s.logEvent("%s has %d bytes of log files and %d replay bytes", machine.host, size, replayBytes)
		require.LessOrEqual(s.t, size, s.options.replayBudget+s.options.retentionBudget+margin, "size of the log files of %s", machine.host)
		require.LessOrEqual(s.t, replayBytes, s.options.replayBudget+margin, "replay bytes of %s", machine.host)
	}
}
