package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestOnExpiry_DoesNotRunEarlyAfterARecoveryAmongLaterClocks(t *testing.T) {
	options := newOptions()
	options.nodeCount = 6
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		voters := slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return findReplica(machine.requireStatus(), testedShard) == nil })
		const ttl = 40 * time.Second
		key, lost := s.getKey(testedShard, "hold"), voters[:3]
		message := newPut(key, "25")
		message.Idempotency, message.Operations[0].TtlMs = &onelogv1.Idempotency{Key: []byte("hold")}, uint64(ttl.Milliseconds())
		require.Nil(s.t, request.SetOnExpiry(message.Operations[0], []*onelogv1.Operation{{Type: request.Put, Key: key, Value: []byte("expired")}}))
		startTime := time.Now()
		s.applyRequest(message)
		setClocks(8*time.Second, s.getOtherNodes(lost...)...)
		s.acceptWallClocks()
		time.Sleep(3 * time.Second)
		s.loseMajorityWithClocks(lost...)
		time.Sleep(5 * time.Second)
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Resume, Key: key}))
		for s.readValue(key) != "expired" {
			require.Less(s.t, time.Since(startTime), ttl+20*time.Second)
			time.Sleep(100 * time.Millisecond)
		}
		require.GreaterOrEqual(s.t, time.Since(startTime), ttl)
	})
}
