package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// clockStep exceeds the TTL of every token of the workload.
const clockStep = 25 * time.Hour

func setClocks(offset time.Duration, machines ...*simNode) {
	for _, machine := range machines {
		machine.clockOffset.Store(int64(offset))
	}
}

// putToken stores "token" under a new key of testedShard.
func (s *simulation) putToken(ttl time.Duration) (key []byte) {
	s.t.Helper()
	put := newPut(s.getKey(testedShard, fmt.Sprint("token-", time.Now().UnixNano())), "token")
	put.Operations[0].TtlMs = uint64(ttl.Milliseconds())
	s.applyRequest(put)
	return put.Operations[0].Key
}

// applyPayment increments a new counter with an idempotency key of one hour, and
// returns a function that requires a repeat to have no effect.
func (s *simulation) applyPayment() (requireReplay func()) {
	payment := newIncrement(s.getKey(testedShard, fmt.Sprint("balance-", time.Now().UnixNano())))
	payment.Operations[0].Delta, payment.Idempotency = 100, &onelogv1.Idempotency{Key: []byte("payment"), RetentionMs: uint64(time.Hour.Milliseconds())}
	s.applyRequest(payment)
	return func() {
		s.t.Helper()
		require.EqualValues(s.t, 100, s.applyRequest(payment).Results[0].Counter)
		require.Equal(s.t, "100", s.readValue(payment.Operations[0].Key))
	}
}

// requireExactTTL also requires that writes in a session work.
func (s *simulation) requireExactTTL() {
	s.t.Helper()
	s.requireTTLWithMargin(0)
}

// requireTTLWithMargin requires that a TTL lasts longer by margin, which is the lead of the latest clock.
func (s *simulation) requireTTLWithMargin(margin time.Duration) {
	s.t.Helper()
	key := s.putToken(2 * time.Second)
	time.Sleep(time.Second + margin)
	require.Equal(s.t, "token", s.readValue(key))
	time.Sleep(1100 * time.Millisecond)
	require.Empty(s.t, s.readValue(key))
}

func TestClockStep_OfRunningNodesExpiresNothing(t *testing.T) {
	for name, step := range map[string]struct {
		offset    time.Duration
		nodeCount int
	}{"three forward": {clockStep, 3}, "all forward": {clockStep, 5}, "all backward": {-clockStep, 5}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				requireReplay, tokenKey := s.applyPayment(), s.putToken(12*time.Hour)
				stopProbes := s.startProbes(testedShard)
				setClocks(step.offset, s.nodes[:step.nodeCount]...)
				s.requireExactTTL()
				requireReplay()
				// Afterwards no process is left that has seen a right wall clock.
				for _, machine := range s.nodes {
					machine.crashProcess(simdisk.ProcessCrash)
					machine.startProcess()
					machine.waitUntilReady()
				}
				s.crashNodes(simdisk.ProcessCrash, s.nodes[:4]...)
				s.startNodes()
				s.waitUntilHealthy()
				s.requireExactTTL()
				setClocks(0, s.nodes...)
				s.requireExactTTL()
				requireReplay()
				require.Equal(s.t, "token", s.readValue(tokenKey))
				stopProbes()
			})
		})
	}
}

func TestClockStep_OfTwoNodesExpiresNothingWhileTwoOthersAreRepaired(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		requireReplay, tokenKey := s.applyPayment(), s.putToken(12*time.Hour)
		setClocks(clockStep, followers[:2]...)
		storeIDs := []uint64{followers[2].reserveDamage(), followers[3].reserveDamage()}
		for _, wiped := range followers[2:] {
			wiped.crashProcess(simdisk.ProcessCrash)
			wiped.replaceDisk(simdisk.New(s.options.seed))
			wiped.startProcess()
		}
		for index, wiped := range followers[2:] {
			wiped.waitUntilRebuilt(storeIDs[index])
		}
		requireReplay()
		require.Equal(s.t, "token", s.readValue(tokenKey))
	})
}

// With one replica per shard, no node has a peer in its shards.
func TestClockStep_ExpiresNothingWhenAllReplicasOfAShardRestart(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		tokenKey := s.putToken(12 * time.Hour)
		leader.crashProcess(simdisk.PowerLoss)
		setClocks(clockStep, s.nodes...)
		leader.startProcess()
		require.Equal(s.t, "token", s.readValue(tokenKey))
	})
}

// restartAll makes cluster time believe wall clocks that are off by offset, as in data directories of an earlier release.
func (s *simulation) restartAll(offset time.Duration) {
	s.crashNodes(simdisk.PowerLoss, s.nodes...)
	for _, machine := range s.nodes {
		removePath("/cluster-time")(s.t, machine, "")
	}
	setClocks(offset, s.nodes...)
	s.startNodes()
	s.waitUntilHealthy()
}

func (s *simulation) acceptClocks(offset time.Duration) {
	s.t.Helper()
	setClocks(offset, s.nodes...)
	s.acceptWallClocks()
}

func (s *simulation) acceptWallClocks() {
	s.t.Helper()
	require.NoError(s.t, s.acceptWallClocksWith(cluster.AcceptOptions{}))
}

func (s *simulation) acceptWallClocksWith(options cluster.AcceptOptions) error {
	return s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
		_, err := admin.AcceptWallClocksWith(ctx, options)
		return err
	})
}

func TestClockStep_ThatIsBelievedRepeatsNoPaymentAndBlocksNoSession(t *testing.T) {
	for name, believe := range map[string]func(*simulation, time.Duration){
		"stop of all nodes": (*simulation).restartAll, "accepted": (*simulation).acceptClocks,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
				// The workload's model has no steps, so its short TTLs end first, and the steps spare its long ones.
				const step = 2 * time.Hour
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				requireReplay := s.applyPayment()
				shortKey, longKey := s.putToken(step/2), s.putToken(2*step)
				for _, offset := range []time.Duration{step, 0, -step, 0} {
					believe(s, offset)
					s.requireExactTTL()
					requireReplay()
					require.Empty(s.t, s.readValue(shortKey))
					require.Equal(s.t, "token", s.readValue(longKey))
				}

				// A replica that is built from a snapshot decides the same.
				newKey, wiped := s.putToken(time.Hour), followers[0]
				storeID := wiped.reserveDamage()
				wiped.crashProcess(simdisk.ProcessCrash)
				wiped.replaceDisk(simdisk.New(s.options.seed))
				wiped.startProcess()
				wiped.waitUntilRebuilt(storeID)
				require.Empty(s.t, s.applyAsLeader(wiped, newGet(shortKey, linearizable)).Results[0].Value)
				require.NotEmpty(s.t, s.applyAsLeader(wiped, newGet(newKey, linearizable)).Results[0].Value)
				requireReplay()
				s.waitUntil(recoveryTimeout, "checksums of all replicas", s.compareReplicas)
			})
		})
	}
}
