package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// fixedTimeNode lacks cluster time if timeMs is 0.
type fixedTimeNode struct {
	Node
	timeMs uint64
}

func (n fixedTimeNode) HasClusterTime() bool   { return n.timeMs != 0 }
func (n fixedTimeNode) GetClusterTime() uint64 { return n.timeMs }

func TestRenewDeadline_CountsASuspensionOfTheNode(t *testing.T) {
	const arrivalMs = 1 << 40
	for _, nodeTimeMs := range []uint64{0, arrivalMs} {
		for wallGain, suspensionMs := range map[time.Duration]uint64{0: 0, time.Hour: 3_600_000} {
			synctest.Test(t, func(t *testing.T) {
				s := &Server{config: Config{Node: fixedTimeNode{timeMs: nodeTimeMs}}, startTime: time.Now(), pauses: newPauseMeter()}
				s.pauses.addSample(pauseSampleInterval, s.getWallLead()-wallGain, 0)
				s.pauses.addSample(2*pauseSampleInterval, s.getWallLead(), 0)
				view := &clusterView{topology: &nodev1.Topology{FormatVersion: format.CurrentVersion}, timeEpochs: make([]atomic.Uint64, 1)}
				message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put}}, Idempotency: &onelogv1.Idempotency{RetentionMs: 1}}
				deadline := retryDeadline{arrival: arrival{wallLead: s.pauses.getArrival().wallLead}}
				deadline.initializeDeadline(message, s, view, 0)

				refusal := &onelogv1.Response{Error: &onelogv1.Error{
					ShardTime: &onelogv1.ShardTime{TimeMs: arrivalMs + suspensionMs}, TimeEpoch: &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 60_000},
				}}
				require.True(t, deadline.renewDeadline(message, refusal, s, view, 0))
				require.EqualValues(t, arrivalMs+request.MinRetryDuration.Milliseconds(), message.RetryDeadlineMs)
				require.Equal(t, suspensionMs == 0, deadline.renewEpoch(message, refusal, s, view, 0))
			})
		}
	}
}

func TestFirstDeadline_CountsASuspensionThatClusterTimeHasMadeUpFor(t *testing.T) {
	const arrivalMs = 1 << 40
	for name, test := range map[string]struct{ wallGain, clusterGain, expectedShift time.Duration }{
		"suspension":             {time.Hour, time.Hour, 0},
		"step of the wall clock": {time.Hour, 0, 0},
		"step of cluster time":   {0, time.Hour, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{config: Config{Node: fixedTimeNode{timeMs: arrivalMs}}, startTime: time.Now(), pauses: newPauseMeter()}
			for range pauseSampleCount {
				s.pauses.addSample(0, s.getWallLead()-test.wallGain, s.getClusterLead())
			}
			// A node has no cluster time while it is outvoted.
			s.pauses.addSample(0, s.getWallLead(), 0)
			deadline := retryDeadline{arrival: s.pauses.getArrival()}
			deadline.arrivedAt, s.config.Node = 0, fixedTimeNode{timeMs: arrivalMs + uint64(test.clusterGain.Milliseconds())}
			// The body arrives when the meter has only later samples.
			for range pauseSampleCount {
				s.pauses.addSample(0, s.getWallLead(), s.getClusterLead())
			}
			view := &clusterView{topology: &nodev1.Topology{FormatVersion: format.CurrentVersion}, timeEpochs: make([]atomic.Uint64, 1)}
			message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put}}, Idempotency: &onelogv1.Idempotency{RetentionMs: 1}}
			deadline.initializeDeadline(message, s, view, 0)
			require.EqualValues(t, arrivalMs+(test.expectedShift+request.MinRetryDuration).Milliseconds(), message.RetryDeadlineMs, name)
		})
	}
}

// A client retries a call without a deadline only a few times after an overload.
func TestCheckDelay_ReportsAPauseOfTheNodeAsUnavailable(t *testing.T) {
	message := &onelogv1.Request{Idempotency: &onelogv1.Idempotency{RetentionMs: 1}, RetryDeadlineMs: 1}
	var deadline retryDeadline
	deadline.updateCallAge(message, time.Minute)
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, deadline.checkDelay(message, 0).GetCode())
	require.Equal(t, request.ReasonAbandoned, deadline.checkDelay(message, time.Minute).GetReason())
}
