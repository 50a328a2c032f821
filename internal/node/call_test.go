package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestGetPeer_DescribesTheLatestResponses(t *testing.T) {
	newRefusal := func(reason onelogv1.RefusalReason) *onelogv1.Response {
		return request.NewRefusal(0, request.NewRefusalError(reason, "refused"))
	}
	for name, test := range map[string]struct {
		class    request.Class
		response *onelogv1.Response
		expected txn.Peer
	}{
		"vote":              {request.ClassParticipant, &onelogv1.Response{Outcome: request.Applied}, txn.Peer{VotedAt: 5}},
		"answer to a query": {request.ClassInternal, &onelogv1.Response{Outcome: request.ConditionFailed}, txn.Peer{}},
		"stalled commit":    {request.ClassParticipant, newRefusal(request.ReasonCommitStalled), txn.Peer{}},
		"caller's timeout":  {request.ClassParticipant, newRefusal(request.ReasonAbandoned), txn.Peer{}},
		"backlog":           {request.ClassParticipant, newRefusal(request.ReasonShardBacklog), txn.Peer{IsOverloaded: true}},
		"call's timeout": {
			request.ClassParticipant, request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "no response")), txn.Peer{IsSilent: true},
		},
	} {
		w := &worker{now: 5}
		w.calls.initialize(1)
		w.recordResponse(&pendingCall{call: shard.Call{Class: test.class}, budget: &w.calls.budgets[test.class], target: 1}, test.response)
		require.Equal(t, test.expected, w.GetPeer(1), name)
		w.now += txn.CallTimeout.Milliseconds()
		require.False(t, w.GetPeer(1).IsOverloaded, name)
	}
}

func TestAdmitTask_AdmitsASmallPartWhileLargeOnesAreRefused(t *testing.T) {
	w := &worker{queueLimit: shardClassDivisor * request.MaxValueSize}
	admitPart := func(size int) onelogv1.RefusalReason {
		return w.admitTask(&shard.Task{Shard: 1, Class: request.ClassParticipant, Size: size})
	}
	require.Zero(t, admitPart(request.MaxValueSize))
	require.Equal(t, request.ReasonWorkerLimit, admitPart(request.MaxValueSize))
	require.Zero(t, admitPart(maxSmallCallSize))
}
