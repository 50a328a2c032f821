package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const parentShardCount = 2

// runSplitRestore restores the backup that createBackup writes into three times as many shards, by the nodes and by the command.
func runSplitRestore(t *testing.T, createBackup func(*simulation, backup.Directory) (check func(*client.Client))) {
	for _, reader := range []string{"nodes", "command"} {
		t.Run(reader, func(t *testing.T) {
			t.Parallel()
			options := newOptions()
			options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 3*parentShardCount
			directory := newBackupDirectory()
			if reader == "nodes" {
				directory = options.shareArchive()
			}
			runBubble(t, options, func(s *simulation) {
				check := createBackup(s, directory)
				s.startNodes()
				restoreOptions := backup.RestoreOptions{Cluster: s.newInitOptions(s.adminDialer.Dial)}
				ctx, interrupt := context.WithCancel(s.newAdminContext())
				defer interrupt()
				_, err := backup.Restore(ctx, directory, backup.RestoreOptions{Cluster: restoreOptions.Cluster, OnInstall: func(int, int) { interrupt() }})
				require.ErrorContains(s.t, err, "the same command resumes it")
				s.nodes[0].crashProcess(simdisk.ProcessCrash)
				s.nodes[0].startProcess()
				_, err = backup.Restore(s.newAdminContext(), directory, restoreOptions)
				require.NoError(s.t, err)
				s.waitUntilHealthy()
				// A node that reads its own parts receives only the empty metadata group.
				require.Equal(s.t, reader == "nodes", s.nodes[1].requireStatus().Counters["snapshot_received_bytes"] <= 1)
				s.startWorkload()
				check(s.clients[0])
			})
		})
	}
}

func TestRestore_CarriesEveryKindOfRecordToMoreShards(t *testing.T) {
	t.Parallel()
	const accountCount, holdTTL = 40, time.Minute
	runSplitRestore(t, func(s *simulation, directory backup.Directory) func(*client.Client) {
		source := clustertest.StartSimulatedNode(s.t, parentShardCount)
		getKey := func(index int, name string) string { return fmt.Sprintf("{account%d}/%s", index, name) }
		pay := func(writer *client.Client, index int) []client.Record {
			records, err := writer.Transact(s.ctx, []client.Operation{
				client.Increment(getKey(index, "balance"), 5), client.Append(getKey(index, "entries/"), []byte("paid")),
				client.Put(getKey(index, "hold"), nil, client.WithTTL(holdTTL), client.OnExpiry(client.Increment(getKey(index, "balance"), 20))),
			}, client.WithIdempotencyKey("payment"))
			require.NoError(s.t, err)
			return records
		}
		// Half of the accounts are in the snapshots, and half in the log.
		var payments [][]client.Record
		var run *archiveRun
		for index := range accountCount {
			if payments = append(payments, pay(source.Client, index)); index == accountCount/2 {
				run = s.startArchiveWith(source.Admin, directory, backup.ArchiveOptions{})
				run.waitForPoint(maxPointAge)
			}
		}
		run.waitForPoint(maxPointAge)
		run.stop()
		return func(restored *client.Client) {
			s.stopWorkload()
			for index, payment := range payments {
				require.Equal(s.t, payment, pay(restored, index), "the repeated payment %d", index)
				balance, err := restored.Get(s.ctx, getKey(index, "balance"))
				require.NoError(s.t, err)
				require.Equal(s.t, []any{"5", payment[0].Version}, []any{string(balance.Value), balance.Version})
				next, err := restored.Transact(s.ctx, []client.Operation{client.Append(getKey(index, "entries/"), nil)})
				require.NoError(s.t, err)
				require.Greater(s.t, next[0].Key, payment[1].Key)
			}
			require.NoError(s.t, bulk.Resume(s.ctx, bulk.ImportOptions{Store: restored, ShardCount: uint32(s.options.shardCount), Timeout: time.Minute}))
			time.Sleep(holdTTL)
			// A read of a hold would run its on_expiry, so only the timers can have changed the balances.
			for index := range payments {
				balance, err := restored.Get(s.ctx, getKey(index, "balance"))
				require.NoError(s.t, err)
				require.Equal(s.t, "25", string(balance.Value), "balance %d", index)
			}
		}
	})
}

