package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxRepairCount bounds the rounds of snapshots of one backup. Each but the first follows the loss of a log.
	maxRepairCount = 4
	// cutTimeout is the wait for a restore point after which a backup looks for the cause.
	cutTimeout = 3 * time.Second
	// descriptionReadCount descriptions are read at a time.
	descriptionReadCount = 16
)

// listBrokenShards returns the shards whose snapshot the log does not continue. The caller holds the mutex.
func (a *archiver) listBrokenShards() []uint32 {
	return slices.DeleteFunc(listDataShards(len(a.files)), func(shardID uint32) bool {
		return a.files[shardID-1].IsContinuedBy(a.header.Ranges[shardID-1])
	})
}

// listOldShards returns the shards that lack a snapshot for the backup that is due, if one is. The caller holds the mutex.
func (a *archiver) listOldShards() []uint32 {
	if a.schedule == nil || a.manifest == nil {
		return nil
	}
	dueTime := a.manifest.StartTime.Add(a.schedule.BackupInterval)
	if time.Now().Before(dueTime) {
		return nil
	}
	return slices.DeleteFunc(listDataShards(len(a.files)), func(shardID uint32) bool { return !a.files[shardID-1].StartTime.Before(dueTime) })
}

// adoptFile keeps the snapshot that has begun later. The storage has confirmed it.
func (a *archiver) adoptFile(file archive.ShardFile) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isNewer(file) {
		a.files[file.ShardID-1] = file
	}
}

// isNewer also holds against the snapshot that an audit has discarded. The caller holds the mutex.
func (a *archiver) isNewer(file archive.ShardFile) bool {
	return file.FirstSegment > a.files[file.ShardID-1].FirstSegment && (a.manifest == nil || file.FirstSegment > a.manifest.Shards[file.ShardID-1].FirstSegment)
}

// loadSnapshots adopts the snapshots of an interrupted run that fit the log.
func (a *archiver) loadSnapshots(ctx context.Context) error {
	names, _, err := a.archive.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	var files []archive.ShardFile
	shardIDs := slices.DeleteFunc(listDataShards(len(a.files)), func(shardID uint32) bool { return names[shardID] == "" })
	getNode := func(uint32) []uint32 { return []uint32{0} }
	err = cluster.ForEachShard(ctx, shardIDs, getNode, descriptionReadCount, nil, func(ctx context.Context, shardID uint32) error {
		file, err := a.archive.ReadDescription(ctx, names[shardID])
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if err == nil && file.Name == names[shardID] && file.ShardID == shardID && a.isNewer(file) {
			files = append(files, file)
		} else if !errors.Is(err, archive.ErrDamaged) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	extent, _ := a.getLogExtent()
	damage, err := a.archive.FindDamage(ctx, extent, files)
	for index, cause := range damage {
		if cause == nil && files[index].FirstSegment <= extent.LastSegment+1 {
			a.adoptFile(files[index])
		}
	}
	return err
}

func (a *archiver) repairSnapshots(ctx context.Context) error {
	for repairCount := 0; ; {
		err := a.repeatWhileArchiving(ctx, func() error {
			a.mutex.Lock()
			shardIDs := a.listBrokenShards()
			a.isRepairing = true
			a.mutex.Unlock()
			if len(shardIDs) == 0 {
				return nil
			}
			if repairCount++; repairCount > maxRepairCount && a.schedule == nil {
				return fmt.Errorf("shard %d: the log after its snapshot is no longer available after %d attempts; "+
					"run the command nearer to the nodes, or raise their --log-retention-budget", shardIDs[0], maxRepairCount)
			}
			return a.copySnapshots(ctx, shardIDs)
		})
		if err != nil {
			return err
		}
		a.mutex.Lock()
		a.isRepairing = false
		a.mutex.Unlock()
		if err := a.waitForBrokenShard(ctx); err != nil {
			return err
		}
	}
}

// waitForBrokenShard also ends a backup that reaches no cut within the timeout of the cluster.RetryPolicy.
func (a *archiver) waitForBrokenShard(ctx context.Context) error {
	var timeout <-chan time.Time
	return cluster.Retry(ctx, func() error {
		previous := a.getHeader()
		if a.schedule == nil {
			timeout = time.After(cutTimeout)
		}
		select {
		case <-ctx.Done():
			return retry.MarkPermanent(context.Cause(ctx))
		case <-a.needsRepair:
			return nil
		case <-timeout:
		}
		if _, err := logreader.TakeCut(ctx, a.client); err != nil {
			return retry.MarkPermanent(adviseSurvivors(ctx, a.client, err))
		}
		err := errors.New("the copy of the log has not reached a cut")
		if a.getHeader() != previous {
			return cluster.MarkProgress(err)
		}
		return err
	})
}

func (a *archiver) getHeader() *nodev1.SegmentHeader {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.header
}

func (a *archiver) refreshSnapshots(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.needsRefresh:
		}
		err := a.repeatWhileArchiving(ctx, func() error {
			a.mutex.Lock()
			shardIDs := a.listOldShards()
			a.mutex.Unlock()
			return a.copySnapshots(ctx, shardIDs)
		})
		if err != nil {
			return err
		}
	}
}

