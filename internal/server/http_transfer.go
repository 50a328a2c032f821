package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// jsonCopyCount covers the further copies that decoding makes of a JSON string.
	jsonCopyCount = 2
	// minOperationSize is the size of {"get":{}}, the shortest operation.
	minOperationSize = 10
	// maxReplyBufferSize bounds the buffer of a large JSON reply.
	maxReplyBufferSize = 32 << 10
)

func getHTTPConnection(r *http.Request) *connection {
	return r.Context().Value(http.LocalAddrContextKey).(connectionAddress).connection
}

// getCharge returns the bytes of budget.Pools.Requests for a request with a body of size.
func (r *route) getCharge(size int64) int64 {
	if r.method != http.MethodPost {
		return getMessageCharge(int(size), 1, 1) + smallResponseCharge
	}
	operationCount := min(int(size)/minOperationSize, request.MaxOperationCount)
	return getMessageCharge(int(size), 1, operationCount) + jsonCopyCount*size + smallResponseCharge
}

// bodyReader reads one HTTP body, and charges its buffer before it grows.
type bodyReader struct {
	*unaryCall
	request    *http.Request
	controller *http.ResponseController
	route      *route
	stallTimer *budget.StallTimer
}

// readBody returns a body that fits route, once l holds the request's charge.
func readBody(ctx context.Context, w http.ResponseWriter, r *http.Request, route *route, call *unaryCall) (body []byte, failure *onelogv1.Error) {
	if r.ContentLength > route.maxBodySize {
		return nil, request.NewTooLargeError("body size in bytes", int(r.ContentLength), int(route.maxBodySize))
	}
	// net/http ignores the Transfer-Encoding of such a request, and would report an empty body.
	if route.maxBodySize > 0 && !r.ProtoAtLeast(1, 1) && r.Header["Content-Length"] == nil {
		return nil, request.NewInvalidError("a %s in %s requires Content-Length", r.Method, r.Proto)
	}
	reader := bodyReader{unaryCall: call, request: r, controller: http.NewResponseController(w), route: route}
	if r.ContentLength != 0 {
		if body, failure = reader.readContent(ctx); failure != nil {
			return nil, failure
		}
	}
	charge := route.getCharge(int64(len(body)))
	if call.requestBytes != 0 {
		call.connection.memory.Requests.Release(call.requestBytes - charge)
	} else if err := acquireBytes(ctx, call.connection.memory.Requests, charge); err != nil {
		return nil, newMemoryError(err)
	}
	call.requestBytes = charge
	call.releaseInput()
	return body, nil
}

func (b *bodyReader) readContent(ctx context.Context) (body []byte, failure *onelogv1.Error) {
	b.stallTimer = b.connection.newStallTimer()
	defer b.stallTimer.Stop()
	// A deadline that passed after the body would cancel the request's context.
	defer func() { _ = b.controller.SetReadDeadline(time.Time{}) }()
	for {
		if len(body) == cap(body) {
			// One more byte lets Read report the end, or a body that is too large.
			capacity := b.request.ContentLength + 1
			if b.request.ContentLength < 0 {
				capacity = min(max(2*int64(len(body)), smallMessageSize), b.route.maxBodySize+1)
			}
			if err := b.chargeBuffer(ctx, capacity); err != nil {
				return nil, newMemoryError(err)
			}
			body = append(make([]byte, 0, capacity), body...)
			_ = b.controller.SetReadDeadline(time.Now().Add(transferTimeout))
			b.stallTimer.Restart()
		}
		count, err := b.request.Body.Read(body[len(body):cap(body)])
		if len(body)/budget.TransferUnit != (len(body)+count)/budget.TransferUnit {
			b.stallTimer.Restart()
		}
		switch body = body[:len(body)+count]; {
		case int64(len(body)) > b.route.maxBodySize:
			return nil, request.NewTooLargeError("size in bytes of the chunks so far", len(body), int(b.route.maxBodySize))
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			// The code is transient, because another transmission of the request may have been complete.
			return nil, request.NewRefusalError(request.ReasonIncompleteRequest, "read request body: "+err.Error())
		}
	}
}

// chargeBuffer covers a buffer of capacity bytes.
func (b *bodyReader) chargeBuffer(ctx context.Context, capacity int64) error {
	memory := b.connection.memory
	if capacity <= smallMessageSize || b.requestBytes != 0 {
		return nil
	}
	b.stallTimer.Stop()
	if b.inputBytes == 0 {
		if err := acquireBytes(ctx, memory.Input, capacity); err != nil {
			return err
		}
	} else if !memory.Input.TryAcquire(capacity - b.inputBytes) {
		// Chunked bodies that waited for each other's input would deadlock, so this
		// one finishes within the next stage, as if it had the largest size.
		charge := b.route.getCharge(b.route.maxBodySize)
		if err := acquireBytes(ctx, memory.Requests, charge); err != nil {
			return err
		}
		b.requestBytes = charge
		b.releaseInput()
		return nil
	}
	b.inputBytes = capacity
	return nil
}

// largeReplyWriter writes a reply whose results are charged, and watches its progress.
type largeReplyWriter struct {
	http.ResponseWriter
	stallTimer *budget.StallTimer
	resultSize int
}

func (w largeReplyWriter) Write(data []byte) (int, error) {
	defer w.stallTimer.Stop()
	size := 0
	for piece := range slices.Chunk(data, budget.TransferUnit) {
		w.stallTimer.Restart()
		count, err := w.ResponseWriter.Write(piece)
		if size += count; err != nil {
			return size, err
		}
	}
	return size, nil
}
