package sim

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// trustedFleet has two copysets. trusted and missing host trustedKey, and intact hosts intactKey.
type trustedFleet struct {
	*simulation
	trusted, missing, intact []*simNode
	trustedShardIDs          []uint32
	trustedKey, intactKey    []byte
}

// lastShardID and shard 1 are in different copysets. With five replicas, the metadata group is in that of shard 1.
const lastShardID = 2

// newTrustedFleet selects a bare majority of the copyset of shardID.
func newTrustedFleet(s *simulation, shardID uint32) *trustedFleet {
	f, placements := &trustedFleet{simulation: s}, s.waitUntilBalanced().topology.Shards
	nodeIDs := slices.Sorted(slices.Values(placements[shardID].NodeIds))
	var copyset []*simNode
	for _, nodeID := range nodeIDs {
		copyset = append(copyset, s.nodes[nodeID-1])
	}
	f.trusted, f.missing, f.intact = copyset[:len(copyset)/2+1], copyset[len(copyset)/2+1:], s.getOtherNodes(copyset...)
	for id, placement := range placements {
		if slices.Equal(slices.Sorted(slices.Values(placement.NodeIds)), nodeIDs) {
			f.trustedShardIDs = append(f.trustedShardIDs, uint32(id))
		}
	}
	f.trustedKey, f.intactKey = s.getKey(shardID, "key"), s.getKey(1+lastShardID-shardID, "key")
	return f
}

// runTrustedFleet copies the disks of a majority of shardID, calls beforeLoss, stops all nodes, trusts the copies, writes to them, and calls afterTrust.
func runTrustedFleet(t *testing.T, replicaCount int, shardID uint32, beforeLoss, afterTrust func(*trustedFleet)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 2*replicaCount, replicaCount, lastShardID
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		f := newTrustedFleet(s, shardID)
		var oldDisks []*simdisk.Disk
		for _, machine := range f.trusted {
			oldDisks = append(oldDisks, machine.getDisk().Clone())
		}
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		// Each start connects to all nodes, so the intact ones store a boot that the old disks lack.
		s.waitUntilHealthy()
		s.applyRequest(newPut(f.trustedKey, "lost"))
		s.applyRequest(newPut(f.intactKey, "intact"))
		time.Sleep(2 * time.Second)
		beforeLoss(f)

		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.monitor.allowRecovery(s.nodes...)
		for index, machine := range f.trusted {
			machine.replaceDisk(oldDisks[index])
			machine.startProcess()
		}
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.trustDisksUntilLed(f.trustedShardIDs...))
		s.applyRequest(newPut(f.trustedKey, "new"))
		afterTrust(f)
		require.NoError(s.t, s.cancelDrains())
	})
}

// followRunbook starts the intact nodes with their data and the missing ones empty.
func (f *trustedFleet) followRunbook() {
	for _, machine := range f.intact {
		machine.startProcess()
	}
	time.Sleep(10 * time.Second)
	f.rebuildMissingNodes()
}

func (f *trustedFleet) rebuildMissingNodes() {
	f.replaceMachines(f.missing...)
	time.Sleep(10 * time.Second)
	require.NoError(f.t, f.cancelDrains())
	f.waitUntilHealthy()
	f.requireValues()
}

func (f *trustedFleet) requireValues() {
	require.Equal(f.t, "new", f.readValue(f.trustedKey))
	require.Equal(f.t, "intact", f.readValue(f.intactKey))
}

func (f *trustedFleet) replaceTrustedStores() { f.replaceStores(f.trusted...) }

func (f *trustedFleet) replaceStores(machines ...*simNode) {
	for _, machine := range machines {
		f.monitor.allowRecovery(machine)
		machine.loseDisk()
		machine.startProcess()
		f.waitUntilHealthy()
	}
	time.Sleep(5 * time.Second)
}

