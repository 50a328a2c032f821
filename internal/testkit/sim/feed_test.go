package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var errStopFeed = errors.New("the test has stopped the feed")

func newFeedOptions() options {
	options := newCopysetOptions()
	options.retentionBudget, options.workload.GroupCount = 64<<20, 1
	return options
}

// readFeedUntil continues the replica's feed until isDone.
func (s *simulation) readFeedUntil(ctx context.Context, replica *feedtest.Replica, options client.FeedOptions, isDone func(*onelogv1.ChangeBatch) bool) error {
	options.Cursor = replica.Cursor
	err := s.clients[0].ReadChanges(ctx, options, func(batch *onelogv1.ChangeBatch) error {
		if err := replica.ApplyBatch(batch); err != nil || !isDone(batch) {
			return err
		}
		return errStopFeed
	})
	if errors.Is(err, errStopFeed) {
		return nil
	}
	return err
}

func (s *simulation) isHistoryChangeExpected(err error) bool {
	return s.hasTrustedDisks.Load() && errors.Is(err, client.ErrHistoryChanged)
}

func hasCut(batch *onelogv1.ChangeBatch) bool { return batch.Cut != nil }

func (s *simulation) readFeedUntilCut(replica *feedtest.Replica, options client.FeedOptions) error {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	return s.readFeedUntil(ctx, replica, options, hasCut)
}

// readLastingRecords returns the values of the leaders' records without an expiry.
func (s *simulation) readLastingRecords() map[string]string {
	admin, records := s.requireAdminClient(s.adminDialer.Dial), map[string]string{}
	for _, shard := range s.listDataShards() {
		require.NoError(s.t, admin.CallLeader(s.ctx, shard, func(address string) error {
			chunks, err := admin.GetNode(address).ReadShard(s.ctx, &nodev1.ShardRequest{ShardId: shard})
			if err != nil {
				return err
			}
			_, err = snapshot.Read(s.ctx, chunks.Recv, nil, func(key, encoded []byte) error {
				record, err := keyspace.DecodeRecord(encoded)
				if keyspace.GetKind(key).IsUserData() && record.ExpiresAt == 0 && len(record.Extension) == 0 {
					records[string(key[keyspace.PrefixSize:])] = string(record.Value)
				}
				return err
			})
			return err
		}))
	}
	return records
}

// checkChainPrefixes fails unless records has a prefix of each chain's history.
func (s *simulation) checkChainPrefixes(chains []*chain, records map[string]string) {
	getCounter := func(key []byte) int64 {
		value, _ := strconv.ParseInt(records[string(key)], 10, 64)
		return value
	}
	for index, current := range chains {
		first := getCounter(current.keys[0])
		for offset, key := range current.keys[1:] {
			if counter := getCounter(key); counter > getCounter(current.keys[offset]) || counter < first-1 {
				s.reportViolation("at a cut, counter %d of chain %d is %d, the one before it %d and the first %d",
					offset+1, index, counter, getCounter(current.keys[offset]), first)
			}
		}
		assert.LessOrEqual(s.t, getCounter(current.copyKey), first, "copy of the first counter of chain %d", index)
	}
}

// startTransfers moves money between accounts whose balances add up to 0.
func (s *simulation) startTransfers() (stop func()) {
	return runInBackground(s.ctx, func(ctx context.Context) {
		feedtest.RunTransfers(ctx, s.clients[1], 4, 10*time.Millisecond, s.options.seed)
	})
}

func TestFeed_ReproducesTheStoreAndBalancesAtEachCutUnderRandomFaults(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2}
	if *seedFlag != 0 {
		seeds = []uint64{*seedFlag}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newFeedOptions()
			options.seed = seed
			runSimulation(t, options, func(s *simulation) { s.checkFeedUnderFaults(seed) })
		})
	}
}

