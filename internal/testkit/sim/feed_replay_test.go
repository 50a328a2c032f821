package sim

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/feed"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A stalled participant leaves the archive only cuts with parts of transactions.
func TestReplay_HasWholeTransactionsBetweenTwoRestorePointsOrRefusesThem(t *testing.T) {
	runIdleCluster(t, newFeedOptions(), func(s *simulation) {
		s.createWorkload()
		s.requireSeveralLeaders()
		directory := newBackupDirectory()
		run := s.startArchive(directory, backup.ArchiveOptions{})
		firstTime := run.waitForPoint(recoveryTimeout)
		stopTransfers := runInBackground(s.ctx, func(ctx context.Context) {
			feedtest.RunTransfers(ctx, s.clients[1], 12, 5*time.Millisecond, s.options.seed)
		})
		for _, shard := range s.listDataShards() {
			time.Sleep(2300 * time.Millisecond)
			for _, nodeID := range s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards[shard].NodeIds {
				s.nodes[nodeID-1].stallDisk(4*time.Second, func(string) bool { return true })
			}
			time.Sleep(4 * time.Second)
		}
		stopTransfers()
		time.Sleep(5 * time.Second)
		lastTime := run.waitForPoint(recoveryTimeout)
		run.stop()

		wholeCount := 0
		s.visitPoints(directory, func(point *archive.Manifest, records map[string]string) {
			if point.CutTime.Before(firstTime) || point.CutTime.After(lastTime) {
				return
			}
			deltas := map[string]int64{}
			consumer := feed.Consumer{Request: &onelogv1.ChangesRequest{Prefix: []byte(feedtest.AccountPrefix)}, Send: func(batch *onelogv1.ChangeBatch) error {
				for _, set := range batch.ChangeSets {
					for _, change := range set.Changes {
						deltas[string(change.Key)] += change.Delta
					}
				}
				return nil
			}}
			err := feed.Replay(s.ctx, directory, consumer, firstTime, point.CutTime)
			if failure, isFailure := errors.AsType[*feed.Failure](err); isFailure {
				require.Contains(s.t, failure.Message, "has only parts of some transactions; use the time")
				require.ErrorContains(s.t, feed.Replay(s.ctx, directory, consumer, point.CutTime, time.Time{}), "--cursor")
				return
			}
			require.NoError(s.t, err)
			wholeCount++
			var sum int64
			for key, delta := range deltas {
				if sum += delta; delta != 0 {
					require.Equal(s.t, strconv.FormatInt(delta, 10), records[key], "%s at %s", key, point.CutTime)
				}
			}
			require.Zero(s.t, sum, "the sum of the deltas up to %s", point.CutTime)
		})
		require.Greater(s.t, wholeCount, 2)
	})
}
