package sim

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// nonWitnessPattern captures the node IDs that a wait reason excludes from a comparison.
var nonWitnessPattern = regexp.MustCompile(`nodes \[([\d ]+)\] do not count`)

// hasInjectedTailFault reports whether the simulation has torn a write to the node's log, or unmounted its disk.
func (n *simNode) hasInjectedTailFault() bool {
	isSegment := func(path string) bool { return isLogFile(path) && strings.HasSuffix(path, ".segment") }
	return n.wasUnmounted.Load() || slices.ContainsFunc(n.getDisk().ListTornPaths(), isSegment)
}

// clearFaultRecordsIfHealthy releases the monitor's reservations and resets hasInjectedTailFault, if every
// replica has caught up. No fault may be injected during the call.
func (s *simulation) clearFaultRecordsIfHealthy() {
	if s.checkHealth() != nil {
		return
	}
	for _, machine := range s.nodes {
		machine.wasUnmounted.Store(false)
		machine.getDisk().ClearTornPaths()
	}
}

func (n *simNode) hasCurrentMarker(shard uint32) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.marker.IsCurrent(shard)
}

// checkWitnesses reports whether a rebooted replica lacks witnesses: it is a majority with the voters that have lost
// their stores, of which there must be one, and with the nonWitnessIDs, which have rebooted after an injected tail fault.
// The wait must name exactly the former as silent. nonWitnessIDs is empty if they suffice.
func (s *simulation) checkWitnesses(survey *cluster.Survey, shard, nodeID uint32) (nonWitnessIDs []uint32, lacksWitnesses bool) {
	findNode := func(id uint32) *simNode {
		return s.nodes[slices.IndexFunc(s.nodes, func(machine *simNode) bool { return machine.id == id })]
	}
	reason := findReplica(survey.Statuses[nodeID], shard).GetWaitReason()
	var excludedIDs []string
	if match := nonWitnessPattern.FindStringSubmatch(reason); match != nil {
		excludedIDs = strings.Fields(match[1])
	}
	otherCount, lostNodeIDs, placeholderCount := 0, []uint32{}, 0
	for _, voter := range survey.Shards[shard].Membership.Members {
		if voter.Learner || voter.NodeId == nodeID {
			continue
		}
		otherCount++
		switch status := survey.Statuses[voter.NodeId]; {
		case voter.IsPlaceholder():
			placeholderCount++
		case status.GetNode().GetStoreId() != voter.StoreId || status.State == nodev1.NodeStatus_STATE_DAMAGED:
			lostNodeIDs = append(lostNodeIDs, voter.NodeId)
		case slices.Contains(excludedIDs, fmt.Sprint(voter.NodeId)):
			if machine := findNode(voter.NodeId); machine.hasInjectedTailFault() && !machine.hasCurrentMarker(shard) {
				nonWitnessIDs = append(nonWitnessIDs, voter.NodeId)
			}
		}
	}
	slices.Sort(lostNodeIDs)
	lostCount := len(lostNodeIDs) + placeholderCount
	if 2*lostCount >= otherCount {
		nonWitnessIDs = nil
	}
	return nonWitnessIDs, !findNode(nodeID).hasCurrentMarker(shard) && lostCount > 0 && 2*(lostCount+len(nonWitnessIDs)) >= otherCount &&
		strings.Contains(reason, fmt.Sprintf("more of the other voters, and nodes %v have not answered", lostNodeIDs))
}

// isDocumentedWait reports whether a replica's comparison can never finish, although every node has started. A voter
// becomes a witness when its own comparison finishes, so those that the wait depends on must lack witnesses too.
func (s *simulation) isDocumentedWait(survey *cluster.Survey, waiting cluster.ShardProblem) bool {
	for _, node := range survey.Topology.Nodes {
		if status := survey.Statuses[node.Id]; status == nil || status.State == nodev1.NodeStatus_STATE_STARTING {
			return false
		}
	}
	nonWitnessIDs, lacksWitnesses := s.checkWitnesses(survey, waiting.ShardID, waiting.NodeID)
	return lacksWitnesses && !slices.ContainsFunc(nonWitnessIDs, func(nodeID uint32) bool {
		_, lacksWitnesses := s.checkWitnesses(survey, waiting.ShardID, nodeID)
		return !lacksWitnesses
	})
}

// trustDisksOfReducedShards overrides only the waits of isDocumentedWait, so that any other one fails the test.
func (s *simulation) trustDisksOfReducedShards(ctx context.Context) {
	for clock.Sleep(ctx, 5*time.Second) == nil {
		_ = s.runAsOperator(ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
			survey := admin.TakeSurvey(ctx)
			waiting := slices.DeleteFunc(survey.ListWaitingReplicas(nil), func(replica cluster.ShardProblem) bool { return !s.isDocumentedWait(survey, replica) })
			if len(waiting) > 0 {
				s.logEvent("trust the disks of %v", waiting)
				s.hasTrustedDisks.Store(true)
			}
			return admin.TrustDisks(ctx, survey, waiting)
		})
		if s.hasTrustedDisks.Load() {
			s.resumeShards(ctx)
		}
	}
}

