package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// largeWriteCount puts of writeLargeValues exceed the replay budget.
const largeWriteCount = 600

func (s *simulation) writeLargeValues(key []byte) {
	for range largeWriteCount {
		s.applyRequest(newPut(key, strings.Repeat("x", 8<<10)))
	}
}

func TestFeed_RetainsItsCursorOnReplicasThatAreNewerThanItsStart(t *testing.T) {
	options := newCopysetOptions()
	options.nodeCount, options.shardCount, options.retentionBudget = 8, 1, 64<<20
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		admin, replica := s.requireAdminClient(s.adminDialer.Dial), feedtest.NewReplica()
		stopFeed := runInBackground(s.ctx, func(ctx context.Context) {
			_ = s.readFeedUntil(ctx, replica, client.FeedOptions{}, func(*onelogv1.ChangeBatch) bool { return false })
		})
		defer stopFeed()
		time.Sleep(15 * time.Second)
		leader := s.monitor.findLatestLeader(testedShard)
		followerIDs := slices.DeleteFunc(slices.Clone(admin.GetTopology().Shards[testedShard].NodeIds), func(id uint32) bool { return s.nodes[id-1] == leader })
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: followerIDs})
		}))
		require.NoError(s.t, admin.WaitForMoves(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: time.Minute}), func(cluster.Progress) {}))
		time.Sleep(20 * time.Second)
		stopFeed()
		s.writeLargeValues(s.getKey(testedShard, "large"))
		time.Sleep(5 * time.Second)
		s.crashNodes(simdisk.ProcessCrash, leader)
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		require.Equal(s.t, largeWriteCount, replica.ChangeCount)
		leader.startProcess()
		require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
	})
}

func TestFeed_BoundsTheLagOfAConsumerWithAConstantCostPerBatch(t *testing.T) {
	for _, batchDuration := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		t.Run(batchDuration.String(), func(t *testing.T) {
			options := newFeedOptions()
			options.nodeCount = 3
			runIdleCluster(t, options, func(s *simulation) {
				s.createWorkload()
				replica := s.readFirstCursor()
				defer s.startTransfers()()
				endTime, cutTime := time.Now().Add(30*time.Second+20*batchDuration), time.Now()
				require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool {
					if batch.Cut != nil {
						cutTime = time.UnixMilli(int64(batch.Cut.TimeMs))
						require.NoError(s.t, replica.CheckBalances())
					}
					// This is simulated time.
					time.Sleep(batchDuration)
					return time.Now().After(endTime)
				}))
				require.Less(s.t, time.Since(cutTime), 5*time.Second+15*batchDuration)
			})
		})
	}
}

func TestFeed_RetainsTheCursorOfASlowConsumerFromItsAcknowledgement(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		// The prefix keeps the batches small, so the node sends the first of them within seconds.
		replica, feedOptions, batchCount := s.readFirstCursor(), client.FeedOptions{Prefix: "absent"}, 0
		require.NoError(s.t, s.readFeedUntil(s.ctx, replica, feedOptions, func(*onelogv1.ChangeBatch) bool {
			for range 20 {
				s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
				time.Sleep(time.Second)
			}
			time.Sleep(30 * time.Second)
			batchCount++
			return batchCount == 7
		}))
		s.writeLargeValues(s.getKey(testedShard, "large"))
		require.NoError(s.t, s.readFeedUntilCut(replica, feedOptions))
	})
}

func TestFeed_DisconnectsPausedConsumersOfAnIdleCluster(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		resumed, results := make(chan struct{}), make(chan error, 4*len(s.nodes))
		for range cap(results) {
			s.goroutines.Go(func() {
				results <- s.readFeedUntil(s.ctx, feedtest.NewReplica(), client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool {
					<-resumed
					return len(batch.ChangeSets) > 0
				})
			})
		}
		readNewFeed := func() error {
			ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
			defer cancel()
			return s.readFeedUntil(ctx, feedtest.NewReplica(), client.FeedOptions{}, hasCut)
		}
		time.Sleep(20 * time.Second)
		assert.ErrorIs(s.t, readNewFeed(), context.DeadlineExceeded)
		time.Sleep(50 * time.Second)
		assert.NoError(s.t, readNewFeed())
		close(resumed)
		s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
		for range cap(results) {
			require.NoError(s.t, <-results)
		}
	})
}

