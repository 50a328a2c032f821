package bulk

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// reorderingStore refuses the first write of a balance, and lists the applied keys.
type reorderingStore struct {
	hasRefused bool
	keys       []string
}

func (s *reorderingStore) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	key := string(message.Operations[0].Key)
	if key == "{a}/balance" && !s.hasRefused {
		s.hasRefused = true
		done(request.NewRefusal(message.Id, request.NewRefusalError(request.ReasonShardLimit, "")))
		return
	}
	s.keys = append(s.keys, key)
	done(&onelogv1.Response{Id: message.Id, Outcome: request.Applied, Results: []*onelogv1.Result{{}}})
}

func TestLane_WritesARecordWithOnExpiryAfterTheLinesBeforeIt(t *testing.T) {
	store, progressTime := &reorderingStore{}, &atomic.Pointer[time.Time]{}
	progressTime.Store(new(time.Now()))
	records := []numberedRecord{{record: record{key: []byte("{a}/balance")}}, {record: record{key: []byte("{a}/hold"), onExpiry: []byte{1}}}}
	require.NoError(t, newLane(ImportOptions{Store: store, ShardCount: 1}, progressTime).writeRecords(t.Context(), records))
	require.Equal(t, []string{"{a}/balance", "{a}/hold"}, store.keys)
}
