package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	smallDiskSize = 6 << 20
	fillerSize    = 16 << 10
	fillerTTL     = 30 * time.Second
)

// newFiller returns a put of a value that does not compress.
func newFiller(index int, ttl time.Duration) *onelogv1.Request {
	value := make([]byte, fillerSize)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	put := newPut(fmt.Append(nil, "filler-", index), string(value))
	put.Operations[0].TtlMs = uint64(ttl.Milliseconds())
	return put
}

func (s *simulation) deleteFiller(index int) {
	s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Delete, Key: newFiller(index, 0).Operations[0].Key}))
}

// writeFillers writes 800 KiB/s until it has written limitBytes or a shard is full, and returns the count.
func (s *simulation) writeFillers(limitBytes int, ttl time.Duration) (count int) {
	return s.writeFillersFrom(0, limitBytes, ttl)
}

func (s *simulation) writeFillersFrom(firstIndex, limitBytes int, ttl time.Duration) (count int) {
	for count = firstIndex; count*fillerSize < limitBytes; count++ {
		response := s.sendThroughClient(newFiller(count, ttl), recoveryTimeout)
		if response.Error.GetReason() == request.ReasonDiskFull {
			require.Equal(s.t, request.NotApplied, response.Outcome)
			break
		}
		require.Nil(s.t, response.Error)
		time.Sleep(20 * time.Millisecond)
	}
	return count
}

func (s *simulation) collectStatus() *cluster.Status {
	status, err := cluster.CollectStatus(s.ctx, s.adminDialer.Dial, s.getEndpoints())
	require.NoError(s.t, err)
	return status
}

// fillAllDisks returns once every data shard has refused writes for longer than an audit.
func (s *simulation) fillAllDisks(ttl time.Duration, machines ...*simNode) (count int) {
	s.stopWorkload()
	for _, machine := range machines {
		machine.getDisk().SetCapacity(smallDiskSize)
	}
	count = s.writeFillers(smallDiskSize, ttl)
	require.Greater(s.t, count*fillerSize, smallDiskSize/2)
	// A flush or a compaction can end the first refusals.
	for quietTime := time.Duration(0); quietTime < 6*time.Second; quietTime += pollInterval {
		if time.Sleep(pollInterval); s.sendThroughClient(newFiller(count, ttl), recoveryTimeout).Error == nil {
			count, quietTime = count+1, 0
		}
	}
	status := s.collectStatus()
	require.False(s.t, status.Healthy)
	require.Equal(s.t, s.listDataShards(), status.DiskFullShards)
	return count
}

func (s *simulation) waitUntilDisksHaveSpace(timeout time.Duration) {
	s.t.Helper()
	s.waitUntil(timeout, "free space on every node", func() error {
		if status := s.collectStatus(); !status.Healthy || len(status.DiskFullShards) > 0 || len(status.ThrottledShards) > 0 {
			return errors.New(fmt.Sprint(status.Nodes))
		}
		return nil
	})
	require.NoError(s.t, s.writeToAllShards())
}

func newFullDiskOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.memtableBudget = 3, 3, 8, 1<<20
	// The log gives way, although its budgets exceed the disk.
	options.replayBudget, options.retentionBudget = 16<<20, 16<<20
	return options
}

func TestFullDisks_ServeBackupsAndResumeWritesAfterExpiry(t *testing.T) {
	runScenario(t, newFullDiskOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		const ttl = 2 * fillerTTL
		count := s.fillAllDisks(ttl, s.nodes...)
		expiryTime := time.Now().Add(ttl)
		leader.crashProcess(simdisk.PowerLoss)
		leader.startProcess()
		leader.waitUntilReady()
		require.Len(s.t, s.readValue(newFiller(count-1, 0).Operations[0].Key), fillerSize)
		require.NoError(s.t, s.runAsOperator(s.ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
			_, backupError := backup.Create(ctx, admin, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}, nil)
			exporter, _ := bulk.BeginExport(io.Discard)
			_, exportError := exporter.Export(ctx, admin, bulk.ExportOptions{Scratch: backup.Directory{FS: simdisk.New(1).Mount(), Path: "/"}})
			return errors.Join(backupError, exportError)
		}))
		s.waitUntilDisksHaveSpace(time.Until(expiryTime) + 10*time.Second)
		s.healAll()
	})
}

func TestFullDisks_ResumeWritesAfterDeletes(t *testing.T) {
	runScenario(t, newFullDiskOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		// That is less than the share at which a disk with space rewrites a shard.
		for index := range s.fillAllDisks(0, s.nodes...) / 8 {
			s.deleteFiller(index)
		}
		s.waitUntilDisksHaveSpace(15 * time.Second)
		s.healAll()
	})
}

// Half of the disk is live, and no shard's level 0 gets deep enough for a compaction that fits.
func TestFullDisks_FreeOverwrittenRecords(t *testing.T) {
	runScenario(t, newFullDiskOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		for _, machine := range s.nodes {
			machine.getDisk().SetCapacity(smallDiskSize)
		}
		for index := range 2 * smallDiskSize / fillerSize {
			s.waitUntil(10*time.Second, "an accepted write", func() error {
				if failure := s.sendThroughClient(newFiller(index%(smallDiskSize/2/fillerSize), 0), recoveryTimeout).Error; failure != nil {
					return errors.New(failure.Message)
				}
				return nil
			})
		}
		s.healAll()
	})
}

func TestFullDisks_ResumeWritesAfterAFleetChange(t *testing.T) {
	options := newFullDiskOptions()
	options.nodeCount = 4
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		spare := s.nodes[3]
		require.NoError(s.t, s.drainNode(recoveryTimeout, spare))
		s.waitUntil(recoveryTimeout, "the end of the drain", func() error {
			if replicas := spare.requireStatus().Replicas; len(replicas) > 0 {
				return fmt.Errorf("%d replicas remain", len(replicas))
			}
			return nil
		})
		s.fillAllDisks(0, s.getOtherNodes(spare)...)
		require.NoError(s.t, s.cancelDrains())
		s.waitUntilDisksHaveSpace(time.Minute)
		s.healAll()
	})
}

// The full node is the leader at first. Its peers retain all entries, which it cannot store.
func TestFullDisk_OfOneNodeStopsNoShardAndIsFreedByExpiry(t *testing.T) {
	options := newFullDiskOptions()
	options.replayBudget, options.retentionBudget = 64<<20, 64<<20
	runScenario(t, options, func(s *simulation, full *simNode, _ []*simNode) {
		s.stopWorkload()
		full.getDisk().SetCapacity(smallDiskSize)
		stopProbes := s.startProbes(testedShard)
		require.Equal(s.t, 2*smallDiskSize/fillerSize, s.writeFillers(2*smallDiskSize, fillerTTL))
		s.requireLatency(stopProbes(), time.Second)
		status := s.collectStatus()
		require.False(s.t, status.Healthy)
		require.True(s.t, status.Nodes[full.id-1].IsDiskFull)
		require.Empty(s.t, status.DiskFullShards)
		s.waitUntilDisksHaveSpace(recoveryTimeout)
		s.healAll()
	})
}
