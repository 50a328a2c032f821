package sim

import (
	"context"
	"fmt"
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
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// chain increments one counter per shard in turn, each after the previous one was acknowledged. A reader
// copies the first counter to another shard, so that only a read of any consistency orders those two writes.
type chain struct {
	keys              [][]byte
	copyKey           []byte
	acknowledgedCount atomic.Int64
}

// startChains starts one chain at each shard.
func (s *simulation) startChains() (chains []*chain, stop func()) {
	shards := s.listDataShards()
	for first := range shards {
		current := &chain{copyKey: s.getKey(shards[(first+1)%len(shards)], fmt.Sprint("copy", first))}
		for offset := range shards {
			current.keys = append(current.keys, s.getKey(shards[(first+offset)%len(shards)], fmt.Sprint("chain", first)))
		}
		chains = append(chains, current)
	}
	return chains, runInBackground(s.ctx, func(ctx context.Context) {
		var group sync.WaitGroup
		for index, current := range chains {
			group.Go(func() {
				for step := 0; ctx.Err() == nil; step++ {
					if s.clients[0].Do(ctx, newIncrement(current.keys[step%len(shards)])).Outcome != outcomeApplied {
						return
					}
					current.acknowledgedCount.Add(1)
					time.Sleep(time.Millisecond)
				}
			})
			group.Go(func() {
				consistency := []onelogv1.Consistency{stale, follower, linearizable}[index%3]
				for clock.Sleep(ctx, 5*time.Millisecond) == nil {
					if response := s.clients[1].Do(ctx, newGet(current.keys[0], consistency)); response.Error == nil {
						s.clients[1].Do(ctx, newPut(current.copyKey, string(response.Results[0].Value)))
					}
				}
			})
		}
		group.Wait()
	})
}

// newCopysetOptions returns two copysets. The shards of one have the same leader, on which any cut would be atomic.
func newCopysetOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 4
	return options
}

func (s *simulation) requireSeveralLeaders() {
	leaders, hosts := s.waitUntilBalanced().leaders, map[string]bool{}
	for _, shard := range s.listDataShards() {
		hosts[leaders[shard].host] = true
	}
	require.Greater(s.t, len(hosts), 1)
}

func newBackupDirectory() backup.Directory {
	return backup.Directory{FS: simdisk.New(1).Mount(), Path: "/"}
}

// readDataRecords reads the restore point that until selects.
func (s *simulation) readDataRecords(directory backup.Directory, until time.Time) map[string]string {
	opened, point, err := directory.FindPoint(s.ctx, until)
	if !assert.NoError(s.t, err) {
		return nil
	}
	return s.readPoint(opened, point)
}

// readPoint writes a run for each segment, and completes the decided transactions.
func (s *simulation) readPoint(opened *archive.Archive, point *archive.Manifest) map[string]string {
	records, options, cut := make(map[string]string), backup.NewReplayOptions(""), kv.NewCut()
	options.MemoryBytes = 1
	source, err := opened.Replay(s.ctx, point, s.listDataShards(), options)
	if !assert.NoError(s.t, err) {
		return nil
	}
	defer source.Close()
	for _, shard := range s.listDataShards() {
		state, err := source.ReadState(s.ctx, shard)
		assert.NoError(s.t, err)
		cut.AddShard(shard, state)
	}
	for _, shard := range s.listDataShards() {
		assert.NoError(s.t, cut.VisitRecords(shard, 0, func(visit kv.RecordVisitor) error {
			return backup.VisitRecords(s.ctx, source, shard, func(uint64) error { return nil }, visit)
		}, newRecordCollector(records)))
	}
	return records
}

func newRecordCollector(records map[string]string) func(keyspace.Kind, []byte, keyspace.Record) error {
	return func(kind keyspace.Kind, key []byte, record keyspace.Record) error {
		if kind.IsUserData() {
			records[string(key)] = string(record.Value)
		}
		return nil
	}
}

