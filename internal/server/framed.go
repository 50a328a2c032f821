package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var (
	errNotServing = errors.New("node is starting, stopping or damaged")
	errInBackoff  = errors.New("the connection is in TCP's retransmission backoff")
)

// framedConnection serves the framed protocol on an event loop. It charges memory as a
// gRPC stream does, but pauses its socket where that would block.
type framedConnection struct {
	streamReceiver
	socket       *eventloop.Socket
	cancel       context.CancelFunc
	stopWatching func() bool

	// message is the request batch that is being received, with the capacity of its size.
	message []byte
	// inputBytes is the charge of message. While it is positive, inputTimer runs unless the node causes the wait.
	inputBytes int64
	inputTimer *budget.StallTimer
	// progressAt is the server's uptime at the start of message, or at the last report of its progress.
	progressAt time.Duration
	batch      onelogv1.RequestBatch
	// grant is not nil from a wait for memory until the step that needed it is repeated.
	grant *memoryGrant

	// taken are responses that have left the queue.
	taken queuedResponses
	spare []*onelogv1.Response
	// output is the part of a frame that the socket has not been given, and frame a reusable buffer.
	output, frame []byte
	// unsentNodeID and unsentNamespace are 0 after the first batch.
	unsentNodeID    uint32
	unsentNamespace uint64
	// The charges are those of the frame that is being sent.
	requestBytes, resultBytes int64
	// outputTimer runs while isOutputBlocked, which is while the client has not taken a piece of output.
	outputTimer     *budget.StallTimer
	isOutputBlocked bool
	// hasPushed is set from a batch with leaders until the next input.
	hasPushed bool

	// failure is the client's violation of the protocol, which the final frame reports.
	failure                                          error
	hasAnnouncedDrain, hasEndedInput, hasEndedOutput bool
}

// memoryGrant is a wait for memory on another goroutine.
type memoryGrant struct {
	account *budget.Account
	size    int64
	// requestedAt is the server's uptime at the start of the wait.
	requestedAt time.Duration
	// result has capacity 1.
	result chan error
}

// loopTrigger sends responses at the end of the loop's cycle, which batches them without a timer.
type loopTrigger struct{ socket *eventloop.Socket }

func (t loopTrigger) Update(queuedCount, _ int) bool { return queuedCount == 1 }
func (t loopTrigger) Fire()                          { t.socket.Notify() }
func (t loopTrigger) Reset()                         {}

func (s *Server) newFramedConnection(socket *eventloop.Socket, c *connection, principal *security.Principal) *framedConnection {
	ctx, cancel := context.WithCancel(context.Background())
	queue := newResponseQueue(c, loopTrigger{socket})
	return &framedConnection{
		streamReceiver: newStreamReceiver(messageReceiver{server: s, ctx: ctx, onWaiting: queue.requestPong}, queue, principal),
		socket:         socket, cancel: cancel, stopWatching: context.AfterFunc(s.draining, socket.Notify),
		inputTimer: c.newStallTimer(), outputTimer: c.newStallTimer(), unsentNodeID: s.config.GetNodeID(),
		unsentNamespace: getSessionNamespace(principal),
	}
}

// HandleInput implements eventloop.Handler.
func (f *framedConnection) HandleInput(input []byte) (consumedSize int, err error) {
	// An idle client cannot notice that a partition has lost a push, behind which its responses would wait.
	if f.hasPushed && len(input) > 0 {
		if f.hasPushed = false; f.socket.PrepareResetIfInBackoff() {
			return 0, errInBackoff
		}
	}
	for !f.hasEndedInput && f.updatePause() {
		remaining := input[consumedSize:]
		if f.message == nil {
			if len(remaining) < rpc.FrameHeaderSize {
				return consumedSize, nil
			}
			if f.beginMessage(rpc.DecodeFrameHeader(remaining)) {
				consumedSize += rpc.FrameHeaderSize
			}
			continue
		}
		previousSize, size := len(f.message), min(len(remaining), cap(f.message)-len(f.message))
		f.message, consumedSize = append(f.message, remaining[:size]...), consumedSize+size
		if len(f.message) == cap(f.message) {
			f.finishMessage()
			continue
		}
		if previousSize/budget.TransferUnit != len(f.message)/budget.TransferUnit {
			f.inputTimer.Restart()
		}
		if size > 0 {
			f.reportProgress()
		}
		break
	}
	if f.hasEndedInput {
		return len(input), nil
	}
	return consumedSize, nil
}