// copySnapshots spreads the shards of a copyset over its nodes, as one of them may lead all.
func (a *archiver) copySnapshots(ctx context.Context, shardIDs []uint32) error {
	topology, onProgress := a.client.GetTopology(), a.copyOptions.OnProgress
	if onProgress != nil {
		onProgress = func(doneCount, totalCount int) {
			a.copyOptions.OnProgress(len(a.files)-totalCount+doneCount, len(a.files))
		}
	}
	writers, shardCounts := make(map[uint32]uint32), make(map[uint32]int)
	for _, shardID := range shardIDs {
		writers[shardID] = slices.MinFunc(topology.Shards[shardID].NodeIds, func(a, b uint32) int { return shardCounts[a] - shardCounts[b] })
		shardCounts[writers[shardID]]++
	}
	getWriter := func(shardID uint32) []uint32 { return []uint32{writers[shardID]} }
	// A refusal can take seconds, so a node gets no further request after one.
	var refusedNodes sync.Map
	return cluster.ForEachShard(ctx, shardIDs, getWriter, cluster.MaxReadsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		file, err := archive.ShardFile{}, errRefused
		if _, hasRefused := refusedNodes.Load(writers[shardID]); !hasRefused && a.copyOptions.KeepsKey == nil && !a.copyOptions.IsTemporary {
			file, err = a.copyOnNode(ctx, shardID, writers[shardID])
		}
		if errors.Is(err, errRefused) {
			if !a.isRefused.Swap(true) {
				a.directory.reportRefusal(err)
			}
			refusedNodes.Store(writers[shardID], true)
			file, err = a.copyThroughCommand(ctx, shardID)
		}
		if err == nil {
			err = a.archive.ConfirmSnapshot(ctx, a.label.ArchiveID, file)
		}
		if err == nil {
			a.adoptFile(file)
		}
		return err
	})
}

// copyThroughCommand reads the leader, whose snapshot has every entry that is committed before the call.
func (a *archiver) copyThroughCommand(ctx context.Context, shardID uint32) (archive.ShardFile, error) {
	firstSegment := a.getHeader().Sequence + 1
	newFile := func() archive.ShardFile { return archive.NewShardFile(shardID, firstSegment) }
	file, err := copyLeader(ctx, a.client, shardID, newFileWriter(ctx, a.archive, newFile, a.copyOptions.KeepsKey))
	return file, adviseSurvivors(ctx, a.client, err)
}

// copyOnNode lets a replica write its snapshot, preferably that of nodeID.
func (a *archiver) copyOnNode(ctx context.Context, shardID, nodeID uint32) (file archive.ShardFile, _ error) {
	err := cluster.Retry(ctx, func() error {
		topology := a.client.GetTopology()
		nodeIDs := topology.Shards[shardID].NodeIds
		first := max(slices.Index(nodeIDs, nodeID), 0)
		var failures []error
		for _, nodeID := range slices.Concat(nodeIDs[first:], nodeIDs[:first]) {
			var err error
			if file, err = a.requestSnapshot(ctx, shardID, planner.FindNode(topology, nodeID).GetClientAddress()); err == nil || errors.Is(err, errRefused) {
				return err
			}
			failures = append(failures, err)
		}
		a.client.RefreshTopology(ctx, shardID)
		return fmt.Errorf("no replica of shard %d has written its snapshot: %w", shardID, errors.Join(failures...))
	})
	return file, err
}

func (a *archiver) requestSnapshot(ctx context.Context, shardID uint32, address string) (file archive.ShardFile, _ error) {
	header, startTime := a.getHeader(), time.Now().UTC()
	// The short timeout of this call excludes a hung node.
	if _, err := a.client.GetStatus(ctx, address, true); err != nil {
		return file, fmt.Errorf("node at %s: %w", address, err)
	}
	request := &nodev1.WriteSnapshotRequest{
		Location: a.directory.getAbsolutePath(), ArchiveId: a.label.ArchiveID, Recipients: a.label.Recipients,
		FirstSegment: header.Sequence + 1, Position: listPositions(header.Ranges)[shardID],
	}
	var encoded []byte
	err := callArchive(ctx, a.client.Connections, address,
		func(ctx context.Context, node nodev1.ArchiveClient) (progressStream, error) {
			return node.WriteSnapshot(ctx, request)
		},
		func(message *nodev1.ArchiveProgress) { encoded = message.ShardFile })
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	if err == nil && file.ShardID != shardID {
		err = fmt.Errorf("the node at %s has written shard %d, expected shard %d", address, file.ShardID, shardID)
	}
	// The schedule compares this time with this process's clock.
	file.StartTime = startTime
	return file, err
}