// checkChains runs copyShards, and checks that directory then has a prefix of each chain's history.
func (s *simulation) checkChains(chains []*chain, directory backup.Directory, copyShards func() error) error {
	minCounts := listStepCounts(chains)
	if err := copyShards(); err != nil {
		return err
	}
	s.checkChainRecords(chains, s.readDataRecords(directory, time.Time{}), minCounts, listStepCounts(chains))
	return nil
}

func listStepCounts(chains []*chain) (counts []int64) {
	for _, current := range chains {
		counts = append(counts, current.acknowledgedCount.Load())
	}
	return counts
}

// checkChainRecords checks that records are a state at which the acknowledged steps were between minCounts and maxCounts.
func (s *simulation) checkChainRecords(chains []*chain, records map[string]string, minCounts, maxCounts []int64) {
	getCounter := func(key []byte) int64 {
		value, _ := strconv.ParseInt(records[string(key)], 10, 64)
		return value
	}
	for index, current := range chains {
		var actual, expected []int64
		var stepCount int64
		for _, key := range current.keys {
			actual, stepCount = append(actual, getCounter(key)), stepCount+getCounter(key)
		}
		for offset := range current.keys {
			expected = append(expected, (stepCount+int64(len(actual)-1-offset))/int64(len(actual)))
		}
		assert.Equal(s.t, expected, actual, "counters of chain %d", index)
		assert.GreaterOrEqual(s.t, stepCount, minCounts[index], "steps of chain %d", index)
		assert.LessOrEqual(s.t, stepCount, maxCounts[index]+1, "steps of chain %d", index)
		assert.LessOrEqual(s.t, getCounter(current.copyKey), actual[0], "copy of the first counter of chain %d", index)
	}
}

func (s *simulation) checkBackup(ctx context.Context, admin *cluster.Client, chains []*chain, directory backup.Directory) error {
	return s.checkChains(chains, directory, func() error {
		_, err := backup.Create(ctx, admin, directory, nil)
		if err == nil {
			_, err = backup.Verify(s.ctx, directory, nil)
			assert.NoError(s.t, err)
		}
		return err
	})
}

// sendObserver calls beforeSend with each request of a stream, on the goroutine of its sender.
type sendObserver struct {
	grpc.ClientStream
	beforeSend func(request any)
}

func (o sendObserver) SendMsg(request any) error {
	o.beforeSend(request)
	return o.ClientStream.SendMsg(request)
}

func (s *simulation) requireObservedClient(beforeSend func(address string, request any)) *cluster.Client {
	return s.requireAdminClient(s.newObservedDialer(beforeSend))
}

func (s *simulation) newObservedDialer(beforeSend func(address string, request any)) cluster.DialFunc {
	return func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address,
			grpc.WithContextDialer(s.adminDialer.Network.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer,
				options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				stream, err := open(ctx, desc, c, method, options...)
				return sendObserver{stream, func(request any) { beforeSend(address, request) }}, err
			}))
	}
}

// requireSnapshotCounter returns a client, and the number of snapshots that it has requested of testedShard.
func (s *simulation) requireSnapshotCounter() (*cluster.Client, *atomic.Int64) {
	count := &atomic.Int64{}
	return s.requireObservedClient(func(_ string, request any) {
		if read, isRead := request.(*nodev1.ShardRequest); isRead && read.ShardId == testedShard {
			count.Add(1)
		}
	}), count
}

func isSecondCutStep(request any) bool {
	step, isCut := request.(*nodev1.CutRequest)
	return isCut && step.Step == nodev1.CutRequest_STEP_FINISH
}