func runWithEachMetadataPlacement(t *testing.T, beforeLoss, afterTrust func(*trustedFleet)) {
	t.Run("trusted metadata", func(t *testing.T) { runTrustedFleet(t, 5, 1, beforeLoss, afterTrust) })
	t.Run("intact metadata", func(t *testing.T) { runTrustedFleet(t, 5, lastShardID, beforeLoss, afterTrust) })
}

func TestTrustDisks_LetsShardsMoveBetweenTrustedAndIntactNodes(t *testing.T) {
	runWithEachMetadataPlacement(t, func(*trustedFleet) {}, func(f *trustedFleet) {
		diskWithOldSighting := f.intact[0].getDisk().Clone()
		f.followRunbook()
		f.drainAndWait(f.intact[0])
		require.True(f.t, slices.ContainsFunc(f.trusted, func(machine *simNode) bool {
			return len(machine.requireStatus().Replicas) > len(f.trustedShardIDs)
		}), "no replica has moved to a trusted node")
		f.requireValues()

		// The peer is a witness by now, and presents its sighting of the abandoned disk again.
		f.crashNodes(simdisk.PowerLoss, f.intact[0])
		f.intact[0].replaceDisk(diskWithOldSighting)
		f.intact[0].startProcess()
		time.Sleep(10 * time.Second)
		for _, machine := range f.trusted {
			require.Equal(f.t, nodev1.NodeStatus_STATE_ACTIVE, machine.requireStatus().State)
		}
	})
}

// The intact nodes return with a later topology, which has revoked the replicas of the trusted stores.
func TestTrustDisks_KeepsServingFromReplacedStores(t *testing.T) {
	runWithEachMetadataPlacement(t, (*trustedFleet).replaceTrustedStores, func(f *trustedFleet) {
		storeID := f.trusted[0].requireStatus().Node.StoreId
		f.followRunbook()
		require.Equal(f.t, storeID, f.trusted[0].requireStatus().Node.StoreId)
		f.crashNodes(simdisk.PowerLoss, f.nodes...)
		f.startNodes()
		f.waitUntilHealthy()
		f.drainAndWait(f.trusted[0])
		f.requireValues()
	})
}

// The topology of the intact nodes no longer lists the trusted stores as former ones.
func TestTrustDisks_KeepsServingFromStoresThatWereReplacedTwice(t *testing.T) {
	replaceTwice := func(f *trustedFleet) {
		f.replaceTrustedStores()
		f.replaceTrustedStores()
	}
	runWithEachMetadataPlacement(t, replaceTwice, (*trustedFleet).followRunbook)
}

func (f *trustedFleet) drainTrustedNodes() {
	for _, machine := range f.trusted {
		require.NoError(f.t, f.drainNode(recoveryTimeout, machine))
	}
	f.waitUntil(recoveryTimeout, "the end of the drains", func() error {
		_, err := f.surveyHealthyNodes(f.getOtherNodes(f.trusted...))
		return err
	})
}

// The abandoned history has a majority on the intact nodes, which must not replace the trusted one.
func TestTrustDisks_KeepsTheWritesOfShardsThatHadMovedAway(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, (*trustedFleet).drainTrustedNodes, (*trustedFleet).followRunbook)
}

// The required behavior is that the read fails or returns "new".
func TestExpectedFailure_ShardThatHadMovedAwayServesNoAbandonedValue(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, (*trustedFleet).drainTrustedNodes, func(f *trustedFleet) {
		f.isolateNodes(f.trusted...)
		f.startNodes()
		time.Sleep(5 * time.Second)
		response := f.applyOnAny(newGet(f.trustedKey, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE), f.getOtherNodes(f.trusted...)...)
		require.Equal(f.t, "lost", string(response.Results[0].Value))
		f.healNetwork()
		time.Sleep(10 * time.Second)
		f.rebuildMissingNodes()
	})
}

// trustCurrentDisks begins an epoch that loses no write.
func (f *trustedFleet) trustCurrentDisks() {
	f.crashNodes(simdisk.PowerLoss, f.nodes...)
	f.monitor.allowRecovery(f.nodes...)
	for _, machine := range f.getOtherNodes(f.missing...) {
		machine.startProcess()
	}
	time.Sleep(3 * time.Second)
	require.NoError(f.t, f.trustDisksUntilLed(f.trustedShardIDs...))
	f.startNodes()
	f.waitUntilHealthy()
}