// updatePause reports whether the connection may receive now.
func (f *framedConnection) updatePause() bool {
	mustPause := (f.grant != nil && len(f.grant.result) == 0) || (f.message == nil && (len(f.taken.responses) > 0 || f.queue.isFull()))
	f.socket.SetPaused(mustPause)
	return !mustPause
}

// acquireMemory returns false if the caller must repeat its step after the pause, or if the connection has failed.
func (f *framedConnection) acquireMemory(account *budget.Account, size int64) bool {
	if f.grant != nil {
		err := <-f.grant.result
		f.caller.memoryWaitTime += f.server.getUptime() - f.grant.requestedAt
		if f.grant = nil; err != nil {
			f.endInput(err)
		}
		return err == nil
	}
	if account.TryAcquire(size) {
		return true
	}
	grant := &memoryGrant{account: account, size: size, requestedAt: f.server.getUptime(), result: make(chan error, 1)}
	f.grant = grant
	f.server.group.Go(func() {
		// The connection's overhead covers what a paused socket buffers.
		f.connection.beginRequest()
		defer f.connection.endRequest()
		grant.result <- f.waitForBytes(account, size)
		f.socket.Notify()
	})
	return false
}

// beginMessage reports whether it has consumed the header.
func (f *framedConnection) beginMessage(size int, isFinal bool) bool {
	if f.grant == nil {
		f.arrival = f.server.pauses.getArrival()
	}
	switch {
	case isFinal:
		f.endInput(nil)
		return true
	case size > rpc.MaxMessageSize:
		f.endInput(fmt.Errorf("message size is %d bytes, the limit is %d", size, rpc.MaxMessageSize))
		return false
	case size > smallMessageSize:
		if !f.acquireMemory(f.connection.memory.Input, int64(size)) {
			return false
		}
		f.inputBytes = int64(size)
		f.connection.beginRequest()
		f.inputTimer.Restart()
	}
	f.message, f.progressAt = make([]byte, 0, size), f.server.getUptime()
	return true
}

// reportProgress shows the client that its incomplete message is arriving, because its pings wait behind that.
func (f *framedConnection) reportProgress() {
	if now := f.server.getUptime(); now-f.progressAt >= pongInterval {
		f.progressAt = now
		f.queue.requestPong()
	}
}

func (f *framedConnection) finishMessage() {
	if f.inputBytes > 0 {
		f.inputTimer.Stop()
	}
	messageBytes, totalBytes, err := measureMessage(f.message, &f.batch)
	if err != nil {
		f.endInput(err)
		return
	}
	if totalBytes > 0 && !f.acquireMemory(f.connection.memory.Requests, totalBytes) {
		return
	}
	if err := f.decodeMessage(f.message, &f.batch, totalBytes); err != nil {
		f.endInput(err)
		return
	}
	f.releaseMessage()
	f.handleBatch(&f.batch, messageBytes)
}

func (f *framedConnection) releaseMessage() {
	if f.inputBytes > 0 {
		f.connection.memory.Input.Release(f.inputBytes)
		f.connection.endRequest()
	}
	f.message, f.inputBytes = nil, 0
}

// endInput discards all further input. The final frame follows the responses to the earlier requests.
func (f *framedConnection) endInput(failure error) {
	f.hasEndedInput, f.failure = true, failure
	f.batch.Reset()
	f.releaseMessage()
	f.queue.endRequests()
}

// HandleNotification implements eventloop.Handler.
func (f *framedConnection) HandleNotification() {
	if f.server.draining.Err() != nil && !f.hasAnnouncedDrain {
		f.hasAnnouncedDrain = true
		f.queue.isDraining.Store(true)
		f.queue.requestPong()
	}
	f.sendResponses()
	// A complete message that waited for memory needs no further input.
	_, _ = f.HandleInput(nil)
}