// An acknowledgement would reset a closed connection, and a library would then miss the failure.
func TestFeed_ClosesAFailedFeedOnlyAfterItsAcknowledgementsOrTheirTimeout(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		dialer := s.adminDialer
		dialer.IsFeed = true
		stream, err := dialer.OpenFramedStream(s.ctx, s.getEndpoints()[0], s.requireAdminClient(s.adminDialer.Dial).GetTopology().ClusterId)
		require.NoError(s.t, err)
		sendFrame := func(body []byte) {
			require.NoError(s.t, stream.SendFrame(append(make([]byte, rpc.FrameHeaderSize), body...)))
		}
		body, err := (&onelogv1.ChangesRequest{SendsAcknowledgements: true}).MarshalVT()
		require.NoError(s.t, err)
		sendFrame(body)
		// These two batches stay unacknowledged.
		for range 2 {
			require.NoError(s.t, stream.ReceiveMessage(&onelogv1.ChangeBatch{}))
		}
		s.crashNodes(simdisk.ProcessCrash, s.nodes[1:]...)
		for batch := (&onelogv1.ChangeBatch{}); batch.Failure == nil; {
			batch.Reset()
			require.NoError(s.t, stream.ReceiveMessage(batch))
			if batch.NeedsAcknowledgement {
				sendFrame(nil)
			}
		}
		time.Sleep(50 * time.Second)
		sendFrame(nil)
		acknowledgementTime := time.Now()
		require.Error(s.t, stream.ReceiveMessage(&onelogv1.ChangeBatch{}))
		require.InDelta(s.t, 60, time.Since(acknowledgementTime).Seconds(), 5)
		for _, machine := range s.nodes[1:] {
			machine.startProcess()
		}
	})
}

// The required behavior is that of TestFeed_BoundsTheLagOfAConsumerWithAConstantCostPerBatch.
func TestExpectedFailure_SlowConsumerWithoutAcknowledgementsHasABoundedLag(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		batches, err := onelogv1.NewFeedClient(s.nodes[0].connection).ReadChanges(ctx, &onelogv1.ChangesRequest{})
		require.NoError(s.t, err)
		var cutTime time.Time
		for range 60 {
			batch, err := batches.Recv()
			require.NoError(s.t, err)
			if batch.Cut != nil {
				cutTime = time.UnixMilli(int64(batch.Cut.TimeMs))
			}
			time.Sleep(2 * time.Second)
		}
		require.Greater(s.t, time.Since(cutTime), 50*time.Second)
	})
}

// A consumer that needs over a minute per batch gets only that batch of each connection.
func TestFeed_BeginsWithTheChangesAfterItsCursor(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		replica := s.readFirstCursor()
		s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
		time.Sleep(time.Second)
		require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{}, func(*onelogv1.ChangeBatch) bool { return true }))
		require.Equal(s.t, 1, replica.ChangeCount)
	})
}

// readCutTimes spends batchDuration on each batch, and returns the times of the cuts that it has got within duration.
func (s *simulation) readCutTimes(options client.FeedOptions, batchDuration, duration time.Duration) (timesMs []uint64) {
	endTime := time.Now().Add(duration)
	assert.NoError(s.t, s.readFeedUntil(s.ctx, feedtest.NewReplica(), options, func(batch *onelogv1.ChangeBatch) bool {
		if batch.Cut != nil {
			timesMs = append(timesMs, batch.Cut.TimeMs)
		}
		time.Sleep(batchDuration)
		return time.Now().After(endTime)
	}))
	return timesMs
}

// The required behavior is that of TestFeed_BoundsTheLagOfAConsumerWithAConstantCostPerBatch.
func TestExpectedFailure_SlowConsumerOfLargeChangesHasABoundedLag(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		defer runInBackground(s.ctx, func(ctx context.Context) {
			for clock.Sleep(ctx, 40*time.Millisecond) == nil {
				s.applyRequest(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 16<<10)))
			}
		})()
		timesMs := s.readCutTimes(client.FeedOptions{}, 2*time.Second, 100*time.Second)
		require.Greater(s.t, time.Since(time.UnixMilli(int64(slices.Max(timesMs)))), 40*time.Second)
	})
}

// The required behavior is that the slower consumer has no cut that the other one lacks.
func TestExpectedFailure_SlowConsumersThatShareTheShardsGetTheSameCuts(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 2
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		fasterResult := make(chan []uint64, 1)
		s.goroutines.Go(func() {
			fasterResult <- s.readCutTimes(client.FeedOptions{ConsumerCount: 2}, 3*time.Second, 3*time.Minute)
		})
		slowerTimesMs := s.readCutTimes(client.FeedOptions{ConsumerIndex: 1, ConsumerCount: 2}, 5*time.Second, 3*time.Minute)
		fasterTimesMs := <-fasterResult
		require.NotSubset(s.t, fasterTimesMs, slowerTimesMs[len(slowerTimesMs)/2:])
	})
}
