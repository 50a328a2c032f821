package rpc

import onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"

// RequestStream is the client's end of a stream of batches, on a connection of its own.
// One goroutine may send while another receives. Recv reports the failure of a send too.
type RequestStream interface {
	// SendFrame sends the encoded RequestBatch that follows the first FrameHeaderSize
	// bytes of frame. It does not keep frame.
	SendFrame(frame []byte) error
	CloseSend() error
	Recv() (*onelogv1.ResponseBatch, error)
}