func TestRestore_CommitsExactlyTheDecidedIntentsInMoreShards(t *testing.T) {
	t.Parallel()
	runSplitRestore(t, func(s *simulation, directory backup.Directory) func(*client.Client) {
		home := &nodev1.AppliedState{Index: 9, Term: 1, LastVersion: 100}
		participant := home.CloneVT()
		// Each intent has a key in shards 4 to 6, which are the children of shard 2.
		getKeys := func(attemptID uint64) (keys [][]byte) {
			for _, shard := range []uint32{5, 4, 6} {
				keys = append(keys, s.getKey(shard, fmt.Sprint("attempt", attemptID)))
			}
			return keys
		}
		for attemptID := uint64(1); attemptID <= 4; attemptID++ {
			homeSlot := uint32(keyspace.GetSlot(s.getKey(uint32(attemptID%3+1), "home")))
			intent := &nodev1.Intent{Id: 10 + attemptID, AttemptId: attemptID, HomeSlot: homeSlot}
			for _, key := range getKeys(attemptID) {
				intent.Writes = append(intent.Writes, &nodev1.Intent_Write{Key: key, Mode: nodev1.Intent_MODE_ESCROW, OperationType: uint32(request.Increment), Delta: 7})
			}
			part := &nodev1.Decision_Part{Slot: uint32(keyspace.GetSlot(intent.Writes[0].Key)), IntentId: intent.Id}
			if participant.Intents = append(participant.Intents, intent); attemptID < 4 {
				home.Decisions = append(home.Decisions, &nodev1.Decision{AttemptId: attemptID, HomeSlot: homeSlot, Parts: []*nodev1.Decision_Part{part}})
			}
		}
		opened, err := directory.Open()
		require.NoError(s.t, err)
		require.NoError(s.t, opened.CreateRoot(s.ctx))
		manifest := &archive.Manifest{ClusterName: "simulation", ReplicaCount: 3, StartTime: time.Now(), CutTime: time.Now()}
		for index, state := range []*nodev1.AppliedState{home, participant} {
			file, err := opened.WriteSnapshot(s.ctx, archive.NewShardFile(uint32(index+1), 0), func(send snapshot.SendFunc) error { return snapshot.WriteEmpty(state, send) })
			require.NoError(s.t, err)
			file.StartTime = file.StartTime.Round(0)
			manifest.Shards = append(manifest.Shards, file)
		}
		require.NoError(s.t, opened.CreateManifest(s.ctx, manifest, nil))
		return func(restored *client.Client) {
			s.waitUntil(recoveryTimeout, "the end of all transactions", s.checkTransactionsEnded)
			for attemptID := uint64(1); attemptID <= 4; attemptID++ {
				for _, key := range getKeys(attemptID) {
					record, err := restored.Get(s.ctx, string(key))
					if attemptID == 4 {
						require.True(s.t, errors.Is(err, client.ErrNotFound), "key %s of the undecided attempt: %v", key, err)
					} else {
						require.NoError(s.t, err)
						require.Equal(s.t, "7", string(record.Value))
					}
				}
			}
		}
	})
}

