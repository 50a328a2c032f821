package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestHealth_FailsWhileAReconnectedVoterLags(t *testing.T) {
	for name, test := range map[string]struct {
		isolationTime time.Duration
		delayCatchUp  func(leader, lagging *simNode)
	}{
		"snapshot": {2 * truncationDelay, func(_, lagging *simNode) { lagging.stallDisk(5*time.Second, isStagedFile) }},
		"log": {3 * time.Second, func(leader, _ *simNode) {
			endTime := time.Now().Add(5 * time.Second)
			leader.setInterceptor(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindRead && isLogFile(operation.Path) {
					time.Sleep(time.Until(endTime))
				}
				return nil
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			if name == "log" {
				options.retentionBudget = 128 << 20
			}
			runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
				admin, lagging := s.requireAdminClient(s.adminDialer.Dial), followers[3]
				s.isolateNodes(lagging)
				time.Sleep(test.isolationTime)
				test.delayCatchUp(leader, lagging)
				s.healNetwork()
				time.Sleep(2 * time.Second)
				status := admin.TakeSurvey(s.ctx).GetStatus()
				require.NotEmpty(s.t, status.UnderReplicatedShards)
				for index, machine := range s.nodes {
					require.Equal(s.t, machine == lagging, machine.getProcess().node.Load().IsLagging(), machine.host)
					require.False(s.t, machine == lagging && status.Nodes[index].Ready)
				}
				s.waitUntil(recoveryTimeout, "a healthy status", func() error {
					if !admin.TakeSurvey(s.ctx).GetStatus().Healthy || lagging.getProcess().node.Load().IsLagging() {
						return errors.New("the status is unhealthy, or the node lags")
					}
					return nil
				})
			})
		})
	}
}

func TestDrain_FailsUntilADeadNodeIsAddedAgain(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.shardCount, options.replacementDelay = 6, 1, 2*time.Second
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		var spare, drained *simNode
		for _, machine := range s.nodes {
			if status := machine.requireStatus(); findReplica(status, testedShard) == nil {
				spare = machine
			} else if findReplica(status, keyspace.MetadataShard) == nil {
				drained = machine
			}
		}
		spare.reserveDamage()
		spare.stallDisk(time.Second, isStagedFile)
		require.NoError(s.t, s.drainNode(recoveryTimeout, drained))
		spare.loseDisk()
		require.NoError(s.t, s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
			checkDrain := func() error {
				require.NoError(s.t, admin.WaitForMoves(ctx, func(cluster.Progress) {}))
				return admin.CheckDrained(ctx, []uint32{drained.id})
			}
			require.ErrorContains(s.t, checkDrain(), "still has replicas")

			spare.startProcess()
			require.NoError(s.t, s.addNodes(recoveryTimeout, spare.getClientAddress()))
			require.NoError(s.t, admin.WaitForAdoption(ctx, []string{spare.getClientAddress()}))
			require.Equal(s.t, nodev1.NodeDescriptor_STATE_ACTIVE, planner.FindNode(admin.GetTopology(), spare.id).State)
			require.NoError(s.t, checkDrain())

			require.NoError(s.t, s.cancelDrains())
			require.ErrorContains(s.t, checkDrain(), "has canceled the drain")
			return nil
		}))
	})
}

// The partitions end at different times between two polls of the idle controller, so that one delays an answer.
func TestAdoption_UsesNoAnswerFromBeforeTheStoreReturned(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += time.Second {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				s.stopWorkload()
				controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
				time.Sleep(10*time.Second + delay)
				unmounted := s.getOtherNodes(leader, controller)[0]
				unmounted.reserveDamage()
				getVersion := func() uint64 { return controller.getProcess().node.Load().LoadTopology().Version }
				// A poll over an open connection would fail instead of waiting.
				unmounted.crashProcess(simdisk.ProcessCrash)
				time.Sleep(pollInterval / 10)
				version, original := getVersion(), unmounted.exchangeDisk(simdisk.New(1))
				s.isolateNodes(unmounted)
				unmounted.startProcess()
				time.Sleep(2 * time.Second)
				s.healNetwork()
				time.Sleep(time.Second / 2)
				unmounted.replaceDisk(original)
				unmounted.startProcess()
				// An adoption is right if the empty directory has just answered.
				if time.Sleep(time.Second / 2); getVersion() == version {
					time.Sleep(5 * time.Second)
					require.Equal(s.t, version, getVersion())
				}
			})
		})
	}
}

func TestAdd_WaitsForTheNewStoreOfADrainedNode(t *testing.T) {
	options := newOptions()
	// The node never becomes dead, so only its store can prolong the wait.
	options.nodeCount, options.shardCount, options.replacementDelay = 6, 1, time.Hour
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		drained := s.nodes[5]
		require.NoError(s.t, s.drainNode(recoveryTimeout, drained))
		require.NoError(s.t, s.runAsOperator(s.ctx, 2*recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
			require.NoError(s.t, admin.WaitForMoves(ctx, func(cluster.Progress) {}))
			drained.reserveDamage()
			drained.loseDisk()
			drained.startProcess()
			time.Sleep(100 * time.Millisecond)
			require.NoError(s.t, s.addNodes(recoveryTimeout, drained.getClientAddress()))
			// The operator still reaches the node, so only the adoption is delayed.
			s.isolateNodes(drained)
			time.AfterFunc(2*time.Second, s.healNetwork)
			require.NoError(s.t, admin.WaitForAdoption(ctx, []string{drained.getClientAddress()}))
			descriptor := planner.FindNode(admin.GetTopology(), drained.id)
			require.Equal(s.t, nodev1.NodeDescriptor_STATE_ACTIVE, descriptor.State)
			require.Equal(s.t, drained.requireStatus().Node.StoreId, descriptor.StoreId)
			return nil
		}))
	})
}
