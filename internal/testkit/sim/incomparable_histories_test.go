package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The later history has lost its majority, so the operator cannot keep it.
func TestRecover_EndsAConflictOfHistories(t *testing.T) {
	runSecondTrust(t, 0, (*trustedFleet).drainTrustedNodes, func(f *trustedFleet) {
		f.startNodes()
		f.requireStoppedShard()
		f.replaceMachines(slices.Concat(f.missing, f.trusted[:1])...)
		f.recoverFromReplicas()
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		f.requireValues()
		f.drainAndWait(f.trusted[1])
		f.requireValues()
	})
}

// recoverMovedShard moves the last shard off the trusted nodes, and recovers it from a minority.
func (f *trustedFleet) recoverMovedShard() {
	f.drainTrustedNodes()
	// The shard now has three voters on the intact nodes, of which the metadata group can lose one.
	hostIndex := slices.IndexFunc(f.intact, func(machine *simNode) bool { return len(machine.requireStatus().Replicas) > lastShardID })
	f.replaceMachines(append(slices.Clone(f.missing), f.intact[hostIndex])...)
	f.recoverFromReplicas()
	time.Sleep(30 * time.Second)
}

func TestTrustDisks_StopsAShardThatAlsoHasARecoveredHistory(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, (*trustedFleet).recoverMovedShard, func(f *trustedFleet) {
		f.startNodes()
		historyNumbers := f.requireStoppedShard()
		require.ErrorContains(f.t, f.keepHistory(historyNumbers[f.trusted[0].id]), "precede a recovery")
		require.NoError(f.t, f.keepHistory(historyNumbers[f.missing[0].id]))
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		require.Equal(f.t, "lost", f.readValue(f.trustedKey))
	})
}

// The replacement of a store publishes revocations, which end the trusted leader before the controller sees it.
func TestTrustDisks_KeepsReplicasThatAnEarlierRecoveryHasRevoked(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, func(f *trustedFleet) {
		f.recoverMovedShard()
		f.replaceMachines(f.missing[0])
		time.Sleep(30 * time.Second)
	}, func(f *trustedFleet) {
		// The trusted nodes take the topology from this node, which cannot be the controller alone.
		f.intact[0].startProcess()
		time.Sleep(10 * time.Second)
		f.startNodes()
		require.NoError(f.t, f.keepHistory(f.requireStoppedShard()[f.missing[0].id]))
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		require.Equal(f.t, "lost", f.readValue(f.trustedKey))
	})
}

// The recovered history has lost its majority, so the operator cannot keep it.
func TestRecover_DiscardsATrustedHistoryBesideARecoveredOneOnlyOnRequest(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, (*trustedFleet).recoverMovedShard, func(f *trustedFleet) {
		f.startNodes()
		historyNumbers := f.requireStoppedShard()
		hostIndex := slices.IndexFunc(f.intact, func(machine *simNode) bool { return historyNumbers[machine.id] != 0 })
		f.replaceMachines(append(slices.Clone(f.missing), f.intact[hostIndex])...)
		time.Sleep(10 * time.Second)
		result, err := f.recoverWithOptions(recovery.SourceOptions{})
		require.Contains(f.t, fmt.Sprint(result, err), "have writes since a trust-disks")

		f.monitor.forgetLeaders()
		_, err = f.recoverWithOptions(recovery.SourceOptions{DiscardsDamaged: true})
		require.NoError(f.t, err)
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		require.Equal(f.t, "lost", f.readValue(f.trustedKey))
	})
}

// The required behavior is that the metadata group keeps a leader.
func TestExpectedFailure_MetadataGroupOutranksAnEarlierTrustWithClocksBehind(t *testing.T) {
	runTrustedFleet(t, 5, 1, func(f *trustedFleet) {
		f.trustCurrentDisks()
		f.replaceTrustedStores()
		setClocks(-time.Hour, f.trusted...)
	}, func(f *trustedFleet) {
		setClocks(0, f.trusted...)
		for _, machine := range f.intact {
			machine.startProcess()
		}
		time.Sleep(30 * time.Second)
		require.NoError(f.t, f.runAsOperator(f.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
			require.False(f.t, admin.TakeSurvey(ctx).Shards[keyspace.MetadataShard].HasConfirmedLeader())
			return nil
		}))
		f.replaceMachines(f.missing...)
		f.recoverFromReplicas()
		f.waitUntilHealthy()
		f.requireValues()
	})
}

// The required behavior is that the routing version supersedes the one that an import has seen before the loss.
func TestExpectedFailure_TrustWithClocksBehindRaisesTheRoutingVersion(t *testing.T) {
	getRoutingVersion := func(f *trustedFleet) uint64 {
		routing, err := onelogv1.NewKVClient(f.trusted[0].connection).GetRouting(f.ctx, &onelogv1.GetRoutingRequest{})
		require.NoError(f.t, err)
		return routing.Version
	}
	var lostVersion uint64
	runSecondTrust(t, -time.Hour, func(f *trustedFleet) { lostVersion = getRoutingVersion(f) }, func(f *trustedFleet) {
		f.followRunbook()
		require.False(f.t, planner.IsSuperseded(lostVersion, getRoutingVersion(f)))
	})
}

// The recovered history has replaced the trusted stores twice, which a node would otherwise declare damaged and the controller erase.
func TestTrustDisks_KeepsStoresThatWereReplacedAfterARecovery(t *testing.T) {
	runTrustedFleet(t, 5, lastShardID, func(f *trustedFleet) {
		f.recoverMovedShard()
		require.NoError(f.t, f.cancelDrains())
		f.waitUntilHealthy()
		f.replaceStores(f.missing[0])
		f.replaceTrustedStores()
		f.replaceTrustedStores()
	}, func(f *trustedFleet) {
		f.intact[0].startProcess()
		time.Sleep(10 * time.Second)
		f.startNodes()
		require.NoError(f.t, f.keepHistory(f.requireStoppedShard()[f.missing[0].id]))
		// Shard 1 had moved to the stores that the copies have overwritten.
		f.recoverFromReplicas()
		f.waitUntilHealthy()
		require.Equal(f.t, "lost", f.readValue(f.trustedKey))
	})
}
