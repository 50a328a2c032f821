package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The follower's process keeps running, so its cache still has the record from before the snapshot.
func TestSnapshot_ReplacesCachedRecords(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		key, lagging := s.getKey(testedShard, "cached"), followers[0]
		s.applyRequest(newPut(key, "old"))
		// The load flushes the record, and later truncates the log.
		time.Sleep(truncationDelay)
		s.isolateNodes(lagging)
		s.applyOnAny(newPut(key, "new"), leader)
		time.Sleep(truncationDelay)
		s.healNetwork()
		require.Equal(s.t, "new", string(s.applyAsLeader(lagging, newGet(key, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE)).Results[0].Value))
		lagging.requireCounterAtLeast(snapshotCounter, 1)
	})
}
