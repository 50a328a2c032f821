package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/consensus"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestThrottledShard_ServesReadsOfExpiredRecords(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		const holdCount, firstTTL, ttlStep = 100, 5 * time.Second, 20 * time.Millisecond
		prefix := fmt.Sprintf("{%s}/", s.getKey(testedShard, "account"))
		s.applyRequest(newPut([]byte(prefix+"balance"), "100"))
		holds := &onelogv1.Request{}
		for index := range holdCount {
			put := newPut(fmt.Appendf(nil, "%shold%d", prefix, index), "1").Operations[0]
			put.TtlMs = uint64((firstTTL + time.Duration(index)*ttlStep).Milliseconds())
			holds.Operations = append(holds.Operations, put)
		}
		s.applyRequest(holds)
		startTime := time.Now().Add(firstTTL + 100*time.Millisecond)
		for _, machine := range s.nodes {
			machine.heldShard.Store(int64(testedShard))
		}
		// This value makes every replica full.
		s.applyRequest(newPut(s.getKey(testedShard, "filler"), string(make([]byte, s.options.memtableBudget))))
		time.Sleep(time.Until(startTime) - time.Second)
		leader := s.monitor.findLatestLeader(testedShard)
		before := findReplica(leader.requireStatus(), testedShard)
		require.True(s.t, before.Throttled)

		var readers sync.WaitGroup
		for index, hold := range holds.Operations {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * ttlStep)))
			readers.Go(func() {
				read, maxResultCount := &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(prefix), Limit: 2 * holdCount}}, holdCount-index
				if index%3 > 0 {
					read, maxResultCount = newGet(hold.Key, [...]onelogv1.Consistency{linearizable, onelogv1.Consistency_CONSISTENCY_FOLLOWER}[index%2]), 1
				}
				response := s.sendThroughClient(read, time.Second)
				if response.Error != nil || len(response.Results) == 0 || len(response.Results) > maxResultCount || read.Scan == nil && response.Results[0].Version != 0 {
					s.reportViolation("read %d returned %v", index, response)
				}
			})
		}
		readers.Wait()
		after := findReplica(leader.requireStatus(), testedShard)
		require.True(s.t, after.Throttled)
		require.LessOrEqual(s.t, after.LastIndex-before.LastIndex, uint64(time.Since(startTime)/consensus.TickInterval)+1)
		s.startWorkload()
	})
}
