package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/feed"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// A node serves one feed per feedBudgetBytes of its memory budget, and at least minFeedCount. One holds about 32 MiB at most.
	feedBudgetBytes, minFeedCount = 256 << 20, 4
	// feedCharge is what a feed takes of Server.feeds.
	feedCharge = maxShareRatio
	// maxFeedRequestSize fits the cursor of the most shards.
	maxFeedRequestSize = 2 << 20
	// feedSendTimeout ends the feed of a consumer that takes no batch. Its cursor stays valid.
	feedSendTimeout = time.Minute
)

var feedStatusCodes = map[string]codes.Code{
	feed.CodeInvalid: codes.InvalidArgument, feed.CodePermissionDenied: codes.PermissionDenied,
	feed.CodeCursorExpired: codes.OutOfRange, feed.CodeHistoryChanged: codes.FailedPrecondition,
	feed.CodeOverloaded: codes.ResourceExhausted, feed.CodeUnavailable: codes.Unavailable,
}

// newFeedBudget has one unit to spare, with which the last free feed goes only to a certificate that has none.
func newFeedBudget(memoryBudget int64) *callBudget {
	return newCallBudget(feedCharge*max(memoryBudget/feedBudgetBytes, minFeedCount)+1, 0)
}

// feedCall is one feed on any of the three interfaces.
type feedCall struct {
	connection  *connection
	principal   *security.Principal
	certificate certificateID
	// receive returns the request, or an error that describes its fault.
	receive func() (*onelogv1.ChangesRequest, error)
	send    func(*onelogv1.ChangeBatch) error
	// receiveAcknowledgement is nil except in the framed protocol.
	receiveAcknowledgement func() error
}

// serveFeed returns why the feed has ended.
func (s *Server) serveFeed(ctx context.Context, call feedCall) *feed.Failure {
	failure := s.runFeed(ctx, call)
	if failure.Code == feed.CodePermissionDenied {
		s.logDeniedRequest(call.principal, call.connection)
	}
	return failure
}

func (s *Server) runFeed(ctx context.Context, call feedCall) *feed.Failure {
	call.connection.beginRequest()
	defer call.connection.endRequest()
	if !call.principal.IsPrivileged() && len(call.principal.ReadPrefixes) == 0 {
		return &feed.Failure{Code: feed.CodePermissionDenied, Message: call.principal.NewDenial("certificate %q has no read permission", call.principal.Name).Message}
	}
	account := callAccount{budget: s.feeds, certificate: call.certificate}
	if !account.TryAcquire(feedCharge) {
		return &feed.Failure{Code: feed.CodeOverloaded, Message: fmt.Sprintf(
			"the node serves up to %d feeds, which is its limit, and keeps the last for a certificate without one; use another node", s.feeds.limit/feedCharge)}
	}
	defer account.Release(feedCharge)
	s.metrics.feedCount.Inc()
	defer s.metrics.feedCount.Dec()
	// Only the end of its connection interrupts a transfer on every interface.
	timer := time.AfterFunc(transferTimeout, call.connection.closeStalled)
	defer timer.Stop()
	message, err := call.receive()
	timer.Stop()
	if err != nil {
		return &feed.Failure{Code: feed.CodeInvalid, Message: err.Error()}
	}
	consumer, failure := newConsumer(call.principal, message)
	if failure != nil {
		return failure
	}
	runTransfer := func(transfer func() error) error {
		// The socket's buffer would take the small batches of an unreachable consumer for many minutes.
		if duration := network.GetUnreachableDuration(call.connection.Conn); duration >= feedSendTimeout {
			call.connection.closeStalled()
			return fmt.Errorf("the consumer has been unreachable for %s", duration)
		}
		timer.Reset(feedSendTimeout)
		defer timer.Stop()
		return transfer()
	}
	consumer.Send = func(batch *onelogv1.ChangeBatch) error { return runTransfer(func() error { return call.send(batch) }) }
	if message.SendsAcknowledgements && call.receiveAcknowledgement != nil {
		consumer.ReceiveAcknowledgement = func() error { return runTransfer(call.receiveAcknowledgement) }
	}
	topology := s.config.Node.LoadTopology()
	if topology == nil {
		return &feed.Failure{Code: feed.CodeUnavailable, Message: newNotJoinedError().Message}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.draining, func() { cancel(errNotServing) })()
	client := cluster.NewNodeClient(cluster.NewConnections(s.config.Dialer.Dial), topology, s.config.Node.LoadTopology)
	defer client.Close()
	err = feed.Serve(ctx, client, consumer)
	if failure, isFailure := errors.AsType[*feed.Failure](err); isFailure {
		return failure
	}
	return &feed.Failure{Code: feed.CodeUnavailable, Message: err.Error()}
}

func newConsumer(principal *security.Principal, message *onelogv1.ChangesRequest) (consumer feed.Consumer, _ *feed.Failure) {
	if len(message.Prefix) > request.MaxKeySize {
		return consumer, &feed.Failure{Code: feed.CodeInvalid, Message: fmt.Sprintf("the prefix has %d bytes, the limit is %d", len(message.Prefix), request.MaxKeySize)}
	}
	if refusal := principal.Authorize(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: message.Prefix}}); refusal != nil {
		return consumer, &feed.Failure{Code: feed.CodePermissionDenied, Message: refusal.Message}
	}
	return feed.Consumer{Request: message, MayRead: principal.MayRead}, nil
}