// resumeShards is the step after trust-disks for an operator who knows that nothing was lost. The caller repeats it.
func (s *simulation) resumeShards(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, operationType := range []onelogv1.OperationType{request.EndWaitingParts, request.Resume} {
		for _, shard := range s.listDataShards() {
			if s.clients[0].Do(ctx, newRequest(&onelogv1.Operation{Type: operationType, Key: s.getKey(shard, "resume")})).Outcome != request.Applied {
				return
			}
		}
	}
}

// tearLastFrames cuts the power of all nodes before any has synced a put. On torn, parity cannot restore its frame.
func (s *simulation) tearLastFrames(leader *simNode, torn ...*simNode) {
	value := strings.Repeat("a torn value ", 1000)
	for _, machine := range s.nodes {
		device := machine.getDisk()
		machine.setInterceptor(func(operation simdisk.Operation) error {
			if isLogSync(operation) {
				if data, _ := disk.ReadBytes(device.Clone().Mount(), operation.Path); strings.Contains(string(engine.RemoveSalt(operation.Path, data)), value) {
					time.Sleep(time.Second)
				}
			}
			return nil
		})
	}
	require.NotEqual(s.t, outcomeApplied, leader.sendRequest(newPut(s.getKey(testedShard, "torn"), value), normalLatencyLimit).Outcome)
	for _, machine := range s.nodes {
		machine.setInterceptor(nil)
		machine.crashProcess(simdisk.ProcessCrash)
	}
	for _, machine := range torn {
		s.waitUntil(rejoinLimit, "a torn frame on "+machine.host, func() error {
			clone := machine.getDisk().Clone()
			clone.Crash(simdisk.TornPowerLoss)
			report, err := logstore.Inspect(clone.Mount(), dataDirectory+"/log")
			require.NoError(s.t, err)
			if !strings.Contains(fmt.Sprint(report.Warnings), "is torn or damaged]") {
				return fmt.Errorf("the log has warnings %v", report.Warnings)
			}
			machine.replaceDisk(clone)
			return nil
		})
	}
	s.crashNodes(simdisk.PowerLoss, s.nodes...)
}

func TestTornFrames_BesideALostStoreNeedAnOperatorOnlyIfTwoVotersHaveThem(t *testing.T) {
	for _, tornCount := range []int{1, 2} {
		t.Run(fmt.Sprint(tornCount), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				key, lost := s.getKey(testedShard, "key"), followers[3]
				s.applyRequest(newPut(key, "acknowledged"))
				s.tearLastFrames(leader, followers[:tornCount]...)
				require.True(s.t, s.monitor.reserveDamage(lost))
				lost.loseDisk()
				s.startNodes()
				if tornCount == 2 {
					time.Sleep(5 * time.Second)
					s.requireRefusal(key, s.getOtherNodes(lost)...)
					s.clearFaultRecordsIfHealthy()
					require.True(s.t, followers[0].hasInjectedTailFault())
					defer runInBackground(s.ctx, s.trustDisksOfReducedShards)()
				}
				require.Equal(s.t, "acknowledged", s.readValue(key))
				s.waitUntil(recoveryTimeout, "no record of a tail fault", func() error {
					if s.clearFaultRecordsIfHealthy(); slices.ContainsFunc(s.nodes, (*simNode).hasInjectedTailFault) {
						return errors.New("a node has a record")
					}
					return nil
				})
			})
		})
	}
}

// The nodes report the same wait as after torn frames.
func TestDocumentedWait_RequiresThatTheSimulationHasTornTheFrames(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		lost := s.nodes[4]
		s.damageLastFrames(s.getKey(testedShard, "key"), simdisk.PowerLoss, 2, s.nodes[:3], s.nodes[1:3])
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		require.True(s.t, s.monitor.reserveDamage(lost))
		lost.loseDisk()
		s.startNodes()
		time.Sleep(5 * time.Second)
		require.NoError(s.t, s.runAsOperator(s.ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
			survey := admin.TakeSurvey(ctx)
			waiting := survey.ListWaitingReplicas(nil)
			require.NotEmpty(s.t, waiting)
			for _, replica := range waiting {
				require.Regexp(s.t, nonWitnessPattern, replica.Reason)
				require.False(s.t, s.isDocumentedWait(survey, replica), "%v", replica)
			}
			return admin.TrustDisks(ctx, survey, waiting)
		}))
	})
}
