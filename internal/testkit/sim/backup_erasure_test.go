package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// storesValue reports whether a snapshot or a segment of a backup has value.
func (s *simulation) storesValue(directory backup.Directory, manifest *archive.Manifest, value []byte) (isStored bool) {
	opened, err := directory.Open()
	require.NoError(s.t, err)
	for _, file := range manifest.Shards {
		require.NoError(s.t, opened.ReadSnapshot(s.ctx, file, false, func(receive snapshot.ReceiveFunc) error {
			_, err := snapshot.Read(s.ctx, receive, nil, func(_, record []byte) error {
				isStored = isStored || bytes.Contains(record, value)
				return nil
			})
			return err
		}))
	}
	for sequence := manifest.GetFirstSegment(); sequence <= manifest.LastSegment; sequence++ {
		segment, err := opened.ReadSegment(s.ctx, manifest, sequence, nil)
		require.NoError(s.t, err)
		isStored = isStored || slices.ContainsFunc(segment.Body.Shards, func(shard *nodev1.SegmentBody_Shard) bool { return bytes.Contains(shard.Batch.Entries, value) })
	}
	return isStored
}

func TestBackup_HasAnErasedValueOnlyIfItStartedBeforeTheErasure(t *testing.T) {
	const secret = "IBAN-DE89370400440532013000"
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		admin, resumed, later := s.requireAdminClient(s.adminDialer.Dial), newBackupDirectory(), newBackupDirectory()
		s.applyRequest(newPut([]byte("{acct:7}/iban"), secret))
		s.interruptBackup(admin, resumed)
		erasureTime := time.Now()
		s.applyRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Erase, Key: []byte("{acct:7}")}}})
		time.Sleep(10 * time.Second)
		for _, directory := range []backup.Directory{resumed, later} {
			manifest, err := backup.Create(s.ctx, admin, directory, nil)
			require.NoError(s.t, err)
			require.NotContains(s.t, s.readDataRecords(directory, time.Time{}), "{acct:7}/iban")
			isResumed := directory.FS == resumed.FS
			require.Equal(s.t, isResumed, manifest.StartTime.Before(erasureTime))
			require.Equal(s.t, isResumed, s.storesValue(directory, manifest, []byte(secret)))
		}
	})
}