func (s *simulation) checkFeedUnderFaults(seed uint64) {
	s.requireSeveralLeaders()
	chains, stopChains := s.startChains()
	defer stopChains()
	stopTransfers := s.startTransfers()
	defer stopTransfers()
	time.Sleep(time.Second)
	replica, options, random, cutCount := feedtest.NewReplica(), client.FeedOptions{FromSnapshot: true}, rand.New(rand.NewPCG(seed, 1)), 0
	require.NoError(s.t, s.readFeedUntilCut(replica, options))
	require.NoError(s.t, replica.CheckBalances())
	stopFeed := runInBackground(s.ctx, func(ctx context.Context) {
		for ctx.Err() == nil {
			// The consumer itself restarts too, and sometimes without its copy.
			if random.IntN(8) == 0 {
				replica = feedtest.NewReplica()
			}
			err := s.readFeedUntil(ctx, replica, options, func(batch *onelogv1.ChangeBatch) bool {
				if batch.Cut != nil {
					cutCount++
					s.checkChainPrefixes(chains, replica.GetLastingRecords())
					assert.NoError(s.t, replica.CheckBalances())
				}
				return random.IntN(200) == 0
			})
			if s.isHistoryChangeExpected(err) {
				replica = feedtest.NewReplica()
			} else if err != nil && ctx.Err() == nil {
				s.reportViolation("the feed has failed: %v", err)
				return
			}
		}
	})
	defer stopFeed()
	s.runFaultSchedule(rand.New(rand.NewPCG(seed, 0)))
	s.healAll()
	defer runInBackground(s.ctx, s.trustDisksOfReducedShards)()
	s.waitUntil(recoveryTimeout, "a write to every shard", s.writeToAllShards)
	stopChains()
	stopTransfers()
	s.stopWorkload()
	stopFeed()
	s.waitUntil(recoveryTimeout, "equal records in the feed and the store", func() error {
		err := s.readFeedUntilCut(replica, options)
		if s.isHistoryChangeExpected(err) {
			replica = feedtest.NewReplica()
			return err
		}
		require.NoError(s.t, err)
		// An abandoned write or an on_expiry may follow the cut.
		if !maps.Equal(replica.GetLastingRecords(), s.readLastingRecords()) {
			return errors.New("they differ")
		}
		return nil
	})
	require.NoError(s.t, replica.CheckBalances())
	s.t.Logf("checked %d cuts and %d changes", cutCount, replica.ChangeCount)
	s.startWorkload()
}

func TestFeed_ContinuesAnInterruptedSnapshotWithoutAGap(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount, options.memtableBudget, options.replayBudget = 3, 2, 8<<20, 16<<20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		const keyCount = 200
		s.stopWorkload()
		getKey := func(index int) []byte { return s.getKey(testedShard, fmt.Sprint("value", index)) }
		for index := range keyCount {
			s.applyRequest(newPut(getKey(index), strings.Repeat("x", 8<<10)))
		}
		replica, feedOptions, interruptionCount := feedtest.NewReplica(), client.FeedOptions{FromSnapshot: true}, 0
		for isAtCut := false; !isAtCut; interruptionCount++ {
			require.NoError(s.t, s.readFeedUntil(s.ctx, replica, feedOptions, func(batch *onelogv1.ChangeBatch) bool {
				isAtCut = batch.Cut != nil
				return isAtCut || len(batch.ChangeSets) > 0 && batch.ChangeSets[0].IsSnapshot
			}))
			// Some of these keys are before the cursor's last key, and some after it.
			for index := 10 * interruptionCount; index < 10*interruptionCount+10 && !isAtCut; index += 2 {
				s.applyRequest(newPut(getKey(index), "changed"))
				s.applyRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Delete, Key: getKey(index + 1)}}})
			}
		}
		require.Greater(s.t, interruptionCount, 3)
		require.True(s.t, maps.Equal(s.readLastingRecords(), replica.GetLastingRecords()))
		s.startWorkload()
	})
}

