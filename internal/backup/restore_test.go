package backup_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	restoredShardCount = 4
	restoredKeyCount   = 40
)

// createBackup returns a cluster of 3 nodes and its backup.
func createBackup(t *testing.T) (source *clustertest.Cluster, directory string) {
	source = clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: restoredShardCount})
	writer := source.NewClient()
	for index := range restoredKeyCount {
		_, err := writer.Put(devtest.NewContext(t), fmt.Sprint("key", index), fmt.Append(nil, index))
		require.NoError(t, err)
	}
	directory = filepath.Join(t.TempDir(), "backup")
	source.RequireSuccess("backup", directory)
	return source, directory
}

// interruptRestore cancels a restore at its call of method that follows callCount others.
func interruptRestore(t *testing.T, target *clustertest.Cluster, directory, method string, callCount int32) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	defer cancel()
	var startedCount atomic.Int32
	countCall := func(name string) {
		if strings.HasSuffix(name, method) && startedCount.Add(1) > callCount {
			cancel()
		}
	}
	dial := func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithUnaryInterceptor(func(ctx context.Context, name string, in, out any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				countCall(name)
				return invoke(ctx, name, in, out, c, options...)
			}),
			grpc.WithStreamInterceptor(func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, name string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				countCall(name)
				return open(ctx, d, c, name, options...)
			}))
	}
	_, err := backup.Restore(ctx, backup.Directory{FS: disk.NewOS(), Path: directory}, backup.RestoreOptions{Cluster: cluster.InitOptions{Addresses: target.Endpoints, Dial: dial}})
	require.ErrorIs(t, ctx.Err(), context.Canceled)
	require.Error(t, err)
}

// requireRestored also compares the replicas, whose checksums include the version counter.
func requireRestored(t *testing.T, target *clustertest.Cluster) {
	target.WaitHealthy()
	reader := target.NewClient()
	for index := range restoredKeyCount {
		record, err := reader.Get(devtest.NewContext(t), fmt.Sprint("key", index))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(index), string(record.Value))
	}
	target.RequireSuccess("verify")
}

func TestRestore_ResumesAfterInterruptionsInEveryPhase(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	for name, interrupt := range map[string]func(target *clustertest.Cluster){
		"joining": func(target *clustertest.Cluster) { interruptRestore(t, target, directory, "/Join", 1) },
		"data shards": func(target *clustertest.Cluster) {
			interruptRestore(t, target, directory, "/InstallSnapshot", 7)
			interruptRestore(t, target, directory, "/InstallSnapshot", 1)
		},
		"metadata group": func(target *clustertest.Cluster) {
			interruptRestore(t, target, directory, "/InstallSnapshot", 3*restoredShardCount+2)
		},
	} {
		t.Log(name)
		target := source.StartEmptyNodes(3)
		interrupt(target)
		target.RequireSuccess("restore", directory)
		requireRestored(t, target)
	}
}

func TestRestore_RefusesToResumeWithOtherCounts(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	target := source.StartEmptyNodes(3)
	interruptRestore(t, target, directory, "/InstallSnapshot", 1)
	target.RequireFailure("used shard count 4, not 8", "restore", directory, "--shards", "8")
	target.RequireFailure("used replica count 3", "restore", directory, "--replicas", "1")
	target.RequireSuccess("restore", directory, "--shards", "4")
	requireRestored(t, target)
}

func TestRestore_ResumesAfterACrashAndALostDisk(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	target := source.StartEmptyNodes(3)
	interruptRestore(t, target, directory, "/InstallSnapshot", 7)
	target.WipeNode(4)
	require.NoError(t, errors.Join(target.Kill(5), target.Restart(5), target.Restart(4)))
	target.RequireSuccess("restore", directory)
	requireRestored(t, target)
}

func TestRestore_OverwritesNothingWhenRepeated(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	otherDirectory, target := filepath.Join(t.TempDir(), "other"), source.StartEmptyNodes(3)
	source.RequireSuccess("backup", otherDirectory)
	interruptRestore(t, target, directory, "/InstallSnapshot", 7)
	target.RequireFailure("not part of a restore of this backup", "restore", otherDirectory)
	target.RequireFailure("not part of a restore of this backup", slices.Concat([]string{"restore", directory}, target.Endpoints, source.Endpoints[:1])...)
	target.RequireFailure("the earlier restore used replica count 3", "restore", directory, "--replicas", "1")
	target.RequireFailure("in this order", "restore", directory, target.Endpoints[1], target.Endpoints[0], target.Endpoints[2])
	target.RequireFailure("already initialized", "init", "--shards", fmt.Sprint(restoredShardCount), "--replicas", "3")

	target.RequireSuccess("restore", directory)
	target.RequireSuccess("put", "key0", "written after the restore")
	target.RequireFailure("already complete", "restore", directory)
	require.Contains(t, target.RequireSuccess("get", "key0"), "written after the restore")
}

func TestRestore_AssignsHigherVersionsThanAnEarlierRestoreOfTheBackup(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	var versions []uint64
	for range 2 {
		target := source.StartEmptyNodes(1)
		target.RequireSuccess("restore", directory, "--replicas", "1")
		version, err := target.NewClient().Put(devtest.NewContext(t), "key0", nil)
		require.NoError(t, err)
		versions = append(versions, version)
	}
	require.Greater(t, versions[1], versions[0])
}
