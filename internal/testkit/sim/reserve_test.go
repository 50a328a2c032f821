package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestFullDisks_KeepTheReserveFromIdempotencyRecords(t *testing.T) {
	runScenario(t, newFullDiskOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		count, refusalCount := s.fillAllDisks(0, s.nodes...), 0
		// Each decline is stored with the record's value, and together they exceed the free space.
		for index := range smallDiskSize / 2 / fillerSize {
			declined := newRequest(&onelogv1.Operation{
				Type: request.Delete, Key: newFiller(index%count, 0).Operations[0].Key, Condition: onelogv1.Condition_CONDITION_VERSION, ExpectedVersion: 1 << 40,
			})
			declined.Idempotency = newIdempotency(index, time.Hour)
			if response := s.sendThroughClient(declined, recoveryTimeout); response.Outcome != request.ConditionFailed {
				require.Equal(s.t, request.ReasonDiskFull, response.Error.GetReason(), "%v", response)
				refusalCount++
			}
			time.Sleep(50 * time.Millisecond)
		}
		require.Positive(s.t, refusalCount)
		for index := range count / 2 {
			s.deleteFiller(index)
		}
		s.waitUntilDisksHaveSpace(15 * time.Second)
		s.healAll()
	})
}

func TestFullDisks_KeepTheReserveFromNewReplicas(t *testing.T) {
	options := newFullDiskOptions()
	options.nodeCount, options.replacementDelay = 4, 5*time.Second
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		for _, machine := range s.nodes {
			machine.getDisk().SetCapacity(smallDiskSize)
		}
		count := s.writeFillers(2*smallDiskSize, 0)
		// A refusal can come while a rewrite holds space, so the writes continue once that has ended.
		for range 3 {
			time.Sleep(5 * time.Second)
			count = s.writeFillersFrom(count, 2*smallDiskSize, 0)
		}
		s.nodes[3].stopProcess()
		time.Sleep(30 * time.Second)
		// Rewrites and refused replicas take the reserve for a moment, so the samples cover a retry period of 10 s.
		const sampleCount = 100
		lowCounts := map[string]int{}
		// The largest shard exceeds the mean, and a flush needs space beside its rewrite.
		minFreeBytes := int64(count*fillerSize/options.shardCount) * 7 / 5
		for range sampleCount {
			for _, machine := range s.nodes[:3] {
				if smallDiskSize-machine.getDisk().GetUsedBytes() <= minFreeBytes {
					lowCounts[machine.host]++
				}
			}
			time.Sleep(10 * time.Second / sampleCount)
		}
		for _, machine := range s.nodes[:3] {
			require.LessOrEqual(s.t, lowCounts[machine.host], sampleCount/5, "%s has no space to rewrite a shard", machine.host)
		}
		for index := range count {
			s.deleteFiller(index)
		}
		s.nodes[3].startProcess()
		s.waitUntilDisksHaveSpace(time.Minute)
		s.healAll()
	})
}
