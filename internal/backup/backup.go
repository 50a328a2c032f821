// Package backup copies a cluster and its log to a directory or a bucket, and builds clusters and shards from such
// copies. Package archive defines the objects.
package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Create copies all data shards at one cut, to a destination that is absent or empty, or has an interrupted backup
// of the same cluster. onProgress may be nil.
func Create(ctx context.Context, client *cluster.Client, directory Directory, onProgress cluster.ProgressFunc) (*archive.Manifest, error) {
	return CopyAtCut(ctx, client, directory, CopyOptions{OnProgress: onProgress})
}

// CopyOptions are the optional parameters of CopyAtCut.
type CopyOptions struct {
	// KeepsKey selects the records of the snapshots by engine key. The log still has all.
	KeepsKey   func(key []byte) bool
	OnProgress cluster.ProgressFunc
	// IsTemporary is set if nothing will resume the copy.
	IsTemporary bool
}

// CopyAtCut writes an archive up to its first manifest.
func CopyAtCut(ctx context.Context, client *cluster.Client, directory Directory, options CopyOptions) (*archive.Manifest, error) {
	opened, err := directory.Open()
	if err != nil {
		return nil, err
	}
	a := &archiver{client: client, directory: directory, archive: opened, copyOptions: options}
	if err := a.loadState(ctx, a.createLabel); err != nil {
		return nil, err
	}
	if a.manifest != nil {
		return nil, fmt.Errorf("backup destination %s is not empty", directory.Path)
	}
	if err := a.run(ctx); a.manifest == nil && options.IsTemporary {
		return nil, err
	} else if a.manifest == nil {
		return nil, fmt.Errorf("backup in %s is incomplete, and the same command resumes it: %w", directory.Path, err)
	}
	a.pruneObjects(ctx, time.Time{})
	return a.manifest, nil
}

// Substitute supplies a shard that has no leader.
type Substitute struct {
	// NodeID is the node that WriteFile reads, or 0.
	NodeID    uint32
	WriteFile func(context.Context, File) (archive.ShardFile, error)
}

// CreateWithSubstitutes copies each data shard at its own moment, to a destination that is absent or empty. A shard
// comes from its leader, unless its ID is in substitutes. A node sends up to cluster.MaxReadsPerNode shards at a time.
func CreateWithSubstitutes(ctx context.Context, client *cluster.Client, directory Directory, substitutes map[uint32]Substitute,
	onProgress cluster.ProgressFunc,
) (*archive.Manifest, error) {
	destination, err := directory.Open()
	if err != nil {
		return nil, err
	}
	if err := destination.CreateRoot(ctx); err != nil {
		return nil, err
	}
	topology := client.GetTopology()
	manifest := newManifest(topology)
	manifest.IncompleteShards = slices.Sorted(maps.Keys(substitutes))
	getSender := func(shardID uint32) []uint32 {
		if substitute, found := substitutes[shardID]; found {
			return []uint32{substitute.NodeID}
		}
		return topology.Shards[shardID].NodeIds[:1]
	}
	copyShard := func(ctx context.Context, shardID uint32) (err error) {
		file := File{Archive: destination, ShardID: shardID}
		if substitute, found := substitutes[shardID]; found {
			if manifest.Shards[shardID-1], err = substitute.WriteFile(ctx, file); err != nil {
				return fmt.Errorf("shard %d: %w", shardID, err)
			}
			return nil
		}
		manifest.Shards[shardID-1], err = copyLeader(ctx, client, shardID, file.newWriter(ctx))
		return err
	}
	err = cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), getSender, cluster.MaxReadsPerNode, onProgress, copyShard)
	if manifest.EndTime = time.Now().UTC(); err == nil {
		err = destination.CreateManifest(ctx, manifest, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s is incomplete: %w", directory.Path, err)
	}
	return manifest, nil
}

// adviseSurvivors returns err, with the next step if a data shard has no leader.
func adviseSurvivors(ctx context.Context, client *cluster.Client, err error) error {
	lacksLeader := func(report planner.ShardReport) bool { return report.Leader.Status == nil }
	if err != nil && ctx.Err() == nil && slices.ContainsFunc(client.TakeSurvey(ctx).Shards[1:], lacksLeader) {
		return fmt.Errorf("%w; if its majority is lost, see --from-survivors", err)
	}
	return err
}

// File is the destination of one shard's snapshot, which no log continues.
type File struct {
	Archive *archive.Archive
	ShardID uint32
	// IsPlain selects the name and encoding of formats 1 to 4.
	IsPlain bool
}

func (f File) newShardFile() archive.ShardFile {
	if f.IsPlain {
		return archive.ShardFile{ShardID: f.ShardID}
	}
	return archive.NewShardFile(f.ShardID, 0)
}

func (f File) newWriter(ctx context.Context) fileWriter {
	return newFileWriter(ctx, f.Archive, f.newShardFile, nil)
}

// CopyReplica stores the shard that request reads from the node at address. It does not repeat
// a call that fails with codes.DataLoss or codes.Aborted.
func (f File) CopyReplica(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest) (file archive.ShardFile, _ error) {
	var progress transferProgress
	err := cluster.Retry(ctx, func() (err error) {
		if file, err = copyShard(ctx, client, address, request, f.newWriter(ctx), &progress); status.Code(err) == codes.DataLoss {
			return retry.MarkPermanent(err)
		}
		return cluster.MarkFinalRefusal(err)
	})
	return file, err
}

// CopyShard stores the snapshot of source.
func (f File) CopyShard(ctx context.Context, source archive.ShardReader) (file archive.ShardFile, _ error) {
	err := source(ctx, func(receive snapshot.ReceiveFunc) (err error) {
		file, err = f.newWriter(ctx)(receive)
		return err
	})
	return file, err
}

// WriteEmpty stores a shard without records.
func (f File) WriteEmpty(ctx context.Context) (archive.ShardFile, error) {
	// The lost records had versions of any size. The time keeps the new ones apart from those, as in a recovery.
	state := &nodev1.AppliedState{Index: 1, Term: 1, LastVersion: uint64(max(time.Now().UnixMicro(), 0))}
	return f.Archive.WriteSnapshot(ctx, f.newShardFile(), func(send snapshot.SendFunc) error { return snapshot.WriteEmpty(state, send) })
}