func TestFeed_SharesTheShardsAndTheCutsBetweenConsumers(t *testing.T) {
	runScenario(t, newFeedOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		const consumerCount = 3
		chains, stopChains := s.startChains()
		defer stopChains()
		var recordsByCut [consumerCount]map[uint64]map[string]string
		var replicas [consumerCount]*feedtest.Replica
		var stops []func()
		for index := range uint32(consumerCount) {
			recordsByCut[index], replicas[index] = map[uint64]map[string]string{}, feedtest.NewReplica()
			stops = append(stops, runInBackground(s.ctx, func(ctx context.Context) {
				options := client.FeedOptions{FromSnapshot: true, ConsumerIndex: index, ConsumerCount: consumerCount}
				assert.ErrorIs(s.t, s.readFeedUntil(ctx, replicas[index], options, func(batch *onelogv1.ChangeBatch) bool {
					if batch.Cut != nil {
						recordsByCut[index][batch.Cut.TimeMs] = replicas[index].GetLastingRecords()
					}
					return false
				}), context.Canceled)
			}))
		}
		time.Sleep(5 * time.Second)
		for _, stop := range stops {
			stop()
		}
		sharedCount := 0
		for timeMs, records := range recordsByCut[0] {
			if recordsByCut[1][timeMs] != nil && recordsByCut[2][timeMs] != nil {
				maps.Copy(records, recordsByCut[1][timeMs])
				maps.Copy(records, recordsByCut[2][timeMs])
				s.checkChainPrefixes(chains, records)
				sharedCount++
			}
		}
		require.GreaterOrEqual(s.t, sharedCount, 3)

		require.ErrorIs(s.t, s.readFeedUntilCut(replicas[0], client.FeedOptions{}), client.ErrInvalid)
		stopChains()
		s.stopWorkload()
		merged := feedtest.MergeReplicas(replicas[:]...)
		require.NoError(s.t, s.readFeedUntilCut(merged, client.FeedOptions{}))
		require.NoError(s.t, s.readFeedUntilCut(merged, client.FeedOptions{}))
		require.Equal(s.t, s.readLastingRecords(), merged.GetLastingRecords())
		s.startWorkload()
	})
}

func TestFeed_OmitsTheUncommittedEntriesOfAMinority(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		replica, key := feedtest.NewReplica(), s.getKey(testedShard, "uncommitted")
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		s.applyRequest(newPut(key, "committed"))
		// Two replicas store the next entry, and the reader has only those.
		for _, stalled := range followers[1:] {
			stalled.stallDisk(time.Minute, func(string) bool { return true })
		}
		ctx, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
		defer cancel()
		require.NotEqual(s.t, outcomeApplied, s.clients[0].Do(ctx, newPut(key, "uncommitted")).Outcome)
		s.crashNodes(simdisk.PowerLoss, followers[1:]...)
		// The client may first wait for a connection to each of the three nodes without power.
		ctx, cancel = context.WithTimeout(s.ctx, recoveryTimeout)
		defer cancel()
		require.NoError(s.t, s.readFeedUntil(ctx, replica, client.FeedOptions{}, func(*onelogv1.ChangeBatch) bool { return replica.ChangeCount > 0 }))
		ctx, cancel = context.WithTimeout(s.ctx, 30*time.Second)
		defer cancel()
		require.ErrorIs(s.t, s.readFeedUntil(ctx, replica, client.FeedOptions{}, hasCut), context.DeadlineExceeded)
		require.Equal(s.t, "committed", replica.GetLastingRecords()[string(key)])
		require.NotNil(s.t, leader.getProcess())
		s.healAll()
		s.startWorkload()
	})
}

func TestFeed_FailsBehindTheRetentionBudgetAndPinsNoLog(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		replica := feedtest.NewReplica()
		require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool { return len(batch.ChangeSets) > 0 }))
		for range 300 {
			s.applyRequest(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 8<<10)))
		}
		s.requireBoundedLog(s.nodes...)
		require.ErrorIs(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}), client.ErrCursorExpired)
	})
}

func TestFeed_ContinuesAfterADowntimeThatOnlyTheRetentionBudgetCovers(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		// Until then, the logs grow for the followers that the start has delayed.
		time.Sleep(10 * time.Second)
		replica := feedtest.NewReplica()
		// The shards of a snapshot are retained well before the first periodic renewal.
		endTime := time.Now().Add(time.Second)
		require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{FromSnapshot: true}, func(*onelogv1.ChangeBatch) bool {
			return time.Now().After(endTime)
		}))
		time.Sleep(time.Second)
		for range 600 {
			s.applyRequest(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 8<<10)))
		}
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		require.Greater(s.t, replica.ChangeCount, 600)
	})
}

// readFirstCursor returns a replica with the cursor of a feed that starts now.
func (s *simulation) readFirstCursor() *feedtest.Replica {
	replica := feedtest.NewReplica()
	require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
	return replica
}

func TestFeed_RetainsACursorWhileOtherFeedsComeAndAdvance(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		time.Sleep(10 * time.Second)
		stopped := s.readFirstCursor()
		defer runInBackground(s.ctx, func(ctx context.Context) {
			_ = s.clients[0].ReadChanges(ctx, client.FeedOptions{Cursor: stopped.Cursor}, func(*onelogv1.ChangeBatch) error { return nil })
		})()
		for range 600 {
			s.applyRequest(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 8<<10)))
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(s.t, s.readFeedUntilCut(stopped, client.FeedOptions{}))
		require.Equal(s.t, 600, stopped.ChangeCount)
	})
}

