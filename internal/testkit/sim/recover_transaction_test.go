package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startDisjointTransfers keeps transfers in flight between all pairs of shards. None waits for another.
func (s *simulation) startDisjointTransfers(firstIndex, callerCount int) (stop func()) {
	return runInBackground(s.ctx, func(ctx context.Context) {
		var callers sync.WaitGroup
		defer callers.Wait()
		for index := firstIndex; index < firstIndex+callerCount; index++ {
			random := rand.New(rand.NewPCG(s.options.seed, uint64(index)))
			callers.Go(func() {
				for ctx.Err() == nil {
					shards := random.Perm(s.options.shardCount)
					s.sendThroughClient(&onelogv1.Request{Operations: []*onelogv1.Operation{
						{Type: request.Increment, Key: s.getKey(uint32(shards[0]+1), fmt.Sprint("debtor", index)), Delta: -1},
						{Type: request.Increment, Key: s.getKey(uint32(shards[1]+1), fmt.Sprint("creditor", index)), Delta: 1},
					}}, time.Second)
				}
			})
		}
	})
}

func TestRecover_ReportsTransactionsAndAbortsNoneBeforeAResume(t *testing.T) {
	runIdleCluster(t, newTransactionOptions(), func(s *simulation) {
		s.createWorkload()
		stopTransfers := s.startDisjointTransfers(0, 100)
		nodeIDs := s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[1].NodeIds
		time.Sleep(100 * time.Millisecond)
		// These transfers are prepared, and get no vote before the loss.
		for _, machine := range s.nodes {
			machine.stallDisk(300*time.Millisecond, isLogFile)
		}
		stopUndecided := s.startDisjointTransfers(100, 100)
		time.Sleep(100 * time.Millisecond)
		s.replaceMachines(s.nodes[nodeIDs[0]-1], s.nodes[nodeIDs[1]-1])
		stopTransfers()
		stopUndecided()
		time.Sleep(5 * time.Second)
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		isRecovered, waitingCounts := map[uint32]bool{}, map[uint32]uint32{}
		for _, shard := range result.Shards {
			isRecovered[shard.ShardID] = true
		}
		var hasIntactHome, hasIntactParticipant bool
		for _, part := range result.TransactionParts {
			if part.State == recovery.PartWaits || part.State == recovery.PartUnknown {
				waitingCounts[part.ShardID]++
				hasIntactHome, hasIntactParticipant = hasIntactHome || !isRecovered[part.HomeShardID], hasIntactParticipant || !isRecovered[part.ShardID]
				require.Regexp(s.t, `^{"operations":\[{"increment":{"delta":"1","key":"creditor.*"}}\]}$`, string(part.Transaction))
			}
		}
		require.True(s.t, hasIntactHome && hasIntactParticipant, "%+v", result.TransactionParts)

		s.waitUntilHealthy()
		time.Sleep(15 * time.Second)
		status, stuckCounts := s.requireAdminClient(s.adminDialer.Dial).TakeSurvey(s.ctx).GetStatus(), map[uint32]uint32{}
		for _, shard := range status.Shards {
			if shard.StuckTransaction != nil {
				stuckCounts[shard.ID] = shard.StuckTransaction.IntentCount
			}
		}
		require.Equal(s.t, waitingCounts, stuckCounts)
		require.Contains(s.t, fmt.Sprint(status.Health.Problems), "a transaction is stuck")
		listed, err := recovery.ListWaitingParts(s.ctx, s.requireAdminClient(s.adminDialer.Dial))
		require.NoError(s.t, err)
		require.Equal(s.t, slices.DeleteFunc(result.TransactionParts, func(part recovery.TransactionPart) bool {
			return part.State != recovery.PartWaits && part.State != recovery.PartUnknown
		}), listed)

		for _, shard := range s.listDataShards() {
			s.applyRequest(newRequest(&onelogv1.Operation{Type: request.EndWaitingParts, Key: s.getKey(shard, "resume")}))
		}
		s.waitUntil(recoveryTimeout, "the end of all transactions", s.checkTransactionsEnded)
	})
}

// A participant that has lost the commit would send this query again.
func TestQuery_LearnsAForgottenCommitFromTheStoredResult(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForCommit, waitForQuery := p.captureStep(request.Commit), p.captureStep(request.Query)
		p.requireOutcome(request.Applied, p.startTransfer(5)())
		commit, query := waitForCommit(), waitForQuery()
		commit.pass()
		p.waitUntil(recoveryTimeout, "the end of all transactions", p.checkTransactionsEnded)
		answer := query.deliver()
		p.requireOutcome(request.Applied, answer)
		require.Equal(p.t, commit.IntentId, answer.IntentId)
		query.answer(answer)
		p.requireTransferred(5)
	})
}
