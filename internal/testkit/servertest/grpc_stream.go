package servertest

import (
	"bytes"
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type grpcStream struct{ onelogv1.KV_StreamClient }

// OpenGRPCStream opens KV.Stream like a generated gRPC client. The stream ends with ctx.
func OpenGRPCStream(ctx context.Context, dialer rpc.Dialer, address string, clusterID uint64) (rpc.RequestStream, error) {
	connection, err := dialer.Dial(address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream, err := onelogv1.NewKVClient(connection).Stream(metadata.AppendToOutgoingContext(ctx, rpc.ClusterIDHeader, strconv.FormatUint(clusterID, 10)))
	return grpcStream{stream}, err
}

func (s grpcStream) SendFrame(frame []byte) error {
	return s.SendMsg(rpc.EncodedMessage(bytes.Clone(frame[rpc.FrameHeaderSize:])))
}