// The copies precede the first epoch, whose history has added replicas since.
func TestTrustDisks_OutranksAnEarlierTrustWithReplacedStores(t *testing.T) {
	runWithEachMetadataPlacement(t, func(f *trustedFleet) {
		f.trustCurrentDisks()
		f.replaceTrustedStores()
	}, (*trustedFleet).followRunbook)
}

// runSecondTrust trusts copies from before an earlier trust-disks, whose wall clocks are shifted by clockOffset.
func runSecondTrust(t *testing.T, clockOffset time.Duration, changeMembers, afterTrust func(*trustedFleet)) {
	runTrustedFleet(t, 5, lastShardID, func(f *trustedFleet) {
		f.trustCurrentDisks()
		changeMembers(f)
		setClocks(clockOffset, f.trusted...)
	}, func(f *trustedFleet) {
		setClocks(0, f.trusted...)
		afterTrust(f)
	})
}

// requireStoppedShard returns the history of each node with a replica of the last shard.
func (f *trustedFleet) requireStoppedShard() (historyNumbers map[uint32]uint64) {
	time.Sleep(30 * time.Second)
	historyNumbers = map[uint32]uint64{}
	require.NoError(f.t, f.runAsOperator(f.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
		survey := admin.TakeSurvey(ctx)
		require.NotEmpty(f.t, survey.GetStatus().ConflictingReplicas)
		require.Nil(f.t, survey.Shards[lastShardID].Leader.Status)
		for _, replica := range survey.Shards[lastShardID].Replicas {
			historyNumbers[replica.NodeID] = replica.Status.Membership.GetHistoryNumber()
		}
		return nil
	}))
	for _, machine := range f.trusted {
		require.Contains(f.t, historyNumbers, machine.id, "the replica with the writes since trust-disks")
	}
	return historyNumbers
}

func (f *trustedFleet) keepHistory(historyNumber uint64) error {
	return f.runAsOperator(f.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
		return admin.KeepHistory(cluster.WithRetryPolicy(ctx, cluster.RetryPolicy{Timeout: 20 * time.Second}), lastShardID, historyNumber)
	})
}

func (f *trustedFleet) keepTrustedHistory() {
	historyNumber := f.requireStoppedShard()[f.trusted[0].id]
	require.ErrorContains(f.t, f.keepHistory(historyNumber+1), "is not among the conflicting histories")
	require.NoError(f.t, f.keepHistory(historyNumber))
}

func TestTrustDisks_StopsAShardWithIncomparableHistoriesUntilOneIsKept(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runSecondTrust(t, clockOffset, (*trustedFleet).drainTrustedNodes, func(f *trustedFleet) {
				f.startNodes()
				f.keepTrustedHistory()
				require.NoError(f.t, f.cancelDrains())
				f.waitUntilHealthy()
				f.requireValues()
			})
		})
	}
}

// Neither history can move before the choice, and the conflict outlasts a restart.
func TestTrustDisks_KeepsTheHistoryOfTheEarlierTrustOnRequest(t *testing.T) {
	runSecondTrust(t, 0, (*trustedFleet).drainTrustedNodes, func(f *trustedFleet) {
		f.startNodes()
		historyNumbers := f.requireStoppedShard()
		f.crashNodes(simdisk.ProcessCrash, f.nodes...)
		f.startNodes()
		require.Equal(f.t, historyNumbers, f.requireStoppedShard())
		require.NoError(f.t, f.keepHistory(slices.Min(slices.Collect(maps.Values(historyNumbers)))))
		require.ErrorContains(f.t, f.keepHistory(historyNumbers[f.trusted[0].id]), "has already kept history")
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		require.Equal(f.t, "lost", f.readValue(f.trustedKey))
	})
}

