package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// logCopyInterval separates two rounds that copy the new entries of all shards.
	logCopyInterval = 250 * time.Millisecond
	// logReadsPerNode bounds the concurrent reads of logs whose shards have one preferred leader.
	logReadsPerNode = 8
	// maxSnapshotCount bounds the complete snapshots of one shard, each of which follows the loss of its log.
	maxSnapshotCount = 4
	// The hold timeout doubles with each failed cut, so a distant or busy cluster gets the time that it needs.
	minHoldTimeout, maxHoldTimeout = 50 * time.Millisecond, 500 * time.Millisecond
	// replayCount shards are replayed at a time, each with up to defaultPassBytes of entries in memory.
	replayCount, defaultPassBytes = 4, 256 << 20
)

// CopyOptions are the optional parameters of CopyAtCut.
type CopyOptions struct {
	// KeepsKey selects records by engine key.
	KeepsKey   func(key []byte) bool
	OnProgress cluster.ProgressFunc
	// MaxPassBytes bounds the entries of one shard whose records are in memory. Each further pass rewrites its file again.
	MaxPassBytes int64
}

// cutCopy fills a directory with one snapshot per shard, all at one cut.
//
// It takes each shard's snapshot at its own pace, and copies the log from that index on, because the nodes
// truncate it long before a large backup ends. It then takes a cut, and replays each log into its snapshot.
//
// Invariants:
//   - A shard's file is always a whole snapshot at a committed index, and its log continues it without a gap.
//     Both are checked when they are read, so an interrupted run may continue from any of them.
//   - The cut begins after the last snapshot has ended, so no snapshot is beyond it.
//   - A log has the history number of its snapshot, and its replay ends at the index and the term of the cut.
//   - The nodes retain unread entries only within their budgets. A shard whose log is lost gets a new snapshot,
//     and all shards a new cut.
type cutCopy struct {
	CopyOptions
	client    *cluster.Client
	directory Directory
	// files and logs are indexed by shard ID minus 1. A shard without a snapshot has the zero ShardFile.
	// A snapshot stores a new log when it begins, and only copyLogs changes a stored one.
	files []ShardFile
	logs  []atomic.Pointer[shardLog]
	// survey is the latest one, or nil.
	survey atomic.Pointer[cluster.Survey]
}

// CopyAtCut stores all data shards at one cut, and returns their files and the cluster time of the cut. It continues
// from the files in directory, which must be of the same cluster and options.KeepsKey.
func CopyAtCut(ctx context.Context, client *cluster.Client, directory Directory, options CopyOptions) ([]ShardFile, time.Time, error) {
	options.MaxPassBytes = cmp.Or(options.MaxPassBytes, defaultPassBytes)
	shardCount := len(client.GetTopology().Shards) - 1
	c := &cutCopy{
		client: client, directory: directory, CopyOptions: options,
		files: make([]ShardFile, shardCount), logs: make([]atomic.Pointer[shardLog], shardCount),
	}
	cut, err := c.copyUntilCut(ctx)
	if err != nil {
		return nil, time.Time{}, err
	}
	c.retainLogs(ctx, c.survey.Load(), nil)
	cutTime := time.Now()
	if cut.ClusterTimeMs != 0 {
		cutTime = time.UnixMilli(int64(cut.ClusterTimeMs))
	}
	err = c.runOnLocalFiles(ctx, func(ctx context.Context, shardID uint32) (err error) {
		c.files[shardID-1], err = c.logs[shardID-1].Load().replayEntries(ctx, c.files[shardID-1], cut.Positions[shardID], options)
		if err != nil {
			return fmt.Errorf("replay the log of shard %d: %w", shardID, err)
		}
		return nil
	})
	return c.files, cutTime.UTC(), err
}

func (c *cutCopy) runOnLocalFiles(ctx context.Context, task func(context.Context, uint32) error) error {
	return cluster.ForEachShard(ctx, listDataShards(len(c.files)), func(uint32) []uint32 { return []uint32{0} }, replayCount, nil, task)
}

