package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestLogReader_ReturnsConsecutiveEntriesAndExactCutsWhileNodesCrash(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget = 64 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		start, err := logreader.TakeCut(s.ctx, admin)
		require.NoError(s.t, err)
		reader := logreader.Open(s.ctx, admin, logreader.Options{RetainsEntries: true, Positions: start.Positions})
		defer reader.Close()
		indexes := map[uint32]uint64{}
		for _, position := range start.Positions[1:] {
			indexes[position.ShardId] = position.Index
		}
		readUntilCut := func() {
			ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
			defer cancel()
			for {
				batch, err := reader.Read(ctx)
				require.NoError(s.t, err)
				for _, shard := range batch.Shards {
					for _, entry := range shard.Entries {
						indexes[shard.ShardID]++
						require.Equal(s.t, indexes[shard.ShardID], entry.GetIndex())
					}
				}
				if batch.Cut != nil {
					for _, position := range batch.Cut.Positions[1:] {
						require.Equal(s.t, position.Index, indexes[position.ShardId])
					}
					return
				}
			}
		}
		for _, crashed := range s.nodes {
			crashed.crashProcess(simdisk.ProcessCrash)
			for range 3 {
				readUntilCut()
			}
			crashed.startProcess()
			readUntilCut()
		}
	})
}

// requireRecentPoints fails if the newest restore point exceeds its promised age within duration.
func (r *archiveRun) requireRecentPoints(duration time.Duration) {
	var maxAge time.Duration
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		maxAge = max(maxAge, time.Since(time.UnixMilli(r.pointTimeMs.Load())))
	}
	r.t.Logf("the age of the restore point reaches %s", maxAge)
	require.LessOrEqual(r.t, maxAge, maxPointAge)
}

func TestArchive_LeavesAPublisherThatIsCutOffFromItsPeersAndReturnsToIt(t *testing.T) {
	runIdleCluster(t, newCopysetOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		publisher := s.getFirstPublisher()
		run := s.startArchive(newBackupDirectory(), backup.ArchiveOptions{})
		defer run.stop()
		run.waitForPoint(maxPointAge)
		s.isolateNodes(publisher)
		run.requireRecentPoints(12 * time.Second)
		_, err := logreader.TakeCut(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second}), admin)
		require.NoError(s.t, err)
		s.healNetwork()
		run.requireRecentPoints(12 * time.Second)
		// A new reader chooses the first node.
		cut, err := logreader.TakeCut(s.ctx, admin)
		require.NoError(s.t, err)
		time.Sleep(200 * time.Millisecond)
		require.Equal(s.t, int64(cut.ClusterTimeMs), run.pointTimeMs.Load())
	})
}

func TestTakeCut_SucceedsAtEachAttemptWhileLeadersReturnToANode(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 40
	runIdleCluster(t, options, func(s *simulation) {
		preferred := s.waitUntilBalanced().leaders[testedShard]
		preferred.crashProcess(simdisk.ProcessCrash)
		time.Sleep(3 * time.Second)
		preferred.startProcess()
		s.fabric.SetLatency(6*time.Millisecond, 7*time.Millisecond)
		time.Sleep(500 * time.Millisecond)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		survey, movedCounts := admin.TakeSurvey(s.ctx), map[int]bool{}
		for range 50 {
			_, err := admin.TakeCut(s.ctx, survey, 50*time.Millisecond)
			require.NoError(s.t, err)
			movedCount := 0
			for _, report := range survey.Shards[1:] {
				if s.nodes[report.Leader.NodeID-1] == preferred {
					movedCount++
				}
			}
			movedCounts[movedCount] = true
			time.Sleep(70 * time.Millisecond)
		}
		require.Greater(s.t, len(movedCounts), 4, "attempts between which leaders have moved")
		require.True(s.t, movedCounts[options.shardCount], "the cuts have let all leaders return")
	})
}
