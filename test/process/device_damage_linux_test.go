package process_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type loopDevice struct{ devtest.LoopDevice }

// visitFiles skips a file that a running node has just removed.
func (d loopDevice) visitFiles(t *testing.T, visit func(*os.File)) {
	require.NoError(t, filepath.WalkDir(d.MountPath, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if file, err := os.Open(path); err == nil {
				defer file.Close()
				visit(file)
			}
		}
		return err
	}))
}

// damageValue flips a bit in each stored copy of value, after it has loaded the intact files into the page cache.
func (d loopDevice) damageValue(t *testing.T, value []byte) (isInTable bool) {
	// A pattern can be split between two blocks of the device, but two adjacent ones cannot both be.
	patterns := map[string]bool{string(value[1024:1040]): true, string(value[1040:1056]): true}
	d.visitFiles(t, func(file *os.File) {
		stored, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(engine.RemoveSalt(file.Name(), bytes.Clone(stored)), value[1024:1056]); offset >= 0 {
			patterns[string(stored[offset:][:16])], patterns[string(stored[offset+16:][:16])] = true, true
			isInTable = isInTable || filepath.Ext(file.Name()) == ".sst"
		}
	})
	image, err := os.OpenFile(d.ImagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer image.Close()
	info, err := image.Stat()
	require.NoError(t, err)
	content, err := unix.Mmap(int(image.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(content)) }()
	flipCount := 0
	for pattern := range patterns {
		for remainder := content; ; flipCount++ {
			offset := bytes.Index(remainder, []byte(pattern))
			if offset < 0 {
				break
			}
			remainder = remainder[offset:]
			remainder[0] ^= 1
		}
	}
	require.Positive(t, flipCount)
	return isInTable
}

func (c *testCluster) putRandomValue(key string, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	c.putValue(key, string(value))
	return value
}

// Three of four replicas have a record that is damaged on their devices and intact in their page caches. They are those that stay.
func TestSetReplicas_FindsDamageThatThePageCacheHides(t *testing.T) {
	t.Parallel()
	for name, isFlushed := range map[string]bool{"log": false, "table": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			devices := []loopDevice{{devtest.MountLoopDevice(t)}, {devtest.MountLoopDevice(t)}, {devtest.MountLoopDevice(t)}}
			options := devcluster.Options{NodeCount: 4, ReplicaCount: 4, ShardCount: 1, ServerArguments: []string{"--log-segment-size", "64KiB"}}
			if isFlushed {
				options.ServerArguments = flushingArguments
			}
			c := &testCluster{Cluster: clustertest.Start(t, options), t: t}
			nodeIDs := c.predictPlacement(1, 3)
			c.applyToNodes(c.Terminate, nodeIDs...)
			for index, device := range devices {
				directory, movedDirectory := c.GetDataDirectory(nodeIDs[index]), filepath.Join(device.MountPath, "data")
				require.NoError(t, os.CopyFS(movedDirectory, os.DirFS(directory)))
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.Symlink(movedDirectory, directory))
			}
			c.applyToNodes(c.Restart, nodeIDs...)
			c.WaitHealthy()

			value := c.putRandomValue("key", 16<<10)
			// This value closes the log segment, because a start corrects a flipped bit in the open one.
			c.putRandomValue("filler", 64<<10)
			c.putValue("last", "value")
			c.waitForStaleValue(nodeIDs[0], "last", "value")
			lastIndex := c.waitForStatus(nodeIDs[0], isActive).Replicas[1].AppliedIndex
			for _, nodeID := range nodeIDs {
				c.waitForStatus(nodeID, func(status *nodev1.NodeStatus) bool {
					needsFlush := isFlushed && status.Replicas[1].FlushedIndex < lastIndex
					if needsFlush {
						// An overwritten record would cause a rewrite, which replaces the damaged table from the page cache.
						c.putRandomValue("filler"+rand.Text(), 64<<10)
					}
					return !needsFlush && status.Replicas[1].AppliedIndex >= lastIndex
				})
			}
			for _, device := range devices {
				require.True(t, device.damageValue(t, value) || !isFlushed, "no table has the flushed value")
			}

			c.RequireSuccess("set-replicas", "3")
			reduced := c.WaitUntil("three replicas", func(status *cluster.Status) bool { return status.Healthy && len(status.Shards[1].Placement) == 3 })
			require.ElementsMatch(t, nodeIDs, reduced.Shards[1].Placement)
			c.applyToNodes(c.Terminate, nodeIDs...)
			for _, device := range devices {
				device.visitFiles(t, func(file *os.File) { require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) })
			}
			c.applyToNodes(c.Restart, nodeIDs...)
			store := c.NewClient()
			devtest.WaitUntil(t, "a read of the key", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				record, err := store.Get(ctx, "key")
				require.True(t, slices.ContainsFunc(nodeIDs, func(nodeID uint32) bool {
					return !slices.ContainsFunc(c.waitForStatus(nodeID, isActive).Replicas, func(replica *nodev1.ReplicaStatus) bool { return replica.Damage != "" })
				}), "every replica is damaged")
				require.True(t, err != nil || bytes.Equal(value, record.Value), "the value differs")
				return err == nil
			})
		})
	}
}

// predictPlacement returns the nodes of a shard after "set-replicas" with replicaCount.
func (c *testCluster) predictPlacement(shard, replicaCount uint32) []uint32 {
	connections := cluster.NewConnections(c.GetDialer().Dial)
	defer connections.Close()
	topology, err := cluster.FetchTopology(devtest.NewContext(c.t), connections, c.Endpoints)
	require.NoError(c.t, err)
	topology.ReplicaCount = replicaCount
	return placement.Rebalance(topology)[shard].NodeIds
}