// copyUntilCut returns a cut that every shard's log has reached.
func (c *cutCopy) copyUntilCut(ctx context.Context) (*cluster.Cut, error) {
	for snapshotCount := 1; ; snapshotCount++ {
		var cut *cluster.Cut
		err := c.followLogs(ctx, func(ctx context.Context) (err error) {
			if snapshotCount == 1 {
				err = c.loadFiles(ctx)
			}
			if err == nil {
				err = c.copySnapshots(ctx)
			}
			if err == nil {
				cut, err = c.takeCut(ctx)
			}
			return err
		})
		if err == nil {
			err = c.retryWithSurvey(ctx, func(survey *cluster.Survey) error { return c.copyLogs(ctx, survey, cut.Positions) })
		}
		if err != nil {
			return nil, err
		}
		var lostIDs []uint32
		for index := range c.logs {
			if log := c.logs[index].Load(); log.isLost {
				lostIDs, c.files[index] = append(lostIDs, log.shardID), ShardFile{}
				c.logs[index].Store(nil)
				err = errors.Join(err, log.removeFile())
			}
		}
		if err != nil || len(lostIDs) == 0 {
			return cut, err
		}
		if snapshotCount == maxSnapshotCount {
			return nil, fmt.Errorf("shard %d: %w after %d attempts; run the command nearer to the nodes, or raise their --log-retention-budget",
				lostIDs[0], errLogLost, snapshotCount)
		}
	}
}

// followLogs copies the new entries of all shards for as long as task runs.
func (c *cutCopy) followLogs(ctx context.Context, task func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	followCtx, stopFollowing := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopFollowing()
		return task(ctx)
	})
	group.Go(func() error {
		for survey := c.client.TakeSurvey(followCtx); followCtx.Err() == nil; survey = c.client.TakeSurvey(followCtx) {
			c.survey.Store(survey)
			targets := listAppliedPositions(survey)
			c.retainLogs(followCtx, survey, targets)
			if err := c.copyLogs(followCtx, survey, targets); retry.IsPermanent(err) {
				return err
			}
			_ = clock.Sleep(followCtx, logCopyInterval)
		}
		return nil
	})
	return group.Wait()
}

// retryWithSurvey makes its first attempt with the latest survey, because a new one would wait for a hung node again.
func (c *cutCopy) retryWithSurvey(ctx context.Context, attempt func(*cluster.Survey) error) error {
	survey := c.survey.Load()
	return cluster.Retry(ctx, func() error {
		if survey == nil {
			survey = c.client.TakeSurvey(ctx)
			c.survey.Store(survey)
		}
		defer func() { survey = nil }()
		return attempt(survey)
	})
}

// copySnapshots copies the shards that have no file.
func (c *cutCopy) copySnapshots(ctx context.Context) error {
	missingIDs := slices.DeleteFunc(listDataShards(len(c.files)), func(shardID uint32) bool { return c.files[shardID-1].ShardID != 0 })
	topology, onProgress := c.client.GetTopology(), c.OnProgress
	if onProgress != nil {
		onProgress = func(doneCount, totalCount int) { c.OnProgress(len(c.files)-totalCount+doneCount, len(c.files)) }
	}
	getLeader := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds[:1] }
	return cluster.ForEachShard(ctx, missingIDs, getLeader, cluster.MaxReadsPerNode, onProgress, c.copySnapshot)
}

