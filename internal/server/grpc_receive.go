package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/rpc"
)

// pongInterval is below the time after which the Go client takes a node for failed.
const pongInterval = 50 * time.Millisecond

var errTooManyCalls = errors.New("too many calls are open or waiting")

// memoryError is a refusal of a message that has not been decoded.
type memoryError struct{ cause error }

func (e memoryError) Error() string { return newMemoryError(e.cause).Message }

// GRPCStatus implements the interface that gRPC looks for.
func (e memoryError) GRPCStatus() *status.Status {
	return status.New(codes.ResourceExhausted, e.Error())
}

func getConnection(ctx context.Context) *connection {
	remote, _ := peer.FromContext(ctx)
	return remote.LocalAddr.(connectionAddress).connection
}

// messageReceiver reads the messages of one gRPC call, each after it has been charged.
type messageReceiver struct {
	server     *Server
	ctx        context.Context
	connection *connection
	reader     rpc.MessageReader
	// onWaiting is nil for a unary call. For a stream it runs every pongInterval
	// while the node, rather than the client, delays the next message.
	onWaiting func()
	// arrival is that of the current message.
	arrival arrival
	// callBytes is the account that has admitted the call.
	callBytes callAccount
	// timer is nil until enableTimeout.
	timer *messageTimer
}

func (s *Server) newMessageReceiver(ctx context.Context, onWaiting func()) messageReceiver {
	return messageReceiver{server: s, ctx: ctx, connection: getConnection(ctx), reader: rpc.NewMessageReader(ctx), onWaiting: onWaiting, callBytes: s.callBytes.getAccount(ctx)}
}

// receiveMessage decodes the next message. The caller must release messageBytes,
// and smallResponseCharge for each of its requests, from the account Requests.
func (r *messageReceiver) receiveMessage(message proto.Message) (messageBytes int64, err error) {
	memory := r.connection.memory
	size, err := r.readSize()
	if err != nil {
		return 0, err
	}
	r.arrival = r.server.pauses.getArrival()
	if size > smallMessageSize {
		if err := r.acquireBytes(memory.Input, int64(size), size); err != nil {
			return 0, err
		}
		defer memory.Input.Release(int64(size))
	}
	encoded, err := r.readContent(size)
	if err != nil {
		return 0, err
	}
	messageBytes, totalBytes, err := measureMessage(encoded, message)
	if err == nil && totalBytes > 0 {
		err = r.acquireBytes(memory.Requests, totalBytes, 0)
	}
	if err != nil {
		return 0, err
	}
	return messageBytes, r.decodeMessage(encoded, message, totalBytes)
}

func (r *messageReceiver) readSize() (int, error) {
	r.timer.restartTimer()
	defer r.timer.stopTimer()
	return r.reader.ReadSize()
}

// messageTimer runs while a call, which holds a part of callBytes, waits for its client to send. Every transferTimeout
// without budget.TransferUnit bytes of progress, it closes the connection if over half of callBytes is in use.
// Its methods do nothing on nil.
type messageTimer struct {
	connection *connection
	callBytes  *callBudget

	mutex   sync.Mutex
	timer   *time.Timer
	isArmed bool
}

func (t *messageTimer) restartTimer() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isArmed = true; t.timer == nil {
		t.timer = time.AfterFunc(transferTimeout, t.checkTimeout)
	} else {
		t.timer.Reset(transferTimeout)
	}
}

func (t *messageTimer) stopTimer() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isArmed = false
	t.timer.Stop()
}

func (t *messageTimer) checkTimeout() {
	t.mutex.Lock()
	mustClose := t.isArmed && t.callBytes.isOverHalfUsed()
	if t.isArmed && !mustClose {
		t.timer.Reset(transferTimeout)
	}
	t.mutex.Unlock()
	if mustClose {
		t.connection.closeStalled()
	}
}

// enableTimeout is for calls other than a request stream, whose client may be idle.
func (r *messageReceiver) enableTimeout() {
	r.timer = &messageTimer{connection: r.connection, callBytes: r.callBytes.budget}
}

// measureMessage returns the charge of a decoded message, without and with that of its responses.
func measureMessage(encoded []byte, message proto.Message) (messageBytes, totalBytes int64, err error) {
	requestCount, operationCount, failure := rpc.CountElements(encoded, message)
	if failure != nil {
		return 0, 0, status.Error(codes.Internal, failure.Message)
	}
	// A ping is answered even if the connection has used up its share.
	if requestCount == 0 && len(encoded) <= smallMessageSize {
		return 0, 0, nil
	}
	messageBytes = getMessageCharge(len(encoded), requestCount, operationCount)
	return messageBytes, messageBytes + smallResponseCharge*int64(requestCount), nil
}

// decodeMessage releases totalBytes if it fails.
func (r *messageReceiver) decodeMessage(encoded []byte, message proto.Message, totalBytes int64) error {
	if err := rpc.Decode(encoded, message); err != nil {
		r.connection.memory.Requests.Release(totalBytes)
		return status.Errorf(codes.Internal, "decode message of %d bytes: %v", len(encoded), err)
	}
	return nil
}

func (r *messageReceiver) readContent(size int) ([]byte, error) {
	var stallTimer *budget.StallTimer
	if size > smallMessageSize {
		stallTimer = r.connection.newStallTimer()
		defer stallTimer.Stop()
		r.connection.beginRequest()
		defer r.connection.endRequest()
	}
	encoded := make([]byte, size)
	r.timer.restartTimer()
	defer r.timer.stopTimer()
	for piece := range slices.Chunk(encoded, budget.TransferUnit) {
		if stallTimer != nil {
			stallTimer.Restart()
			r.timer.restartTimer()
		}
		if err := r.reader.ReadContent(piece); err != nil {
			return nil, err
		}
	}
	if r.onWaiting == nil {
		if _, err := r.reader.ReadSize(); err == nil {
			return nil, status.Error(codes.Internal, "unary call has more than one request message")
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return encoded, nil
}

// acquireBytes waits for size bytes of account, with unreadSize bytes of the message unread.
func (r *messageReceiver) acquireBytes(account *budget.Account, size int64, unreadSize int) error {
	if account.TryAcquire(size) {
		return nil
	}
	if r.onWaiting == nil {
		return r.pauseReading(min(unreadSize, rpc.ServerWindowSize), func() error { return acquireBytes(r.ctx, account, size) })
	}
	return r.pauseReading(rpc.ServerWindowSize, func() error { return r.waitForBytes(account, size) })
}

// waitForBytes acquires size bytes of account for a stream, and calls onWaiting meanwhile.
func (r *messageReceiver) waitForBytes(account *budget.Account, size int64) error {
	result := make(chan error, 1)
	account.AcquireAsync(r.ctx, size, func(err error) { result <- err })
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(pongInterval):
			r.onWaiting()
		}
	}
}

// pauseReading runs wait, and charges the bufferedSize bytes that gRPC can receive meanwhile.
func (r *messageReceiver) pauseReading(bufferedSize int, wait func() error) error {
	if !r.callBytes.TryAcquire(int64(bufferedSize)) {
		return memoryError{errTooManyCalls}
	}
	defer r.callBytes.Release(int64(bufferedSize))
	r.connection.beginRequest()
	defer r.connection.endRequest()
	if err := wait(); err != nil {
		return memoryError{err}
	}
	return nil
}
