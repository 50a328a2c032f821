package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestStepBack_RevivesNoRecordOfAnIdleShard(t *testing.T) {
	for name, scenario := range map[string]struct {
		stepBack func(*simulation, time.Duration)
		// expiredTime is the time from the last expiry until the step.
		expiredTime time.Duration
	}{
		"accepted":          {(*simulation).acceptClocks, 10 * time.Millisecond},
		"stop of all nodes": {(*simulation).restartAll, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				// The second record expires too soon after the first for an entry of its own.
				const ttl = time.Minute
				keys, longKey := [][]byte{s.putToken(ttl), s.putToken(ttl + 500*time.Millisecond)}, s.putToken(time.Hour)
				expiryTime := time.Now().Add(ttl + 500*time.Millisecond)
				s.crashNodes(simdisk.PowerLoss, s.nodes...)
				s.startNodes()
				s.waitUntilHealthy()
				time.Sleep(time.Until(expiryTime) + scenario.expiredTime)
				scenario.stepBack(s, -time.Hour)
				time.Sleep(2 * time.Second)
				for _, key := range keys {
					require.Empty(s.t, s.readValue(key))
				}
				require.Equal(s.t, "token", s.readValue(longKey))
				s.requireExactTTL()
			})
		})
	}
}

// No client or node knows the shard's epoch before its first attempt has an unknown outcome.
func TestFirstWrite_AfterShardTimeWasSetBackSurvivesAStall(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.rewindShardTime()
		// Each replica counts the epoch's age from when it applied the rewind, and any of them can become the leader.
		s.waitUntil(time.Second, "equal applied indexes", func() error {
			var indexes []uint64
			for _, machine := range s.nodes {
				indexes = append(indexes, findReplica(machine.requireStatus(), testedShard).AppliedIndex)
			}
			if slices.Min(indexes) != slices.Max(indexes) {
				return fmt.Errorf("the applied indexes are %v", indexes)
			}
			return nil
		})
		time.Sleep(100 * time.Millisecond)
		for _, machine := range s.nodes {
			machine.stallDisk(4*time.Second, isLogFile)
		}
		require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour))
	})
}

func TestStepBack_RevivesNoRecordThatAStaleReadFoundExpired(t *testing.T) {
	for _, name := range []string{"get on the leader", "get on a follower", "scan on the leader", "scan on a follower"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, reader *simNode, followers []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				// The second record expires too soon after the first for an entry of its own.
				s.putToken(time.Second)
				key := []byte("{" + string(s.getKey(testedShard, "token")) + "}")
				put := newPut(key, "token")
				put.Operations[0].TtlMs = 1400
				s.applyRequest(put)
				time.Sleep(1500 * time.Millisecond)
				read := newGet(key, stale)
				if strings.HasPrefix(name, "scan") {
					read = &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: key, Consistency: stale}}
				}
				if strings.HasSuffix(name, "follower") {
					reader = followers[0]
				}
				for _, result := range s.applyOnAny(read, reader).Results {
					require.Zero(s.t, result.Version)
				}
				s.restartAll(-time.Hour)
				require.Empty(s.t, s.readValue(key))
			})
		})
	}
}