// restartActiveReplicas stops each node of testedShard but those of drainedIDs for a few polls of the controller.
func (s *simulation) restartActiveReplicas(admin *cluster.Client, drainedIDs []uint32) {
	for _, member := range admin.TakeSurvey(s.ctx).Shards[testedShard].Membership.Members {
		if !slices.Contains(drainedIDs, member.NodeId) {
			s.nodes[member.NodeId-1].crashProcess(simdisk.ProcessCrash)
			time.Sleep(10 * time.Second)
			s.nodes[member.NodeId-1].startProcess()
			time.Sleep(10 * time.Second)
		}
	}
}

func TestFeed_KeepsItsCursorWhileAllReplicasMove(t *testing.T) {
	for name, renewsCursor := range map[string]bool{"stopped consumer": false, "consumer that never advances": true} {
		t.Run(name, func(t *testing.T) {
			options := newCopysetOptions()
			options.nodeCount, options.shardCount, options.retentionBudget = 8, 2, 64<<20
			runIdleCluster(t, options, func(s *simulation) {
				s.createWorkload()
				admin, replica := s.requireAdminClient(s.adminDialer.Dial), s.readFirstCursor()
				firstCursor, startTime := replica.Cursor, time.Now()
				s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
				drained := &adminv1.NodeSelection{NodeIds: admin.GetTopology().Shards[testedShard].NodeIds}
				require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
					return admin.DrainNodes(ctx, drained)
				}))
				require.NoError(s.t, admin.WaitForProgress(s.newAdminContext(), cluster.Progress.AwaitsOnlyReaders))
				require.Len(s.t, admin.TakeSurvey(s.ctx).Shards[testedShard].Membership.Members, 3, "the waiting shard has no extra voter")
				s.restartActiveReplicas(admin, drained.NodeIds)
				require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
				require.Equal(s.t, 1, replica.ChangeCount)

				defer runInBackground(s.ctx, func(ctx context.Context) {
					for renewsCursor && clock.Sleep(ctx, time.Minute) == nil {
						_ = s.clients[0].ReadChanges(ctx, client.FeedOptions{Cursor: firstCursor}, func(*onelogv1.ChangeBatch) error { return errStopFeed })
					}
				})()
				require.NoError(s.t, admin.WaitForMoves(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: time.Minute}), func(cluster.Progress) {}))
				require.NoError(s.t, admin.CheckDrained(s.ctx, drained.NodeIds))
				require.Greater(s.t, time.Since(startTime), 5*time.Minute)
				require.Equal(s.t, renewsCursor, time.Since(startTime) > 10*time.Minute)
				require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
			})
		})
	}
}

// drainAndCrashRetainingNode drains the first drainedCount of oldIDs. It then stops the only node of testedShard that is among oldIDs, and returns it.
func (s *simulation) drainAndCrashRetainingNode(admin *cluster.Client, oldIDs []uint32, drainedCount int) *simNode {
	require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: oldIDs[:drainedCount]})
	}))
	require.NoError(s.t, admin.WaitForProgress(s.newAdminContext(), cluster.Progress.AwaitsOnlyReaders))
	time.Sleep(5 * time.Second)
	var crashed []*simNode
	for _, member := range admin.TakeSurvey(s.ctx).Shards[testedShard].Membership.Members {
		if slices.Contains(oldIDs, member.NodeId) {
			crashed = append(crashed, s.nodes[member.NodeId-1])
		}
	}
	require.Len(s.t, crashed, 1)
	s.crashNodes(simdisk.ProcessCrash, crashed...)
	return crashed[0]
}