func TestRestore_ByTheNodesFindsEachDamagedObjectBeforeItChangesANode(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	directory := options.shareArchive()
	runBubble(t, options, func(s *simulation) {
		source := clustertest.StartSimulatedNode(s.t, options.shardCount)
		// A segment without entries has only its header, which the command reads too.
		stopWrites := runInBackground(s.ctx, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = source.Client.Put(ctx, "key", nil)
			}
		})
		run := s.startArchiveWith(source.Admin, directory, backup.ArchiveOptions{})
		for range 4 {
			run.waitForPoint(maxPointAge)
		}
		run.stop()
		stopWrites()
		_, point, err := directory.FindPoint(s.ctx, time.Time{})
		require.NoError(s.t, err)
		var names []string
		for _, file := range point.Shards {
			names = append(names, file.Name)
		}
		for sequence := point.GetFirstSegment(); sequence <= point.LastSegment; sequence++ {
			names = append(names, fmt.Sprintf("log/%012d", sequence))
		}
		s.startNodes()
		restoreOptions := backup.RestoreOptions{Cluster: s.newInitOptions(s.adminDialer.Dial)}
		for _, name := range names {
			path := directory.Path + "/" + name
			data, err := disk.ReadBytes(directory.FS, path)
			require.NoError(s.t, err)
			changed := slices.Clone(data)
			changed[len(data)-1] ^= 1
			// The command compares the sizes, and the nodes read the content.
			for expectedCode, damaged := range map[codes.Code][]byte{codes.Unknown: slices.Clone(data[:len(data)-1]), codes.DataLoss: changed} {
				require.NoError(s.t, disk.ReplaceFile(directory.FS, path, damaged))
				_, err = backup.Restore(s.newAdminContext(), directory, restoreOptions)
				require.ErrorContains(s.t, err, "damaged or incomplete backup: "+path)
				require.Equal(s.t, expectedCode, status.Code(err), name)
				require.Equal(s.t, nodev1.NodeStatus_STATE_EMPTY, s.nodes[0].requireStatus().State)
			}
			require.NoError(s.t, disk.ReplaceFile(directory.FS, path, data))
		}
		_, err = backup.Restore(s.newAdminContext(), directory, restoreOptions)
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

// slowListingFS takes a minute to list the segments.
type slowListingFS struct{ disk.FS }

func (fs slowListingFS) List(directory string) ([]string, error) {
	if strings.Contains(directory, "/log") {
		time.Sleep(time.Minute)
	}
	return fs.FS.List(directory)
}

func TestRestore_ByTheNodesOutlastsAListingThatExceedsTheTimeout(t *testing.T) {
	t.Parallel()
	options := newOptions()
	directory := options.shareArchive()
	options.backupFS = slowListingFS{directory.FS}
	runBubble(t, options, func(s *simulation) {
		_, err := backup.Create(s.ctx, clustertest.StartSimulatedNode(s.t, options.shardCount).Admin, directory, nil)
		require.NoError(s.t, err)
		s.startNodes()
		directory.FS = options.backupFS
		ctx := cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second})
		_, err = backup.Restore(ctx, directory, backup.RestoreOptions{Cluster: s.newInitOptions(s.adminDialer.Dial)})
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

func TestRestore_OfANodeThatIsBehindReadsNoOfferedSnapshot(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 12
	directory := options.shareArchive()
	runBubble(t, options, func(s *simulation) {
		_, err := backup.Create(s.newAdminContext(), clustertest.StartSimulatedNode(s.t, 2).Admin, directory, nil)
		require.NoError(s.t, err)
		s.startNodes()
		// The other nodes elect leaders while the last one waits for its request.
		dial := s.newObservedDialer(func(address string, request any) {
			if _, isRestore := request.(*nodev1.RestoreReplicasRequest); isRestore && address == s.nodes[2].getClientAddress() {
				time.Sleep(10 * time.Second)
			}
		})
		_, err = backup.Restore(s.newAdminContext(), directory, backup.RestoreOptions{Cluster: s.newInitOptions(dial)})
		require.NoError(s.t, err)
		require.Contains(s.t, s.log.getText(), "is a voter, but this store does not have it")
		require.NotRegexp(s.t, `pull from node \d+: refused: replica \d+ of shard \d+ is a voter`, s.log.getText())
		s.waitUntilHealthy()
		s.startWorkload()
	})
}
