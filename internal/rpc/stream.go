package rpc

import (
	"bytes"
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// RequestStream is the client's end of a stream of batches, on a connection of its own.
// One goroutine may send while another receives. Recv reports the failure of a send too.
type RequestStream interface {
	// SendFrame sends the encoded RequestBatch that follows the first FrameHeaderSize
	// bytes of frame. It does not keep frame.
	SendFrame(frame []byte) error
	CloseSend() error
	Recv() (*onelogv1.ResponseBatch, error)
}

type grpcStream struct{ onelogv1.KV_StreamClient }

// OpenGRPCStream connects to a node of any release. The stream ends with ctx.
func (d Dialer) OpenGRPCStream(ctx context.Context, address string, clusterID uint64) (RequestStream, error) {
	connection, err := d.Dial(address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream, err := onelogv1.NewKVClient(connection).Stream(metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, strconv.FormatUint(clusterID, 10)))
	return grpcStream{stream}, err
}

func (s grpcStream) SendFrame(frame []byte) error {
	return s.SendMsg(EncodedMessage(bytes.Clone(frame[FrameHeaderSize:])))
}