// loadFiles adopts the intact snapshots of an interrupted run. All logs come first, so that they are
// copied during the verification of the snapshots.
func (c *cutCopy) loadFiles(ctx context.Context) error {
	err := c.runOnLocalFiles(ctx, func(ctx context.Context, shardID uint32) error {
		if state, err := c.directory.ReadState(ctx, shardID); err == nil {
			log := newShardLog(c.directory, shardID, state)
			log.loadFile()
			c.logs[shardID-1].Store(log)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.runOnLocalFiles(ctx, func(ctx context.Context, shardID uint32) error {
		if file, err := describeShardFile(ctx, c.directory, shardID); err == nil && c.logs[shardID-1].Load() != nil {
			c.files[shardID-1] = file
		}
		return nil
	})
}

func (c *cutCopy) copySnapshot(ctx context.Context, shardID uint32) (err error) {
	c.files[shardID-1], err = copyLeader(ctx, c.client, shardID, func(receive snapshot.ReceiveFunc) (ShardFile, error) {
		receive = snapshot.ObserveState(receive, func(state *nodev1.AppliedState) error {
			c.logs[shardID-1].Store(newShardLog(c.directory, shardID, state))
			return nil
		})
		if c.KeepsKey != nil {
			return writeMergedFile(ctx, c.directory, shardID, receive, snapshot.Changes{KeepsKey: c.KeepsKey})
		}
		return writeShardFile(ctx, c.directory, shardID, receive)
	})
	return adviseSurvivors(ctx, c.client, shardID, err)
}

func (c *cutCopy) takeCut(ctx context.Context) (cut *cluster.Cut, _ error) {
	holdTimeout := minHoldTimeout
	err := c.retryWithSurvey(ctx, func(survey *cluster.Survey) (err error) {
		cut, err = c.client.TakeCut(ctx, survey, holdTimeout)
		holdTimeout = min(2*holdTimeout, maxHoldTimeout)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	return cut, nil
}

// listAppliedPositions returns, by shard ID, the applied index of the leader, or nil for a shard without one.
func listAppliedPositions(survey *cluster.Survey) []*nodev1.CutPosition {
	positions := make([]*nodev1.CutPosition, len(survey.Shards))
	for shardID, report := range survey.Shards {
		if leader := report.Leader.Status; report.HasConfirmedLeader() {
			positions[shardID] = &nodev1.CutPosition{HistoryNumber: leader.Membership.GetHistoryNumber(), Index: leader.AppliedIndex}
		}
	}
	return positions
}

// retainLogs tells the nodes which entries the copy still needs, or with nil targets that it needs none.
// A shard without a log needs those after its target, since its snapshot is later. A failure only risks a new snapshot.
func (c *cutCopy) retainLogs(ctx context.Context, survey *cluster.Survey, targets []*nodev1.CutPosition) {
	indexesByNode := make(map[uint32]map[uint32]uint64)
	for nodeID := range survey.Statuses {
		indexesByNode[nodeID] = make(map[uint32]uint64)
	}
	for shardID := 1; shardID < len(targets); shardID++ {
		index := targets[shardID].GetIndex()
		if log := c.logs[shardID-1].Load(); log != nil && !log.isLost {
			index = log.lastIndex
		}
		for _, replica := range survey.Shards[shardID].Replicas {
			if index != 0 {
				indexesByNode[replica.NodeID][uint32(shardID)] = index
			}
		}
	}
	ctx, cancel := cluster.WithRunningTimeout(ctx, batchTimeout)
	defer cancel()
	var group sync.WaitGroup
	for nodeID, indexes := range indexesByNode {
		group.Go(func() {
			// The reader's ID depends on the directory, so a resumed run replaces the indexes of the interrupted one.
			_, _ = c.client.GetNode(survey.GetAddress(nodeID)).RetainLog(ctx, &nodev1.RetainLogRequest{
				ClusterId: survey.Topology.ClusterId, ReaderId: xxhash.Sum64String(c.directory.Path), Indexes: indexes,
			})
		})
	}
	group.Wait()
}

// copyLogs extends each log that has a target. The failure of one delays no other, unless it is permanent.
func (c *cutCopy) copyLogs(ctx context.Context, survey *cluster.Survey, targets []*nodev1.CutPosition) error {
	var mutex sync.Mutex
	var failure error
	getLeader := func(shardID uint32) []uint32 { return survey.Topology.Shards[shardID].NodeIds[:1] }
	err := cluster.ForEachShard(ctx, listDataShards(len(c.files)), getLeader, logReadsPerNode, nil, func(ctx context.Context, shardID uint32) error {
		log := c.logs[shardID-1].Load()
		if log == nil || targets[shardID] == nil {
			return nil
		}
		err := log.copyEntries(ctx, c.client, survey, targets[shardID])
		if err == nil || retry.IsPermanent(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		failure = err
		return nil
	})
	if err != nil {
		return err
	}
	return failure
}