func TestFeed_KeepsItsCursorWhileTheLastReplicaFromBeforeAMoveIsDown(t *testing.T) {
	for name, scenario := range map[string]struct {
		drainedCount                   int
		changesController, readsAtOnce bool
	}{
		"draining node":  {drainedCount: 3},
		"new controller": {drainedCount: 3, changesController: true},
		"reader":         {drainedCount: 3, changesController: true, readsAtOnce: true},
		"finished move":  {drainedCount: 2, changesController: true, readsAtOnce: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := newCopysetOptions()
			options.nodeCount, options.shardCount, options.retentionBudget = 8, 2, 64<<20
			runIdleCluster(t, options, func(s *simulation) {
				s.createWorkload()
				admin, replica := s.requireAdminClient(s.adminDialer.Dial), s.readFirstCursor()
				s.applyRequest(newPut(s.getKey(testedShard, "key"), "value"))
				oldIDs := admin.GetTopology().Shards[testedShard].NodeIds
				crashed := s.drainAndCrashRetainingNode(admin, oldIDs, scenario.drainedCount)
				if controller := s.monitor.findLatestLeader(keyspace.MetadataShard); scenario.changesController && controller != crashed {
					controller.crashProcess(simdisk.ProcessCrash)
					controller.startProcess()
				}
				errs := make(chan error, 1)
				readFeed := func() { errs <- s.readFeedUntilCut(replica, client.FeedOptions{}) }
				if scenario.readsAtOnce {
					s.goroutines.Go(readFeed)
				}
				time.Sleep(20 * time.Second)
				if crashed.startProcess(); !scenario.readsAtOnce {
					time.Sleep(10 * time.Second)
					readFeed()
				}
				require.NoError(s.t, <-errs)
				require.Equal(s.t, 1, replica.ChangeCount)
				if name == "finished move" {
					// The nodes release the entries five minutes after the restart.
					time.Sleep(6 * time.Minute)
					admin.RefreshTopology(s.ctx, testedShard)
					require.Empty(s.t, admin.GetTopology().RetainingNodes)
				}
				require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
			})
		})
	}
}

// A draining node never becomes dead.
func TestFeed_DoesNotDelayTheReplacementOfARetainingNode(t *testing.T) {
	const roundDuration, roundCount = 20 * time.Second, 3
	for name, scenario := range map[string]struct {
		drainedCount       int
		replacementDelay   time.Duration
		drainsAfterFailure bool
	}{
		"drain after the failure":          {2, time.Hour, true},
		"repeated drain after the failure": {3, time.Hour, true},
		"replacement delay":                {3, 30 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			options := newCopysetOptions()
			options.nodeCount, options.shardCount, options.retentionBudget, options.replacementDelay = 8, 2, 64<<20, scenario.replacementDelay
			runIdleCluster(t, options, func(s *simulation) {
				s.createWorkload()
				admin := s.requireAdminClient(s.adminDialer.Dial)
				s.readFirstCursor()
				oldIDs := admin.GetTopology().Shards[testedShard].NodeIds
				crashed := s.drainAndCrashRetainingNode(admin, oldIDs, scenario.drainedCount)
				if time.Sleep(5 * time.Second); scenario.drainsAfterFailure {
					require.NoError(s.t, s.drainNode(recoveryTimeout, crashed))
				}
				// No controller observes the whole replacement delay.
				for range roundCount {
					time.Sleep(roundDuration)
					controller := s.monitor.findLatestLeader(keyspace.MetadataShard)
					controller.crashProcess(simdisk.ProcessCrash)
					controller.startProcess()
				}
				time.Sleep(roundDuration)
				require.NotContains(s.t, s.getPublishedNodes(testedShard), crashed.id)
				crashed.startProcess()
				require.NoError(s.t, s.addNodes(recoveryTimeout, s.getEndpoints()...))
			})
		})
	}
}

// A new feed with --until-cut closes its reader directly after the first cursor.
func TestReader_RetainsItsPositionsIfItIsClosedAtOnce(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		time.Sleep(10 * time.Second)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		cut, err := logreader.TakeCut(s.ctx, admin)
		require.NoError(s.t, err)
		readerOptions := logreader.Options{RetainsEntries: true, Positions: cut.Positions, OmitsCuts: true}
		logreader.Open(s.ctx, admin, readerOptions).Close()
		for range 200 {
			s.applyOnAny(newPut(s.getKey(testedShard, "large"), strings.Repeat("x", 16<<10)), s.nodes...)
			time.Sleep(20 * time.Millisecond)
		}
		reader := logreader.Open(s.ctx, admin, readerOptions)
		defer reader.Close()
		for entryCount := 0; entryCount < 200; {
			batch, err := reader.Read(s.ctx)
			require.NoError(s.t, err)
			for _, shard := range batch.Shards {
				entryCount += len(shard.Entries)
			}
		}
	})
}

func TestFeed_RefusesACursorFromBeforeARecovery(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.createWorkload()
		replica := feedtest.NewReplica()
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		s.replaceMachines(s.nodes[1:]...)
		_, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.ErrorIs(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}), client.ErrHistoryChanged)
	})
}