// feedService implements onelogv1.FeedServer.
type feedService struct {
	onelogv1.UnimplementedFeedServer
	server *Server
}

func (v feedService) ReadChanges(message *onelogv1.ChangesRequest, stream onelogv1.Feed_ReadChangesServer) error {
	ctx := stream.Context()
	if err := v.server.checkCallClusterID(ctx); err != nil {
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	failure := v.server.serveFeed(ctx, feedCall{
		connection: getConnection(ctx), principal: getPrincipal(ctx), certificate: getCallCertificateID(ctx), send: stream.Send,
		receive: func() (*onelogv1.ChangesRequest, error) { return message, checkFeedRequestSize(message.SizeVT()) },
	})
	return status.Error(feedStatusCodes[failure.Code], failure.Message)
}

func checkFeedRequestSize(size int) error {
	if size > maxFeedRequestSize {
		return fmt.Errorf("the request has %d bytes, the limit is %d", size, maxFeedRequestSize)
	}
	return nil
}

// serveFramedFeed serves a connection whose preamble has rpc.FeedMagic, and then closes it.
func (s *Server) serveFramedFeed(secured net.Conn, principal *security.Principal, certificate certificateID, preamble rpc.Preamble) error {
	if err := s.checkClusterID([]string{strconv.FormatUint(preamble.ClusterID, 10)}); err != nil {
		return err
	}
	if !s.addFramedConnection() {
		return errNotServing
	}
	_ = secured.SetDeadline(time.Time{})
	sendBatch := func(batch *onelogv1.ChangeBatch) error {
		frame := make([]byte, rpc.FrameHeaderSize+batch.SizeVT())
		// Marshaling into a buffer of the right size cannot fail.
		_, _ = batch.MarshalToSizedBufferVT(frame[rpc.FrameHeaderSize:])
		_, err := secured.Write(rpc.SealFrame(frame, 0))
		return err
	}
	go func() {
		defer s.removeFramedConnection()
		defer secured.Close()
		defer context.AfterFunc(s.draining, func() { _ = secured.SetDeadline(time.Now()) })()
		ctx, cancel := context.WithCancelCause(context.Background())
		defer cancel(nil)
		var acknowledgements chan struct{}
		unacknowledgedCount := 0
		failure := s.serveFeed(ctx, feedCall{
			connection: secured.LocalAddr().(connectionAddress).connection, principal: principal, certificate: certificate,
			send: func(batch *onelogv1.ChangeBatch) error {
				if batch.NeedsAcknowledgement {
					unacknowledgedCount++
				}
				return sendBatch(batch)
			},
			receive: func() (*onelogv1.ChangesRequest, error) {
				message, err := readFeedRequest(secured)
				if err == nil && message.SendsAcknowledgements {
					acknowledgements = make(chan struct{}, rpc.FeedWindow)
					go func() {
						defer close(acknowledgements)
						cancel(readFeedAcknowledgements(secured, acknowledgements))
					}()
				}
				return message, err
			},
			receiveAcknowledgement: func() error {
				<-acknowledgements
				unacknowledgedCount--
				return context.Cause(ctx)
			},
		})
		if s.draining.Err() == nil {
			_ = secured.SetWriteDeadline(time.Now().Add(refusalTimeout))
			_ = sendBatch(&onelogv1.ChangeBatch{Failure: &onelogv1.FeedFailure{Code: failure.Code, Message: failure.Message}})
			// Input that is unread at the close, or arrives after it, would reset the connection, and discard the failure.
			waitForAcknowledgements(acknowledgements, unacknowledgedCount)
			_ = secured.SetDeadline(time.Now().Add(refusalTimeout))
			if acknowledgements != nil {
				<-ctx.Done()
			}
			_, _ = io.CopyN(io.Discard, secured, maxFeedRequestSize)
		}
	}()
	return nil
}

// waitForAcknowledgements also returns once acknowledgements is closed, or empty for feedSendTimeout.
func waitForAcknowledgements(acknowledgements <-chan struct{}, count int) {
	for range count {
		select {
		case <-acknowledgements:
		case <-time.After(feedSendTimeout):
			return
		}
	}
}

// readFeedAcknowledgements always returns an error.
func readFeedAcknowledgements(reader io.Reader, acknowledgements chan<- struct{}) error {
	for header := make([]byte, rpc.FrameHeaderSize); ; {
		if _, err := io.ReadFull(reader, header); err != nil {
			return fmt.Errorf("read an acknowledgement: %w", err)
		} else if size, isFinal := rpc.DecodeFrameHeader(header); size != 0 || isFinal {
			return fmt.Errorf("an acknowledgement has the header %x, expected an empty frame", header)
		}
		select {
		case acknowledgements <- struct{}{}:
		default:
			return errors.New("the consumer has sent more acknowledgements than it has received batches")
		}
	}
}

func readFeedRequest(reader io.Reader) (*onelogv1.ChangesRequest, error) {
	header := make([]byte, rpc.FrameHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, fmt.Errorf("read the request: %w", err)
	}
	size, _ := rpc.DecodeFrameHeader(header)
	if err := checkFeedRequestSize(size); err != nil {
		return nil, err
	}
	encoded, message := make([]byte, size), &onelogv1.ChangesRequest{}
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, fmt.Errorf("read the request: %w", err)
	}
	return message, message.UnmarshalVT(encoded)
}
