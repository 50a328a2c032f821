package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// copyEnd is the last step of a shard's only transaction that its copy has.
type copyEnd int

const (
	endsBefore copyEnd = iota
	// endsWithin follows the home's decision, or the participant's intent.
	endsWithin
	endsAfter
)

// recordedLog has a snapshot of each shard, and the entries that follow it.
type recordedLog struct {
	archive *archive.Archive
	point   *archive.Manifest
	states  map[uint32]*nodev1.AppliedState
	entries map[uint32][]*raftpb.Entry
}

// recordLog returns the log of the transactions that send makes, one in each shard, once all have finished.
func recordLog(t *testing.T, c *clustertest.Cluster, send func()) (log *recordedLog) {
	directory := backup.Directory{FS: disk.NewOS(), Path: filepath.Join(t.TempDir(), "archive")}
	archiver := c.StartCommand("archive", directory.Path)
	devtest.WaitUntil(t, "the archive has a backup", func() bool { return strings.Contains(archiver.ReadOutput(), "a backup is complete") })
	send()
	devtest.WaitUntil(t, "the archive has the end of every transaction", func() bool {
		log = readLog(t, directory)
		return !slices.ContainsFunc(log.point.Shards, func(file archive.ShardFile) bool {
			state, _ := log.replayShard(t, file.ShardID, endsAfter)
			return state == nil
		})
	})
	require.NoError(t, archiver.Stop(os.Interrupt))
	return log
}

func readLog(t *testing.T, directory backup.Directory) *recordedLog {
	ctx := devtest.NewContext(t)
	opened, point, err := directory.FindPoint(ctx, time.Time{})
	require.NoError(t, err)
	log := &recordedLog{opened, point, map[uint32]*nodev1.AppliedState{}, map[uint32][]*raftpb.Entry{}}
	var shardIDs []uint32
	for _, file := range point.Shards {
		shardIDs = append(shardIDs, file.ShardID)
		require.NoError(t, opened.ReadSnapshot(ctx, file, false, func(receive snapshot.ReceiveFunc) (err error) {
			log.states[file.ShardID], err = snapshot.Read(ctx, receive, nil, func(_, _ []byte) error { return nil })
			return err
		}))
	}
	for sequence := point.GetFirstSegment(); sequence <= point.LastSegment; sequence++ {
		segment, err := opened.ReadSegment(ctx, point, sequence, shardIDs)
		require.NoError(t, err)
		for _, part := range segment.Body.Shards {
			entries, err := snapshot.DecodeEntries(part.Batch, part.Batch.FirstIndex)
			require.NoError(t, err)
			entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= log.states[part.ShardId].Index })
			log.entries[part.ShardId] = append(log.entries[part.ShardId], entries...)
		}
	}
	return log
}

// replayShard returns the state at end and the changed records, or nil if the log has not reached end.
func (l *recordedLog) replayShard(t *testing.T, shardID uint32, end copyEnd) (*nodev1.AppliedState, *memtable.Table) {
	reached := endsBefore
	for entryCount := range len(l.entries[shardID]) + 1 {
		replayer, err := kv.NewReplayer(l.states[shardID], consensus.AdvancePosition)
		require.NoError(t, err)
		require.NoError(t, replayer.ApplyEntries(l.entries[shardID][:entryCount]))
		state, records := replayer.Export()
		// An attempt that was repeated has left an intent without a commit.
		if len(state.Decisions) > 0 || l.commitsIntent(t, shardID, state) {
			reached = endsWithin
		} else if reached == endsWithin {
			reached = endsAfter
		}
		if reached == end {
			return state, records
		}
	}
	return nil, nil
}

// commitsIntent reports whether the log commits an intent of state.
func (l *recordedLog) commitsIntent(t *testing.T, shardID uint32, state *nodev1.AppliedState) (isCommitted bool) {
	for _, entry := range l.entries[shardID] {
		require.NoError(t, kv.VisitChanges(entry, func(change kv.Change) {
			isCommitted = isCommitted || slices.ContainsFunc(state.Intents, func(intent *nodev1.Intent) bool { return intent.AttemptId == change.AttemptID })
		}))
	}
	return isCommitted
}

// writeBackup stores each shard at its end. Without a cut, a restore takes all shards for incomplete. With one, the backup is that of
// a cluster in which only the shards that end early were recovered.
func (l *recordedLog) writeBackup(t *testing.T, ends map[uint32]copyEnd, hasCut bool) (path string) {
	ctx, directory := devtest.NewContext(t), backup.Directory{FS: disk.NewOS(), Path: t.TempDir()}
	destination, err := directory.Open()
	require.NoError(t, err)
	manifest := &archive.Manifest{ClusterName: l.point.ClusterName, ReplicaCount: 1, StartTime: time.Now(), EndTime: time.Now()}
	if hasCut {
		manifest.CutTime = time.Now()
	}
	for _, file := range l.point.Shards {
		state, records := l.replayShard(t, file.ShardID, ends[file.ShardID])
		if hasCut && ends[file.ShardID] != endsAfter {
			kv.BeginHistory(state, state.LastVersion, kv.AnyLossTime)
		}
		copied, err := destination.WriteSnapshot(ctx, archive.NewShardFile(file.ShardID, 0), func(send snapshot.SendFunc) error {
			return l.archive.ReadSnapshot(ctx, file, false, func(receive snapshot.ReceiveFunc) error {
				return snapshot.Merge(ctx, receive, snapshot.Changes{State: state, Records: snapshot.NewTableReader(records)}, send)
			})
		})
		require.NoError(t, err)
		manifest.Shards = append(manifest.Shards, copied)
	}
	require.NoError(t, destination.CreateManifest(ctx, manifest, nil))
	return directory.Path
}