func TestBackup_IsAPrefixOfTheHistoryUnderRandomFaults(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2, 3}
	if *seedFlag != 0 {
		seeds = []uint64{*seedFlag}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newCopysetOptions()
			options.seed, options.workload.GroupCount = seed, 1
			runSimulation(t, options, func(s *simulation) {
				s.requireSeveralLeaders()
				admin := s.requireAdminClient(s.adminDialer.Dial)
				chains, stopChains := s.startChains()
				defer stopChains()
				backupCount := 0
				stopBackups := runInBackground(s.ctx, func(ctx context.Context) {
					for directory := newBackupDirectory(); clock.Sleep(ctx, 100*time.Millisecond) == nil; {
						// The next attempt resumes one that the timeout has interrupted.
						attemptCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
						if err := s.checkBackup(attemptCtx, admin, chains, directory); err == nil {
							directory, backupCount = newBackupDirectory(), backupCount+1
						} else if attemptCtx.Err() == nil {
							s.reportViolation("a backup failed before its timeout: %v", err)
						}
						cancel()
					}
				})
				time.Sleep(time.Second)
				s.runFaultSchedule(rand.New(rand.NewPCG(seed, 0)))
				stopBackups()
				require.Positive(s.t, backupCount)
				s.t.Logf("checked %d backups", backupCount)
			})
		})
	}
}

// The first cuts fail, because a round trip outlasts their holds.
func TestBackup_IsAPrefixOfTheHistoryOnASlowNetwork(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget = 32 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.requireSeveralLeaders()
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.fabric.SetLatency(30*time.Millisecond, 40*time.Millisecond)
		chains, stopChains := s.startChains()
		defer stopChains()
		for range 3 {
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			err := s.checkBackup(ctx, admin, chains, newBackupDirectory())
			cancel()
			require.NoError(s.t, err)
		}
	})
}

// startLogCopy follows the log from now on. readRecords returns the data records that it has written up to a cut.
func (s *simulation) startLogCopy() (readRecords func(*cluster.Cut) map[string]string, stop func()) {
	admin := s.requireAdminClient(s.adminDialer.Dial)
	start, err := logreader.TakeCut(s.ctx, admin)
	require.NoError(s.t, err)
	var mutex sync.Mutex
	entries := make(map[uint32][]*raftpb.Entry)
	stop = runInBackground(s.ctx, func(ctx context.Context) {
		reader := logreader.Open(ctx, admin, logreader.Options{RetainsEntries: true, Positions: start.Positions, OmitsCuts: true})
		defer reader.Close()
		for batch, err := reader.Read(ctx); ctx.Err() == nil && assert.NoError(s.t, err); batch, err = reader.Read(ctx) {
			mutex.Lock()
			for _, shard := range batch.Shards {
				entries[shard.ShardID] = append(entries[shard.ShardID], shard.Entries...)
			}
			mutex.Unlock()
		}
	})
	return func(cut *cluster.Cut) map[string]string {
		time.Sleep(time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		records := make(map[string]string)
		for _, shard := range s.listDataShards() {
			for _, entry := range entries[shard][:cut.Positions[shard].Index-start.Positions[shard].Index] {
				require.NoError(s.t, kv.VisitChanges(entry, func(change kv.Change) {
					record, _ := keyspace.DecodeRecord(change.Record)
					_ = newRecordCollector(records)(keyspace.GetKind(change.Key), change.Key[keyspace.PrefixSize:], record)
				}))
			}
		}
		return records
	}, stop
}

// The first attempts fail, because their holds end before the second step.
func TestTakeCut_IsAPrefixOfTheHistoryWithASlowLinkToOneLeader(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget = 32 << 20
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.requireSeveralLeaders()
		readRecords, stopCopy := s.startLogCopy()
		defer stopCopy()
		admin := s.requireObservedClient(func(address string, _ any) {
			if address == leader.getClientAddress() {
				time.Sleep(150 * time.Millisecond)
			}
		})
		chains, stopChains := s.startChains()
		defer stopChains()
		for range 3 {
			minCounts, holdTimeout := listStepCounts(chains), 50*time.Millisecond
			var cut *cluster.Cut
			require.NoError(s.t, cluster.Retry(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second}), func() (err error) {
				cut, err = admin.TakeCut(s.ctx, admin.TakeSurvey(s.ctx), holdTimeout)
				holdTimeout = min(2*holdTimeout, 500*time.Millisecond)
				return err
			}))
			maxCounts := listStepCounts(chains)
			s.checkChainRecords(chains, readRecords(cut), minCounts, maxCounts)
		}
	})
}