func TestFeed_DeliversASingleWriteToAnIdleShardPromptly(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.createWorkload()
		var changeCount atomic.Int64
		defer runInBackground(s.ctx, func(ctx context.Context) {
			_ = s.readFeedUntil(ctx, feedtest.NewReplica(), client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool {
				changeCount.Add(int64(len(batch.ChangeSets)))
				return false
			})
		})()
		for count := range int64(10) {
			time.Sleep(1237 * time.Millisecond)
			s.applyRequest(newIncrement(s.getKey(testedShard, "counter")))
			// This is simulated time.
			time.Sleep(100 * time.Millisecond)
			require.Equal(s.t, count+1, changeCount.Load())
		}
	})
}

func TestFeed_HasNoHalfTransactionAtACutWhileAParticipantStalls(t *testing.T) {
	runScenario(t, newFeedOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.requireSeveralLeaders()
		s.stopWorkload()
		defer runInBackground(s.ctx, func(ctx context.Context) {
			feedtest.RunTransfers(ctx, s.clients[1], 12, 5*time.Millisecond, s.options.seed)
		})()
		replica := feedtest.NewReplica()
		var cutCount atomic.Int64
		defer runInBackground(s.ctx, func(ctx context.Context) {
			assert.ErrorIs(s.t, s.readFeedUntil(ctx, replica, client.FeedOptions{FromSnapshot: true}, func(batch *onelogv1.ChangeBatch) bool {
				if batch.Cut != nil {
					cutCount.Add(1)
					assert.NoError(s.t, replica.CheckBalances())
				}
				return false
			}), context.Canceled)
		})()
		time.Sleep(4 * time.Second)
		require.GreaterOrEqual(s.t, cutCount.Load(), int64(3))
		placement := s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[testedShard].NodeIds
		for range 4 {
			for _, nodeID := range placement {
				s.nodes[nodeID-1].stallDisk(1500*time.Millisecond, func(string) bool { return true })
			}
			time.Sleep(2300 * time.Millisecond)
		}
		s.startWorkload()
	})
}

func TestFeed_HasNoPartOfAnErasureAtACut(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		const keyCount = erasedBatchCount * erasedBatchSize
		s.createWorkload()
		customer := &erasedCustomer{holdAccount: holdAccount{tag: "{customer}"}}
		// Each erasure begins at another time before a cut.
		for leadTime := 2 * time.Millisecond; leadTime < 20*time.Millisecond; leadTime += 4 * time.Millisecond {
			for index := range keyCount {
				s.applyRequest(newPut(customer.getKey(index), "secret"))
			}
			replica, cutCount := feedtest.NewReplica(), 0
			require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{FromSnapshot: true}, func(batch *onelogv1.ChangeBatch) bool {
				if batch.Cut == nil {
					return false
				}
				if cutCount++; cutCount == 1 {
					s.goroutines.Go(func() {
						time.Sleep(time.Until(time.UnixMilli(int64(batch.Cut.TimeMs)).Add(time.Second - leadTime)))
						s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: []byte(customer.tag)}))
					})
				}
				require.Contains(s.t, []int{0, keyCount}, len(replica.GetLastingRecords()))
				return len(replica.GetLastingRecords()) == 0
			}))
		}
	})
}

func TestFeed_HasTheIdempotencyKeyOfAnErasureAcrossCrashesOfItsLeader(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		const keyCount = erasedBatchCount * erasedBatchSize
		s.createWorkload()
		customer := &erasedCustomer{holdAccount: holdAccount{tag: "{customer}"}}
		for delay := time.Duration(0); delay < 12*time.Millisecond; delay += 2 * time.Millisecond {
			for index := range keyCount {
				s.applyRequest(newPut(customer.getKey(index), "secret"))
			}
			replica, idempotencyKey := s.readFirstCursor(), fmt.Sprint("erase/", delay)
			s.goroutines.Go(func() {
				time.Sleep(delay)
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				for _, machine := range s.nodes {
					machine.startProcess()
				}
			})
			require.NoError(s.t, s.clients[0].Erase(s.ctx, customer.tag, client.WithIdempotencyKey(idempotencyKey)))
			time.Sleep(time.Second)
			s.waitUntilHealthy()
			var erasedKeys []string
			require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool {
				for _, set := range batch.ChangeSets {
					if require.Equal(s.t, idempotencyKey, string(set.IdempotencyKey)); len(set.Changes) == 0 {
						erasedKeys = append(erasedKeys, string(set.ErasedPartitionKey))
					}
				}
				return batch.Cut != nil
			}))
			require.Equal(s.t, []string{"customer"}, erasedKeys)
			require.Equal(s.t, keyCount, replica.ChangeCount)
		}
	})
}