// sendResponses writes one frame at a time, and holds its charges until the socket has taken it.
// The socket gets it in pieces, which bounds its copy and shows the client's progress.
func (f *framedConnection) sendResponses() {
	for hasTaken := false; f.socket.GetUnsentSize() == 0; {
		f.setOutputBlocked(false)
		if size := min(len(f.output), budget.TransferUnit); size > 0 {
			f.socket.Write(f.output[:size])
			f.output = f.output[size:]
			continue
		}
		f.releaseOutput()
		switch {
		case f.hasEndedOutput:
			// After a failure the client may still be sending. Closing with unread input would reset
			// the connection, and discard the output. It stays open as an idle one.
			if f.failure == nil || f.hasAnnouncedDrain {
				f.socket.Close()
			}
			return
		case len(f.taken.responses) > 0 || f.taken.needsPong:
			f.encodeMessage()
		case f.taken.isLast:
			f.output, f.hasEndedOutput = encodeFinalFrame(f.failure), true
		case hasTaken:
			return
		default:
			f.taken, hasTaken = f.queue.takeResponses(f.spare[:0]), true
			f.server.metrics.stream.countResponses(f.taken.responses...)
			if f.spare = f.taken.responses; cap(f.spare) > maxRetainedCount {
				f.spare = nil
			}
		}
	}
	f.setOutputBlocked(true)
}

func (f *framedConnection) setOutputBlocked(isBlocked bool) {
	if isBlocked && !f.isOutputBlocked {
		f.outputTimer.Restart()
	} else if !isBlocked && f.isOutputBlocked {
		f.outputTimer.Stop()
	}
	f.isOutputBlocked = isBlocked
}

func (f *framedConnection) encodeMessage() {
	batch := onelogv1.ResponseBatch{Draining: f.queue.isDraining.Load(), NodeId: f.unsentNodeID, SessionNamespace: f.unsentNamespace}
	f.unsentNodeID, f.unsentNamespace = 0, 0
	f.server.addCredits(&batch, &f.queue.flows)
	batch.Responses, f.requestBytes, f.resultBytes = f.taken.takeMessage()
	f.resultBytes += f.server.addRouting(&batch, f.queue)
	f.hasPushed = f.hasPushed || len(batch.Leaders) > 0
	size := rpc.FrameHeaderSize + batch.SizeVT()
	frame := slices.Grow(f.frame[:0], size)[:size]
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = batch.MarshalToSizedBufferVT(frame[rpc.FrameHeaderSize:])
	f.output = rpc.SealFrame(frame, 0)
	if f.taken.needsPong = false; cap(frame) <= smallMessageSize {
		f.frame = frame
	}
	clear(batch.Responses)
}

func (f *framedConnection) releaseOutput() {
	requestBytes, resultBytes := f.requestBytes, f.resultBytes
	f.output, f.requestBytes, f.resultBytes = nil, 0, 0
	f.connection.memory.Requests.Release(requestBytes)
	f.connection.memory.Results.Release(resultBytes)
}

func encodeFinalFrame(cause error) []byte {
	frame := make([]byte, rpc.FrameHeaderSize)
	if cause != nil {
		frame = append(frame, status.Convert(cause).Message()...)
	}
	return rpc.SealFrame(frame, rpc.FinalFrameFlag)
}

// HandleClose implements eventloop.Handler.
func (f *framedConnection) HandleClose(error) {
	f.cancel()
	f.stopWatching()
	f.inputTimer.Stop()
	f.outputTimer.Stop()
	f.releaseMessage()
	f.releaseOutput()
	f.queue.closeQueue()
	f.queue.discardResponses(f.taken)
	if grant := f.grant; grant != nil {
		f.server.group.Go(func() {
			if <-grant.result == nil {
				grant.account.Release(grant.size)
			}
		})
	}
	f.server.removeFramedConnection()
}