func TestBackup_ResumesAfterADowntimeThatOnlyTheRetentionBudgetCovers(t *testing.T) {
	options := newOptions()
	options.retentionBudget = 64 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		admin, snapshotCount := s.requireSnapshotCounter()
		// Until then, the logs grow for the followers that the start has delayed.
		time.Sleep(10 * time.Second)
		chains, stopChains := s.startChains()
		defer stopChains()
		directory := newBackupDirectory()
		s.interruptBackup(admin, directory)
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.checkBackup(s.ctx, admin, chains, directory))
		require.EqualValues(s.t, 1, snapshotCount.Load())
	})
}

// interruptBackup ends a backup shortly after its last snapshot.
func (s *simulation) interruptBackup(admin *cluster.Client, directory backup.Directory) {
	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	_, err := backup.Create(ctx, admin, directory, func(doneCount, totalCount int) {
		if doneCount == totalCount {
			time.Sleep(normalLatencyLimit)
			interrupt()
		}
	})
	require.ErrorContains(s.t, err, "the same command resumes it")
	_, err = backup.Verify(s.ctx, directory, nil)
	require.ErrorIs(s.t, err, archive.ErrDamaged)
}

func TestTakeCut_FailsIfNoMajorityConfirmsALeader(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		admin := s.requireObservedClient(func(address string, request any) {
			if isSecondCutStep(request) && address == leader.getClientAddress() {
				s.isolateNodes(leader)
			}
		})
		_, err := admin.TakeCut(s.ctx, admin.TakeSurvey(s.ctx), time.Second)
		require.ErrorContains(s.t, err, leader.getClientAddress())
	})
}

func TestTakeCut_HoldsWritesForABoundedTimeIfItsCoordinatorStalls(t *testing.T) {
	const maxHoldTimeout = 500 * time.Millisecond
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		admin := s.requireObservedClient(func(_ string, request any) {
			if isSecondCutStep(request) {
				time.Sleep(2 * time.Second)
			}
		})
		stopProbes := s.startProbes(s.listDataShards()...)
		_, err := admin.TakeCut(s.ctx, admin.TakeSurvey(s.ctx), time.Hour)
		probes := stopProbes()
		require.ErrorContains(s.t, err, "during the cut, expected at most")
		s.requireLatency(probes, maxHoldTimeout+normalLatencyLimit)
	})
}

func TestTakeCut_HoldsNoWriteWhileAShardHasNoLeader(t *testing.T) {
	runCallScenario(t, func(s *simulation, source callSource) {
		admin := s.requireObservedClient(func(address string, request any) {
			if step, isCut := request.(*nodev1.CutRequest); isCut && step.Step != nodev1.CutRequest_STEP_CLAIM {
				s.reportViolation("the cut has sent %s to %s", step.Step, address)
			}
		})
		survey := admin.TakeSurvey(s.ctx)
		// Each node answers. The shards of one copyset lose their leaders, and those of the other keep them.
		for _, machine := range source.remoteNodes {
			s.isolateNodes(machine)
		}
		time.Sleep(3 * time.Second)
		_, err := admin.TakeSettledCut(s.ctx, survey, time.Second)
		require.ErrorContains(s.t, err, "has no reachable leader")
		s.healNetwork()
	})
}

