package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// kvService implements onelog.v1.KV.
type kvService struct {
	onelogv1.UnimplementedKVServer
	server *Server
}

func (k kvService) Get(ctx context.Context, in *onelogv1.GetRequest) (*onelogv1.Response, error) {
	return k.executeRequest(ctx, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: in.Key}}, Consistency: in.Consistency})
}

func (k kvService) Put(ctx context.Context, in *onelogv1.PutRequest) (*onelogv1.Response, error) {
	return k.executeWrite(ctx, in, &onelogv1.Operation{
		Type: request.Put, Key: in.Key, Value: in.Value, TtlMs: in.TtlMs, Condition: in.Condition, ExpectedVersion: in.ExpectedVersion,
	})
}

func (k kvService) Delete(ctx context.Context, in *onelogv1.DeleteRequest) (*onelogv1.Response, error) {
	return k.executeWrite(ctx, in, &onelogv1.Operation{Type: request.Delete, Key: in.Key, Condition: in.Condition, ExpectedVersion: in.ExpectedVersion})
}

func (k kvService) Increment(ctx context.Context, in *onelogv1.IncrementRequest) (*onelogv1.Response, error) {
	return k.executeWrite(ctx, in, &onelogv1.Operation{Type: request.Increment, Key: in.Key, Delta: in.Delta, Min: in.Min, Max: in.Max})
}

func (k kvService) CompareAndSet(ctx context.Context, in *onelogv1.CompareAndSetRequest) (*onelogv1.Response, error) {
	operation := &onelogv1.Operation{Type: request.Put, Key: in.Key, Value: in.Value, TtlMs: in.TtlMs}
	switch expected := in.Expected.(type) {
	case *onelogv1.CompareAndSetRequest_ExpectedValue:
		operation.Condition, operation.ExpectedValue = onelogv1.Condition_CONDITION_VALUE, expected.ExpectedValue
	case *onelogv1.CompareAndSetRequest_ExpectedVersion:
		operation.Condition, operation.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, expected.ExpectedVersion
	default:
		return refuseCall(ctx, request.NewInvalidError("a compare-and-set requires expected_value or expected_version"))
	}
	return k.executeRequest(ctx, newWrite(in, operation))
}

func (k kvService) Transact(ctx context.Context, in *onelogv1.TransactRequest) (*onelogv1.Response, error) {
	message := newWrite(in, in.Operations...)
	if failure := requireIdentity(message); failure != nil {
		return refuseCall(ctx, failure)
	}
	return k.executeRequest(ctx, message)
}

func (k kvService) Scan(ctx context.Context, in *onelogv1.ScanRequest) (*onelogv1.Response, error) {
	return k.executeRequest(ctx, &onelogv1.Request{Scan: in})
}

func (k kvService) Append(ctx context.Context, in *onelogv1.AppendRequest) (*onelogv1.Response, error) {
	return k.executeWrite(ctx, in, &onelogv1.Operation{Type: request.Append, Key: in.Prefix, Value: in.Value, TtlMs: in.TtlMs})
}

func (k kvService) Resolve(ctx context.Context, in *onelogv1.ResolveRequest) (*onelogv1.Response, error) {
	return k.executeRequest(ctx, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: in.Key}}, Idempotency: in.Idempotency})
}

func (k kvService) Erase(ctx context.Context, in *onelogv1.EraseRequest) (*onelogv1.Response, error) {
	return k.executeWrite(ctx, in, &onelogv1.Operation{Type: request.Erase, Key: in.Key})
}

func (k kvService) GetRouting(ctx context.Context, in *onelogv1.GetRoutingRequest) (*onelogv1.Routing, error) {
	topology := k.server.config.Node.LoadTopology()
	if topology == nil {
		return nil, k.server.refuseRouting()
	}
	routing := k.server.describeRouting(topology, in.KnownVersion)
	k.server.bindRouting(ctx, topology, routing)
	return routing, nil
}

// refuseRouting lets a client tell an empty node from one that may have the store of another cluster.
func (s *Server) refuseRouting() error {
	refusal := status.New(codes.Unavailable, newNotJoinedError().Message)
	if s.config.DescribeEmptyNode != nil {
		if empty := s.config.DescribeEmptyNode(); empty != nil {
			if detailed, err := refusal.WithDetails(empty); err == nil {
				return detailed.Err()
			}
		}
	}
	return refusal.Err()
}

// identified is the request of a unary write.
type identified interface {
	GetSession() *onelogv1.Session
	GetIdempotency() *onelogv1.Idempotency
}

func newWrite(in identified, operations ...*onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: operations, Session: in.GetSession(), Idempotency: in.GetIdempotency()}
}

// executeWrite serves a call whose request has no field for an expected value.
func (k kvService) executeWrite(ctx context.Context, in identified, operation *onelogv1.Operation) (*onelogv1.Response, error) {
	if operation.Condition == onelogv1.Condition_CONDITION_VALUE {
		return refuseCall(ctx, request.NewInvalidError("CONDITION_VALUE requires CompareAndSet or Transact"))
	}
	return k.executeRequest(ctx, newWrite(in, operation))
}

func (k kvService) executeRequest(ctx context.Context, message *onelogv1.Request) (*onelogv1.Response, error) {
	if err := k.server.checkCallClusterID(ctx); status.Code(err) == codes.Unavailable {
		return nil, newCallError(ctx, request.NewRefusal(0, newNotJoinedError()), request.IsRead(message))
	} else if err != nil {
		return nil, err
	}
	response := getUnaryCall(ctx).executeRequest(ctx, message)
	if response.Error != nil {
		return nil, newCallError(ctx, response, request.IsRead(message))
	}
	return response, nil
}

func refuseCall(ctx context.Context, failure *onelogv1.Error) (*onelogv1.Response, error) {
	return nil, newStatusError(getUnaryCall(ctx).refuseRequest(failure))
}

// requireIdentity refuses a transaction that writes without an identity, also if
// it is a single unconditional write, which request.Validate accepts.
func requireIdentity(message *onelogv1.Request) *onelogv1.Error {
	if _, failure := request.ValidateContent(message); failure != nil {
		return failure
	}
	if !request.IsRead(message) && !request.HasIdentity(message) {
		return request.NewMissingIdentityError()
	}
	return nil
}

// newCallError is newStatusError for a response that may be transient.
func newCallError(ctx context.Context, response *onelogv1.Response, isRead bool) error {
	// A gRPC library sets this on the attempts of its retry policy, and hides earlier ones from its caller.
	if !isRead && len(metadata.ValueFromIncomingContext(ctx, "grpc-previous-rpc-attempts")) > 0 {
		markReplayUnknown(response)
	}
	return newStatusError(response)
}

// newStatusError returns a gRPC status with response as its detail.
func newStatusError(response *onelogv1.Response) error {
	detailed, err := status.Newf(getStatusCodes(response).grpc, "%s: %s", request.FormatOutcome(response.Outcome), response.Error.Message).WithDetails(response)
	if err != nil {
		return err
	}
	return detailed.Err()
}
