package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// LockName is the file whose lock excludes a second Create in one directory. The caller of Create holds it.
const LockName = "backup" + disk.LockSuffix

// incompleteName is a file with the cluster ID of a backup at one cut that has no manifest yet.
const incompleteName = "INCOMPLETE"

// Create copies all data shards at one cut, into a directory that is absent or empty, or has an interrupted backup
// of the same cluster. Until the cluster supports cuts, it is CreateWithSubstitutes. onProgress may be nil.
func Create(ctx context.Context, client *cluster.Client, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
	if !cluster.SupportsCuts(client.GetTopology()) {
		return CreateWithSubstitutes(ctx, client, directory, nil, onProgress)
	}
	manifest := newManifest(client.GetTopology())
	err := directory.markIncomplete(manifest.ClusterID)
	if err != nil {
		return nil, err
	}
	manifest.Shards, manifest.CutTime, err = CopyAtCut(ctx, client, directory, CopyOptions{OnProgress: onProgress})
	if err == nil {
		err = directory.removeFiles(logSuffix, disk.TemporarySuffix)
	}
	if err == nil {
		err = directory.finishBackup(manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s is incomplete, and the same command resumes it: %w", directory.Path, err)
	}
	return manifest, directory.removeFiles(incompleteName)
}

func newManifest(topology *nodev1.Topology) *Manifest {
	return &Manifest{
		ClusterName: topology.ClusterName, ClusterID: topology.ClusterId, ReplicaCount: int(topology.ReplicaCount),
		StartTime: time.Now().UTC(), Shards: make([]ShardFile, len(topology.Shards)-1),
	}
}

// requireEmpty creates the directory if it is absent. It ignores the lock, and a temporary file of markIncomplete.
func (d Directory) requireEmpty() error {
	if err := disk.MakeDirectory(d.FS, d.Path); err != nil {
		return err
	}
	names, err := d.FS.List(d.Path)
	if slices.ContainsFunc(names, func(name string) bool { return name != LockName && name != incompleteName+disk.TemporarySuffix }) {
		return fmt.Errorf("backup directory %s is not empty", d.Path)
	}
	return err
}

// markIncomplete fails unless the directory is empty, or has an interrupted backup of the cluster.
func (d Directory) markIncomplete(clusterID uint64) error {
	path, expected := d.FS.PathJoin(d.Path, incompleteName), fmt.Appendf(nil, "%016x\n", clusterID)
	actual, err := disk.ReadBytes(d.FS, path)
	_, manifestErr := d.FS.Stat(d.FS.PathJoin(d.Path, manifestName))
	switch {
	case err != nil || !errors.Is(manifestErr, os.ErrNotExist):
	case bytes.Equal(actual, expected):
		return nil
	default:
		return fmt.Errorf("backup directory %s is not empty: it has an incomplete backup of another cluster", d.Path)
	}
	if err := d.requireEmpty(); err != nil {
		return err
	}
	return disk.ReplaceFile(d.FS, path, expected)
}

// removeFiles deletes the files of a backup whose names end with one of suffixes.
func (d Directory) removeFiles(suffixes ...string) error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		isOwn := strings.HasPrefix(name, "shard-") || name == incompleteName
		if isOwn && slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
			err = errors.Join(err, d.FS.Remove(d.FS.PathJoin(d.Path, name)))
		}
	}
	return err
}

func (d Directory) finishBackup(manifest *Manifest) error {
	if err := disk.SyncDirectory(d.FS, d.Path); err != nil {
		return err
	}
	manifest.EndTime = time.Now().UTC()
	return writeManifest(d, manifest)
}

// Substitute supplies a shard that has no leader.
type Substitute struct {
	// NodeID is the node that WriteFile reads, or 0.
	NodeID    uint32
	WriteFile func(context.Context) (ShardFile, error)
}

// CreateWithSubstitutes copies each data shard at its own moment, into a directory that is absent or empty. A shard
// comes from its leader, unless its ID is in substitutes. A node sends up to cluster.MaxReadsPerNode shards at a time.
func CreateWithSubstitutes(ctx context.Context, client *cluster.Client, directory Directory, substitutes map[uint32]Substitute,
	onProgress cluster.ProgressFunc,
) (*Manifest, error) {
	if err := directory.requireEmpty(); err != nil {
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
	err := cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), getSender, cluster.MaxReadsPerNode, onProgress, func(ctx context.Context, shardID uint32) (err error) {
		if substitute, found := substitutes[shardID]; found {
			if manifest.Shards[shardID-1], err = substitute.WriteFile(ctx); err != nil {
				return fmt.Errorf("shard %d: %w", shardID, err)
			}
			return nil
		}
		manifest.Shards[shardID-1], err = copyLeader(ctx, client, shardID, directory.newFileWriter(ctx, shardID))
		if substitutes == nil {
			return adviseSurvivors(ctx, client, shardID, err)
		}
		return err
	})
	if err == nil {
		err = directory.finishBackup(manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s is incomplete: %w", directory.Path, err)
	}
	return manifest, nil
}

// adviseSurvivors returns err, with the next step if it belongs to a shard without a leader.
func adviseSurvivors(ctx context.Context, client *cluster.Client, shardID uint32, err error) error {
	if err != nil && ctx.Err() == nil && client.TakeSurvey(ctx).Shards[shardID].Leader.Status == nil {
		return fmt.Errorf("%w; if its majority is lost, see --from-survivors", err)
	}
	return err
}

// CopyReplica stores the shard that request reads from the node at address. It does not repeat
// a call that fails with codes.DataLoss or codes.Aborted.
func (d Directory) CopyReplica(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest) (file ShardFile, _ error) {
	var progress transferProgress
	err := cluster.Retry(ctx, func() (err error) {
		if file, err = copyShard(ctx, client, address, request, d.newFileWriter(ctx, request.ShardId), &progress); status.Code(err) == codes.DataLoss {
			return retry.MarkPermanent(err)
		}
		return cluster.MarkFinalRefusal(err)
	})
	return file, err
}

// Verify reads a whole backup and checks every checksum. onProgress may be nil.
func Verify(ctx context.Context, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	localNode := []uint32{0}
	err = cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), func(uint32) []uint32 { return localNode }, runtime.GOMAXPROCS(0), onProgress,
		func(ctx context.Context, shardID uint32) error {
			return directory.VerifyFile(ctx, manifest.Shards[shardID-1])
		})
	return manifest, err
}
