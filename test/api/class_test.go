package api_test

import (
	"io"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Only the internal class is exempt from its timeout. So a request without operations whose timeout has
// passed is invalid in that class, and abandoned in every other.
func (c secureCluster) testClassClaims(t *testing.T) {
	clusterID, err := strconv.ParseUint(os.Getenv("ONELOG_CLUSTER_ID"), 10, 64)
	require.NoError(t, err)
	for name, isInternal := range map[string]bool{"node": true, "admin": false, "owner": false} {
		dialer := rpc.Dialer{
			Network: network.TCP{}, TLS: c.loadConfig(t, name), Class: request.ClassInternal,
			Caller: rpc.Process{ID: "caller", RegisteredAddress: "127.0.0.1:1"},
		}
		stream, err := dialer.OpenFramedStream(devtest.NewContext(t), c.endpoints[0], clusterID)
		require.NoError(t, err)
		// The second batch appears to have been in transit for an hour.
		exchangeInvalidRequest(t, stream, 2*time.Hour)
		failure := exchangeInvalidRequest(t, stream, time.Hour).Error
		require.Equal(t, isInternal, failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_INVALID, "certificate %s: %v", name, failure)
		require.Equal(t, isInternal, failure.GetReason() != request.ReasonAbandoned, "certificate %s: %v", name, failure)
	}
}

// A node answers the preamble of a connection for direct calls with its own first frame, or else with a final one.
func (c secureCluster) testMeshClaims(t *testing.T) {
	clusterID, err := strconv.ParseUint(os.Getenv("ONELOG_CLUSTER_ID"), 10, 64)
	require.NoError(t, err)
	for _, name := range []string{"node", "admin", "owner"} {
		dialer := rpc.Dialer{Network: network.TCP{}, TLS: c.loadConfig(t, name), IsMesh: true, Caller: rpc.Process{ID: "caller", RegisteredAddress: "127.0.0.1:1"}}
		stream, err := dialer.OpenFramedStream(devtest.NewContext(t), c.endpoints[0], clusterID)
		require.NoError(t, err)
		header := make([]byte, rpc.FrameHeaderSize)
		_, err = io.ReadFull(stream.GetConnection(), header)
		require.NoError(t, err)
		_, isRefused := rpc.DecodeFrameHeader(header)
		require.Equal(t, name != "node", isRefused, "certificate %s", name)
	}
}

func exchangeInvalidRequest(t *testing.T, stream rpc.RequestStream, sentAt time.Duration) *onelogv1.Response {
	batch := &onelogv1.RequestBatch{SentAtMs: uint64(sentAt.Milliseconds()), Requests: []*onelogv1.Request{{Id: 1, TimeoutMs: 1000}}}
	encoded, err := batch.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, stream.SendFrame(append(make([]byte, rpc.FrameHeaderSize), encoded...)))
	for {
		received, err := stream.Recv()
		require.NoError(t, err)
		if len(received.Responses) > 0 {
			return received.Responses[0]
		}
	}
}