func TestFeed_SeparatesTheRequestsOfOneEntry(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		const requestCount = 60
		s.createWorkload()
		replica := feedtest.NewReplica()
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		expected := map[string]string{}
		var group sync.WaitGroup
		for index := range requestCount {
			message := newPut(s.getKey(testedShard, fmt.Sprint("key", index)), "value")
			key := string(message.Operations[0].Key)
			switch index % 3 {
			case 0:
				expected[key] = ""
			case 1:
				message.Idempotency, message.Operations[0].Condition = &onelogv1.Idempotency{Key: []byte("declined")}, onelogv1.Condition_CONDITION_PRESENT
			case 2:
				message.Idempotency, expected[key] = &onelogv1.Idempotency{Key: []byte(key)}, key
			}
			group.Add(1)
			s.clients[0].Submit(s.ctx, message, func(*onelogv1.Response) { group.Done() })
		}
		group.Wait()
		actual, indexes := map[string]string{}, map[uint64]bool{}
		require.NoError(s.t, s.readFeedUntil(s.ctx, replica, client.FeedOptions{}, func(batch *onelogv1.ChangeBatch) bool {
			for _, set := range batch.ChangeSets {
				require.Len(s.t, set.Changes, 1)
				actual[string(set.Changes[0].Key)], indexes[set.Index] = string(set.IdempotencyKey), true
			}
			return batch.Cut != nil
		}))
		require.Equal(s.t, expected, actual)
		require.Less(s.t, len(indexes), len(expected)/2)
	})
}

func TestFeed_ContinuesOnAnotherNodeAfterACrash(t *testing.T) {
	options := newFeedOptions()
	options.nodeCount, options.shardCount = 3, 2
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		replica, key := feedtest.NewReplica(), s.getKey(testedShard, "counter")
		require.NoError(s.t, s.readFeedUntilCut(replica, client.FeedOptions{}))
		defer runInBackground(s.ctx, func(context.Context) {
			for _, crashed := range s.nodes {
				s.applyRequest(newIncrement(key))
				time.Sleep(time.Second)
				crashed.crashProcess(simdisk.PowerLoss)
				s.applyRequest(newIncrement(key))
				crashed.startProcess()
				s.waitUntilHealthy()
			}
			s.applyRequest(newIncrement(key))
		})()
		ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
		defer cancel()
		require.NoError(s.t, s.readFeedUntil(ctx, replica, client.FeedOptions{}, func(*onelogv1.ChangeBatch) bool {
			return replica.GetLastingRecords()[string(key)] == "7"
		}))
		s.startWorkload()
	})
}

func TestFeed_LeavesANodeThatIsCutOffFromItsPeers(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		batches, err := onelogv1.NewFeedClient(s.nodes[0].connection).ReadChanges(ctx, &onelogv1.ChangesRequest{})
		require.NoError(s.t, err)
		_, err = batches.Recv()
		require.NoError(s.t, err)
		s.isolateNodes(s.nodes[0])
		for err == nil {
			_, err = batches.Recv()
		}
		require.ErrorContains(s.t, err, "no replica with a leader has answered")
		s.healNetwork()
	})
}

func TestFeed_RefusesConsumersBeyondTheLimitAndDropsAStalledOne(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.createWorkload()
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		openFeed := func() error {
			connection, err := s.adminDialer.Dial(s.nodes[0].getClientAddress())
			require.NoError(s.t, err)
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			batches, err := onelogv1.NewFeedClient(connection).ReadChanges(ctx, &onelogv1.ChangesRequest{FromSnapshot: true})
			if err == nil {
				_, err = batches.Recv()
			}
			return err
		}
		// The snapshot exceeds the flow-control window of a consumer that reads nothing.
		for index := range 100 {
			s.applyRequest(newPut(s.getKey(testedShard, fmt.Sprint("large", index)), strings.Repeat("x", 60<<10)))
		}
		for range 4 {
			require.NoError(s.t, openFeed())
		}
		require.ErrorContains(s.t, openFeed(), "which is its limit")
		time.Sleep(70 * time.Second)
		require.NoError(s.t, openFeed())
	})
}