// runSlowBackup passes a load with puts, deletes and TTLs to scenario. A snapshot of
// testedShard takes about 10 s, and the log retains less than 4 s of that load.
func runSlowBackup(t *testing.T, scenario func(s *simulation, stopLoad func())) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 2
	options.snapshotRate, options.retentionBudget, options.workload.GroupCount = 256<<10, 512<<10, 1
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		const keyCount = 400
		s.stopWorkload()
		getKey := func(index int) []byte { return s.getKey(testedShard, fmt.Sprint("value", index)) }
		for index := range keyCount {
			s.applyRequest(newPut(getKey(index), strings.Repeat("x", 8<<10)))
			time.Sleep(20 * time.Millisecond)
		}
		s.waitUntilBalanced()
		stopLoad := runInBackground(s.ctx, func(ctx context.Context) {
			random := rand.New(rand.NewPCG(1, 0))
			for index := 0; clock.Sleep(ctx, 30*time.Millisecond) == nil; index++ {
				write := newPut(getKey(random.IntN(keyCount+50)), fmt.Sprint(index, strings.Repeat("y", 8<<10)))
				switch operation := write.Operations[0]; index % 10 {
				case 0:
					operation.Type, operation.Value = onelogv1.OperationType_OPERATION_TYPE_DELETE, nil
				case 1:
					operation.TtlMs = 100
				}
				s.sendThroughClient(write, recoveryTimeout)
			}
		})
		defer stopLoad()
		scenario(s, stopLoad)
	})
}

// requireCurrentRecords compares directory with a cluster that has taken no write since the cut.
func (s *simulation) requireCurrentRecords(directory backup.Directory) {
	admin, expected := s.requireAdminClient(s.adminDialer.Dial), make(map[string]string)
	for _, shard := range s.listDataShards() {
		require.NoError(s.t, clustertest.ReadRecords(s.ctx, admin, shard, newRecordCollector(expected)))
	}
	actual := s.readDataRecords(directory, time.Time{})
	for key, value := range actual {
		if strings.HasPrefix(key, "value") {
			require.True(s.t, expected[key] == value, "key %s has %.20q, expected %.20q", key, value, expected[key])
		}
	}
	for key := range expected {
		require.Contains(s.t, actual, key)
	}
}

// newLoadStopper returns a ProgressFunc that ends the load, and its TTLs, after the last snapshot.
func newLoadStopper(stopLoad func()) cluster.ProgressFunc {
	return func(doneCount, totalCount int) {
		if doneCount == totalCount {
			stopLoad()
			time.Sleep(2 * time.Second)
		}
	}
}

func TestCopyAtCut_OutlastsTheRetentionOfTheLogWithOneSnapshot(t *testing.T) {
	runSlowBackup(t, func(s *simulation, stopLoad func()) {
		admin, snapshotCount := s.requireSnapshotCounter()
		directory, truncatedCount := newBackupDirectory(), s.nodes[0].requireStatus().Counters["log_truncated_segments"]
		_, err := backup.CopyAtCut(s.ctx, admin, directory, backup.CopyOptions{OnProgress: newLoadStopper(stopLoad)})
		require.NoError(s.t, err)
		truncatedCount = s.nodes[0].requireStatus().Counters["log_truncated_segments"] - truncatedCount
		require.Greater(s.t, int64(truncatedCount)*s.options.segmentSize, 2*s.options.retentionBudget)
		require.EqualValues(s.t, 1, snapshotCount.Load())
		s.requireCurrentRecords(directory)
	})
}

func TestBackup_ResumesAndRepeatsOnlyASnapshotWhoseLogIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		downtime      time.Duration
		snapshotCount int64
	}{"log_is_retained": {200 * time.Millisecond, 1}, "log_is_truncated": {10 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			runSlowBackup(t, func(s *simulation, stopLoad func()) {
				admin, snapshotCount := s.requireSnapshotCounter()
				directory := newBackupDirectory()
				s.interruptBackup(admin, directory)
				time.Sleep(test.downtime)
				newLoadStopper(stopLoad)(0, 0)
				_, err := backup.Create(s.ctx, admin, directory, nil)
				require.NoError(s.t, err)
				require.Equal(s.t, test.snapshotCount, snapshotCount.Load())
				s.requireCurrentRecords(directory)
				names, err := directory.FS.List(directory.Path)
				require.NoError(s.t, err)
				slices.Sort(names)
				require.Regexp(s.t, `^ARCHIVE END MANIFEST log shard-00001-\S+\.snapshot shard-00002-\S+\.snapshot$`, strings.Join(names, " "))
			})
		})
	}
}