// Only the revocations in the topology remain of the earlier history.
func TestTrustDisks_KeepsReplacedStoresWhoseClocksWereBehind(t *testing.T) {
	runSecondTrust(t, -time.Hour, (*trustedFleet).replaceTrustedStores, func(f *trustedFleet) {
		for _, machine := range f.intact {
			machine.startProcess()
		}
		f.keepTrustedHistory()
		f.rebuildMissingNodes()
	})
}

func TestTrustDisks_RaisesTheRoutingVersionOfNodesThatWereDown(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, func(*trustedFleet) {}, func(f *trustedFleet) {
		f.followRunbook()
		for _, machine := range f.nodes {
			routing, err := onelogv1.NewKVClient(machine.connection).GetRouting(f.ctx, &onelogv1.GetRoutingRequest{})
			require.NoError(f.t, err)
			require.Equal(f.t, machine.requireStatus().TopologyVersion+f.trusted[0].requireStatus().TrustNumber*nodev1.RecoveryGap, routing.Version)
			require.Greater(f.t, routing.Version, uint64(nodev1.RecoveryGap))
		}
	})
}

func TestTrustDisks_ContinuesAnEarlierTrustWithoutAConflict(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, func(*trustedFleet) {}, func(f *trustedFleet) {
		f.followRunbook()
		f.trustCurrentDisks()
		f.drainAndWait(f.trusted[0])
		require.NoError(f.t, f.cancelDrains())
		require.Empty(f.t, f.waitUntilBalanced().topology.HistoryConflicts)
		f.requireValues()
	})
}

// runWithMissedStore replaces the store of an intact node replacementCount times before the loss, and starts that node after the fleet has changed.
func runWithMissedStore(t *testing.T, replacementCount int, afterStart func(*trustedFleet)) {
	replaceIntactStore := func(f *trustedFleet) {
		for range replacementCount {
			f.replaceStores(f.intact[0])
		}
	}
	runTrustedFleet(t, 5, 1, replaceIntactStore, func(f *trustedFleet) {
		// These changes raise the version of the plan above that of the intact nodes' topology.
		for range 3 * replacementCount {
			f.replaceMachines(f.missing...)
			time.Sleep(10 * time.Second)
		}
		f.monitor.allowRecovery(f.nodes...)
		f.intact[0].startProcess()
		time.Sleep(5 * time.Second)
		afterStart(f)
		f.startNodes()
		f.waitUntilHealthy()
		f.requireValues()
	})
}

func TestTrustDisks_TakesBackAStoreThatTheTrustedPlanHasMissed(t *testing.T) {
	runWithMissedStore(t, 1, func(f *trustedFleet) {
		status := f.intact[0].requireStatus()
		require.Equal(f.t, nodev1.NodeStatus_STATE_ACTIVE, status.State)
		f.startNodes()
		f.waitUntilHealthy()
		require.Equal(f.t, status.Node.StoreId, f.intact[0].requireStatus().Node.StoreId)
	})
}

// The required behavior is that the node stays active.
func TestExpectedFailure_TrustedPlanCondemnsNoStoreThatItHasMissed(t *testing.T) {
	runWithMissedStore(t, 2, func(f *trustedFleet) {
		require.Equal(f.t, nodev1.NodeStatus_STATE_DAMAGED, f.intact[0].requireStatus().State)
	})
}

// With three replicas, the metadata group has voters in both copysets. Its replicas on the trusted nodes are old.
func TestTrustDisks_ReplacesOldReplicasOfShardsThatIntactNodesLead(t *testing.T) {
	runTrustedFleet(t, 3, 1, func(*trustedFleet) {}, func(f *trustedFleet) {
		f.startNodes()
		time.Sleep(10 * time.Second)
		f.requireValues()
		require.NoError(f.t, f.trustDisksUntilLed(keyspace.MetadataShard))
		// This node has abandoned replicas, and completes the majority of the metadata group.
		f.drainAndWait(f.missing[0])
		f.requireValues()
	})
}
